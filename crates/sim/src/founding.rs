//! Founding, replacing and restoring: hosts that begin empty, with their real role and their log servers, and a careless operator.
//!
//! The operator runs `init` on any host at any time, empties folders, and restores a backup into them. Hosts crash between any two
//! of their steps, and the network is cut. Whatever happens:
//!
//! 1. Each cluster is founded by an order of its own: a permit founds once.
//! 2. None is founded while a log server's folder is of another, so the logs never name two.
//! 3. Once all is healed, and the operator has done what `up` asks for, every host is a member of one cluster, with its catalog.

use std::{cell::RefCell, collections::BTreeSet, rc::Rc, sync::Arc, time::Duration};

use cutwater_log::{Backup, LogServer, Settings, identify};
use cutwater_membership::{Origin, State};
use cutwater_protocol::ClusterId;
use cutwater_runtime::{Disk, Io, NodeId, simulated::World};
use cutwater_topology::{Catalog, Definition, Layout, Network, NodeKind, Placement, Publisher};
use fastrand::Rng;

use crate::{
    host_machine::{Hooks, HostFolder, HostMachine},
    hosts::{host, index_of},
    scenario::random_duration,
    supervisors::supervisor_of,
};

const BACKUP: &[u8] = include_bytes!("../../cli/tests/cluster/formats/format6.backup");
const STEP: Duration = Duration::from_millis(50);
/// Several times what any start takes.
const LONG: Duration = Duration::from_secs(30);

struct Site {
    world: World,
    rng: Rng,
    folders: Vec<Rc<RefCell<HostFolder>>>,
    placement: Placement,
    /// Each log server, with its host.
    servers: Vec<(NodeId, usize)>,
    /// How many times a host has been given a permit or a backup.
    orders: usize,
    founded: BTreeSet<ClusterId>,
    /// One in so many of a host's steps is its last, if any is.
    crash_odds: Option<u8>,
}

impl Site {
    fn new(seed: u64, hosts: usize) -> Site {
        let placement = Placement { hosts: (0..hosts).map(host).collect(), ..Placement::default() };
        let (world, rng, founded) = (World::new(seed), Rng::with_seed(seed), BTreeSet::new());
        let mut site = Site {
            world,
            rng,
            folders: Vec::new(),
            placement,
            servers: Vec::new(),
            orders: 0,
            founded,
            crash_odds: None,
        };
        let layout = site.planned(0).layout.clone();
        site.servers =
            Vec::from_iter(layout.copies(Publisher::Cuts).into_iter().map(|id| (id, index_of(&layout.node(id).host))));
        for index in 0..hosts {
            let folder = HostFolder::new(State::Empty(site.planned(index)));
            site.folders.push(folder.clone());
            let name = host(index).name;
            let boot = move |io: &mut dyn Io| Ok(HostMachine::new(io, &name, &folder, None, Hooks::default()));
            site.world.add_at(supervisor_of(index), &format!("supervisor-{index}"), boot);
        }
        site
    }

    /// What follows from a host's own network file. No two have the same.
    fn planned(&self, index: usize) -> Arc<Catalog> {
        let schema = format!(".decl r{index}(x: number)");
        let network = Network::check(&Definition::new("[sources.s]\nschema = 's.dl'", [("s.dl", &*schema)])).unwrap();
        let layout = Layout::plan(&network, &self.placement).unwrap();
        Catalog::first(network, layout)
    }

    fn state(&self, index: usize) -> State {
        self.folders[index].borrow().state.clone()
    }

    fn servers_on(&self, index: usize) -> Vec<NodeId> {
        self.servers.iter().filter(|&&(id, at)| at == index && self.world.has(id)).map(|&(id, _)| id).collect()
    }

    fn crash(&mut self, index: usize) {
        self.servers_on(index).into_iter().chain([supervisor_of(index)]).for_each(|id| self.world.cut_power(id));
        self.folders[index].borrow_mut().news = None;
    }

    fn start(&mut self, index: usize) {
        self.world.start(supervisor_of(index));
        if self.state(index).known().is_some() {
            self.start_servers(index);
        }
    }

    fn start_servers(&mut self, index: usize) {
        for (id, _) in self.servers.clone().into_iter().filter(|&(_, at)| at == index) {
            let folder = self.folders[index].clone();
            if self.world.has(id) {
                self.world.start(id);
                continue;
            }
            self.world.add_at(id, &format!("log-{}", id.0), move |io| {
                let folder = &mut *folder.borrow_mut();
                folder.log_disks.insert(id, io.disk());
                let settings = Settings { may_found: folder.has_permit, ..Settings::default() };
                LogServer::new(io, folder.state.catalog().clone(), id, settings)
            });
        }
    }

