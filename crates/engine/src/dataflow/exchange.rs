//! The exchange operator (Graefe, 1990): sends each row to the worker that has its key.
//!
//! Each worker has a dictionary of its own, with only the values that it needs, so a word means nothing at another. Rows are
//! therefore routed by the hashes of their values, and travel in packets that carry each interned value once. Their
//! receiver interns those, and counts their uses as it does for an input.
//!
//! All updates of one row go to one worker. So no worker has a row less often than never, and no use is cancelled by
//! another row's.

use bytes::Bytes;
use cutwater_rows::Partition;
use differential_dataflow::AsCollection;
use serde::{Deserialize, Serialize};
use timely::dataflow::{
    channels::pact::{Exchange, Pipeline},
    operators::Operator,
};

use super::{
    circuit::Route,
    dictionary::{Dictionary, Word, entry_of, with_entry},
    logic::SharedContext,
    stage::Table,
    tuple::{Diff, Half, Layout, Rows, Timed, Update},
};

/// A packet is sent once its words and values come to this size. Its longest value does not count, or each row that has it
/// would go with a copy of its own.
const PACKET_BYTES: usize = 64 << 10;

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

    #[inline]
    fn push(&mut self, row: &[Word], time: &T, diff: Diff, dictionary: &Dictionary) {
        for &word in row {
            let renumber = |entry| {
                let number = self.numbers.entry(entry).or_insert_with(|| {
                    let bytes = dictionary.bytes(entry);
                    self.entries.extend_from_slice(bytes);
                    self.lengths.push(bytes.len() as u32);
                    self.longest = self.longest.max(bytes.len());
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
    fn unpack<H: Half>(self, layout: Layout, dictionary: &mut Dictionary) -> Vec<Update<T, H>> {
        let mut entries = &self.entries[..];
        let intern = |&length: &u32| (dictionary.entry(entries.split_off(..length as usize).expect("an entry")), 0);
        let mut uses: Vec<(u32, Diff)> = self.lengths.iter().map(intern).collect();
        let mut words = self.words.as_chunks().0.iter().map(|&bytes| Word::from_le_bytes(bytes));
        let (columns, mut row) = (Vec::from_iter(0..layout.columns), vec![0; layout.columns]);
        let (first, second) = columns.split_at(layout.split::<H>());
        let mut updates = Vec::with_capacity(self.runs.iter().map(|&(_, _, rows)| rows as usize).sum());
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

/// The same rows, each at the workers that the route says.
pub fn exchange<'s, T: Timed, H: Half>(
    rows: Rows<'s, T, H>,
    layout: Layout,
    route: Route,
    context: &SharedContext,
) -> Rows<'s, T, H> {
    let (workers, split) = (rows.scope().peers() as u32, layout.split::<H>());
    let (sender, receiver) = (context.clone(), context.clone());
    let packets = rows.inner.unary(Pipeline, "Pack", |_, _| {
        let (mut builders, mut row) = (Vec::from_iter((0..workers).map(|_| PacketBuilder::new())), Vec::new());
        move |input, output| {
            let dictionary = &mut sender.borrow_mut().dictionary;
            input.for_each_stamp(|stamp, messages| {
                let mut session = output.session(&stamp);
                for ((first, second), time, diff) in messages.flat_map(std::mem::take) {
                    row.clear();
                    row.extend(first.words()[..split].iter().chain(&second.words()[..layout.columns - split]));
                    let targets = match route {
                        Route::Broadcast => 0..workers,
                        Route::Hash { columns } => {
                            let to =
                                Partition::index_of(row[..columns].iter().map(|&word| dictionary.hash(word)), workers);
                            to..to + 1
                        }
                    };
                    for to in targets {
                        let builder = &mut builders[to as usize];
                        builder.push(&row, &time, diff, dictionary);
                        if builder.is_full() {
                            session.give_container(&mut vec![builder.finish(to)]);
                        }
                    }
                }
                for (to, builder) in (0..).zip(&mut builders).filter(|(_, builder)| !builder.runs.is_empty()) {
                    session.give_container(&mut vec![builder.finish(to)]);
                }
            });
        }
    });
    let updates = packets.unary(Exchange::new(|packet: &Packet<T>| packet.to.into()), "Unpack", |_, _| {
        move |input, output| {
            let dictionary = &mut receiver.borrow_mut().dictionary;
            input.for_each(|stamp, packets: &mut Vec<Packet<T>>| {
                let mut session = output.session(&stamp);
                packets.drain(..).for_each(|packet| session.give_container(&mut packet.unpack(layout, dictionary)));
            });
        }
    });
    updates.as_collection()
}
