//! Programs that outgrow their memory or their work, and the checker of promise 9.
//!
//! In such a run some programs run away whenever they read one certain row, which the writers insert and delete like any
//! other. The oracle knows at which cuts that is. After the last fault the row is left as it is for longer than a short
//! retention, and then deleted for good.
//!
//! In some of these runs a copy may also start with far too little memory, so that copies disagree on where they fail.
//! That holds for the cuts that are new to it. Every answer must still be exact, and no cursor may be lost.
//! A *starved* copy cannot even replay what has been served. That may cost the cursors of what reads a program, but never a wrong answer.

use std::{cell::OnceCell, collections::BTreeSet, time::Duration};

use cutwater_gateway::{Reply, Request, WatchStart};
use cutwater_plan::Constant;
use cutwater_protocol::{Cut, Position};
use cutwater_topology::{Shard, SourceId};
use fastrand::Rng;

use crate::{
    cluster::{join_all, task},
    history::{Accumulated, Edit, Event, Expiry},
    operator::Operator,
    oracle::{Oracle, State},
    promises::Record,
    random_network::{Query, RELATIONS, RandomNetwork},
    scenario::fail_on_timeout,
    subscriber::Subscriber,
    tenant_gaps::Absent,
    transport::retry,
    writer::Writer,
};

/// Added to a program, this never ends while its input `l` has the row [`TRIGGER`]. It uses up `MEMORY` in few rounds.
pub(crate) const RUNAWAY: &str = r#".decl n(x: symbol) n("") :- l("cy", "0", "1").
    n(cat(x, "................................................................")) :- n(x). e(x, x, x) :- n(x), x = "?"."#;
/// This does the same, and takes no memory.
pub(crate) const ENDLESS_LOOP: &str = r#".decl n(x: number) n(9000000000000000000) :- l("cy", "0", "1").
    e("", "", "") :- n(x), y = range(0, x), y band 1 = 2."#;
pub(crate) const TRIGGER: [&str; 3] = ["cy", "0", "1"];
/// Far more than an honest program needs.
pub(crate) const MEMORY: u64 = 2 << 20;
pub(crate) const WORK: u64 = 20_000;
/// An honest program needs up to about so much, with short symbols.
const SHORT_MEMORY: u64 = 6000;
/// Longer than a short retention, and than it takes to log a gap or its end.
pub(crate) const STANDING_TIME: Duration = Duration::from_secs(9);

/// Whether programs fail in a run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Failures {
    #[default]
    Never,
    /// Where their rules run away, and so in every copy alike.
    Runaways,
    /// Also wherever a copy is short of memory for a new cut.
    Erratic,
    /// Also where it is short of memory for a cut that has been served, as under a `ulimit` that has been lowered.
    Starved,
}

/// The memory of a copy that starts with this random number, while some are short of it.
pub(crate) fn short_memory(draw: u64) -> u64 {
    if (draw >> 8).is_multiple_of(2) { (draw >> 16) % SHORT_MEMORY } else { u64::MAX }
}

/// With no more writes, sees that whatever depends on no failed program goes on. Then mends all programs,
/// by a revision or by deleting the row.
pub(crate) async fn stand_and_mend(rng: &mut Rng, mut writers: Vec<Writer<'_>>, subscribers: &mut [Subscriber<'_>]) {
    let cluster = writers[0].cluster;
    fail_on_timeout(cluster, "what depends on no failed program does not go on");
    cluster.sleep(STANDING_TIME).await;
    let Reply::Status(status) = retry(cluster, rng, Request::Status).await.0 else { panic!("no status") };
    let (spec, catalog) = (cluster.history().revisions.present(), cluster.catalog());
    let failed = status.failures.keys().filter_map(|id| catalog.network().programs.get(id));
    let failed = BTreeSet::from_iter(failed.map(|it| it.name[1..].parse().expect("a program is named by its index")));
    let mut absent = Absent::new();
    for (program, failures) in
        status.tenant_failures.iter().filter_map(|(id, it)| Some((catalog.network().programs.get(id)?, it)))
    {
        let index = program.name[1..].parse().expect("a program is named by its index");
        absent.extend(failures.iter().filter_map(|(it, _)| Some((index, it.tenant.as_deref()?.to_owned()))));
    }
    let positions = positions(&writers);
    let is_spared = |subscriber: &&mut Subscriber| {
        spec.programs_of(subscriber.queries()).is_disjoint(&failed) && !spec.waits(subscriber.queries(), &absent)
    };
    join_all(subscribers.iter_mut().filter(is_spared).map(|subscriber| task(subscriber.catch_up(&positions)))).await;
    cluster.history().standing = Some((status.cut, failed));
    cluster.history().standing_tenants = absent;

    if spec.is_revised && rng.bool() {
        let mend = |network: &mut RandomNetwork| network.programs.iter_mut().for_each(|it| it.runs_away = false);
        return Operator { cluster, rng: rng.fork() }.apply(mend).await;
    }
    mend(&mut writers, 1).await;
}

