//! The diffs that a subscription's readers are held at for their size, and those that have been released.
//!
//! A diff is named by both its ends, since a merged one ends where a plain one does and has more in it. A release lets just
//! that diff go: none that has more in it, and no part of a merged one. Only a cursor of no held diff releases a whole range.
//!
//! A diff may be released when the floor has long passed it, and its reader must be able to acknowledge it then. So its end is a *pin*:
//! the answers there are saved like those of an acknowledged cursor, until that has come as far.
//! The pins of the diffs before the last released one are *spare*: they go as soon as another answer needs their room.

use cutwater_protocol::{
    Cut, CutRange, Epoch,
    log::subscriptions::{Acknowledged, Hold, Release, Released},
};
use serde::{Deserialize, Serialize};

use super::Cursor;

/// Beyond so many held diffs the earliest is forgotten. It stays held, and is noted again when a reader comes to it.
const MAX_HELD: usize = 4;
/// Beyond so many released ranges, or diffs, the earliest is forgotten. A replay is then held there again.
const MAX_RELEASED: usize = 8;
/// Beyond so many notices that others have replaced, the earliest is forgotten.
const MAX_REPLACED: usize = 16;

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Holds {
    /// That of all the cuts here.
    epoch: Option<Epoch>,
    /// In the order of their ends, and then of their beginnings.
    held: Vec<Held>,
    /// Diffs that were held, each with its `passed_since`. Somebody may still be looking at the notice of one, and release its cursor.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    replaced: Vec<(CutRange, Cut)>,
    /// In order. No two of them touch.
    released: Vec<CutRange>,
    /// In the order of their releases.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    released_diffs: Vec<Released>,
    /// The pins of the last diff that was let go.
    released_pins: Vec<Acknowledged>,
    /// Those of the diffs before, in order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    spare_pins: Vec<Vec<Acknowledged>>,
    /// The entries of format 12 keep none.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) keeps_spare_pins: bool,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Held {
    diff: CutRange,
    /// See [`Hold::passed_since`].
    passed_since: Cut,
    pins: Vec<Acknowledged>,
}

impl Held {
    fn notice(&self) -> (CutRange, Cut) {
        (self.diff, self.passed_since)
    }
}

impl Holds {
    /// From the two cursors that formats 10 and 11 have stored. Each stands for all diffs up to it.
    pub(super) fn of_cursors(released: Option<Cursor>, held: Option<Cursor>) -> Holds {
        let mut holds = Holds::default();
        if let Some((epoch, through)) = released {
            holds.release_range(Release { epoch, after: Some(Cut(0)), through });
        }
        if let Some((epoch, through)) = held {
            let diff = CutRange { after: Cut(0), through };
            holds.hold(Hold { epoch, diff, passed_since: Cut(0), lease: None, cursors: Vec::new() }, true);
        }
        holds
    }

    pub(super) fn is_empty(&self) -> bool {
        *self == Holds::default()
    }

    /// The earliest diff that is held.
    pub(super) fn first_held(&self) -> Option<(Epoch, CutRange)> {
        self.epoch.zip(self.held.first().map(|held| held.diff))
    }

    pub(super) fn released(&self) -> Option<(Epoch, Vec<Released>)> {
        self.epoch.map(|epoch| (epoch, self.all_released().collect()))
    }

    fn all_released(&self) -> impl Iterator<Item = Released> {
        self.released.iter().copied().map(Released::Range).chain(self.released_diffs.iter().copied())
    }

    pub(super) fn pins(&self) -> impl Iterator<Item = &Acknowledged> {
        self.held.iter().flat_map(|held| &held.pins).chain(&self.released_pins).chain(self.spare_pins.iter().flatten())
    }

    pub(super) fn has_spare_pins(&self) -> bool {
        !self.spare_pins.is_empty()
    }

    /// Gives up those of the earliest diff.
    pub(super) fn drop_spare_pins(&mut self) {
        self.spare_pins.remove(0);
    }

