//! An examination as a coroutine: it computes on a job's thread until it needs something of the cluster, which the role gets.
//!
//! So the role stays a state machine that never waits, and an examination reads from top to bottom.

use std::{
    collections::BTreeMap,
    future::poll_fn,
    pin::Pin,
    sync::{Arc, Mutex},
    task::{Context, Poll, Waker},
};

use cutwater_api::{
    CutInfo,
    history::{self, Claim},
};
use cutwater_engine::Patience;
use cutwater_plan::clock;
use cutwater_protocol::{
    Cut, QueryId,
    examine::{Examination, ExaminedCut, Failure, Question},
    log,
};
use cutwater_rows::{Changes, ChangesBuilder, Value};
use cutwater_stream::Selection;
use cutwater_topology::{Catalog, Network, Output, Publisher, Shard, SourceId};

use crate::{
    ask::ask,
    capacity::Allotment,
    document::Document,
    preview::{preview, preview_write},
    show::show,
    wait::History,
    why::why,
};

/// What an examination waits for.
pub(crate) enum Need {
    /// These rows, at its cut, unless they take more than so many bytes.
    Rows(Vec<(Publisher, Selection)>, u64),
    /// The same for many programs at once, which their publishers serve in short turns.
    ManyRows(Vec<(Publisher, Selection)>, u64),
    /// These rows at some cut, once their programs have finished that or failed.
    RowsAt(Vec<(Publisher, Selection)>, Cut),
    /// The changes of these rows within the retention and up to its cut, or the latest of those that fit in so many bytes.
    History(Vec<(Publisher, Selection)>, u64),
    /// The replies of the logs to these requests.
    Replies(Vec<log::Request>),
}

/// What it then gets.
pub(crate) enum Supply {
    /// Under their selections' labels.
    Rows(Vec<(usize, Changes)>),
    TooManyRows,
    History(History),
    /// For [`Need::RowsAt`]: the cut is within a gap, or gone.
    NoRows(Failure),
    /// In the order of the requests.
    Replies(Vec<log::Reply>),
}

/// Where an examination has stopped.
pub(crate) enum Yield {
    Needs(Task, Need),
    Ended(Result<Document, Failure>),
}

pub(crate) struct Task {
    future: Pin<Box<dyn Future<Output = Result<Document, Failure>> + Send>>,
    exchange: Arc<Mutex<Exchange>>,
}

#[derive(Default)]
struct Exchange {
    need: Option<Need>,
    supply: Option<Supply>,
}

impl Task {
    /// `network` is that of the cut's revision.
    pub fn new(
        catalog: Arc<Catalog>,
        network: Arc<Network>,
        Examination { asker, question, at, .. }: Examination,
        patience: Patience,
        allotment: Allotment,
    ) -> Task {
        let exchange = Arc::<Mutex<Exchange>>::default();
        let cluster = Cluster { network, at, patience, allotment, exchange: exchange.clone() };
        let future = async move {
            match question {
                Question::Why(question) => why(&cluster, &catalog, question, &asker).await.map(Document::from),
                Question::Show { node, relation } => show(&cluster, &node, &relation).await,
                Question::Preview(definition, dropped) => {
                    preview(&cluster, &catalog, &definition, dropped).await.map(Document::from)
                }
                Question::Ask(text) => ask(&cluster, &catalog, &asker, &text).await,
                Question::Suppose(transactions) => preview_write(&cluster, &catalog, &transactions).await,
            }
        };
        Task { future: Box::pin(future), exchange }
    }

    /// Goes on with what it has waited for, if anything. This is the slow work.
    pub fn resume(mut self, supply: Option<Supply>) -> Yield {
        lock(&self.exchange).supply = supply;
        match self.future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(outcome) => Yield::Ended(outcome),
            Poll::Pending => {
                let need = lock(&self.exchange).need.take().expect("an examination waits only for the cluster");
                Yield::Needs(self, need)
            }
        }
    }
}

