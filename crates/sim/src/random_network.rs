//! The network that a seed picks: its graph, its rules and its views.
//!
//! Every relation has the same three columns, so any rules fit any inputs. Programs and queries read two relations, `l`
//! and `r`, and most rules set one against the other: a cut in which one of them is late shows as a wrong row.

use std::{collections::BTreeSet, fmt::Write};

use cutwater_topology::{ByteSize, Definition};
use fastrand::Rng;

use crate::{
    columns::widen,
    failures::{self, Failures},
};

/// What each source and each program offers.
pub(crate) const RELATIONS: [&str; 2] = ["e", "f"];
/// What each program reads.
pub(crate) const INPUTS: [&str; 2] = ["l", "r"];
pub(crate) const COLUMNS: &str = "(tenant: symbol, a: symbol, b: symbol)";
/// With feeds, this one of each source's [`RELATIONS`] has a key: all its columns but the last.
pub(crate) const KEYED: usize = 1;
pub(crate) const KEY: [usize; 2] = [0, 1];

/// The work that one query may do in one cut: far more than an honest one needs, and yet cheap to use up.
const WORK: u64 = 20_000;
/// The same with long symbols, when a row costs some 600 units whenever it is fetched, searched for or sent.
const WORK_WITH_TEXTS: u64 = 200_000;
/// Then added to the first of the [`RULES`], this takes seven tenths of that from scratch, and the rows up to a quarter.
const BALLAST: &str = r#"OUT("", "", "") :- n = range(0, 70000), n * n < 0."#;

/// Ways to derive `OUT` from `LEFT` and `RIGHT`.
const RULES: [&str; 8] = [
    "OUT(t, a, b) :- LEFT(t, a, b).",
    "OUT(t, a, b) :- LEFT(t, a, b) ; RIGHT(t, b, a).",
    "OUT(t, a, b) :- LEFT(t, a, b), !RIGHT(t, a, b).",
    "OUT(t, a, b) :- LEFT(t, a, b), !RIGHT(t, b, _) ; RIGHT(t, a, b), !LEFT(t, a, b).",
    "OUT(t, a, c) :- LEFT(t, a, b), RIGHT(t, b, c).",
    "OUT(t, a, b) :- LEFT(t, a, b). OUT(t, a, c) :- OUT(t, a, b), RIGHT(t, b, c).",
    "OUT(t, a, to_string(n)) :- LEFT(t, a, _), n = count : { RIGHT(t, _, _) }.",
    "OUT(t, a, to_string(n)) :- LEFT(t, a, _), n = max strlen(b) : { RIGHT(t, a, b) }.",
];

/// Added to a query, this puts all tenants' rows under one name.
const MIXING: &str = r#"OUT("", a, b) :- LEFT(_, a, b)."#;

/// Added to a query, this never ends once a certain row is there.
const RUNAWAY: &str = r#".decl n(x: number) n(0) :- LEFT(_, "0", "1"). n(x + 1) :- n(x). OUT("", "", "") :- n(-1)."#;
/// What that comes to for the oracle: a row that no event has, so that every event from then on is wrong.
const RUNAWAY_MEANING: &str = r#"OUT("", "", "") :- LEFT(_, "0", "1")."#;

/// A relation of a source or of a program: the index of that among both, sources first, and one of [`RELATIONS`].
pub(crate) type Offer = (usize, usize);

