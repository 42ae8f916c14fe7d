//! `cutwater apply` and `cutwater rollback`: change the network of a running cluster, and wait until that is in force.
//!
//! The cluster carries the change out by itself. If `apply` is interrupted, running it again waits for the same one. A
//! second `rollback` would instead undo the first, once that is in force.

use std::{
    collections::BTreeMap,
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use cutwater_api::{
    Apply as Request, NetworkText, RolloutState, Subject,
    status::{HostHealth, Status},
};
use cutwater_client::{Client, Error};
use cutwater_topology::{Definition, Network};
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;

use super::{access::Access, preview, status::some_of};
use crate::counted;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How often the hosts are looked at. One that starts or stops is heard only in part for less than this.
const HOSTS_INTERVAL: Duration = Duration::from_secs(5);

/// Change the running cluster's network, at one cut
///
/// New and changed programs are built beside the present ones while traffic flows. Then every subscriber gets the whole effect
/// in one diff. A refusal changes nothing.
#[derive(clap::Args)]
pub struct Apply {
    /// The network file
    network: PathBuf,
    #[command(flatten)]
    terms: Terms,
}

/// Apply the network before the present one, as a new revision
///
/// A second rollback undoes the first. If this is interrupted, see `status` before you repeat it.
#[derive(clap::Args)]
pub struct Rollback {
    #[command(flatten)]
    terms: Terms,
}

#[derive(clap::Args)]
struct Terms {
    /// Change nothing, and say what would be rebuilt, what would break, and how each answer would change
    #[arg(long)]
    preview: bool,
    // Lets a view go or change although it is read; there is no gain to measure. Off, as it ends tenants' queries for
    // good. Give it once `--preview` has named only queries that may end. No journal entry weighs it;
    // journal/revisions.md has the design of revisions.
    /// End the queries that read a view which goes, or gets other column types or another audience
    #[arg(long)]
    break_queries: bool,
    // Lets facts go; there is no gain to measure. Off, as a slip in a file would otherwise empty tenants' answers. Give it
    // once `--preview` has named only relations that may go. See journal/bugs/bug-557-an-apply-dropped-facts.md.
    /// Remove or rename sources and relations although they have rows
    #[arg(long)]
    drop_facts: bool,
    /// Give up unless the new programs have caught up within this time [default: 10m]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,
    #[command(flatten)]
    access: Access,
}

impl Apply {
    pub fn run(self) -> Result<()> {
        let definition = Network::load_new(&self.network)?.definition;
        let files = definition.files().map(|(path, text)| (path.to_owned(), text.to_owned())).collect();
        let text = NetworkText { network: definition.text().to_owned(), files };
        self.terms.apply(&self.terms.access.client(Subject::Operator)?, (text, None), "run this again to wait for it")
    }
}

impl Rollback {
    pub fn run(self) -> Result<()> {
        let client = self.terms.access.client(Subject::Operator)?;
        let networks = client.networks()?;
        let previous = networks.previous.context("the cluster has had only one network")?;
        let advice = format!(
            "see `cutwater status`, and repeat the rollback only if revision {} is still in force and none is staged, or it \
             undoes this one",
            networks.revision
        );
        self.terms.apply(&client, (previous, Some(networks.revision)), &advice)
    }
}

impl Terms {
    /// The text may be meant only `after` one revision. `advice` is what to do if the cluster is lost meanwhile.
    fn apply(&self, client: &Client, (text, after): (NetworkText, Option<u64>), advice: &str) -> Result<()> {
        if self.preview {
            let preview = client.preview(&text)?;
            list_changes(&client.networks()?.present, &text)?;
            return preview::print(&preview);
        }
        let timeout_ms = self.timeout.map(|timeout| timeout.as_millis() as u64);
        let request = Request { text, break_queries: self.break_queries, drop_facts: self.drop_facts, timeout_ms };
        let mut rollout = match after.map_or_else(|| client.apply(&request), |it| client.apply_after(&request, it)) {
            Err(error @ Error::Unavailable { .. }) => {
                Err(error).context(format!("the change may have begun; {advice}"))?
            }
            staged => staged?,
        };
        let mut progress = None;
        let (mut silent, mut looked) = (SilentSupervisors::default(), Instant::now());
        loop {
            match rollout.state {
                RolloutState::Building { revision, programs, caught_up } => {
                    let bar = progress.get_or_insert_with(|| announce(revision, &programs));
                    bar.set_position(caught_up as u64);
                    if looked.elapsed() >= HOSTS_INTERVAL {
                        silent.look(client, bar);
                        looked = Instant::now();
                    }
                }
                RolloutState::InForce { revision, cut } => {
                    progress.inspect(ProgressBar::finish_and_clear);
                    tell!("revision {revision} is in force from cut {cut}");
                    return crate::report_json(&json!({"revision": revision, "cut": cut}));
                }
                RolloutState::Refused { reason } => {
                    progress.inspect(ProgressBar::finish_and_clear);
                    bail!("the network is refused, and nothing has changed: {reason}")
                }
            }
            thread::sleep(POLL_INTERVAL);
            rollout = client.rollout(rollout.id).with_context(|| format!("the change goes on; {advice}"))?;
        }
    }
}

/// The hosts whose nodes are heard while their `up` is not, each with the number of looks in a row that have found it so.
#[derive(Default)]
struct SilentSupervisors(BTreeMap<String, u32>);

impl SilentSupervisors {
    /// Names each at the second look. Its nodes seem healthy, but get no catalog.
    fn look(&mut self, client: &Client, bar: &ProgressBar) {
        let Some(Status { hosts, .. }) = client.status().ok().and_then(|it| serde_json::from_value(it).ok()) else {
            return;
        };
        let earlier = std::mem::take(&mut self.0);
        for host in hosts.into_iter().filter(|it| it.health != HostHealth::Silent && it.processes.is_none()) {
            let looks = earlier.get(&host.name).unwrap_or(&0) + 1;
            if looks == 2 {
                bar.suspend(|| tell!("waiting for the `up` of {}, which is silent; continue or restart it", host.name));
            }
            self.0.insert(host.name, looks);
        }
    }
}

fn list_changes(present: &NetworkText, next: &NetworkText) -> Result<()> {
    let check = |NetworkText { network, files }: &NetworkText| {
        Network::check(&Definition::new(network, files.iter().map(|(path, text)| (&**path, &**text))))
    };
    let (present, next) = (check(present)?, check(next)?);
    if let changes @ [_, ..] = &next.all_differences(&present)[..] {
        tell!("{}", some_of(changes));
    }
    if let columns @ [_, ..] = &next.added_columns(&present)[..] {
        tell!("no revision can remove these new columns again: {}", some_of(columns));
    }
    Ok(())
}

fn announce(revision: u64, programs: &[String]) -> ProgressBar {
    match programs {
        [] => tell!("revision {revision} rebuilds no program"),
        _ => tell!("revision {revision} builds {}: {}", counted(programs.len(), "program"), some_of(programs)),
    }
    let style = ProgressStyle::with_template("catching up {bar:30} {pos}/{len} ({elapsed})").expect("a good template");
    ProgressBar::new(programs.len() as u64).with_style(style)
}