/// In a healthy cluster, a watch stays open through a failure that outlasts a short retention, and crosses it. If there are
/// `faults` meanwhile, its subscriber goes on from its cursor.
pub(crate) async fn outlast_a_failure(
    mut writers: Vec<Writer<'_>>,
    mut subscriber: Subscriber<'_>,
    faults: Option<impl Future<Output = ()>>,
) {
    let (cluster, is_healthy) = (writers[0].cluster, faults.is_none());
    fail_on_timeout(cluster, "an open watch does not go on after a failure");
    subscriber.register(false).await;
    let mut stream = subscriber.open(WatchStart::Snapshot { at_least: Vec::new() });
    let mut is_open = subscriber.follow(&mut stream, Duration::MAX, |_| true).await;
    let mended = OnceCell::new();
    let fail = async {
        cluster.is_mended.set(false);
        for writer in &mut writers {
            let inserts = (0..RELATIONS.len()).map(|relation| (relation, TRIGGER.map(symbol).into()));
            writer.write_edit(1, Edit { inserts: inserts.collect(), ..Edit::default() }).await;
            writer.write(2, 3).await;
        }
        cluster.sleep(STANDING_TIME).await;
        if let Some(faults) = faults {
            faults.await;
            fail_on_timeout(cluster, "a subscriber does not go on after a failure and faults");
        }
        mend(&mut writers, 5).await;
        mended.get_or_init(|| positions(&writers));
    };
    let has_crossed = |held: &Accumulated| mended.get().is_some_and(|it| held.event_header.vector.includes(it));
    let follow = async {
        is_open = is_open && subscriber.follow(&mut stream, Duration::MAX, has_crossed).await;
        // A history at its quota may lose a diff before it has been sent. And a gateway may still be moved to a spare host.
        while !is_open && (!is_healthy || cluster.spec.history.is_some() || stream.has_gateway_moved()) {
            stream = subscriber.resume();
            is_open = subscriber.follow(&mut stream, Duration::MAX, has_crossed).await;
        }
    };
    join_all([task(fail), task(follow)]).await;
    assert!(is_open, "promise 9: a healthy cluster ends a watch that waits for a failed program");
}