    fn init(&mut self, index: usize) {
        if let State::Empty(_) = self.state(index) {
            self.orders += usize::from(!std::mem::replace(&mut self.folders[index].borrow_mut().has_permit, true));
        }
    }

    fn empty(&mut self, index: usize) {
        self.crash(index);
        self.servers_on(index).into_iter().for_each(|id| self.world.disk(id).wipe());
        let state = State::Empty(self.planned(index));
        let folder = &mut *self.folders[index].borrow_mut();
        (folder.state, folder.has_permit) = (state, false);
    }

    fn restore(&mut self, index: usize) {
        self.empty(index);
        let Backup { header, catalog, .. } = Backup::open(BACKUP).unwrap();
        let network = Network::check(&catalog.network().definition).unwrap();
        let restored =
            catalog.restore(&network, Layout::plan(&network, &self.placement).unwrap(), header.id, header.at);
        self.folders[index].borrow_mut().state = State::Restoring(Arc::new(restored));
        self.orders += 1;
    }

    /// Does what `up` does with a catalog, in its order, unless the host crashes on the way.
    fn save_news(&mut self, index: usize) {
        let Some((known, origin)) = self.folders[index].borrow_mut().news.take() else { return };
        let earlier = self.state(index);
        self.folders[index].borrow_mut().has_permit &= origin == Origin::Own;
        if self.crashes(index) {
            return;
        }
        if earlier.catalog().cluster != known.catalog.cluster {
            self.servers_on(index).into_iter().for_each(|id| self.world.kill(id));
        }
        self.folders[index].borrow_mut().state = known.clone().into();
        if let (State::Restoring(_), Origin::Own) = (earlier, origin) {
            self.make_logs(index, &known.catalog);
        }
        if !self.crashes(index) {
            self.start_servers(index);
        }
    }

    fn make_logs(&mut self, index: usize, catalog: &Catalog) {
        self.start_servers(index);
        let mut disks = Vec::new();
        for id in self.servers_on(index) {
            self.world.kill(id);
            self.world.disk(id).wipe();
            let NodeKind::Log { logs } = &catalog.layout.node(id).kind else { panic!("a log server") };
            disks.push((logs, self.folders[index].borrow().log_disks[&id].clone()));
        }
        let disks_of = |log| -> Vec<Arc<dyn Disk>> {
            disks.iter().filter(|(logs, _)| logs.contains(&log)).map(|(_, disk)| disk.clone()).collect()
        };
        Backup::open(BACKUP).unwrap().restore(catalog, disks_of).unwrap();
    }

    fn crashes(&mut self, index: usize) -> bool {
        let crashes = self.crash_odds.is_some_and(|odds| self.rng.u8(..odds) == 0);
        if crashes {
            self.crash(index);
        }
        crashes
    }

    /// The clusters that the log servers' folders name.
    fn clusters(&self) -> BTreeSet<ClusterId> {
        let servers = self.servers.iter().filter(|(id, _)| self.world.has(*id));
        servers.filter_map(|&(id, _)| identify(self.world.disk(id)).unwrap().0).collect()
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.world.now() + duration;
        while self.world.now() < end {
            self.world.run_for(STEP);
            (0..self.folders.len()).for_each(|index| self.save_news(index));
            let clusters = self.clusters();
            assert!(clusters.len() < 2, "the logs name {clusters:?}");
            self.founded.extend(clusters);
            assert!(self.founded.len() <= self.orders, "a cluster was founded without an order");
        }
    }

    fn all(&mut self, act: impl Fn(&mut Site, usize)) {
        (0..self.folders.len()).for_each(|index| act(self, index));
    }

    /// Every host must be a member of the cluster that the logs name, with one catalog.
    #[track_caller]
    fn assert_whole(&self) -> ClusterId {
        let (cluster, digest) = (self.clusters().pop_first().expect("a cluster"), self.state(0).catalog().cluster);
        for (index, folder) in self.folders.iter().enumerate() {
            let State::Member(known) = self.state(index) else { panic!("host {index} is no member") };
            assert_eq!((known.stored.cluster, known.catalog.cluster), (Some(cluster), digest), "host {index}");
            assert!(!folder.borrow().has_permit, "host {index} has kept a permit");
        }
        cluster
    }

