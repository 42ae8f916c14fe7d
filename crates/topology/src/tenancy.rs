//! Which programs keep tenants apart, and how far one tenant's gap reaches.
//!
//! The views say which columns name tenants. Those are followed back through the programs, and then forward to the readers that no such view has.
//!
//! That is done again, and now prefilters may drop the tenant. No program loses a column by that: one that cannot offer more keeps those that it has.
//!
//! A further column widens the gaps that a program has had for its tenants, at cuts that have been served. So a network that was stored
//! before format 13 has the columns that it had then, and gains the rest with its next revision, as new versions of those programs.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_datalog::origin::{Place, places};
use cutwater_plan::{
    RelationId,
    preserved::{Prefilters, Preserved},
    tenancy::{Mixing, first_without_tenant, tenant_columns},
};

use crate::{Audience, Network, Output, Program, ProgramId, Publisher, View};

/// Whose rows a reader lacks, while a stream that it reads lacks one tenant's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum GapScope {
    /// Nobody's: it reads only relations without a tenant.
    Nobody,
    /// That tenant's.
    Tenant,
    /// Everybody's, as it does not keep the tenants apart.
    All,
}

impl GapScope {
    /// That of a reader who finds the tenant in the column `read` of a relation, whose publisher has it in the column `published`.
    pub fn of(published: Option<usize>, read: Option<usize>) -> GapScope {
        match published {
            None => GapScope::Nobody,
            Some(_) if published == read => GapScope::Tenant,
            Some(_) => GapScope::All,
        }
    }
}

impl Program {
    /// The column of a relation that names its tenant.
    pub fn tenant_column(&self, relation: usize) -> Option<usize> {
        self.tenant_columns.get(&RelationId(relation)).copied()
    }

    /// The same by its name. If it has none, all tenants share it.
    pub fn tenant_column_of(&self, name: &str) -> Option<usize> {
        self.tenant_column(self.plan.relations.iter().position(|relation| relation.name == name)?)
    }

    /// Each relation that it reads, with the column in which it finds the tenant.
    pub(crate) fn reads(&self) -> impl Iterator<Item = (Output, Option<usize>)> {
        self.inputs.iter().flat_map(|(input, from)| from.iter().map(|&output| (output, self.tenant_column(input.0))))
    }
}

impl View {
    /// The column that names its tenants, if it has one.
    pub fn tenant_column(&self) -> Option<usize> {
        self.audience.tenant_column()
    }

    pub(crate) fn reads(&self) -> impl Iterator<Item = (Output, Option<usize>)> {
        let column = self.tenant_column();
        self.from.iter().map(move |&output| (output, column))
    }
}

impl Audience {
    /// The column by which tenants see the rows, if they do.
    pub fn tenant_column(self) -> Option<usize> {
        if let Audience::Tenant { column } = self { Some(column) } else { None }
    }
}

/// By program, the columns in which its readers find tenants. The first reader of a relation decides.
#[derive(Default)]
struct Wanted(BTreeMap<ProgramId, Preserved>);

impl Wanted {
    fn add(&mut self, reads: impl Iterator<Item = (Output, Option<usize>)>) {
        for (Output { publisher, relation }, column) in reads {
            if let (Publisher::Program(id), Some(column)) = (publisher, column) {
                self.0.entry(id).or_default().entry(RelationId(relation)).or_insert(column);
            }
        }
    }
}

impl Network {
    pub(crate) fn with_tenant_columns(mut self) -> Network {
        self.add_tenant_columns(Prefilters::Preserve, |_| true);
        self.add_tenant_columns(Prefilters::MayDropButDomains, |program| program.tenant_columns.is_empty());
        if self.definition.has_all_tenant_columns {
            self.add_tenant_columns(Prefilters::MayDrop, |_| true);
        }
        self
    }

    /// Finds more columns for the programs that are open to that.
    fn add_tenant_columns(&mut self, prefilters: Prefilters, is_open: impl Fn(&Program) -> bool) {
        let open = BTreeSet::from_iter(self.programs.iter().filter(|(_, it)| is_open(it)).map(|(&id, _)| id));
        let extend = |program: &mut Program, more: Preserved, is_due: bool| {
            let known = Preserved::from_iter(more.into_iter().chain(program.tenant_columns.clone()));
            if (is_due || known != program.tenant_columns)
                && let Ok(columns) = tenant_columns(&program.plan, known, prefilters)
            {
                program.tenant_columns = columns;
            }
        };
        let mut wanted = Wanted::default();
        wanted.add(self.views.values().flat_map(View::reads));
        for (id, program) in self.programs.iter_mut().rev() {
            if let Some(more) = wanted.0.remove(id).filter(|_| open.contains(id)) {
                // The same columns may now lead to an input whose tenant only a prefilter drops.
                extend(program, more, prefilters == Prefilters::MayDrop);
            }
            wanted.add(program.reads());
        }
        for id in open {
            let offered = self.offered_columns(&self.programs[&id]).collect();
            self.programs.entry(id).and_modify(|program| extend(program, offered, false));
        }
    }

