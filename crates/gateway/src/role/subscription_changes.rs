//! Learns which named subscriptions have changed, for all their readers at once.
//!
//! No reader may send an event before it knows that its queries are those of the event's cut. So whenever a cut moves the registry,
//! one call asks what has changed. It travels while the programs evaluate that cut. Without readers there are no calls.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_protocol::{
    Cut, Position, log,
    log::subscriptions::{Outcome, Question, SubscriptionName},
};

use super::{RequestId, cuts::Cuts};

#[derive(Default)]
pub(super) struct SubscriptionChanges {
    readers: BTreeMap<SubscriptionName, BTreeSet<RequestId>>,
    /// Each change up to this position has been told to its readers, or came before their lookups.
    pub(super) through: Position,
    /// The readers that wait for that to rise.
    pub(super) waiting: BTreeSet<RequestId>,
    is_asking: bool,
    /// The latest cut when it last asked. After a failure it waits for the next.
    asked_at: Option<Cut>,
}

impl SubscriptionChanges {
    /// Call this before the reader's lookup.
    pub(super) fn add(&mut self, name: SubscriptionName, reader: RequestId) {
        self.readers.entry(name).or_default().insert(reader);
    }

    pub(super) fn remove(&mut self, name: &SubscriptionName, reader: RequestId) {
        if self.readers.get_mut(name).is_some_and(|readers| readers.remove(&reader) && readers.is_empty()) {
            self.readers.remove(name);
        }
        self.waiting.remove(&reader);
    }

    /// The call to make, if one is due.
    pub(super) fn poll(&mut self, cuts: &Cuts) -> Option<log::Request> {
        let latest = cuts.follower.latest_vector()?.registry();
        if self.readers.is_empty() {
            self.through = self.through.max(latest);
        }
        if latest <= self.through || self.is_asking || self.asked_at == cuts.follower.latest() {
            return None;
        }
        (self.is_asking, self.asked_at) = (true, cuts.follower.latest());
        Some(log::Request::Subscriptions(Question::ChangedAfter(self.through)))
    }

    /// The readers that can go on, each with the position of a change that concerns it, or else 0.
    pub(super) fn on_reply(&mut self, reply: log::Reply) -> Vec<(RequestId, Position)> {
        self.is_asking = false;
        let log::Reply::Subscriptions(Outcome::Changed { through, names }) = reply else { return Vec::new() };
        self.through = self.through.max(through);
        let names = names.unwrap_or_else(|| self.readers.keys().map(|name| (through, name.clone())).collect());
        let readers = |(at, name): &(_, _)| {
            let at = *at;
            self.readers.get(name).into_iter().flatten().map(move |&reader| (reader, at))
        };
        let waiting = std::mem::take(&mut self.waiting).into_iter().map(|reader| (reader, Position(0)));
        names.iter().flat_map(readers).chain(waiting).collect()
    }
}
