//! The edges of a dataflow, where encoded rows become tuples and tuples become encoded rows again.
//!
//! A tuple has one word for a symbol, and an encoded row has all its text. So an output is charged for those texts before it makes
//! them: for those that wait, or for those of all its rows if they are more, as a load would hold them all. So it is for
//! the tuples.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use cutwater_datalog::plan::RelationId;
use cutwater_rows::{Changes, ChangesBuilder, Sign};
use differential_dataflow::{AsCollection, consolidation::consolidate};
use timely::{
    container::CapacityContainerBuilder,
    dataflow::{InputHandle, Scope, channels::pact::Pipeline, operators::Operator},
};

use super::{
    dictionary::Dictionary,
    logic::SharedContext,
    meter::Gauge,
    tuple::{Diff, Half, Layout, Messages, Rows, Time, Tuple, Update},
};

/// A list of an output ends with the row that takes it to this size.
const LIST_BYTES: usize = 256 << 10;

/// Where the rows of one input relation go in.
pub struct Input<H: Half> {
    handle: InputHandle<Time, CapacityContainerBuilder<Vec<Update<Time, H>>>>,
    /// The number of each column.
    columns: Vec<usize>,
}

impl<H: Half> Input<H> {
    /// An input that leads nowhere yet.
    pub fn new(layout: Layout) -> Self {
        Input { handle: InputHandle::new(), columns: (0..layout.columns).collect() }
    }

    /// Its rows within a dataflow.
    pub fn rows<'s>(&mut self, scope: Scope<'s, Time>) -> Rows<'s, Time, H> {
        self.handle.to_stream(scope).as_collection()
    }

    /// Hands the dataflow changes that happen at a time.
    pub fn push(&mut self, time: Time, changes: &Changes, dictionary: &mut Dictionary) {
        let (first, second) = self.columns.split_at(Layout::flat(self.columns.len()).split::<H>());
        let mut updates = Messages::default();
        dictionary.advance_to(time);
        // A column often repeats that of the row before, and then needs no look-up.
        let mut values = vec![None; self.columns.len()];
        let mut words = vec![0; self.columns.len()];
        for (sign, row) in changes.iter() {
            let mut columns = row.values();
            for (previous, word) in values.iter_mut().zip(&mut words) {
                let value = columns.next().expect("a row has the columns of its relation");
                if previous.replace(value) == Some(value) {
                    dictionary.add_uses(*word, sign.count());
                } else {
                    *word = dictionary.word(value, sign.count());
                }
            }
            updates.push((H::gather(&words, first), H::gather(&words, second)), time, sign.count());
        }
        updates.take().iter_mut().for_each(|message| self.handle.send_batch(message));
    }

    /// Says that there are no more changes before `upper`.
    pub fn advance_to(&mut self, upper: Time) {
        self.handle.advance_to(upper);
    }
}

/// Where the rows of one output relation come out.
pub struct Output<H> {
    /// The relation.
    pub relation: RelationId,
    layout: Layout,
    arrived: Rc<RefCell<Arrived<H>>>,
}

struct Arrived<H> {
    updates: BTreeMap<Time, Waiting<H>>,
    /// All the rows that the output has with those updates, and their texts. A deletion may arrive before its insertion.
    rows: i64,
    text_bytes: i64,
    /// Nothing more will come before this time.
    upper: Time,
    gauge: Gauge,
}

/// The updates of one time.
struct Waiting<H> {
    updates: Vec<(Tuple<H>, Diff)>,
    inserted_text_bytes: i64,
}

impl<H: Half> Arrived<H> {
    fn add(&mut self, ((first, second), time, diff): Update<Time, H>, dictionary: &Dictionary) {
        let words = first.words().iter().chain(second.words());
        let text_bytes = diff * words.map(|&word| dictionary.text_bytes(word) as i64).sum::<i64>();
        let waiting = self.updates.entry(time).or_insert(Waiting { updates: Vec::new(), inserted_text_bytes: 0 });
        waiting.updates.push(((first, second), diff));
        waiting.inserted_text_bytes += text_bytes.max(0);
        self.rows += diff;
        self.text_bytes += text_bytes;
    }

    fn measure(&mut self) {
        let rows = self.updates.values().map(|waiting| waiting.updates.len()).sum();
        let absent = (self.rows.max(0) as usize).saturating_sub(rows) * size_of::<(Tuple<H>, Diff)>();
        let text_bytes = self.text_bytes.max(self.updates.values().map(|waiting| waiting.inserted_text_bytes).sum());
        self.gauge.set_with_texts([(rows, size_of::<(Tuple<H>, Diff)>())], text_bytes as usize + absent);
    }
}

impl<H: Half> Output<H> {
    /// The output that gathers these rows, which must be a set.
    pub fn new(
        relation: RelationId,
        layout: Layout,
        rows: Rows<Time, H>,
        gauge: Gauge,
        context: SharedContext,
    ) -> Self {
        let arrived =
            Rc::new(RefCell::new(Arrived { updates: BTreeMap::new(), rows: 0, text_bytes: 0, upper: 0, gauge }));
        let output = Output { relation, layout, arrived: arrived.clone() };
        rows.inner.sink(Pipeline, "Output", move |(input, frontier)| {
            let mut arrived = arrived.borrow_mut();
            let dictionary = &context.borrow().dictionary;
            input.for_each(|_, updates| updates.drain(..).for_each(|update| arrived.add(update, dictionary)));
            arrived.upper = frontier.frontier().first().copied().unwrap_or(Time::MAX);
            arrived.measure();
        });
        output
    }

    /// Everything before this time has come out.
    pub fn upper(&self) -> Time {
        self.arrived.borrow().upper
    }

    /// Takes the net changes of each time before `upper`, in lists that are not empty.
    pub fn take(&self, upper: Time, dictionary: &Dictionary, mut give: impl FnMut(Time, Changes)) {
        let (split, mut changes) = (self.layout.split::<H>(), ChangesBuilder::default());
        for (time, Waiting { mut updates, .. }) in self.arrived.borrow_mut().updates.extract_if(..upper, |_, _| true) {
            consolidate(&mut updates);
            for (index, ((first, second), diff)) in updates.iter().enumerate() {
                assert_eq!(diff.abs(), 1, "an output is a set");
                let words = first.words()[..split].iter().chain(&second.words()[..self.layout.columns - split]);
                let sign = if *diff > 0 { Sign::Insert } else { Sign::Delete };
                changes.push_values(sign, words.map(|&word| dictionary.value(word)));
                if changes.size() >= LIST_BYTES || index + 1 == updates.len() {
                    give(time, changes.finish());
                }
            }
        }
        self.arrived.borrow_mut().measure();
    }
}
