//! The archiver: a client of the cluster, which adds its cuts to the chain.
//!
//! It keeps nothing of its own. Each step reads where the chain ends, asks the cluster for its latest cut, and adds a record only
//! if that history leads through the chain's. So it is also a witness from outside: it notices a cluster that has gone back.
//!
//! A standby does the same once the chain has fallen some seconds behind. That only spares work, as two cannot add one number.

use std::{
    process,
    sync::mpsc::{self, Receiver},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use cutwater_client::{Client, ErrorCode};
use cutwater_protocol::{
    ClusterId, Cut, format_time,
    log::{
        Tip,
        archive::{ArchiveChange, ArchiveNote, Archives, Place, Point, Standing},
    },
};
use signal_hook::{
    consts::{SIGINT, SIGTERM},
    iterator::Signals,
};

use crate::{
    Archive,
    backups::{Draft, Manifest},
    chain::{Head, Kind, Record, Run, remember},
    cluster::Cluster,
    holes::Hole,
    object::{Damage, Writer},
    pruning::Pruner,
    store::{StoreError, name_of},
};

/// The time from one step to the next, and so about the most that a restore lacks.
const INTERVAL: Duration = Duration::from_secs(1);
/// The same while a run waits for its first backup, or the cluster for a note.
const SHORT_INTERVAL: Duration = Duration::from_millis(200);
/// Cuts that move no log get a record only once they span so many milliseconds.
const IDLE_MILLISECONDS: u64 = 2000;
/// A standby takes over once the chain is so many behind the cluster.
const TAKEOVER_MILLISECONDS: u64 = 4000;
/// It looks after every so many records whether a restore has asked for a pause, and ignores what was asked the second number before.
const PAUSE_RECORDS: [u64; 2] = [4, 60];
/// For how long it then adds nothing.
const PAUSE: Duration = Duration::from_secs(30);
/// A record has at most so many cuts.
const RECORD_CUTS: u64 = 4096;
/// The pause after a backup has failed doubles from the first of these to the second.
const BACKUP_BACKOFF: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(5 * 60)];
/// A failure that lasts is logged this often.
const WARNING_INTERVAL: Duration = Duration::from_secs(30);
/// For how long a change of a note is repeated until a cut has it.
const NOTE_TIMEOUT: Duration = Duration::from_secs(30);
/// After a signal, the last cuts have so long. Supervisors commonly kill after twice that.
const GRACE: Duration = Duration::from_secs(5);

/// What an archiver is told.
pub struct Options {
    /// For how long past times are kept, if not for ever.
    pub keep: Option<Duration>,
    /// For how long the cluster is to keep the history that the archive lacks.
    pub hold: Duration,
    /// If the chain ends with this record, any cluster may begin a run.
    pub continue_after: Option<u64>,
}

/// A failure that would come again.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Fatal(String);

/// Archives until a failure comes that would come again. On SIGINT or SIGTERM it adds the latest cuts, and returns.
pub fn run(client: Client, archive: Archive, options: Options) -> Result<()> {
    let signal = on_signal()?;
    let mut archiver = Archiver::new(Cluster(client), archive, options);
    let (mut warned, mut is_ending) = (None::<Instant>, false);
    loop {
        let began = Instant::now();
        let pause = match archiver.step(is_ending) {
            Ok(pause) if is_ending && pause == INTERVAL => return Ok(()),
            Ok(pause) => {
                warned.take().inspect(|_| tracing::info!("the cluster and the archive are in reach again"));
                pause
            }
            Err(error) if is_ending => return Err(error.context("the latest cuts are not archived")),
            Err(error) if error.is::<Fatal>() || !archiver.has_worked && is_refusal(&error) => return Err(error),
            Err(error) => {
                if warned.is_none_or(|at| at.elapsed() >= WARNING_INTERVAL) {
                    tracing::warn!("{error:#}; trying again");
                    warned = Some(Instant::now());
                }
                INTERVAL
            }
        };
        is_ending |= signal.recv_timeout(pause.saturating_sub(began.elapsed())).is_ok();
    }
}

