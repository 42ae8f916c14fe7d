//! Lets the reads that ask a log the same question share one call.
//!
//! None joins a call that has been sent, as its answer may be older than the read. It waits for that to end, and goes with the next.
//! So each question is in flight once, however many ask it, and a read waits for two round trips at most.

use std::collections::BTreeMap;

use cutwater_protocol::log;
use cutwater_topology::{Catalog, SourceId, ViewId};

use super::RequestId;

/// What a read needs to know of the logs.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Question {
    /// A tenant's queries, by their names.
    Lookup(String, Vec<String>),
    /// How far a source can be cut. That includes every acknowledged write that is not behind a transaction in parts.
    Stable(SourceId),
    Tip,
}

#[derive(Default)]
pub(super) struct Rounds {
    /// For each question that is in flight or due, who waits for its next call.
    waiting: BTreeMap<Question, Vec<RequestId>>,
    due: Vec<Question>,
    /// By the numbers of their calls.
    in_flight: BTreeMap<u64, (Question, Vec<RequestId>)>,
    sent: u64,
}

impl Rounds {
    pub(super) fn ask(&mut self, question: Question, request_id: RequestId) {
        let waiting = self.waiting.entry(question).or_insert_with_key(|question| {
            self.due.push(question.clone());
            Vec::new()
        });
        waiting.push(request_id);
    }

    /// The next call to make, with its number.
    pub(super) fn next_call(&mut self) -> Option<(u64, log::Request)> {
        let question = self.due.pop()?;
        let askers = std::mem::take(self.waiting.get_mut(&question).expect("somebody waits for what is due"));
        self.sent += 1;
        self.in_flight.insert(self.sent, (question.clone(), askers));
        let request = match question {
            Question::Lookup(tenant, names) => log::Request::Lookup { tenant, names },
            Question::Stable(source) => log::Request::Hold(source),
            Question::Tip => log::Request::Tip,
        };
        Some((self.sent, request))
    }

    /// The question of a call that has been answered, and for whom that is.
    pub(super) fn on_reply(&mut self, number: u64) -> (Question, Vec<RequestId>) {
        let (question, askers) = self.in_flight.remove(&number).expect("a call has one reply");
        if self.waiting[&question].is_empty() {
            self.waiting.remove(&question);
        } else {
            self.due.push(question.clone());
        }
        (question, askers)
    }
}

/// The sources on which some views depend, in whichever revision is in force. No leader answers for one that has been removed.
pub(crate) fn sources_of(catalog: &Catalog, views: &[ViewId]) -> Vec<SourceId> {
    let versions = catalog.revisions.iter().flat_map(|it| views.iter().filter_map(|view| it.network.views.get(view)));
    let is_written = |source: &SourceId| catalog.network().sources.get(source.0).is_some_and(|it| !it.is_removed);
    let mut sources = Vec::from_iter(versions.flat_map(|view| &view.sources).copied().filter(is_written));
    sources.sort_unstable();
    sources.dedup();
    sources
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_share_a_call_but_never_one_that_has_been_sent() {
        let mut rounds = Rounds::default();
        (0..2).for_each(|read| rounds.ask(Question::Tip, RequestId(read)));
        let (first, _) = rounds.next_call().unwrap();
        (2..5).for_each(|read| rounds.ask(Question::Tip, RequestId(read)));
        assert_eq!(rounds.next_call(), None);
        assert_eq!(rounds.on_reply(first).1, [0, 1].map(RequestId));
        let (second, _) = rounds.next_call().unwrap();
        assert_eq!(rounds.on_reply(second).1, [2, 3, 4].map(RequestId));
        assert!(rounds.next_call().is_none() && rounds.waiting.is_empty());
    }
}
