//! Has the bare progress of the views come through relays: one message from each for a cut, and not one for each view.

use std::{collections::BTreeMap, time::Duration};

use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId};
use cutwater_stream::RelayClient;
use cutwater_topology::{Catalog, NodeKind, ProgramId, Publisher};

use super::view::ViewStream;

/// How long the progress of some views may wait for that of the others. It is what a view that lags costs them.
const LINGER: Duration = Duration::from_millis(3);
const STANDBY_LINGER: Duration = Duration::from_millis(30);
/// New subscriptions are looked for this often. Until then they work without a relay.
const ROUTING_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct Relays {
    client: RelayClient,
    copy: usize,
    by_program: BTreeMap<ProgramId, NodeId>,
    next_routing: Instant,
}

impl Relays {
    pub(super) fn new(catalog: &Catalog, me: NodeId) -> Relays {
        let NodeKind::Query { copy, .. } = catalog.layout.node(me).kind else { panic!("{me:?} is no evaluator") };
        let client = RelayClient::new(if copy == 0 { LINGER } else { STANDBY_LINGER });
        Relays { client, copy, by_program: catalog.relays_by_program(copy), next_routing: Instant::START }
    }

    pub(super) fn reconfigure(&mut self, catalog: &Catalog) {
        self.by_program = catalog.relays_by_program(self.copy);
    }

    pub(super) fn handle(
        &mut self,
        io: &mut dyn Io,
        link: Link,
        event: Event,
        views: &mut [ViewStream],
    ) -> Result<(), Fatal> {
        let event = self.client.handle(link, event)?;
        views.iter_mut().flat_map(ViewStream::streams).try_for_each(|stream| stream.on_relay_event(io, &event))
    }

    pub(super) fn poll(&mut self, io: &mut dyn Io, views: &mut [ViewStream]) {
        if io.now() < self.next_routing {
            return;
        }
        self.next_routing = io.now() + ROUTING_INTERVAL;
        let inlets = views.iter_mut().flat_map(ViewStream::streams).map(|stream| &mut stream.inlet);
        self.client.route(io, inlets, |publisher| match publisher {
            Publisher::Program(program) => self.by_program.get(&program).copied(),
            _ => self.by_program.values().next().copied(),
        });
        self.client.poll(io, None, None);
    }
}