/// Has a cluster drop its note of an archive, which need not be in reach.
pub fn forget(client: Client, url: &str) -> Result<()> {
    let (cluster, name) = (Cluster(client), name_of(url)?);
    let known = Vec::from_iter(cluster.ask(None)?.0.notes.into_iter().map(|note| note.name));
    let has = if known.is_empty() { "none".to_owned() } else { known.join(", ") };
    ensure!(known.contains(&name), "the cluster knows no archive {name}; it has {has}");
    settle(&cluster, ArchiveChange::Forget(name.clone()), |it| it.notes.iter().all(|note| note.name != name)).map(drop)
}

/// Repeats a change until the cut log's notes show it, and gives those.
fn settle(cluster: &Cluster, change: ArchiveChange, is_made: impl Fn(&Archives) -> bool) -> Result<Archives> {
    let began = Instant::now();
    loop {
        let (archives, _) = cluster.ask(Some(change.clone()))?;
        if is_made(&archives) {
            return Ok(archives);
        }
        ensure!(began.elapsed() < NOTE_TIMEOUT, "no cut has noted the change. An archiver may still be running");
        thread::sleep(SHORT_INTERVAL);
    }
}

fn on_signal() -> Result<Receiver<()>> {
    let (mut signals, (sender, receiver)) = (Signals::new([SIGINT, SIGTERM])?, mpsc::channel());
    thread::spawn(move || {
        signals.forever().next();
        _ = sender.send(());
        thread::sleep(GRACE);
        tracing::error!("the latest cuts are not archived, as that has taken longer than {GRACE:?}");
        process::exit(1);
    });
    Ok(receiver)
}

/// At the start, that is a mistake in the flags or the variables. Later it may be a credential that is about to be renewed.
fn is_refusal(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(cutwater_client::Error::Refused(why)) => why.status != 429,
        Some(other) => !matches!(other, cutwater_client::Error::Unavailable { .. }),
        None => error.downcast_ref::<StoreError>().is_some_and(|it| it.is_refusal),
    }
}

fn is_full(error: &anyhow::Error) -> bool {
    StoreError::within(error).is_some_and(|it| it.is_full)
}

/// What a cluster may do with a chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verdict {
    Continue,
    /// Its first run after a restore.
    Succeed,
    /// Another run, as it has repaired rows and so begun a new epoch.
    BeginAnew,
    Refuse(Standing),
}

fn judge(Record { kind, run, last, .. }: &Record, cluster: ClusterId, tip: &Tip) -> Verdict {
    match kind {
        Kind::Restored { epochs, .. } if cluster != run.cluster && epochs.contains(&tip.epoch.nonce) => {
            Verdict::Succeed
        }
        Kind::Restored { .. } if cluster == run.cluster => Verdict::Refuse(Standing::Replaced),
        _ if run.former.contains(&cluster) => Verdict::Refuse(Standing::Replaced),
        _ if cluster != run.cluster => Verdict::Refuse(Standing::Behind),
        _ if tip.leads_through(last) => Verdict::Continue,
        _ if tip.epoch > last.epoch && tip.cut > last.cut => Verdict::BeginAnew,
        _ => Verdict::Refuse(Standing::Behind),
    }
}

struct Archiver {
    cluster: Cluster,
    archive: Archive,
    options: Options,
    /// It has none once it is ending, so that another takes over at once.
    id: Option<u64>,
    /// Whether both the store and the cluster have served it.
    has_worked: bool,
    /// Whether it has looked for holes, and any that it has found is in the chain.
    is_checked: bool,
    /// Whether its last attempt to add cuts has failed.
    is_stuck: bool,
    /// Whether that was for lack of room.
    is_full: bool,
    /// Whether the store is known to create no object twice.
    is_fit: bool,
    /// The places of other archives with its id.
    copies: Vec<Place>,
    is_standing_by: bool,
    /// The last pause that it has made for a restore: the record at which that was asked for, and its end.
    pause: Option<(u64, Instant)>,
    /// While it has written the last record, as far as it knows: that, and the latest backup of its run.
    active: Option<(Record, Option<Manifest>)>,
    backup: BackupJob,
    survey: Option<JoinHandle<Result<Vec<Damage>>>>,
    pruner: Option<Pruner>,
}

enum BackupJob {
    /// With the pause after the next failure.
    Idle {
        not_before: Instant,
        backoff: Duration,
    },
    Running(JoinHandle<Result<Draft>>, Duration),
    /// It waits for the chain to come to its cut.
    Taken(Box<Draft>),
}