    /// The columns of a program's inputs in which their publishers have tenants.
    fn offered_columns(&self, program: &Program) -> impl Iterator<Item = (RelationId, usize)> {
        let inputs = program.inputs.iter().flat_map(|(input, from)| from.iter().map(move |output| (*input, output)));
        inputs.filter_map(|(input, output)| Some((input, self.tenant_column(*output)?)))
    }

    pub(crate) fn tenant_column(&self, Output { publisher, relation }: Output) -> Option<usize> {
        if let Publisher::Program(id) = publisher { self.programs[&id].tenant_column(relation) } else { None }
    }

    /// Whether a view has a gap for all where a program that it reads has one for a single tenant.
    pub fn widens_gaps(&self, view: &View) -> bool {
        view.reads().any(|(output, column)| GapScope::of(self.tenant_column(output), column) == GapScope::All)
    }

    /// For each program that lacks any rows while some have gaps of single tenants: whose rows, and a program that is the reason.
    pub fn behind_tenants(&self, has_gaps: impl Fn(ProgramId) -> bool) -> BTreeMap<ProgramId, (GapScope, ProgramId)> {
        let mut behind = BTreeMap::new();
        for (&id, program) in &self.programs {
            let own = has_gaps(id).then_some((GapScope::Tenant, id));
            behind.extend(own.max(self.widest_gap(&behind, program.reads())).map(|gap| (id, gap)));
        }
        behind
    }

    fn widest_gap(
        &self,
        behind: &BTreeMap<ProgramId, (GapScope, ProgramId)>,
        reads: impl Iterator<Item = (Output, Option<usize>)>,
    ) -> Option<(GapScope, ProgramId)> {
        let gap = |(output, column): (Output, _)| {
            let Publisher::Program(read) = output.publisher else { return None };
            let &(scope, reason) = behind.get(&read)?;
            let scope = if scope == GapScope::All { scope } else { GapScope::of(self.tenant_column(output), column) };
            (scope != GapScope::Nobody).then_some((scope, reason))
        };
        reads.filter_map(gap).max()
    }

    /// The names of the views that lack a tenant's rows, while it has gaps in some programs.
    pub fn views_behind_a_tenant(&self, has_gap: impl Fn(ProgramId) -> bool) -> BTreeSet<&str> {
        let behind = self.behind_tenants(has_gap);
        let views = self.views.values().filter(|view| self.widest_gap(&behind, view.reads()).is_some());
        views.map(|view| &*view.name).collect()
    }

    /// Whether some view that depends on a program goes on for the other tenants, while one has a gap there.
    pub fn goes_on_without_a_tenant(&self, program: ProgramId) -> bool {
        let behind = self.behind_tenants(|id| id == program);
        self.views.values().any(|view| matches!(self.widest_gap(&behind, view.reads()), Some((GapScope::Tenant, _))))
    }

    /// A note for each program in which one tenant's facts can stop other tenants, with the rule to change. Programs that share the rule share the note.
    pub fn notes_on_tenants(&self) -> Vec<String> {
        let (mut notes, mut described) = (BTreeMap::<String, Vec<&str>>::new(), BTreeMap::new());
        for (id, mixing) in self.mixing_programs() {
            let (program, rule) = (&self.programs[&id], std::ptr::from_ref(mixing.rule()));
            let note = described.entry(rule).or_insert_with(|| self.describe(program, mixing));
            notes.entry(note.clone()).or_default().push(&program.name);
        }
        let note = |(why, names): (String, Vec<&str>)| {
            let (noun, verb) = if names.len() == 1 { ("program", "does") } else { ("programs", "do") };
            format!("note: the {noun} `{}` {verb} not keep tenants apart{why}", names.join("`, `"))
        };
        notes.into_iter().map(note).collect()
    }

