//! Answers for the past, with no cluster: a question at one time, and a query's diffs between two.
//!
//! They are by the rules and the queries of that time. A time that the archive does not reach is an error, as is one in a gap.

use std::{
    collections::BTreeMap,
    io,
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Result, anyhow, bail, ensure};
use cutwater_api::{Cause, Change, CutInfo};
use cutwater_examiner::offline::{self, Basis, Follower, Logs};
use cutwater_log::Replayer;
use cutwater_protocol::{
    Position,
    examine::{Examination, ExaminedCut, Failure, Question},
    format_time,
    log::{self, RegisteredQuery, Verdict},
};
use cutwater_rows::{Changes, Tally};
use cutwater_topology::{Catalog, Output, Shard, SourceId};
use serde::Serialize;

use crate::{
    Archive, Moment,
    chain::Head,
    replay::{Purpose, Replay},
};

/// A time that is so recent is waited for, as an archiver may be about to add it.
const RECENT: Duration = Duration::from_secs(6);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// A query that fails, though the cluster has not said so, is tried again after a pause that doubles between these. They are of the cuts' time.
const FIRST_PAUSE_MILLIS: u64 = 1_000;
const LONGEST_PAUSE_MILLIS: u64 = 16_000;

/// What one cut has changed in a query's answer. Its members are those of a subscription's event.
#[derive(Serialize)]
pub struct Diff {
    #[serde(flatten)]
    cut_info: CutInfo,
    /// By which its cut can be asked about.
    cursor: String,
    /// The query, if it exists from this cut on. Its whole answer is inserted.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    added: Vec<String>,
    /// The query, if it has been deleted or has failed.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    removed: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    cause: Option<Cause>,
    changes: BTreeMap<String, Change>,
}

struct Replayed<'a>(&'a Replayer);

impl Logs for Replayed<'_> {
    fn list_rows(&self, source: SourceId, take: &mut dyn FnMut(usize, Changes)) -> io::Result<()> {
        self.0.rows(source)?.try_for_each(|listed| listed.map(|(relation, rows)| take(relation, rows)))
    }

    fn query(&self, tenant: &str, name: &str) -> Option<RegisteredQuery> {
        let log::Reply::Scanned { queries, .. } = self.0.registry().scan((tenant.to_owned(), name.to_owned()), 0)
        else {
            unreachable!("the reply to a scan")
        };
        queries.into_iter().find(|query| query.tenant == tenant && query.name == name)
    }

    fn call(&self, request: log::Request) -> io::Result<log::Reply> {
        Ok(match request {
            log::Request::Scan { from, bytes } => self.0.registry().scan(from, bytes),
            log::Request::Read { source, from, limit, bytes } => self.0.read(source, from, limit, bytes)?,
            _ => log::Reply::Gone,
        })
    }
}

fn examined(logs: &Replayer, catalog: &Catalog) -> ExaminedCut {
    let (point, cuts) = (logs.point(), logs.cuts());
    let heads = Vec::from_iter((1..=catalog.network().sources.len()).map(|slot| cuts.head(slot)));
    ExaminedCut {
        epoch: point.epoch,
        lineage: cuts.lineage.clone(),
        cut: point.cut,
        is_chosen: true,
        revision: catalog.present().number,
        cursor: Moment::from(point).to_string(),
        time: format_time(point.time),
        seconds: point.time / 1000,
        registry: registry_position(logs),
        positions: heads.iter().map(|head| head.position).collect(),
        marks: heads.iter().map(|head| head.mark).collect(),
        stale: cuts.stale().collect(),
    }
}

fn registry_position(logs: &Replayer) -> Position {
    logs.cuts().head(0).position
}

fn explain(failure: Failure, logs: &Replayer) -> anyhow::Error {
    let why = match failure {
        Failure::UnknownQuery(name) => format!("there is no query `{name}`"),
        Failure::HasParameters(name) => format!("the query `{name}` has parameters, so it has no answer of its own"),
        Failure::QueryFailed(why)
        | Failure::QueryDoesNotFit(why)
        | Failure::UnknownRelation(why)
        | Failure::BadRow(why)
        | Failure::UnknownRow(why)
        | Failure::RowExists(why)
        | Failure::Forbidden(why)
        | Failure::TooLarge(why)
        | Failure::Unavailable(why) => why,
        Failure::OverQuota(exceeded) => exceeded.to_string(),
        Failure::Gone | Failure::InGap | Failure::TooMany | Failure::Withheld(_) => {
            "the rules cannot be evaluated".to_owned()
        }
    };
    anyhow!("at cut {} of {}: {why}", logs.point().cut, format_time(logs.point().time))
}

