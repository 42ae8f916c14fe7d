//! The one other node: it sends requests, reports as a program, and reads each source's stream at each of its replicas.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cutwater_log_client::{Client, CutFollower, Reporter};
use cutwater_protocol::{
    Cut,
    log::{Reply, Request},
    report::{Progress, Report},
};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId, Role, Service};
use cutwater_stream::{Delta, Inlet, Input, Selection};
use cutwater_topology::{Catalog, Layout, Network, Publisher, SourceId};

use crate::checker::{Checker, Rows};

/// Longer than a write waits for the positions that it follows.
const TIMEOUT: Duration = Duration::from_secs(40);

/// What the client reports, given how far it has really come; `None` to be silent.
pub type ReportScript = Box<dyn FnMut(Option<Progress>) -> Option<Report>>;

pub struct TestClient {
    network: Arc<Network>,
    layout: Arc<Layout>,
    me: NodeId,
    client: Client<u64>,
    next_request_id: u64,
    pub replies: BTreeMap<u64, Reply>,
    pub cut_follower: CutFollower,
    pub readers: Vec<Reader>,
    pub checker: Checker,
    reporter: Reporter,
    next_report: Instant,
    pub report_script: ReportScript,
}

/// Follows one log's stream at one replica only.
pub struct Reader {
    pub log: Publisher,
    pub replica: NodeId,
    inlet: Inlet,
    /// A delta of a cut that the cut follower has yet to hear of.
    early: Option<Delta>,
    /// The cut of its snapshot.
    pub since: Option<Cut>,
    pub cut: Option<Cut>,
    pub rows: Rows,
}

impl TestClient {
    pub fn new(io: &mut dyn Io, network: Arc<Network>, layout: Arc<Layout>, me: NodeId) -> Self {
        let logs = (0..network.sources.len()).map(|id| Publisher::Source(SourceId(id))).chain([Publisher::Registry]);
        let readers = logs.flat_map(|log| layout.copies(log).into_iter().map(move |replica| Reader::new(log, replica)));
        TestClient {
            client: Client::new(io, layout.clone()),
            next_request_id: 0,
            replies: BTreeMap::new(),
            cut_follower: CutFollower::new(&layout, me),
            readers: readers.collect(),
            checker: Checker::default(),
            reporter: Reporter::new(&Catalog::first(network.clone(), layout.clone())),
            next_report: Instant::START,
            report_script: Box::new(|progress| Some(Report { progress, ..Report::default() })),
            network,
            layout,
            me,
        }
    }

    /// Sends a request, and returns the number under which its reply will be.
    pub fn send(&mut self, io: &mut dyn Io, request: Request) -> u64 {
        self.next_request_id += 1;
        self.checker.sent(self.next_request_id, &request);
        self.client.submit(io, self.next_request_id, request, TIMEOUT);
        self.next_request_id
    }

    /// Starts to read a log at every replica from the floor, as a node that has lost its disk does.
    pub fn read_afresh(&mut self) {
        self.readers.iter_mut().for_each(|reader| *reader = Reader::new(reader.log, reader.replica));
    }

    fn report(&mut self, io: &mut dyn Io) {
        let progress = self.cut_follower.epoch().zip(self.cut_follower.latest());
        let progress = progress.map(|(epoch, cut)| Progress { epoch, cut, needs: cut });
        let upper = Some(crate::registry::upper(self));
        self.next_report = match (self.report_script)(progress) {
            Some(report) => self.reporter.poll(io, || Report { upper, ..report }),
            None => io.now() + Duration::from_secs(1),
        };
    }
}

impl Role for TestClient {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        if link.service == Service::Log {
            self.client.handle(io, link, event)?;
        } else if link.service == Service::Report {
            self.reporter.handle(io, link, &event)?;
        } else if let Some(reader) = self.readers.iter_mut().find(|reader| reader.inlet.owns(link)) {
            if reader.inlet.handle(io, link, event).is_err() {
                *reader = Reader::new(reader.log, reader.replica);
            }
        } else if !self.cut_follower.owns(link) {
            io.close(link);
        } else if self.cut_follower.handle(io, link, event).is_err() {
            self.cut_follower = CutFollower::new(&self.layout, self.me);
        }
        Ok(())
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        let mut deadline = self.client.poll(io).min(self.cut_follower.poll(io));
        while let Some((request_id, reply)) = self.client.take_reply() {
            self.checker.answered(request_id, &reply);
            self.replies.insert(request_id, reply);
        }
        self.checker.follow(&self.cut_follower, self.network.sources.len());
        for reader in &mut self.readers {
            reader.release(&self.cut_follower, &mut self.checker);
            deadline = deadline.min(reader.inlet.poll(io));
        }
        if io.now() >= self.next_report {
            self.report(io);
        }
        Ok(deadline.min(self.next_report))
    }
}

impl Reader {
    fn new(log: Publisher, replica: NodeId) -> Self {
        let selections =
            (0..cutwater_log_client::registry::RELATIONS).map(|relation| Selection::all(relation, relation));
        let inlet = Inlet::new(vec![Input {
            publisher: log,
            copies: vec![replica],
            names: vec!["replica".into()],
            selections: selections.collect(),
            slack: Duration::ZERO,
            standby: false,
        }]);
        Reader { log, replica, inlet, early: None, since: None, cut: None, rows: Rows::default() }
    }

    fn release(&mut self, cut_follower: &CutFollower, checker: &mut Checker) {
        while let Some(delta) = self.early.take().or_else(|| self.inlet.release()) {
            let epoch = self.inlet.epoch().expect("the epoch of a release");
            if Some((epoch, delta.cut)) > cut_follower.epoch().zip(cut_follower.latest()) {
                self.early = Some(delta);
                return;
            }
            self.rows.apply(&delta);
            checker.read(self.log, epoch, &delta, &self.rows);
            (self.since, self.cut) = (self.since.or(Some(delta.cut)), Some(delta.cut));
        }
    }
}
