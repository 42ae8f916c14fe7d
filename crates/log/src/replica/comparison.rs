//! How the replicas of a source make sure that they have the same rows, as etcd's members do in its corruption check.
//!
//! Raft makes their entries equal, but a bug may not, and a snapshot keeps the difference for ever. So each tells its mates the digest
//! of its rows after some entries. Of two that differ, one *outvotes* the other if, in this order,
//!
//! 1. only the other has had [suspect rows](crate::heap::Suspects), or only the other is known to lack rows;
//! 2. the third agrees with it;
//! 3. both are suspect, and it has fewer rows, as an ignored delete leaves more.
//!
//! A replica serves its stream only if it outvotes all that differ, and a suspect one only once it has been compared with both mates,
//! or agrees with a sound one. One that is outvoted gives up its snapshot and is refilled. That is like losing a disk, so it first waits
//! until both mates are whole, and two take turns. It also waits for [the end of the epoch](super::repairs) in which it has served.

use std::{
    cmp::{Ordering, Reverse},
    collections::{BTreeMap, VecDeque},
    io,
    time::Duration,
};

use cutwater_protocol::EntryId;
use cutwater_runtime::{Fatal, Instant, Io, NodeId};
use cutwater_stream::Outlet;
use serde::{Deserialize, Serialize};

use super::Replica;
use crate::{
    consensus::{Envelope, Peers},
    machine::State,
    storage::Trust,
};

/// Busy replicas are seldom at the same entry, so they keep so many fingerprints, at the multiples of this index.
const SAMPLES: usize = 64;
const SAMPLE_ENTRIES: u64 = if cutwater_runtime::IS_CRAMPED { 4 } else { 256 };
/// How often a replica sends its claim. One that is three times as old vouches for nothing.
const INTERVAL: Duration = Duration::from_millis(500);
/// For how long it must have been a replica's turn before it gives up. By then the last claim of one that has done so is too old.
const TURN_LASTS: Duration = Duration::from_secs(3);
/// How often it says that it differs.
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(30);

/// A source's rows after an entry, in brief.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Fingerprint {
    end: EntryId,
    digest: u64,
    /// The size of the rows.
    bytes: u64,
}

impl Fingerprint {
    pub(super) fn of(state: &State) -> Option<Fingerprint> {
        state.heap().map(|heap| Fingerprint { end: state.head.end, digest: heap.digest(), bytes: heap.bytes() })
    }

    /// Adds it to some earlier ones, of which only the samples stay.
    pub(super) fn push_to(self, earlier: &mut VecDeque<Fingerprint>) {
        earlier.pop_back_if(|last| !last.end.index.is_multiple_of(SAMPLE_ENTRIES));
        if earlier.len() == SAMPLES {
            earlier.pop_front();
        }
        earlier.push_back(self);
    }
}

/// What a replica tells its mates.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Claim {
    /// Its latest, and the sample before that. It has none while it loads.
    fingerprints: Vec<Fingerprint>,
    agrees_with: Vec<NodeId>,
    trust: Trust,
    is_outvoted: bool,
    /// Whether its server could refill another.
    is_whole: bool,
}

struct Mate {
    claim: Claim,
    heard: Instant,
    /// This replica's fingerprint and the mate's, at the last entry for which both were known.
    compared: Option<(Fingerprint, Fingerprint)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Verdict {
    #[default]
    Stands,
    /// This mate has other rows, and neither outvotes the other.
    Disputed(NodeId),
    Outvoted(NodeId),
}

impl Verdict {
    fn is_outvoted(self) -> bool {
        matches!(self, Verdict::Outvoted(_))
    }
}

#[derive(Default)]
pub(super) struct Comparison {
    own: VecDeque<Fingerprint>,
    pub(super) trust: Trust,
    mates: BTreeMap<NodeId, Mate>,
    verdict: Verdict,
    /// Whether the outlet has been told to withhold the stream.
    is_withheld: bool,
    turn_since: Option<Instant>,
    next_claim: Option<Instant>,
    complained: Option<(Instant, Verdict)>,
}

impl Comparison {
    /// The replica goes on from another state.
    pub(super) fn start_from(&mut self, state: Option<&State>) {
        self.own = state.and_then(Fingerprint::of).into_iter().collect();
    }

