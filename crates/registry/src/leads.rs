//! Decides between a tenant's forks and its verdicts.
//!
//! A fork serves some of a tenant's queries ahead of those that read a lagging view, and so cannot know what all of them need together. It
//! serves no cut before it has a *lead* that covers it. An evaluator fails no query before it has *claimed* that cut, which tells it of the
//! leads there and bars any more. So every copy and every replay spares the same queries.
//!
//! A late start logs a *pass*, which only a verdict bars, as whoever has claimed a cut may never give one. A pass bars the verdicts within it.

use std::collections::BTreeMap;

use cutwater_protocol::{
    Cut, CutRange, Epoch, Position,
    log::{Lead, Reply},
};
use serde::{Deserialize, Serialize};

/// The most that one tenant's leads may take. Beyond that its queries wait for one another.
const TENANT_BYTES: usize = 256 << 10;
/// About what a lead takes besides its ids.
const LEAD_BYTES: usize = 256;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Leads(BTreeMap<String, OfTenant>);

#[derive(Serialize, Deserialize)]
struct OfTenant {
    epoch: Epoch,
    /// The last cut that has been claimed.
    claimed: Cut,
    /// The last cut whose failure has had a verdict.
    #[serde(default)]
    judged: Cut,
    /// The position that the registry came to after it last heard of the tenant. No cut before that has it.
    heard: Position,
    /// Each with that position of its own.
    leads: Vec<(Lead, Position)>,
}

impl Leads {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn lead(&mut self, tenant: String, epoch: Epoch, new: Lead, next: Position) -> Reply {
        let CutRange { after, through } = new.cuts;
        let Some(OfTenant { claimed, judged, leads, .. }) = self.of(tenant, epoch, next) else {
            return Reply::Claimed(through);
        };
        let barred = if new.is_pass() { *judged } else { *claimed };
        if after < barred {
            return Reply::Claimed(barred);
        }
        // Any cuts between the two have been passed without a claim, so no query has failed there.
        let goes_on =
            |old: &Lead| barred <= old.cuts.through && (&old.without, &old.except) == (&new.without, &new.except);
        // Each pass ends gaps at its own last cut.
        let may_merge = |old: &Lead| goes_on(old) && (!new.is_pass() || old.cuts.through == through);
        if let Some((Lead { cuts, .. }, heard)) = leads.iter_mut().find(|(old, _)| may_merge(old)) {
            (cuts.after, cuts.through, *heard) = (cuts.after.min(after), cuts.through.max(through), next);
        } else if leads.iter().map(|(old, _)| bytes(old)).sum::<usize>() + bytes(&new) <= TENANT_BYTES {
            leads.push((new, next));
        } else {
            return Reply::Claimed(through);
        }
        Reply::Done
    }

    pub(crate) fn claim(&mut self, tenant: String, epoch: Epoch, cut: Cut, next: Position) -> Reply {
        let Some(OfTenant { claimed, leads, .. }) = self.of(tenant, epoch, next) else {
            return Reply::Leads(Vec::new());
        };
        *claimed = cut.max(*claimed);
        let has_it = |lead: &&Lead| lead.cuts.after < cut && cut <= lead.cuts.through;
        Reply::Leads(leads.iter().map(|(lead, _)| lead).filter(has_it).cloned().collect())
    }

    /// Notes the verdict on a failure, unless that is within a pass.
    pub(crate) fn admit_verdict(&mut self, tenant: &str, (epoch, cut): (Epoch, Cut), next: Position) -> bool {
        let Some(OfTenant { judged, leads, .. }) = self.of(tenant.to_owned(), epoch, next) else { return true };
        if leads.iter().any(|(lead, _)| lead.is_pass() && lead.cuts.after < cut && cut < lead.cuts.through) {
            return false;
        }
        *judged = cut.max(*judged);
        true
    }

    /// Forgets the cuts below the floor, given the registry's position there.
    pub(crate) fn forget_before(&mut self, floor: Position) {
        self.0.retain(|_, tenant| {
            tenant.leads.retain(|&(_, heard)| heard > floor);
            tenant.heard > floor
        });
    }

