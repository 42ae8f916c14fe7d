//! `cutwater profile`: where a program's memory and time go.

use std::{cmp::Reverse, io, io::Write, thread, time::Duration};

use anyhow::{Context, Result, ensure};
use cutwater_api::{
    Subject,
    programs::{Cost, Profile, RuleProfile},
};
use indicatif::{BinaryBytes, HumanCount};

use super::{access::Access, print_json, print_table};

/// How many relations are listed for a person, and how many rules.
const MAX_LINES: usize = 20;

/// Print a program's rows, memory and time, by relation and by rule
#[derive(clap::Args)]
pub struct ShowProfile {
    /// The program
    program: String,
    /// Count only the time and work of the next while [default: all since the program's copy started]
    #[arg(long = "for", value_name = "DURATION", value_parser = humantime::parse_duration)]
    interval: Option<Duration>,
    /// Print JSON, with every relation and rule
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    access: Access,
}

impl ShowProfile {
    pub fn run(self) -> Result<()> {
        let client = self.access.client(Subject::Operator)?;
        let mut profile = client.profile(&self.program)?;
        if let Some(interval) = self.interval {
            thread::sleep(interval);
            profile = since(&profile, client.profile(&self.program)?)?;
        }
        if self.json { print_json(&profile) } else { print(&profile) }
    }
}

/// The later profile, less the costs of the earlier.
fn since(earlier: &Profile, mut later: Profile) -> Result<Profile> {
    const RESTARTED: &str = "the program was restarted or changed meanwhile; try again";
    ensure!(earlier.nodes == later.nodes, RESTARTED);
    let less = |now: Cost, before: Option<Cost>| {
        let microseconds = now.microseconds.checked_sub(before?.microseconds)?;
        let malformed = now.malformed.checked_sub(before?.malformed)?;
        Some(Cost { microseconds, work: now.work.checked_sub(before?.work)?, malformed })
    };
    for relation in &mut later.relations {
        let before = earlier.relations.iter().find(|it| it.name == relation.name);
        relation.cost = less(relation.cost, before.map(|it| it.cost)).context(RESTARTED)?;
    }
    for rule in &mut later.rules {
        let before =
            earlier.rules.iter().find(|it| (&it.file, it.line, &it.text) == (&rule.file, rule.line, &rule.text));
        rule.cost = less(rule.cost, before.map(|it| it.cost)).context(RESTARTED)?;
    }
    later.relations.sort_by_key(|relation| Reverse(relation.cost.microseconds));
    later.rules.sort_by_key(|rule| Reverse(rule.cost.microseconds));
    Ok(later)
}

fn print(Profile { nodes, bytes, relations, rules }: &Profile) -> Result<()> {
    let total: u64 = relations.iter().map(|relation| relation.cost.microseconds).sum();
    let time = |microseconds: u64| format!("{:.1} ms", microseconds as f64 / 1000.0);
    let cost = |Cost { microseconds, work, .. }| {
        format!("{}\t{}%\t{}", time(microseconds), 100 * microseconds / total.max(1), HumanCount(work))
    };
    writeln!(io::stdout(), "{}: {} of memory, {} of evaluation\n", nodes.join(", "), BinaryBytes(*bytes), time(total))?;
    let lines = relations.iter();
    let lines =
        lines.map(|it| format!("{}\t{}\t{}\t{}", it.name, cost(it.cost), HumanCount(it.rows), BinaryBytes(it.bytes)));
    print_first("RELATION\tTIME\tSHARE\tWORK\tROWS\tMEMORY", lines)?;
    if rules.is_empty() {
        return Ok(());
    }
    writeln!(io::stdout())?;
    let lines =
        rules.iter().map(|it| format!("{}:{}\t{}\t{}", it.file, it.line, cost(it.cost), it.text.replace('\t', " ")));
    print_first("RULE\tTIME\tSHARE\tWORK\tTEXT", lines)?;
    let mut malformed = Vec::from_iter(rules.iter().filter(|rule| rule.cost.malformed > 0));
    if malformed.is_empty() {
        return Ok(());
    }
    malformed.sort_by_key(|rule| Reverse(rule.cost.malformed));
    writeln!(io::stdout())?;
    let line = |it: &&RuleProfile| {
        format!("{}:{}\t{}\t{}", it.file, it.line, HumanCount(it.cost.malformed), it.text.replace('\t', " "))
    };
    print_first("RULE\tMALFORMED VALUES\tTEXT", malformed.iter().map(line))
}

fn print_first(heading: &str, lines: impl ExactSizeIterator<Item = String>) -> Result<()> {
    let rest = (lines.len() > MAX_LINES).then(|| format!("and {} more", lines.len() - MAX_LINES));
    print_table([heading.to_owned()].into_iter().chain(lines.take(MAX_LINES)).chain(rest))
}
