//! Channels keep the contract of links, and share their trunk fairly.

use std::{collections::BTreeMap, time::Duration};

use super::*;
use crate::{
    Fatal, Instant, Io, Role,
    simulated::{Latencies, World},
};

/// Connections that write nothing by themselves.
#[derive(Default)]
struct Queue {
    batches: VecDeque<Vec<u8>>,
    is_quiet: bool,
    closed: Vec<Link>,
}

impl Connections for Queue {
    fn send(&mut self, _: Link, batch: Vec<u8>) {
        self.batches.push_back(batch);
    }

    fn unsent(&self, _: Link) -> usize {
        self.batches.iter().map(Vec::len).sum()
    }

    fn set_quiet(&mut self, _: Link, is_quiet: bool) {
        self.is_quiet = is_quiet;
    }

    fn close(&mut self, trunk: Link) {
        self.closed.push(trunk);
    }

    fn flush(&mut self) {}
}

const TRUNK: Link = Link { serial: 0, peer: NodeId(1), service: Service::Stream, dialed: true };

/// A dialer with some channels, and its peer.
#[derive(Default)]
struct Pair {
    dialer: Channels,
    queue: Queue,
    peer: Channels,
}

impl Pair {
    fn with<const N: usize>() -> (Pair, [Link; N]) {
        let mut pair = Pair::default();
        let links = [(); N].map(|()| pair.dialer.connect(TRUNK.peer, || TRUNK));
        (pair, links)
    }

    /// Flushes once, and gives the serial and the size of each message that arrives. A close has no size.
    fn carry(&mut self) -> Vec<(u64, Option<usize>)> {
        self.dialer.flush(&mut self.queue);
        let trunk = Link { dialed: false, ..TRUNK };
        let mut next = || self.queue.batches.pop_front().map(|batch| (trunk, Event::Received(batch.into())));
        let size = |event| if let Event::Received(message) = event { Some(message.len()) } else { None };
        std::iter::from_fn(|| self.peer.next_event(Instant::START, &mut next))
            .map(|(link, event)| (link.serial, size(event)))
            .collect()
    }
}

#[test]
fn the_small_messages_of_a_turn_are_one_batch() {
    let (mut pair, links) = Pair::with::<8>();
    links.iter().for_each(|&link| pair.dialer.send(link, b"cut"));
    pair.dialer.flush(&mut pair.queue);
    assert_eq!(pair.queue.batches.len(), 1);
    assert_eq!(pair.carry(), links.map(|link| (link.serial, Some(3))));
}

#[test]
fn a_backlog_holds_up_neither_small_messages_nor_other_backlogs() {
    let (mut pair, [storm, load, calm]) = Pair::with();
    let bulk = vec![0; BATCH_BYTES];
    (0..100).for_each(|_| pair.dialer.send(storm, &bulk));
    pair.dialer.send(storm, b"end");
    assert_eq!(pair.carry().len(), TRUNK_BYTES / BATCH_BYTES);
    pair.dialer.send(load, &bulk);
    pair.dialer.send(calm, b"cut");
    let serials = Vec::from_iter(pair.carry().into_iter().map(|(serial, _)| serial));
    assert_eq!(serials[..3], [calm, storm, load].map(|link| link.serial));
    let rest = Vec::from_iter((0..100).flat_map(|_| pair.carry()));
    assert_eq!(rest.last(), Some(&(storm.serial, Some(3))));
}

#[test]
fn a_channel_closes_alone_and_its_trunk_with_the_last() {
    let (mut pair, [first, last]) = Pair::with();
    pair.dialer.send(first, &[0; 2 * SMALL_MESSAGE_BYTES]);
    pair.dialer.close(first);
    pair.dialer.send(first, b"late");
    pair.dialer.send(last, b"cut");
    assert_eq!(pair.carry(), [(first.serial, None), (last.serial, Some(3))]);
    assert_eq!(pair.queue.closed, []);
    pair.dialer.close(last);
    pair.carry();
    assert_eq!(pair.queue.closed, [TRUNK]);
}

#[test]
fn a_batch_is_quiet_only_if_all_of_its_channels_are() {
    let (mut pair, [quiet, loud]) = Pair::with();
    pair.dialer.set_quiet(quiet, true);
    pair.carry();
    for (links, is_quiet) in [(&[quiet][..], true), (&[loud, quiet], false), (&[quiet], true)] {
        links.iter().for_each(|&link| pair.dialer.send(link, b"cut"));
        pair.carry();
        assert_eq!(pair.queue.is_quiet, is_quiet);
    }
}

#[test]
fn a_batch_that_is_cut_short_closes_all_channels_of_its_trunk() {
    let (mut pair, links) = Pair::with::<2>();
    pair.dialer.send(links[0], b"cut");
    pair.dialer.flush(&mut pair.queue);
    pair.queue.batches[0].pop();
    assert_eq!(pair.carry(), links.map(|link| (link.serial, None)));
}

const LINKS: usize = 5;

/// Keeps some links to its peer. Both ends send numbered messages of any size on each, insist on their order, and close one now and then.
struct Chatter {
    peer: NodeId,
    /// How many messages have been sent on each, and how many have come.
    links: BTreeMap<Link, (u8, u8)>,
    replies: usize,
    due: Instant,
}

impl Role for Chatter {
    fn handle(&mut self, _: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        assert!(!link.dialed || self.links.contains_key(&link), "a link that has closed has no more events");
        let Event::Received(message) = event else {
            self.links.remove(&link);
            return Ok(());
        };
        let (_, heard) = self.links.entry(link).or_default();
        assert!(message.iter().all(|byte| byte == heard), "a link delivers a prefix of what was sent");
        *heard += 1;
        self.replies += usize::from(link.dialed);
        Ok(())
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        if io.now() < self.due {
            return Ok(self.due);
        }
        while self.links.keys().filter(|link| link.dialed).count() < LINKS {
            self.links.insert(io.connect(self.peer, Service::Stream), (0, 0));
        }
        self.links.retain(|&link, (sent, _)| {
            for _ in 0..2 {
                let size = if io.random().is_multiple_of(8) { io.random() as usize % BATCH_BYTES } else { 0 };
                io.send_bytes(link, &vec![*sent; size + 1]);
                *sent += 1;
            }
            let stays = *sent < 200 && !io.random().is_multiple_of(10);
            if !stays {
                io.close(link);
            }
            stays
        });
        self.due = io.now() + Duration::from_millis(100);
        Ok(self.due)
    }
}

#[test]
fn each_channel_delivers_a_prefix_under_every_fault() {
    for seed in 0..10 {
        let mut world = World::new(seed);
        world.set_latencies(Latencies::ROUGH);
        let chatter = |peer| Chatter { peer, links: BTreeMap::new(), replies: 0, due: Instant::START };
        let nodes = [NodeId(1), NodeId(0)].map(|peer| world.add("chatter", move |_| Ok(chatter(peer))));
        for _ in 0..20 {
            let [node, other] = if world.rng().bool() { nodes } else { [nodes[1], nodes[0]] };
            match world.rng().u8(..8) {
                0 => world.kill(node),
                1 => world.pause(node),
                2 => world.block(node, other),
                3 => world.break_links(node, 0.5),
                4 => world.heal(),
                5 => world.resume(node),
                _ => world.start(node),
            }
            world.run_for(Duration::from_secs(1));
        }
        world.heal();
        for node in nodes {
            world.resume(node);
            world.start(node);
        }
        for node in nodes {
            let before = world.role::<Chatter>(node).replies;
            world.run_until(|world| world.role::<Chatter>(node).replies > before + 100);
        }
    }
}
