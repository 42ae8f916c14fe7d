//! The network file as it is written: tables, keys and strings, each with its place.
//!
//! The TOML is walked by hand, as a derived reader would stop at the first wrong key. Whatever is malformed is reported
//! and left out, and names are not resolved yet.

use std::{collections::BTreeMap, time::Duration};

use cutwater_plan::Constant;
use toml::{
    Spanned,
    de::{DeTable, DeValue},
};

use crate::{
    ByteSize, Quota, QuotaTable, Quotas,
    errors::{Errors, suggest},
};

/// A name becomes part of a folder's name, and those are limited.
const MAX_NAME_BYTES: usize = 128;
/// Every reader of a program has a link to each of its workers.
const MAX_WORKERS: u32 = 64;
/// The `memory` of a program that names none.
const DEFAULT_MEMORY: u64 = 4 << 30;
/// Of a longer file only the first syntax error is reported, as the parser would keep one for each byte.
const RECOVERED_BYTES: usize = 1 << 20;

/// A key or a string of the network file.
pub type Text = Spanned<String>;

/// The entries of a network file, each kind in the order of their names.
#[derive(Default)]
pub struct Manifest {
    pub sources: Vec<SourceEntry>,
    pub programs: Vec<ProgramEntry>,
    pub views: Vec<ViewEntry>,
    pub quotas: QuotaTable,
}

/// `[sources.NAME]`
pub struct SourceEntry {
    pub name: Text,
    pub schema: Vec<Text>,
    /// The name of each relation that has a key, and those of the key's columns.
    pub keys: Vec<(Text, Vec<Text>)>,
    /// By the name of each relation that has any.
    pub defaults: Vec<(Text, Vec<DefaultEntry>)>,
    pub alone: bool,
    pub tenant_column: Option<Text>,
    /// In milliseconds.
    pub expect_every: Option<u64>,
}

/// `defaults.RELATION.COLUMN = VALUE`
pub struct DefaultEntry {
    pub column: Text,
    pub value: Spanned<Constant>,
}

/// `[programs.NAME]`
pub struct ProgramEntry {
    pub name: Text,
    pub rules: Vec<Text>,
    /// The name of each input, and its patterns.
    pub inputs: Vec<(Text, Vec<Text>)>,
    /// Any other input is fed by the relations of its own name that these patterns match.
    pub by_name: Vec<Text>,
    // More than one lets a program outgrow a machine. Off, as each is a process that its readers follow at every cut.
    // Use them when a copy does not fit one host, or its storms need more cores. See journal/workers-in-parts.md.
    pub workers: u32,
    pub memory: u64,
    pub tenant_turn: Option<Duration>,
}

/// `[views.NAME]`
pub struct ViewEntry {
    pub name: Text,
    pub from: Vec<Text>,
    pub tenant_column: Option<Text>,
    // Shows all rows to every tenant, from one shared copy; the gain was not measured for this switch alone. Off, so
    // that no row is shown unasked. Set it for views that hold no secret. See journal/public-views.md.
    pub public: bool,
    pub explain: bool,
}

impl Manifest {
    /// Reads as much as is well formed. After a syntax error that is nothing, since what follows it can't be trusted.
    pub fn parse(text: &str, report: &mut Errors) -> Manifest {
        let root = match DeTable::parse(text) {
            Ok(root) => root,
            Err(first) => {
                let errors =
                    if text.len() > RECOVERED_BYTES { vec![first] } else { DeTable::parse_recoverable(text).1 };
                for error in &errors {
                    report.error(
                        error.span().unwrap_or_default(),
                        error.message(),
                        "a network file is written in TOML",
                    );
                }
                return Manifest::default();
            }
        };
        let [sources, programs, views, quotas] =
            keys(root.into_inner(), ["sources", "programs", "views", "quotas"], report);
        Manifest {
            sources: entries(sources, report, SourceEntry::parse),
            programs: entries(programs, report, ProgramEntry::parse),
            views: entries(views, report, ViewEntry::parse),
            quotas: quota_table(quotas, report),
        }
    }

