//! A repair of a source's rows changes the past, and so makes no diff. It ends the epoch in which the old rows were served instead.
//!
//! The replica names that epoch to the cut log's servers, and withholds its stream until their leader has begun another. Every cursor then
//! gets `410`, and all that was derived is rebuilt. Rows are repaired in two ways:
//!
//! - A replica is [outvoted](super::comparison). It names the last epoch in which it has served, and is refilled only after that.
//! - It [mends what version 0.6.0 has left](crate::heap::Suspects). Its folder notes the first entry after which that version may have had
//!   other rows. An epoch is ended if that version has taken a cut in it that has this entry.
//!
//! The next epoch meets neither condition. So it does not matter how many replicas ask, how late, or how often.

use std::{collections::BTreeSet, io};

use cutwater_protocol::{Cut, Epoch};
use cutwater_topology::Publisher;

use super::{Replica, TASK_BYTES};
use crate::{
    machine::State,
    storage::{LogStore, Snapshot, is_damage},
};

/// An epoch, and the last of its cuts that version 0.6.0 or an earlier one has taken, if any.
pub(crate) type CutsBefore11 = (Epoch, Option<Cut>);

#[derive(Default)]
pub(super) struct Repairs {
    /// As its folder [notes](crate::storage::LogFiles::note_change) it.
    pub(super) first_change: Option<u64>,
    /// The epoch in which it has served rows that were then outvoted, until that is over.
    outvoted_in: Option<Epoch>,
    /// That of its stream when it last served that.
    pub(super) served_in: Option<Epoch>,
    /// At the cut log's replica: whether one of its server's sources has some pending. It then confirms no cursor.
    pub(super) are_awaited: bool,
}

impl Repairs {
    /// Whether the present epoch may have to end for them.
    pub(super) fn are_pending(&self) -> bool {
        self.first_change.is_some() || self.outvoted_in.is_some()
    }
}

impl Replica {
    /// Its rows are wrong, and may have been so since before this process.
    pub(super) fn on_outvoted(&mut self) -> io::Result<()> {
        (self.repairs.first_change, self.repairs.outvoted_in) = (Some(0), self.repairs.served_in);
        self.group.store().files.note_change(Some(0))
    }

    /// The epoch that must end, as it may have served other rows in it than it has or will get. Call it at each tick.
    pub(crate) fn outdated_epoch(&mut self, told: Option<CutsBefore11>) -> io::Result<Option<Epoch>> {
        let (own, Some(boundaries)) = (&mut self.repairs, &self.boundaries) else { return Ok(None) };
        own.outvoted_in.take_if(|epoch| *epoch < boundaries.epoch);
        let told = told.filter(|&(epoch, cut)| epoch == boundaries.epoch && cut <= Some(boundaries.upper));
        if let Some((first_change, (epoch, cut))) = own.first_change.zip(told) {
            let head = cut.map(|cut| boundaries.head_at(cut.max(boundaries.floor.cut))).transpose()?.flatten();
            if head.is_some_and(|head| head.end.index >= first_change) {
                return Ok(Some(epoch));
            }
            own.first_change = None;
            self.group.store().files.forget_changes()?;
        }
        Ok(own.outvoted_in)
    }
}

/// Has the cut log's replica, if it is the first of these, wait for the repairs of the others. So a subscriber that resumes just after a start gets
/// its `410` at once, and not a stream that is about to end.
pub(crate) fn await_repairs(replicas: &mut [Replica]) {
    if replicas.first().is_some_and(|first| first.log == Publisher::Cuts) {
        replicas[0].repairs.are_awaited = replicas.iter().any(|it| it.repairs.are_pending());
    }
}

/// Notes what the repair of a log changes, if version 0.6.0 has left it in disorder. Call it before its suspect checkpoints are removed.
pub(crate) fn examine(log: Publisher, store: &LogStore) -> io::Result<()> {
    let files = &store.files;
    if files.is_examined()? {
        return Ok(());
    }
    let mut states = Vec::new();
    for checkpoint in store.checkpoints().iter().filter(|it| it.is_suspect) {
        states.push(checkpoint.open()?);
    }
    if let Some(snapshot) = store.snapshot()
        && snapshot.is_suspect()?
    {
        states.push(snapshot.clone());
    }
    if states.is_empty() {
        // Version 0.7.0 has not noted whether its repair changed anything.
        return if files.has_listed_suspects()? { files.note_change(Some(0)) } else { Ok(()) };
    }
    match first_change(log, store, &states) {
        Err(error) if is_damage(&error) => files.note_change(Some(0)),
        found => files.note_change(found?),
    }
}

/// The index of the first entry that removes a row which is hidden in one of these states, or 0 if merely loading them changes rows.
fn first_change(log: Publisher, store: &LogStore, states: &[Snapshot]) -> io::Result<Option<u64>> {
    let mut hidden = BTreeSet::new();
    for state in states {
        let suspects = state.inspect()?.suspects;
        if suspects.change_rows() {
            return Ok(Some(0));
        }
        hidden.extend(suspects.iter().map(|(relation, row, _)| (relation, row.as_bytes().to_vec())));
    }
    let mut state = store.snapshot().map(Snapshot::inspect).transpose()?.map_or_else(|| State::new(log), |it| it.state);
    while state.head.end.index < store.end().index {
        let range = store.read(state.head.end.index, store.end().index, TASK_BYTES)?;
        let is_hidden = |relation, row: &[u8]| hidden.contains(&(relation, row.to_vec()));
        if let Some(index) = state.replay_until_removal(&range, is_hidden)? {
            return Ok(Some(index));
        }
    }
    Ok(None)
}
