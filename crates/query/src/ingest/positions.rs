//! Reads the positions of the operator's waits, one cut at a time, from the cut log's stream.
//!
//! A partial watch names those for as long as a tenant waits, and nothing else keeps them once the floor has passed.

use cutwater_log_client::CutFollower;
use cutwater_protocol::Cut;
use cutwater_runtime::{Event, Fatal, Instant, Io, Link};

use super::InputStreams;
use crate::tenant::Tenant;

#[derive(Default)]
pub(crate) struct PositionReader(Option<(Cut, CutFollower)>);

impl PositionReader {
    pub(crate) fn owns(&self, link: Link) -> bool {
        self.0.as_ref().is_some_and(|(_, follower)| follower.owns(link))
    }

    /// Takes an event on one of its links.
    pub(crate) fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        self.0.as_mut().map_or(Ok(()), |(_, follower)| follower.handle(io, link, event))
    }

    /// Gives the operator what has come, and begins to read what it wants next.
    pub(crate) fn poll(
        &mut self,
        io: &mut dyn Io,
        inputs: &InputStreams,
        mut operator: Option<&mut Tenant>,
    ) -> Instant {
        loop {
            let wanted = operator.as_ref().and_then(|operator| operator.wants_positions());
            if let Some((_, follower)) = self.0.take_if(|(cut, _)| Some(*cut) != wanted) {
                follower.close(io);
            }
            let (Some(cut), Some(origin), Some(operator)) = (wanted, inputs.origin, &mut operator) else {
                return Instant::NEVER;
            };
            let open = || CutFollower::pinned(&inputs.reader.catalog.layout, inputs.reader.me, (origin.epoch, cut));
            let (_, follower) = self.0.get_or_insert_with(|| (cut, open()));
            follower.kept_from = cut;
            let deadline = follower.poll(io);
            // If the branches differ, one of the two streams is about to tell of a restore, which stops the node.
            let is_of_this_history = follower.lineage().branch_at(cut) == inputs.lineage().branch_at(cut);
            let Some(vector) = follower.at(cut).filter(|_| is_of_this_history) else { return deadline };
            operator.pins.positions.insert(cut, Some(vector.sources()));
        }
    }
}
