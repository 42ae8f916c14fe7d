//! A node that no fault touches, and that writes down every cut: the checkers need those that no event names, too.

use std::{cell::RefCell, rc::Rc};

use cutwater_log::Chain;
use cutwater_network::{Duty, Layout, Network};
use cutwater_shell::{Event, Io, Link, Moment, NodeId, Role, Stop};
use cutwater_stream::Cut;

use crate::history::History;

pub(crate) struct Witness {
    chain: Chain,
    history: Rc<RefCell<History>>,
    next: Cut,
}

impl Witness {
    pub(crate) fn new(network: &Network, layout: &Layout, history: Rc<RefCell<History>>) -> Self {
        // It has no place in the layout, and prefers the same replicas as a gateway.
        let gateway = layout.nodes.iter().position(|node| node.duty == Duty::Gateway).expect("a gateway");
        Witness { chain: Chain::new(network, layout, NodeId(gateway)), history, next: Cut(0) }
    }
}

impl Role for Witness {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Stop> {
        self.chain.handle(io, link, event)
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Moment, Stop> {
        let (deadline, mut history) = (self.chain.poll(io), self.history.borrow_mut());
        while Some(self.next) <= self.chain.latest() {
            if let Some(point) = self.chain.at(self.next) {
                let known = history.cuts.entry(self.next).or_insert_with(|| point.clone());
                assert_eq!(known, point, "cut {} names two things", self.next);
                if history.epoch.map(|(epoch, _)| epoch) < self.chain.epoch() {
                    history.epoch = self.chain.epoch().map(|epoch| (epoch, self.next));
                }
            }
            self.next = self.next.next();
        }
        history.floor = history.floor.max(self.chain.floor());
        Ok(deadline)
    }
}
