//! A reader of two workers, one of which is rebuilt with a gap that begins at another cut.

use std::{cell::Cell, ops::Range, rc::Rc, time::Duration};

use cutwater_protocol::{Epoch, Lineage};
use cutwater_rows::{ChangesBuilder, Sign, Value};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, Role, simulated::World};
use cutwater_topology::Publisher;

use super::*;
use crate::{Delta, Inlet, Input, Outlet, Selection, Stream};

const GAP_END: u64 = 8;
const LAST: u64 = 10;

/// A worker's rows at a cut. The negative ones are those of the tenant whose gap it is.
fn rows_at(cut: u64, gap: &Range<u64>) -> BTreeSet<i64> {
    let own = (cut as i64 + 1..cut as i64 + 4).filter(|_| cut > 0);
    own.flat_map(|row| [row, -row]).filter(|&row| row > 0 || !gap.contains(&cut)).collect()
}

struct Worker(Outlet);

impl Worker {
    fn new(io: &mut dyn Io, relation: usize, (enters, upper): (u64, u64)) -> Result<Worker, Fatal> {
        let (mut outlet, mut stream, gap) = (Outlet::default(), Stream::recover(io.disk(), "stream")?, enters..GAP_END);
        stream.begin(io, Epoch { began: 1, nonce: 1 }, &Lineage::default(), <Delta>::default())?;
        for cut in 1..=upper {
            let (before, after, mut rows) = (rows_at(cut - 1, &gap), rows_at(cut, &gap), ChangesBuilder::default());
            before.difference(&after).for_each(|&row| rows.push_values(Sign::Delete, [row.into()]));
            after.difference(&before).for_each(|&row| rows.push_values(Sign::Insert, [row.into()]));
            let marks = Marks::Of(gap.contains(&cut).then(|| "ada".into()).into_iter().collect());
            stream.append_marked(Delta { cut: Cut(cut), changes: vec![(relation, rows.finish().into())] }, &marks)?;
        }
        outlet.offer(Publisher::Cuts, stream);
        Ok(Worker(outlet))
    }
}

impl Role for Worker {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        self.0.handle(io, link, event)
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        self.0.poll(io)
    }
}

/// Checks that every delta is exact, and that the rows are right but for the tenant's within its gap.
struct Reader(Inlet, BTreeSet<i64>);

impl Role for Reader {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        self.0.handle(io, link, event)
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        let Reader(inlet, rows) = self;
        while let Some(Delta { cut, changes }) = inlet.release() {
            for (sign, row) in changes.iter().flat_map(|(_, rows)| rows.iter()) {
                let Value::Number(row) = row.value(0) else { panic!("a row has a number") };
                assert!(if sign == Sign::Insert { rows.insert(row) } else { rows.remove(&row) }, "{row} at {cut}");
            }
            let wrong = &*rows ^ &rows_at(cut.0, &(0..0));
            assert!(wrong.iter().all(|&row| row < 0 && inlet.is_in_gap()), "{wrong:?} at {cut}");
        }
        Ok(inlet.poll(io))
    }
}

/// Whether a reader gets through, if the healthy worker is rebuilt when it `has_read` so far. Each stream enters the gap at its own cut.
fn goes_on(failed: u64, [old, new]: [u64; 2], has_read: u64) -> bool {
    let (mut world, shape) = (World::new(0), Rc::new(Cell::new((old, has_read))));
    let shared = shape.clone();
    let healthy = world.add("healthy", move |io| Worker::new(io, 0, shared.get()));
    let failed = world.add("failed", move |io| Worker::new(io, 1, (failed, LAST)));
    let inputs = [healthy, failed].map(|node| Input {
        publisher: Publisher::Cuts,
        copies: vec![node],
        names: vec![String::new()],
        selections: vec![Selection::all(0, 0)],
        slack: Duration::ZERO,
        standby: false,
    });
    let reader = world.add("reader", move |_| Ok(Reader(Inlet::new(inputs.to_vec()), BTreeSet::new())));
    let is_at = |world: &World, cut| world.role::<Reader>(reader).0.released() == Some(Cut(cut));
    world.run_until(|world| is_at(world, has_read));
    shape.set((new, LAST));
    world.restart(healthy);
    world.run_until(|world| !world.fatal_errors().is_empty() || is_at(world, LAST));
    world.fatal_errors().is_empty()
}

/// Bug 288.
#[test]
fn a_reader_goes_on_exactly_wherever_the_two_streams_enter_the_gap() {
    for enters in (3..=GAP_END).flat_map(|old| (3..=GAP_END).map(move |new| [old, new])) {
        (1..LAST).for_each(|has_read| assert!(goes_on(3, enters, has_read), "{enters:?}, {has_read}"));
    }
}

#[test]
fn it_stops_if_a_cut_that_it_has_had_outside_the_programs_gap_is_now_within() {
    assert!(!goes_on(5, [7, 3], 4));
    assert!(!goes_on(5, [7, 3], 6));
}
