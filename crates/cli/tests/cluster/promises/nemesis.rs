//! The nemesis: the faults that a trial injects, alone or two at once.
//!
//! A write is on two disks of three, so one log server at most may lose data until it has caught up. Nothing outside
//! tells when it has, so all such faults of one trial fall on the same server.

use std::{
    fs, mem,
    ops::Range,
    path::PathBuf,
    thread,
    time::{Duration, Instant, SystemTime},
};

use rustix::process::Signal;

use super::{
    disks,
    disks::Image,
    trial::{Load, RETENTION, Trial},
    writers::LARGE_WRITES,
};
use crate::harness::wait_for;

/// Longer than an election takes, and than a restarted replica waits for a lease to run out.
const OUTAGE: Duration = Duration::from_secs(5);
/// Two of these make a short pause, which ends about when a reader gives up on a silent copy.
const HALF_A_STUTTER: Range<Duration> = Duration::from_millis(50)..Duration::from_millis(250);
/// Senders and their receivers. Some come twice, so that a short trial tries them often. One gateway is left for writes.
const HOPS: [(&str, &[&str]); 8] = [
    ("reach", &["far"]),
    ("log", &["log"]),
    ("log", &["reach", "far"]),
    ("log", &["log"]),
    ("reach", &["far"]),
    ("far", &["query"]),
    ("query", &["gateway-1", "gateway-2"]),
    ("log", &["query"]),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Pause,
    /// Its links close at once, and it stays away.
    Kill,
    EmptyDisk,
    OldDisk,
    DamagedDisk,
    FullDisk,
}

/// A fault that has yet to heal.
pub struct ActiveFault {
    fault: Fault,
    nodes: Vec<String>,
}

impl Trial {
    /// The names of the nodes that begin so.
    pub fn named(&self, prefixes: &[&str]) -> Vec<String> {
        let names = self.cluster.nodes().into_iter().map(|node| node.name);
        names.filter(|name| prefixes.iter().any(|prefix| name.starts_with(prefix))).collect()
    }

    pub fn derived(&self) -> Vec<String> {
        self.named(&["reach", "far", "query", "gateway"])
    }

    /// Two faults that overlap, again and again; now and then an outage, or a restart of everything.
    pub fn inject_random_faults(&mut self, load: &Load, lasting: Duration) {
        let (began, logs) = (Instant::now(), self.logs());
        while began.elapsed() < lasting {
            match self.random.u8(..12) {
                0 => self.restart_all(load),
                1 => {
                    let fault = self.random.choice([Fault::Kill, Fault::EmptyDisk, Fault::OldDisk]).unwrap();
                    self.outage(load, fault, &logs);
                }
                _ => {
                    let first = self.draw(load, &logs[0], &[]);
                    self.sleep_randomly(Duration::ZERO..RETENTION / 2);
                    let second = self.draw(load, &logs[0], &first.nodes);
                    let mut active_faults = [first, second];
                    self.random.shuffle(&mut active_faults);
                    for active_fault in active_faults {
                        self.sleep_randomly(Duration::ZERO..RETENTION);
                        self.heal(active_fault);
                    }
                }
            }
            // The next faults may fall on nodes that are still recovering, but not so often that nothing gets done.
            if self.random.bool() {
                load.await_traffic();
                self.sleep_randomly(Duration::ZERO..2 * RETENTION);
            }
        }
    }

    /// Short pauses that overlap, so that readers keep changing copy just as the one that they leave wakes up.
    pub fn stutter(&mut self, load: &Load, pauses: usize) {
        let mut earlier = self.inject(load, Fault::Pause, Vec::new());
        for _ in 0..pauses {
            let prefix = self.random.choice(["log", "reach", "far", "query"]).unwrap();
            let any_one = Vec::from_iter(self.random.choice(self.named(&[prefix])));
            let nodes = if self.random.bool() { self.read_first(prefix) } else { any_one };
            let later = self.inject(load, Fault::Pause, nodes);
            self.sleep_randomly(HALF_A_STUTTER);
            self.heal(mem::replace(&mut earlier, later));
        }
        self.heal(earlier);
    }

