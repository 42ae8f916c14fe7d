//! Starts a cluster in a temporary folder and on free ports, and breaks it on request.

use std::{
    ffi::OsStr,
    fs,
    io::{BufRead, BufReader},
    net::TcpListener,
    path::{Path, PathBuf},
    process::{Child, Command, Output, Stdio},
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::{Duration, Instant},
};

use cutwater::Listing;
use cutwater_client::{Client, Credential};
use cutwater_protocol::catalog::StoredCatalog;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

/// Only a test that fails waits this long.
pub const TIMEOUT: Duration = Duration::from_secs(120);
/// Where `up` and the nodes write their log, if a test reads it.
pub const LOG: &str = "up.log";
/// Below the ports that the kernel hands out, one of which any client might take from a node that is restarting.
const PORTS: std::ops::Range<u16> = 9400..10_000;
const PORTS_PER_CLUSTER: u16 = 24;

pub struct Cluster {
    folder: TempDir,
    pub port: u16,
    /// On the last port of this cluster's block, which keeps other tests out of it, in this process or another.
    _claim: TcpListener,
    up: Option<Child>,
}

impl Cluster {
    /// A copy of the diamond, and nothing running.
    pub fn prepare() -> Cluster {
        Cluster::prepare_for("diamond")
    }

    /// A copy of the network in this folder, and nothing running.
    pub fn prepare_for(network: &str) -> Cluster {
        let folder = tempfile::tempdir().unwrap();
        let network = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cluster").join(network);
        for file in fs::read_dir(network).unwrap().flatten() {
            fs::copy(file.path(), folder.path().join(file.file_name())).unwrap();
        }
        let bind = |port| TcpListener::bind(("127.0.0.1", port)).ok();
        let claim = |first: u16| {
            let last = first + PORTS_PER_CLUSTER - 1;
            bind(last).filter(|_| (first..last).all(|port| bind(port).is_some())).map(|claim| (first, claim))
        };
        let (port, _claim) = wait_for("free ports", || PORTS.step_by(PORTS_PER_CLUSTER.into()).find_map(claim));
        Cluster { folder, port, _claim, up: None }
    }

    pub fn start() -> Cluster {
        let mut cluster = Cluster::prepare();
        cluster.up(&[]);
        cluster
    }

    /// Lets this host found a cluster of several.
    pub fn init(&self) {
        printed(&mut self.command(&["init", "--data", "data"]));
    }

    /// Runs `up`, until it says that the cluster is ready. A new one has one shard on any machine, unless the flags say otherwise.
    pub fn up(&mut self, flags: &[&str]) {
        let is_free = !flags.contains(&"--shards") && !self.path("data").exists();
        self.run(self.up_command().args(flags).args(is_free.then_some("--shards=1")));
    }

    /// Runs a command that starts a cluster, until it says that the cluster is ready.
    pub fn run(&mut self, up: &mut Command) {
        let up = self.spawn(up);
        let (mut lines, (ready, is_ready)) = (BufReader::new(up.stdout.take().unwrap()).lines(), mpsc::channel());
        thread::spawn(move || lines.any(|line| line.unwrap().starts_with("ready")).then(|| ready.send(())));
        let Err(error) = is_ready.recv_timeout(TIMEOUT) else { return };
        let ended = (error == RecvTimeoutError::Disconnected).then(|| self.up.take().unwrap().wait().unwrap());
        let log = fs::read_to_string(self.path(LOG)).unwrap_or_default();
        let last_lines = Vec::from_iter(log.lines().skip(log.lines().count().saturating_sub(20))).join("\n");
        let outcome = ended.map_or("still runs".to_owned(), |status| format!("has ended with {status}"));
        panic!("`up` has not said that it is ready, and {outcome}\n{last_lines}");
    }