    /// The path of every file that it names.
    pub fn paths(&self) -> impl Iterator<Item = &str> {
        let schemas = self.sources.iter().flat_map(|source| &source.schema);
        schemas.chain(self.programs.iter().flat_map(|program| &program.rules)).map(|path| path.get_ref().as_str())
    }
}

type Value<'a> = Spanned<DeValue<'a>>;

impl SourceEntry {
    fn parse(name: Text, fields: DeTable, report: &mut Errors) -> SourceEntry {
        let [schema, keys, defaults, alone, expect_every, tenant_column] =
            keys(fields, ["schema", "keys", "defaults", "alone", "expect_every", "tenant_column"], report);
        let defaults = defaults.map(|defaults| DefaultEntry::parse_all(defaults, report)).unwrap_or_default();
        let expect_every = expect_every.and_then(|every| period(every, report));
        let alone = alone.and_then(|alone| boolean(alone, report)).unwrap_or(false);
        let keys = keys.and_then(|keys| table(keys, report)).unwrap_or_default().into_iter();
        let keys = keys.map(|(relation, columns)| (owned(relation), strings(columns, report))).collect();
        SourceEntry {
            keys,
            defaults,
            alone,
            expect_every,
            tenant_column: tenant_column.and_then(|column| string(column, report)),
            schema: required(schema, &name, "schema", "\"FILE.dl\"", report),
            name,
        }
    }
}

impl DefaultEntry {
    fn parse_all(defaults: Value, report: &mut Errors) -> Vec<(Text, Vec<DefaultEntry>)> {
        let help = "write `defaults.RELATION.COLUMN = VALUE`";
        let relations = table_or(defaults, help, report).into_iter().flatten();
        let of_relation = |(relation, columns)| {
            let columns = table_or(columns, help, report).into_iter().flatten();
            let entry = |(column, value)| Some(DefaultEntry { column: owned(column), value: constant(value, report)? });
            (owned(relation), columns.filter_map(entry).collect())
        };
        relations.map(of_relation).collect()
    }
}

impl ProgramEntry {
    fn parse(name: Text, fields: DeTable, report: &mut Errors) -> ProgramEntry {
        let [rules, inputs, workers, memory, tenant_turn] =
            keys(fields, ["rules", "inputs", "workers", "memory", "tenant_turn"], report);
        let mut named = Vec::new();
        let mut by_name = Vec::new();
        match inputs {
            Some(patterns) if !patterns.get_ref().is_table() => by_name = strings(patterns, report),
            inputs => {
                for (input, from) in inputs.and_then(|inputs| table(inputs, report)).unwrap_or_default() {
                    match &**input.get_ref() {
                        "*" => by_name = strings(from, report),
                        _ => named.push((owned(input), strings(from, report))),
                    }
                }
            }
        }
        ProgramEntry {
            inputs: named,
            by_name,
            rules: required(rules, &name, "rules", "\"FILE.dl\"", report),
            workers: workers.and_then(|workers| worker_count(workers, report)).unwrap_or(1),
            memory: memory.and_then(|memory| size(memory, report)).unwrap_or(DEFAULT_MEMORY),
            tenant_turn: tenant_turn.and_then(|turn| duration(turn, report)),
            name,
        }
    }
}

impl ViewEntry {
    fn parse(name: Text, fields: DeTable, report: &mut Errors) -> ViewEntry {
        let [from, tenant_column, public, explain] =
            keys(fields, ["from", "tenant_column", "public", "explain"], report);
        ViewEntry {
            from: required(from, &name, "from", "[\"PROGRAM.RELATION\"]", report),
            tenant_column: tenant_column.and_then(|column| string(column, report)),
            public: public.and_then(|public| boolean(public, report)).unwrap_or(false),
            explain: explain.and_then(|explain| boolean(explain, report)).unwrap_or(false),
            name,
        }
    }
}