    /// Faults in the middle of what is large, at one hop after another.
    ///
    /// Some receivers stand still until part of a large write or cut is on its way to them. Then their sender fails, and
    /// they wake up to a part whose rest never comes. Half of the time one of them fails in turn, while it takes that in.
    pub fn fail_mid_transfer(&mut self, load: &Load, rounds: usize) {
        let fragile = self.logs().remove(0);
        let large_writes = || load.history().event_counts.get(LARGE_WRITES).copied();
        for &(from, to) in HOPS.iter().cycle().take(rounds * HOPS.len()) {
            let senders = self.read_first(from);
            let receivers = Vec::from_iter(self.named(to).into_iter().filter(|node| !senders.contains(node)));
            let (stillness, before) = (self.inject(load, Fault::Pause, receivers.clone()), large_writes());
            load.cue.notify_all();
            if to != ["log"] {
                wait_for("a large write", || (large_writes() > before).then_some(()));
            }
            self.sleep_randomly(RETENTION / 8..RETENTION / 2);
            let mut active_faults = vec![self.fail(load, senders, &fragile)];
            self.heal(stillness);
            if self.random.bool() {
                self.sleep_randomly(Duration::ZERO..RETENTION / 8);
                let receiver = self.random.choice(receivers).unwrap();
                active_faults.push(self.fail(load, vec![receiver], &fragile));
            }
            // Long enough for an election, or for a reader to turn to another copy.
            self.sleep_randomly(RETENTION / 2..3 * RETENTION / 4);
            active_faults.into_iter().for_each(|active_fault| self.heal(active_fault));
            load.await_traffic();
        }
    }

    /// Replica C misses some writes. Then B goes away, A suffers the fault, and A and C are left to themselves.
    pub fn outage(&mut self, load: &Load, fault: Fault, logs: &[String]) {
        let [a, b, c] = [0, 1, 2].map(|index| vec![logs[index].clone()]);
        load.await_traffic();
        let (old, c) = (self.images(&a), self.inject(load, Fault::Pause, c));
        // A and B may be recovering from earlier faults, so they cannot be relied on to take any.
        self.sleep_randomly(RETENTION..2 * RETENTION);
        let b = self.inject(load, Fault::Pause, b);
        (fault == Fault::Kill).then(|| self.forget_note(&a[0]));
        let a = self.inject_on(load, fault, a, old);
        let began = SystemTime::now();
        self.heal(a);
        self.heal(c);
        thread::sleep(OUTAGE);
        load.history().outages.push(began..SystemTime::now());
        self.heal(b);
    }

    /// Makes a log server's next start like that after a reboot: it finds no note by which it could resume.
    pub fn forget_note(&self, server: &str) {
        let notes = format!("/dev/shm/cutwater-{}", rustix::process::geteuid().as_raw());
        wait_for("its note", || {
            let files = fs::read_dir(format!("/proc/{}/fd", self.cluster.node(server).pid?)).ok()?.flatten();
            let note = files.filter_map(|file| fs::read_link(file.path()).ok()).find(|it| it.starts_with(&notes))?;
            fs::remove_file(note).ok()
        });
    }

    pub fn restart_all(&mut self, load: &Load) {
        load.history().faults.push((SystemTime::now(), "everything is killed".to_owned()));
        self.cluster.stop(Signal::KILL);
        self.up();
    }

    pub fn inject(&mut self, load: &Load, fault: Fault, nodes: Vec<String>) -> ActiveFault {
        let mut old = Vec::new();
        if fault == Fault::OldDisk {
            old = self.images(&nodes);
            self.sleep_randomly(Duration::ZERO..2 * RETENTION);
        }
        self.inject_on(load, fault, nodes, old)
    }

    pub fn heal(&mut self, ActiveFault { fault, nodes }: ActiveFault) {
        for node in &nodes {
            match fault {
                Fault::Pause | Fault::Kill => self.send(node, Signal::CONT),
                Fault::EmptyDisk | Fault::OldDisk | Fault::DamagedDisk => self.cluster.restart(&[node]),
                Fault::FullDisk => self.small_disks.as_ref().unwrap().free(&self.folder(node)),
            }
        }
    }

    /// Injects a fault and heals it at once.
    pub fn inject_and_heal(&mut self, load: &Load, fault: Fault, nodes: Vec<String>) {
        let active_fault = self.inject(load, fault, nodes);
        self.heal(active_fault);
    }

