//! The contract between a role and whatever runs it.
//!
//! A link carries messages both ways, whole and in order, until it closes. What arrived is then a prefix of what was
//! sent, and a link never opens again. Both ends have proven that they hold the cluster's secret, and what goes
//! between hosts is encrypted.
//!
//! A link closes when its peer's process ends, or when the peer's *machine* has not answered for some seconds. A peer that
//! is merely busy or paused keeps its links, so a role that must not wait for one needs another node to turn to.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Address, Build, Disk, Fatal, Incarnation, Instant};

/// Most messages are no larger than this, and are encoded on the stack.
const SMALL_MESSAGE_BYTES: usize = 1024;

/// A node's id in the cluster's layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub usize);

impl NodeId {
    /// What every host's supervisor goes by. It only dials, and has no place in the layout.
    pub const SUPERVISOR: NodeId = NodeId(u32::MAX as usize);
}

/// The protocol that a link carries. Each has its own messages, defined beside the code that speaks it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Service {
    /// A reader follows a stream.
    Stream,
    /// Log servers talk among themselves.
    Replication,
    /// A node writes to a log, or asks it something.
    Log,
    /// A node tells the cut log how far it has come.
    Report,
    /// A gateway watches queries at their evaluator.
    Watch,
    /// A gateway finds out whether it is slow, and which others are well.
    Ping,
    /// A gateway has an examiner look inside the network.
    Examine,
    /// A gateway asks a program for its profile.
    Profile,
    /// A host's supervisor follows the catalog.
    Catalog,
    /// A log server that cannot read its files asks the others whether they can refill it.
    Doubts,
    /// A gateway that hears no cuts asks the log servers what they wait for.
    Waiting,
    /// `cutwater recover` copies a log server's folder.
    Files,
    /// A node tells a relay how far its readers have come, and hears how far its inputs have.
    Relay,
    /// A node that starts empty fetches the files of another copy, or an image of the version that it is to replace.
    Transfer,
    /// A log server copies a log that is to move to it.
    Copy,
}

/// One conversation between two nodes, as one of them sees it. The links of [`Service::Stream`] to one peer share a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Link {
    /// Rises with each link of this node, and is never used again for the same service.
    pub serial: u64,
    /// The node at the other end.
    pub peer: NodeId,
    /// What it carries.
    pub service: Service,
    /// Whether this node opened it. A link that the peer opened is first seen with its first message, or as it closes.
    pub dialed: bool,
}

/// What happened on a link.
#[derive(Clone, Debug)]
pub enum Event {
    /// A message arrived; see [`decode`](crate::decode).
    Received(Bytes),
    /// The link failed to open, broke, or was closed by the peer. Nothing follows.
    Closed,
}

/// A kind of node. One thread drives it: any number of events, then [`Role::poll`], and so on.
pub trait Role {
    /// Takes note of an event. Work that gains from batching is left for `poll`.
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal>;

    /// Does what is due, and says by when to call it again. It is also called at the start, after events, and when a
    /// [`Job`](crate::Job) has finished.
    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal>;
}

/// A thread's waits in the kernel's run queue: one before each time that it runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct CpuWait {
    /// How long they have taken together.
    pub time: Duration,
    /// How many there have been.
    pub count: u64,
}

/// Time, and how much of it the processors have given.
pub trait Clock {
    /// The monotonic clock, as of the last time that the role was woken or [`Transport::flush`] was called.
    fn now(&self) -> Instant;

    /// The wall clock. It may be wrong, and may jump either way.
    fn wall_clock(&self) -> SystemTime;

    /// The waits of the role's thread for a processor, since the process started. None are counted if they are unknown.
    fn cpu_wait(&self) -> CpuWait {
        CpuWait::default()
    }

    /// For how long the process's threads have run, all added together. Zero if that is unknown.
    fn cpu_time(&self) -> Duration {
        Duration::ZERO
    }

    /// For how long the cores that the node may use have been idle, all added together, since some fixed time. `None` if that is unknown.
    fn host_idle_time(&self) -> Option<Duration> {
        None
    }
}

/// Links to other nodes.
pub trait Transport {
    /// Opens a link to any node, this one included. Messages may be sent at once. A refusal can come at once too, so
    /// wait a little before trying again.
    fn connect(&mut self, peer: NodeId, service: Service) -> Link;

    /// Says where a node is, which is ignored unless the node is unknown or the incarnation is higher. Links with its lower
    /// incarnations then close, after the events that have already come, and none opens again while this process lives.
    fn set_address(&mut self, node: NodeId, address: &Address);

    /// Forgets where nodes are, so that any address can be set. It is for a supervisor, which may have dialed on a wrong word. Links stay.
    fn forget_addresses(&mut self);

    /// Says in which format this node sends. Links with peers that do not speak it close, and none opens.
    fn set_format(&mut self, _format: u32) {}

    /// For a replica of the registry: says by which digest a node shows that it has the registry's catalog, if that is known.
    /// See [`CatalogCheck`](crate::CatalogCheck).
    fn vouch_for(&mut self, _digest: Option<u64>) {}

