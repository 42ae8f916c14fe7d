//! The relay's state: the watermark of each subscription, and what follows from them for each node.
//!
//! A node is *notified* at once when all its inputs have reached a cut for which the relay cannot answer. Other news waits a little,
//! and longer for a node that sleeps. That is woken once its inputs have stood still for a heartbeat, with or without news.
//! Only the latest watermark of a subscription is kept, so memory does not grow behind a node that lags or does not read.

use std::{collections::BTreeSet, time::Duration};

use cutwater_protocol::Cut;
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId, decode_positional};
use foldhash::HashMap;

use super::{HEARTBEAT, Inputs, Notice, SLEEP, SubscriptionId, Update, Watermark};

/// Tracks the progress of subscriptions, and passes it on.
#[derive(Default)]
pub struct Tracker {
    nodes: HashMap<NodeId, Node>,
    subscriptions: HashMap<SubscriptionId, Subscription>,
    /// The nodes that have changed since the last poll, or whose inputs have. As a rule a program's id is above its inputs'.
    changed: BTreeSet<NodeId>,
    /// When each node that has news waiting is to get it.
    timers: BTreeSet<(Instant, NodeId)>,
    skipped_cuts: u64,
}

struct Node {
    link: Link,
    inputs: Inputs,
    outputs: BTreeSet<SubscriptionId>,
    idle_after: Option<Cut>,
    /// While it is idle, the cut up to which it has nothing to do.
    answered: Cut,
    /// The cut that all its inputs had reached when it was last notified.
    notified: Cut,
    notified_at: Instant,
    /// Whether that notice has let it sleep.
    sleeps: bool,
    flow: Flow,
    due: Instant,
}

/// How all of a node's inputs together advance.
struct Flow {
    reached: Cut,
    advanced_at: Instant,
    /// Since when they have done so at least once in each heartbeat.
    since: Instant,
    heartbeat: Duration,
}

#[derive(Default)]
struct Subscription {
    reader: Option<NodeId>,
    watermark: Option<Watermark>,
    /// The one that its reader has.
    notified: Option<Watermark>,
    /// It has nothing after its reader's `idle_after`, up to this cut. That stays behind `upper` while later rows wait for the reader.
    quiet: Cut,
}

impl Tracker {
    /// How many times it has answered for a program, counting each cut.
    pub fn skipped_cuts(&self) -> u64 {
        self.skipped_cuts
    }

