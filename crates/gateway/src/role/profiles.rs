//! Asks programs for their profiles. Each request has a link of its own, on which the node answers any message.

use std::collections::BTreeMap;

use cutwater_api::ErrorCode;
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId, Service, decode};

use super::{Reply, RequestId, Shared, calls::TIMEOUT};
use crate::Refusal;

/// The requests that wait, each with its deadline.
#[derive(Default)]
pub(super) struct Profiles(BTreeMap<Link, (RequestId, Instant)>);

impl Profiles {
    pub fn ask(&mut self, io: &mut dyn Io, request_id: RequestId, node: NodeId) {
        let link = io.connect(node, Service::Profile);
        io.send(link, &());
        self.0.insert(link, (request_id, io.now() + TIMEOUT));
    }

    pub fn handle(&mut self, io: &mut dyn Io, shared: &mut Shared, link: Link, event: Event) -> Result<(), Fatal> {
        let Some((request_id, _)) = self.0.remove(&link) else { return Ok(()) };
        io.close(link);
        let reply = match event {
            Event::Received(message) => Reply::Profile(decode(&message)?),
            Event::Closed => no_answer(),
        };
        shared.replies.push((request_id, reply));
        Ok(())
    }

    pub fn poll(&mut self, io: &mut dyn Io, shared: &mut Shared) -> Instant {
        let now = io.now();
        for (link, (request_id, _)) in self.0.extract_if(.., |_, &mut (_, deadline)| deadline <= now) {
            io.close(link);
            shared.replies.push((request_id, no_answer()));
        }
        self.0.values().map(|&(_, deadline)| deadline).fold(Instant::NEVER, Instant::min)
    }
}

fn no_answer() -> Reply {
    Reply::Refused(Refusal::new(ErrorCode::Unavailable, "no copy of the program answered"))
}
