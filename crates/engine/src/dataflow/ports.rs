//! The edges of a dataflow, where encoded rows become tuples and tuples become encoded rows again.

use std::{cell::RefCell, rc::Rc};

use cutwater_datalog::plan::RelationId;
use cutwater_rows::{Changes, ChangesBuilder, Sign};
use differential_dataflow::{AsCollection, consolidation::consolidate};
use timely::{
    container::CapacityContainerBuilder,
    dataflow::{InputHandle, Scope, channels::pact::Pipeline, operators::Operator},
};

use super::{
    dictionary::Dictionary,
    tuple::{Diff, Half, Layout, Messages, Rows, Time, Tuple, Update},
};

/// Where the rows of one input relation go in.
pub struct Input<H: Half> {
    handle: InputHandle<Time, CapacityContainerBuilder<Vec<Update<Time, H>>>>,
    /// The number of each column.
    columns: Vec<usize>,
    updates: Messages<Time, H>,
}

impl<H: Half> Input<H> {
    /// An input that leads nowhere yet.
    pub fn new(layout: Layout) -> Self {
        Input { handle: InputHandle::new(), columns: (0..layout.columns).collect(), updates: Messages::default() }
    }

    /// Its rows within a dataflow.
    pub fn rows<'s>(&mut self, scope: Scope<'s, Time>) -> Rows<'s, Time, H> {
        self.handle.to_stream(scope).as_collection()
    }

    /// Takes changes that happen at a time.
    pub fn push(&mut self, time: Time, changes: &Changes, dictionary: &mut Dictionary) {
        let (first, second) = self.columns.split_at(Layout::flat(self.columns.len()).split::<H>());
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
            self.updates.push((H::gather(&words, first), H::gather(&words, second)), time, sign.count());
        }
    }

    /// Hands the changes to the dataflow, and says that there are no more before `upper`.
    pub fn send(&mut self, upper: Time) {
        for mut message in self.updates.take() {
            self.handle.send_batch(&mut message);
        }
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
    updates: Vec<((Time, Tuple<H>), Diff)>,
    /// Nothing more will come before this time.
    upper: Time,
}

impl<H: Half> Output<H> {
    /// The output that gathers these rows, which must be a set.
    pub fn new(relation: RelationId, layout: Layout, rows: Rows<Time, H>) -> Self {
        let arrived = Rc::new(RefCell::new(Arrived { updates: Vec::new(), upper: 0 }));
        let output = Output { relation, layout, arrived: arrived.clone() };
        rows.inner.sink(Pipeline, "Output", move |(input, frontier)| {
            let Arrived { updates, upper } = &mut *arrived.borrow_mut();
            input.for_each(|_, data| updates.extend(data.drain(..).map(|(row, time, diff)| ((time, row), diff))));
            *upper = frontier.frontier().first().copied().unwrap_or(Time::MAX);
        });
        output
    }

    /// Whether everything before `upper` has come out.
    pub fn has_reached(&self, upper: Time) -> bool {
        self.arrived.borrow().upper >= upper
    }

    /// Takes the net changes of each time that has any.
    pub fn take(&self, dictionary: &Dictionary) -> Vec<(Time, Changes)> {
        let mut updates = std::mem::take(&mut self.arrived.borrow_mut().updates);
        consolidate(&mut updates);
        let split = self.layout.split::<H>();
        let mut changes = ChangesBuilder::default();
        let encode = |updates: &[((Time, Tuple<H>), Diff)]| {
            for ((_, (first, second)), diff) in updates {
                assert_eq!(diff.abs(), 1, "an output is a set");
                let words = first.words()[..split].iter().chain(&second.words()[..self.layout.columns - split]);
                let sign = if *diff > 0 { Sign::Insert } else { Sign::Delete };
                changes.push_values(sign, words.map(|&word| dictionary.value(word)));
            }
            (updates[0].0.0, changes.finish())
        };
        updates.chunk_by(|((a, _), _), ((b, _), _)| a == b).map(encode).collect()
    }
}
