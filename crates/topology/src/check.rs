//! From a definition to a network: compiles the rules, resolves every name, and orders the programs.
//!
//! Each distinct list of files is compiled once, and its programs share the plan.
//! Until the end, a [`ProgramId`] here is an index in the manifest.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Deref,
    sync::Arc,
};

use cutwater_datalog::{Diagnostic, Diagnostics, File};
use cutwater_plan::{Column, Plan, Relation, RelationId, clock};
use cutwater_rows::Type;

use crate::{
    Audience, Definition, Network, Output, PackedPlan, Program, ProgramId, Publisher, Source, SourceId, View, ViewId,
    Views,
    capacity::{self, MAX_COMPILED_BYTES},
    defaults,
    errors::{Errors, suggest},
    explained::Leak,
    manifest::{Manifest, ProgramEntry, SourceEntry, Text, ViewEntry},
    order::order,
    wiring::{Match, Offers},
};

impl Network {
    /// Checks a definition that may have been stored, and gives all its errors at once.
    pub fn check(definition: &Definition) -> Result<Network, Diagnostics> {
        Network::check_as(definition, false)
    }

    /// An `explain` that could show others' rows is refused in a new network. A stored one must open, so there it has no effect.
    /// Only a new one is held to the limits of [`capacity`], and to the present meaning of its rules.
    pub(crate) fn check_as(definition: &Definition, is_new: bool) -> Result<Network, Diagnostics> {
        let file = definition.network_file();
        let mut report = Errors::new(&file);
        let Manifest { sources, programs, views: view_entries, quotas } = Manifest::parse(&file.text, &mut report);

        let Compiled { schemas, plans } = Compiled::new(definition, (&sources, &programs), is_new, &mut report)?;

        let resolve = |(entry, schema): (_, Option<_>)| Some(resolve_source(entry, schema?, &mut report));
        let resolved = Vec::from_iter(sources.iter().zip(schemas).map(resolve));

        let mut offers = Offers::new(is_new);
        for (id, (entry, source)) in sources.iter().zip(&resolved).enumerate() {
            offers.add_source(&entry.name, SourceId(id), source.as_ref(), &mut report);
        }
        for (id, (program, plan)) in programs.iter().zip(&plans).enumerate() {
            offers.add_program(&program.name, ProgramId(id), plan.as_deref().map(Deref::deref), &mut report);
        }
        let wired: Vec<Wired> = (programs.iter().zip(&plans).enumerate())
            .map(|(id, (program, plan))| {
                wire(ProgramId(id), program, plan.as_deref().map(Deref::deref), &offers, &mut report)
            })
            .collect();
        let views: Vec<View> = view_entries.iter().filter_map(|view| publish(view, &offers, &mut report)).collect();
        let order = order_programs(&programs, &wired, &mut report);
        report.finish()?;

        let sound = "files that do not compile were reported";
        let sources = resolved.iter().map(|source| source.clone().expect(sound));
        let programs =
            programs.iter().zip(plans.iter().cloned()).zip(wired).map(|((program, plan), Wired { inputs, .. })| {
                let (name, workers, memory) = (program.name.to_string(), program.workers, program.memory);
                Program {
                    name,
                    plan: plan.expect(sound),
                    inputs,
                    sources: Vec::new(),
                    workers,
                    memory,
                    tenant_turn: program.tenant_turn,
                    tenant_columns: BTreeMap::new(),
                }
            });
        let definition = Arc::new(definition.clone());
        let mut network =
            Network { quotas, definition, ..assemble(sources.collect(), programs.collect(), views, &order) }
                .with_tenant_columns();
        let mut report = Errors::new(&file);
        let has_explain = view_entries.iter().any(|entry| entry.explain);
        let given =
            network.upstream(network.views.values().filter(|view| has_explain && view.tenant_column().is_some()));
        for name in view_entries.iter().filter(|entry| entry.explain).map(|entry| &entry.name) {
            let id = network.view_named(name.get_ref()).expect("a view of the network");
            match network
                .check_explained(name.get_ref())
                .and_then(|()| network.check_owners(&network.views[&id], &given))
            {
                Ok(()) => {}
                Err(_) if !is_new => network.views.get_mut(&id).expect("a listed view").is_explained = false,
                Err(Leak { reason, help }) => {
                    report.error(name.span(), format!("`{name}` cannot have `explain = true`: {reason}"), help);
                }
            }
        }
        network.release_plans();
        report.finish().map(|()| network)
    }
}

