//! A table against a map, through steps of every size.

use std::collections::BTreeMap;

use super::{codec::Gathered, words::*, *};
use crate::{buffer::Buffer, parallel::Parallelism};

type Row = [i64; 2];

fn columns(rows: &[Row]) -> Vec<Buffer> {
    (0..2).flat_map(|column| split_numbers(&Vec::from_iter(rows.iter().map(|row| row[column])))).collect()
}

fn add(table: &mut Table, rows: &[Row], change: i64) {
    rows.chunks(BATCH_ROWS).for_each(|rows| _ = table.add_all(&borrow(&columns(rows)), rows.len(), change));
}

fn row(table: &Table, id: RowId) -> Row {
    [0, 2].map(|offset| join_words(&[table.word(id, offset), table.word(id, offset + 1)]))
}

fn assert_same(table: &Table, index: IndexId, model: &BTreeMap<Row, i64>, probes: &[Row]) {
    assert_eq!((table.present(), table.held()), (model.len(), model.len()));
    let columns = columns(probes);
    let (ids, groups) = (table.find_all(&borrow(&columns)), table.find_groups(index, &borrow(&columns[..2])));
    for ((probe, &id), group) in probes.iter().zip(&*ids).zip(&*groups) {
        assert_eq!((id != NONE).then(|| table.count(id)), model.get(probe).copied(), "{probe:?}");
        let mut members = Vec::from_iter(table.groups(index).members(group).iter().map(|&id| row(table, id)));
        members.sort_unstable();
        assert!(members.iter().eq(model.range([probe[0], i64::MIN]..=[probe[0], i64::MAX]).map(|(row, _)| row)));
    }
}

/// It grows large enough to be resized in slices, is widened twice on the way, and shrinks a little at a time.
#[test]
fn rows_are_found_after_their_hash_table_has_been_filled_anew_around_vacant_records() {
    let (mut table, mut present) = (Table::new([Type::Symbol].into(), 0), Vec::new());
    for step in 0..4 {
        let (kept, gone) = std::mem::take(&mut present).into_iter().partition::<Vec<u32>, _>(|word| word % 5 != step);
        let new = Vec::from_iter(step << 20..(step << 20) + (20_000 << step));
        gone.chunks(BATCH_ROWS).for_each(|rows| _ = table.add_all(&[rows], rows.len(), -1));
        table.commit();
        new.chunks(BATCH_ROWS).for_each(|rows| _ = table.add_all(&[rows], rows.len(), 1));
        table.commit();
        present = [kept, new].concat();
        assert_eq!(table.present(), present.len());
        assert!(present.chunks(BATCH_ROWS).all(|rows| !table.find_all(&[rows]).contains(&NONE)));
        assert!(gone.chunks(BATCH_ROWS).all(|rows| table.find_all(&[rows]).iter().all(|&id| id == NONE)));
    }
}

#[test]
fn rows_counts_and_groups_are_those_of_a_map() {
    let (mut table, mut model) = (Table::new([Type::Number; 2].into(), 0), BTreeMap::<Row, i64>::new());
    let (index, random) = (table.index(&[0, 1], None), &mut fastrand::Rng::with_seed(1));
    let mut most_bytes = 0;
    for step in 0..400 {
        let mut number =
            |bound: i64, is_wide: bool| random.i64(0..bound) - (i64::from(is_wide && random.u8(..9) == 0) << 32);
        let new = Vec::from_iter(
            (0..if step < 150 { 1500 } else { 9 }).map(|_| [number(70_000, step > 60), number(9, step > 30)]),
        );
        let change = if step % 7 == 0 { 1 << 40 } else { 1 };
        add(&mut table, &new, change);
        new.iter().for_each(|&row| *model.entry(row).or_default() += change);

        let first = random.u32(..table.bound());
        let old = Vec::from_iter(table.ids_in(first..table.bound()).take(1000).map(|id| row(&table, id)));
        for row in old.iter().filter(|_| random.u8(..10) < if step < 150 { 2 } else { 9 }) {
            add(&mut table, &[*row], -model.remove(row).unwrap());
        }
        table.commit();
        most_bytes = table.bytes().max(most_bytes);
        assert_same(&table, index, &model, &old);
        assert_same(
            &table,
            index,
            &model,
            &Vec::from_iter(new.iter().flat_map(|&[a, b]| [[a, b], [a - (1 << 32), b]])),
        );
    }
    assert!(model.len() < 1000 && table.bytes() < most_bytes / 50, "{} rows in {} bytes", model.len(), table.bytes());
}