    /// Has a command write to [`LOG`] what the test would show otherwise.
    pub fn log<'a>(&self, command: &'a mut Command) -> &'a mut Command {
        command.stderr(fs::File::options().create(true).append(true).open(self.path(LOG)).unwrap())
    }

    /// Makes every later write of this file of a data folder fail, by a folder in the place of its draft. Gives that folder.
    pub fn break_writes(&self, data: &str, file: &str) -> PathBuf {
        let draft = self.path(data).join(format!(".{file}.draft"));
        wait_for("its last write", || fs::create_dir(&draft).ok());
        draft
    }

    /// Runs a command that starts a cluster, and does not wait.
    pub fn spawn(&mut self, up: &mut Command) -> &mut Child {
        self.up.insert(up.stdout(Stdio::piped()).spawn().unwrap())
    }

    pub fn up_command(&self) -> Command {
        self.command(&["up", "network.toml", "--data", "data", "--port", &self.port.to_string()])
    }

    /// The binary, run in this cluster's folder. Client commands talk to this cluster.
    pub fn command(&self, arguments: &[&str]) -> Command {
        self.command_of(env!("CARGO_BIN_EXE_cutwater"), arguments)
    }

    /// The same with another build.
    pub fn command_of(&self, binary: impl AsRef<OsStr>, arguments: &[&str]) -> Command {
        let mut command = Command::new(binary);
        command.args(arguments).current_dir(&self.folder).env_clear().env("CUTWATER_DATA", "data").stdin(Stdio::null());
        // That is how a handicap of `scripts/handicap` gets in.
        command.env("CUTWATER_LOG", "warn").envs(std::env::var_os("LD_PRELOAD").map(|library| ("LD_PRELOAD", library)));
        command
    }

    /// Signals `up` alone, and says whether it then ended well.
    pub fn stop(&mut self, signal: Signal) -> bool {
        let mut up = self.up.take().expect("a running cluster");
        kill_process(Pid::from_child(&up), signal).unwrap();
        wait_for("`up` to end", || up.try_wait().unwrap()).success()
    }

    /// Signals `up` alone, and does not wait.
    pub fn signal_up(&self, signal: Signal) {
        kill_process(Pid::from_child(self.up.as_ref().expect("a running cluster")), signal).unwrap();
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// Whether this host has saved a later catalog than the first.
    pub fn has_saved_a_change(&self) -> bool {
        StoredCatalog::from_file(&fs::read(self.path("data/catalog")).unwrap()).unwrap().tag.version > 0
    }

    pub fn edit(&self, name: &str, old: &str, new: &str) {
        let text = fs::read_to_string(self.path(name)).unwrap();
        assert!(text.contains(old));
        fs::write(self.path(name), text.replace(old, new)).unwrap();
    }

    pub fn give_workers(&self, programs: &[&str], workers: u32) {
        for table in programs.iter().map(|program| format!("[programs.{program}]")) {
            self.edit("network.toml", &table, &format!("{table}\nworkers = {workers}"));
        }
    }

    pub fn nodes(&self) -> Vec<Listing> {
        serde_json::from_slice(&fs::read(self.path("data/nodes.json")).unwrap()).unwrap()
    }

    pub fn node(&self, name: &str) -> Listing {
        self.nodes().into_iter().find(|node| node.name == name).expect("a node of that name")
    }

    pub fn signal(&self, names: &[&str], signal: Signal) {
        for name in names {
            // The process that is listed may have just ended by itself.
            wait_for("the node to run", || kill_process(Pid::from_raw(self.node(name).pid? as i32)?, signal).ok());
        }
    }

    /// Kills nodes, and waits until `up` has started them again.
    pub fn restart(&self, names: &[&str]) {
        let before: Vec<_> = names.iter().map(|name| self.node(name).pid).collect();
        self.signal(names, Signal::KILL);
        for (name, before) in names.iter().zip(before) {
            wait_for("a new process", || self.node(name).pid.filter(|&pid| Some(pid) != before));
        }
    }

    /// Restarts nodes with their folders gone.
    pub fn wipe(&self, names: &[&str]) {
        self.signal(names, Signal::STOP);
        for name in names {
            // A thread may still finish making a file after the signal was sent. A node that was just wiped may have no folder yet.
            let folder = self.node(name).dir.unwrap();
            wait_for("the folder to go", || (fs::remove_dir_all(&folder).is_ok() || !folder.exists()).then_some(()));
        }
        self.restart(names);
    }

    /// A client of these gateways, which it tries in this order.
    pub fn client(&self, subject: &str, gateways: &[&str]) -> Client {
        self.client_at(subject, gateways.iter().map(|name| self.node(name).url.unwrap()))
    }

    /// A client that stays with one gateway, however slow. It calls that by another name, and so learns of no other.
    pub fn pinned_client(&self, subject: &str, gateway: &str) -> Client {
        self.client_at(subject, [format!("http://localhost:{}", self.node(gateway).port)])
    }

    fn client_at(&self, subject: &str, urls: impl IntoIterator<Item = String>) -> Client {
        let urls = urls.into_iter().map(|url| url.parse().unwrap()).collect();
        let secret = fs::read(self.path("data/secret")).unwrap().trim_ascii().to_vec();
        Client::new(urls, Credential::Secret(secret, subject.parse().unwrap()), None).unwrap().with_timeout(TIMEOUT)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if self.up.is_some() {
            self.stop(Signal::TERM);
        }
    }
}

#[track_caller]
pub fn wait_for<T>(what: &str, mut condition: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = condition() {
            return found;
        }
        assert!(began.elapsed() < TIMEOUT, "gave up waiting for {what}");
        thread::sleep(Duration::from_millis(10));
    }
}

/// What a command that succeeds prints.
#[track_caller]
pub fn printed(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    assert!(status.success(), "{status}: {}", String::from_utf8_lossy(&stderr));
    String::from_utf8(stdout).unwrap()
}

/// The command must end with status 1, and say this.
#[track_caller]
pub fn refused(command: &mut Command, expected: &str) {
    let Output { status, stderr, .. } = command.output().unwrap();
    let said = String::from_utf8_lossy(&stderr);
    assert!(status.code() == Some(1) && said.contains(expected), "{status}: {said}");
}