impl BackupJob {
    fn idle() -> BackupJob {
        BackupJob::Idle { not_before: Instant::now(), backoff: BACKUP_BACKOFF[0] }
    }
}

impl Archiver {
    fn new(cluster: Cluster, archive: Archive, options: Options) -> Archiver {
        let (id, backup) = (Some(fastrand::u64(..)), BackupJob::idle());
        Archiver {
            pruner: options.keep.map(Pruner::new),
            cluster,
            archive,
            options,
            id,
            has_worked: false,
            is_checked: false,
            is_stuck: false,
            is_full: false,
            is_fit: false,
            copies: Vec::new(),
            is_standing_by: false,
            pause: None,
            active: None,
            survey: None,
            backup,
        }
    }

    /// Adds a record if one is due, and says when to come again. If it `is_ending`, any cut is due.
    fn step(&mut self, is_ending: bool) -> Result<Duration> {
        if !self.has_worked {
            match self.check_fit() {
                // It is checked once pruning has made room.
                Err(error) if is_full(&error) => self.is_full = true,
                outcome => outcome?,
            }
        }
        self.id.take_if(|_| is_ending);
        self.poll_backup();
        // The chain is read first, so a cluster that has not gone back has all of it.
        let active = self.active.take();
        let head = match &active {
            Some((record, _)) => Some(Head { number: record.number, record: record.clone() }),
            None => self.archive.head()?,
        };
        let (archives, tip) = self.cluster.ask(None)?;
        self.has_worked = true;
        let Some(mut head) = head else {
            let name = self.archive.name();
            // A note from before format 13 has no steady time, and does not say its endpoint.
            let is_here =
                |note: &ArchiveNote| note.place() == self.place() || note.name == name && note.steady.is_none();
            ensure!(
                !archives.notes.iter().any(|note| is_here(note) && note.exists),
                "{name} is empty, though the cluster has been archived there. Mount it again, or run `cutwater archive --to {name} \
                 --forget` to have a new archive begin"
            );
            if archives.notes.iter().any(|note| note.name == name && note.exists) {
                tracing::warn!(
                    "{name} is empty, so a new archive begins. The cluster has one with that URL at another endpoint"
                );
            }
            return self.begin_run(None, &archives, &tip);
        };
        let verdict = judge(&head.record, archives.cluster, &tip);
        let is_damaged = head.record.number != head.number;
        match verdict {
            Verdict::Continue if !is_damaged => {}
            // A restore may have come since.
            _ if active.is_some() => return Ok(Duration::ZERO),
            _ if self.options.continue_after == Some(head.number) => {
                return self.begin_run(Some((head, 1)), &archives, &tip);
            }
            Verdict::Succeed if !is_damaged => return self.begin_run(Some((head, 0)), &archives, &tip),
            Verdict::BeginAnew if !is_damaged => return self.begin_run(Some((head, 1)), &archives, &tip),
            _ => return self.refuse(&head, verdict, &archives).map(|()| Duration::ZERO),
        }
        if !is_ending && self.pause.is_some_and(|(_, end)| Instant::now() < end) {
            return Ok(INTERVAL);
        }
        let age = tip.steady.saturating_sub(head.record.steady());
        if head.record.writer.is_some() && head.record.writer != self.id && !is_ending && age < TAKEOVER_MILLISECONDS {
            if !std::mem::replace(&mut self.is_standing_by, true) {
                tracing::info!("standing by, as another archiver has just added to the archive");
            }
            return Ok(INTERVAL);
        }
        // What is kept is counted back from the chain's end, unless that cannot move on. The store may be full.
        let time = if self.is_stuck { archives.time } else { head.record.last.time };
        if let Some(pruner) = &mut self.pruner {
            pruner.check_clock(&self.archive, &head.record, tip.steady)?;
            pruner.poll(&self.archive, time);
            // A record must not take the room that pruning frees for its mark.
            self.is_full.then(|| pruner.finish());
        }
        let has_hole = active.is_none() && !is_ending && self.mark_hole(&mut head.record)?;
        if active.is_some() && !head.record.run.is_surveyed {
            self.poll_survey(&mut head.record);
        }
        let backup = match active {
            Some((_, backup)) => backup,
            None => self.archive.latest_backup(&head.record)?,
        };
        let is_due = is_ending || has_hole || age >= IDLE_MILLISECONDS || matches!(self.backup, BackupJob::Taken(_));
        let outcome = self.extend_run(head, backup, is_due, (&archives, &tip));
        (self.is_stuck, self.is_full) = (outcome.is_err(), outcome.as_ref().is_err_and(is_full));
        outcome
    }

