//! The rows of the registry's stream, from which a query evaluator learns what to evaluate and what to save.
//!
//! Every relation but `seal` and `revision` has the tenant in its first column, so that an evaluator reads only its own shard. Deleting a
//! query deletes all its rows. Moving its acknowledged cut, or its failure, drops its saved answer. The stream
//! only says that there is one: an evaluator that needs it [fetches](cutwater_protocol::log::Request::Fetch) it.

use cutwater_protocol::{Cut, Epoch, QueryId};
use cutwater_rows::{Row, Sign, Value};
use cutwater_stream::{Delta, Selection};
use cutwater_topology::{RevisionId, Shard};

/// How many relations the stream has.
pub const RELATIONS: usize = 6;

/// The relation of the queries themselves.
pub const QUERY: usize = 0;
const ACKED: usize = 1;
/// The relation that tells of failures, and of recorded work.
pub const FAILED: usize = 2;
/// The relation that tells of saved answers.
pub const SAVED: usize = 3;
const SEAL: usize = 4;
const REVISION: usize = 5;

/// What the evaluator of a shard reads. Relation `r` comes under the label `first_label + r`.
pub fn selections(shard: Shard, first_label: usize) -> impl Iterator<Item = Selection> {
    (0..RELATIONS).map(move |relation| Selection {
        tenants: (relation < SEAL).then_some((0, shard)),
        ..Selection::all(relation, first_label + relation)
    })
}

/// The revision that a delta of the stream, with labels from 0, puts in force.
pub fn revision_in(delta: &Delta) -> Option<RevisionId> {
    let rows =
        delta.changes.iter().filter(|(relation, _)| *relation == REVISION).flat_map(|(_, changes)| changes.iter());
    rows.filter(|&(sign, _)| sign == Sign::Insert).map(|(_, row)| RevisionId(Columns(row.values()).number())).max()
}

/// One row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RegistryRow<'a> {
    /// Something about a query.
    Query {
        /// Whose it is.
        tenant: &'a str,
        /// Which.
        id: QueryId,
        /// What is said of it.
        about: QueryAttribute<'a>,
    },
    /// Nothing more is acknowledged below this cut, and the floor waits until what is has been saved.
    Seal(Cut),
    /// This revision is in force. The first has no row.
    Revision(RevisionId),
}

