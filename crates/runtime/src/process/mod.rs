//! The production runtime: an event loop that runs one role with real sockets, files and threads.
//!
//! One thread waits for its sockets, hands the role whatever has come, polls it, and sends what it queued. That is one *turn*.
//! All that is sent on a connection in a turn costs one system call, and a node that falls behind works in larger, cheaper turns.
//!
//! A wake-up costs more CPU than most messages do, on both sides. So a process
//! whose role [names some links](Transport::defer_until_readable) sleeps until all of them are readable.
//! Within a host, small messages go through shared memory (`shm_channel`) instead of the kernel, and on a crowded one the small
//! processes share a few cores (`affinity`).

mod affinity;
mod boot_memory;
mod connection;
mod cores;
mod datagrams;
mod file_disk;
mod folder;
mod housekeeping;
mod links;
mod noise;
mod rss;
mod schedstat;
mod shm_channel;
mod socket;
mod socket_folder;
mod thread_pool;
mod writeback;

use std::{
    cell::OnceCell,
    io,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant as StdInstant, SystemTime},
};

use self::{
    affinity::Affinity, boot_memory::BootMemory, cores::Cores, links::Links, rss::RssMonitor,
    schedstat::SchedulerStats, thread_pool::ThreadPool,
};
pub use self::{
    affinity::SmallProcesses,
    datagrams::Datagrams,
    file_disk::FileDisk,
    socket::{listening_address, open_file_limit},
    socket_folder::SocketFolder,
};
use crate::{
    Address, AddressBook, Build, CatalogCheck, Clock, CpuWait, Disk, Fatal, Incarnation, Instant, Io, Jobs, Link,
    NodeId, Role, Secrets, Service, Storage, Transport,
    channels::{Channels, is_multiplexed},
    slack,
};

/// The longest that other events are deferred for the links that a role awaits.
const MAX_DEFERRAL: Duration = Duration::from_millis(150);
/// A turn that takes this long is large work, or has had to wait for its core.
const LONG_TURN: Duration = Duration::from_millis(20);
/// The time between two looks at the claims on the cores. It is below the shortest timeout.
const CLAIM_CHECK: Duration = Duration::from_millis(50);

/// The fingerprint that every node accepts from a dialer with the secret. It is a supervisor's, which may have yet to learn
/// what its cluster runs.
pub const ANY_CLUSTER: [u8; 32] = *b"a supervisor follows the catalog";

/// What a process needs to know of its cluster.
pub struct Config {
    /// Which node it is.
    pub me: NodeId,
    /// Where it is, and the other nodes as far as that is known.
    pub addresses: AddressBook,
    /// Whether other nodes dial it, at its own address.
    pub listen: bool,
    /// What nodes prove to one another that they hold.
    pub secrets: Secrets,
    /// Of the network and its layout. Nodes that disagree on those do not talk.
    pub fingerprint: [u8; 32],
    /// The build that it runs.
    pub build: Build,
    /// The format in force, until [`Transport::set_format`] says otherwise.
    pub format: u32,
    /// Its folder, which is made if need be.
    pub dir: PathBuf,
    /// Its host's [`SocketFolder`]. Without one, all its links are TCP.
    pub sockets: PathBuf,
}

/// Runs one role.
pub struct Process {
    links: Links,
    channels: Channels,
    slack_until: Instant,
    /// When it next looks whether the cores are claimed.
    next_claim_check: Instant,
    incarnation: Incarnation,
    build: Build,
    disk: Arc<FileDisk>,
    dir: PathBuf,
    /// Opened at its first use, as few roles have any.
    boot_memory: OnceCell<Option<BootMemory>>,
    thread_pool: ThreadPool,
    /// Each job holds a clone until it has finished.
    job_token: Arc<()>,
    scheduler: Option<SchedulerStats>,
    waker: Waker,
    random: fastrand::Rng,
    started: StdInstant,
    now: Instant,
    rss: RssMonitor,
    cores: Cores,
    affinity: Option<Affinity>,
    /// The connections of the role's hint for its next wait.
    awaited: Vec<Link>,
    /// Whether the last wait was too long to defer the next, which would only wake the process every `MAX_DEFERRAL`.
    is_idle: bool,
}

/// Has a process poll its role, from any thread.
#[derive(Clone)]
pub struct Waker(Arc<(mio::Waker, AtomicBool)>);

impl Waker {
    /// The role is polled after this call. Many calls in one turn cost no more than one.
    pub fn wake(&self) {
        let (waker, woken) = &*self.0;
        if !woken.swap(true, Ordering::AcqRel) {
            waker.wake().expect("an event counter that takes a write");
        }
    }

    fn rearm(&self) {
        self.0.1.swap(false, Ordering::AcqRel);
    }
}

