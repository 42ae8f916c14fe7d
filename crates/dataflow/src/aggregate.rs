//! Aggregates: a summary of each group, kept up to date without going over the group's rows.
//!
//! What is aggregated is in an earlier stratum, so these stages are never in a loop. Their input has the group as its
//! key and the number or symbol to be summed up as its value. Their output has the summary there.

use std::{
    collections::{BTreeMap, btree_map},
    rc::Rc,
};

use cutwater_rows::Value;

use super::{
    dictionary::{Dictionary, Word, number},
    logic::SharedContext,
    meter::Gauge,
    stage::{Outcome, Stage, Table, shrink, size, staged},
    tuple::{Diff, Half, Rows, Time, Tuple},
};

/// Fewer waiting updates of a group take no more than their total would.
const ABSORBED_UPDATES: usize = 4;

/// How a group is summed up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Summary {
    /// Its number of rows, less the 0 of an empty group.
    Count,
    /// The sum of its values if that fits a number, less the 0 of an empty group.
    Sum,
    /// 0, if that sum does not fit.
    Overflow,
    /// Its least value.
    Min,
    /// Its greatest value.
    Max,
}

/// The summary of each group that has rows.
pub fn summarise<'s, H: Half>(
    rows: Rows<'s, Time, H>,
    summary: Summary,
    gauge: Gauge,
    context: &SharedContext,
) -> Rows<'s, Time, H> {
    let (metered, context) = ((gauge, context), context.clone());
    match summary {
        Summary::Count | Summary::Sum | Summary::Overflow => staged(
            rows,
            "Totals",
            metered,
            Totals { summary, groups: Table::default(), early: Table::default(), context },
        ),
        Summary::Min | Summary::Max => staged(
            rows,
            "Extremes",
            metered,
            Extremes { summary, members: BTreeMap::new(), texts: Texts::default(), context },
        ),
    }
}

fn groups<H: Half>(updates: &[(Tuple<H>, Diff)]) -> impl Iterator<Item = (&H, &[(Tuple<H>, Diff)])> {
    updates.chunk_by(|((a, _), _), ((b, _), _)| a == b).map(|group| (&group[0].0.0, group))
}

fn summary_row<H: Half>(group: &H, summary: Word) -> Tuple<H> {
    (group.clone(), H::gather(&[summary], &[0]))
}

struct Totals<H> {
    summary: Summary,
    groups: Table<H, Total>,
    /// What has been absorbed of times that are not complete. A load may have far more updates than the state has groups.
    early: Table<(Time, H), Total>,
    context: SharedContext,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Total {
    rows: Diff,
    sum: i128,
}

impl Total {
    fn plus<H: Half>(self, updates: &[(Tuple<H>, Diff)], summary: Summary, dictionary: &Dictionary) -> Total {
        updates.iter().fold(self, |Total { rows, sum }, ((_, value), diff)| {
            let term = if summary == Summary::Count { 1 } else { number(dictionary.value(value.words()[0])) };
            Total { rows: rows + diff, sum: sum + i128::from(term) * i128::from(*diff) }
        })
    }
}

impl<H: Half> Stage<Time, H> for Totals<H> {
    fn absorb(&mut self, &time: &Time, updates: &mut Vec<(Tuple<H>, Diff)>) {
        let (dictionary, mut left) = (&self.context.borrow().dictionary, Vec::new());
        for (group, updates) in groups(updates) {
            if updates.len() < ABSORBED_UPDATES {
                left.extend_from_slice(updates);
                continue;
            }
            let total = self.early.entry((time, group.clone())).or_default();
            *total = total.plus(updates, self.summary, dictionary);
            left.push((updates[0].0.clone(), 0));
        }
        *updates = left;
    }

