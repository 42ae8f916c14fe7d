//! Runs the stories in `stories/`: one client watches the query `q`, whose answer is its tenant's items, in a simulated
//! cluster with a retention of 5 s. `UPDATE_GOLDENFILES=1` writes what follows each `---` anew.
//!
//! ```text
//! write insert=N delete=N…         one transaction, in a cut of its own
//! watch [after=CURSOR|acked]       opens a watch
//! disconnect                       closes it
//! acknowledge CURSOR
//! recreate                         deletes the query, and registers it again
//! restart                          restarts the gateway and every copy of the evaluator, on empty disks
//! wait s=N
//! ```
//!
//! Each block ends with what the watch has been sent. Cursors are named `c1`, `c2`, … in the order in which they first come.

use std::{error::Error, fmt::Write, time::Duration};

use cutwater_gateway::{Cursor, Reply, Request, RequestId, WatchStart};
use cutwater_protocol::{log::Transaction, watch::RowRun};
use cutwater_rows::{ChangesBuilder, Sign};
use goldenscript::{Block, Command, Context, Runner};

use crate::{
    ITEMS,
    simulated::{Cluster, NORTH, watch},
};

const TENANT: &str = "ann";
/// Long enough for a write to reach a watch.
const PAUSE: Duration = Duration::from_millis(300);

struct Story {
    cluster: Cluster,
    watch: Option<RequestId>,
    cursors: Vec<Cursor>,
}

impl Story {
    fn cursor(&self, name: &str) -> Result<Cursor, Box<dyn Error>> {
        let number: usize = name.trim_start_matches('c').parse()?;
        Ok(*self.cursors.get(number - 1).ok_or("an unknown cursor")?)
    }

    fn name(&mut self, cursor: Cursor) -> String {
        if !self.cursors.contains(&cursor) {
            self.cursors.push(cursor);
        }
        format!("c{}", 1 + self.cursors.iter().take_while(|&&known| known != cursor).count())
    }

    /// Makes a request, and says nothing unless it is refused.
    fn call(&mut self, request: Request) -> String {
        match self.cluster.call(request) {
            Reply::Refused(refusal) => format!("refused: {:?}", refusal.code),
            _ => String::new(),
        }
    }
}

impl Runner for Story {
    type Command = Command;

    fn run(&mut self, command: &Command, _: &Context) -> Result<String, Box<dyn Error>> {
        let (mut args, mut out) = (command.consume_args(), String::new());
        match command.name.as_str() {
            "write" => {
                let mut transaction = Transaction::default();
                while let Some((verb, item)) = args.next_key() {
                    let mut rows = ChangesBuilder::default();
                    rows.push_values(Sign::Insert, [TENANT.into(), item.parse::<i64>()?.into()]);
                    let list = if verb == "insert" { &mut transaction.inserts } else { &mut transaction.deletes };
                    list.push((0, rows.finish()));
                }
                out = self.call(Request::Write { source: NORTH, batch: transaction.into() });
            }
            "watch" => {
                let start = match args.take_key("after") {
                    None => WatchStart::Snapshot { at_least: Vec::new() },
                    Some("acked") => WatchStart::Acked,
                    Some(cursor) => WatchStart::After(self.cursor(cursor)?),
                };
                self.watch = Some(self.cluster.submit(watch(TENANT, start)));
            }
            "disconnect" => self.cluster.cancel(self.watch.take().ok_or("no watch")?),
            "acknowledge" => {
                let cursor = self.cursor(args.next_pos().ok_or("no cursor")?)?;
                out = self.call(Request::Acknowledge { tenant: TENANT.into(), queries: vec!["q".into()], cursor });
            }
            "recreate" => {
                out = self.call(Request::Delete { tenant: TENANT.into(), name: "q".into(), version: None });
                self.cluster.register(TENANT, ITEMS);
            }
            "restart" => {
                for node in self.cluster.evaluators().into_iter().chain([self.cluster.gateway]) {
                    self.cluster.world.kill(node);
                    self.cluster.world.disk(node).wipe();
                    self.cluster.world.start(node);
                }
                self.cluster.await_readiness(true);
            }
            "wait" => self.cluster.world.run_for(Duration::from_secs(args.take_key("s").ok_or("s")?.parse()?)),
            unknown => return Err(format!("an unknown command: {unknown}").into()),
        }
        self.cluster.world.run_for(PAUSE);
        Ok(out)
    }

    fn end_block(&mut self, _: &Block) -> Result<String, Box<dyn Error>> {
        let (mut out, mut pieces) = (String::new(), Vec::new());
        while let Some(watch) = self.watch.filter(|&watch| self.cluster.has_reply(watch)) {
            match self.cluster.next(watch) {
                Reply::Opened(_) => writeln!(out, "opened")?,
                Reply::Piece(_, piece) if !piece.last => pieces.push(piece),
                Reply::Piece(header, piece) => {
                    write!(out, "{}", format!("{:?}", piece.kind).to_lowercase())?;
                    for (_, sign, rows) in RowRun::join(pieces.drain(..).chain([piece])) {
                        let mut items = Vec::from_iter(rows.iter().flat_map(|(_, row)| row.values()));
                        items.sort();
                        for item in items {
                            write!(out, " {}{item}", if sign == Sign::Insert { '+' } else { '-' })?;
                        }
                    }
                    writeln!(out, " cursor={}", self.name(header.cursor.parse().map_err(|_| "a bad cursor")?))?;
                }
                Reply::Refused(refusal) => writeln!(out, "refused: {:?}", refusal.code)?,
                other => writeln!(out, "{other:?}")?,
            }
        }
        Ok(out)
    }
}

fn tell(story: &str) {
    let mut cluster = Cluster::start();
    cluster.register(TENANT, ITEMS);
    let mut runner = Story { cluster, watch: None, cursors: Vec::new() };
    goldenscript::run(&mut runner, format!("tests/gateway/stories/{story}.story")).unwrap();
}

#[test]
fn a_watch_resumes_with_exactly_the_diffs_after_its_cursor() {
    tell("resume");
}

#[test]
fn beyond_the_retention_only_an_acknowledged_cursor_resumes() {
    tell("acknowledged");
}