impl Process {
    /// Opens the folder and the port.
    pub fn new(config: Config) -> io::Result<Process> {
        let disk = Arc::new(FileDisk::for_role(&config.dir)?);
        let (incarnation, build) = (config.addresses.incarnation(config.me), config.build.clone());
        let dir = config.dir.clone();
        let cores = Cores::new(&config.sockets);
        let (links, waker) = Links::new(config)?;
        let waker = Waker(Arc::new((waker, AtomicBool::new(false))));
        let random = fastrand::Rng::with_seed(getrandom::u64().map_err(io::Error::other)?);
        Ok(Process {
            links,
            channels: Channels::default(),
            slack_until: Instant::START + slack::LASTS,
            next_claim_check: Instant::START,
            incarnation,
            build,
            disk,
            dir,
            boot_memory: OnceCell::new(),
            thread_pool: ThreadPool::default(),
            job_token: Arc::default(),
            scheduler: SchedulerStats::open(),
            waker,
            random,
            started: StdInstant::now(),
            now: Instant::START,
            rss: RssMonitor::default(),
            cores,
            affinity: None,
            awaited: Vec::new(),
            is_idle: false,
        })
    }

    /// A handle for threads that have something for the role.
    pub fn waker(&self) -> Waker {
        self.waker.clone()
    }

    /// Says how to give free memory back. That is done when a thread has run out of jobs, and when the process has stopped growing.
    pub fn release_memory_with(&mut self, release: fn()) {
        self.thread_pool.on_thread_exit = Some(release);
    }

    /// Keeps the calling thread to a few cores while its turns are short, if the host has enough of such processes.
    pub fn pin_among(&mut self, processes: SmallProcesses) {
        self.affinity = Affinity::new(processes);
    }

    /// Has links open only to nodes whose catalog is of the same history.
    pub fn check_catalogs(&mut self, check: CatalogCheck) {
        self.links.catalog_check = Some(check);
    }

    /// Drives a role until it stops.
    pub fn run(&mut self, role: &mut dyn Role) -> Fatal {
        loop {
            if let Err(fatal) = self.turn(role) {
                // What the role has discarded should not be there at the next start.
                _ = self.disk.await_names();
                return fatal;
            }
        }
    }

    fn turn(&mut self, role: &mut dyn Role) -> Result<(), Fatal> {
        self.waker.rearm();
        let (began, deadline) = (self.now, role.poll(self)?);
        self.flush();
        if let Some(affinity) = &mut self.affinity {
            affinity.note_turn(began..self.now);
        }
        self.look_for_crowding(began);
        if let Some(release) = self.thread_pool.on_thread_exit
            && self.rss.has_settled(self.now)
        {
            self.spawn(Box::new(release));
        }
        self.wait(deadline)?;
        self.awaited.clear();
        let slept_at = self.now;
        self.read_clock();
        self.is_idle = self.now - slept_at >= MAX_DEFERRAL;
        while let Some((link, event)) = self.channels.next_event(self.now, || self.links.next_event()) {
            role.handle(self, link, event)?;
        }
        Ok(())
    }

    /// Renews the slack at the end of a turn, if that was long or the host is in a storm.
    fn look_for_crowding(&mut self, began: Instant) {
        if self.now - began >= LONG_TURN {
            self.renew_slack();
        } else if self.now >= self.next_claim_check && self.slack_lasts() < slack::LASTS / 2 {
            self.next_claim_check = self.now + CLAIM_CHECK;
            if self.cores.are_claimed() {
                self.renew_slack();
            }
        }
    }

    /// Waits for events, but not beyond the deadline. If that saves wake-ups, it lets them accumulate for a while.
    fn wait(&mut self, deadline: Instant) -> io::Result<()> {
        if self.links.is_bulk_transfer() {
            self.affinity.iter_mut().for_each(|affinity| affinity.unpin(self.now));
        } else if !self.awaited.is_empty() && !self.is_idle && deadline > self.now && !self.links.has_urgent_work() {
            return self.links.wait_for(&self.awaited, (deadline - self.now).min(MAX_DEFERRAL));
        }
        self.links.wait((deadline < Instant::NEVER).then(|| deadline - self.now))
    }

    fn read_clock(&mut self) {
        self.now = Instant::START + self.started.elapsed();
    }
}

impl Clock for Process {
    fn now(&self) -> Instant {
        self.now
    }

    fn wall_clock(&self) -> SystemTime {
        SystemTime::now()
    }

    fn cpu_wait(&self) -> CpuWait {
        self.scheduler.as_ref().and_then(SchedulerStats::run_delay).unwrap_or_default()
    }

    fn cpu_time(&self) -> Duration {
        schedstat::process_cpu_time()
    }