impl Archive {
    /// The JSON that a cluster would have answered at a time, or else at the last cut. The asker is a tenant or the operator.
    /// It uses a folder for the sources' rows.
    pub fn examine(&self, time: Option<Moment>, asker: &str, question: Question, scratch: &Path) -> Result<Vec<u8>> {
        let purpose = if matches!(question, Question::Why(_)) { Purpose::Writers } else { Purpose::Rows };
        let Replay { logs, .. } = self.replay_to(time, &self.head_after(time)?, scratch, purpose)?;
        let catalog = Arc::new(logs.catalog()?);
        if let Question::Ask(text) = &question {
            let (plan, _) = catalog.network().compile_new_query(text, asker == Shard::OPERATOR)?;
            ensure!(plan.parameters().is_none(), "a question has no `.param`; put constants in their places");
        }
        let (at, present) = (examined(&logs, &catalog), catalog.present().id);
        let examination = Examination { asker: asker.to_owned(), question, at, present };
        offline::examine(catalog, examination, &Replayed(&logs)).map_err(|failure| explain(failure, &logs))
    }

    /// Shows each diff of a tenant's query after one time, and up to another or else the last cut.
    pub fn changes(
        &self,
        (tenant, query): (&str, &str),
        (from, to): (Moment, Option<Moment>),
        scratch: &Path,
        mut show: impl FnMut(Diff) -> Result<()>,
    ) -> Result<()> {
        ensure!((from.time, from.cut.unwrap_or_default()) <= Moment::limit(to), "the first time is after the second");
        let head = self.head_after(to.or(Some(from)))?;
        let mut replay = self.replay_to(Some(from), &head, scratch, Purpose::Rows)?;
        let mut watched = Watched::new(tenant, query, &replay.logs)?;
        // Its errors are no damage of the archive.
        let mut outcome = Ok(());
        let reaches = replay.read(to, &head, |logs, segment| {
            logs.enqueue(segment)?;
            while outcome.is_ok()
                && let Some(changes) = logs.step(Moment::limit(to))?
            {
                outcome = watched.step(logs, changes).and_then(|diff| diff.map_or(Ok(()), &mut show));
            }
            Ok(outcome.is_err() || logs.has_queued())
        })?;
        outcome?;
        self.check_reach(reaches, &replay)?;
        ensure!(watched.has_existed, "there was no query `{query}` in that time");
        Ok(())
    }

    /// The head, once that has passed a time or will not soon. Until then, another cut may yet come at that time.
    pub(crate) fn head_after(&self, time: Option<Moment>) -> Result<Head> {
        let time = time.map_or(0, |it| it.time);
        let is_recent = || UNIX_EPOCH.elapsed().is_ok_and(|now| now.abs_diff(Duration::from_millis(time)) < RECENT);
        loop {
            let head = self.last_record()?;
            if head.record.last.time > time || !is_recent() {
                return Ok(head);
            }
            thread::sleep(POLL_INTERVAL);
        }
    }

    fn replay_to(&self, time: Option<Moment>, head: &Head, scratch: &Path, purpose: Purpose) -> Result<Replay<'_>> {
        let (replay, reaches) = self.seek((time, head), scratch, purpose)?;
        self.check_reach(reaches, &replay)?;
        if !replay.logs.knows_rows() {
            bail!("the first backup of {} has all of a batch that was not over then; name a later time", self.name());
        }
        Ok(replay)
    }

    fn check_reach(&self, reaches: bool, replay: &Replay) -> Result<()> {
        ensure!(reaches, "{} has nothing after {}", self.name(), replay.moment());
        Ok(())
    }
}

/// Whichever query has a name, through its replacements and the network's revisions.
///
/// The registry says that a query has failed only some cuts after it has. So the query is held to its quotas here too.
struct Watched<'a> {
    tenant: &'a str,
    name: &'a str,
    catalog: Catalog,
    /// The registry's position, at which the query was last looked up, and what was found.
    position: Position,
    query: Option<RegisteredQuery>,
    /// Its evaluation, while it has not failed.
    follower: Option<Follower>,
    /// If it has, and the registry does not say so: when it was last tried, and the pause since. The cluster may have merged that cut
    /// with later ones.
    pause: Option<(u64, u64)>,
    answer: Tally,
    has_existed: bool,
}

