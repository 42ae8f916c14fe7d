//! The exchange operator (Graefe, 1990): sends each row to the worker that has its key.
//!
//! Each worker has a dictionary of its own, with only the values that it needs, so a word means nothing at another. Rows are
//! therefore routed by the hashes of their values, and travel in packets that carry each interned value once. Their
//! receiver interns those, and counts their uses as it does for an input.
//!
//! All updates of one row go to one worker. So no worker has a row less often than never, and no use is cancelled by
//! another row's.
//!
//! A long value is one word in a row, and all its bytes in each packet that has it. So the sender yields once it has copied
//! `TURN_BYTES`, and the rows that are left wait as words. What it copies counts as work.

use std::collections::VecDeque;

use bytes::Bytes;
use cutwater_engine::budget::BYTES_PER_WORK;
use cutwater_rows::Partition;
use differential_dataflow::AsCollection;
use serde::{Deserialize, Serialize};
use timely::dataflow::{
    channels::pact::{Exchange, Pipeline},
    operators::{CapabilitySet, Operator},
};

use super::{
    circuit::Route,
    dictionary::{Dictionary, Word, entry_of, with_entry},
    logic::SharedContext,
    meter::Gauge,
    stage::Table,
    tuple::{Diff, Half, Layout, Rows, Timed, Update},
};

/// A packet is sent once its words and values come to this size. The most that one row has added does not count, or each row
/// that has the same long values would go with a copy of them.
const PACKET_BYTES: usize = 64 << 10;
/// How many bytes of values one exchange copies in a step.
const TURN_BYTES: usize = 2 << 20;
/// An update takes many times its size in a packet, and a worker that was held up gets a whole link's packets at once. So an exchange
/// makes about so many bytes of updates in a step, or the rows that wait divided by this if that is more, so that they do not pile up.
/// That is with the copies which its readers get.
const UNPACKED_BYTES: usize = 16 << 20;
const UNPACKED_SHARE: usize = 8;

/// Some updates, on their way to one worker.
#[derive(Clone, Serialize, Deserialize)]
struct Packet<T> {
    to: u32,
    /// Its own dictionary: the entries one after another, and the length of each.
    entries: Bytes,
    lengths: Vec<u32>,
    /// The words of each row in turn, by that dictionary.
    words: Bytes,
    /// A time and a diff, and how many rows in a row have them.
    runs: Vec<(T, Diff, u32)>,
}

struct PacketBuilder<T> {
    entries: Vec<u8>,
    lengths: Vec<u32>,
    /// The most that one row has added to `entries`.
    longest: usize,
    words: Vec<u8>,
    runs: Vec<(T, Diff, u32)>,
    /// The packet's number for each of the worker's entries that it has.
    numbers: Table<u32, u32>,
}

impl<T: Timed> PacketBuilder<T> {
    fn new() -> Self {
        let numbers = Table::default();
        PacketBuilder {
            entries: Vec::new(),
            lengths: Vec::new(),
            longest: 0,
            words: Vec::new(),
            runs: Vec::new(),
            numbers,
        }
    }

    /// Returns how many bytes of values it has copied.
    #[inline]
    fn push(&mut self, row: &[Word], time: &T, diff: Diff, dictionary: &Dictionary) -> usize {
        let before = self.entries.len();
        for &word in row {
            let renumber = |entry| {
                let number = self.numbers.entry(entry).or_insert_with(|| {
                    let bytes = dictionary.bytes(entry);
                    self.entries.extend_from_slice(bytes);
                    self.lengths.push(bytes.len() as u32);
                    self.lengths.len() as u32 - 1
                });
                with_entry(word, *number)
            };
            self.words.extend_from_slice(&entry_of(word).map_or(word, renumber).to_le_bytes());
        }
        match self.runs.last_mut() {
            Some((then, same, rows)) if then == time && *same == diff => *rows += 1,
            _ => self.runs.push((time.clone(), diff, 1)),
        }
        let copied = self.entries.len() - before;
        self.longest = self.longest.max(copied);
        copied
    }

    fn is_full(&self) -> bool {
        self.words.len() + self.entries.len() - self.longest + size_of_val(&self.runs[..]) >= PACKET_BYTES
    }

    fn finish(&mut self, to: u32) -> Packet<T> {
        let PacketBuilder { entries, lengths, words, runs, .. } = std::mem::replace(self, PacketBuilder::new());
        Packet { to, entries: entries.into(), lengths, words: words.into(), runs }
    }
}

impl<T: Timed> Packet<T> {
    fn rows(&self) -> usize {
        self.runs.iter().map(|&(_, _, rows)| rows as usize).sum()
    }

    fn unpack<H: Half>(self, layout: Layout, dictionary: &mut Dictionary) -> Vec<Update<T, H>> {
        let mut entries = &self.entries[..];
        let intern = |&length: &u32| (dictionary.entry(entries.split_off(..length as usize).expect("an entry")), 0);
        let mut uses: Vec<(u32, Diff)> = self.lengths.iter().map(intern).collect();
        let mut words = self.words.as_chunks().0.iter().map(|&bytes| Word::from_le_bytes(bytes));
        let (columns, mut row) = (Vec::from_iter(0..layout.columns), vec![0; layout.columns]);
        let (first, second) = columns.split_at(layout.split::<H>());
        let mut updates = Vec::with_capacity(self.rows());
        for (time, diff, rows) in self.runs {
            dictionary.advance_to(time.transaction());
            for _ in 0..rows {
                for (column, word) in row.iter_mut().zip(&mut words) {
                    *column = entry_of(word).map_or(word, |number| {
                        let (entry, uses) = &mut uses[number as usize];
                        *uses += diff;
                        with_entry(word, *entry)
                    });
                }
                updates.push(((H::gather(&row, first), H::gather(&row, second)), time.clone(), diff));
            }
        }
        uses.into_iter().for_each(|(entry, uses)| dictionary.add_entry_uses(entry, uses));
        updates
    }
}

