//! `cutwater why`: the derivation of a row, or what keeps it from being derived, as a tree with the rules' text.
//!
//! A row that several steps use is drawn once. A branch that gets too deep for a terminal goes on as a tree of its own.

use std::{
    collections::VecDeque,
    io,
    io::{BufWriter, Write},
};

use anstyle::{AnsiColor, Style};
use anyhow::{Result, anyhow, ensure};
use cutwater_api::Subject;
use cutwater_client::{Explanation, Row, Step, StepKind};
use cutwater_protocol::examine::{self, Question};

use super::{
    access::Access,
    notation::{NO_WILDCARD, parse_pattern, show_meta, show_stamp, show_text, show_value},
    print_json,
};
use crate::archive;

const NOTE: Style = Style::new().dimmed();
const FACT: Style = AnsiColor::Green.on_default();
const CAUSE: Style = AnsiColor::Red.on_default();
const MARK: Style = AnsiColor::Yellow.on_default();
/// How deep one tree gets.
const MAX_DEPTH: usize = 24;
/// How many of the rows that an aggregate is over are shown.
const SHOWN_ROWS: usize = 3;
/// How many nodes are drawn of why a row is absent, unless the user says, and how many causes are listed after them.
const NODES_OF_ABSENCE: usize = 60;
const LISTED_CAUSES: usize = 5;

/// Say why a row is in a query's answer, or is not, down to the facts and the transactions that wrote them
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  cutwater why exposed 'vm-1, db-7' --tenant acme\n  \
    cutwater why exposed '[\"vm-1\", \"db-7\"]' --at CURSOR    # for a row that the next diff deleted\n  \
    cutwater why exposed 'vm-1, _' --absent --tenant acme")]
pub struct Why {
    /// The query
    query: String,
    /// The row, as in `vm-1, 22`, `exposed(vm-1, 22)` or `["vm-1", 22]`
    #[arg(value_parser = parse_answer_row, allow_negative_numbers = true)]
    row: ParsedRow,
    /// Say why no row matches; `_`, or `null` in JSON, stands for any value
    #[arg(long)]
    absent: bool,
    /// Whose query it is [default: the operator's, or the token's tenant's]
    #[arg(long, short, value_name = "NAME", env = "CUTWATER_TENANT")]
    tenant: Option<String>,
    /// Explain it at this cursor, or with --archive also at this time [default: at the latest cut]
    #[arg(long, value_name = "CURSOR|TIME", allow_hyphen_values = true)]
    at: Option<String>,
    /// Ask this archive, and no cluster
    #[arg(long, value_name = "URL")]
    archive: Option<String>,
    /// Go on where an explanation was cut off: the row is of this relation, of the query or of a program
    #[arg(long, value_name = "[PROGRAM.]RELATION")]
    from: Option<String>,
    /// Cut the explanation off at about this many nodes [default: 10000, or 60 for a tree with --absent]
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    access: Access,
}

#[derive(Clone)]
struct ParsedRow(Row);

fn parse_answer_row(text: &str) -> Result<ParsedRow, &'static str> {
    let is_atom = text.split_once('(').is_some_and(|(name, _)| !name.contains([',', '"']));
    let row = match text.trim_start().starts_with('[') {
        true => serde_json::from_str(text).map_err(|_| "this is no JSON array")?,
        false if is_atom => parse_pattern(text)?.1,
        false => parse_pattern(&format!("({text})"))?.1,
    };
    Ok(ParsedRow(row))
}

impl Why {
    pub fn run(self) -> Result<()> {
        let (program, relation) = match self.from.as_deref().map(|from| from.split_once('.').ok_or(from)) {
            Some(Ok((program, relation))) => (Some(program.to_owned()), Some(relation.to_owned())),
            Some(Err(relation)) => (None, Some(relation.to_owned())),
            None => (None, None),
        };
        let (row, absent, cursor, tenant) = (self.row.0, self.absent, self.at, self.tenant);
        ensure!(absent || !row.iter().any(|value| value.is_null()), "without --absent, {NO_WILDCARD}");
        let limit = self.limit.or((absent && !self.json).then_some(NODES_OF_ABSENCE));
        let why = cutwater_client::Why { row, absent, cursor, tenant, relation, program, limit };
        let explanation = match &self.archive {
            Some(url) => archive::examine(url, why.cursor.as_deref(), None, question(self.query, &why)?)?,
            None => self.access.client(Subject::Operator)?.why(&self.query, &why)?,
        };
        if self.json {
            return print_json(&explanation);
        }
        let mut out = BufWriter::new(anstream::stdout());
        draw(&mut out, &explanation, if self.archive.is_some() { "the archive's backup" } else { "the retention" })?;
        Ok(out.flush()?)
    }
}

