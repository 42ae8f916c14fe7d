//! What a view with `explain = true` opens to tenants, and whether it may.
//!
//! An examiner gives a tenant's programs only the rows that have its name in each input's tenant column, and the inputs that have no
//! such column whole. So an explanation is a function of those rows alone. This checks that they are enough for it to be true, and
//! that nothing suggests that a *shared* relation, one without a tenant column, holds tenants' rows.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_datalog::provenance::Rules;
use cutwater_plan::{
    Column, Relation, Rule,
    tenancy::{Mixing, first_without_tenant},
};
use cutwater_rows::Type;

use crate::{Audience, Network, Output, ProgramId, Publisher, View};

/// All that some views depend on.
#[derive(Debug, Default)]
pub struct Upstream {
    /// The names of the programs' relations, inner ones too.
    pub relations: BTreeMap<ProgramId, BTreeSet<String>>,
    /// Each relation of a stream, with the column in which a reader finds the tenant.
    reads: BTreeSet<(Output, Option<usize>)>,
    /// The columns of those that some rule joins with the tenant, though it may not keep them apart.
    joined: BTreeMap<Output, usize>,
    /// The place of a rule that picks a tenant's share of a shared relation by a comparison.
    comparing_rule: Option<String>,
}

/// Why a view cannot be opened.
pub(crate) struct Leak {
    pub reason: String,
    pub help: String,
}

