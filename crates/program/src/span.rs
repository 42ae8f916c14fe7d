//! Where a version of a program begins and ends.
//!
//! One that a revision has brought starts no earlier than where that was staged, and runs at a low priority until the commit.
//! One that a revision has replaced stops at that revision's first cut, and frees its evaluator. Until the floor is there it
//! still serves its stream, to whoever replays from the floor.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use cutwater_protocol::{
    Cut, Epoch,
    report::{Progress, Report},
};
use cutwater_runtime::{Fatal, Instant, Io};
use cutwater_topology::{Catalog, NodeKind, Reconfigure};

use crate::ProgramNode;

impl ProgramNode {
    /// Nobody waits for a staged version, nor for a standby that no first copy reads.
    pub(crate) fn set_priority(&mut self, io: &mut dyn Io) {
        let is_standby = self.setup.kind.is_standby();
        let is_unread = is_standby && !self.outlet.is_read(io.now());
        self.deferral.set_unread_standby(io, is_unread);
        if is_standby {
            self.inlet.set_read(io.now(), !is_unread);
        }
        if self.span.is_staged {
            io.set_background(true);
        }
    }

    /// The last cut that it is to evaluate.
    pub(crate) fn last_cut(&self) -> Cut {
        self.span.until.filter(|&(epoch, _)| Some(epoch) == self.inlet.epoch()).map_or(Cut(u64::MAX), |(_, cut)| cut)
    }

    /// The last cut of its stream, if nobody needs a later one. So a copy that starts with that loads nothing.
    pub(crate) fn end_of_span(&self) -> Option<(Epoch, Cut)> {
        // A stream must not be left in the middle of a cut.
        let until = self.span.until.filter(|_| !self.runner.has_output())?;
        let reached = self.outlet.stream(self.publisher).extent().map(|kept| (kept.epoch, kept.upper))?;
        (reached >= until).then_some(reached)
    }

    /// Lets go of its inputs and its rows, and serves its stream.
    pub(crate) fn serve_only(&mut self, io: &mut dyn Io, (epoch, cut): (Epoch, Cut)) -> Result<Instant, Fatal> {
        if !std::mem::replace(&mut self.is_finished, true) {
            self.inlet.close(io);
            self.state.end_trial(io);
            self.tenant_trials.end(io);
            self.drop_evaluator(io);
            // Or the next process would load, only to make the last cuts again.
            self.outlet.stream_mut(self.publisher).flush()?;
        }
        if let Some(notice) = self.own_gaps.of(epoch)
            && !self.outlet.follow(self.publisher, notice.epoch, &notice.lineage)?
        {
            return Err(Fatal::Restored("this copy's stream was"));
        }
        let progress = Some(Progress { epoch, cut, needs: Progress::NEEDS_NOTHING });
        let deadline = self.outlet.poll(io)?;
        self.tell_relays(io);
        Ok(deadline.min(self.reporter.poll(io, || Report { progress, ..Report::default() })))
    }
}

impl ProgramNode {
    /// Turns to the servers that its sources' logs have moved to, if any have. Trials begin anew.
    fn follow_logs(&mut self, io: &mut dyn Io, layout: &cutwater_topology::Layout) {
        let me = self.me;
        if self.setup.inputs.iter_mut().filter_map(|input| input.follow_log(layout, me).then_some(())).count() > 0 {
            self.inlet.follow_logs(io, layout, me);
            self.absences.fetch.iter_mut().for_each(|fetch| fetch.inlet.follow_logs(io, layout, me));
            self.images.iter_mut().filter_map(|it| it.audit_inlet()).for_each(|it| it.follow_logs(io, layout, me));
            self.state.end_trial(io);
            self.tenant_trials.end(io);
        }
    }
}

impl Reconfigure for ProgramNode {
    fn reconfigure(&mut self, io: &mut dyn Io, catalog: &Arc<Catalog>) -> Result<(), Fatal> {
        self.setup.steps.shards.store(catalog.layout.shards, Relaxed);
        self.reporter.reconfigure(catalog);
        // Its supervisor is about to stop a node that the catalog lacks.
        if let NodeKind::Program { program, copy, .. } = self.setup.kind
            && catalog.program(program).is_some()
        {
            self.relay_of.extend(catalog.relays_for(program, copy));
            (self.span, self.is_superseded) = (catalog.span(program), catalog.is_superseded(program));
            self.set_priority(io);
            self.follow_logs(io, &catalog.layout);
        }
        Ok(())
    }
}
