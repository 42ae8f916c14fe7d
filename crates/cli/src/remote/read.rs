//! `cutwater answer` and `cutwater watch`: a query's rows now, and each change to them.

use std::{
    collections::BTreeMap,
    io,
    io::{BufWriter, Write},
    thread,
    time::{Duration, Instant},
};

use anstyle::{AnsiColor, Style};
use anyhow::Result;
use cutwater_api::ErrorCode;
use cutwater_client::{Change, Client, CutInfo, Error, Event, EventKind, Row, Start};

use super::{
    access::Owner,
    notation::{greatest, parse_position, show_meta, show_row, show_stamp, show_value},
    print_json, print_table,
};
use crate::counted;

const INSERTED: Style = AnsiColor::Green.on_default();
const DELETED: Style = AnsiColor::Red.on_default();
pub(super) const HEADING: Style = Style::new().dimmed();
/// The pause before an acknowledgement that was beyond one of the [`PASSING_QUOTAS`] is sent again.
const CROWDED_PAUSE: Duration = Duration::from_millis(200);
/// After so long at the quota `connections`, a watch gives up its own, as the others may all be such watches too.
/// For as long again it then acknowledges nothing, or it would fall ever further behind.
const CROWDED_PATIENCE: Duration = Duration::from_secs(3);
const PASSING_QUOTAS: [ErrorCode; 2] = [ErrorCode::TooManyRequests, ErrorCode::TooManyConnections];

/// What `answer`, `read` and `watch` have in common.
#[derive(clap::Args)]
pub(super) struct ReadFlags {
    /// Wait until the answer includes these positions, and for no other write
    #[arg(long, value_name = "SOURCE:N,…", value_delimiter = ',', value_parser = parse_position)]
    pub(super) at_least: Vec<(String, u64)>,
    /// Refuse those if a restore has undone one. `--json` prints this beside positions
    #[arg(long, value_delimiter = ',', requires = "at_least")]
    history: Vec<String>,
    // Saves the wait for a view that is behind, of up to 30 s; the gain was not measured. Off, as the answer may be
    // older than one that was served before. Give it to look, and not to act. See
    // journal/cursors-name-their-history.md.
    /// Take the latest answer that is ready, and do not wait for a write or for a view that is behind
    #[arg(long)]
    stale: bool,
    /// Print JSON
    #[arg(long)]
    pub(super) json: bool,
    #[command(flatten)]
    owner: Owner,
}

/// The flag of every command that reads answers or events.
#[derive(clap::Args)]
pub(super) struct Partial {
    // Lets all other tenants' diffs through for as long as one waits. Off, as the rows are then not all of one cut, which a
    // reader must expect. Give it to whatever acts on each tenant's rows by themselves. See journal/partial-watches.md.
    /// As the operator, go on while single tenants wait for a failed program. Their rows stay as they were
    #[arg(long = "partial")]
    pub(super) is_ok: bool,
}

impl ReadFlags {
    pub(super) fn client(&self) -> Result<Client> {
        let history = (!self.history.is_empty()).then(|| self.history.join(","));
        Ok(self.owner.client()?.allowing_stale(self.stale).with_history(history))
    }
}

/// Print a query's answer
#[derive(clap::Args)]
pub struct Answer {
    /// The query
    query: String,
    #[command(flatten)]
    partial: Partial,
    #[command(flatten)]
    reading: ReadFlags,
}

impl Answer {
    pub fn run(self) -> Result<()> {
        let answer = self
            .reading
            .client()?
            .allowing_partial(self.partial.is_ok)
            .answer(&self.query, &greatest(self.reading.at_least))?;
        if self.reading.json {
            return print_json(&answer);
        }
        print_rows(&answer.rows, &answer.cut_info)
    }
}

pub(super) fn print_rows(rows: &[Row], cut_info: &CutInfo) -> Result<()> {
    print_in_order(sorted(rows), cut_info)
}

pub(super) fn print_in_order(rows: Vec<&Row>, cut_info: &CutInfo) -> Result<()> {
    print_table(rows.iter().map(|row| row.iter().map(show_value).collect::<Vec<_>>().join("\t")))?;
    tell!("{} at {}", counted(rows.len(), "row"), show_stamp(cut_info));
    Ok(())
}

/// Print the answers of queries and then every change, through failures of gateways and of the whole cluster
#[derive(clap::Args)]
pub struct Watch {
    /// The queries
    #[arg(required = true, value_delimiter = ',')]
    queries: Vec<String>,
    /// Print only the changes after this cursor, or after `acked`. With that, a snapshot comes in place of a merged diff
    #[arg(long, value_name = "CURSOR", conflicts_with = "at_least", allow_hyphen_values = true)]
    after: Option<String>,
    // Lets a watch resume after the retention; the gain was not measured. Off, as a query has one acknowledged cursor,
    // which a mere look would move for its real subscriber. Give it if this is that subscriber. See
    // journal/saved-answers.md.
    /// Acknowledge each event once it is printed, for a later `--after acked`
    #[arg(long)]
    ack: bool,
    /// Print the cuts at which nothing changed too
    #[arg(long)]
    progress: bool,
    /// Stop after printing this many events
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    count: Option<u64>,
    #[command(flatten)]
    partial: Partial,
    #[command(flatten)]
    reading: ReadFlags,
}