impl<'a> Watched<'a> {
    fn new(tenant: &'a str, name: &'a str, logs: &Replayer) -> Result<Watched<'a>> {
        let (catalog, position) = (logs.catalog()?, registry_position(logs));
        let (query, follower, pause, answer) = Default::default();
        let mut watched =
            Watched { tenant, name, catalog, position, query, follower, pause, answer, has_existed: false };
        watched.look_up(logs)?;
        watched.rebuild(Some(Basis::Merged), logs)?;
        Ok(watched)
    }

    /// Finds the query in the registry. Gives the one before.
    fn look_up(&mut self, logs: &Replayer) -> Result<Option<RegisteredQuery>> {
        match Replayed(logs).query(self.tenant, self.name) {
            Some(query) if query.known.has_parameters && query.known.present_failure().is_none() => {
                Err(explain(Failure::HasParameters(query.name), logs))
            }
            query => {
                self.has_existed |= query.is_some();
                Ok(std::mem::replace(&mut self.query, query))
            }
        }
    }

    /// Takes the cut at which the logs are, with its changes of the sources. Gives its diff, unless that is empty.
    fn step(&mut self, logs: &Replayer, changes: Vec<(Output, Changes)>) -> Result<Option<Diff>> {
        let (existed, revision, time) = (self.follower.is_some(), self.catalog.present().id, logs.point().time);
        if logs.registry().catalog.stored.tag.version != self.catalog.version {
            self.catalog = logs.catalog()?;
        }
        let has_moved = std::mem::replace(&mut self.position, registry_position(logs)) != self.position;
        let earlier = has_moved.then(|| self.look_up(logs)).transpose()?;
        let [before, now] =
            [earlier.as_ref().unwrap_or(&self.query), &self.query].map(|it| it.as_ref().map(|it| &it.known));
        let is_judged = before.zip(now).is_some_and(|(a, b)| (&a.verdict, &a.failure) != (&b.verdict, &b.failure));
        let diff = match (now.and_then(|it| it.verdict.as_ref()), &mut self.follower) {
            _ if before.map(|it| it.id) != now.map(|it| it.id) => self.rebuild(None, logs)?,
            (Some(&(_, Verdict::Fits { work })), _) if is_judged => self.rebuild(Some(Basis::Tried(work)), logs)?,
            _ if is_judged || self.catalog.present().id != revision => self.rebuild(Some(Basis::Merged), logs)?,
            (_, Some(follower)) => {
                let diff = follower.step(changes, time / 1000);
                let diff = self.unless_failed(diff, logs)?.unwrap_or_default();
                diff.iter().for_each(|rows| self.answer.add_all(rows));
                diff
            }
            _ if self.pause.is_some_and(|(since, pause)| since + pause <= time) => {
                self.rebuild(Some(Basis::Tried(0)), logs)?
            }
            _ => Vec::new(),
        };
        let is_news = existed != self.follower.is_some() || diff.iter().any(|rows| !rows.is_empty());
        Ok(is_news.then(|| self.describe(logs, existed, &diff)))
    }

    /// Evaluates it from scratch, unless the registry says that it has failed, and gives the difference from the answer before.
    fn rebuild(&mut self, basis: Option<Basis>, logs: &Replayer) -> Result<Vec<Changes>> {
        let before = std::mem::take(&mut self.answer).to_changes();
        self.follower = None;
        let Some(query) = self.query.as_ref().filter(|query| query.known.present_failure().is_none()) else {
            self.pause = None;
            return Ok(Vec::new());
        };
        let at = (&Replayed(logs) as &dyn Logs, logs.point().time / 1000);
        let started = Follower::new(&self.catalog, (self.tenant, &query.text, basis), at);
        let Some((follower, answer)) = self.unless_failed(started, logs)? else { return Ok(Vec::new()) };
        answer.iter().for_each(|rows| self.answer.add_all(rows));
        (self.follower, self.pause) = (Some(follower), None);
        let mut diff = Tally::default();
        answer.iter().for_each(|rows| diff.add_all(rows));
        diff.subtract_all(&before);
        Ok(vec![diff.to_changes()])
    }

    /// What an evaluation has given, unless the query has failed in it. It then has no answer.
    fn unless_failed<T>(&mut self, outcome: Result<T, Failure>, logs: &Replayer) -> Result<Option<T>> {
        let Err(Failure::QueryFailed(_)) = outcome else { return outcome.map(Some).map_err(|it| explain(it, logs)) };
        let pause = self.pause.map_or(FIRST_PAUSE_MILLIS, |(_, pause)| LONGEST_PAUSE_MILLIS.min(2 * pause));
        (self.follower, self.pause, self.answer) = (None, Some((logs.point().time, pause)), Tally::default());
        Ok(None)
    }

    fn describe(&self, logs: &Replayer, existed: bool, diff: &[Changes]) -> Diff {
        let (at, name) = (examined(logs, &self.catalog), || self.name.to_owned());
        let Some(follower) = &self.follower else {
            let cut_info = CutInfo { cut: at.cut.0, revision: at.revision, time: at.time, ..CutInfo::default() };
            let (added, removed) = (Vec::new(), vec![name()]);
            return Diff { cut_info, cursor: at.cursor, added, removed, cause: None, changes: BTreeMap::new() };
        };
        let cut_info = follower.describe(&at);
        let cause = logs.cuts().cause.as_ref().and_then(|cause| {
            let (source, &position) = cut_info.positions.get_key_value(self.catalog.source_name(cause.source)?)?;
            let meta = cause.meta.as_ref().and_then(|meta| meta.parse().ok());
            Some(Cause { source: source.clone(), position, meta })
        });
        let (added, changes) = (Vec::from_iter((!existed).then(name)), [(name(), offline::describe_diff(diff))].into());
        Diff { cut_info, cursor: at.cursor, added, removed: Vec::new(), cause, changes }
    }
}