    /// It has applied more entries.
    pub(super) fn extend(&mut self, fingerprints: VecDeque<Fingerprint>) {
        for own in fingerprints {
            own.push_to(&mut self.own);
            self.mates.values_mut().for_each(|mate| mate.compare(own));
        }
    }

    fn hear(&mut self, now: Instant, from: NodeId, claim: Claim) {
        let compared = self.mates.get(&from).and_then(|mate| mate.compared);
        let mut mate = Mate { claim, heard: now, compared };
        self.own.iter().for_each(|&own| mate.compare(own));
        self.mates.insert(from, mate);
    }

    fn agreeing(&self) -> impl Iterator<Item = NodeId> {
        self.mates.iter().filter(|(_, mate)| mate.compared.is_some_and(|(own, its)| own == its)).map(|(&id, _)| id)
    }

    fn judge(&self, me: NodeId) -> Verdict {
        let rank = |trust: Trust, has_majority: bool, it: Fingerprint| {
            (trust, has_majority, (trust != Trust::Sound).then_some((Reverse(it.bytes), it.digest)))
        };
        let has_majority = self.agreeing().next().is_some();
        let verdict = |(&id, Mate { claim, compared, .. }): (&NodeId, &Mate)| {
            let (own, its) = compared.filter(|(own, its)| own != its)?;
            let its_rank = rank(claim.trust, claim.agrees_with.iter().any(|&other| other != me), its);
            match rank(self.trust, has_majority, own).cmp(&its_rank) {
                Ordering::Less => Some(Verdict::Outvoted(id)),
                Ordering::Equal if !has_majority => Some(Verdict::Disputed(id)),
                _ => None,
            }
        };
        self.mates.iter().filter_map(verdict).max().unwrap_or_default()
    }

    /// Whether no mate can yet show that its rows are wrong. Two suspects cannot confirm each other, as the third may be sound.
    fn is_confirmed(&self, mates: &[NodeId]) -> bool {
        let is_compared = |id| self.mates.get(id).is_some_and(|mate| mate.compared.is_some());
        let has_sound_witness = self.agreeing().any(|id| self.mates[&id].claim.trust == Trust::Sound);
        self.verdict == Verdict::Stands && (has_sound_witness || mates.iter().all(is_compared))
    }

    /// Whether a mate has the same rows by its last claim, and needs no more of this replica's.
    pub(super) fn is_settled_with(&self, mate: NodeId) -> bool {
        self.mates.get(&mate).is_some_and(|Mate { claim, compared, .. }| {
            let is_same = compared.is_some_and(|(own, its)| own == its && Some(&own) == self.own.back());
            is_same && claim.trust == Trust::Sound && !claim.is_outvoted
        })
    }

    fn may_complain(&mut self, now: Instant) -> bool {
        let is_due = self.complained.is_none_or(|(at, of)| of != self.verdict || now - at >= COMPLAINT_INTERVAL);
        if is_due {
            self.complained = Some((now, self.verdict));
        }
        is_due
    }

    fn is_turn_to_give_up(&self, now: Instant, me: NodeId) -> bool {
        let vouches = |&(&id, mate @ Mate { claim, .. }): &(&NodeId, &Mate)| {
            claim.is_whole && mate.is_up(now) && !(claim.is_outvoted && id < me)
        };
        self.verdict.is_outvoted() && self.mates.iter().filter(vouches).count() == 2
    }
}

impl Mate {
    fn is_up(&self, now: Instant) -> bool {
        now - self.heard < 3 * INTERVAL
    }

    fn compare(&mut self, own: Fingerprint) {
        if let Some(&its) = self.claim.fingerprints.iter().find(|its| its.end == own.end) {
            self.compared = Some((own, its));
        }
    }
}

impl Replica {
    /// Whether its rows may be wrong, so that it serves no stream.
    pub(crate) fn is_in_doubt(&self) -> bool {
        self.comparison.trust != Trust::Sound
            || self.comparison.verdict != Verdict::Stands
            || self.repairs.are_pending()
    }