    /// Takes an event on a link of `Service::Relay`.
    pub fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        let known = self.nodes.get(&link.peer).map(|node| node.link);
        let Event::Received(message) = event else {
            if known == Some(link) {
                self.remove(link.peer);
            }
            return Ok(());
        };
        if known != Some(link) {
            if let Some(earlier) = known {
                io.close(earlier);
                self.remove(link.peer);
            }
            self.nodes.insert(link.peer, Node::new(link, io.now()));
            io.send_positional(link, &Notice::default());
        }
        self.update(link.peer, decode_positional(&message)?);
        Ok(())
    }

    /// Answers for the programs that have nothing to do, and notifies the nodes that have. Says when to be polled again.
    pub fn poll(&mut self, io: &mut dyn Io) -> Instant {
        let mut concerned = Vec::new();
        while let Some(node) = self.changed.pop_first() {
            self.answer_for(node);
            concerned.push(node);
        }
        while self.timers.first().is_some_and(|&(due, _)| due <= io.now()) {
            concerned.extend(self.timers.pop_first().map(|(_, node)| node));
        }
        concerned.sort_unstable();
        concerned.dedup();
        concerned.into_iter().for_each(|node| self.notify(io, node));
        self.deadline()
    }

    /// A timer may be late by a third of its node's linger, so that it can share a wake-up with other work.
    fn deadline(&self) -> Instant {
        let mut deadline = Instant::NEVER;
        for &(due, node) in &self.timers {
            if due >= deadline {
                break;
            }
            deadline = deadline.min(due + self.nodes[&node].inputs.linger / 3);
        }
        deadline
    }

    fn update(&mut self, id: NodeId, Update { inputs, outputs, idle_after }: Update) {
        let Tracker { nodes, subscriptions, changed, .. } = self;
        let node = nodes.get_mut(&id).expect("a node that has a link");
        let mut change = |id, change: &mut dyn FnMut(&mut Subscription)| {
            let subscription = subscriptions.entry(id).or_default();
            change(subscription);
            changed.extend(subscription.reader);
            if subscription.reader.is_none() && subscription.watermark.is_none() {
                subscriptions.remove(&id);
            }
        };
        if let Some(mut inputs) = inputs {
            inputs.ids.sort_unstable();
            for input in std::mem::replace(&mut node.inputs, inputs).ids {
                change(input, &mut |it| (it.reader, it.quiet) = (None, Cut(0)));
            }
            node.inputs.ids.iter().for_each(|&input| change(input, &mut |it| it.reader = Some(id)));
        }
        for (output, watermark) in outputs {
            change(output, &mut |it| match (&mut it.watermark, watermark) {
                // The relay may have answered for later cuts than the node has heard of.
                (Some(known), Some(new)) => *known = Watermark { upper: known.upper.max(new.upper), ..new },
                (known, new) => {
                    _ = if new.is_some() { node.outputs.insert(output) } else { node.outputs.remove(&output) };
                    *known = new;
                }
            });
        }
        (node.idle_after, node.sleeps) = (idle_after, node.sleeps && idle_after.is_some());
        changed.insert(id);
    }

    fn remove(&mut self, id: NodeId) {
        let outputs = self.nodes[&id].outputs.iter().map(|&output| (output, None)).collect();
        self.update(id, Update { inputs: Some(Inputs::default()), outputs, idle_after: None });
        self.timers.remove(&(self.nodes[&id].due, id));
        self.changed.remove(&id);
        self.nodes.remove(&id);
    }

    /// Advances the outputs of an idle node as far as none of its inputs has anything for it.
    fn answer_for(&mut self, id: NodeId) {
        let node = self.nodes.get_mut(&id).expect("a node that has a link");
        let Some(written) = node.idle_after else {
            node.answered = Cut(0);
            return;
        };
        let quiet = node.inputs.ids.iter().map(|input| {
            let input = self.subscriptions.get_mut(input).expect("a subscription that has a reader");
            if let Some(watermark) = input.watermark.filter(|watermark| watermark.sent <= written) {
                input.quiet = watermark.upper;
            }
            input.quiet
        });
        let answered = quiet.min().unwrap_or(written).max(written);
        self.skipped_cuts += answered.0.saturating_sub(node.answered.max(written).0);
        node.answered = answered;
        for output in &node.outputs {
            let output = self.subscriptions.get_mut(output).expect("a subscription that has a publisher");
            if let Some(watermark) = output.watermark.as_mut().filter(|it| (written..answered).contains(&it.upper)) {
                watermark.upper = answered;
                self.changed.extend(output.reader);
            }
        }
    }

    /// Sends a node the news of its inputs, or sets the time for that.
    fn notify(&mut self, io: &mut dyn Io, id: NodeId) {
        let (node, now) = (self.nodes.get_mut(&id).expect("a node that has a link"), io.now());
        let (mut reached, mut has_news, mut is_withdrawn) = (Cut(u64::MAX), false, false);
        for Subscription { watermark, notified, .. } in node.inputs.ids.iter().map(|input| &self.subscriptions[input]) {
            reached = watermark.map_or(reached, |watermark| watermark.upper.min(reached));
            has_news |= watermark != notified;
            is_withdrawn |= watermark.is_none() && notified.is_some();
        }
        // Readers have all of the slack, so half is left for the notice's way.
        let slack = io.slack() / 2;
        node.flow.note(now, reached, HEARTBEAT + slack);
        let heartbeat = if node.idle_after.is_some() { node.notified_at + node.flow.heartbeat } else { now };
        let mut due = match has_news {
            true if is_withdrawn || reached > node.notified.max(node.answered) => now,
            _ if node.sleeps => node.flow.stalls_at().min(node.notified_at + SLEEP + slack),
            false => Instant::NEVER,
            true => node.due.min(heartbeat.max(now + node.inputs.linger)),
        };
        if due <= now && io.unsent(node.link) > 0 {
            due = now + node.inputs.linger;
        } else if due <= now {
            let news = |&input: &SubscriptionId| {
                let Subscription { watermark, notified, .. } = self.subscriptions.get_mut(&input)?;
                (std::mem::replace(notified, *watermark) != *watermark).then_some((input, *watermark))
            };
            let inputs = node.inputs.ids.iter().filter_map(news).collect();
            // Only a reader could wake it if this relay fell silent.
            node.sleeps = node.idle_after.is_some() && !node.outputs.is_empty() && node.flow.is_steady(now);
            io.send_positional(node.link, &Notice { inputs, answered: node.answered, may_sleep: node.sleeps });
            (node.notified, node.notified_at) = (reached, now);
            due = if node.sleeps { node.flow.stalls_at() } else { Instant::NEVER };
        }
        if due != node.due {
            self.timers.remove(&(std::mem::replace(&mut node.due, due), id));
            self.timers.extend((due < Instant::NEVER).then_some((due, id)));
        }
    }
}

impl Node {
    fn new(link: Link, now: Instant) -> Node {
        Node {
            link,
            inputs: Inputs::default(),
            outputs: BTreeSet::new(),
            idle_after: None,
            answered: Cut(0),
            notified: Cut(0),
            notified_at: now,
            sleeps: false,
            flow: Flow { reached: Cut(0), advanced_at: now, since: now, heartbeat: HEARTBEAT },
            due: Instant::NEVER,
        }
    }
}

impl Flow {
    fn note(&mut self, now: Instant, reached: Cut, heartbeat: Duration) {
        self.heartbeat = heartbeat;
        if std::mem::replace(&mut self.reached, reached) < reached {
            self.since = if now < self.stalls_at() { self.since } else { now };
            self.advanced_at = now;
        }
    }

    fn stalls_at(&self) -> Instant {
        self.advanced_at + self.heartbeat
    }

    /// A standby's batch is over sooner, and so is no flow.
    fn is_steady(&self, now: Instant) -> bool {
        now < self.stalls_at() && self.advanced_at >= self.since + 2 * self.heartbeat
    }
}
