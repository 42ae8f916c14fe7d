//! When to take the next cut: the one knob that trades latency for CPU.
//!
//! A cut costs about the same whatever it holds: a message on every link of the network. So the pace follows the size of
//! the network, and the cuts take about the same CPU in any large one. It never waits for a program.

use std::time::Duration;

use cutwater_network::{Layout, Network};
use cutwater_shell::Moment;

/// The time between two cuts while nothing moves. It leaves slack within the second that subscribers are promised.
const IDLE: Duration = Duration::from_millis(800);

/// What each relation that a program or a view reads adds to the time between two cuts.
const PER_INPUT: Duration = Duration::from_micros(8);
/// Between hosts a message is a packet, which costs more than shared memory. So several hosts wait this many times as long.
const BETWEEN_HOSTS: u32 = 2;
/// Cuts that came faster would save less than a write takes to commit.
const FASTEST: Duration = Duration::from_millis(5);
const SLOWEST: Duration = Duration::from_millis(200);

pub(super) struct Pace {
    /// The least time between two cuts.
    interval: Duration,
    last: Option<Moment>,
}

impl Pace {
    /// The pace that the operator has chosen, or else the one that suits the network.
    pub(super) fn new(chosen: Option<Duration>, network: &Network, layout: &Layout) -> Self {
        let unions = network.programs.iter().flat_map(|program| &program.inputs).map(|(_, from)| from);
        let inputs: usize = unions.chain(network.views.iter().map(|view| &view.from)).map(Vec::len).sum();
        let on_one_host = layout.nodes.iter().all(|node| node.host == layout.nodes[0].host);
        let per_input = if on_one_host { PER_INPUT } else { PER_INPUT * BETWEEN_HOSTS };
        Pace { interval: chosen.unwrap_or((per_input * inputs as u32).clamp(FASTEST, SLOWEST)), last: None }
    }

    /// When the next cut is due, given whether any log has moved since the last.
    pub(super) fn due(&self, moved: bool) -> Moment {
        self.last.map_or(Moment::START, |last| last + if moved { self.interval.min(IDLE) } else { IDLE })
    }

    /// A cut has been taken.
    pub(super) fn note(&mut self, now: Moment) {
        self.last = Some(now);
    }
}