/// `[quotas.default]` and `[quotas.TENANT]`. A tenant's name may be any text.
fn quota_table(section: Option<Value>, report: &mut Errors) -> QuotaTable {
    let tables = section.and_then(|section| table(section, report)).into_iter().flatten();
    let mut tables: BTreeMap<String, Value> = tables.map(|(name, fields)| (name.into_inner().into(), fields)).collect();
    let default = quotas(tables.remove("default"), Quotas::default(), report);
    let named = tables.into_iter().map(|(name, fields)| (name, quotas(Some(fields), default, report))).collect();
    QuotaTable { default, named }
}

/// The `inherited` quotas, with those that a table sets in their place.
fn quotas(fields: Option<Value>, mut inherited: Quotas, report: &mut Errors) -> Quotas {
    let fields = fields.and_then(|fields| table(fields, report)).unwrap_or_default();
    for (quota, value) in Quota::ALL.into_iter().zip(keys(fields, Quota::ALL.map(Quota::key), report)) {
        let read = if quota.is_size() { size } else { count };
        if let Some(limit) = value.and_then(|value| read(value, report)) {
            *inherited.field(quota) = limit;
        }
    }
    inherited
}

/// The tables within a section such as `[sources]`.
fn entries<T>(section: Option<Value>, report: &mut Errors, parse: fn(Text, DeTable, &mut Errors) -> T) -> Vec<T> {
    let mut named: Vec<_> = section.and_then(|section| table(section, report)).into_iter().flatten().collect();
    named.sort_by(|(a, _), (b, _)| a.cmp(b));
    let entry = |(name, fields)| {
        let name = owned(name);
        check_name(&name, report);
        table(fields, report).map(|fields| parse(name, fields, report))
    };
    named.into_iter().filter_map(entry).collect()
}

fn check_name(name: &Text, report: &mut Errors) {
    let text = name.get_ref();
    let well_formed = text.starts_with(|first: char| first.is_ascii_lowercase())
        && text.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'));
    if !well_formed || text.len() > MAX_NAME_BYTES {
        let help = format!("a name matches [a-z][a-z0-9_]* and has at most {MAX_NAME_BYTES} characters");
        report.error(name.span(), format!("`{text}` is not a valid name"), help);
    }
}

/// The value of each known key. Any other key is an error.
fn keys<'a, const N: usize>(table: DeTable<'a>, known: [&str; N], report: &mut Errors) -> [Option<Value<'a>>; N] {
    let mut values = [const { None }; N];
    for (key, value) in table {
        match known.iter().position(|known| known == key.get_ref()) {
            Some(index) => values[index] = Some(value),
            None => report.error(key.span(), format!("unknown key `{key}`"), suggest(key.get_ref(), known)),
        }
    }
    values
}

/// One or more strings, without which the entry means nothing.
fn required(value: Option<Value>, entry: &Text, key: &str, example: &str, report: &mut Errors) -> Vec<Text> {
    match value.filter(|value| value.get_ref().as_array().is_none_or(|items| !items.is_empty())) {
        Some(value) => strings(value, report),
        None => {
            report.error(entry.span(), format!("`{entry}` has no `{key}`"), format!("add `{key} = {example}`"));
            Vec::new()
        }
    }
}

/// An array of strings, or one string alone.
fn strings(value: Value, report: &mut Errors) -> Vec<Text> {
    let at = value.span();
    match value.into_inner() {
        DeValue::Array(items) => items.into_iter().filter_map(|item| string(item, report)).collect(),
        alone => string(Spanned::new(at, alone), report).into_iter().collect(),
    }
}

fn period(value: Value, report: &mut Errors) -> Option<u64> {
    let text = string(value, report)?;
    let milliseconds = || u64::try_from(humantime::parse_duration(text.get_ref()).ok()?.as_millis()).ok();
    let period =
        if text.get_ref() == "never" { Some(crate::Source::NEVER) } else { milliseconds().filter(|&it| it >= 1000) };
    if period.is_none() {
        let help = "write a second or more, such as \"30s\" or \"5m\", or \"never\"";
        report.error(text.span(), format!("`expect_every` cannot be `{text}`"), help);
    }
    period
}