    /// The programs behind tenants' views that do not keep them apart, or do so only in part.
    pub(crate) fn mixing_programs(&self) -> BTreeMap<ProgramId, Mixing<'_>> {
        let (mut wanted, mut read) = (Wanted::default(), BTreeSet::new());
        let views = || self.views.values().filter(|view| matches!(view.audience, Audience::Tenant { .. }));
        wanted.add(views().flat_map(View::reads));
        read.extend(
            self.views
                .values()
                .filter(|view| view.audience.admits(false))
                .flat_map(|view| &view.from)
                .map(|output| output.publisher),
        );
        let mut mixing_programs = BTreeMap::new();
        for (&id, program) in self.programs.iter().rev().filter(|_| views().next().is_some()) {
            wanted.add(program.reads());
            if !read.contains(&Publisher::Program(id)) {
                continue;
            }
            read.extend(program.reads().map(|(output, _)| output.publisher));
            let known = Vec::from_iter(self.offered_columns(program).chain(wanted.0.remove(&id).unwrap_or_default()));
            let plan = &*program.plan;
            let find = |prefilters| tenant_columns(plan, known.clone(), prefilters);
            let found = find(Prefilters::Preserve).or_else(|mixing| {
                find(Prefilters::MayDrop).and_then(|it| (it == program.tenant_columns).then_some(it).ok_or(mixing))
            });
            let mixing = found.map_or_else(Some, |columns| {
                let any_rule =
                    plan.strata.iter().flat_map(|it| &it.rules).find(|it| it.origin.is_some() && columns.is_empty());
                first_without_tenant(plan, &program.tenant_columns, |_| true).or(any_rule.map(Mixing::Lacks))
            });
            mixing_programs.extend(mixing.map(|mixing| (id, mixing)));
        }
        mixing_programs
    }

    /// Where the rule to change is written.
    pub(crate) fn place_of(&self, program: &Program, mixing: Mixing) -> Option<Place> {
        places(&self.definition.rules_of(&program.name)).ok()?.remove(mixing.rule().origin.as_ref()?)
    }

    fn describe(&self, program: &Program, mixing: Mixing) -> String {
        let help = mixing.help(&program.plan);
        let place = self.place_of(program, mixing);
        let place = place.map(|it| format!("\n --> {}:{}\n  | {}", it.file, it.line, it.text)).unwrap_or_default();
        format!("{place}\n  = help: {help}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Definition;

    /// `second` reads `first`, and a view shows each tenant its rows of `second`.
    fn network(first: &str, second: &str) -> Network {
        let text = "sources.s.schema = 's.dl'
            programs.first = { rules = 'first.dl', inputs.i = 's.i', inputs.c = 's.c' }
            programs.second = { rules = 'second.dl', inputs.i = 'first.o', inputs.c = 's.c' }
            views.v = { from = 'second.o', tenant_column = 't' }";
        let schema = ".decl i(t: symbol, x: number) .decl c(x: number)";
        let [first, second] = [first, second]
            .map(|rules| format!("{schema} .decl o(t: symbol, x: number) .input i, c .output o\n{rules}"));
        Network::check(&Definition::new(text, [("s.dl", schema), ("first.dl", &first), ("second.dl", &second)]))
            .unwrap()
    }

    const COPY: &str = "o(t, x) :- i(t, x).";

    fn scope_at_second(network: &Network) -> Option<GapScope> {
        network.behind_tenants(|id| id == ProgramId(0)).get(&ProgramId(1)).map(|gap| gap.0)
    }

    #[test]
    fn joins_negations_aggregates_arithmetic_and_common_rows_keep_tenants_apart() {
        for rules in [
            "o(t, x) :- i(t, x), c(x), !i(t, x + 1).",
            "o(t, x) :- i(t, x), i(t, y), x + y < now().",
            "o(t, x * a) :- i(t, x), c(a).",
            "o(t, n) :- c(a), i(t, x), a < x, n = range(0, a).",
            "o(t, n) :- i(t, x), n = count : { j = range(0, x), j band 1 = 0 }.",
            "o(t, n) :- i(t, y), x = y + 1, n = sum a * x : { c(a) }.",
            "o(t, n) :- o(t, x), n = min a : { c(a), a > x }. o(t, x) :- i(t, x).",
            "o(t, x + y) :- o(t, x), i(t, y), x < 9. o(t, 0) :- i(t, _).",
            "o(t, n * 2) :- i(t, _), n = sum x * x : { i(t, x), !c(x) }.",
            "o(t, n) :- i(t, y), n = count : { i(t, x), x < y }. o(t, a) <= o(t, b) :- b <= a.",
        ] {
            let network = network(rules, rules);
            assert_eq!(
                (network.notes_on_tenants(), scope_at_second(&network)),
                (vec![], Some(GapScope::Tenant)),
                "{rules}"
            );
            assert!(network.goes_on_without_a_tenant(ProgramId(0)));
        }
    }

    #[test]
    fn the_rule_that_mixes_tenants_is_named() {
        for rule in [
            "o(t, x) :- i(t, x), i(_, x + 1).",
            "o(t, x * a) :- i(t, x), i(_, a).",
            "o(t, n) :- i(_, a), i(t, x), a < x, n = range(0, a).",
            "o(t, n) :- i(t, _), i(_, x), n = count : { j = range(0, x) }.",
            "o(t, x) :- i(t, x), !i(\"admin\", x).",
            "o(t, n) :- i(t, _), n = count : { i(_, _) }.",
            "o(cat(t, \"s\"), x) :- i(t, x).",
            "o(\"admin\", x) :- c(x).",
        ] {
            let network = network(COPY, &format!("{COPY}\n{rule}"));
            let named =
                format!("note: the program `second` does not keep tenants apart\n --> second.dl:3\n  | {rule}\n");
            let notes = network.notes_on_tenants();
            assert!(notes.iter().any(|note| note.starts_with(&named)), "{notes:?}");
            assert!(network.programs.values().all(|program| program.tenant_columns.is_empty()));
        }
    }

    #[test]
    fn a_recursion_without_a_tenant_is_named_and_the_other_rules_stay_apart() {
        let network =
            network(".decl r(x: number) r(x) :- c(x).\nr(x + 1) :- r(x), c(x).\no(t, x) :- i(t, x), r(x).", COPY);
        let [note] = &network.notes_on_tenants()[..] else { panic!("one note") };
        assert!(note.contains("`first`") && note.contains("first.dl:3"), "{note}");
        assert_eq!(scope_at_second(&network), Some(GapScope::Tenant));
    }
}