    fn host_idle_time(&self) -> Option<Duration> {
        self.cores.idle_time()
    }
}

impl Transport for Process {
    fn connect(&mut self, peer: NodeId, service: Service) -> Link {
        let mut dial = || self.links.dial(peer, service);
        if is_multiplexed(service) { self.channels.connect(peer, dial) } else { dial() }
    }

    fn forget_addresses(&mut self) {
        self.links.addresses = AddressBook::default();
    }

    fn set_address(&mut self, node: NodeId, address: &Address) {
        if self.links.set_address(node, address) {
            self.channels.on_moved(node);
        }
    }

    fn set_format(&mut self, format: u32) {
        self.links.set_format(format);
    }

    fn vouch_for(&mut self, digest: Option<u64>) {
        self.links.vouched = digest;
    }

    fn send_bytes(&mut self, link: Link, message: &[u8]) {
        if is_multiplexed(link.service) { self.channels.send(link, message) } else { self.links.send(link, message) }
    }

    fn unsent(&self, link: Link) -> usize {
        self.channels.unsent(link) + self.channels.connection(link).map_or(0, |link| self.links.unsent(link))
    }

    fn arriving(&self, link: Link) -> usize {
        self.links.arriving(link)
    }

    fn last_turn(&self, link: Link) -> Option<Instant> {
        self.channels.last_turn(link)
    }

    fn close(&mut self, link: Link) {
        if is_multiplexed(link.service) { self.channels.close(link) } else { self.links.close(link) }
    }

    fn close_all(&mut self) {
        self.links.close_all();
        self.channels.clear();
    }

    fn flush(&mut self) {
        self.channels.flush(&mut self.links);
        self.read_clock();
    }

    fn defer_until_readable(&mut self, link: Link) {
        self.awaited.extend(self.channels.connection(link).filter(|link| !self.awaited.contains(link)));
    }

    fn set_quiet(&mut self, link: Link, is_quiet: bool) {
        match is_multiplexed(link.service) {
            true => self.channels.set_quiet(link, is_quiet),
            false => self.links.set_quiet(link, is_quiet),
        }
    }

    fn reserve_files(&mut self, count: usize) {
        self.links.reserved_files = count;
    }

    fn slack_lasts(&self) -> Duration {
        self.slack_until - self.now
    }

    fn renew_slack(&mut self) {
        self.slack_until = self.now + slack::LASTS;
    }
}

impl Storage for Process {
    fn disk(&self) -> Arc<dyn Disk> {
        self.disk.clone()
    }

    fn note(&mut self) -> Vec<u8> {
        self.boot_memory().and_then(BootMemory::read).unwrap_or_default()
    }

    fn leave_note(&mut self, note: &[u8]) -> io::Result<()> {
        self.boot_memory().map_or(Ok(()), |memory| memory.write(note))
    }
}

impl Process {
    fn boot_memory(&self) -> Option<&BootMemory> {
        let warn = |error: &_| tracing::warn!(%error, "can leave no note in memory, so its next start needs both other replicas");
        let open = || BootMemory::open(&boot_memory::root(), &self.dir).inspect_err(warn).ok();
        self.boot_memory.get_or_init(open).as_ref()
    }
}

impl Jobs for Process {
    fn cores(&self) -> usize {
        self.cores.count
    }

    fn claim_cores(&mut self, is_claimed: bool) {
        self.cores.claim(is_claimed);
        self.renew_slack();
    }

    fn are_cores_claimed(&self) -> bool {
        self.cores.are_claimed()
    }

    fn set_background(&mut self, is_background: bool) {
        self.thread_pool.is_background = is_background;
    }

    fn hurry_jobs(&mut self) {
        self.thread_pool.hurry();
    }

    fn release_memory(&mut self) {
        if let Some(release) = self.thread_pool.on_thread_exit {
            self.spawn(Box::new(release));
        }
    }

    fn spawn_in_background(&mut self, work: Box<dyn FnOnce() + Send>) {
        let was_background = std::mem::replace(&mut self.thread_pool.is_background, true);
        self.spawn(work);
        self.thread_pool.is_background = was_background;
    }

    fn has_jobs(&self) -> bool {
        Arc::strong_count(&self.job_token) > 1
    }

    fn spawn(&mut self, work: Box<dyn FnOnce() + Send>) {
        let token = self.job_token.clone();
        let (waker, unpin) = (self.waker(), self.affinity.as_ref().map(Affinity::unpinning));
        self.thread_pool.run(Box::new(move || {
            unpin.into_iter().for_each(|unpin| unpin());
            work();
            drop(token);
            waker.wake();
        }));
    }
}

impl Io for Process {
    fn random(&mut self) -> u64 {
        self.random.u64(..)
    }

    fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    fn build(&self) -> Build {
        self.build.clone()
    }
}