/// What the files of each source and program compile to; nothing where there are errors.
struct Compiled {
    schemas: Vec<Option<Arc<[Relation]>>>,
    plans: Vec<Option<Arc<PackedPlan>>>,
}

impl Compiled {
    /// It reports the errors of the files, and fails as soon as a new network is too large.
    fn new(
        definition: &Definition,
        (sources, programs): (&[SourceEntry], &[ProgramEntry]),
        is_new: bool,
        report: &mut Errors,
    ) -> Result<Compiled, Diagnostics> {
        let mut total = 0;
        let mut hold = |bytes: usize, name: &Text| {
            total += bytes;
            if !is_new || total <= MAX_COMPILED_BYTES {
                return Ok(());
            }
            let message = format!("with `{name}`, the network compiles to more than {} MiB", MAX_COMPILED_BYTES >> 20);
            let help = "put rows in a source, or let programs list the same files, which then count once";
            Err(Diagnostics::from(Diagnostic::new(&definition.network_file(), name.span(), message).with_help(help)))
        };
        let (mut schemas, mut known) = (Vec::new(), BTreeMap::new());
        for SourceEntry { name, schema: paths, .. } in sources {
            let compiler = if is_new { cutwater_datalog::new_schema } else { cutwater_datalog::schema };
            let schema =
                known.entry(paths).or_insert_with(|| compile(definition, paths, compiler, report).map(Arc::from));
            hold(schema.as_deref().map_or(0, capacity::schema_bytes), name)?;
            schemas.push(schema.clone());
        }
        let (mut plans, mut known) = (Vec::new(), BTreeMap::new());
        for ProgramEntry { name, rules: paths, .. } in programs {
            if !known.contains_key(paths) {
                let compiler = if is_new { cutwater_datalog::compile_new } else { cutwater_datalog::earlier::compile };
                let plan = compile(definition, paths, compiler, report);
                hold(plan.as_ref().map_or(0, capacity::plan_bytes), name)?;
                known.insert(paths, plan.map(|plan| Arc::new(PackedPlan::new(plan))));
            }
            plans.push(known[paths].clone());
        }
        Ok(Compiled { schemas, plans })
    }
}

/// What a list of files compiles to, unless there are errors.
fn compile<T>(
    definition: &Definition,
    paths: &[Text],
    compiler: fn(&[File]) -> Result<T, Diagnostics>,
    report: &mut Errors,
) -> Option<T> {
    let mut files = Vec::new();
    for path in paths {
        match definition.file(path.get_ref()) {
            Ok(file) => files.push(file),
            Err(reason) => {
                let help = "a path is relative to the network file";
                report.error(path.span(), format!("cannot read `{path}`: {reason}"), help);
            }
        }
    }
    let whole = !files.is_empty() && files.len() == paths.len();
    whole.then(|| compiler(&files))?.map_err(|errors| report.add(errors)).ok()
}

/// A source's relations, and what gives the index of a name among them, or reports that there is none.
pub(crate) type Schema<'s> = (&'s [Relation], &'s dyn Fn(&Text, &mut Errors) -> Option<usize>);

fn resolve_source(entry: &SourceEntry, relations: Arc<[Relation]>, report: &mut Errors) -> Source {
    let indexes = BTreeMap::from_iter(relations.iter().map(|it| &*it.name).zip(0..));
    let find = |name: &Text, report: &mut Errors| {
        let index = indexes.get(name.get_ref().as_str()).copied();
        index.or_else(|| report.find(name, (&entry.name, "relation"), relations.iter().map(|it| &*it.name)))
    };
    let (name, keys) = (entry.name.to_string(), resolve_keys(entry, (&relations, &find), report));
    let defaults = defaults::resolve(entry, (&relations, &find), &keys, report);
    let (is_alone, expect_every) = (entry.alone, entry.expect_every);
    let is_open_to_tenants = entry.tenant_column.is_some();
    let source =
        Source { name, relations, keys, defaults, is_alone, is_open_to_tenants, expect_every, ..Source::default() };
    entry.tenant_column.iter().for_each(|column| check_tenant_column(column, &source, report));
    source.with_table_digest()
}