    pub(crate) fn bytes(&self) -> u64 {
        let leads = self.0.values().flat_map(|tenant| &tenant.leads).map(|(lead, _)| bytes(lead));
        self.0.keys().map(|name| name.len() + LEAD_BYTES).chain(leads).sum::<usize>() as u64
    }

    /// Those of a tenant, unless the epoch is over.
    fn of(&mut self, tenant: String, epoch: Epoch, next: Position) -> Option<&mut OfTenant> {
        let new = || OfTenant { epoch, claimed: Cut(0), judged: Cut(0), heard: next, leads: Vec::new() };
        let own = self.0.entry(tenant).or_insert_with(new);
        if own.epoch < epoch {
            *own = new();
        }
        own.heard = next;
        (own.epoch == epoch).then_some(own)
    }
}

fn bytes(lead: &Lead) -> usize {
    LEAD_BYTES + size_of::<u64>() * (lead.without.len() + lead.except.len())
}

#[cfg(test)]
mod tests {
    use cutwater_topology::ViewId;

    use super::*;

    const EPOCH: Epoch = Epoch { began: 1, nonce: 1 };

    fn range(after: u64, through: u64) -> Lead {
        let cuts = CutRange { after: Cut(after), through: Cut(through) };
        Lead { cuts, without: [ViewId(0)].into(), except: [].into() }
    }

    fn lead(leads: &mut Leads, after: u64, through: u64) -> Reply {
        leads.lead("ada".into(), EPOCH, range(after, through), Position(through))
    }

    fn claim(leads: &mut Leads, cut: u64) -> Reply {
        leads.claim("ada".into(), EPOCH, Cut(cut), Position(cut))
    }

    #[test]
    fn a_claim_gets_the_same_answer_whatever_follows() {
        let leads = &mut Leads::default();
        assert_eq!([lead(leads, 1, 3), lead(leads, 4, 5)], [Reply::Done, Reply::Done]);
        assert_eq!([claim(leads, 4), claim(leads, 7)], [Reply::Leads(vec![range(1, 5)]), Reply::Leads(vec![])]);
        assert_eq!([lead(leads, 5, 9), lead(leads, 7, 9)], [Reply::Claimed(Cut(7)), Reply::Done]);
        assert_eq!([claim(leads, 4), claim(leads, 7)], [Reply::Leads(vec![range(1, 5)]), Reply::Leads(vec![])]);
    }

    #[test]
    fn passes_that_end_at_different_cuts_stay_apart() {
        let (leads, pass) = (&mut Leads::default(), |through| Lead::pass(range(1, through).cuts));
        for through in [5, 9, 5] {
            assert_eq!(leads.lead("ada".into(), EPOCH, pass(through), Position(9)), Reply::Done);
        }
        assert_eq!(claim(leads, 3), Reply::Leads(vec![pass(5), pass(9)]));
    }

    #[test]
    fn of_a_pass_and_a_verdict_within_it_the_first_counts() {
        let (leads, pass) = (&mut Leads::default(), |after| Lead::pass(range(after, 9).cuts));
        let judge = |leads: &mut Leads, cut| leads.admit_verdict("ada", (EPOCH, Cut(cut)), Position(9));
        assert!(judge(leads, 3));
        claim(leads, 5);
        let replies = [1, 3].map(|after| leads.lead("ada".into(), EPOCH, pass(after), Position(9)));
        assert_eq!(replies, [Reply::Claimed(Cut(3)), Reply::Done]);
        assert_eq!([5, 9].map(|cut| judge(leads, cut)), [false, true]);
    }

    #[test]
    fn nothing_outlasts_the_floor_or_its_epoch() {
        let leads = &mut Leads::default();
        lead(leads, 1, 3);
        leads.forget_before(Position(2));
        assert_eq!(claim(leads, 2), Reply::Leads(vec![range(1, 3)]));
        assert_eq!(leads.claim("ada".into(), Epoch { began: 2, ..EPOCH }, Cut(2), Position(4)), Reply::Leads(vec![]));
        assert_eq!(lead(leads, 2, 4), Reply::Claimed(Cut(4)));
        leads.forget_before(Position(4));
        assert!(leads.is_empty());
    }
}
