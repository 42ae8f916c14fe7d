//! Examinations with no cluster, of logs that have been replayed from an archive.
//!
//! There are no streams then. So the programs that a question depends on are evaluated first, from the sources' rows, and the
//! examination takes its rows from those. A [`Follower`] keeps such an evaluation up to date, and so gives a query's diffs.

mod dataflow;
mod follower;

use std::{collections::BTreeSet, io, sync::Arc};

use cutwater_api::Change;
use cutwater_engine::Patience;
use cutwater_protocol::{
    examine::{Examination, Failure, Question, Why},
    log,
};
use cutwater_rows::{Changes, Row, Sign, Value};
use cutwater_stream::Selection;
pub use cutwater_tenant::Basis;
use cutwater_topology::{Catalog, Output, Publisher, Shard, SourceId};

use self::dataflow::{Dataflow, Relations};
pub use self::follower::Follower;
use crate::{
    scope::{program_named, to_json},
    task::{Need, Supply, Task, Yield},
};

/// The logs at one cut.
pub trait Logs {
    /// Shows all rows of a source, as inserts, a few of one relation at a time.
    fn list_rows(&self, source: SourceId, take: &mut dyn FnMut(usize, Changes)) -> io::Result<()>;

    /// The text of a query, if a tenant has one of this name.
    fn query(&self, tenant: &str, name: &str) -> Option<log::RegisteredQuery>;

    /// The reply to a [`log::Request::Scan`] or a [`log::Request::Read`].
    fn call(&self, request: log::Request) -> io::Result<log::Reply>;
}

fn unreadable(error: io::Error) -> Failure {
    Failure::Unavailable(error.to_string())
}

/// The document that an examiner would give for [`Question::Ask`] or [`Question::Why`].
pub fn examine(catalog: Arc<Catalog>, examination: Examination, logs: &dyn Logs) -> Result<Vec<u8>, Failure> {
    let network = catalog.network().clone();
    let of_query = |tenant: &str, text: &str| {
        Dataflow::of_views(&network, tenant, network.views_named_in(text, is_operator(tenant)))
    };
    let dataflow = match &examination.question {
        Question::Ask(text) => of_query(&examination.asker, text),
        Question::Why(Why { program: Some(name), .. }) => Dataflow::of_inputs(&network, program_named(&network, name)),
        Question::Why(Why { tenant, query, .. }) => {
            let query = logs.query(tenant, query).ok_or_else(|| Failure::UnknownQuery(query.clone()))?;
            of_query(tenant, &query.text)
        }
        other => panic!("{other:?} needs a cluster"),
    };
    let facts = dataflow.load(logs, examination.at.seconds).map_err(unreadable)?;
    let relations = dataflow.run_once(facts)?;
    let (mut task, mut supply) =
        (Task::new(catalog, network, examination, Patience::new(Patience::LOAD), Default::default()), None);
    loop {
        let need;
        (task, need) = match task.resume(supply) {
            Yield::Needs(task, need) => (task, need),
            Yield::Ended(document) => {
                let (mut document, mut json) = (document?, Vec::new());
                while !document.is_empty() {
                    json.extend_from_slice(&document.take_part());
                }
                return Ok(json);
            }
        };
        supply = Some(match need {
            Need::Rows(wanted, _) | Need::ManyRows(wanted, _) | Need::RowsAt(wanted, _) => {
                Supply::Rows(wanted.iter().flat_map(|(publisher, it)| select(&relations, *publisher, it)).collect())
            }
            // Only the rows at the cut are at hand.
            Need::History(..) => Supply::History(Default::default()),
            Need::Replies(requests) => Supply::Replies(
                requests.into_iter().map(|it| logs.call(it)).collect::<Result<_, _>>().map_err(unreadable)?,
            ),
        });
    }
}

/// As a publisher would. The rows have been fitted to their columns, and an examination itself picks out one symbol's.
fn select<'a>(
    relations: &'a Relations,
    publisher: Publisher,
    selection: &'a Selection,
) -> impl Iterator<Item = (usize, Changes)> {
    let lists = relations.get(&Output { publisher, relation: selection.relation });
    lists.into_iter().flatten().map(|rows| (selection.label, rows.clone()))
}

/// An exact diff as JSON, with its rows in order.
pub fn describe_diff(diff: &[Changes]) -> Change {
    let rows = |wanted| {
        let rows = diff.iter().flat_map(Changes::iter).filter(|&(sign, _)| sign == wanted);
        let sorted = BTreeSet::from_iter(rows.map(|(_, row): (_, Row)| Vec::<Value>::from_iter(row.values())));
        sorted.into_iter().map(|row| row.into_iter().map(to_json).collect()).collect()
    };
    Change { insert: rows(Sign::Insert), delete: rows(Sign::Delete) }
}

fn is_operator(tenant: &str) -> bool {
    tenant == Shard::OPERATOR
}
