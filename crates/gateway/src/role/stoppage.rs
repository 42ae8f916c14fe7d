//! Finds out what the log servers wait for, while no cuts come. [`cutwater_protocol::Waiting`] has the protocol.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_api::ErrorCode;
use cutwater_protocol::Waiting;
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId, ReconnectingLink, Service, decode};
use cutwater_topology::{Layout, NodeKind};

use crate::Refusal;

#[derive(Default)]
pub(super) struct Stoppage {
    /// Empty while cuts come. Each with what it has last said on its link.
    servers: BTreeMap<NodeId, (ReconnectingLink, Option<Waiting>)>,
}

impl Stoppage {
    /// What the servers have said, each text once. What is for the operator comes first.
    pub(super) fn reasons(&self) -> BTreeSet<&Waiting> {
        self.servers.values().filter_map(|(_, waiting)| waiting.as_ref()).collect()
    }

    /// The answer to a request that needs cuts. It is for tenants too, so it names no server.
    pub(super) fn refusal(&self) -> Refusal {
        let why = match self.reasons().first() {
            Some(Waiting::ForOperator(_)) => "the log servers wait for their operator, and `cutwater status` says why",
            _ => "this gateway hears no cuts; try another, or again later",
        };
        Refusal::new(ErrorCode::Unavailable, why)
    }

    pub(super) fn handle(&mut self, link: Link, event: Event) -> Result<(), Fatal> {
        if let Some((dialer, waiting)) = self.servers.get_mut(&link.peer).filter(|(it, _)| it.link() == Some(link)) {
            *waiting = match event {
                Event::Received(message) => decode(&message)?,
                Event::Closed => {
                    dialer.on_closed();
                    None
                }
            };
        }
        Ok(())
    }

    /// Keeps a link to every log server, unless the gateway `receives_cuts`.
    pub(super) fn poll(&mut self, io: &mut dyn Io, layout: &Layout, receives_cuts: bool) -> Instant {
        if receives_cuts {
            std::mem::take(&mut self.servers).values().filter_map(|(it, _)| it.link()).for_each(|link| io.close(link));
        } else if self.servers.is_empty() {
            let servers = layout.iter().filter(|(_, node)| matches!(node.kind, NodeKind::Log { .. }));
            self.servers = servers.map(|(id, _)| (id, (ReconnectingLink::new(id, Service::Waiting), None))).collect();
        }
        let mut deadline = Instant::NEVER;
        for (dialer, _) in self.servers.values_mut() {
            dialer.dial(io).into_iter().for_each(|link| io.send(link, &()));
            deadline = deadline.min(dialer.deadline());
        }
        deadline
    }
}
