//! `cutwater demo`: the network in `examples/cloud`, running and busy, with nothing to set up.
//!
//! It is a plain `up` on a temporary folder, and its traffic goes through the gateways like anyone's. The example's files
//! are in the binary, so it runs from anywhere. The folder goes when the cluster does.

use std::{
    env,
    ffi::OsStr,
    fs, io,
    io::Write,
    path::Path,
    thread,
    time::{Duration, SystemTime},
};

use anstyle::{AnsiColor, Style};
use anyhow::{Context, Result};
use clap::{Args, FromArgMatches, value_parser};
use cutwater_api::{Subject, mint_for_subscription};
use cutwater_client::{Client, Credential, Transaction};
use cutwater_topology::Placement;

use crate::{
    data_dir::{DataDir, read_secret},
    up::Up,
};

macro_rules! example {
    ($name:literal) => {
        ($name, include_str!(concat!("../../../examples/cloud/", $name)))
    };
}

const NETWORK: [(&str, &str); 6] = [
    example!("network.toml"),
    example!("infra.dl"),
    example!("policy.dl"),
    example!("routing.dl"),
    example!("firewall.dl"),
    example!("exposure.dl"),
];
/// The first transaction of each source.
const FIRST_ROWS: [(&str, &str); 2] = [("policy", example!("policy.json").1), ("infra", example!("infra.json").1)];
const ALARMS: &str = example!("alarms.dl").1;

const TENANTS: [&str; 2] = ["acme", "globex"];
/// The traffic moves these machines among these subnets. It leaves the database in its vault, for the user to expose.
const MACHINES: [&str; 5] = ["web-1", "web-2", "web-3", "ci-1", "ci-2"];
const SUBNETS: [&str; 3] = ["edge", "dmz", "lab"];
/// Slow enough for a person to read the diffs.
const MOVE_INTERVAL: Duration = Duration::from_millis(400);
/// How long the token in the console's address lasts.
const TOKEN_TTL: Duration = Duration::from_secs(24 * 3600);
/// How long the first writes may take on a machine that is busy.
const TIMEOUT: Duration = Duration::from_secs(60);

const HEADING: Style = Style::new().bold();
const TYPED: Style = AnsiColor::Cyan.on_default();

/// Run a small cluster with traffic, to look at and to try things on
#[derive(clap::Args)]
pub struct Demo {
    /// Nodes take TCP ports from this one upward; the console is on this one
    #[arg(long, default_value_t = Placement::default().port, value_parser = value_parser!(u16).range(1..))]
    port: u16,
    /// Play no traffic, so that the only diffs are those that you cause
    #[arg(long)]
    still: bool,
}

impl Demo {
    pub fn run(self) -> Result<()> {
        let folder = tempfile::Builder::new().prefix("cutwater-demo-").tempdir().context("cannot make a folder")?;
        for (name, text) in NETWORK {
            fs::write(folder.path().join(name), text).context("cannot write the example's files")?;
        }
        let data = DataDir::make(&folder.path().join("data"))?;
        self.up(&folder.path().join("network.toml"), &data)?.run_and(move || {
            if let Err(error) = self.play(&data) {
                tracing::error!("the demo's traffic has stopped: {error:#}");
            }
        })
    }

    /// `up`, with one shard on any machine, and every other flag at its default.
    fn up(&self, network: &Path, data: &DataDir) -> Result<Up> {
        let port = format!("--port={}", self.port);
        let words = [
            OsStr::new("up"),
            network.as_ref(),
            "--data".as_ref(),
            data.0.as_ref(),
            port.as_ref(),
            "--shards=1".as_ref(),
        ];
        Ok(Up::from_arg_matches(&Up::augment_args(clap::Command::new("up")).try_get_matches_from(words)?)?)
    }

    fn play(&self, data: &DataDir) -> Result<()> {
        let record = data.started()?;
        let secret = read_secret(&record.secret_file)?;
        let client = |subject: &str| -> Result<Client> {
            let credential = Credential::Secret(secret.clone(), subject.parse()?);
            Ok(Client::new(record.gateways(), credential, None)?.with_timeout(TIMEOUT))
        };
        for (source, rows) in FIRST_ROWS {
            client(&format!("source:{source}"))?.write(source, serde_json::from_str(rows)?)?;
        }
        for owner in TENANTS.map(|tenant| format!("tenant:{tenant}")).iter().map(String::as_str).chain(["operator"]) {
            client(owner)?.add_query("alarms", ALARMS)?;
        }
        let (generation, expires) = (client("operator")?.generation()?, SystemTime::now() + TOKEN_TTL);
        let token = mint_for_subscription(&secret, &Subject::Operator, None, Some(generation), expires)?;
        print_instructions(&format!("{}console/#token={token}", record.gateways()[0]), data)?;
        if self.still {
            return Ok(());
        }
        let infra = client("source:infra")?;
        loop {
            thread::sleep(MOVE_INTERVAL);
            // The user is invited to break the cluster, and the traffic outlasts that.
            infra.flush("infra").and_then(|_| infra.write("infra", random_move())).ok();
        }
    }
}

/// Takes a machine out of whichever subnet it is in, and puts it into one.
fn random_move() -> Transaction {
    let pick = |names: &[&'static str]| names[fastrand::usize(..names.len())];
    let tenant = pick(&TENANTS);
    let machine = pick(&MACHINES);
    let placed = |subnets: &[&str]| {
        let rows = subnets.iter().map(|&subnet| vec![tenant.into(), machine.into(), subnet.into()]).collect();
        [("placed".to_owned(), rows)].into()
    };
    Transaction { delete: placed(&SUBNETS), insert: placed(&[pick(&SUBNETS)]), ..Transaction::default() }
}

/// Prints the console's address, and commands that work as they stand.
fn print_instructions(console: &str, data: &DataDir) -> Result<()> {
    let cutwater = env::args().next().unwrap_or_else(|| "cutwater".to_owned());
    let this = if DataDir::in_use().len() > 1 { format!(" --data {}", data.0.display()) } else { String::new() };
    let firewall = data.listings()?.into_iter().filter(|node| node.program.as_deref() == Some("firewall"));
    let pids = firewall.filter_map(|node| Some(node.pid?.to_string())).collect::<Vec<_>>().join(" ");
    let text = format!(
        "
{HEADING}The console{HEADING:#}
   {TYPED}{console}{TYPED:#}

{HEADING}Three things to try, in other terminals{HEADING:#}
1. Watch what the internet can reach in one tenant's cloud, as its machines move:
   {TYPED}{cutwater} watch alarms --tenant acme{this}{TYPED:#}
2. Open a route to the database, and see `+ alarms(db-1, 5432)` arrive. --delete takes it back:
   {TYPED}{cutwater} write infra --insert 'route(acme, edge, vault)'{this}{TYPED:#}
3. Freeze both copies of one arm of the diamond. The console shows who waits for it; the watch pauses, and
   then catches up without a false alarm:
   {TYPED}kill -STOP {pids}; sleep 15; kill -CONT {pids}{TYPED:#}

Ctrl-C stops the cluster and removes its data.
"
    );
    Ok(anstream::AutoStream::auto(io::stdout()).write_all(text.as_bytes())?)
}
