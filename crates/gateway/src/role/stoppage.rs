//! Finds out what the log servers wait for: while no cuts come, and when asked. [`cutwater_protocol::Waiting`] has the protocol.

use std::{collections::BTreeMap, time::Duration};

use cutwater_api::ErrorCode;
use cutwater_protocol::Waiting;
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId, ReconnectingLink, Service, decode};
use cutwater_topology::{Layout, NodeKind};

use super::{Reply, RequestId, Shared};
use crate::Refusal;

/// A server that takes longer to answer counts as out of reach.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Stoppage {
    /// Empty while cuts come and nobody asks.
    servers: BTreeMap<NodeId, Server>,
    /// Until when the present round of questions lasts, and the requests that it is for.
    round: Option<(Instant, Vec<RequestId>)>,
}

struct Server {
    dialer: ReconnectingLink,
    /// What it has last said on its link, if it has spoken.
    said: Option<Option<Waiting>>,
    /// Whether it has yet to answer in this round, and still may.
    is_awaited: bool,
}

impl Stoppage {
    /// Asks every server again, as one may have fallen silent since its last word.
    pub(super) fn ask(&mut self, io: &mut dyn Io, layout: &Layout, request_id: RequestId) {
        for server in self.servers.values_mut().filter(|server| !server.is_awaited) {
            server.is_awaited = server.dialer.link().inspect(|&link| io.send(link, &())).is_some();
        }
        self.round.get_or_insert((io.now() + ANSWER_TIMEOUT + layout.slack, Vec::new())).1.push(request_id);
    }

    /// The answer to a request that needs cuts. It is for tenants too, so it names no server.
    pub(super) fn refusal(&self) -> Refusal {
        let why = if self.servers.values().any(|server| matches!(server.said, Some(Some(Waiting::ForOperator(_))))) {
            "the log servers wait for their operator, and `cutwater status` says why"
        } else {
            "this gateway hears no cuts; try another, or again later"
        };
        Refusal::new(ErrorCode::Unavailable, why)
    }

    pub(super) fn handle(&mut self, link: Link, event: Event) -> Result<(), Fatal> {
        if let Some(server) = self.servers.get_mut(&link.peer).filter(|it| it.dialer.link() == Some(link)) {
            server.is_awaited = false;
            server.said = match event {
                Event::Received(message) => Some(decode(&message)?),
                Event::Closed => {
                    server.dialer.on_closed();
                    None
                }
            };
        }
        Ok(())
    }

    /// Keeps a link to every log server, unless the gateway `receives_cuts` and nobody asks.
    pub(super) fn poll(&mut self, io: &mut dyn Io, shared: &mut Shared, receives_cuts: bool) -> Instant {
        if receives_cuts && self.round.is_none() {
            std::mem::take(&mut self.servers)
                .values()
                .filter_map(|it| it.dialer.link())
                .for_each(|link| io.close(link));
        } else if self.servers.is_empty() {
            let ids = shared.catalog.layout.iter().filter(|(_, node)| matches!(node.kind, NodeKind::Log { .. }));
            let server =
                |id| Server { dialer: ReconnectingLink::new(id, Service::Waiting), said: None, is_awaited: true };
            self.servers = ids.map(|(id, _)| (id, server(id))).collect();
        }
        let mut deadline = Instant::NEVER;
        for Server { dialer, .. } in self.servers.values_mut() {
            dialer.dial(io).into_iter().for_each(|link| io.send(link, &()));
            deadline = deadline.min(dialer.deadline());
        }
        let is_over = |&mut (end, _): &mut _| io.now() >= end || !self.servers.values().any(|it| it.is_awaited);
        if let Some((_, requests)) = self.round.take_if(is_over) {
            let said = BTreeMap::from_iter(self.servers.iter().filter_map(|(&id, server)| {
                Some((id, server.said.clone().filter(|waiting| waiting.is_some() || !server.is_awaited)?))
            }));
            shared.replies.extend(requests.into_iter().map(|request_id| (request_id, Reply::Waiting(said.clone()))));
        }
        self.round.as_ref().map_or(deadline, |&(end, _)| deadline.min(end))
    }
}
