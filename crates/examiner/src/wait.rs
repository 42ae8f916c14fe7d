//! Gets what an examination needs of the cluster: rows of streams at its cut, or replies of the logs.
//!
//! Rows are loaded as a program that restarts loads its inputs: each stream's snapshot, and its deltas up to the cut. What
//! would stop a program only ends the examination.

use std::{collections::VecDeque, time::Duration};

use cutwater_log_client::Client;
use cutwater_protocol::{
    Cut,
    examine::{ExaminedCut, Failure},
    log,
};
use cutwater_rows::Changes;
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId};
use cutwater_stream::{Inlet, Input, Scopes};
use cutwater_topology::{Catalog, Publisher, Shard};

use crate::task::{Need, Supply};

/// How long the streams have to reach the cut and send their rows, and how long a log has to answer.
const LOAD_TIMEOUT: Duration = Duration::from_secs(25);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// How long they have if a program among them may have yet to use up its memory or its work.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(600);

/// Names a call: by its examination's link, and its place among the calls that are made together.
pub(crate) type CallTag = (Link, usize);

pub(crate) enum Wait {
    /// If the rows `may_lack`, that does not end the examination.
    Rows {
        inlet: Box<Inlet>,
        /// Those of the tenants whose rows are wanted. Another tenant's gap does no harm.
        shards: Vec<Shard>,
        cut: Cut,
        may_lack: bool,
        max_bytes: u64,
        deadline: Instant,
        stopped: Option<Fatal>,
        /// If the changes up to the cut are wanted, and not the rows at it.
        history: Option<History>,
    },
    Replies(Vec<Option<log::Reply>>),
}

/// The latest changes that have come.
#[derive(Default)]
pub(crate) struct History {
    /// In the order of their cuts, and under their selections' labels.
    pub changes: VecDeque<(Cut, usize, Changes)>,
    bytes: usize,
    /// Whether some are left out for lack of memory.
    pub is_partial: bool,
}

impl History {
    fn left_out() -> Supply {
        Supply::History(History { is_partial: true, ..History::default() })
    }

    /// Takes what an inlet has after its snapshot. Returns whether that has reached the cut.
    fn extend(&mut self, inlet: &mut Inlet, cut: Cut, max_bytes: u64) -> bool {
        let weight = |changes: &Changes| size_of::<(Cut, usize, Changes)>() + changes.size();
        loop {
            let has_begun = inlet.released().is_some();
            let Some(delta) = inlet.release_through(cut) else { return false };
            for (label, changes) in delta.changes.into_iter().filter(|_| has_begun) {
                self.bytes += weight(&changes);
                self.changes.push_back((delta.cut, label, changes));
            }
            while self.bytes as u64 > max_bytes {
                self.bytes -= self.changes.pop_front().map_or(0, |(_, _, changes)| weight(&changes));
                self.is_partial = true;
            }
            if delta.cut >= cut {
                return true;
            }
        }
    }
}

impl Wait {
    pub fn start(
        io: &mut dyn Io,
        (catalog, me): (&Catalog, NodeId),
        (logs, examination): (&mut Client<CallTag>, Link),
        at: &ExaminedCut,
        need: Need,
    ) -> Wait {
        let is_of_many = matches!(need, Need::ManyRows(..) | Need::History(..));
        let rows = |wanted, cut, may_lack, max_bytes, history: Option<History>| {
            let mut inputs = Input::gather(&catalog.layout, me, wanted);
            // An examiner has no use for batches: it wants one cut, and soon.
            inputs.iter_mut().for_each(|input| input.standby = false);
            let scopes = Scopes::of_shards(catalog, &inputs);
            let of_programs = inputs.iter().filter(|input| matches!(input.publisher, Publisher::Program(_)));
            let shards = of_programs.flat_map(|input| &input.selections).filter_map(|it| Some(it.tenants?.1)).collect();
            let inlet = match history {
                None => Inlet::resuming(inputs, Some((at.epoch, cut))),
                Some(_) => Inlet::new(inputs).summed(),
            };
            let inlet = Box::new(if is_of_many { inlet.in_short_turns() } else { inlet }.scoped(&scopes));
            let deadline = io.now() + if may_lack { FAILURE_TIMEOUT } else { LOAD_TIMEOUT };
            Wait::Rows { inlet, shards, cut, may_lack, max_bytes, deadline, stopped: None, history }
        };
        match need {
            Need::Rows(wanted, max_bytes) | Need::ManyRows(wanted, max_bytes) => {
                rows(wanted, at.cut, false, max_bytes, None)
            }
            Need::History(wanted, max_bytes) => rows(wanted, at.cut, false, max_bytes, Some(History::default())),
            Need::RowsAt(wanted, cut) => rows(wanted, cut, true, u64::MAX, None),
            Need::Replies(requests) => {
                let replies = vec![None; requests.len()];
                for (place, request) in requests.into_iter().enumerate() {
                    logs.submit(io, (examination, place), request, CALL_TIMEOUT);
                }
                Wait::Replies(replies)
            }
        }
    }