    /// Any fault, on any one node or all copies of something, but for those that are `spared`.
    fn draw(&mut self, load: &Load, fragile: &str, spared: &[String]) -> ActiveFault {
        use Fault::*;
        let full = if self.small_disks.is_some() { &[FullDisk; 3][..] } else { &[] };
        let fault = self.random.choice([&[Pause, Pause, Kill, Kill, EmptyDisk, OldDisk, DamagedDisk], full].concat());
        let fault = fault.unwrap();
        let logs = if matches!(fault, EmptyDisk | OldDisk | DamagedDisk) { fragile } else { "log" };
        let mut nodes = match self.random.choice([logs, logs, "reach", "far", "query", "query", "gateway", ""]) {
            Some("") | None => self.derived(),
            Some(prefix) => self.named(&[prefix]),
        };
        nodes.retain(|node| !spared.contains(node));
        self.random.shuffle(&mut nodes);
        nodes.truncate(self.random.choice([1, 1, 2, usize::MAX]).unwrap());
        self.inject(load, fault, nodes)
    }

    /// The log servers, in an order that is drawn once. The first is the one that may lose data.
    fn logs(&mut self) -> Vec<String> {
        if self.logs.is_empty() {
            self.logs = self.named(&["log"]);
            self.random.shuffle(&mut self.logs);
        }
        self.logs.clone()
    }

    /// Those of the nodes that begin so which a reader may prefer: any one replica of a log, or else the first copies.
    fn read_first(&mut self, prefix: &str) -> Vec<String> {
        let mut nodes = self.named(&[prefix]);
        let replica = self.random.choice(nodes.clone()).unwrap();
        let is_first = |node: &str| node.ends_with("-0") || node.ends_with("-0-1of2");
        nodes.retain(|node| if prefix == "log" { *node == replica } else { is_first(node) });
        nodes
    }

    /// Any fault that takes effect at once. Of the logs, only the `fragile` one loses data.
    fn fail(&mut self, load: &Load, nodes: Vec<String>, fragile: &str) -> ActiveFault {
        use Fault::*;
        let may_lose = nodes.iter().all(|node| !node.starts_with("log") || node == fragile);
        let faults = if may_lose { &[Pause, Kill, EmptyDisk, DamagedDisk][..] } else { &[Pause, Kill] };
        let fault = *self.random.choice(faults).unwrap();
        self.inject(load, fault, nodes)
    }

    fn inject_on(&mut self, load: &Load, fault: Fault, nodes: Vec<String>, mut old: Vec<Image>) -> ActiveFault {
        load.history().faults.extend((!nodes.is_empty()).then(|| (SystemTime::now(), format!("{fault:?} {nodes:?}"))));
        for node in nodes.iter().rev() {
            let folder = self.folder(node);
            match fault {
                Fault::FullDisk => self.small_disks.as_ref().unwrap().fill(&folder),
                Fault::Kill => {
                    self.cluster.restart(&[node]);
                    self.freeze(node);
                }
                _ => self.freeze(node),
            }
            match fault {
                Fault::EmptyDisk => disks::restore(&folder, &Image::new()),
                Fault::OldDisk => disks::restore(&folder, &old.pop().unwrap()),
                Fault::DamagedDisk => {
                    let mut image = disks::image(&folder);
                    disks::damage(&mut image, &mut self.random);
                    disks::restore(&folder, &image);
                }
                Fault::Pause | Fault::Kill | Fault::FullDisk => {}
            }
        }
        ActiveFault { fault, nodes }
    }

    fn images(&self, nodes: &[String]) -> Vec<Image> {
        let image = |node: &String| {
            self.freeze(node);
            let image = disks::image(&self.folder(node));
            self.send(node, Signal::CONT);
            image
        };
        nodes.iter().map(image).collect()
    }

    /// Returns once every thread of the node stands still.
    fn freeze(&self, node: &str) {
        wait_for("a node to stop", || {
            self.send(node, Signal::STOP);
            let pid = self.cluster.node(node).pid?;
            let mut threads = fs::read_dir(format!("/proc/{pid}/task")).ok()?.flatten();
            let is_stopped =
                |it: fs::DirEntry| fs::read_to_string(it.path().join("stat")).is_ok_and(|it| it.contains(") T "));
            threads.all(is_stopped).then_some(())
        });
    }

    fn send(&self, node: &str, signal: Signal) {
        self.cluster.signal(&[node], signal);
    }

    fn folder(&self, node: &str) -> PathBuf {
        let folder = self.cluster.node(node).dir.unwrap();
        fs::create_dir_all(&folder).unwrap();
        folder
    }

    fn sleep_randomly(&mut self, span: Range<Duration>) {
        thread::sleep(span.start + (span.end - span.start).mul_f64(self.random.f64()));
    }
}