    /// Notes a held diff, in place of those that it has been merged from or split from. The reader with the lease `is_alone`.
    pub(super) fn hold(&mut self, Hold { epoch, diff, passed_since, cursors, .. }: Hold, is_alone: bool) {
        if !self.enter(epoch) || self.is_released(diff) {
            return;
        }
        let same = self.held.iter().find(|held| held.diff == diff);
        let passed_since = same.map_or(passed_since, |same| same.passed_since.min(passed_since));
        let pins = same.map_or(cursors, |same| same.pins.clone());
        // Two with one end both stay, as a release may name no more than that.
        let stays = |other: CutRange| other != diff && (other.through == diff.through || !other.overlaps(diff));
        let mut gone = Vec::from_iter(self.held.extract_if(.., |held| is_alone || !stays(held.diff)));
        gone.extend(self.held.drain(..(self.held.len() + 1).saturating_sub(MAX_HELD)));
        self.remember(gone.iter().filter(|held| held.diff != diff).map(Held::notice).collect());
        self.held.push(Held { diff, passed_since, pins });
        self.held.sort_by_key(|held| (held.diff.through, held.diff.after));
    }

    /// Releases the diff that is named.
    pub(super) fn release(&mut self, release @ Release { epoch, after, through }: Release) {
        if !self.enter(epoch) {
            return;
        }
        let last = CutRange { after: through.previous(), through };
        let is_named = |(diff, _): &(CutRange, Cut)| diff.through == through && after.is_none_or(|it| diff.after == it);
        let mut named = Vec::from_iter(self.held.iter().map(Held::notice).filter(is_named));
        let is_repeated = self.released_diffs.iter().any(|it| it.cuts().through == through);
        if named.is_empty() && !is_repeated {
            named.extend(self.replaced.iter().copied().rfind(is_named));
        }
        let merged_into = self.held.iter().find(|held| held.diff.contains(last)).map(|held| held.passed_since);
        match (after, merged_into) {
            _ if !named.is_empty() => named.into_iter().for_each(|(diff, since)| self.add_released_diff(diff, since)),
            (Some(after), _) => self.add_released_diff(CutRange { after, through }, after),
            // A request that is repeated must let no more go than it did at first.
            _ if is_repeated => {}
            // The notice that is meant is forgotten, or was never noted, so only its end is known.
            (None, Some(since)) => self.add_released_diff(last, since),
            (None, None) => self.release_range(release),
        }
    }

    /// Releases all that lies within the cuts of the diff that is named, or else all up to its end.
    pub(super) fn release_range(&mut self, Release { epoch, after, through }: Release) {
        if !self.enter(epoch) {
            return;
        }
        let last = CutRange { after: through.previous(), through };
        let is_named = |held: &&Held| held.diff.contains(last) && after.is_none_or(|after| held.diff.after == after);
        let after = match self.held.iter().filter(is_named).map(|held| self.earliest_start(held)).min().or(after) {
            Some(after) => after,
            // A request that is repeated must let no more go than it did at first.
            None if self.is_released(last) => return,
            None => Cut(0),
        };
        self.add_released(CutRange { after, through });
    }

    /// Forgets the held diffs up to an acknowledged cursor.
    pub(super) fn pass(&mut self, cursor: Cursor) {
        self.held.retain(|held| self.epoch.map(|epoch| (epoch, held.diff.through)) > Some(cursor));
        self.replaced.retain(|(diff, _)| self.epoch.map(|epoch| (epoch, diff.through)) > Some(cursor));
        let pins = self.held.iter_mut().map(|held| &mut held.pins).chain([&mut self.released_pins]);
        pins.chain(&mut self.spare_pins).for_each(|pins| pins.retain(|pin| pin.cursor > cursor));
        self.spare_pins.retain(|pins| !pins.is_empty());
    }

    /// Forgets all held diffs. Readers note those again that are still too large.
    pub(super) fn forget_held(&mut self) {
        self.remember(self.held.iter().map(Held::notice).collect());
        self.let_go(|_| true);
    }

    fn remember(&mut self, notices: Vec<(CutRange, Cut)>) {
        self.replaced.retain(|notice| !notices.contains(notice));
        self.replaced.extend(notices);
        self.replaced.drain(..self.replaced.len().saturating_sub(MAX_REPLACED));
    }

    fn let_go(&mut self, goes: impl Fn(CutRange) -> bool) {
        for held in self.held.extract_if(.., |held| goes(held.diff)) {
            let earlier = std::mem::replace(&mut self.released_pins, held.pins);
            self.spare_pins.extend((self.keeps_spare_pins && !earlier.is_empty()).then_some(earlier));
        }
        self.spare_pins.drain(..(self.spare_pins.len() + 1).saturating_sub(MAX_RELEASED));
    }

