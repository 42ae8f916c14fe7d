//! The world of a host's [role](Host) in the simulation: its folder, and its datagrams.
//!
//! Those go over links between the supervisors, so that partitions and pauses lose and delay them too.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, sync::Arc};

use cutwater_log::{identify, read_history};
use cutwater_membership::{Call, Environment, Host, HostLogs, Known, Origin, State};
use cutwater_protocol::{SeenCut, Succession, catalog::HostReport};
use cutwater_runtime::{AddressBook, Disk, Event, Fatal, Instant, Io, Link, NodeId, Role, Service, decode};
use cutwater_topology::Catalog;

use crate::{hosts::index_of, supervisors::supervisor_of};

/// What outlasts a host's supervisor.
pub(crate) struct HostFolder {
    /// That in which it starts.
    pub(crate) state: State,
    /// A catalog that has yet to be saved.
    pub(crate) news: Option<(Known, Origin)>,
    pub(crate) has_permit: bool,
    /// Those of its log servers, in runs in which the host is to look at them.
    pub(crate) log_disks: BTreeMap<NodeId, Arc<dyn Disk>>,
    /// The latest cut that it has been told of.
    pub(crate) seen: Option<SeenCut>,
    /// Whether the logs have gone on from older folders.
    pub(crate) may_be_undone: bool,
}

impl HostFolder {
    pub(crate) fn new(state: State) -> Rc<RefCell<HostFolder>> {
        Rc::new(RefCell::new(HostFolder {
            state,
            news: None,
            has_permit: false,
            log_disks: BTreeMap::new(),
            seen: None,
            may_be_undone: false,
        }))
    }
}

#[derive(Default)]
struct Datagrams {
    received: Vec<Call>,
    unsent: Vec<(NodeId, Call)>,
}

/// How a run takes part in what a host does.
pub(crate) struct Hooks {
    /// Called when its folder has news.
    pub(crate) on_news: Box<dyn Fn()>,
    /// What it says of itself, if it says anything.
    pub(crate) report: Box<dyn Fn() -> Option<HostReport>>,
}

impl Default for Hooks {
    fn default() -> Hooks {
        Hooks { on_news: Box::new(|| ()), report: Box::new(|| None) }
    }
}

struct Surroundings {
    folder: Rc<RefCell<HostFolder>>,
    datagrams: Rc<RefCell<Datagrams>>,
    hooks: Hooks,
}

impl Environment for Surroundings {
    fn has_permit(&mut self) -> bool {
        self.folder.borrow().has_permit
    }

    fn logs(&mut self, _: &Catalog) -> HostLogs {
        let folder = self.folder.borrow();
        let found = Vec::from_iter(folder.log_disks.values().map(|disk| identify(&**disk).unwrap_or((None, true))));
        let histories = folder.log_disks.values().map(|disk| read_history(&**disk)).collect();
        HostLogs { cluster: found.iter().find_map(|it| it.0), have_entries: found.iter().any(|it| it.1), histories }
    }

    fn send(&mut self, host: &str, _: u16, call: &Call) {
        self.datagrams.borrow_mut().unsent.push((supervisor_of(index_of(host)), call.clone()));
    }

    fn receive(&mut self) -> Vec<Call> {
        std::mem::take(&mut self.datagrams.borrow_mut().received)
    }

    fn heartbeat(&mut self) -> Option<(usize, HostReport)> {
        self.folder.borrow().state.known().and((self.hooks.report)()).map(|report| (0, report))
    }

    fn seen_cuts(&mut self) -> Option<Vec<SeenCut>> {
        Some(Vec::from_iter(self.folder.borrow().seen))
    }

    fn note_cut(&mut self, seen: SeenCut) {
        let mut folder = self.folder.borrow_mut();
        if !folder.seen.is_some_and(|had| had.is_after(seen)) {
            folder.seen = Some(seen);
        }
    }

    fn note_undone(&mut self, seen: SeenCut) {
        assert!(self.folder.borrow().may_be_undone, "{seen:?} is reported as lost, and no history has been undone");
    }

    /// No run takes all hosts back to before a move.
    fn note_successions(&mut self, _: Vec<Succession>) {}

    fn go_by(&mut self, known: Known, origin: Origin) {
        self.folder.borrow_mut().news = Some((known, origin));
        (self.hooks.on_news)();
    }
}

/// The process of a host's supervisor.
pub(crate) struct HostMachine {
    host: Host<Surroundings>,
    datagrams: Rc<RefCell<Datagrams>>,
    links: BTreeMap<NodeId, Link>,
}

impl HostMachine {
    pub(crate) fn new(
        io: &mut dyn Io,
        name: &str,
        folder: &Rc<RefCell<HostFolder>>,
        told: Option<AddressBook>,
        hooks: Hooks,
    ) -> HostMachine {
        // What its last process had yet to save is lost.
        folder.borrow_mut().news = None;
        let (state, datagrams) = (folder.borrow().state.clone(), Rc::<RefCell<Datagrams>>::default());
        let world = Surroundings { folder: folder.clone(), datagrams: datagrams.clone(), hooks };
        HostMachine { host: Host::new(io, name.to_owned(), state, told, world), datagrams, links: BTreeMap::new() }
    }
}

impl Role for HostMachine {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        match (link.service, event) {
            (Service::Catalog, event) => self.host.handle(io, link, event)?,
            (_, Event::Received(message)) => self.datagrams.borrow_mut().received.push(decode(&message)?),
            (_, Event::Closed) => self.links.retain(|_, open| *open != link),
        }
        Ok(())
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        let deadline = self.host.poll(io)?;
        for (peer, call) in self.datagrams.borrow_mut().unsent.drain(..) {
            let link = *self.links.entry(peer).or_insert_with(|| io.connect(peer, Service::Ping));
            io.send(link, &call);
        }
        Ok(deadline)
    }
}