/// The sending half of an exchange.
struct Packer<T> {
    layout: Layout,
    route: Route,
    /// One for each worker.
    builders: Vec<PacketBuilder<T>>,
    row: Vec<Word>,
    /// How many more bytes of values it may copy in this step.
    fuel: usize,
    gauge: Gauge,
}

impl<T: Timed> Packer<T> {
    /// Sends as many of these updates as its fuel allows.
    fn pack<H: Half>(
        &mut self,
        updates: &mut impl Iterator<Item = Update<T, H>>,
        dictionary: &mut Dictionary,
        mut send: impl FnMut(Packet<T>),
    ) {
        let Packer { layout, route, builders, row, fuel, gauge } = self;
        let (workers, split) = (builders.len() as u32, layout.split::<H>());
        while *fuel > 0
            && let Some(((first, second), time, diff)) = updates.next()
        {
            row.clear();
            row.extend(first.words()[..split].iter().chain(&second.words()[..layout.columns - split]));
            let targets = match *route {
                Route::Broadcast => 0..workers,
                Route::Hash { columns } => {
                    let to = Partition::index_of(row[..columns].iter().map(|&word| dictionary.hash(word)), workers);
                    to..to + 1
                }
            };
            for to in targets {
                let builder = &mut builders[to as usize];
                let copied = builder.push(row, &time, diff, dictionary);
                gauge.spend(time.transaction(), (copied / BYTES_PER_WORK) as u64);
                *fuel = fuel.saturating_sub(copied);
                if builder.is_full() {
                    send(builder.finish(to));
                }
            }
        }
        for (to, builder) in (0..).zip(builders).filter(|(_, builder)| !builder.runs.is_empty()) {
            send(builder.finish(to));
        }
    }
}

/// The same rows, each at the workers that the route says, where so many `copies` of it come about.
pub fn exchange<'s, T: Timed, H: Half>(
    rows: Rows<'s, T, H>,
    layout: Layout,
    (route, copies): (Route, usize),
    context: &SharedContext,
    gauge: Gauge,
) -> Rows<'s, T, H> {
    let (scope, sender, receiver) = (rows.scope(), context.clone(), context.clone());
    let packets = rows.inner.unary(Pipeline, "Pack", |_, operator| {
        let builders = Vec::from_iter((0..scope.peers()).map(|_| PacketBuilder::new()));
        let mut packer = Packer { layout, route, builders, row: Vec::new(), fuel: 0, gauge };
        let activator = scope.activator_for(operator.address);
        let mut backlog = VecDeque::<(CapabilitySet<T>, VecDeque<Update<T, H>>)>::new();
        move |input, output| {
            let dictionary = &mut sender.borrow_mut().dictionary;
            packer.fuel = TURN_BYTES;
            while packer.fuel > 0
                && let Some((stamp, updates)) = backlog.front_mut()
            {
                let send = |packet| output.session(&*stamp).give_container(&mut vec![packet]);
                packer.pack(&mut std::iter::from_fn(|| updates.pop_front()), dictionary, send);
                backlog.pop_front_if(|(_, updates)| updates.is_empty());
            }
            input.for_each_stamp(|stamp, messages| {
                let (mut session, mut updates) = (output.session(&stamp), messages.flat_map(std::mem::take));
                packer.pack(&mut updates, dictionary, |packet| session.give_container(&mut vec![packet]));
                let left = VecDeque::from_iter(updates);
                if !left.is_empty() {
                    backlog.push_back((stamp.retain_stamp(0), left));
                }
            });
            let waiting = backlog.iter().map(|(_, updates)| updates.len()).sum();
            packer.gauge.set([(waiting, size_of::<Update<T, H>>())]);
            if waiting > 0 {
                activator.activate();
            }
        }
    });
    let updates = packets.unary(Exchange::new(|packet: &Packet<T>| packet.to.into()), "Unpack", |_, operator| {
        let activator = scope.activator_for(operator.address);
        let (mut backlog, mut waiting) = (VecDeque::<(CapabilitySet<T>, Packet<T>)>::new(), 0);
        move |input, output| {
            let dictionary = &mut receiver.borrow_mut().dictionary;
            input.for_each(|stamp, packets: &mut Vec<Packet<T>>| {
                waiting += packets.iter().map(Packet::rows).sum::<usize>();
                backlog.extend(packets.drain(..).map(|packet| (stamp.retain_stamp(0), packet)));
            });
            let most = (UNPACKED_BYTES / size_of::<Update<T, H>>()).max(waiting / UNPACKED_SHARE);
            let left = waiting.checked_sub(most.div_ceil(copies));
            while Some(waiting) > left
                && let Some((stamp, packet)) = backlog.pop_front()
            {
                waiting -= packet.rows();
                output.session(&stamp).give_container(&mut packet.unpack(layout, dictionary));
            }
            if !backlog.is_empty() {
                activator.activate();
            }
        }
    });
    updates.as_collection()
}
