//! Every operation on coded lists, against the same on a vector of rows.

use bytes::Bytes;
use cutwater_rows::{
    Changes, ChangesBuilder, Divider, Expander, KeyRange, Partition, Row, STREAM_CHUNK_BYTES, Sign, Value,
};
use fastrand::Rng;

type Rows = Vec<(Sign, Vec<u8>)>;

struct Case {
    rng: Rng,
    width: usize,
    rows: Rows,
    list: Changes,
}

/// A column of numbers or symbols: constant, in runs, drawn from few values or many, and now and then long.
fn any_column(rng: &mut Rng, rows: usize) -> Vec<Vec<u8>> {
    let distinct = [1, 3, 256, 257, 1 << 60][rng.usize(..5)];
    let (run, padding) = ([1, 1, 3, 100][rng.usize(..4)], [0, 0, 10, 62, 700][rng.usize(..5)]);
    let (is_number, has_long, mut drawn) = (rng.bool(), rng.u8(..4) == 0, 0);
    let value = |row| {
        drawn = if row % run == 0 { rng.i64(..distinct).rem_euclid(distinct) - distinct / 2 } else { drawn };
        let padding = if has_long && rng.u32(..300) == 0 { 9000 } else { padding };
        let text = format!("{drawn}{}", "x".repeat(padding));
        Row::encode([if is_number { drawn.into() } else { text.as_str().into() }])
    };
    (0..rows).map(value).collect()
}

fn cases() -> impl Iterator<Item = Case> {
    (0..150).map(Rng::with_seed).map(|mut rng| {
        let (width, mut rows, mut list) = (rng.usize(1..5), Rows::new(), ChangesBuilder::default());
        for _ in 0..rng.usize(..4) {
            let (count, max_bytes) = ([1, 255, 256, 257, 600, 3000][rng.usize(..6)], 1 << rng.u8(8..19));
            let sign = if rng.bool() { Sign::Insert } else { Sign::Delete };
            let columns = Vec::from_iter((0..width).map(|_| any_column(&mut rng, count)));
            let key = |row: usize, column: usize| Row::from_bytes(&columns[column][row]).value(0);
            rows.extend((0..count).map(|row| (sign, Row::encode((0..width).map(|column| key(row, column))))));
            let mut done = 0;
            while done < count {
                let mut one = ChangesBuilder::default();
                done += one.push_chunk(sign, done..count, width, max_bytes, key, |_, value| value);
                let (stored, size) = (one.stored_size(), one.size());
                assert!(stored == size || stored <= max_bytes && size <= 16 * max_bytes);
                list.append(&one.finish());
            }
        }
        Case { rng, width, rows, list: list.finish() }
    })
}

fn plain(rows: &Rows, is_wanted: impl Fn(Row) -> bool) -> Changes {
    rows.iter().map(|(sign, row)| (*sign, Row::from_bytes(row))).filter(|&(_, row)| is_wanted(row)).collect()
}

#[track_caller]
fn assert_same(list: &Changes, plain: &Changes) {
    assert!(list.pack() == plain.bytes() && list.iter().eq(plain.iter()));
    assert_eq!([list.size(), Changes::from_bytes(list.bytes().clone()).size()], [plain.bytes().len(); 2]);
    assert_eq!((list.len(), list.growth()), (plain.iter().count(), plain.iter().map(|(sign, _)| sign.count()).sum()));
}

fn joined(lists: impl IntoIterator<Item = Changes>) -> Changes {
    let mut all = ChangesBuilder::default();
    for list in lists {
        assert!(!list.is_empty());
        all.append(&list);
    }
    all.finish()
}

#[test]
fn a_list_keeps_its_rows_when_it_is_coded_negated_or_split() {
    for Case { mut rng, rows, list, .. } in cases() {
        let plain = plain(&rows, |_| true);
        assert_same(&list, &plain);
        assert_same(&list.negated(), &plain.iter().map(|(sign, row)| (-sign, row)).collect());
        let mut rest = list.clone();
        let fronts = std::iter::from_fn(|| (!rest.is_empty()).then(|| rest.split_front(rng.usize(1..20_000))));
        assert_same(&joined(fronts), &plain);
        for coded in [plain.coded(4096), list.coded(4096)] {
            let [mut found, mut expected] = [&coded, &plain].map(|list| Vec::from_iter(list.iter()));
            found.sort();
            expected.sort();
            assert!(found == expected && coded.size() == plain.size());
        }
    }
}