#[derive(Clone, Default)]
pub(crate) struct RandomNetwork {
    pub(crate) sources: usize,
    /// Whether the last of those has yet to be added, or has been removed.
    pub(crate) lacks_last_source: bool,
    /// Whether the sources declare their relations in the other order.
    pub(crate) is_schema_reversed: bool,
    /// Whether an operator applies revisions.
    pub(crate) is_revised: bool,
    /// Whether those may add columns, and how many they have.
    pub(crate) gains_columns: bool,
    pub(crate) added: usize,
    /// Whether sets of log servers come and go, and logs move between them. It needs hosts.
    pub(crate) scales_logs: bool,
    /// Whether log servers restart during the long absence of a mate.
    pub(crate) has_absences: bool,
    /// Whether programs write images, however small they are, and empty nodes fetch from others.
    pub(crate) has_images: bool,
    /// How many relays each copy has, though the network is too small to be given any.
    pub(crate) relays: usize,
    /// Whether it runs on hosts that come and go.
    pub(crate) has_hosts: bool,
    /// Whether writers do as feeds do: they use keys, clear relations, and send transactions in parts.
    pub(crate) has_feeds: bool,
    /// Whether transactions have `meta` and `alone`, and the first source is `alone` as a whole.
    pub(crate) has_causes: bool,
    /// Whether all subscribers are of one tenant.
    pub(crate) has_one_tenant: bool,
    pub(crate) failures: Failures,
    /// Whether those are failures of single tenants.
    pub(crate) has_tenant_gaps: bool,
    /// Each tenant's quota `history`, if that is so small that its diffs reach it.
    pub(crate) history: Option<u64>,
    /// Whether its writers use a long symbol, which its quota of work has to allow for.
    pub(crate) has_long_symbols: bool,
    /// Each reads only sources and earlier programs.
    pub(crate) programs: Vec<Program>,
    pub(crate) views: Vec<View>,
}

#[derive(Clone)]
pub(crate) struct Program {
    pub(crate) workers: u32,
    pub(crate) rules: String,
    /// For each of [`INPUTS`], the relations of which it is the union; or nothing, for a program of facts.
    pub(crate) inputs: Vec<Vec<Offer>>,
    /// Whether it has [`failures::RUNAWAY`] besides its rules, or in every other place [`failures::ENDLESS_LOOP`].
    pub(crate) runs_away: bool,
}

#[derive(Clone)]
pub(crate) struct View {
    pub(crate) from: Vec<Offer>,
    /// If not, each tenant sees its own rows.
    pub(crate) public: bool,
}

/// Rules over two views, for a tenant or the operator.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Query {
    pub(crate) tenant: &'static str,
    pub(crate) views: [usize; 2],
    pub(crate) runaway: bool,
    /// How many of their added columns it reads.
    pub(crate) added: usize,
    rule: usize,
    has_ballast: bool,
    mixes: bool,
}

impl RandomNetwork {
    pub(crate) fn new(rng: &mut Rng) -> RandomNetwork {
        let sources = rng.usize(1..=3);
        let programs: Vec<_> = (0..rng.usize(0..=4)).map(|index| Program::new(rng, sources + index)).collect();
        let view = |_| View { from: union(rng, sources + programs.len()), public: rng.u8(..4) == 0 };
        RandomNetwork { sources, views: (0..3).map(view).collect(), programs, ..RandomNetwork::default() }
    }

    /// One in which at least one program can fail.
    pub(crate) fn with_failures(rng: &mut Rng) -> RandomNetwork {
        let mut spec = RandomNetwork::new(rng);
        spec.failures = if rng.u8(..4) == 0 { Failures::Erratic } else { Failures::Runaways };
        spec.programs.iter_mut().for_each(|program| program.runs_away = !program.inputs.is_empty() && rng.bool());
        if spec.programs.iter().any(|program| program.runs_away) { spec } else { RandomNetwork::with_failures(rng) }
    }

    /// One of any kind that has erratic failures, with copies that are starved instead.
    pub(crate) fn starved(rng: &mut Rng) -> RandomNetwork {
        let kinds = [Self::with_failures, Self::with_workers, Self::with_revisions, Self::with_hosts];
        let kind = kinds[rng.usize(..kinds.len())];
        let erratic = std::iter::repeat_with(|| kind(rng)).find(|spec| spec.failures == Failures::Erratic);
        RandomNetwork { failures: Failures::Starved, ..erratic.expect("they never end") }
    }

    /// A network of any of the other kinds, in which some programs have workers.
    pub(crate) fn with_workers(rng: &mut Rng) -> RandomNetwork {
        let mut spec = match rng.u8(..6) {
            0 | 1 => RandomNetwork::with_failures(rng),
            kind => RandomNetwork { has_feeds: kind == 2, ..RandomNetwork::new(rng) },
        };
        spec.programs.iter_mut().for_each(|program| program.workers = rng.u32(1..=4));
        if spec.programs.iter().any(|program| program.workers > 1) { spec } else { RandomNetwork::with_workers(rng) }
    }