    fn check_fit(&mut self) -> Result<()> {
        self.is_fit = self.is_fit || self.archive.is_fit()?;
        let why = "ignores the condition that an object be absent, so two archivers could fork an archive there";
        ensure!(self.is_fit, Fatal(format!("the store of {} {why}", self.archive.name())));
        Ok(())
    }

    /// Looks for a hole, unless it has. If there is one, it has the run go on from the last record as one without a backup.
    fn mark_hole(&mut self, last: &mut Record) -> Result<bool> {
        let hole = if self.is_checked { None } else { self.archive.find_hole(last)? };
        self.is_checked = hole.is_none();
        let Some(Hole { damage, complete_through }) = hole else { return Ok(false) };
        let what = if complete_through.is_some() { "has a gap until its next backup" } else { "needs another backup" };
        tracing::warn!("the archive {what}, as {damage}");
        last.run.after_steady = Some(complete_through.unwrap_or(last.steady()));
        last.run.gaps += u64::from(complete_through.is_some());
        last.run.backups_from = last.number + 1;
        Ok(true)
    }

    /// Has the whole archive searched for holes while records go on being added. Once that is done, it counts them in the last record.
    fn poll_survey(&mut self, last: &mut Record) {
        match self.survey.take_if(|job| job.is_finished()).map(|job| job.join().expect("a survey does not panic")) {
            Some(Ok(holes)) => {
                holes.iter().for_each(|it| tracing::warn!("the archive has a gap among its earlier times, as {it}"));
                last.run.gaps += holes.len() as u64;
                last.run.is_surveyed = true;
            }
            Some(Err(error)) => tracing::warn!("the search for missing parts has failed, and begins again: {error:#}"),
            None => {
                let (archive, last) = (self.archive.clone(), last.clone());
                self.survey.get_or_insert_with(|| thread::spawn(move || archive.survey(&last)));
            }
        }
    }

    /// Adds the next cuts, if they have entries or are due anyway.
    fn extend_run(
        &mut self,
        head: Head,
        mut backup: Option<Manifest>,
        is_due: bool,
        (archives, tip): (&Archives, &Tip),
    ) -> Result<Duration> {
        let (mut record, mut body) = (head.record.clone(), Writer::new(&self.archive.store, head.number + 1));
        let cut = tip.cut.min(Cut(record.last.cut.0 + RECORD_CUTS));
        let copied = match self.cluster.copy(record.last, (tip, cut), &mut body) {
            Ok(copied) => copied,
            Err(error) => {
                body.abandon();
                let is_gone = matches!(error.downcast_ref(), Some(cutwater_client::Error::Refused(why)) if why.code == ErrorCode::LogGone);
                return if is_gone && archives.floor > record.last.cut {
                    self.begin_run(Some((head, 1)), archives, tip)
                } else {
                    Err(error)
                };
            }
        };
        let steady = copied.steady.max(record.logged_steady);
        if cut > record.last.cut && (copied.has_entries || is_due) {
            let bytes = record.bytes + body.bytes();
            record = Record {
                number: head.number + 1,
                writer: self.id,
                kind: Kind::Cuts,
                last: copied.last,
                bytes,
                logged_steady: steady,
                ..record
            };
            if !self.append(&record, body)? {
                return Ok(SHORT_INTERVAL);
            }
            self.heed_restore(&record)?;
        } else if record.number < record.run.backups_from {
            // No record has the mark of its hole yet.
            return Ok(INTERVAL);
        }
        if self.publish_backup(&record, tip)? {
            backup = self.archive.latest_backup(&record)?;
            self.pruner.iter_mut().for_each(Pruner::hasten);
        }
        if backup.as_ref().is_none_or(|it| it.is_outdated(&record, self.options.keep)) {
            self.begin_backup(&record);
        }
        let complete_through =
            if backup.is_some() { steady.unwrap_or(copied.last.time) } else { record.run.complete_through() };
        let mut note = self.note(&record, complete_through, Standing::Continues, archives);
        // Only a record that it has added here can tell this place from a copy.
        if record.writer == self.id {
            note.aliases = self.aliases(&record, archives)?;
        }
        let awaits_backup = backup.is_none() && !matches!(self.backup, BackupJob::Idle { .. });
        self.active = Some((record, backup)).filter(|(record, _)| record.writer == self.id);
        self.cluster.ask(Some(ArchiveChange::Note(note)))?;
        Ok(if cut < tip.cut {
            Duration::ZERO
        } else if awaits_backup {
            SHORT_INTERVAL
        } else {
            INTERVAL
        })
    }