/// One tenant's write must be unable to replace another's row, or to keep it waiting.
fn check_tenant_column(column: &Text, source: &Source, report: &mut Errors) {
    if source.is_alone {
        let help = "each of their writes would take a cut, and delay the others'; give them a source of their own";
        report.error(column.span(), "a source that tenants write cannot be `alone`", help);
    }
    for (index, Relation { name, columns, json_columns, .. }) in source.schema() {
        let is_first =
            columns.first().is_some_and(|first| first.name == *column.get_ref() && first.kind == Type::Symbol);
        if !is_first || json_columns.contains(&0) || source.required_columns(index) == 0 {
            let help = format!(
                "in a source that tenants write, every relation begins with `{column}: symbol`, without a default"
            );
            report.error(column.span(), format!("`{name}` does not begin with the tenant"), help);
        } else if source.keys.get(&index).is_some_and(|key| !key.contains(&0)) {
            let help = "add it, or one tenant's insert would replace another's row";
            report.error(column.span(), format!("the key of `{name}` lacks `{column}`"), help);
        }
    }
}

/// A source's keys, by the indexes of relations and columns.
fn resolve_keys(source: &SourceEntry, (relations, find): Schema, report: &mut Errors) -> BTreeMap<usize, Vec<usize>> {
    let resolve = |(name, columns): &(Text, Vec<Text>)| {
        let relation = find(name, report)?;
        let choices = || relations[relation].columns.iter().map(|column| &*column.name);
        let key: BTreeSet<_> =
            columns.iter().filter_map(|column| report.find(column, (name, "column"), choices())).collect();
        Some((relation, Vec::from_iter(key)))
    };
    source.keys.iter().filter_map(resolve).collect()
}

/// The inputs of one program.
#[derive(Default)]
struct Wired<'a> {
    inputs: Vec<(RelationId, Vec<Output>)>,
    /// Each program that it reads, and a pattern that says so.
    reads: BTreeMap<usize, &'a Text>,
}

impl<'a> Wired<'a> {
    fn note_reads(&mut self, found: &[Match<'a>]) {
        for found in found {
            if let Publisher::Program(ProgramId(read)) = found.output.publisher {
                self.reads.entry(read).or_insert(found.pattern);
            }
        }
    }
}

fn wire<'a>(
    id: ProgramId,
    program: &'a ProgramEntry,
    plan: Option<&Plan>,
    offers: &Offers<'a>,
    report: &mut Errors,
) -> Wired<'a> {
    let mut wired = Wired::default();
    let inputs = || plan.into_iter().flat_map(Plan::inputs);
    let mut unwired = BTreeMap::from_iter(inputs().map(|(id, input)| (&input.name, (id, input))));
    for (name, patterns) in &program.inputs {
        let found = offers.resolve(patterns, Some(Publisher::Program(id)), report);
        wired.note_reads(&found);
        let Some(plan) = plan else { continue };
        match unwired.remove(name.get_ref()) {
            Some((id, input)) => wired.inputs.push((id, offers.unite(&found, &input.name, &input.columns, report))),
            None if report.is_full() => {}
            None => {
                let choices = suggest(name.get_ref(), plan.inputs().map(|(_, input)| input.name.as_str()));
                let help = format!("only its `.input` relations can be fed; {choices}");
                report.error(name.span(), format!("`{}` has no input `{name}`", program.name), help);
            }
        }
    }
    let offered = offers.resolve(&program.by_name, Some(Publisher::Program(id)), report);
    let mut by_name = BTreeMap::<_, Vec<_>>::new();
    offered.iter().for_each(|&found| by_name.entry(found.relation).or_default().push(found));
    for (id, input) in inputs() {
        let found = by_name.remove(&*input.name).unwrap_or_default();
        if input.name == clock::NAME {
            wired.inputs.push((id, vec![Output::CLOCK]));
        } else if !unwired.contains_key(&input.name) {
            continue;
        } else if !found.is_empty() {
            wired.note_reads(&found);
            wired.inputs.push((id, offers.unite(&found, &input.name, &input.columns, report)));
        } else if let Some(pattern) = program.by_name.first() {
            // What a publisher with errors offers is not known.
            if !report.is_full() && offers.are_all_known() {
                let hint = suggest(&input.name, offered.iter().map(|found| found.relation));
                report.error(
                    pattern.span(),
                    format!("nothing here is called `{}`, as an input of `{}` is", input.name, program.name),
                    hint,
                );
            }
        } else {
            let message = format!("nothing feeds the input `{}` of `{}`", input.name, program.name);
            report.error(program.name.span(), message, format!("add `inputs.{} = [\"SOURCE.RELATION\"]`", input.name));
        }
    }
    wired.inputs.sort();
    wired
}