/// What a gateway would ask of an examiner.
fn question(query: String, why: &cutwater_client::Why) -> Result<Question> {
    Ok(Question::Why(examine::Why {
        tenant: archive::asker(why.tenant.as_deref())?.to_owned(),
        query,
        program: why.program.clone(),
        relation: why.relation.clone(),
        row: examine::pattern(&why.row, why.absent).map_err(|error| anyhow!(error))?,
        is_absent: why.absent,
        limit: why.limit.unwrap_or(examine::DEFAULT_NODES).max(1),
    }))
}

fn draw(out: &mut dyn Write, Explanation { cursor, cut_info, nodes }: &Explanation, horizon: &str) -> io::Result<()> {
    writeln!(out, "{NOTE}# at {}{NOTE:#}", show_stamp(cut_info))?;
    let mut drawing = Drawing { out, nodes, horizon, is_drawn: vec![false; nodes.len()], later: VecDeque::new() };
    drawing.branch(0, "", "")?;
    while let Some(root) = drawing.later.pop_front() {
        if !drawing.is_drawn[root] {
            writeln!(drawing.out)?;
            drawing.branch(root, "", "")?;
        }
    }
    let is_cause = |node: &&Step| {
        use StepKind::*;
        matches!(node.kind, Missing { .. } | BlockedBy { .. } | Outranked { .. } | FailedTest { .. })
    };
    for (place, cause) in nodes.iter().filter(is_cause).take(LISTED_CAUSES).enumerate() {
        writeln!(out, "{}  {}", if place == 0 { "\nthe likeliest causes:\n" } else { "" }, claim(cause, horizon))?;
    }
    if let Some(first) = nodes.iter().find(|node| matches!(node.kind, StepKind::Truncated { .. })) {
        let row = values(&first.row).replace('\'', r"'\''");
        let absent = if first.kind == (StepKind::Truncated { absent: true }) { "--absent " } else { "" };
        if !absent.is_empty() && !nodes.iter().any(|node| is_cause(&node)) {
            writeln!(out, "{NOTE}# the tree is cut off before any cause; give a higher --limit{NOTE:#}")?;
        }
        let flags = format!("{absent}--from {} --at {cursor}", name(first));
        writeln!(out, "{NOTE}# to go on from the first mark, ask for the row '{row}' with {flags}{NOTE:#}")?;
    }
    Ok(())
}

struct Drawing<'a> {
    out: &'a mut dyn Write,
    nodes: &'a [Step],
    /// What a fact was written before, if its transaction is not known.
    horizon: &'a str,
    is_drawn: Vec<bool>,
    /// The nodes that go on as trees of their own.
    later: VecDeque<usize>,
}

impl Drawing<'_> {
    /// Draws a node after `lead`, and all below it after `indent`.
    fn branch(&mut self, index: usize, lead: &str, indent: &str) -> io::Result<()> {
        let Drawing { out, nodes, horizon, is_drawn, later } = self;
        let (node, premises) = (&nodes[index], nodes[index].kind.premises());
        let atom = match node.kind {
            StepKind::Rule { .. } | StepKind::View { .. } => format!("{}({})", name(node), values(&node.row)),
            _ => claim(node, horizon),
        };
        write!(out, "{NOTE}{lead}{NOTE:#}")?;
        if !premises.is_empty() && is_drawn[index] {
            return writeln!(out, "{atom}  {NOTE}as above{NOTE:#}");
        }
        if !premises.is_empty() && indent.chars().count() >= 3 * MAX_DEPTH {
            later.push_back(index);
            return writeln!(out, "{atom}  {NOTE}see below{NOTE:#}");
        }
        is_drawn[index] = true;
        let inner = format!("{NOTE}{indent}{}", if premises.is_empty() { "   " } else { "│  " });
        let remark = match (node.partial, node.circular.is_empty()) {
            (true, _) if matches!(node.kind, StepKind::Missing { .. }) => {
                format!("  {MARK}not all deletions were searched{MARK:#}")
            }
            (true, _) => format!("  {MARK}and more{MARK:#}"),
            (false, false) => format!("  {NOTE}also needs a row above{NOTE:#}"),
            (false, true) => String::new(),
        };
        writeln!(out, "{}{remark}", claim(node, horizon))?;
        match &node.kind {
            StepKind::Rule { file, line, text, .. } => writeln!(out, "{inner}{}{NOTE:#}", quote(file, *line, text))?,
            StepKind::Aggregate { rows, .. } if !rows.is_empty() => {
                let shown = rows.iter().take(SHOWN_ROWS).map(|row| format!("{}({})", name(node), values(row)));
                let more = (rows.len() > SHOWN_ROWS).then(|| "…".to_owned());
                writeln!(out, "{inner}over {}{NOTE:#}", Vec::from_iter(shown.chain(more)).join(", "))?;
            }
            _ => {}
        }
        for (place, &premise) in premises.iter().enumerate() {
            let (lead, below) = if place + 1 == premises.len() { ("└─ ", "   ") } else { ("├─ ", "│  ") };
            self.branch(premise, &format!("{indent}{lead}"), &format!("{indent}{below}"))?;
        }
        Ok(())
    }
}

