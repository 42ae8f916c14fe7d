//! Keeps history for the archives: their notes go into the cut log, and the floor waits at the last cut that each has.
//!
//! No write may wait for an archive. So the floor waits only for the note's `hold`, and only while every disk has room to spare.
//! Once it has passed an archive's last cut, that has a gap, and holds nothing until its archiver has begun anew.

use std::collections::BTreeMap;

use cutwater_protocol::{
    Cut,
    log::archive::{ArchiveChange, ArchiveNote, MAX_ARCHIVES, Place, Standing},
};
use cutwater_sequencer::{Begins, Cuts};
use cutwater_topology::Limits;

/// The changes that wait for a cut, by the places of their archives.
#[derive(Default)]
pub(super) struct PendingChanges(BTreeMap<Place, ArchiveChange>);

impl PendingChanges {
    /// Archivers repeat their changes, so one may be dropped.
    pub(super) fn add(&mut self, change: ArchiveChange) {
        let place = match &change {
            ArchiveChange::Note(note) => note.place(),
            ArchiveChange::Forget(name) => (name.clone(), None),
        };
        if self.0.len() < MAX_ARCHIVES || self.0.contains_key(&place) {
            self.0.insert(place, change);
        }
    }

    /// Takes that of the archive whose note is oldest, so that all have their turns.
    pub(super) fn take(&mut self, cuts: &Cuts) -> Begins {
        let next = self.0.keys().min_by_key(|&place| cuts.archives.iter().position(|it| it.place() == *place)).cloned();
        next.and_then(|place| self.0.remove(&place)).map_or(Begins::Nothing, |change| Begins::Archive(change.into()))
    }
}

/// Whether disks with so many bytes `free` can keep more history. The logs that take `needed` bytes may have to be compacted before
/// a rising floor frees anything.
pub(super) fn has_room(limits: &Limits, mut free: impl Iterator<Item = u64>, needed: u64) -> bool {
    let watermark = limits.log_low_watermark.max(limits.evaluator_free_bytes);
    free.all(|free| free >= watermark.saturating_mul(2).saturating_add(needed))
}

/// The cut that the floor must not pass while there is room, if any.
pub(super) fn held(cuts: &Cuts) -> Option<Cut> {
    let holds = |note @ ArchiveNote { last, hold, standing, .. }: &&ArchiveNote| {
        *standing == Standing::Continues
            && Some(last.epoch) == cuts.epoch
            && last.cut >= cuts.floor
            && u128::from(cuts.steady().saturating_sub(note.last_steady())) < hold.as_millis()
    };
    cuts.archives.iter().filter(holds).map(|note| note.last.cut).min()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use cutwater_protocol::{Epoch, log::archive::Point};

    use super::*;

    #[test]
    fn an_archive_holds_the_floor_until_its_time_is_up_or_the_floor_has_passed_it() {
        let epoch = Epoch { began: 1, nonce: 1 };
        let held = |standing, steady, floor| {
            let last = Point { epoch, cut: Cut(7), branch: None, time: 5 };
            let hold = Duration::from_secs(2);
            let note = ArchiveNote {
                id: 1,
                name: "a".into(),
                exists: true,
                last,
                complete_through: 0,
                gaps: 0,
                hold,
                standing,
                steady: Some(1000),
                endpoint: None,
                cluster: None,
                record: None,
                aliases: Vec::new(),
            };
            let (time, logged_steady) = (7_200_000, Some(steady));
            held(&Cuts {
                epoch: Some(epoch),
                time,
                logged_steady,
                floor: Cut(floor),
                archives: vec![note],
                ..Cuts::default()
            })
        };
        assert_eq!(held(Standing::Continues, 2999, 7), Some(Cut(7)));
        assert_eq!(held(Standing::Continues, 3000, 7), None);
        assert_eq!(held(Standing::Continues, 2999, 8), None);
        assert_eq!(held(Standing::Replaced, 2999, 7), None);
    }
}