    /// A restore from afar would lose every race for the next record, so it may ask for a pause.
    fn heed_restore(&mut self, last: &Record) -> Result<()> {
        let [every, within] = PAUSE_RECORDS;
        if last.number.is_multiple_of(every)
            && let Some(asked) = self.archive.pause_asked_at()?
            && asked >= last.run.number.max(last.number.saturating_sub(within))
            && self.pause.is_none_or(|(earlier, _)| earlier < asked)
        {
            tracing::warn!("adding nothing for {PAUSE:?}, as the archive is being restored");
            self.pause = Some((asked, Instant::now() + PAUSE));
        }
        Ok(())
    }

    /// Begins a run at the tip. If the chain has a head, that comes with how many gaps this adds.
    fn begin_run(&mut self, head: Option<(Head, u64)>, archives: &Archives, tip: &Tip) -> Result<Duration> {
        let (cluster, time) = (archives.cluster, archives.time);
        let last = Point { epoch: tip.epoch, cut: tip.cut, branch: tip.lineage.branch_at(tip.cut), time };
        let run = Run {
            number: 0,
            cluster,
            former: Vec::new(),
            after_time: tip.epoch.began.min(time),
            after_steady: Some(archives.began),
            gaps: 0,
            backups_from: 0,
            is_surveyed: head.as_ref().is_none_or(|(head, _)| head.record.run.is_surveyed),
        };
        let (archive, logged_steady) = (fastrand::u64(..), Some(tip.steady));
        let mut record =
            Record { archive, number: 0, writer: self.id, kind: Kind::Begins, run, last, bytes: 0, logged_steady };
        if let Some((Head { number, record: before }, gaps)) = &head {
            let run = &mut record.run;
            run.former = before.run.former.clone();
            remember(&mut run.former, before.run.cluster);
            run.former.retain(|&it| it != cluster);
            let (after_time, after_steady) = match self.archive.latest_backup(before)? {
                Some(_) => (before.last.time, before.steady()),
                None => (before.run.after_time, before.run.complete_through()),
            };
            if before.run.cluster == cluster {
                run.after_steady = Some(after_steady.min(tip.steady));
            }
            (run.number, run.after_time, run.gaps) = (number + 1, after_time, before.run.gaps + gaps);
            record = Record { archive: before.archive, number: number + 1, bytes: before.bytes, ..record };
        }
        // The floor must wait from now on, however long the store takes. Another archiver may yet come first with this record.
        let mut note = self.note(&record, record.run.complete_through(), Standing::Continues, archives);
        note.record = head.as_ref().map(|(head, _)| (head.record.number, head.record.writer));
        self.cluster.ask(Some(ArchiveChange::Note(ArchiveNote { exists: head.is_some(), ..note })))?;
        if self.append(&record, Writer::new(&self.archive.store, record.number))? {
            if head.is_some_and(|(_, gaps)| gaps > 0) {
                tracing::warn!(
                    "the archive has a gap, from {} until its next backup",
                    format_time(record.run.after_time)
                );
            }
            self.active = Some((record, None));
        }
        Ok(Duration::ZERO)
    }

    fn append(&mut self, record: &Record, body: Writer) -> Result<bool> {
        self.check_fit()?;
        let is_added = self.archive.append(record, body)?;
        if is_added && (std::mem::take(&mut self.is_standing_by) || record.kind == Kind::Begins) {
            tracing::info!(archive = self.archive.name(), cut = record.last.cut.0, "this archiver is active");
        }
        Ok(is_added)
    }