fn string(value: Value, report: &mut Errors) -> Option<Text> {
    let text = value.get_ref().as_str().map(|text| Spanned::new(value.span(), text.to_owned()));
    text.or_else(|| mistyped(&value, "a string", "write it in double quotes", report))
}

fn constant(value: Value, report: &mut Errors) -> Option<Spanned<Constant>> {
    let help = "a symbol is written in double quotes, and a number is a signed integer of 64 bits";
    let constant = match value.get_ref() {
        DeValue::String(text) => Constant::Symbol(text.as_ref().into()),
        DeValue::Integer(integer) => {
            let number = i64::from_str_radix(integer.as_str(), integer.radix()).map(Constant::Number);
            number.map_err(|_| report.error(value.span(), format!("`{integer}` is out of range"), help)).ok()?
        }
        _ => return mistyped(&value, "a symbol or a number", help, report),
    };
    Some(Spanned::new(value.span(), constant))
}

fn boolean(value: Value, report: &mut Errors) -> Option<bool> {
    value.get_ref().as_bool().or_else(|| mistyped(&value, "a boolean", "write `true` or `false`", report))
}

fn count(value: Value, report: &mut Errors) -> Option<u64> {
    let help = "write a whole number, 0 or more, without quotes";
    let Some(integer) = value.get_ref().as_integer() else { return mistyped(&value, "a number", help, report) };
    let count = u64::from_str_radix(integer.as_str(), integer.radix());
    count.map_err(|_| report.error(value.span(), format!("`{integer}` is out of range"), help)).ok()
}

fn worker_count(value: Value, report: &mut Errors) -> Option<u32> {
    let at = value.span();
    let count = count(value, report)?;
    let allowed = u32::try_from(count).ok().filter(|count| (1..=MAX_WORKERS).contains(count));
    if allowed.is_none() {
        report.error(at, format!("a program cannot have {count} workers"), format!("it can have 1 to {MAX_WORKERS}"));
    }
    allowed
}

fn size(value: Value, report: &mut Errors) -> Option<u64> {
    let Some(text) = value.get_ref().as_str() else {
        return mistyped(&value, "a size", "write it in quotes, with a unit, as in \"256MiB\"", report);
    };
    let size = text.parse().map(|ByteSize(bytes)| bytes);
    size.map_err(|help| report.error(value.span(), format!("`{text}` is not a size"), help)).ok()
}

fn duration(value: Value, report: &mut Errors) -> Option<Duration> {
    let help = "write it in quotes, with a unit, as in \"30s\"";
    let Some(text) = value.get_ref().as_str() else { return mistyped(&value, "a duration", help, report) };
    humantime::parse_duration(text)
        .map_err(|_| report.error(value.span(), format!("`{text}` is not a duration"), help))
        .ok()
}

fn table<'a>(value: Value<'a>, report: &mut Errors) -> Option<DeTable<'a>> {
    table_or(value, "name each part, as in `[sources.NAME]`, `[quotas.default]` or `inputs.NAME = […]`", report)
}

fn table_or<'a>(value: Value<'a>, help: &str, report: &mut Errors) -> Option<DeTable<'a>> {
    let at = value.span();
    match value.into_inner() {
        DeValue::Table(table) => Some(table),
        other => mistyped(&Spanned::new(at, other), "a table", help, report),
    }
}

fn mistyped<T>(value: &Value, wanted: &str, help: &str, report: &mut Errors) -> Option<T> {
    report.error(value.span(), format!("expected {wanted}, not this {}", value.get_ref().type_str()), help);
    None
}

fn owned(key: Spanned<impl Into<String>>) -> Text {
    Spanned::new(key.span(), key.into_inner().into())
}
