//! Keeps the gateways from serving a history that a restore of some logs has undone, until that has been [noticed](crate::restore_check).
//!
//! The cut log, the evaluators and the gateways have all of such a history, and only the log that went back can tell. A gateway asks
//! for the tip before it serves any answer or cursor. So the cut log's leader keeps that question waiting while a log is *in doubt*:
//! from this server's start, or from when the log's leader says that it has yet to be compared with the cuts, until a leader
//! says that it has been.
//!
//! A log that is down must not stop the readers for good. Each doubt keeps them waiting for `PATIENCE` at most.

use std::{collections::BTreeMap, time::Duration};

use cutwater_log_client::cut_follower::slot;
use cutwater_protocol::{
    Position,
    log::{Overload, Reply},
};
use cutwater_runtime::Io;
use cutwater_topology::Publisher;

use crate::{consensus::TICK, machine::Cuts, replica::ReplyTo};

/// For how long a log may be in doubt while the cut log has a leader, before it is taken to be down.
const PATIENCE: Duration = Duration::from_secs(10);
/// How many questions may wait. More are refused.
const MAX_WAITING: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct ReadGate {
    /// By slot.
    logs: BTreeMap<usize, Standing>,
    /// Each with the term that it was asked in.
    waiting: Vec<(ReplyTo, u64)>,
}

/// What a log's leader said last, and for how long the readers have been waiting since it first said so.
#[derive(Default)]
struct Standing {
    is_continuous: Option<bool>,
    waited: Duration,
}

impl ReadGate {
    /// A log's leader has said whether it has all that the cuts name.
    pub(crate) fn on_word(&mut self, log: Publisher, is_continuous: bool) {
        let standing = self.logs.entry(slot(log)).or_default();
        if standing.is_continuous.replace(is_continuous) != Some(is_continuous) {
            standing.waited = Duration::ZERO;
        }
    }

    /// Call it at each tick at which the cut log has a leader.
    pub(crate) fn tick(&mut self, cuts: &Cuts) {
        written(cuts).for_each(|slot| self.logs.entry(slot).or_default().waited += TICK);
    }

    /// Only the slots of the logs that the catalog has count. One that it has lost by a restore has no leader.
    pub(crate) fn is_open(&self, cuts: &Cuts, is_run: impl Fn(usize) -> bool) -> bool {
        let lets_pass = |log: &Standing| log.is_continuous == Some(true) || log.waited >= PATIENCE;
        written(cuts).filter(|&slot| is_run(slot)).all(|slot| self.logs.get(&slot).is_some_and(lets_pass))
    }

    pub(crate) fn hold(&mut self, io: &mut dyn Io, reply_to: ReplyTo, term: u64) {
        if self.waiting.len() < MAX_WAITING {
            self.waiting.push((reply_to, term));
        } else {
            reply_to.reply(io, Reply::Overloaded(Overload::InFlight));
        }
    }

    pub(crate) fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub(crate) fn release(&mut self) -> Vec<(ReplyTo, u64)> {
        std::mem::take(&mut self.waiting)
    }
}

/// The slots of the logs that have something to be undone.
fn written(cuts: &Cuts) -> impl Iterator<Item = usize> {
    (0..cuts.heads.len()).filter(|&slot| cuts.head(slot).position > Position(0))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::machine::Head;

    #[test]
    fn a_log_that_was_taken_to_be_down_is_waited_for_again_when_its_leader_is_in_doubt() {
        let cuts = Cuts { heads: vec![Head { position: Position(1), ..Head::default() }], ..Cuts::default() };
        let mut gate = ReadGate::default();
        for word in [None, Some(false)] {
            for _ in 0..PATIENCE.div_duration_f64(TICK).round() as u32 {
                word.into_iter().for_each(|word| gate.on_word(Publisher::Registry, word));
                assert!(!gate.is_open(&cuts, |_| true));
                gate.tick(&cuts);
            }
            assert!(gate.is_open(&cuts, |_| true));
        }
    }
}