    pub(crate) fn query(&self, rng: &mut Rng, tenant: &'static str) -> Query {
        let views = [(); 2].map(|()| rng.usize(..self.views.len()));
        let (runaway, rule) = (rng.u8(..16) == 0, rng.usize(..RULES.len()));
        Query { tenant, views, runaway, added: 0, rule, has_ballast: self.has_long_symbols && rule == 0, mixes: false }
    }

    /// The sources on which a query depends.
    pub(crate) fn sources_of(&self, query: &Query) -> Vec<usize> {
        let producers = self.producers_of(query.views_read().iter().flat_map(|&view| &self.views[view].from));
        producers.into_iter().filter(|&producer| producer < self.sources).collect()
    }

    /// The programs on which some queries depend.
    pub(crate) fn programs_of(&self, queries: &[Query]) -> BTreeSet<usize> {
        self.programs_behind(queries.iter().flat_map(Query::views_read).flat_map(|&view| &self.views[view].from))
    }

    /// The programs on which a program depends.
    pub(crate) fn programs_before(&self, program: usize) -> BTreeSet<usize> {
        self.programs_behind(self.programs[program].inputs.iter().flatten())
    }

    pub(crate) fn programs_behind<'a>(&'a self, offers: impl Iterator<Item = &'a Offer>) -> BTreeSet<usize> {
        self.producers_of(offers).into_iter().filter_map(|producer| producer.checked_sub(self.sources)).collect()
    }

    /// The sources and programs of some relations, and all that those depend on.
    fn producers_of<'a>(&'a self, offers: impl Iterator<Item = &'a Offer>) -> BTreeSet<usize> {
        let (mut open, mut producers) = (Vec::from_iter(offers), BTreeSet::new());
        while let Some(&(producer, _)) = open.pop() {
            producers.insert(producer);
            if let Some(program) = producer.checked_sub(self.sources) {
                open.extend(self.programs[program].inputs.iter().flatten());
            }
        }
        producers
    }

    /// The network file.
    pub(crate) fn manifest(&self) -> String {
        let name = |&(producer, relation): &Offer| match producer.checked_sub(self.sources) {
            Some(program) => format!("p{program}.{}", RELATIONS[relation]),
            None => format!("s{producer}.{}", RELATIONS[relation]),
        };
        let names = |offers: &[Offer]| format!("{:?}", Vec::from_iter(offers.iter().map(name)));
        let keys = if self.has_feeds { "\nkeys.f = ['tenant', 'a']" } else { "" }.to_owned() + &self.defaults();
        let sources = 0..self.sources - usize::from(self.lacks_last_source);
        let mut lines = Vec::from_iter(sources.map(|index| format!("[sources.s{index}]\nschema = 'source.dl'{keys}")));
        for (index, program) in self.programs.iter().enumerate() {
            lines.push(format!("[programs.p{index}]\nrules = 'p{index}.dl'\nworkers = {}", program.workers));
            if program.runs_away {
                lines.push(format!("memory = '{}'", ByteSize(failures::MEMORY)));
            }
            lines.extend(
                INPUTS.iter().zip(&program.inputs).map(|(input, from)| format!("inputs.{input} = {}", names(from))),
            );
        }
        for (index, view) in self.views.iter().enumerate() {
            let audience = if view.public { "public = true" } else { "tenant_column = 'tenant'" };
            lines.push(format!("[views.v{index}]\nfrom = {}\n{audience}", names(&view.from)));
        }
        let work = if self.has_long_symbols { WORK_WITH_TEXTS } else { WORK };
        lines.push(format!("[quotas.default]\nwork = {work}"));
        lines.extend(self.history.map(|bytes| format!("history = '{}'", ByteSize(bytes))));
        lines.join("\n")
    }

    pub(crate) fn definition(&self) -> Definition {
        let mut schema = RELATIONS.map(|it| widen(&format!(".decl {it}{COLUMNS}\n"), it, self.added, ""));
        schema.rotate_left(usize::from(self.is_schema_reversed));
        let paths = Vec::from_iter((0..self.programs.len()).map(|index| format!("p{index}.dl")));
        let runaway = |index: usize| [failures::ENDLESS_LOOP, failures::RUNAWAY][(self.sources + index) % 2];
        let text = |(index, it): (usize, &Program)| {
            let rules = match self.has_tenant_gaps {
                true => self.rules_of(it) + &self.rules_for_tenant_gaps(index),
                false => it.rules.clone() + if it.runs_away { runaway(index) } else { "" },
            };
            self.widened(it, rules) + &self.rule_for_columns(it)
        };
        let texts = Vec::from_iter(self.programs.iter().enumerate().map(text));
        let rules = paths.iter().zip(&texts).map(|(path, text)| (&**path, &**text));
        Definition::new(&self.manifest(), rules.chain([("source.dl", &*schema.concat())]))
    }
}