impl Watch {
    pub fn run(self) -> Result<()> {
        let client = self.reading.client()?.allowing_partial(self.partial.is_ok);
        let start = match self.after.as_deref() {
            None => Start::Snapshot(greatest(self.reading.at_least.clone())),
            Some("acked") => Start::Acked,
            Some(cursor) => Start::After(cursor.to_owned()),
        };
        let mut watch = client
            .watch(&self.queries, start)
            .on_waiting(|notice| tell!("waiting since cut {}: {}", notice.since_cut, notice.detail));
        let mut event = watch.next_event()?;
        let (mut printed, mut is_acknowledged, mut catches_up_until) = (0, true, Instant::now());
        let mut is_news = news_filter();
        loop {
            let is_shown = is_news(&event) || self.progress;
            if is_shown {
                if self.reading.json {
                    print_json(&event)?
                } else {
                    print_event(&event)?
                }
                printed += 1;
            }
            if self.ack && (is_shown || !is_acknowledged) {
                let is_last = self.count == Some(printed);
                let is_due = is_last || Instant::now() >= catches_up_until;
                let give_way = || {
                    watch.disconnect();
                    catches_up_until = Instant::now() + CROWDED_PATIENCE;
                };
                is_acknowledged = is_due && self.acknowledge(&client, &event, is_last, give_way)?;
            }
            if self.count.is_some_and(|count| printed >= count) {
                return Ok(());
            }
            event = retry_while_unavailable(|| watch.next_event())?;
        }
    }

    /// An event from beyond the retention cannot be acknowledged. Its stream goes on all the same, to those that can.
    fn acknowledge(&self, client: &Client, event: &Event, is_last: bool, mut give_way: impl FnMut()) -> Result<bool> {
        let began = Instant::now();
        retry_while_unavailable(|| match client.acknowledge(&self.queries, &event.cursor) {
            Err(Error::Refused(problem))
                if problem.code == ErrorCode::TooManyConnections && began.elapsed() >= CROWDED_PATIENCE =>
            {
                give_way();
                Err(Error::Refused(problem))
            }
            Err(Error::Refused(problem)) if problem.code == ErrorCode::CursorGone && !is_last => {
                tell!("warning: an event is not acknowledged, and the watch goes on: {problem}");
                Ok(false)
            }
            outcome => outcome.map(|()| true),
        })
    }
}

/// Says of each event in turn whether it changes any rows, or who is behind.
pub(super) fn news_filter() -> impl FnMut(&Event) -> bool {
    let mut behind = BTreeMap::new();
    move |event| {
        std::mem::replace(&mut behind, event.cut_info.behind.clone()) != behind || event.kind != EventKind::Progress
    }
}

/// Once a watch has begun, it waits for a cluster that is down, and for a query that comes back once it fits.
fn retry_while_unavailable<T>(mut attempt: impl FnMut() -> Result<T, Error>) -> Result<T> {
    let mut has_told = false;
    loop {
        match attempt() {
            Err(Error::Refused(problem)) if problem.temporary => {
                if !std::mem::replace(&mut has_told, true) {
                    tell!("waiting until it fits again: {problem}");
                }
                thread::sleep(Duration::from_secs(1));
            }
            Err(error @ Error::Unavailable { .. }) => tell!("still trying: {error}"),
            Err(Error::Refused(problem)) if PASSING_QUOTAS.contains(&problem.code) => thread::sleep(CROWDED_PAUSE),
            outcome => return Ok(outcome?),
        }
    }
}

fn print_event(event: &Event) -> io::Result<()> {
    let mut out = BufWriter::new(anstream::stdout());
    let kind = match event.kind {
        EventKind::Snapshot => "snapshot",
        EventKind::Diff if event.merged => "merged diff",
        EventKind::Diff => "diff",
        EventKind::Progress => "progress",
    };
    writeln!(out, "{HEADING}# {kind} at {}{HEADING:#}", show_stamp(&event.cut_info))?;
    if let Some(cause) = &event.cause {
        let meta = show_meta(cause.meta.as_ref());
        writeln!(out, "{HEADING}# caused by {}:{}{meta}{HEADING:#}", cause.source, cause.position)?;
    }
    event.changes.iter().try_for_each(|(query, change)| print_change(&mut out, query, change))?;
    out.flush()
}

pub(super) fn print_change(out: &mut impl Write, query: &str, change: &Change) -> io::Result<()> {
    for (sign, style, rows) in [('-', DELETED, &change.delete), ('+', INSERTED, &change.insert)] {
        for row in sorted(rows) {
            writeln!(out, "{style}{sign} {}{style:#}", show_row(query, row))?;
        }
    }
    Ok(())
}

fn sorted(rows: &[Row]) -> Vec<&Row> {
    fn key(row: &Row) -> impl Iterator<Item = (Option<i64>, Option<&str>)> {
        row.iter().map(|value| (value.as_i64(), value.as_str()))
    }
    let mut rows: Vec<&Row> = rows.iter().collect();
    rows.sort_unstable_by(|a, b| key(a).cmp(key(b)));
    rows
}