fn lock(exchange: &Mutex<Exchange>) -> std::sync::MutexGuard<'_, Exchange> {
    exchange.lock().expect("a panic ends the process")
}

/// Some rows of a stream: all of a relation, or those that have a symbol, such as a tenant's name, in a column.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Wanted<'t> {
    pub output: Output,
    pub having: Option<(usize, &'t str)>,
}

/// The cluster at one cut, as an examination sees it.
pub(crate) struct Cluster {
    pub network: Arc<Network>,
    pub at: ExaminedCut,
    /// It ends once nobody waits for the answer, and any evaluation with it.
    pub patience: Patience,
    pub allotment: Allotment,
    exchange: Arc<Mutex<Exchange>>,
}

impl Cluster {
    /// The rows of each, as inserts.
    pub async fn load<'t>(&self, wanted: impl IntoIterator<Item = Wanted<'t>>) -> BTreeMap<Wanted<'t>, Changes> {
        self.load_within(wanted, u64::MAX).await.expect("there is no limit")
    }

    /// The same, or nothing once more than so many bytes of them have come.
    pub async fn load_within<'t>(
        &self,
        wanted: impl IntoIterator<Item = Wanted<'t>>,
        bytes: u64,
    ) -> Option<BTreeMap<Wanted<'t>, Changes>> {
        self.fetch(wanted, self.at.cut, |selections| Need::Rows(selections, bytes)).await.ok()
    }

    /// The same for the inputs of many programs.
    pub async fn load_together<'t>(
        &self,
        wanted: Vec<Wanted<'t>>,
        bytes: u64,
    ) -> Option<BTreeMap<Wanted<'t>, Changes>> {
        self.fetch(wanted, self.at.cut, |selections| Need::ManyRows(selections, bytes)).await.ok()
    }

    /// The rows of each at any cut, or why there are none. It waits for a program that is on its way to failing.
    pub async fn load_at<'t>(
        &self,
        wanted: impl IntoIterator<Item = Wanted<'t>>,
        cut: Cut,
    ) -> Result<BTreeMap<Wanted<'t>, Changes>, Failure> {
        self.fetch(wanted, cut, |selections| Need::RowsAt(selections, cut)).await
    }

    async fn fetch<'t>(
        &self,
        wanted: impl IntoIterator<Item = Wanted<'t>>,
        cut: Cut,
        need: impl FnOnce(Vec<(Publisher, Selection)>) -> Need,
    ) -> Result<BTreeMap<Wanted<'t>, Changes>, Failure> {
        let mut loaded = BTreeMap::from_iter(wanted.into_iter().map(|wanted| (wanted, Changes::default())));
        // The cut log's stream would be read from the floor.
        let known = loaded.extract_if(.., |wanted, _| wanted.output == Output::CLOCK && cut == self.at.cut);
        let mut known = BTreeMap::from_iter(known.map(|(wanted, _)| (wanted, clock::rows(self.at.seconds))));
        if loaded.is_empty() {
            return Ok(known);
        }
        let parts = match self.wait(need(self.selections(loaded.keys()))).await {
            Supply::Rows(parts) => parts,
            Supply::TooManyRows => return Err(Failure::TooLarge("there are too many rows".to_owned())),
            Supply::NoRows(reason) => return Err(reason),
            Supply::History(_) | Supply::Replies(_) => unreachable!("rows were asked for"),
        };
        let mut lists = vec![ChangesBuilder::default(); loaded.len()];
        parts.into_iter().for_each(|(label, part)| lists[label].append(&part));
        for ((wanted, rows), mut list) in loaded.iter_mut().zip(lists) {
            *rows = match wanted.having {
                Some((column, symbol)) => {
                    list.finish().filter(|row| row.values().nth(column) == Some(Value::from(symbol)))
                }
                None => list.finish(),
            };
        }
        loaded.append(&mut known);
        Ok(loaded)
    }

    /// As [`Need::History`], with the place of each among those that are wanted. A few rows may lack the symbol.
    pub async fn history(&self, wanted: &[Wanted<'_>], bytes: u64) -> Result<History, Failure> {
        if wanted.is_empty() {
            return Ok(History::default());
        }
        let need = Need::History(self.selections(wanted.iter()), bytes.min(self.allotment.bytes));
        let Supply::History(history) = self.wait(need).await else { unreachable!("a history was asked for") };
        let lacks_memory = history.is_partial && self.allotment.is_share && self.allotment.bytes < bytes;
        if lacks_memory { Err(self.allotment.exceeded()) } else { Ok(history) }
    }

    /// Each is labelled with its place.
    fn selections<'w>(&self, wanted: impl Iterator<Item = &'w Wanted<'w>>) -> Vec<(Publisher, Selection)> {
        let selection = |(label, Wanted { output, having }): (usize, &Wanted)| {
            // A shard so small that it has hardly another symbol.
            let tenants = having.map(|(column, symbol)| (column, Shard::of(symbol.as_bytes(), u32::MAX)));
            (
                output.publisher,
                Selection { tenants, arity: self.network.arity(*output), ..Selection::all(output.relation, label) },
            )
        };
        wanted.enumerate().map(selection).collect()
    }

    /// The logs' replies, none of which is `Unknown` or `Overloaded`.
    pub async fn call(&self, requests: Vec<log::Request>) -> Vec<log::Reply> {
        let Supply::Replies(replies) = self.wait(Need::Replies(requests)).await else {
            unreachable!("replies were asked for")
        };
        replies
    }

    /// Whether a query counts at the cut. At the latest all do, as a registration is answered before any cut has it.
    pub fn includes(&self, query: QueryId) -> bool {
        !self.at.is_chosen || query.0 <= self.at.registry.0
    }

    /// Whether a query has yet to fail for good at the cut.
    pub fn is_live(&self, query: &log::Query) -> bool {
        let is_later = |(position, last)| self.at.is_chosen && self.at.registry < position && self.at.cut <= last;
        query.failure.is_none() || query.ended.is_some_and(is_later)
    }

    /// Why a query has no answer at the cut, if it is waiting there until it fits.
    pub fn gap_of<'q>(&self, query: &'q log::Query) -> Option<&'q str> {
        let Some((_, log::Verdict::Gap { first, reason })) = &query.verdict else { return None };
        (!self.at.is_chosen || *first <= Some(self.at.cut)).then_some(reason)
    }

    /// The cut, with the positions of these sources.
    pub fn describe_cut(&self, sources: impl IntoIterator<Item = SourceId>) -> CutInfo {
        describe_cut(&self.network, &self.at, sources)
    }

    async fn wait(&self, need: Need) -> Supply {
        lock(&self.exchange).need = Some(need);
        poll_fn(|_| lock(&self.exchange).supply.take().map_or(Poll::Pending, Poll::Ready)).await
    }
}

/// A cut, with the positions of some sources.
pub(crate) fn describe_cut(
    network: &Network,
    at: &ExaminedCut,
    sources: impl IntoIterator<Item = SourceId>,
) -> CutInfo {
    let ExaminedCut { epoch, cut, revision, time, positions, marks, .. } = at;
    let sources = Vec::from_iter(sources);
    let stale = sources.iter().filter(|source| at.stale.contains(source));
    let stale = stale.map(|source| network.sources[source.0].name.clone()).collect();
    let claims = Vec::from_iter(sources.into_iter().map(|SourceId(index)| Claim {
        source: &network.sources[index].name,
        position: positions[index].0,
        mark: marks[index].0,
    }));
    let positions = claims.iter().map(|claim| (claim.source.to_owned(), claim.position)).collect();
    let history = history::to_string(epoch.digest(), claims);
    CutInfo {
        behind: Default::default(),
        cut: cut.0,
        revision: *revision,
        time: time.clone(),
        positions,
        history,
        stale,
    }
}