#[test]
fn any_columns_can_be_read_in_any_order() {
    for Case { mut rng, width, rows, list } in cases() {
        let mut wanted = Vec::from_iter((0..width).filter(|_| rng.u8(..3) > 0));
        rng.shuffle(&mut wanted);
        for (place, &column) in wanted.iter().enumerate() {
            let (mut expanded, mut visited) = (Vec::new(), Vec::new());
            for columns in list.chunks().map(|chunk| chunk.decode(&wanted)) {
                let column = columns.get(place);
                column.codes.expand(column.values, &mut expanded);
                column.codes.for_each(|_, code| visited.push(column.values[code]));
            }
            let expected = Vec::from_iter(rows.iter().map(|(_, row)| Row::from_bytes(row).value(column)));
            assert!(expanded == expected && visited == expected);
        }
    }
}

#[test]
fn filters_and_parts_have_their_rows_in_order() {
    for Case { mut rng, width, rows, list } in cases() {
        let (column, parts) = (rng.usize(..width), [1, 2, 7][rng.usize(..3)]);
        let part_of = |value: Value| value.partition_hash() as usize % parts;
        let mut divider = Divider::new(column, 1 << rng.u8(..16));
        divider.add(&list, part_of);
        let mut divided = divider.finish();
        for (part, partition) in Partition::all(parts as u32).enumerate() {
            let expected = plain(&rows, |row| part_of(row.value(column)) == part);
            assert_same(&joined(divided.next().unwrap_or_default()), &expected);
            assert_same(&list.filter_by(column, |value| part_of(value) == part), &expected);
            assert_same(&list.filter(|row| part_of(row.value(column)) == part), &expected);
            let key = [column, 0, width - 1];
            let index = |row: Row| Partition::index_of(key.map(|at| row.value(at).partition_hash()), partition.of);
            assert_same(
                &KeyRange::new(&key, partition).select(&list),
                &plain(&rows, |row| index(row) == partition.index),
            );
        }
    }
}

#[test]
fn the_parts_of_a_list_expand_to_its_plain_rows_in_small_steps() {
    for Case { mut rng, rows, list, .. } in cases() {
        let (mut expander, mut expanded) = (Expander::default(), Vec::new());
        for mut part in list.parts(1 << rng.u8(4..20)).into_iter().map(Bytes::copy_from_slice) {
            while !part.is_empty() {
                let room = 1 << rng.u8(..15);
                let taken = expander.take(&mut part, room);
                assert!((1..room + 4100).contains(&taken.len()));
                expanded.extend(taken);
            }
        }
        assert!(plain(&rows, |_| true).bytes() == &expanded);
    }
}

#[test]
fn a_full_chunk_of_pairs_takes_about_a_byte_a_row_and_a_few_rows_stay_plain() {
    let key = |row: usize, column: usize| [7, row / 256, row % 256, row][column] as i64;
    for (width, most_bytes) in [(3, 70_000), (4, 330_000)] {
        let mut list = ChangesBuilder::default();
        assert_eq!(list.push_chunk(Sign::Insert, 0..100_000, width, 1 << 20, key, |_, key| key.into()), 65_536);
        let list = list.finish();
        assert!(list.bytes().len() < most_bytes);
        let has_values = |(index, (_, row)): (_, (_, Row))| row.values().eq((0..width).map(|at| key(index, at).into()));
        assert_eq!(list.iter().enumerate().filter(|&row| has_values(row)).count(), 65_536);
    }
    let mut few = ChangesBuilder::default();
    few.push_chunk(Sign::Insert, 0..10, 3, STREAM_CHUNK_BYTES, key, |_, key| key.into());
    assert_eq!(few.stored_size(), few.size());
}
