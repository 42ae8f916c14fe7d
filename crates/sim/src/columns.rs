//! Revisions that add a last column to every relation, from the sources to the views.
//!
//! Writers and queries go on using any number of columns that has been in force. An input `r` that only sources feed keeps its three.
//! A view's audience changes only before the first such revision, as that would end its earlier versions.

use cutwater_datalog::reference::Rows;
use cutwater_plan::Constant;
use fastrand::Rng;

use crate::{
    failures::symbol,
    history::Edit,
    random_network::{KEY, Program, Query, RELATIONS, RandomNetwork},
};

/// How many columns a relation has at first.
pub(crate) const FIRST_WIDTH: usize = 3;
/// That of each column which may be added. They are also all that such a column holds.
const DEFAULTS: [&str; 2] = ["0", "1"];

impl RandomNetwork {
    /// One of any kind that is revised, whose revisions also add columns.
    pub(crate) fn with_columns(rng: &mut Rng) -> RandomNetwork {
        let kinds = [Self::with_revisions, Self::with_revisions, Self::with_hosts, Self::with_tenant_gaps];
        let kind = kinds[rng.usize(..kinds.len())];
        let revised = std::iter::repeat_with(|| kind(rng)).find(|spec| spec.is_revised).expect("they never end");
        let with_feeds = RandomNetwork { has_feeds: true, is_revised: true, ..RandomNetwork::new(rng) };
        RandomNetwork { gains_columns: true, ..if rng.u8(..4) == 0 { with_feeds } else { revised } }
    }

    /// Perhaps adds a column to the revision after this one.
    pub(crate) fn add_column(&self, next: &mut RandomNetwork, rng: &mut Rng) {
        next.added += usize::from(self.gains_columns && self.added < DEFAULTS.len() && rng.bool());
        if next.added > 0 {
            next.views.iter_mut().zip(&self.views).for_each(|(new, old)| new.public = old.public);
        }
    }

    /// The lines that give a source its defaults.
    pub(crate) fn defaults(&self) -> String {
        let lines = |column| RELATIONS.map(|it| format!("\ndefaults.{it}.c{column} = '{}'", DEFAULTS[column]));
        (0..self.added).flat_map(lines).collect()
    }

    /// How many columns each input of a program has gained.
    pub(crate) fn added_to_inputs(&self, program: &Program) -> [usize; 2] {
        let is_of_sources = program.inputs.get(1).is_some_and(|from| from.iter().all(|offer| offer.0 < self.sources));
        [self.added, if is_of_sources { 0 } else { self.added }]
    }

    /// Some rules of a program, with the columns that have been added.
    pub(crate) fn widened(&self, program: &Program, rules: String) -> String {
        let [left, right] = self.added_to_inputs(program);
        let atoms = [("l", left, "_"), ("r", right, "_"), ("e", self.added, "\"1\""), ("f", self.added, "\"0\"")];
        atoms.into_iter().fold(rules, |rules, (relation, added, value)| widen(&rules, relation, added, value))
    }

    /// A rule that hands the added columns on.
    pub(crate) fn rule_for_columns(&self, program: &Program) -> String {
        let added = String::from_iter((0..self.added).map(|column| format!(", c{column}")));
        let has_one = self.added > 0 && !program.inputs.is_empty();
        if has_one { format!(r#" e(t, a, b{added}) :- l(t, a, b{added}), a = "1". "#) } else { String::new() }
    }

    /// Gives some rows of an edit added columns. Those of reckless tenants get none, as the menders delete only such rows.
    pub(crate) fn widen_edit(&self, edit: &mut Edit, rng: &mut Rng) {
        for (_, row) in edit.inserts.iter_mut().chain(&mut edit.deletes).filter(|_| self.added > 0) {
            if row.len() == FIRST_WIDTH && self.reckless().iter().all(|tenant| row[0] != symbol(tenant)) {
                row.extend((0..rng.usize(..=self.added)).map(|_| symbol(DEFAULTS[rng.usize(..DEFAULTS.len())])));
            }
        }
    }
}

impl Query {
    /// Its rules, for the versions of the views that it reads. The last column then gets into the answer.
    pub(crate) fn widened(&self, rules: String) -> String {
        let Some(before_last) = self.added.checked_sub(1) else { return rules };
        let rules = ["LEFT", "RIGHT"].iter().fold(rules, |rules, view| widen(&rules, view, self.added, "_"));
        rules + &format!(r#" OUT(t, cat(a, "/"), c) :- LEFT(t, a, "0"{}, c)."#, ", _".repeat(before_last))
    }
}

/// Gives a relation more columns in its declaration, and a value for each in its atoms.
pub(crate) fn widen(text: &str, relation: &str, added: usize, value: &str) -> String {
    let mut text = text.to_owned();
    for start in Vec::from_iter(text.rmatch_indices(&format!("{relation}(")).map(|(start, _)| start)) {
        if text[..start].ends_with(char::is_alphanumeric) {
            continue;
        }
        let mut depth = 0;
        let closes = |character| {
            depth += i32::from(character == '(') - i32::from(character == ')');
            character == ')' && depth == 0
        };
        let (end, is_declared) =
            (start + text[start..].find(closes).expect("an atom"), text[..start].ends_with(".decl "));
        let argument = |column| if is_declared { format!(", c{column}: symbol") } else { format!(", {value}") };
        text.insert_str(end, &String::from_iter((0..added).map(argument)));
    }
    text
}

/// A written row with every column that there may ever be, unless it is only a key.
pub(crate) fn with_defaults(row: &[Constant]) -> Vec<Constant> {
    let lacking = if row.len() == KEY.len() { &[] } else { &DEFAULTS[row.len() - FIRST_WIDTH..] };
    row.iter().cloned().chain(lacking.iter().map(|default| symbol(default))).collect()
}

/// Some rows with only so many of the added columns.
pub(crate) fn narrowed<'r>(rows: impl IntoIterator<Item = &'r Vec<Constant>>, added: usize) -> Rows {
    rows.into_iter().map(|row| row[..FIRST_WIDTH + added].to_vec()).collect()
}