impl Program {
    pub(crate) fn new(rng: &mut Rng, earlier: usize) -> Program {
        let mut rules = RELATIONS.map(|output| format!(".decl {output}{COLUMNS} .output {output}\n")).concat();
        if rng.u8(..20) == 0 {
            return Program {
                workers: 1,
                rules: rules + r#"e("ada", "0", "1"). f("bob", "1", "0")."#,
                inputs: Vec::new(),
                runs_away: false,
            };
        }
        for (input, output) in INPUTS.into_iter().zip(RELATIONS) {
            let mut sides = INPUTS;
            rng.shuffle(&mut sides);
            let rule = instantiate(RULES[rng.usize(..RULES.len())], output, sides);
            writeln!(rules, ".decl {input}{COLUMNS} .input {input}\n{rule}").expect("a string takes any text");
        }
        Program { rules, workers: 1, inputs: INPUTS.map(|_| union(rng, earlier)).into(), runs_away: false }
    }
}

impl Query {
    /// The same, over so many added columns.
    pub(crate) fn with_added(self, added: usize) -> Query {
        Query { added, ..self }
    }

    /// The same rules, for another tenant.
    pub(crate) fn of(&self, tenant: &'static str) -> Query {
        Query { tenant, ..self.clone() }
    }

    /// The same, with a rule that mixes tenants.
    pub(crate) fn mixing(self) -> Query {
        Query { mixes: true, ..self }
    }

    /// Whether its rules do, given views that have tenants.
    pub(crate) fn keeps_tenants_apart(&self) -> bool {
        !self.runaway && !self.has_ballast && !self.mixes
    }

    /// Its text, which tells whose it is.
    pub(crate) fn text(&self) -> String {
        self.text_with(RUNAWAY, if self.has_ballast { BALLAST } else { "" })
    }

    /// The same, for the reference evaluator, which has no budget.
    pub(crate) fn meaning(&self) -> String {
        self.text_with(RUNAWAY_MEANING, "")
    }

    fn text_with(&self, runaway: &str, ballast: &str) -> String {
        let [left, right] = self.views.map(|view| format!("v{view}"));
        let own = RULES[self.rule].to_owned() + if self.mixes { MIXING } else { "" };
        let rules = [own.as_str(), ballast, if self.runaway { runaway } else { "" }].join("\n");
        let rule = instantiate(&self.widened(rules), "answer", [&left, &right]);
        format!("// of <{}>\n.decl answer{COLUMNS} .output answer\n{rule}", self.tenant)
    }

    /// The views that its text names.
    pub(crate) fn views_read(&self) -> &[usize] {
        &self.views[..if RULES[self.rule].contains("RIGHT") { 2 } else { 1 }]
    }
}

fn instantiate(rules: &str, output: &str, [left, right]: [&str; 2]) -> String {
    rules.replace("OUT", output).replace("LEFT", left).replace("RIGHT", right)
}

/// One or two relations of the first so many producers, and more often of the later ones, which makes long paths.
pub(crate) fn union(rng: &mut Rng, producers: usize) -> Vec<Offer> {
    let count = if rng.u8(..3) == 0 { 2 } else { 1 };
    let offer = |_| (rng.usize(..producers).max(rng.usize(..producers)), rng.usize(..RELATIONS.len()));
    let mut offers: Vec<_> = (0..count).map(offer).collect();
    offers.dedup();
    offers
}