    fn act_at_random(&mut self) {
        let index = self.rng.usize(..self.folders.len());
        match self.rng.u8(..16) {
            0 | 1 => self.init(0),
            2 => self.init(index),
            3 | 4 => self.empty(index),
            5 => self.all(Site::empty),
            6 => self.restore(index),
            7 => self.all(Site::restore),
            8 | 9 => self.crash(index),
            10 => self.world.isolate(&[self.servers_on(index), vec![supervisor_of(index)]].concat()),
            11 => self.world.heal(),
            12 => self.start(index),
            _ => self.all(Site::start),
        }
    }
}

fn founded(seed: u64, hosts: usize) -> (Site, ClusterId) {
    let mut site = Site::new(seed, hosts);
    site.init(0);
    site.run_for(LONG);
    let cluster = site.assert_whole();
    (site, cluster)
}

#[test]
fn empty_hosts_wait_for_a_permit_on_the_first_and_then_take_its_catalog() {
    let mut site = Site::new(1, 4);
    site.init(1);
    site.run_for(LONG);
    assert!((0..4).all(|index| matches!(site.state(index), State::Empty(_))));
    site.init(0);
    site.run_for(LONG);
    site.assert_whole();
    assert_eq!(site.state(3).catalog().cluster, site.planned(0).cluster);
}

#[test]
fn a_permit_waits_for_every_log_host_and_for_no_other() {
    let mut site = Site::new(1, 4);
    [2, 3].into_iter().for_each(|index| site.crash(index));
    site.init(0);
    site.run_for(LONG);
    assert!(matches!(site.state(0), State::Empty(_)));
    site.start(2);
    site.run_for(LONG);
    assert!((0..3).all(|index| matches!(site.state(index), State::Member(_))));
}

#[test]
fn a_first_host_that_is_replaced_rejoins_though_it_is_given_a_permit() {
    let (mut site, cluster) = founded(1, 3);
    site.all(Site::crash);
    site.empty(0);
    site.init(0);
    site.start(0);
    site.run_for(LONG);
    assert!(matches!(site.state(0), State::Empty(_)));
    site.all(Site::start);
    site.run_for(LONG);
    assert_eq!(site.assert_whole(), cluster);
}

#[test]
fn hosts_that_have_kept_their_catalogs_and_lost_all_logs_found_nothing() {
    let (mut site, _) = founded(1, 3);
    site.all(Site::crash);
    site.servers.clone().into_iter().for_each(|(id, _)| site.world.disk(id).wipe());
    site.all(Site::start);
    site.run_for(LONG);
    assert_eq!(site.clusters(), BTreeSet::new());
}

#[test]
fn a_backup_begins_a_cluster_only_on_all_log_hosts_and_is_later_set_aside() {
    let mut site = Site::new(1, 4);
    [0, 1].into_iter().for_each(|index| site.restore(index));
    site.all(Site::start);
    site.run_for(LONG);
    assert!((0..4).all(|index| site.state(index).known().is_none()));
    site.restore(2);
    site.start(2);
    site.run_for(LONG);
    let cluster = site.assert_whole();
    site.restore(0);
    site.start(0);
    site.run_for(LONG);
    assert_eq!(site.assert_whole(), cluster);
}

#[test]
fn a_careless_operator_founds_no_cluster_unasked_and_none_beside_another() {
    let seeds = std::env::var("SEEDS").map_or(20, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        let mut site = Site::new(seed, 1 + seed as usize % 4);
        site.crash_odds = Some(6);
        for _ in 0..40 {
            site.act_at_random();
            let pause = random_duration(&mut site.rng, LONG / 4);
            site.run_for(pause);
        }
        site.crash_odds = None;
        site.world.heal();
        site.all(Site::start);
        site.run_for(LONG);
        // A backup on only some hosts begins nothing, and one of another cluster joins nothing. `up` says so.
        for index in 0..site.folders.len() {
            let is_foreign = site.state(index).catalog().is_restored() != site.state(0).catalog().is_restored();
            if site.clusters().is_empty()
                || is_foreign && site.servers_on(index).is_empty()
                || matches!(site.state(index), State::Restoring(_))
            {
                site.empty(index);
            }
        }
        site.init(0);
        site.all(Site::start);
        site.run_for(LONG);
        site.assert_whole();
    }
}