    /// Queues an encoded message, of at most [`MAX_BYTES`](crate::record::MAX_BYTES). On a closed link it does nothing.
    fn send_bytes(&mut self, link: Link, message: &[u8]);

    /// How many bytes are queued on a link. The queue has no limit of its own: each protocol keeps it short.
    fn unsent(&self, link: Link) -> usize;

    /// How many bytes have come of a message that is not whole yet, on a link that has its connection to itself.
    fn arriving(&self, _link: Link) -> usize {
        0
    }

    /// When a large message last came on any link that shares this one's connection. Such messages take turns.
    fn last_turn(&self, link: Link) -> Option<Instant>;

    /// Closes a link, which then has no more events. What is queued may be lost.
    fn close(&mut self, link: Link);

    /// Closes every link in that way.
    fn close_all(&mut self);

    /// Sends what is queued now, and not only after `poll`. For a role that is about to be busy.
    fn flush(&mut self);

    /// A hint for the next wait: there is nothing to do until this link is readable, and every other one that is named so.
    /// Other events may be deferred for a little while, which saves wake-ups.
    fn defer_until_readable(&mut self, _link: Link) {}

    /// A hint for a link that the peer dialed: whether what is sent on it need not wake the peer, as another node is sure to.
    fn set_quiet(&mut self, _link: Link, _is_quiet: bool) {}

    /// Keeps so many of the process's open files from its links: no peer is accepted who would take one.
    fn reserve_files(&mut self, _count: usize) {}

    /// How much longer than usual a peer is to be waited for, as hosts are crowded at present.
    fn slack(&self) -> Duration {
        if self.slack_lasts().is_zero() { Duration::ZERO } else { crate::slack::SLACK }
    }

    /// For how long that [slack](crate::slack) is still to last.
    fn slack_lasts(&self) -> Duration;

    /// There has been a sign of crowding.
    fn renew_slack(&mut self);
}

/// Files.
pub trait Storage {
    /// This node's own folder.
    fn disk(&self) -> Arc<dyn Disk>;

    /// The last note that a process with this folder has left, since the machine has booted. That process has ended.
    fn note(&mut self) -> Vec<u8>;

    /// Replaces the note, which is in memory and has at most 4,000 bytes. It outlasts the process, and does not go back with the disk.
    /// A machine without such memory keeps none.
    fn leave_note(&mut self, note: &[u8]) -> std::io::Result<()>;
}

/// Work on other threads.
pub trait Jobs {
    /// How many cores the node's host lets it use.
    fn cores(&self) -> usize;

    /// Tells the host's other nodes whether this one has large work that somebody waits for. A claim ends with its process.
    fn claim_cores(&mut self, _is_claimed: bool) {}

    /// Whether another node of the host has said so.
    fn are_cores_claimed(&self) -> bool {
        false
    }

    /// A hint for the jobs that start from now on: whether they should leave the cores to other nodes, as nobody waits for them.
    fn set_background(&mut self, _is_background: bool) {}

    /// A hint that somebody now waits for the jobs that have been started in the background.
    fn hurry_jobs(&mut self) {}

    /// A hint that much memory has been freed, and is to go back to the kernel. Otherwise that waits for a lull in the jobs.
    fn release_memory(&mut self) {}

    /// Whether any job has yet to finish, dropped or not.
    fn has_jobs(&self) -> bool;

    /// Runs slow work on another thread, and then polls the role. See [`Job`](crate::Job).
    fn spawn(&mut self, work: Box<dyn FnOnce() + Send>);

    /// The same at a low priority.
    fn spawn_in_background(&mut self, work: Box<dyn FnOnce() + Send>) {
        self.spawn(work);
    }
}

/// The world, as a role sees it. Code that needs only a part of it takes only that.
pub trait Io: Clock + Transport + Storage + Jobs {
    /// A random number, different after each restart of a node.
    fn random(&mut self) -> u64;

    /// Which incarnation of its node this is.
    fn incarnation(&self) -> Incarnation;

    /// The build that this node runs.
    fn build(&self) -> Build;
}

impl dyn Io + '_ {
    /// Queues a message with tagged fields, for [`decode`](crate::decode).
    pub fn send(&mut self, link: Link, message: &impl Serialize) {
        let mut small = std::io::Cursor::new([0; SMALL_MESSAGE_BYTES]);
        match rmp_serde::encode::write_named(&mut small, message) {
            Ok(()) => self.send_bytes(link, &small.get_ref()[..small.position() as usize]),
            Err(_) => self.send_bytes(link, &crate::encode(message)),
        }
    }

    /// Queues a message of the kind that carries rows, for [`decode_positional`](crate::decode_positional).
    pub fn send_positional(&mut self, link: Link, message: &impl Serialize) {
        match postcard::to_slice(message, &mut [0; SMALL_MESSAGE_BYTES]) {
            Ok(bytes) => self.send_bytes(link, bytes),
            Err(_) => self.send_bytes(link, &postcard::to_stdvec(message).expect("every message can be encoded")),
        }
    }
}