    /// Takes an event on a link of `Service::Stream`, if the link is its own.
    pub fn handle(&mut self, io: &mut dyn Io, link: Link, event: &Event) {
        if let Wait::Rows { inlet, stopped: stopped @ None, .. } = self {
            *stopped = inlet.handle(io, link, event.clone()).err();
        }
    }

    pub fn on_reply(&mut self, place: usize, reply: log::Reply) {
        if let Wait::Replies(replies) = self {
            replies[place] = Some(reply);
        }
    }

    /// The outcome, or else when to ask again. After an outcome, close it. `admit` may refuse the rows that have come.
    pub fn poll(
        &mut self,
        io: &mut dyn Io,
        at: &ExaminedCut,
        admit: impl FnOnce(&Inlet) -> Result<(), Failure>,
    ) -> Result<Result<Supply, Failure>, Instant> {
        if let Wait::Rows { inlet, history, .. } = self
            && let Err(failure) = admit(inlet)
        {
            // An explanation does without a history that never fits, and says so.
            let does_without = history.is_some() && matches!(failure, Failure::TooLarge(_));
            return Ok(does_without.then(History::left_out).ok_or(failure));
        }
        let unavailable = |reason: &str| Ok(Err(Failure::Unavailable(reason.to_owned())));
        let lack = |may_lack, reason| Ok(if may_lack { Ok(Supply::NoRows(reason)) } else { Err(reason) });
        match self {
            // That says nothing of the examined cut: a stale copy's snapshot may be far below the floor.
            Wait::Rows { stopped: Some(Fatal::FellBehind(_)), .. } => {
                unavailable("a stream was compacted while it was being read")
            }
            Wait::Rows { stopped: Some(_), .. } => unavailable("the logs were restored"),
            Wait::Rows { inlet, history: Some(history), cut, max_bytes, deadline, .. } => {
                match history.extend(inlet, *cut, *max_bytes) {
                    true if is_of_another_history(inlet, at, *cut) => unavailable("the logs were restored"),
                    true => Ok(Ok(Supply::History(std::mem::take(history)))),
                    // The snapshot is too large to get past.
                    false if inlet.held_bytes() as u64 > *max_bytes => Ok(Ok(History::left_out())),
                    false if io.now() >= *deadline => unavailable("the changes up to this cut did not come in time"),
                    false => Err(inlet.poll(io).min(*deadline)),
                }
            }
            Wait::Rows { inlet, max_bytes, .. } if inlet.held_bytes() as u64 > *max_bytes => {
                Ok(Ok(Supply::TooManyRows))
            }
            Wait::Rows { inlet, shards, cut, may_lack, deadline, .. } => match inlet.release() {
                Some(_) if is_of_another_history(inlet, at, *cut) => unavailable("the logs were restored"),
                Some(snapshot) if snapshot.cut == *cut && lacks_rows(inlet, shards) => lack(*may_lack, Failure::InGap),
                Some(snapshot) if snapshot.cut == *cut => Ok(Ok(Supply::Rows(snapshot.changes))),
                Some(_) => lack(*may_lack, Failure::Gone),
                None if io.now() >= *deadline => unavailable("the rows at this cut did not come in time"),
                None => Err(inlet.poll(io).min(*deadline)),
            },
            Wait::Replies(replies) if replies.contains(&None) => Err(Instant::NEVER),
            Wait::Replies(replies) => {
                let replies = Vec::from_iter(replies.drain(..).flatten());
                if replies.iter().any(|reply| matches!(reply, log::Reply::Unknown | log::Reply::Overloaded(_))) {
                    return unavailable("a log did not answer");
                }
                Ok(Ok(Supply::Replies(replies)))
            }
        }
    }

    pub fn close(self, io: &mut dyn Io) {
        if let Wait::Rows { inlet, .. } = self {
            inlet.close(io);
        }
    }
}

fn is_of_another_history(inlet: &Inlet, at: &ExaminedCut, cut: Cut) -> bool {
    inlet.epoch() != Some(at.epoch) || inlet.lineage().conflicts_with(Some(cut), &at.lineage)
}

fn lacks_rows(inlet: &Inlet, shards: &[Shard]) -> bool {
    let mut absent = inlet.marks().tenants().iter();
    inlet.is_in_gap() || absent.any(|tenant| shards.iter().any(|shard| shard.contains(tenant.as_bytes())))
}