#[test]
fn a_count_is_exact_on_both_sides_of_what_a_state_holds() {
    let (mut table, mut count) = (Table::new([Type::Number; 2].into(), 0), 0);
    for change in [(1 << 25) - 2, 1, 1, 1, -1, -1, -(1 << 26), 1, 1, 1 << 50, -(1 << 50)] {
        add(&mut table, &[[1, 2]], change);
        count += change;
        assert_eq!((table.count(0), table.present()), (count, usize::from(count > 0)));
    }
}

#[test]
fn a_dropped_index_leaves_nothing_though_a_later_one_stays() {
    let [mut plain, mut holed] = [(); 2].map(|()| Table::new([Type::Number; 2].into(), 0));
    plain.index(&[2, 3], None);
    let [first, _] = [[0, 1], [2, 3]].map(|key| holed.index(&key, None));
    [&mut plain, &mut holed].into_iter().for_each(|table| add(table, &[[1, 2], [1, 3], [2, 3]], 1));
    holed.drop_index(first);
    assert_eq!((holed.bytes(), holed.needed_bytes()), (plain.bytes(), plain.needed_bytes()));
}

/// Steps are large and small beside the table, rows repeat and need wider records, counts outgrow a state, and ids are freed.
#[test]
fn threads_give_the_ids_counts_and_groups_that_one_does() {
    let [mut alone, mut shared] = [(); 2].map(|()| Table::new([Type::Number; 2].into(), 0));
    let ([index, _], random) =
        ([&mut alone, &mut shared].map(|it| it.index(&[0, 1], None)), &mut fastrand::Rng::with_seed(1));
    let (parallelism, mut earlier) = (Parallelism { threads: 4, ..Parallelism::default() }, Vec::new());
    for step in 0..120 {
        let mut list = || {
            let rows = 0..random.usize(..if step == 3 { 12_000 } else { 500 });
            Vec::from_iter(rows.map(|_| [random.i64(0..400), random.i64(0..900) - i64::from(step > 20) * 5]))
        };
        let (lists, change): ([Vec<Row>; 5], i64) = match step % 6 {
            5 => earlier.pop().map(|(lists, change): (_, i64)| (lists, -change)).unwrap(),
            kind => earlier.push_mut(([(); 5].map(|()| list()), if kind == 4 { 1 << 40 } else { 1 })).clone(),
        };
        let gathered = lists.each_ref().map(|rows| {
            let mut gathered = Gathered::default();
            add(&mut alone, rows, change);
            rows.chunks(BATCH_ROWS).for_each(|rows| _ = gathered.add(&borrow(&columns(rows)), rows.len()));
            gathered
        });
        shared
            .count_in_bulk(parallelism, (&gathered.each_ref(), &[0, 1, 2, 3]), |_, _, row| (row.add(change), false).1);
        shared.index_in_bulk(parallelism);
        let [expected, found] = [&mut alone, &mut shared].map(|table| {
            table.sort_touched();
            let (changes, columns) = (Vec::from_iter(table.changes()), columns(&lists.concat()));
            let rows = Vec::from_iter(table.find_all(&borrow(&columns)).iter().map(|&id| (id, table.count(id))));
            table.commit();
            (changes, rows, table.present(), Vec::from_iter(table.rows_with(Some(index), &[7, 0])))
        });
        assert!(expected == found, "step {step}");
    }
    assert!(shared.held() > 80_000, "{} rows are not resized in slices", shared.held());
}

/// Groups pass back and forth through the sizes at which they are sorted, and cease to be.
#[test]
fn an_interval_index_finds_the_rows_of_small_and_large_groups() {
    let (mut table, mut model) = (Table::new([Type::Number; 2].into(), 0), BTreeMap::<Row, i64>::new());
    let (index, random) = (table.index(&[0, 1], Some([2, 2])), &mut fastrand::Rng::with_seed(1));
    for _ in 0..2000 {
        let (key, share) = (random.i64(0..5), random.f64());
        let gone = Vec::from_iter(model.extract_if(.., |row, _| row[0] == key && random.f64() < share).map(|it| it.0));
        let mut new = Vec::from_iter((0..random.usize(..60)).map(|_| [key, random.i64(-500..500)]));
        new.retain(|&row| model.insert(row, 1).is_none());
        add(&mut table, &gone, -1);
        add(&mut table, &new, 1);
        table.commit();
        for key in 0..6 {
            let (low, columns, mut found) = (random.i64(-600..500), columns(&[[key, 0]]), Vec::new());
            let group = &table.find_groups(index, &borrow(&columns[..2]))[0];
            table.search_interval(index, (split_words(key).into_iter(), group), [low, low + 300], &mut found);
            let mut found = Vec::from_iter(found.into_iter().map(|id| row(&table, id)));
            found.sort_unstable();
            assert!(found.iter().eq(model.range([key, low]..=[key, low + 300]).map(|(row, _)| row)));
        }
    }
}