    fn apply(&mut self, now: Time, updates: &[(Tuple<H>, Diff)], output: &mut Outcome<Time, H>) {
        let context = &mut *self.context.borrow_mut();
        let zero = context.dictionary.constant(0.into());
        for (group, updates) in groups(updates) {
            let old = self.groups.get(group).copied().unwrap_or_default();
            let early = self.early.remove(&(now, group.clone())).unwrap_or_default();
            let new = Total { rows: old.rows + early.rows, sum: old.sum + early.sum };
            let new = new.plus(updates, self.summary, &context.dictionary);
            for (total, diff) in [(old, -1), (new, 1)].into_iter().filter(|(total, _)| old != new && total.rows != 0) {
                match i64::try_from(total.sum) {
                    Ok(_) if self.summary == Summary::Overflow => {}
                    Err(_) if self.summary == Summary::Overflow => {
                        output.updates.push(summary_row(group, zero), now, diff)
                    }
                    Ok(sum) => {
                        output.updates.push(summary_row(group, context.dictionary.word(sum.into(), diff)), now, diff)
                    }
                    Err(_) => context.undefined += u64::from(diff > 0),
                }
                if self.summary != Summary::Overflow && (old.rows == 0 || new.rows == 0) {
                    output.updates.push(summary_row(group, zero), now, -diff);
                }
            }
            if new.rows == 0 {
                self.groups.remove(group);
            } else {
                self.groups.insert(group.clone(), new);
            }
        }
    }

    fn settle(&mut self, _: &[Time]) {
        shrink(&mut self.groups);
        shrink(&mut self.early);
    }

    fn size(&self) -> (usize, usize) {
        let (rows, bytes) = size(&self.groups);
        (rows + self.early.len(), bytes)
    }
}

struct Extremes<H> {
    summary: Summary,
    /// The values of all groups, in order, each with its word and its count.
    members: BTreeMap<(H, Rank), (Word, Diff)>,
    texts: Texts,
    context: SharedContext,
}

/// A value, in a form that sorts as the language compares.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Lowest,
    Number(i64),
    Symbol(Rc<[u8]>),
    Highest,
}

/// One copy of each symbol that is a member, however many groups have it.
#[derive(Default)]
struct Texts(Table<Word, Rc<[u8]>>);

impl Texts {
    fn rank(&mut self, word: Word, dictionary: &Dictionary) -> Rank {
        match dictionary.value(word) {
            Value::Number(number) => Rank::Number(number),
            Value::Symbol(text) => Rank::Symbol(self.0.entry(word).or_insert_with(|| text.into()).clone()),
        }
    }

    /// Forgets a word unless a member has it, since it may then come to stand for another text.
    fn release(&mut self, word: Word) {
        if self.0.get(&word).is_some_and(|text| Rc::strong_count(text) == 1) {
            self.0.remove(&word);
        }
    }
}

impl<H: Half> Extremes<H> {
    fn extreme(&self, group: &H) -> Option<Word> {
        let mut members = self.members.range((group.clone(), Rank::Lowest)..(group.clone(), Rank::Highest));
        let (_, (word, _)) = if self.summary == Summary::Min { members.next() } else { members.next_back() }?;
        Some(*word)
    }
}

impl<H: Half> Stage<Time, H> for Extremes<H> {
    fn apply(&mut self, now: Time, updates: &[(Tuple<H>, Diff)], output: &mut Outcome<Time, H>) {
        let dictionary = &self.context.borrow().dictionary;
        for (group, updates) in groups(updates) {
            let old = self.extreme(group);
            for ((_, value), diff) in updates.iter().filter(|(_, diff)| *diff != 0) {
                let word = value.words()[0];
                match self.members.entry((group.clone(), self.texts.rank(word, dictionary))) {
                    btree_map::Entry::Vacant(member) => _ = member.insert((word, *diff)),
                    btree_map::Entry::Occupied(member) if member.get().1 + diff == 0 => _ = member.remove(),
                    btree_map::Entry::Occupied(mut member) => member.get_mut().1 += diff,
                }
                self.texts.release(word);
            }
            let new = self.extreme(group);
            if old != new {
                for (word, diff) in old.map(|word| (word, -1)).into_iter().chain(new.map(|word| (word, 1))) {
                    output.updates.push(summary_row(group, word), now, diff);
                }
            }
        }
    }

    fn settle(&mut self, _: &[Time]) {
        shrink(&mut self.texts.0);
    }

    fn size(&self) -> (usize, usize) {
        (self.members.len(), size_of::<((H, Rank), (Word, Diff))>() * 3 / 2)
    }
}
