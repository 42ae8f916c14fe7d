//! A node that no fault touches, and that writes down every cut: the checkers need those that no event names, too.

use std::{cell::RefCell, rc::Rc};

use cutwater_log_client::CutFollower;
use cutwater_protocol::Cut;
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId, Role};
use cutwater_topology::{Layout, NodeKind};

use crate::history::History;

pub(crate) struct CutRecorder {
    cut_follower: CutFollower,
    history: Rc<RefCell<History>>,
    next: Cut,
}

impl CutRecorder {
    pub(crate) fn new(layout: &Layout, history: Rc<RefCell<History>>) -> Self {
        // It has no place in the layout, and prefers the same replicas as a gateway.
        let gateway = layout.nodes.values().position(|node| node.kind == NodeKind::Gateway).expect("a gateway");
        CutRecorder { cut_follower: CutFollower::new(layout, NodeId(gateway)), history, next: Cut(0) }
    }
}

impl Role for CutRecorder {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        self.cut_follower.handle(io, link, event)
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        let (deadline, mut history) = (self.cut_follower.poll(io), self.history.borrow_mut());
        while Some(self.next) <= self.cut_follower.latest() {
            if let Some(vector) = self.cut_follower.at(self.next) {
                let known = history.cuts.entry(self.next).or_insert_with(|| vector.clone());
                assert_eq!(*known, vector, "cut {} names two things", self.next);
            }
            self.next = self.next.next();
        }
        history.floor = history.floor.max(self.cut_follower.floor());
        Ok(deadline)
    }
}
