//! Lets the caller carry timely's messages between workers.
//!
//! Timely's own networking has threads and plain sockets. Over the caller's links, workers are authenticated and encrypted
//! like all nodes, and run unchanged in the simulation.
//!
//! Timely takes no allocator but its own. The one for the threads of a process has a queue of bytes from each worker to
//! each, and lets a *spill policy* rewrite a queue as it is written or read. So a worker builds that allocator, and drops the
//! other workers' ends. Its policies take out what is written for others, and put in what has come from them.
//!
//! Every entry of a queue is a whole message, and each worker's messages stay in order.

use std::{
    cell::Cell,
    collections::VecDeque,
    ops::DerefMut,
    sync::{Arc, Mutex, MutexGuard},
};

use cutwater_rows::Partition;
use timely::{
    bytes::arc::{Bytes, BytesMut},
    communication::{
        Allocator,
        allocator::{
            ProcessBuilder,
            zero_copy::{bytes_exchange::QueueEntry, bytes_slab::BytesRefill, spill::SpillPolicy},
        },
    },
};

thread_local! {
    /// The worker whose end of the allocator this thread builds. The queues that it makes are those that this worker reads.
    static READER: Cell<u32> = const { Cell::new(0) };
}

/// One worker's messages. The lock is only there because timely wants policies that can be sent to other threads.
#[derive(Clone, Default)]
pub struct Transport(Arc<Mutex<Queues>>);

#[derive(Default)]
struct Queues {
    incoming: Vec<QueueEntry>,
    outgoing: Vec<(u32, Bytes)>,
}

impl Transport {
    /// The transport of one worker, and the allocator that uses it.
    pub fn new(me: Partition) -> (Transport, Allocator) {
        let transport = Transport::default();
        let shared = transport.clone();
        let policies = move || -> (Box<dyn SpillPolicy>, Box<dyn SpillPolicy>) {
            let to = Some(READER.get()).filter(|&reader| reader != me.index);
            (Box::new(Outgoing { to, transport: shared.clone() }), Box::new(Incoming(shared.clone())))
        };
        let allocate = |size| Box::new(vec![0_u8; size]) as Box<dyn DerefMut<Target = [u8]> + Send>;
        let refill = BytesRefill { logic: Arc::new(allocate), limit: Some(1) };
        let mut builders = ProcessBuilder::new_bytes_vector(me.of as usize, refill, Some(Arc::new(policies)));
        let build = |reader, builder: ProcessBuilder| {
            READER.set(reader);
            builder.build()
        };
        let own = builders.remove(me.index as usize);
        // Each builder waits for all the others, so they need threads for a moment.
        let allocator = std::thread::scope(|scope| {
            for (other, builder) in (0..me.of).filter(|&other| other != me.index).zip(builders) {
                scope.spawn(move || drop(build(other, builder)));
            }
            build(me.index, own)
        });
        (transport, Allocator::Process(allocator))
    }

    /// Has a message read at the next step.
    pub fn receive(&self, message: bytes::Bytes) {
        self.queues().incoming.push(QueueEntry::Bytes(BytesMut::from(Vec::from(message)).freeze()));
    }

    /// The messages that have been written, each with the worker that it is for.
    pub fn take_outgoing(&self) -> Vec<(u32, Bytes)> {
        std::mem::take(&mut self.queues().outgoing)
    }

    fn queues(&self) -> MutexGuard<'_, Queues> {
        self.0.lock().expect("no panic while it is held")
    }
}

/// Runs after each write to a queue.
struct Outgoing {
    /// `None` for a worker's queue to itself.
    to: Option<u32>,
    transport: Transport,
}

impl SpillPolicy for Outgoing {
    fn apply(&mut self, queue: &mut VecDeque<QueueEntry>) {
        let Some(to) = self.to else { return };
        for entry in queue.drain(..) {
            let QueueEntry::Bytes(message) = entry else { unreachable!("nothing is paged out") };
            self.transport.queues().outgoing.push((to, message));
        }
    }
}

/// Runs before each read of a queue. A message names its sender, so any queue will do for it.
struct Incoming(Transport);

impl SpillPolicy for Incoming {
    fn apply(&mut self, queue: &mut VecDeque<QueueEntry>) {
        queue.extend(self.0.queues().incoming.drain(..));
    }
}
