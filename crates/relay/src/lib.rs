//! The role of a relay: a [`Tracker`] of the progress of some programs' subscriptions. It has no rows, and stores nothing.

use std::sync::Arc;

use cutwater_log_client::Reporter;
use cutwater_protocol::report::{Progress, Report};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId, Role, Service};
use cutwater_stream::{Inlet, Input, Tracker};
use cutwater_topology::{Catalog, Publisher, Reconfigure};

/// One relay.
pub struct Relay {
    tracker: Tracker,
    /// The cut log, which it follows only to report that it is in touch with the cluster.
    cuts: Inlet,
    reporter: Reporter,
}

impl Relay {
    /// The node `me`.
    pub fn new(catalog: &Catalog, me: NodeId) -> Relay {
        let inputs = Input::partitions(&catalog.layout, me, Publisher::Cuts, &[]);
        let cuts = Inlet::new(inputs.into_iter().map(|input| Input { standby: true, ..input }).collect());
        Relay { tracker: Tracker::default(), cuts, reporter: Reporter::new(catalog) }
    }

    /// See [`Tracker::skipped_cuts`].
    pub fn skipped_cuts(&self) -> u64 {
        self.tracker.skipped_cuts()
    }
}

impl Reconfigure for Relay {
    fn reconfigure(&mut self, _: &mut dyn Io, catalog: &Arc<Catalog>) -> Result<(), Fatal> {
        self.reporter.reconfigure(catalog);
        Ok(())
    }
}

impl Role for Relay {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        match (link.service, link.dialed) {
            (Service::Relay, false) => self.tracker.handle(io, link, event)?,
            (Service::Stream, true) => self.cuts.handle(io, link, event)?,
            (Service::Report, true) => _ = self.reporter.handle(io, link, &event)?,
            _ => io.close(link),
        }
        Ok(())
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        let deadline = self.tracker.poll(io);
        io.flush();
        while self.cuts.release().is_some() {}
        let report = || Report {
            progress: self.cuts.epoch().zip(self.cuts.released()).map(|(epoch, cut)| Progress {
                epoch,
                cut,
                needs: cut,
            }),
            waiting_for: Some(Publisher::Cuts),
            counters: vec![("skipped_cuts_total".to_owned(), self.tracker.skipped_cuts())],
            ..Report::default()
        };
        Ok(deadline.min(self.reporter.poll(io, report)).min(self.cuts.poll(io)))
    }
}