    fn place(&self) -> Place {
        (self.archive.name().to_owned(), self.archive.store.endpoint.clone())
    }

    /// The other places in the cluster's notes that are this very archive, which has a record.
    fn aliases(&mut self, record: &Record, known: &Archives) -> Result<Vec<Place>> {
        let (mut aliases, own) = (Vec::new(), self.place());
        for other in known.notes.iter().filter(|it| it.id == record.archive && it.place() != own) {
            let Some(noted) = other.record.filter(|_| !self.copies.contains(&other.place())) else { continue };
            if self.archive.has_record_of(noted)? {
                let is_copy = self.is_copy(other, noted, record);
                if is_copy { &mut self.copies } else { &mut aliases }.push(other.place());
            }
        }
        Ok(aliases)
    }

    /// Whether another place in this store is seen to have the record that its note names, and to lack one of this archive.
    fn is_copy(&self, other: &ArchiveNote, noted: (u64, Option<u64>), record: &Record) -> bool {
        let store = |(name, endpoint): Place| (name.split_once("://").map(|it| it.0.to_owned()), endpoint);
        let look = || {
            let there = Archive::open(&other.name)?;
            anyhow::Ok(there.has_record_of(noted)? && !there.has_record_of((record.number, record.writer))?)
        };
        store(other.place()) == store(self.place()) && look().unwrap_or(false)
    }

    fn note(&self, record: &Record, complete_through: u64, standing: Standing, known: &Archives) -> ArchiveNote {
        let (name, endpoint) = self.place();
        ArchiveNote {
            id: record.archive,
            name,
            exists: true,
            last: record.last,
            complete_through,
            gaps: record.run.gaps,
            hold: self.options.hold,
            standing,
            steady: Some(record.steady()),
            endpoint,
            cluster: Some(known.cluster),
            record: Some((record.number, record.writer)),
            aliases: Vec::new(),
        }
    }

    /// Tells the cluster why it may add nothing, so that its status says so, and fails with the same for this archiver's user.
    /// Returns only if the verdict is out of date: a cluster may be long in answering, and be restored meanwhile.
    fn refuse(&mut self, Head { number, record }: &Head, verdict: Verdict, archives: &Archives) -> Result<()> {
        let is_same = |now: Head| (now.record.run.number, &now.record.kind) == (record.run.number, &record.kind);
        if !self.archive.head()?.is_some_and(is_same) {
            return Ok(());
        }
        let (name, time) = (self.archive.name().to_owned(), format_time(record.last.time));
        let anyway =
            format!("To archive this cluster there all the same, after a gap, add `--continue-after {number}`");
        let Verdict::Refuse(standing) = verdict else {
            bail!(Fatal(format!("the last record of {name} is damaged, and the last good time is {time}. {anyway}")));
        };
        let is_own = record.run.cluster == archives.cluster;
        let mut note = self.note(record, if is_own { record.steady() } else { archives.began }, standing, archives);
        note.aliases = self.aliases(record, archives)?;
        let is_noted = |it: &ArchiveNote| (it.place(), it.id, it.standing) == (note.place(), note.id, standing);
        let is_settled = |now: &Archives| now.cluster != archives.cluster || now.notes.iter().any(is_noted);
        let settled = settle(&self.cluster, ArchiveChange::Note(note.clone()), is_settled)
            .context("the cluster cannot be told that the archive refuses it")?;
        if settled.cluster != archives.cluster {
            return Ok(());
        }
        bail!(Fatal(match standing {
            Standing::Replaced => format!("{name} has been restored, and takes no more of this cluster. {anyway}"),
            _ => format!(
                "writes were lost, or this is another cluster's archive: {name} has cuts up to {} of {time}, which this cluster \
                 lacks. Nothing is added. To get them back, run `cutwater restore --archive {name}` into empty folders. {anyway}",
                record.last.cut
            ),
        }))
    }

    fn begin_backup(&mut self, after: &Record) {
        if let BackupJob::Idle { not_before, backoff } = self.backup
            && Instant::now() >= not_before
        {
            let (archive, client, after) = (self.archive.clone(), self.cluster.0.sibling(), after.clone());
            self.backup = BackupJob::Running(thread::spawn(move || archive.draft_backup(client, after)), backoff);
        }
    }

