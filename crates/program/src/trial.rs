//! A trial: an evaluation of one cut from scratch, which publishes nothing, and shows whether a gap can end.

use cutwater_protocol::{Cut, Epoch, Marks, Tenants, report::Failure};
use cutwater_runtime::{Fatal, Instant, Io, Link};
use cutwater_stream::Inlet;

use crate::{Setup, evaluation::Output, filter::Filter, gap::reported, staging::Staging};

pub(crate) struct Trial {
    /// Until it has released its snapshot.
    inlet: Option<Inlet>,
    filter: Filter,
    pub(crate) runner: Staging,
    pub(crate) epoch: Epoch,
    pub(crate) began: Instant,
}

#[derive(Debug)]
pub(crate) enum Outcome {
    Pending(Instant),
    Evaluated(Cut),
    /// For its memory or an error, as the same inputs would again.
    Failed,
    OutOfWork,
    /// Its snapshot came from a copy that is still in an earlier epoch, or lacked rows for an input's gap.
    Inconclusive,
}

impl Trial {
    /// One that may take so many times the limit of work.
    pub(crate) fn new(
        now: Instant,
        setup: &Setup,
        start @ (epoch, _): (Epoch, Cut),
        filter: Filter,
        patience: u64,
    ) -> Box<Trial> {
        let inputs = match &filter {
            Filter::Without(_) => setup.inputs.clone(),
            Filter::Only(tenant) => setup.inputs_for(&Tenants::from([tenant.clone()]), true),
        };
        let (inlet, runner) = (Some(setup.inlet_of(inputs, Some(start))), setup.runner());
        runner.patience().lower_to(patience);
        Box::new(Trial { inlet, filter, runner, epoch, began: now })
    }

    /// Its inlet, if a link is one of that's.
    pub(crate) fn inlet_of(&mut self, link: Link) -> Option<&mut Inlet> {
        self.inlet.as_mut().filter(|inlet| inlet.owns(link))
    }

    /// Why it has failed, if it has.
    pub(crate) fn failure(&self, setup: &Setup) -> Option<Failure> {
        let (cut, exhausted) = self.runner.exhausted()?;
        let (relation, cause) = (exhausted.relation.clone(), reported(exhausted.cause.clone()));
        let memory = setup.program.memory;
        Some(Failure { epoch: self.epoch, cut, relation, cause, memory, tenant: None, others: Tenants::new() })
    }

    pub(crate) fn give_up(self, io: &mut dyn Io) {
        self.inlet.iter().for_each(|inlet| inlet.close(io));
    }

    pub(crate) fn poll(&mut self, io: &mut dyn Io, setup: &Setup) -> Result<Outcome, Fatal> {
        let mut deadline = Instant::NEVER;
        if let Some(mut inlet) = self.inlet.take() {
            while inlet.released().is_none()
                && self.runner.has_room()
                && let Some(arrival) = inlet.release_early(Cut(u64::MAX))
            {
                self.runner.push(self.filter.apply(&setup.program.tenant_columns, arrival, |_| ()));
            }
            if inlet.released().is_none() {
                deadline = self.inlet.insert(inlet).poll(io);
            } else {
                inlet.close(io);
                let lacks_rows = match (&self.filter, inlet.marks()) {
                    (Filter::Only(tenant), marks) => marks.include(tenant),
                    (Filter::Without(tenants), marks) => *marks == Marks::All || !marks.tenants().is_subset(tenants),
                };
                if lacks_rows || inlet.epoch() != Some(self.epoch) {
                    return Ok(Outcome::Inconclusive);
                }
            }
        }
        let is_full = !self.runner.has_room();
        let deadline = deadline.min(self.runner.run(io, &mut |_| {})?);
        let deadline = if is_full && self.runner.has_room() { Instant::START } else { deadline };
        while let Some((cut, part)) = self.runner.pop() {
            if let Output::End(_) = part {
                return Ok(Outcome::Evaluated(cut));
            }
        }
        Ok(match self.runner.exhausted() {
            Some((_, exhausted)) if exhausted.is_of_work() => Outcome::OutOfWork,
            Some(_) => Outcome::Failed,
            None => Outcome::Pending(deadline),
        })
    }
}