    /// Goes by what its folder has noted of its rows.
    pub(super) fn read_doubts(&mut self) -> io::Result<()> {
        let files = &self.group.store().files;
        (self.comparison.trust, self.repairs.first_change) = (files.trust()?, files.first_change()?);
        Ok(())
    }

    pub(crate) fn on_claim(&mut self, now: Instant, from: NodeId, claim: Claim) {
        self.comparison.hear(now, from, claim);
    }

    /// A server has a new link, and may have other rows than before.
    pub(crate) fn forget_claim(&mut self, server: NodeId) {
        self.comparison.mates.remove(&server);
    }

    pub(super) fn withhold_if_in_doubt(&mut self, io: &mut dyn Io, outlet: &mut Outlet) {
        let is_in_doubt = self.is_in_doubt();
        if std::mem::replace(&mut self.comparison.is_withheld, is_in_doubt) != is_in_doubt {
            outlet.withhold(io, self.log, is_in_doubt);
        }
    }

    /// Call it at each tick, with whether the server `is_whole`.
    pub(crate) fn compare_rows(
        &mut self,
        now: Instant,
        (me, is_whole): (NodeId, bool),
        peers: &mut Peers,
        outlet: &mut Outlet,
    ) -> Result<(), Fatal> {
        if !self.is_source() || Some(now) < self.comparison.next_claim {
            return Ok(());
        }
        if !self.comparison.is_withheld {
            self.repairs.served_in = self.published(outlet).map(|(epoch, _)| epoch).max(self.repairs.served_in);
        }
        let verdict = self.comparison.judge(me);
        if verdict.is_outvoted() && !self.comparison.verdict.is_outvoted() {
            self.on_outvoted()?;
        }
        let (own, mates) = (&mut self.comparison, self.group.members.other_than(me));
        (own.next_claim, own.verdict) = (Some(now + INTERVAL), verdict);
        if own.trust != Trust::Sound {
            let files = &self.group.store().files;
            let is_up = |id| own.mates.get(id).is_some_and(|mate| mate.is_up(now));
            if own.is_confirmed(&mates) && !self.group.is_recovering() {
                files.end_suspicion()?;
                own.trust = Trust::Sound;
            } else if own.verdict == Verdict::Stands && !mates.iter().all(is_up) && own.may_complain(now) {
                tracing::warn!(
                    "{}: its repaired rows are not served until both other replicas have compared theirs. Start the log \
                     server that is down, with an empty folder if its own is lost",
                    files.log
                );
            }
        }
        let claim = Claim {
            fingerprints: own.own.iter().rev().take(2).copied().collect(),
            agrees_with: own.agreeing().collect(),
            trust: own.trust,
            is_outvoted: own.verdict.is_outvoted(),
            is_whole,
        };
        let envelope = Envelope::Claim(self.log, claim);
        mates.into_iter().for_each(|mate| peers.send(mate, &envelope));
        let is_turn = is_whole && self.group.is_following() && own.is_turn_to_give_up(now, me);
        own.turn_since = is_turn.then(|| own.turn_since.unwrap_or(now));
        self.follow_verdict(now, outlet)
    }