impl Network {
    /// By the rules as they are written, which is how they are explained.
    pub fn upstream<'v>(&self, views: impl IntoIterator<Item = &'v View>) -> Upstream {
        let mut upstream = Upstream { reads: views.into_iter().flat_map(View::reads).collect(), ..Upstream::default() };
        let public = self.views.values().filter(|view| view.audience == Audience::Public);
        let public = BTreeSet::from_iter(public.flat_map(|view| &view.from).chain([&Output::CLOCK]));
        let mut parsed = BTreeMap::new();
        for (&id, program) in self.programs.iter().rev() {
            let outputs = upstream.reads.iter().filter(|(output, _)| output.publisher == Publisher::Program(id));
            let outputs = Vec::from_iter(
                outputs.map(|&(output, column)| (&*program.plan.relations[output.relation].name, column)),
            );
            if outputs.is_empty() {
                continue;
            }
            let parse = || Rules::of_program(self.definition.rules_of(&program.name));
            // Rules that are no longer accepted explain nothing.
            let Ok(rules) = parsed.entry(std::sync::Arc::as_ptr(&program.plan)).or_insert_with(parse) else { continue };
            let names = BTreeSet::from_iter(
                rules.dependencies(outputs.iter().map(|it| it.0)).map(|relation| relation.name.clone()),
            );
            let joined = BTreeMap::from_iter(
                rules.columns_joined_with(outputs.iter().filter_map(|&(name, column)| Some((name, column?)))),
            );
            for (input, from) in program.inputs.iter().filter(|it| names.contains(&program.plan.relations[it.0.0].name))
            {
                upstream.reads.extend(from.iter().map(|&output| (output, program.tenant_column(input.0))));
                let column = joined.get(&*program.plan.relations[input.0].name);
                upstream.joined.extend(from.iter().filter_map(|&output| Some((output, *column?))));
            }
            let is_private = |name: &str| {
                let mut inputs =
                    program.inputs.iter().filter(|(input, _)| program.plan.relations[input.0].name == name);
                inputs.any(|(_, from)| !from.iter().all(|output| public.contains(output)))
            };
            let rule = rules.rule_that_compares_shared_rows(
                &names,
                |name| program.tenant_column_of(name).is_some(),
                is_private,
            );
            upstream.comparing_rule = upstream.comparing_rule.or(rule.map(|(file, line)| format!("{file}:{line}")));
            upstream.relations.insert(id, names);
        }
        upstream
    }

    pub(crate) fn check_explained(&self, name: &str) -> Result<(), Leak> {
        let view = &self.views[&self.view_named(name).expect("a view of the network")];
        let Some(column) = view.tenant_column() else {
            let help = "what lies behind a public view may be anybody's, and the operator sees all in any case";
            return Err(Leak { reason: "it has no `tenant_column`".to_owned(), help: help.to_owned() });
        };
        let (upstream, mixing) = (self.upstream([view]), self.mixing_programs());
        for (id, names) in upstream.relations.iter().rev() {
            let program = &self.programs[id];
            let is_behind = |rule: &Rule| rule.origin.as_ref().is_none_or(|origin| names.contains(&*origin.relation));
            let mixing = match mixing.get(id) {
                Some(Mixing::Lacks(_)) => first_without_tenant(&program.plan, &program.tenant_columns, is_behind),
                other => other.copied(),
            };
            let Some(mixing) = mixing else { continue };
            let place = self.place_of(program, mixing).map(|it| format!(", at {}:{}", it.file, it.line));
            let reason =
                format!("the program `{}` does not keep tenants apart{}", program.name, place.unwrap_or_default());
            return Err(Leak { reason, help: mixing.help(&program.plan) });
        }
        let all_reads =
            self.views.values().flat_map(View::reads).chain(self.programs.values().flat_map(|it| it.reads()));
        let owned = BTreeMap::from_iter(all_reads.filter_map(|(output, column)| Some((output, column?))));
        for &(output, read) in &upstream.reads {
            let Some((owner, relation)) = self.relation_of(output) else { continue };
            let is_named = |it: &Column| it.kind == Type::Symbol && it.name == view.columns[column].name;
            let suspected = || {
                owned
                    .get(&output)
                    .or(upstream.joined.get(&output))
                    .copied()
                    .or(relation.columns.iter().position(is_named))
            };
            let offered = match output.publisher {
                Publisher::Source(id) if self.sources[id.0].is_open_to_tenants => Some(0),
                Publisher::Source(_) => read.or_else(suspected),
                _ => self.tenant_column(output).or_else(|| suspected().filter(|_| read.is_none())),
            };
            if offered != read {
                let (name, column) = (&relation.name, &relation.columns[offered.or(read).expect("one differs")].name);
                let reason = format!("`{owner}.{name}` is not kept apart by its column `{column}` on the way here");
                let help = format!(
                    "in each rule that reads or derives `{name}`, have one variable there and as the head's tenant"
                );
                return Err(Leak { reason, help });
            }
        }
        upstream.comparing_rule.map_or(Ok(()), |place| {
            let reason = format!("the rule at {place} pairs a tenant's rows with shared ones by no common value, or compares them");
            let help = "the rows that it rejects would show; give that relation a column for the tenant, or a `public` view if it holds no secret";
            Err(Leak { reason, help: help.to_owned() })
        })
    }

    /// Says which relations of sources are shared behind the views with `explain`.
    pub(crate) fn note_on_shared_relations(&self) -> Option<String> {
        let upstream = self.upstream(self.views.values().filter(|view| view.is_explained));
        let shared = upstream
            .reads
            .iter()
            .filter(|(output, column)| column.is_none() && matches!(output.publisher, Publisher::Source(_)));
        let names = shared.filter_map(|&(output, _)| self.relation_of(output));
        let names = Vec::from_iter(names.map(|(owner, relation)| format!("`{owner}.{}`", relation.name))).join(", ");
        (!names.is_empty()).then(|| {
            format!(
                "note: through `explain = true`, a tenant can see the rows of {names} that have a value in common with its own\n  \
                = help: a relation without a column for the tenant is shared by all; give it one if its rows belong to tenants"
            )
        })
    }

    /// A relation of a source or a program, with that one's name.
    pub fn relation_of(&self, Output { publisher, relation }: Output) -> Option<(&str, &Relation)> {
        match publisher {
            Publisher::Source(id) => Some((&self.sources[id.0].name, &self.sources[id.0].relations[relation])),
            Publisher::Program(id) => Some((&self.programs[&id].name, &self.programs[&id].plan.relations[relation])),
            Publisher::Cuts | Publisher::Registry => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Definition;

    /// The notes on a network in which a view with `explain` shows `o`, or else its error.
    fn check(rules: &str, more: &str) -> Result<Vec<String>, String> {
        let text = format!(
            "sources.s.schema = 's.dl'
            programs.p = {{ rules = 'p.dl', inputs.i = 's.i', inputs.j = 's.j', inputs.k = 's.k', inputs.c = 's.c' }}
            views.v = {{ from = 'p.o', tenant_column = 't', explain = true }}
            {more}"
        );
        let schema = ".decl i, j(t: symbol, x: number) .decl k(owner: symbol, x: number) .decl c(x: number)";
        let rules = format!("{schema} .decl o(t: symbol, x: number) .input i, j, k, c .output o\n{rules}");
        let network = Network::check(&Definition::new(&text, [("s.dl", schema), ("p.dl", &rules)]));
        network.map(|network| network.notes_on_tenants()).map_err(|errors| errors.0[0].message.clone())
    }

    #[test]
    fn a_view_is_opened_if_all_behind_it_is_one_tenants_or_shared() {
        assert_eq!(check("o(t, n) :- i(t, x), !j(t, x), n = count : { k(t, _) }.", ""), Ok(vec![]));
        let public = "views.w = { from = 's.c', public = true }";
        assert!(check("o(t, x) :- i(t, low), c(x), low <= x.", public).is_ok());
        assert!(check(".decl port(p: number) port(22). o(t, p) :- i(t, low), port(p), low <= p.", "").is_ok());
        assert!(check("o(t, y) :- i(t, x), y = x + 1, k(u, y), u != t, strlen(u) < 9.", "").is_ok());
        let notes = check("o(t, x) :- i(t, x), !c(x).", "").unwrap();
        assert!(matches!(&notes[..], [note] if note.contains("a tenant can see the rows of `s.c` that")), "{notes:?}");
    }

    #[test]
    fn a_view_is_not_opened_if_another_tenants_rows_could_show() {
        for (rules, more, reason) in [
            ("o(t, x) :- i(t, x), i(_, x + 1).", "", "`p` does not keep tenants apart, at p.dl:2"),
            ("o(t, n) :- i(t, _), n = count : { i(_, _) }.", "", "`p` does not keep tenants apart"),
            (".decl r(x: number) r(x) :- c(x). r(x + 1) :- r(x), c(x). o(t, x) :- i(t, x), r(x).", "", "tenants apart"),
            ("o(t, x) :- i(t, x), k(t, _), !k(_, x).", "", "`s.k` is not kept apart by its column `owner`"),
            (
                ".decl m(u: symbol, x: number) m(u, x) :- k(u, x). o(t, x) :- i(t, x), k(u, _), u = t, !m(_, x).",
                "",
                "`s.k`",
            ),
            ("o(t, x) :- i(t, low), k(_, x), low <= x.", "", "the rule at p.dl:2 pairs"),
            ("o(t, x) :- i(t, x), j(t, low), k(u, x), low <= strlen(u).", "", "the rule at p.dl:2 pairs"),
            ("o(t, n) :- i(t, low), n = count : { c(x), low < x }.", "", "the rule at p.dl:2 pairs"),
            // Only its name, or another reader, shows that the column has tenants.
            ("o(t, x) :- i(t, x), !j(_, x).", "", "`s.j` is not kept apart by its column `t`"),
            ("o(t, x) :- i(t, x), !k(_, x).", "views.w = { from = 's.k', tenant_column = 'owner' }", "`s.k` is not"),
            ("o(t, x) :- i(t, x).", "views.w = { from = 's.c', public = true, explain = true }", "no `tenant_column`"),
        ] {
            let error = check(rules, more).unwrap_err();
            assert!(error.contains("cannot have `explain = true`") && error.contains(reason), "{rules}: {error}");
        }
    }
}
