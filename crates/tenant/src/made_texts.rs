//! Says whose growth it is if queries have made new texts.
//!
//! The interner cannot tell. It keeps texts until they are swept, so whether one is new to it depends on the tenant's past. So each
//! run of a query that makes texts notes how many more or fewer of its values have each text. If the tenant is then beyond its budget,
//! that and the present rows say which texts the query has gained and lost. What others hold does not count, as some may have ended by then.

use std::collections::BTreeMap;

use cutwater_plan::QueryId;
use cutwater_store::{
    symbols::Symbols,
    table::{OLD, Table, hash::RowId},
};
use foldhash::{HashMap, HashSet};

use crate::{Tenant, blame::words};

/// Stands for a text that may have been swept. Two that are taken for one only rank their query a little lower, at every copy alike.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Text {
    digest: u32,
    length: u32,
}

impl Text {
    fn of(word: u32, symbols: &Symbols) -> Text {
        Text { digest: symbols.digests()[word as usize], length: symbols.text(word).len() as u32 }
    }

    pub fn bytes(&self) -> i64 {
        Symbols::bytes_of(self.length as usize) as i64
    }
}

/// By query, how the number of its values with each text has changed since the last verdict.
#[derive(Default)]
pub(crate) struct MadeTexts(BTreeMap<QueryId, HashMap<Text, i64>>);

/// The texts of a query that it lacked at the last verdict, and the bytes of those that it has given up since.
pub(crate) struct TextGrowth {
    pub gained: Vec<Text>,
    pub freed: i64,
}

impl MadeTexts {
    /// A table of a query gains (1) or loses (-1) some rows.
    pub fn note(&mut self, query: QueryId, table: &Table, rows: impl Iterator<Item = (RowId, i64)>, symbols: &Symbols) {
        let offsets = table.symbol_offsets();
        let mut rows = rows.take_while(|_| !offsets.is_empty()).peekable();
        if rows.peek().is_none() {
            return;
        }
        let counts = self.0.entry(query).or_default();
        for (row, change) in rows {
            table.key(row, &offsets).for_each(|word| *counts.entry(Text::of(word, symbols)).or_default() += change);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn forget(&mut self, query: QueryId) {
        self.0.remove(&query);
    }
}

impl Tenant {
    /// Some tables of a query are about to be emptied.
    pub(crate) fn note_lost_texts<'t>(&mut self, query: QueryId, tables: impl Iterator<Item = &'t Table>) {
        for table in tables {
            let lost = table.ids().filter(|&row| table.flags(row) & OLD != 0).map(|row| (row, -1));
            self.made_texts.note(query, table, lost, &self.context.symbols);
        }
        if let Some(counts) = self.made_texts.0.get_mut(&query) {
            counts.retain(|_, change| *change != 0);
            counts.shrink_to_fit();
        }
    }

    /// Leaves out the texts that are in the views that are read, as no query has made those. Until the views are committed, that includes their old rows.
    pub(crate) fn forget_texts_of_views(&mut self) {
        if self.made_texts.is_empty() {
            return;
        }
        let mut made = HashSet::from_iter(self.made_texts.0.values().flat_map(HashMap::keys).copied());
        self.views
            .read_tables()
            .flat_map(words)
            .for_each(|word| _ = made.remove(&Text::of(word, &self.context.symbols)));
        self.made_texts.0.values_mut().for_each(|counts| counts.retain(|text, _| made.contains(text)));
    }

    /// This reads every row of the queries whose texts have changed.
    pub(crate) fn text_growths(&self) -> BTreeMap<QueryId, TextGrowth> {
        let growth = |query: QueryId, changes: &HashMap<Text, i64>| {
            let derived = &self.query(self.slot_of[&query]).derived;
            let mut counts = HashMap::from_iter(changes.keys().map(|&text| (text, 0)));
            for word in derived.store.tables.iter().flat_map(words).chain(derived.code.symbols.iter().copied()) {
                counts.entry(Text::of(word, &self.context.symbols)).and_modify(|count| *count += 1);
            }
            let mut growth = TextGrowth { gained: Vec::new(), freed: 0 };
            for (text, &change) in changes {
                growth.gained.extend((change > 0 && counts[text] == change).then_some(*text));
                growth.freed += if change < 0 && counts[text] == 0 { text.bytes() } else { 0 };
            }
            growth
        };
        self.made_texts.0.iter().map(|(&query, changes)| (query, growth(query, changes))).collect()
    }
}
