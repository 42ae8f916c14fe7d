use cutwater_rows::{Row, Sign};
use cutwater_runtime::simulated::SimulatedDisk;
use cutwater_topology::{Publisher, SourceId};

use super::*;
use crate::machine::State;

/// The pages of a source with so many rows.
fn pages(rows: i64) -> Vec<Bytes> {
    let mut heap = Heap::default();
    for row in (0..rows).map(|number| Row::encode([number.into()])) {
        heap.change((0, None), Sign::Insert, Row::from_bytes(&row), |_, _| {}).unwrap();
    }
    let image = State::new(Publisher::Source(SourceId(0))).with_heap(heap).into_image();
    image.into_pages(FORMAT).map(Result::unwrap).collect()
}

/// A snapshot of one row, and then one with these records.
fn after_an_old_one(records: &[Bytes]) -> Snapshot {
    let files = LogFiles::new(Arc::new(SimulatedDisk::new(0)), "log".to_owned());
    let [_, later] = [(1, &pages(1)[..]), (2, records)].map(|(index, records)| {
        let snapshot = Snapshot::create(&files, index, 0).unwrap();
        records.iter().for_each(|record| snapshot.append(record).unwrap());
        snapshot
    });
    later
}

fn recovered_rows(files: &LogFiles) -> io::Result<u64> {
    Ok(Snapshot::recover(files)?.unwrap().0.read(Some(Heap::default()))?.state.rows())
}

#[test]
fn a_snapshot_that_is_cut_off_or_damaged_gives_way_to_the_one_before() {
    let paged = pages(100_000);
    assert_eq!(recovered_rows(&after_an_old_one(&paged).files).unwrap(), 100_000);
    let full = Bytes::from(vec![1; unpaged::RECORD_BYTES as usize - record::HEADER_BYTES]);
    for records in [paged, vec![full.clone(), full, "end".into()]] {
        for (count, more) in (0..records.len()).flat_map(|count| [0, 5, 9].map(|more| (count, more))) {
            for noise in [&[][..], &[1; 100]] {
                let Snapshot { files, file, .. } = after_an_old_one(&records);
                file.truncate(after_an_old_one(&records[..count]).size() + more)
                    .and_then(|()| file.append(noise))
                    .unwrap();
                assert_eq!(recovered_rows(&files).unwrap(), 1);
                assert_eq!(files.list(KIND).unwrap().len(), 1);
            }
        }
    }
}

#[test]
fn an_intact_snapshot_that_does_not_decode_is_an_error_and_nothing_is_removed() {
    let (whole, later) = (pages(100_000), FORMAT as u8 + 1);
    let without = |page: usize| [&whole[..page], &whole[page + 1..]].concat();
    let with_first = |first: Vec<u8>| [&[first.into()], &whole[1..]].concat();
    for records in [
        without(1),
        without(2),
        with_first([&whole[0][..], b"a new field"].concat()),
        with_first([&[0, 0, later], &whole[0][3..]].concat()),
        vec!["no header".into()],
        vec![vec![0, later, 0].into()],
        vec![vec![1; unpaged::RECORD_BYTES as usize - record::HEADER_BYTES].into(), Bytes::new()],
    ] {
        let Snapshot { files, .. } = after_an_old_one(&records);
        assert!(recovered_rows(&files).unwrap_err().to_string().contains("cannot be decoded"));
        assert_eq!(files.list(KIND).unwrap().len(), 2);
    }
}

/// The golden snapshots are all of one block and one record.
#[test]
fn an_unpaged_snapshot_of_several_blocks_and_records_is_read_back() {
    let (mut random, mut rows) = (fastrand::Rng::with_seed(0), cutwater_rows::packed::Packer::default());
    (0..200_000).for_each(|_| rows.push_values(Sign::Insert, [random.i64(..).into()]));
    // A head, and a source with one relation and no producers, checkpoints or keys.
    let plain = postcard::to_stdvec(&([1_u8; 3], 0_u8, vec![(0_u8, rows.finish())], [0_u8; 4])).unwrap();
    let blocks = Vec::from_iter(plain.chunks(1 << 20).map(lz4_flex::block::compress_prepend_size));
    let value = postcard::to_stdvec(&(0_u8, 6_u32, &blocks)).unwrap();
    let records = value.chunks(unpaged::RECORD_BYTES as usize - record::HEADER_BYTES);
    assert!(blocks.len() > 1 && records.len() > 2);
    let snapshot = after_an_old_one(&Vec::from_iter(records.map(Bytes::copy_from_slice)));
    assert_eq!(recovered_rows(&snapshot.files).unwrap(), 200_000);
}