    fn poll_backup(&mut self) {
        self.backup = match std::mem::replace(&mut self.backup, BackupJob::idle()) {
            BackupJob::Running(job, backoff) if job.is_finished() => match job.join().expect("a backup does not panic")
            {
                Ok(draft) => BackupJob::Taken(draft.into()),
                Err(error) => {
                    tracing::warn!("a backup has failed, and is taken again in {backoff:?}: {error:#}");
                    BackupJob::Idle {
                        not_before: Instant::now() + backoff,
                        backoff: BACKUP_BACKOFF[1].min(2 * backoff),
                    }
                }
            },
            other => other,
        };
    }

    /// Names the backup that has been taken, once the chain has come to it, and returns whether it has. The tip leads through the record.
    fn publish_backup(&mut self, record: &Record, tip: &Tip) -> Result<bool> {
        let BackupJob::Taken(draft) = &self.backup else { return Ok(false) };
        let Manifest { after, point, .. } = &draft.manifest;
        let is_of_run = (after.archive, after.run.number) == (record.archive, record.run.number)
            && after.number >= record.run.backups_from
            && point.cut >= after.last.cut
            && tip.leads_through(point);
        if is_of_run && point.cut > record.last.cut {
            return Ok(false);
        }
        let cut = point.cut.0;
        let BackupJob::Taken(draft) = std::mem::replace(&mut self.backup, BackupJob::idle()) else { unreachable!() };
        if is_of_run {
            self.archive.publish(*draft, record.number).context("a backup is incomplete, and is taken again")?;
            tracing::info!(cut, "a backup is archived");
        } else {
            draft.body.abandon();
        }
        Ok(is_of_run)
    }
}

#[cfg(test)]
mod tests {
    use cutwater_protocol::{BranchId, Epoch, Lineage};

    use super::*;
    use crate::chain::tests::record;

    #[test]
    fn only_the_cluster_that_has_the_last_cut_or_was_restored_may_add() {
        use {Standing::*, Verdict::*};
        let judge = |kind: &Kind, cluster, (began, nonce), cut, branches: &[(u64, u64)]| {
            let mut record = Record { kind: kind.clone(), ..record(9) };
            (record.last.branch, record.run.former) = (Some(BranchId(7)), vec![ClusterId(2)]);
            let mut lineage = Lineage::default();
            branches.iter().for_each(|&(first, id)| lineage.push(Cut(first), BranchId(id)));
            let tip = Tip {
                epoch: Epoch { began, nonce },
                cut: Cut(cut),
                steady: 0,
                lineage,
                last_earlier: None,
                last_before_11: None,
                last_before_13: None,
            };
            judge(&record, ClusterId(cluster), &tip)
        };
        let (open, restored) = (&Kind::Cuts, &Kind::Restored { after: 8, epochs: vec![44] });
        assert_eq!(judge(open, 1, (5, 1), 9, &[(1, 7)]), Continue);
        assert_eq!(judge(open, 1, (5, 1), 12, &[(1, 7), (10, 8)]), Continue);
        assert_eq!(judge(open, 1, (5, 1), 8, &[(1, 7)]), Refuse(Behind));
        assert_eq!(judge(open, 1, (5, 1), 12, &[(1, 7), (9, 8)]), Refuse(Behind));
        assert_eq!(judge(open, 1, (4, 3), 12, &[(1, 7)]), Refuse(Behind));
        assert_eq!(judge(open, 1, (6, 3), 12, &[]), BeginAnew);
        assert_eq!(judge(open, 1, (6, 3), 9, &[]), Refuse(Behind));
        assert_eq!(judge(open, 3, (6, 3), 12, &[]), Refuse(Behind));
        assert_eq!(judge(open, 2, (4, 3), 12, &[]), Refuse(Replaced));
        assert_eq!(judge(restored, 1, (5, 1), 12, &[(1, 7)]), Refuse(Replaced));
        assert_eq!(judge(restored, 3, (6, 44), 4, &[]), Succeed);
        assert_eq!(judge(restored, 3, (6, 45), 12, &[]), Refuse(Behind));
    }
}