/// Deletes every row from which the trigger could be derived.
pub(crate) async fn mend(writers: &mut [Writer<'_>], seq: u64) {
    for writer in writers {
        writer.cluster.is_mended.set(true);
        let symbols = writer.symbols;
        let tenants = writer.cluster.spec.reckless();
        let pairs = || symbols.iter().flat_map(|a| symbols.iter().map(move |b| (a, b)));
        let rows = tenants.iter().flat_map(|tenant| pairs().map(|(a, b)| vec![symbol(tenant), a.clone(), b.clone()]));
        let deletes = rows.flat_map(|row| (0..RELATIONS.len()).map(move |relation| (relation, row.clone())));
        writer.write_edit(seq, Edit { deletes: deletes.collect(), ..Edit::default() }).await;
    }
}

pub(crate) fn symbol(text: &str) -> Constant {
    Constant::Symbol(text.into())
}

pub(crate) fn positions(writers: &[Writer]) -> Vec<(SourceId, Position)> {
    writers.iter().map(|writer| (writer.source, writer.cluster.history().position(writer.source))).collect()
}

impl Record<'_> {
    /// The first cut between two at which some queries have no answer. That may be the first of a revision whose programs have
    /// failed before it, as a gap ends only once a trial has succeeded.
    pub(crate) fn first_failure(&self, oracle: &mut Oracle, queries: &[Query], after: Cut, before: Cut) -> Option<Cut> {
        let mut revision = self.history.revisions.at(after);
        let fails = |(cut, state): &(Cut, State)| {
            let is_first = std::mem::replace(&mut revision, state.revision) != state.revision;
            let mut states = self.states(if is_first { Cut(0)..=*cut } else { *cut..=*cut });
            states.any(|(_, earlier)| !oracle.has_answers(queries, &State { revision: state.revision, ..earlier }))
        };
        self.states(after.next()..before).find(fails).map(|(cut, _)| cut)
    }

    /// Whether a merged diff is across the gap of one of its queries: that has run away within it, and is back at its end. No answer
    /// may have changed before the gap, as that change has an exact diff.
    pub(crate) fn crosses_a_runaway(&self, oracle: &mut Oracle, Event { queries, before, after, .. }: &Event) -> bool {
        let runs_away = |oracle: &mut Oracle, state: &State| {
            let mut runaways = queries.iter().filter(|query| query.runaway);
            runaways.any(|query| oracle.answer(query, state).iter().any(|row| row[0] == symbol("")))
        };
        let before = before.as_ref().expect("no snapshot");
        for (_, state) in self.states(before.event_header.cut.next()..after.event_header.cut) {
            if runs_away(oracle, &state) {
                return !runs_away(oracle, &self.state_of(&after.event_header));
            }
            if queries.iter().zip(&before.answers).any(|(query, held)| oracle.answer(query, &state) != held) {
                return false;
            }
        }
        false
    }

    /// Whether a refused cursor was the last before a gap that was still open, or had been over for less than it had lasted and
    /// less than the retention.
    pub(crate) fn was_waiting(&self, oracle: &mut Oracle, expiry: &Expiry, retention: Duration) -> bool {
        let Expiry { queries, cursor, latest, .. } = expiry;
        let mut later = self.states(cursor.cut.next()..).map(|(cut, state)| (cut, oracle.has_answers(queries, &state)));
        later.next() == Some((cursor.cut.next(), false))
            && later.find(|&(_, has_answers)| has_answers).is_none_or(|(end, _)| {
                let is_recent = expiry.at < self.last_write_in(self.cuts[&end]) + retention;
                end > *latest || is_recent && latest.0 - end.0 < end.0 - cursor.cut.0
            })
    }

    /// Whether diffs may have come merged from a gap answer. Every query has one, whichever of its tenant's has the gap.
    ///
    /// The gap begins within the merged diff, unless that is empty: a gap answer also serves the cuts since the query last changed.
    pub(crate) fn may_be_from_a_gap_answer(&self, oracle: &mut Oracle, expiry: &Expiry) -> bool {
        let Some(Event { before: Some(before), after, .. }) =
            expiry.merged.then(|| &self.history.events[expiry.next_event])
        else {
            return false;
        };
        let tenant = expiry.queries[0].tenant;
        let queries = Vec::from_iter(self.history.queries.iter().filter(|query| query.tenant == tenant).cloned());
        let end = after.event_header.cut;
        let end = if before.answers == after.answers { end.max(expiry.latest) } else { end };
        // The oracle does not know where copies were short of memory.
        let mut specs = self.history.revisions.in_force.iter().map(|revision| &revision.spec);
        self.spec.failures == Failures::Erratic && specs.any(|spec| !spec.programs_of(&queries).is_empty())
            || self.first_failure(oracle, &queries, expiry.cursor.cut, end.next()).is_some()
    }

    /// Promise 9. That no event is of a cut at which a program failed, and that none passes over one unless it is merged,
    /// is a case of promise 2.
    pub(crate) fn gaps_are_crossed_alike(&self, oracle: &mut Oracle, retention: Duration) {
        if self.spec.failures != Failures::Runaways {
            return;
        }
        for merged in self.history.expiries.iter().filter(|it| it.merged && !self.may_be_trimmed(it)) {
            let event @ Event { queries, before, after, at, .. } = &self.history.events[merged.next_event];
            let (before, end) = (&before.as_ref().expect("no snapshot").event_header, after.event_header.cut);
            if *at - self.last_write_in(&before.vector) >= retention {
                continue;
            }
            let Some(begin) = self.first_failure(oracle, queries, before.cut, end) else {
                if self.crosses_a_runaway(oracle, event)
                    || self.spec.history.is_some() && self.may_be_from_a_gap_answer(oracle, merged)
                {
                    continue;
                }
                panic!("promise 9: a merged diff from cut {} to {end}, and nothing failed", before.cut)
            };
            // Another revision has other programs, and the quota `history` may have taken diffs after the gap too.
            if before.revision != after.event_header.revision || self.spec.history.is_some() {
                continue;
            }
            let spec = self.spec_of(&self.state_of(before));
            let programs = spec.programs_of(queries);
            let failing = BTreeSet::from_iter(programs.iter().copied().filter(|&it| spec.programs[it].runs_away));
            for other in self.history.events.iter().filter(|it| (begin..end).contains(&it.after.event_header.cut)) {
                // Tenants may return one by one. But the operator, and any reader of a public view, waits for all of them.
                let waits_with = |query: &Query| {
                    query.views_read().iter().all(|view| {
                        let mut readers = other.queries.iter().filter(|it| it.views_read().contains(view));
                        readers
                            .any(|it| [query.tenant, Shard::OPERATOR].contains(&it.tenant) || spec.views[*view].public)
                    })
                };
                let is_spared = !spec.programs_of(&other.queries).is_superset(&programs)
                    || !queries.iter().all(waits_with) && spec.keeps_tenants_apart_in_any(&failing);
                assert!(is_spared, "promise 9: a gap from {begin} to {end} has cut {}", other.after.event_header.cut);
            }
        }
    }

    /// Promise 9. At rest, the status names each program that runs away, and none that could be evaluated.
    pub(crate) fn failed_programs_are_named(&self, oracle: &mut Oracle) {
        let Some((cut, named)) = &self.history.standing else { return };
        let (_, state) = self.states(*cut..=*cut).next().expect("a cut that has been heard of");
        let failed = oracle.failed(&state);
        let is_cause = |&program: &usize| self.spec_of(&state).programs_before(program).is_disjoint(&failed);
        let causes = BTreeSet::from_iter(failed.iter().copied().filter(is_cause));
        assert!(causes.is_subset(named) && named.is_subset(&failed), "promise 9: {named:?} are named, of {failed:?}");
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use cutwater_protocol::log::Transaction;
    use cutwater_rows::Sign;

    use super::*;
    use crate::{
        cluster::Cluster,
        restarts::{ask, status},
        writer::encode,
    };

    pub(crate) async fn write(cluster: &Cluster, sign: Sign, rows: &[[&str; 3]]) {
        write_to(cluster, SourceId(0), sign, rows).await;
    }

    pub(crate) async fn write_to(cluster: &Cluster, source: SourceId, sign: Sign, rows: &[[&str; 3]]) {
        let rows = encode(sign, &Vec::from_iter(rows.iter().map(|row| (0, row.map(symbol).into()))), [0, 1]);
        let (inserts, deletes) = if sign == Sign::Insert { (rows, Vec::new()) } else { (Vec::new(), rows) };
        let batch = Transaction { inserts, deletes, ..Transaction::default() }.into();
        ask(cluster, Request::Write { source, batch }).await;
    }

    pub(crate) async fn await_failures(cluster: &Cluster, count: usize) {
        fail_on_timeout(cluster, "a program does not fail, or does not recover");
        while status(cluster).await.failures.len() != count {
            cluster.sleep(Duration::from_millis(500)).await;
        }
    }
}
