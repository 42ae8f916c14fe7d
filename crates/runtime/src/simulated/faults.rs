//! What can be done to a world's nodes and links. For disks, see [`SimulatedDisk`](super::SimulatedDisk).

use std::time::Duration;

use super::{World, links::TIMEOUT};
use crate::{AddressBook, NodeId};

impl World {
    /// Ends a node's process, until [`World::start`]. What it wrote stays, synced or not, and its peers soon know.
    pub fn kill(&mut self, node: NodeId) {
        for end in self.links.open_at(node) {
            self.links.close(&mut self.scheduler, end);
        }
        self.resume(node);
        let node = &mut self.nodes[node.0];
        node.role = None;
        node.machine.deaths += 1;
        self.scheduler.claims.remove(&node.machine.id);
        node.machine.addresses = AddressBook::default();
        (node.machine.vouched, node.machine.slack_until) = (None, crate::Instant::START);
        node.machine.channels.clear();
        node.machine.inbox.clear();
        node.machine.outbox.clear();
        node.machine.next_step = None;
    }

    /// Kills a node and starts it at once.
    pub fn restart(&mut self, node: NodeId) {
        self.kill(node);
        self.start(node);
    }

    /// The same, with an empty disk.
    pub fn restart_empty(&mut self, node: NodeId) {
        self.kill(node);
        self.disk(node).wipe();
        self.start(node);
    }

    /// Ends a node until [`World::start`], and drops or tears what it has not synced. Its peers take seconds to notice.
    pub fn cut_power(&mut self, node: NodeId) {
        tracing::debug!("{} loses power", self.nodes[node.0].name);
        for end in self.links.open_at(node) {
            self.links.sever(&mut self.scheduler, end, TIMEOUT);
            self.links.abandon(end);
        }
        self.kill(node);
        self.disk(node).lose_power();
        self.note(node).clear();
    }

    /// The [note](crate::Storage::note) in a machine's memory. A test may clear it, as a reboot does, or put an earlier one back.
    pub fn note(&mut self, node: NodeId) -> &mut Vec<u8> {
        &mut self.nodes[node.0].machine.note
    }

    /// Freezes a node that is up, until [`World::resume`]. Its links stay open and its clocks go on.
    pub fn pause(&mut self, node: NodeId) {
        if self.is_running(node) {
            self.nodes[node.0].machine.paused = Some(Vec::new());
        }
    }

    /// Lets a paused node go on.
    pub fn resume(&mut self, node: NodeId) {
        let Some(held) = self.nodes[node.0].machine.paused.take() else { return };
        for action in held {
            let rng = &mut self.nodes[node.0].machine.rng;
            self.scheduler.schedule_within(rng, self.scheduler.latencies.step.clone(), action);
        }
        self.wake(node);
    }

    /// Holds back all that one node sends to another, until [`World::heal`]. After some seconds their links close.
    pub fn block(&mut self, from: NodeId, to: NodeId) {
        self.links.block(&mut self.scheduler, from, to);
    }

    /// Blocks both ways between these nodes and all the others.
    pub fn isolate(&mut self, side: &[NodeId]) {
        for other in Vec::from_iter(self.nodes.0.keys().copied().map(NodeId).filter(|node| !side.contains(node))) {
            for &node in side {
                self.block(node, other);
                self.block(other, node);
            }
        }
    }

    /// Ends every partition.
    pub fn heal(&mut self) {
        self.links.unblock_all(&mut self.scheduler);
    }

    /// Breaks each of a node's links with the given chance. The two ends notice apart, some only much later.
    pub fn break_links(&mut self, node: NodeId, chance: f32) {
        for end in self.links.open_at(node) {
            let rng = self.links.rng(end);
            if rng.f32() < chance {
                let latest = if rng.bool() { self.scheduler.latencies.message.end } else { TIMEOUT.end };
                self.links.sever(&mut self.scheduler, end, Duration::ZERO..latest);
            }
        }
    }

    /// Makes each job that a node starts from now on take so much longer, as on a slow disk.
    pub fn delay_jobs(&mut self, node: NodeId, delay: Duration) {
        self.nodes[node.0].machine.job_delay = delay;
    }

    /// The same for its jobs of a low priority alone, as on a host that has no core to spare.
    pub fn delay_background_jobs(&mut self, node: NodeId, delay: Duration) {
        self.nodes[node.0].machine.background_delay = delay;
    }

    /// Has a node find its host's cores all busy from now on, or all idle.
    pub fn set_host_busy(&mut self, node: NodeId, is_busy: bool) {
        self.nodes[node.0].machine.is_host_busy = Some(is_busy);
    }

    /// Has a node report that it keeps so many cores busy. It is no slower for that.
    pub fn set_cores_used(&mut self, node: NodeId, cores: u32) {
        self.nodes[node.0].machine.cores_used = cores;
    }

    /// Has a node report that it is always waiting for a core, though each time only briefly. It is no slower for that.
    pub fn set_waiting_for_cores(&mut self, node: NodeId) {
        self.nodes[node.0].machine.waits_for_cores = true;
    }

    /// Makes each message that a node sends from now on take so much longer.
    pub fn delay_messages(&mut self, node: NodeId, delay: Duration) {
        self.nodes[node.0].machine.message_delay = delay;
    }

    /// Makes a node's wall clock wrong by so many milliseconds, ahead or behind.
    pub fn set_clock_error(&mut self, node: NodeId, milliseconds: i64) {
        self.nodes[node.0].machine.clock_error = milliseconds;
    }
}