    fn follow_verdict(&mut self, now: Instant, outlet: &mut Outlet) -> Result<(), Fatal> {
        let own = &mut self.comparison;
        let way_on = match own.verdict {
            Verdict::Stands => return Ok(()),
            Verdict::Disputed(_) => "It waits for the third replica to agree with either",
            Verdict::Outvoted(winner) => {
                self.group.resign_to(winner);
                "It will be refilled once both others are healthy"
            }
        };
        if own.may_complain(now) {
            let log = &self.group.store().files.log;
            tracing::error!("{log}: this replica has other rows than another, and does not serve them. {way_on}");
        }
        if own.turn_since.is_none_or(|since| now - since < TURN_LASTS)
            || self.is_housekeeping()
            || self.repairs.are_pending()
        {
            return Ok(());
        }
        outlet.stream_mut(self.log).discard()?;
        self.group.store_mut().give_up_states()?;
        self.group.store().files.end_suspicion()?;
        self.group.store().files.disk.sync_names()?;
        Err(Fatal::Salvaged("the rows that differ from the other replicas' have been set aside"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fingerprint(index: u64, bytes: u64) -> Fingerprint {
        Fingerprint { end: EntryId { term: 1, index }, digest: bytes, bytes }
    }

    /// For replicas that are suspect or not, and have rows of some size: `+` stands, `?` is disputed and `-` is outvoted.
    fn verdicts(replicas: &[(bool, u64)]) -> String {
        let trust = |is_suspect| if is_suspect { Trust::Suspect } else { Trust::Sound };
        let others = |me| replicas.iter().enumerate().filter(move |&(id, _)| id != me);
        let verdict = |(me, &(is_suspect, bytes)): (usize, &(bool, u64))| {
            let mut own =
                Comparison { trust: trust(is_suspect), own: [fingerprint(1, bytes)].into(), ..Comparison::default() };
            for (id, &(is_suspect, bytes)) in others(me) {
                let agrees_with = others(id).filter(|(_, it)| it.1 == bytes).map(|(id, _)| NodeId(id)).collect();
                let fingerprints = vec![fingerprint(1, bytes)];
                own.hear(
                    Instant::START,
                    NodeId(id),
                    Claim { fingerprints, agrees_with, trust: trust(is_suspect), ..Claim::default() },
                );
            }
            match own.judge(NodeId(me)) {
                Verdict::Stands => '+',
                Verdict::Disputed(_) => '?',
                Verdict::Outvoted(_) => '-',
            }
        };
        replicas.iter().enumerate().map(verdict).collect()
    }

    #[test]
    fn suspicion_counts_first_then_the_majority_and_then_the_size() {
        assert_eq!(verdicts(&[(true, 1), (true, 1), (false, 2)]), "--+");
        assert_eq!(verdicts(&[(false, 2), (false, 2), (false, 1)]), "++-");
        assert_eq!(verdicts(&[(true, 2), (true, 1), (true, 3)]), "-+-");
        assert_eq!(verdicts(&[(false, 2), (false, 1)]), "??");
    }

    #[test]
    fn two_that_lack_rows_neither_confirm_each_other_nor_outvote_a_suspect() {
        let mut own = Comparison { trust: Trust::Lacking, own: [fingerprint(1, 1)].into(), ..Comparison::default() };
        let claim = |trust, bytes| Claim { fingerprints: vec![fingerprint(1, bytes)], trust, ..Claim::default() };
        own.hear(Instant::START, NodeId(1), claim(Trust::Lacking, 1));
        assert!(!own.is_confirmed(&[NodeId(1), NodeId(2)]));
        own.hear(Instant::START, NodeId(2), claim(Trust::Suspect, 2));
        assert_eq!(own.judge(NodeId(0)), Verdict::Outvoted(NodeId(2)));
    }

    #[test]
    fn two_that_differ_never_both_stand() {
        for case in 0..6 * 6 * 6 {
            let replicas = [case % 6, case / 6 % 6, case / 36].map(|kind| (kind % 2 == 0, kind / 2));
            let standing = verdicts(&replicas).into_bytes().into_iter().zip(replicas).filter(|it| it.0 == b'+');
            let sizes = std::collections::BTreeSet::from_iter(standing.map(|(_, (_, bytes))| bytes));
            assert!(sizes.len() <= 1, "{replicas:?}");
        }
    }

    #[test]
    fn replicas_that_are_never_at_the_same_entry_are_compared_whichever_is_ahead() {
        for ahead in [0, 10 * SAMPLE_ENTRIES] {
            let mut own = Comparison::default();
            own.extend((1..ahead).map(|index| fingerprint(index, 1)).collect());
            let fingerprints = vec![fingerprint(3 * SAMPLE_ENTRIES, 2)];
            own.hear(Instant::START, NodeId(1), Claim { fingerprints, ..Claim::default() });
            own.extend((ahead..1000 * SAMPLE_ENTRIES).map(|index| fingerprint(index, 1)).collect());
            assert_eq!((own.judge(NodeId(0)), own.own.len()), (Verdict::Disputed(NodeId(1)), SAMPLES));
        }
    }
}