    /// Goes on to an epoch. Returns false if that is over.
    fn enter(&mut self, epoch: Epoch) -> bool {
        if self.epoch < Some(epoch) {
            *self = Holds { epoch: Some(epoch), ..Holds::default() };
        }
        self.epoch == Some(epoch)
    }

    /// From where the range of a held diff is released. A reader that resumes may get it merged with the diffs that it had had already.
    fn earliest_start(&self, held: &Held) -> Cut {
        let ends = self.held.iter().map(|other| other.diff.through);
        ends.filter(|&end| end <= held.diff.after).fold(held.passed_since, Cut::max)
    }

    fn is_released(&self, diff: CutRange) -> bool {
        self.all_released().any(|released| released.covers(diff))
    }

    fn add_released_diff(&mut self, diff: CutRange, since: Cut) {
        let released = Released::Diff { diff, since };
        if !self.is_released(diff) || !self.is_released(CutRange { after: since, ..diff }) {
            self.released_diffs.drain(..(self.released_diffs.len() + 1).saturating_sub(MAX_RELEASED));
            self.released_diffs.push(released);
        }
        self.let_go(|diff| released.covers(diff));
    }

    fn add_released(&mut self, mut range: CutRange) {
        let CutRange { after, through } = range;
        for other in self.released.extract_if(.., |other| other.after <= through && after <= other.through) {
            range = CutRange { after: range.after.min(other.after), through: range.through.max(other.through) };
        }
        self.released.drain(..(self.released.len() + 1).saturating_sub(MAX_RELEASED));
        self.released.push(range);
        self.released.sort_by_key(|range| range.through);
        self.let_go(|diff| range.contains(diff));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EPOCH: Epoch = Epoch { began: 1, nonce: 1 };

    fn range(after: u64, through: u64) -> CutRange {
        CutRange { after: Cut(after), through: Cut(through) }
    }

    /// Each reader has had nothing to hold from the first cut to the second, and is held at the diff from there to the third.
    fn held(readers: &[(u64, u64, u64)]) -> Holds {
        let mut holds = Holds::default();
        for &(since, after, through) in readers {
            let (diff, passed_since) = (range(after, through), Cut(since));
            holds.hold(Hold { epoch: EPOCH, diff, passed_since, lease: None, cursors: Vec::new() }, false);
        }
        holds
    }

    fn release_range(holds: &mut Holds, after: Option<u64>, through: u64) -> (Vec<CutRange>, Option<CutRange>) {
        holds.release_range(Release { epoch: EPOCH, after: after.map(Cut), through: Cut(through) });
        (holds.released.clone(), holds.first_held().map(|(_, diff)| diff))
    }

    #[test]
    fn the_release_of_a_later_diff_leaves_an_earlier_one_held_however_often_it_is_sent() {
        let holds = &mut held(&[(15, 19, 20), (5, 9, 10)]);
        for after in [None, None, Some(19)] {
            assert_eq!(release_range(holds, after, 20), (vec![range(15, 20)], Some(range(9, 10))));
        }
        assert_eq!(release_range(holds, None, 10), (vec![range(5, 10), range(15, 20)], None));
    }

    #[test]
    fn a_cursor_of_no_held_diff_releases_all_up_to_it() {
        let holds = &mut held(&[(5, 9, 10), (15, 19, 20), (25, 29, 30)]);
        assert_eq!(release_range(holds, None, 22), (vec![range(0, 22)], Some(range(29, 30))));
    }

    #[test]
    fn a_merged_diff_takes_the_place_of_its_parts_and_needs_its_own_release() {
        let holds = &mut held(&[(5, 9, 10), (7, 7, 40)]);
        assert_eq!(release_range(holds, Some(9), 10), (vec![range(9, 10)], Some(range(7, 40))));
    }

    #[test]
    fn both_ends_tell_a_diff_from_a_merged_one_that_ends_with_it() {
        let holds = &mut held(&[(2, 2, 20), (15, 19, 20)]);
        assert_eq!(release_range(holds, Some(19), 20), (vec![range(15, 20)], Some(range(2, 20))));
    }

    #[test]
    fn small_diffs_that_one_reader_has_had_release_no_sum_that_another_is_held_at() {
        let holds = &mut held(&[(5, 5, 10), (2, 19, 20)]);
        assert_eq!(release_range(holds, None, 20), (vec![range(10, 20)], Some(range(5, 10))));
    }

    #[test]
    fn stored_cursors_stand_for_all_diffs_up_to_them() {
        let holds = &mut Holds::of_cursors(Some((EPOCH, Cut(10))), Some((EPOCH, Cut(20))));
        assert_eq!((&holds.released[..], holds.first_held()), (&[range(0, 10)][..], Some((EPOCH, range(0, 20)))));
        assert_eq!(release_range(holds, None, 20), (vec![range(0, 20)], None));
    }

    /// Which of the diffs between the cuts 0 and 30 go after a release.
    fn release(holds: &mut Holds, after: Option<u64>, through: u64) -> Vec<CutRange> {
        holds.release(Release { epoch: EPOCH, after: after.map(Cut), through: Cut(through) });
        let all = (1..=30).flat_map(|through| (0..through).map(move |after| range(after, through)));
        all.filter(|&diff| holds.is_released(diff)).collect()
    }

    #[test]
    fn the_release_of_a_merged_diff_lets_none_of_its_parts_go_however_it_is_named_or_repeated() {
        for first in [None, Some(5)] {
            let holds = &mut held(&[(9, 9, 10), (5, 5, 20)]);
            for after in [first, None, Some(5)] {
                assert_eq!(release(holds, after, 20), [range(5, 20)]);
            }
            assert_eq!((holds.first_held(), holds.released_diffs.len()), (None, 1));
        }
    }

    #[test]
    fn a_released_diff_may_begin_wherever_its_reader_has_had_only_progress() {
        let holds = &mut held(&[(18, 19, 20), (9, 9, 10)]);
        for after in [None, None, Some(19)] {
            assert_eq!(release(holds, after, 20), [range(18, 20), range(19, 20)]);
            assert_eq!(holds.first_held(), Some((EPOCH, range(9, 10))));
        }
    }

    #[test]
    fn the_release_of_one_diff_frees_no_sum_that_another_reader_is_held_at() {
        let holds = &mut held(&[(5, 5, 10), (2, 19, 20)]);
        assert!(!release(holds, None, 20).contains(&range(5, 10)));
        assert_eq!(holds.first_held(), Some((EPOCH, range(5, 10))));
    }

    #[test]
    fn a_diff_whose_notice_has_been_replaced_is_released_without_the_later_one_or_its_parts() {
        let replaced = || held(&[(5, 5, 7), (5, 5, 20)]);
        assert_eq!(release(&mut replaced(), Some(5), 7), [range(5, 7)]);
        assert_eq!(release(&mut replaced(), None, 7), [range(5, 7)]);
    }

    #[test]
    fn the_cursor_of_a_merged_diff_frees_no_part_that_has_taken_its_place() {
        let holds = &mut held(&[(5, 5, 20), (9, 9, 10)]);
        for _ in 0..2 {
            assert_eq!(release(holds, None, 20), [range(5, 20)]);
        }
        assert_eq!(holds.first_held(), Some((EPOCH, range(9, 10))));
    }

    #[test]
    fn the_cursor_of_a_diff_that_is_no_longer_noted_frees_only_that() {
        let forgotten = &mut held(&[(9, 9, 10)]);
        forgotten.forget_held();
        let crowded_out = &mut held(&[(9, 9, 10), (11, 11, 12), (13, 13, 14), (15, 15, 16), (17, 17, 18)]);
        for holds in [forgotten, crowded_out] {
            assert_eq!(release(holds, None, 10), [range(9, 10)]);
        }
    }

    #[test]
    fn the_release_of_a_plain_diff_leaves_a_merged_one_with_its_end_held() {
        let holds = &mut held(&[(2, 2, 20), (19, 19, 20)]);
        assert_eq!(release(holds, Some(19), 20), [range(19, 20)]);
        assert_eq!(holds.first_held(), Some((EPOCH, range(2, 20))));
    }

    #[test]
    fn only_a_cursor_of_no_held_diff_releases_a_range() {
        let holds = &mut held(&[(9, 9, 10)]);
        assert_eq!(release(holds, None, 2), [range(0, 1), range(0, 2), range(1, 2)]);
    }
}
