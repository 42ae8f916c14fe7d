//! How much text the stored outputs of a program have, as their readers get them.
//!
//! A table has a word for each text, but a stream has the text itself in each row. So a join of one long text with many rows costs
//! the program next to nothing, and its readers gigabytes, at each load and at the cut that deletes it.
//!
//! The count depends on the outputs' rows alone, so all copies come to the same verdict, and that before they send any of those rows.

use std::{collections::BTreeMap, sync::Arc};

use cutwater_plan::{RelationId, preserved::Preserved};
use cutwater_rows::Owner;
use cutwater_store::{symbols::Symbols, table::Table};

use crate::{Exhausted, budget::long_bytes};

/// Who answers for a row: its tenant, or else its output.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Account {
    Tenant(Arc<str>),
    Output(RelationId),
}

pub(super) struct LongTexts {
    tenants: Preserved,
    /// Each account's [`long_bytes`] in each output. None is zero.
    bytes: BTreeMap<Account, BTreeMap<RelationId, i64>>,
    /// Whether that has all rows of the last step. An image does not keep it.
    is_counted: bool,
    /// What one account may have.
    pub limit: u64,
    /// The most that any had at the last step, or more.
    most: u64,
}

impl LongTexts {
    pub fn new(tenants: &Preserved) -> LongTexts {
        LongTexts { tenants: tenants.clone(), bytes: BTreeMap::new(), is_counted: false, limit: u64::MAX, most: 0 }
    }

    /// Counts a step whose tables are complete. Returns whether all are within the limit.
    pub fn count(&mut self, outputs: &[RelationId], tables: &[Table], symbols: &Symbols) -> bool {
        let is_counted = std::mem::replace(&mut self.is_counted, true);
        if long_bytes(symbols.longest()) == 0 {
            return true;
        }
        let mut changes = BTreeMap::<_, i64>::new();
        for &output in outputs {
            let table = &tables[output.0];
            let (offsets, tenant) =
                (table.symbol_offsets(), self.tenants.get(&output).map(|&it| table.offsets(it).start));
            let mut add = |row, change: i64| {
                let bytes = table.key(row, &offsets).map(|word| long_bytes(symbols.text(word).len())).sum::<i64>();
                if bytes > 0 {
                    *changes.entry((tenant.map(|offset| table.word(row, offset)), output)).or_default() +=
                        change * bytes;
                }
            };
            match is_counted {
                true => table
                    .touched()
                    .iter()
                    .filter(|&&row| table.change(row) != 0)
                    .for_each(|&row| add(row, table.change(row))),
                false => table.present_ids().for_each(|row| add(row, 1)),
            }
        }
        for ((tenant, output), change) in changes {
            let tenant = tenant.map(|word| Account::Tenant(Owner::of(symbols.text(word)).name().into()));
            self.add(tenant.unwrap_or(Account::Output(output)), output, change);
        }
        if self.most > self.limit {
            self.most = self.bytes.values().map(total).max().unwrap_or(0);
        }
        self.most <= self.limit
    }

    fn add(&mut self, account: Account, output: RelationId, change: i64) {
        let own = self.bytes.entry(account.clone()).or_default();
        *own.entry(output).or_default() += change;
        own.retain(|_, bytes| *bytes != 0);
        self.most = self.most.max(total(own));
        if own.is_empty() {
            self.bytes.remove(&account);
        }
    }

    /// Why it has not been within the limit, given the relations' names. That names nobody if an output without tenants is beyond it.
    pub fn excess(&self, names: &[Box<str>]) -> Exhausted {
        let beyond = || self.bytes.iter().filter(|(_, own)| total(own) > self.limit);
        let tenants = beyond().map(|(account, _)| match account {
            Account::Tenant(tenant) => Some(tenant.clone()),
            Account::Output(_) => None,
        });
        let sizes = beyond().flat_map(|(_, own)| own).map(|(output, &bytes)| (&*names[output.0], bytes as usize));
        Exhausted { tenants: tenants.collect::<Option<_>>().unwrap_or_default(), ..Exhausted::largest_of(sizes) }
    }
}

fn total(own: &BTreeMap<RelationId, i64>) -> u64 {
    own.values().sum::<i64>() as u64
}
