//! Taking a backup: the state of every log at one cut, collected from their leaders as the client reads.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use axum::{extract::State, response::Response};
use cutwater_api::ErrorCode;
use cutwater_protocol::{
    Position,
    log::{
        Tip,
        backup::{Export, Exported, Header, MAGIC},
    },
};
use cutwater_runtime::record;
use cutwater_topology::{Catalog, Publisher, SourceId};
use tokio::time::{Instant, sleep};

use super::revisions::latest_catalog;
use crate::{
    Refusal, Reply, Request,
    http::{
        AppState,
        encode::{PagedResponse, Step},
        extract::{Expiry, Operator},
        problem::HttpError,
    },
};

/// For how long a log that does not answer is asked again, and a cut with all earlier writes is waited for.
const TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// The pause before a page is asked for again doubles from this to that. An idle source's is ready almost at once.
const FIRST_PAUSE: Duration = Duration::from_millis(1);
/// A leader keeps a pin for six times as long.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(5 * 60);

/// Take a backup
///
/// It has all that cannot be recomputed, at one cut. That holds every write that was acknowledged before the request, but for
/// those that `continued` keeps out. If a log fails meanwhile for long, the response is broken off.
#[utoipa::path(
    get, path = "/v1/backup", tag = "operations",
    responses((
        status = OK, description = "The file that `cutwater restore` reads",
        content_type = "application/octet-stream", body = String,
    )),
)]
pub(super) async fn take_backup(
    State(app): State<Arc<AppState>>,
    Operator(account): Operator,
    expiry: Expiry,
) -> Result<Response, HttpError> {
    let catalog = latest_catalog(&app).await?;
    let (mut sources, unused) = (catalog.lasting_sources(), unused_logs(&app, &catalog).await?);
    while sources > 0 && unused.contains(&Publisher::Source(SourceId(sources - 1))) {
        sources -= 1;
    }
    let logs = Vec::from_iter(Header::logs(sources).filter(|log| !unused.contains(log)));
    let at = choose_cut(&app, &logs, catalog.format).await?;
    let header = Header { id: fastrand::u64(..), at: (at.epoch, at.cut), sources, catalog: catalog.encode().into() };
    let mut unsent = MAGIC.to_vec();
    record::put_value(&mut unsent, &catalog.format);
    record::put_value(&mut unsent, &header);
    let backup = Backup {
        at,
        format: catalog.format,
        logs: Header::logs(sources).collect(),
        unused,
        token: 0,
        pause: FIRST_PAUSE,
        unsent,
        renewed: Instant::now(),
    };
    Ok(backup.respond(app, (account, expiry), "application/octet-stream").await?)
}

/// The logs of the sources that were only staged, and have no writes. Such a log may never have had a leader.
async fn unused_logs(app: &AppState, catalog: &Catalog) -> Result<BTreeSet<Publisher>, Refusal> {
    let mut unused = BTreeSet::new();
    for source in (0..catalog.lasting_sources()).map(SourceId).filter(|&source| catalog.is_only_staged(source)) {
        match app.role.call(Request::Position(source)).await {
            Reply::Position(Some(Position(0))) => _ = unused.insert(Publisher::Source(source)),
            Reply::Position(_) => {}
            other => return Err(other.into_refusal()),
        }
    }
    Ok(unused)
}

/// The first of the latest cuts that has all that the logs had when they were first asked.
async fn choose_cut(app: &AppState, logs: &[Publisher], format: u32) -> Result<Tip, Refusal> {
    let (deadline, mut wanted, mut tried) = (Instant::now() + TIMEOUT, None, None);
    while Instant::now() < deadline {
        let at = match app.role.call(Request::Tip).await {
            Reply::Tip(tip) => tip,
            other => return Err(other.into_refusal()),
        };
        // A second pin says that a cut is chosen.
        if tried.replace(at.clone()).as_ref() != Some(&at) {
            let (positions, stable): (Vec<_>, Vec<_>) = pin(app, logs, &at, format).await?.into_iter().unzip();
            if positions.iter().zip(wanted.get_or_insert(stable)).all(|(position, wanted)| position >= wanted) {
                pin(app, logs, &at, format).await?;
                return Ok(at);
            }
        }
        sleep(RETRY_INTERVAL).await;
    }
    Err(Refusal::new(ErrorCode::NotReached, format!("no cut came to hold the latest writes within {TIMEOUT:?}")))
}

/// Gives each log's position at the cut, and its latest.
async fn pin(app: &AppState, logs: &[Publisher], at: &Tip, format: u32) -> Result<Vec<(Position, Position)>, Refusal> {
    let pins =
        logs.iter().map(async |&log| match ask(app, Export { log, at: at.clone(), token: None, format }).await? {
            Exported::Pinned { position, stable } => Ok((position, stable)),
            other => panic!("{other:?} is no reply to a pin"),
        });
    futures_util::future::try_join_all(pins).await
}

/// Outlasts a change of leader.
async fn ask(app: &AppState, export: Export) -> Result<Exported, Refusal> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match app.role.call(Request::Export(export.clone())).await {
            Reply::Exported(exported) => return Ok(exported),
            Reply::Refused(why) if why.code == ErrorCode::Unavailable && Instant::now() < deadline => {}
            other => return Err(other.into_refusal()),
        }
        sleep(RETRY_INTERVAL).await;
    }
}

struct Backup {
    at: Tip,
    format: u32,
    /// Those that are left, and the token of the next page of the first.
    logs: VecDeque<Publisher>,
    token: u64,
    pause: Duration,
    /// Those that get no pages.
    unused: BTreeSet<Publisher>,
    unsent: Vec<u8>,
    renewed: Instant,
}

impl Backup {
    /// Keeps the pins of the logs that are yet to be read. Whether one is lost shows when its turn comes.
    async fn renew_pins(&mut self, app: &AppState) {
        let export = |&log| Export { log, at: self.at.clone(), token: None, format: self.format };
        let later = self.logs.iter().skip(1).filter(|log| !self.unused.contains(log));
        futures_util::future::join_all(later.map(|log| app.role.call(Request::Export(export(log))))).await;
        self.renewed = Instant::now();
    }
}

impl PagedResponse for Backup {
    async fn fetch(&mut self, app: &AppState, _: usize) -> Result<(), Refusal> {
        if self.renewed.elapsed() >= RENEWAL_INTERVAL {
            self.renew_pins(app).await;
        }
        let export = Export { log: self.logs[0], at: self.at.clone(), token: Some(self.token), format: self.format };
        let is_unused = self.unused.contains(&export.log);
        let exported = if is_unused { Exported::Page(Default::default(), 0) } else { ask(app, export).await? };
        if let Exported::Pending(next) | Exported::Page(_, next) = exported {
            self.token = next;
        }
        let Exported::Page(page, _) = exported else {
            sleep(self.pause).await;
            self.pause = RETRY_INTERVAL.min(2 * self.pause);
            return Ok(());
        };
        self.pause = FIRST_PAUSE;
        record::put(&mut self.unsent, &page);
        if page.is_empty() {
            self.logs.pop_front();
            self.token = 0;
        }
        Ok(())
    }

    fn render(&mut self, out: &mut Vec<u8>, _: usize) -> Step {
        out.append(&mut self.unsent);
        if self.logs.is_empty() { Step::Done } else { Step::NeedsPage }
    }
}
