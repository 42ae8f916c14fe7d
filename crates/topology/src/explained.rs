//! What a view with `explain = true` opens to tenants, and whether it may.
//!
//! An examiner gives a tenant's programs only the rows that have its name in each input's tenant column, and the inputs that have no
//! such column whole. So an explanation is a function of those rows alone. This checks that they are enough for it to be true, and
//! that the tenant may read them: a source's relation without a tenant column must be in a public view, and one that has
//! several must be in a view by the one that is read.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_datalog::provenance::Rules;
use cutwater_plan::{
    Relation, Rule,
    tenancy::{Mixing, first_without_tenant},
};

use crate::{Audience, Network, Output, ProgramId, Publisher, View};

/// All that some views depend on.
#[derive(Debug, Default)]
pub struct Upstream {
    /// The names of the programs' relations, inner ones too.
    pub relations: BTreeMap<ProgramId, BTreeSet<String>>,
    /// Each relation of a stream, with the column in which a reader finds the tenant.
    pub(crate) reads: BTreeSet<(Output, Option<usize>)>,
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
        let mut parsed = BTreeMap::new();
        for (&id, program) in self.programs.iter().rev() {
            let outputs = upstream.reads.iter().filter(|(output, _)| output.publisher == Publisher::Program(id));
            let outputs = Vec::from_iter(outputs.map(|(output, _)| &*program.plan.relations[output.relation].name));
            if outputs.is_empty() {
                continue;
            }
            let parse = || Rules::of_program(self.definition.rules_of(&program.name));
            // Rules that are no longer accepted explain nothing.
            let Ok(rules) = parsed.entry(std::sync::Arc::as_ptr(&program.plan)).or_insert_with(parse) else { continue };
            let names = BTreeSet::from_iter(rules.dependencies(outputs).map(|relation| relation.name.clone()));
            for (input, from) in program.inputs.iter().filter(|it| names.contains(&program.plan.relations[it.0.0].name))
            {
                upstream.reads.extend(from.iter().map(|&output| (output, program.tenant_column(input.0))));
            }
            upstream.relations.insert(id, names);
        }
        upstream
    }

    pub(crate) fn check_explained(&self, name: &str) -> Result<(), Leak> {
        let view = &self.views[&self.view_named(name).expect("a view of the network")];
        if view.tenant_column().is_none() {
            let help = "what lies behind a public view may be anybody's, and the operator sees all in any case";
            return Err(Leak { reason: "it has no `tenant_column`".to_owned(), help: help.to_owned() });
        }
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
        for &(output, read) in &upstream.reads {
            let Some((owner, Relation { name, columns, .. })) = self.relation_of(output) else { continue };
            let offered = match output.publisher {
                Publisher::Source(_) if read.is_none() && self.shows_whole(output, None) => continue,
                Publisher::Source(_) if read.is_none() => {
                    let reason = format!("`{owner}.{name}` is read without a tenant, so all its rows could show");
                    let help = "join it on a column for the tenant in every rule; or if it holds no secret, give it a view with `public = true`";
                    return Err(Leak { reason, help: help.to_owned() });
                }
                Publisher::Source(id) if self.sources[id.0].is_open_to_tenants => Some(0),
                Publisher::Source(_) => read,
                _ => self.tenant_column(output),
            };
            if let Some(column) = offered.or(read).filter(|_| offered != read) {
                let reason = format!(
                    "`{owner}.{name}` is not kept apart by its column `{}` on the way here",
                    columns[column].name
                );
                let help = format!(
                    "in each rule that reads or derives `{name}`, have one variable there and as the head's tenant"
                );
                return Err(Leak { reason, help });
            }
        }
        Ok(())
    }

    /// Refuses a view behind which a tenant would see rows that may be another's: those of a source's relation that tenants get by
    /// several columns, unless a view shows it those rows whole. `given` is what lies behind all the tenants' views.
    pub(crate) fn check_owners(&self, view: &View, given: &Upstream) -> Result<(), Leak> {
        for (output, read) in self.upstream([view]).reads {
            let (Publisher::Source(id), Some(read)) = (output.publisher, read) else { continue };
            let mut columns = given.reads.iter().filter(|it| it.0 == output).filter_map(|it| it.1);
            let is_own = self.sources[id.0].is_open_to_tenants || self.shows_whole(output, Some(read));
            let Some(other) = columns.find(|&column| column != read && !is_own) else { continue };
            let (source, Relation { name, columns, .. }) = self.relation_of(output).expect("a source's relation");
            let (other, read) = (&columns[other].name, &columns[read].name);
            return Err(Leak {
                reason: format!(
                    "`{source}.{name}` is kept apart by `{read}` on the way here, and by `{other}` for another view"
                ),
                help: format!(
                    "if the tenant in `{read}` may see the whole row, add a view of it with `tenant_column = \"{read}\"`"
                ),
            });
        }
        Ok(())
    }

    /// Whether some view shows all columns of a relation to everyone, or to the tenant in a column.
    pub(crate) fn shows_whole(&self, output: Output, tenant_column: Option<usize>) -> bool {
        let width = self.relation_of(output).map(|(_, relation)| relation.columns.len());
        let mut whole =
            self.views.values().filter(|view| view.from.contains(&output) && Some(view.columns.len()) == width);
        whole.any(|view| {
            view.audience == Audience::Public || tenant_column.is_some() && view.tenant_column() == tenant_column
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
        let definition = Definition::new(&text, [("s.dl", schema), ("p.dl", &rules)]);
        let (network, stored) = (Network::check_new(&definition), Network::check(&definition).unwrap());
        let is_explained = |name| stored.view_named(name).is_none_or(|id| stored.views[&id].is_explained);
        assert_eq!(is_explained("v") && (!more.contains("explain") || is_explained("w")), network.is_ok());
        network.map(|network| network.notes_on_tenants()).map_err(|errors| errors.0[0].message.clone())
    }

    const PUBLIC: &str = "views.w = { from = 's.c', public = true }";

    #[test]
    fn a_view_is_opened_if_all_behind_it_is_one_tenants_or_public() {
        assert_eq!(check("o(t, n) :- i(t, x), !j(t, x), n = count : { k(t, _) }.", ""), Ok(vec![]));
        assert_eq!(check("o(t, x) :- i(t, low), c(x), low <= x.", PUBLIC), Ok(vec![]));
        assert_eq!(check(".decl port(p: number) port(22). o(t, p) :- i(t, low), port(p), low <= p.", ""), Ok(vec![]));
    }

    #[test]
    fn looking_for_faults_mixes_no_tenants() {
        for rule in [
            "o(t, n) :- i(t, x), n = count : { y = range(0, x), !j(t, range(0, 5) / y) }.",
            "o(t, n) :- i(t, x), n = count : { c(y), !j(t, range(0, 5) / x + y) }.",
            "o(t, n) :- i(t, _), n = count : { c(y), !j(t, range(0, 5) / y) }.",
            "o(t, y) :- i(t, _), c(y), !j(t, range(0, 5) / y).",
            "o(t, x) :- i(t, x). o(t, y) :- o(t, x), j(t, y), !k(t, range(0, 5) / y), x < y.",
            "o(t, x) :- i(t, x). o(t, y) :- o(t, x), j(t, y), x < coalesce(sum a : { k(t, b), a = sum z : j(t, z), a > b }, 0).",
        ] {
            assert_eq!(check(rule, PUBLIC), Ok(vec![]), "{rule}");
        }
    }

    #[test]
    fn no_row_is_explained_to_one_tenant_that_the_views_give_only_to_another() {
        let schema = ".decl e(owner: symbol, peer: symbol)";
        let rules = format!("{schema} .input e .decl o(t: symbol) .output o o(t) :- e(_, t).");
        let text = "sources.s.schema = 's.dl'
            programs.p = { rules = 'p.dl', inputs = ['s.*'] }
            views.v = { from = 'p.o', tenant_column = 't', explain = true }
            views.owned = { from = 's.e', tenant_column = 'owner' }";
        for (more, is_open) in [("", false), ("\nviews.peered = { from = 's.e', tenant_column = 'peer' }", true)] {
            let definition = Definition::new(&format!("{text}{more}"), [("s.dl", schema), ("p.dl", &rules)]);
            assert_eq!(Network::check_new(&definition).is_ok(), is_open);
            let stored = Network::check(&definition).unwrap();
            assert_eq!(stored.views[&stored.view_named("v").unwrap()].is_explained, is_open);
        }
    }

    #[test]
    fn a_view_is_not_opened_if_another_tenants_rows_could_show() {
        for (rules, more, reason) in [
            ("o(t, x) :- i(t, x), i(_, x + 1).", "", "`p` does not keep tenants apart, at p.dl:2"),
            ("o(t, n) :- i(t, _), n = count : { i(_, _) }.", "", "`p` does not keep tenants apart"),
            (".decl r(x: number) r(x) :- c(x). r(x + 1) :- r(x), c(x). o(t, x) :- i(t, x), r(x).", PUBLIC, "apart"),
            ("o(t, x) :- i(t, x), c(x).", "", "`s.c` is read without a tenant"),
            ("o(t, x) :- i(t, x), !c(x).", "views.w = { from = 's.c' }", "`s.c` is read without"),
            ("o(t, x) :- i(t, x), k(t, _), !k(_, x).", PUBLIC, "`s.k` is read without"),
            ("o(t, x) :- i(t, low), k(_, x), low <= x.", PUBLIC, "`s.k` is read without"),
            ("o(t, n) :- i(t, low), n = count : { c(x), low < x }.", "", "`s.c` is read without a tenant"),
            (".decl m(x: number) m(x / 9) :- k(_, x). o(t, x) :- i(t, x), m(x).", "", "`s.k` is read without"),
            ("o(t, x) :- i(t, x).", "views.w = { from = 's.c', public = true, explain = true }", "no `tenant_column`"),
        ] {
            let error = check(rules, more).unwrap_err();
            assert!(error.contains("cannot have `explain = true`") && error.contains(reason), "{rules}: {error}");
        }
    }
}