/// What a row says of a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum QueryAttribute<'a> {
    /// It exists.
    Registered {
        /// Its name.
        name: &'a str,
        /// Its rules.
        text: &'a str,
    },
    /// An acknowledged cursor: its own or a subscription's. One of an earlier epoch is to be ignored, and is deleted with the next seal.
    /// So is one that expires, at once.
    Acked(Epoch, Cut),
    /// It has failed, for this reason.
    Failed(&'a str),
    /// The same, but subscriptions need its diffs up to this cut, or up to the one before the row's if that is earlier.
    FailedAfter(Cut, &'a str),
    /// Its last verdict, which has this number, has begun a gap: at this cut unless it has had no answer, and for this reason.
    Gap(u64, Option<Cut>, &'a str),
    /// Its last verdict, which has this number, has ended a gap after a trial of so much work.
    Fits(u64, u64),
    /// It has been deleted, and is evaluated only so that subscriptions can be replayed.
    Deleted,
    /// Its answer at an acknowledged cut has been saved whole, and has so many bytes.
    Saved(Cut, u64),
    /// What formats 8 and 9 have recorded of its work. It is to be ignored.
    Work(u64),
    /// What formats 8 to 11 have recorded of an answer that was saved late. It is to be ignored.
    Postponed(Cut),
    /// Its answer at the last cut before a gap has been saved whole.
    GapAnswer {
        /// The cuts' epoch. One of an earlier epoch is to be ignored.
        epoch: Epoch,
        /// It has had that answer from this cut on.
        since: Cut,
        /// The last cut before the gap.
        cut: Cut,
        /// How many bytes the answer has.
        size: u64,
        /// What the evaluator has noted of it.
        note: &'a [u8],
    },
}

impl<'a> RegistryRow<'a> {
    /// What a row of one of the stream's relations says.
    pub fn decode(relation: usize, row: Row<'a>) -> Self {
        let mut columns = Columns(row.values());
        match relation {
            SEAL => return RegistryRow::Seal(Cut(columns.number())),
            REVISION => return RegistryRow::Revision(RevisionId(columns.number())),
            _ => {}
        }
        let tenant = columns.text();
        let id = QueryId(columns.number());
        let about = match relation {
            QUERY => QueryAttribute::Registered { name: columns.text(), text: columns.text() },
            ACKED => {
                QueryAttribute::Acked(Epoch { began: columns.number(), nonce: columns.number() }, Cut(columns.number()))
            }
            // Some share a relation, so that a reader asks for the same relations in every format.
            FAILED if row.values().count() == 2 => QueryAttribute::Deleted,
            FAILED if row.values().count() == 4 => QueryAttribute::FailedAfter(Cut(columns.number()), columns.text()),
            FAILED if row.values().count() == 5 => match (columns.number(), columns.number(), columns.text()) {
                (number, work, _) if number % 2 == 0 => QueryAttribute::Fits(number, work),
                (number, after, reason) => QueryAttribute::Gap(number, after.checked_sub(1).map(Cut), reason),
            },
            FAILED if matches!(row.values().last(), Some(Value::Number(_))) => QueryAttribute::Work(columns.number()),
            FAILED => QueryAttribute::Failed(columns.text()),
            SAVED => match (Cut(columns.number()), row.values().count() - 3) {
                (cut, 0) => QueryAttribute::Postponed(cut),
                (cut, 1) => QueryAttribute::Saved(cut, columns.number()),
                (cut, _) => {
                    let [size, since, began, nonce] = [(); 4].map(|()| columns.number());
                    let (epoch, note) = (Epoch { began, nonce }, columns.bytes());
                    QueryAttribute::GapAnswer { epoch, since: Cut(since), cut, size, note }
                }
            },
            _ => panic!("the registry has no relation {relation}"),
        };
        RegistryRow::Query { tenant, id, about }
    }

    /// The relation and the row that say this.
    pub fn encode(self) -> (usize, Vec<u8>) {
        let number = |number: u64| Value::Number(number as i64);
        let (tenant, id, about) = match self {
            RegistryRow::Seal(cut) => return (SEAL, Row::encode([number(cut.0)])),
            RegistryRow::Revision(id) => return (REVISION, Row::encode([number(id.0)])),
            RegistryRow::Query { tenant, id, about } => (tenant, id, about),
        };
        let (relation, rest): (_, &[Value]) = match about {
            QueryAttribute::Registered { name, text } => (QUERY, &[name.into(), text.into()]),
            QueryAttribute::Acked(epoch, cut) => (ACKED, &[number(epoch.began), number(epoch.nonce), number(cut.0)]),
            QueryAttribute::Failed(reason) => (FAILED, &[reason.into()]),
            QueryAttribute::FailedAfter(last, reason) => (FAILED, &[number(last.0), reason.into()]),
            QueryAttribute::Gap(of, first, reason) => {
                (FAILED, &[number(of), number(first.map_or(0, |first| first.next().0)), reason.into()])
            }
            QueryAttribute::Fits(of, work) => (FAILED, &[number(of), number(work), "".into()]),
            QueryAttribute::Deleted => (FAILED, &[]),
            QueryAttribute::Work(work) => (FAILED, &[number(work)]),
            QueryAttribute::Saved(cut, size) => (SAVED, &[number(cut.0), number(size)]),
            QueryAttribute::Postponed(cut) => (SAVED, &[number(cut.0)]),
            QueryAttribute::GapAnswer { epoch, since, cut, size, note } => {
                let [cut, size, since, began, nonce] = [cut.0, size, since.0, epoch.began, epoch.nonce].map(number);
                (SAVED, &[cut, size, since, began, nonce, Value::Symbol(note)])
            }
        };
        (relation, Row::encode([tenant.into(), number(id.0)].iter().chain(rest).copied()))
    }
}

/// The columns of a row that the registry wrote, read one by one.
struct Columns<I>(I);

impl<'a, I: Iterator<Item = Value<'a>>> Columns<I> {
    fn number(&mut self) -> u64 {
        let Some(Value::Number(number)) = self.0.next() else { panic!("a row of the registry lacks a number") };
        number as u64
    }

    fn bytes(&mut self) -> &'a [u8] {
        let Some(Value::Symbol(bytes)) = self.0.next() else { panic!("a row of the registry lacks a symbol") };
        bytes
    }

    fn text(&mut self) -> &'a str {
        std::str::from_utf8(self.bytes()).expect("text that was a string")
    }
}
