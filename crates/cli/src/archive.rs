//! `cutwater archive`: keeps every cut outside the cluster. What the commands that read an archive share is here too.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use cutwater_api::Subject;
use cutwater_archive::{Moment, Options};
use cutwater_protocol::{Cut, examine::Question};
use cutwater_topology::Shard;
use jiff::{
    SignedDuration,
    civil::{DateTime, date},
    fmt::temporal::Pieces,
    tz::Offset,
};
use serde::de::DeserializeOwned;
use tempfile::TempDir;

use crate::{logging::Logging, remote::Access};

/// Store every cut in a folder or an object store, for `restore --archive`. Run two, and one is a standby
#[derive(clap::Args)]
#[command(after_help = "Example:\n  cutwater archive --to s3://backups/cutwater --keep 30d")]
pub struct Archive {
    /// A folder, or s3://BUCKET/PATH, gs://BUCKET/PATH or az://CONTAINER/PATH with the usual variables
    #[arg(long, value_name = "URL")]
    to: String,
    /// Delete what only the times before this need [default: delete nothing]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    keep: Option<Duration>,
    /// While the archive lags, have the cluster keep its history for so long at most, if its disks have room
    #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = humantime::parse_duration)]
    hold: Duration,
    /// Archive this cluster though it does not continue the archive, if that still ends with this record
    #[arg(long, value_name = "NUMBER")]
    continue_after: Option<u64>,
    /// Archive nothing, and have the cluster stop waiting for this archive and reporting on it
    #[arg(long, conflicts_with_all = ["keep", "hold", "continue_after"])]
    forget: bool,
    #[command(flatten)]
    access: Access,
    #[command(flatten)]
    logging: Logging,
}

impl Archive {
    pub fn run(self) -> Result<()> {
        self.logging.start();
        let client = self.access.client(Subject::Operator)?;
        if self.forget {
            return cutwater_archive::forget(client, &self.to);
        }
        let options = Options { keep: self.keep, hold: self.hold, continue_after: self.continue_after };
        cutwater_archive::run(client, cutwater_archive::Archive::create(&self.to)?, options)
    }
}

/// The document that answers a question at a time in an archive, or at its last cut. Without a tenant, the operator asks.
pub fn examine<T: DeserializeOwned>(
    url: &str,
    at: Option<&str>,
    tenant: Option<&str>,
    question: Question,
) -> Result<T> {
    let time = at.map(parse_moment).transpose().map_err(|help| anyhow!("with --archive, --at is a time: {help}"))?;
    let json = cutwater_archive::Archive::open(url)?.examine(time, asker(tenant)?, question, scratch()?.path())?;
    Ok(serde_json::from_slice(&json)?)
}

/// The name under which the queries of a tenant are registered, or else the operator's.
pub fn asker(tenant: Option<&str>) -> Result<&str> {
    tenant.map(|name| format!("tenant:{name}").parse::<Subject>()).transpose().context("--tenant names no tenant")?;
    Ok(tenant.unwrap_or(Shard::OPERATOR))
}

/// A folder for the sources' rows during a replay.
pub fn scratch() -> Result<TempDir> {
    TempDir::with_prefix("cutwater-replay-").context("cannot make a temporary folder")
}

/// A time, or a cursor that was read from an archive.
pub fn parse_moment(text: &str) -> Result<Moment, &'static str> {
    let cursor = text.rsplit_once('/').and_then(|(time, cut)| Some((time, Some(Cut(cut.parse().ok()?)))));
    let (time, cut) = cursor.unwrap_or((text, None));
    Ok(Moment { time: parse_time(time)?, cut })
}

/// In milliseconds since 1970.
pub fn parse_time(text: &str) -> Result<u64, &'static str> {
    // It is counted from the calendar, as a `jiff::Timestamp` ends before the last day of 9999.
    let since_1970 = |time: DateTime| time.duration_since(date(1970, 1, 1).into());
    let spelt = || {
        // A date alone is too vague, and a zone's name would be ignored.
        let pieces = Pieces::parse(text).ok()?;
        let is_plain = text.contains(':') && pieces.time_zone_annotation().is_none();
        let offset = pieces.to_numeric_offset().or(is_plain.then_some(Offset::UTC))?;
        Some(since_1970(pieces.date().to_datetime(pieces.time()?)) - offset.duration_since(Offset::UTC))
    };
    let in_seconds = || text.parse().ok().map(SignedDuration::from_secs).filter(|it| *it <= since_1970(DateTime::MAX));
    spelt()
        .or_else(in_seconds)
        .and_then(|time| time.as_millis().try_into().ok())
        .ok_or("write a time like 2027-01-04T09:30:00Z or 2027-01-04T10:30:00.250+01:00, or seconds since 1970")
}