/// What a node says, in one line.
fn claim(node: &Step, horizon: &str) -> String {
    let atom = format!("{}({})", name(node), values(&node.row));
    let transaction = |source, position, cut: &Option<u64>, time: &Option<String>| {
        let when = cut.zip(time.as_ref()).map(|(cut, time)| format!(", cut {cut}, {time}")).unwrap_or_default();
        format!("{source}:{position}{when}{}", show_meta(node.meta.as_ref()))
    };
    match &node.kind {
        StepKind::Rule { subsumed: false, .. } => atom,
        StepKind::Rule { .. } => format!("{atom}  {MARK}since subsumed by a better row{MARK:#}"),
        StepKind::Time => format!("now() = {}  {NOTE}the time of the cut{NOTE:#}", node.row[0]),
        StepKind::View { .. } => format!("{atom}  {NOTE}a view{NOTE:#}"),
        StepKind::Fact { source, position: Some(position), cut, time } => {
            format!("{FACT}{atom}{FACT:#}  {NOTE}written at {}{NOTE:#}", transaction(source, position, cut, time))
        }
        StepKind::Fact { .. } => format!("{FACT}{atom}{FACT:#}  {NOTE}written before {horizon}{NOTE:#}"),
        StepKind::Absent { .. } => format!("no {atom}"),
        StepKind::NoOther { .. } => format!("no other {atom}"),
        StepKind::Aggregate { text, value, .. } => format!("{} = {}", show_value(value), show_text(text)),
        StepKind::FailedRule { file, line, text, .. } => format!("{NOTE}{}{NOTE:#}", quote(file, *line, text)),
        StepKind::Missing { source, position: Some(position), cut, time } => {
            format!(
                "{CAUSE}missing {atom}{CAUSE:#}  {NOTE}deleted at {}{NOTE:#}",
                transaction(source, position, cut, time)
            )
        }
        StepKind::Missing { .. } => format!("{CAUSE}missing {atom}{CAUSE:#}"),
        StepKind::FailedTest { text, values } if values.is_empty() => {
            format!("{CAUSE}failed {}{CAUSE:#}", show_text(text))
        }
        StepKind::FailedTest { text, values: sides } => {
            format!("{CAUSE}failed {}{CAUSE:#}  {NOTE}with {}{NOTE:#}", show_text(text), values(sides))
        }
        StepKind::BlockedBy { .. } => format!("{CAUSE}blocked by {atom}{CAUSE:#}"),
        StepKind::Outranked { text, value, .. } => {
            let of = text.as_deref().map_or(atom, |text| show_text(text).to_string());
            format!("{CAUSE}outranked by {}{CAUSE:#}  {NOTE}in {of}{NOTE:#}", show_value(value))
        }
        StepKind::Truncated { absent } => {
            format!("{}{atom}  {MARK}cut off here{MARK:#}", if *absent { "wanted " } else { "" })
        }
    }
}

fn quote(file: &Option<String>, line: usize, text: &str) -> String {
    format!("{}:{line}  {}", file.as_deref().unwrap_or("query"), show_text(text))
}

/// The relation, after its program or source if it has one.
fn name(node: &Step) -> String {
    let owner = node.kind.source().or(node.program.as_deref());
    owner.map_or(node.relation.clone(), |owner| format!("{owner}.{}", node.relation))
}

fn values(row: &Row) -> String {
    Vec::from_iter(row.iter().map(|value| if value.is_null() { "_".to_owned() } else { show_value(value) })).join(", ")
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_row_is_read_in_each_of_its_notations() {
        for text in ["vm-1, 22", "exposed(vm-1, 22)", "(vm-1, 22)", r#"["vm-1", 22]"#, r#""vm-1",22"#] {
            assert_eq!(parse_answer_row(text).unwrap().0, [json!("vm-1"), json!(22)], "{text}");
        }
        assert_eq!(parse_answer_row(r#""f(x)""#).unwrap().0, [json!("f(x)")]);
    }
}