/// A view, unless an error leaves its columns unknown.
fn publish<'a>(view: &'a ViewEntry, offers: &Offers<'a>, report: &mut Errors) -> Option<View> {
    let found = offers.resolve(&view.from, None, report);
    // Sources gain a column one by one, and the view has it once they all have.
    let columns =
        found.iter().map(|it| it.columns.len()).min().map(|width| &found[0].columns[..width.max(found[0].required)])?;
    let from = offers.unite(&found, view.name.get_ref(), columns, report);
    let audience = audience(view, columns, report)?;
    let (name, is_explained) = (view.name.to_string(), view.explain);
    Some(View { name, columns: columns.to_vec(), from, audience, is_explained, sources: Vec::new() })
}

fn audience(view: &ViewEntry, columns: &[Column], report: &mut Errors) -> Option<Audience> {
    let Some(wanted) = &view.tenant_column else {
        return Some(if view.public { Audience::Public } else { Audience::Operator });
    };
    let name = &view.name;
    let (message, help) = match columns.iter().position(|column| column.name == *wanted.get_ref()) {
        _ if view.public => (
            format!("`{name}` is public, and has a `tenant_column`"),
            "keep `public` to show every tenant every row, or `tenant_column` to show each its own".to_owned(),
        ),
        Some(column) if columns[column].kind == Type::Symbol => return Some(Audience::Tenant { column }),
        Some(_) => (
            format!("the column `{wanted}` of `{name}` holds numbers"),
            "a tenant's name is a symbol: derive a column with `to_string`".to_owned(),
        ),
        None => (
            format!("`{name}` has no column `{wanted}`"),
            suggest(wanted.get_ref(), columns.iter().map(|column| column.name.as_str())),
        ),
    };
    report.error(wanted.span(), message, help);
    None
}

/// The manifest's indexes of the programs, each after those that it reads.
fn order_programs(programs: &[ProgramEntry], wired: &[Wired], report: &mut Errors) -> Vec<usize> {
    let reads: Vec<BTreeSet<usize>> = wired.iter().map(|wired| wired.reads.keys().copied().collect()).collect();
    order(&reads).unwrap_or_else(|cycles| {
        for mut cycle in cycles {
            cycle.push(cycle[0]);
            let names: Vec<&str> = cycle.iter().map(|&program| programs[program].name.get_ref().as_str()).collect();
            let message =
                format!("programs form a cycle: `{}` reads `{}`", names[0], names[1..].join("`, which reads `"));
            let help = "recursion stays within a program: give one program all the rules that depend on one another";
            report.error(wired[cycle[0]].reads[&cycle[1]].span(), message, help);
        }
        Vec::new()
    })
}

/// Numbers the programs in `order`, and traces each program and view back to its sources.
fn assemble(sources: Vec<Source>, programs: Vec<Program>, mut views: Vec<View>, order: &[usize]) -> Network {
    let mut ids = vec![ProgramId(0); order.len()];
    for (id, &index) in order.iter().enumerate() {
        ids[index] = ProgramId(id);
    }
    let renumber = |outputs: &mut Vec<Output>| {
        for output in outputs.iter_mut() {
            if let Publisher::Program(id) = &mut output.publisher {
                *id = ids[id.0];
            }
        }
        outputs.sort();
    };
    let mut numbered: Vec<_> = ids.iter().zip(programs).collect();
    numbered.sort_by_key(|(id, _)| **id);
    let mut programs = Vec::with_capacity(numbered.len());
    for (_, mut program) in numbered {
        for (_, outputs) in program.inputs.iter_mut() {
            renumber(outputs);
        }
        program.sources = sources_behind(program.inputs.iter().flat_map(|(_, outputs)| outputs), &programs);
        programs.push(program);
    }
    for view in &mut views {
        renumber(&mut view.from);
        view.sources = sources_behind(view.from.iter(), &programs);
    }
    let (programs, views) = ((0..).map(ProgramId).zip(programs).collect(), (0..).map(ViewId).zip(views).collect());
    Network { sources, programs, views: Views { listed: views, ..Views::default() }, ..Network::default() }
}

fn sources_behind<'a>(outputs: impl Iterator<Item = &'a Output>, programs: &[Program]) -> Vec<SourceId> {
    let mut sources = BTreeSet::new();
    for output in outputs {
        match output.publisher {
            Publisher::Source(source) => sources.extend([source]),
            Publisher::Program(program) => sources.extend(&programs[program.0].sources),
            Publisher::Cuts | Publisher::Registry => {}
        }
    }
    sources.into_iter().collect()
}
