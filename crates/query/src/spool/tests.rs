//! The spool against a model that keeps everything in memory.

use cutwater_rows::{ChangesBuilder, Sign, Value};
use cutwater_runtime::simulated::SimulatedDisk;

use super::*;

#[test]
fn it_acts_like_queues_in_memory_while_memory_and_disk_stay_level() {
    let (disk, mut rng) = (Arc::new(SimulatedDisk::new(1)), fastrand::Rng::with_seed(1));
    let (mut spool, mut model) =
        (Spool::new(disk.clone(), "test", Limits::default()), vec![Vec::<(Cut, Changes)>::new(); 40]);
    let (kept, mut most_on_disk) = (1000, 0);
    for now in (kept..6 * kept).map(Cut) {
        for _ in 0..8 {
            let (key, mut rows) = (rng.usize(..40).min(rng.usize(..40)), ChangesBuilder::default());
            let most = if rng.u16(..1000) == 0 { 192 << 10 } else { 4000 };
            rows.push_values(Sign::Insert, [Value::Symbol(&vec![rng.u8(..); rng.usize(..most)])]);
            let rows = rows.finish();
            spool.push(key, now, rows.clone());
            model[key].push((now, rows));
        }
        (0..2).for_each(|_| spool.age());
        while spool.spill().unwrap() {}
        assert!(spool.resident <= Limits::default().spool_bytes);
        most_on_disk = disk.used_bytes().max(most_on_disk);

        let (key, floor) = (rng.usize(..40), Cut(now.0 - kept));
        assert!(spool.drop_through(key, floor) <= Some(floor));
        let from = Cut(rng.u64(floor.0 + 1..=now.0));
        let wanted = || model[key].iter().filter(|entry| entry.0 >= from);
        assert_eq!(spool.next_cut(key, from).unwrap(), wanted().next().map(|entry| entry.0));

        let through = Cut(from.0 + rng.u64(..50));
        let mut wanted = wanted().take_while(|entry| entry.0 <= through);
        spool.reader(key, from, through).drain(|rows| assert!(*rows == wanted.next().unwrap().1)).unwrap();
        assert!(wanted.next().is_none());
    }
    assert!((1..3 * SEGMENT_BYTES).contains(&most_on_disk), "{most_on_disk}");
    (0..40).for_each(|key| spool.remove(key));
    assert_eq!((spool.resident, disk.used_bytes()), (0, 0));
}

#[test]
fn a_burst_stays_in_memory_only_for_a_while_and_up_to_its_limit() {
    let limits = Limits { spool_bytes: 1 << 20, spool_burst_bytes: 2 << 20, ..Limits::default() };
    let (mut spool, mut rows) =
        (Spool::new(Arc::new(SimulatedDisk::new(1)), "test", limits), ChangesBuilder::default());
    rows.push_values(Sign::Insert, [Value::Symbol(&[0; 24 << 10])]);
    vec![rows.finish(); (8 << 10) / 24].into_iter().for_each(|rows| spool.push(0, Cut(1), rows));
    let mebibytes_left = [(); 3].map(|()| {
        while spool.spill().unwrap() {}
        spool.age();
        spool.resident.div_ceil(1 << 20)
    });
    assert_eq!(mebibytes_left, [3, 3, 1]);
}
