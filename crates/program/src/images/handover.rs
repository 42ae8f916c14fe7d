//! What a copy that starts empty gets from another node, and what it gives to such a copy.
//!
//! One that has moved or lost its disk fetches its *twin's* folder: that of the same worker of another copy. It then starts as the twin
//! would after a kill, and so evaluates none of the cuts since the floor again.
//!
//! A staged version reads an image of its predecessor, in place if its host has one. It [adopts](cutwater_engine::Adoption) the tables that the two share.
//! It still loads its inputs, at the same cut as without that. Only a load from scratch can have a revision refused.

use std::{io, time::SystemTime};

use cutwater_engine::{Adoption, DeltaRules, Share};
use cutwater_runtime::{
    Event, Fatal, Instant, Io, Job, Link, NodeId,
    transfer::{self, Fetch, Fetched, Prefix, Want},
};
use cutwater_stream::Stream;
use cutwater_topology::{Catalog, NodeKind, Program, ProgramId, Publisher};

use super::{files, files::ImageId};
use crate::{Pending, ProgramNode, Setup, gap::OwnGaps, limits::Standing};

pub(super) enum Handover {
    Twin(Fetch),
    /// Its evaluator waits here, so that the load does.
    Predecessor(Fetch, Box<Predecessor>, Box<DeltaRules>),
    Adopting(Job<(Box<DeltaRules>, io::Result<SystemTime>)>),
    /// It is loading with tables that were last derived from scratch at this time.
    Adopted(SystemTime),
}

pub(super) struct Predecessor {
    program: Program,
    /// The digest of its rules.
    rules: u64,
    /// Once it has offered an image.
    adoption: Option<Adoption>,
}

impl Predecessor {
    /// Finds what could be adopted, and returns whether an image of this size is of use.
    fn is_worth_reading(&mut self, setup: &Setup, bytes: u64) -> bool {
        let old = Share::new(&self.program.plan, setup.kind.partition());
        let new = (&setup.share.plan, &setup.program.tenant_columns);
        self.adoption = Adoption::new((&old.plan, &self.program.tenant_columns), new, setup.steps.parallelism);
        self.adoption.is_some() && bytes <= setup.limits(Standing::Finished).memory
    }
}

impl ProgramNode {
    /// Asks for what it lacks, if its stream has not begun.
    pub(super) fn begin_handover(&mut self, io: &mut dyn Io, catalog: &Catalog) {
        let (NodeKind::Program { program, copy, partition }, None) = (self.setup.kind.clone(), self.published) else {
            return;
        };
        // Those with the same number first, so that the copies stay independent.
        let workers = |of: ProgramId| {
            let each = catalog.layout.copies(Publisher::Program(of)).into_iter().filter_map(|node| {
                let NodeKind::Program { copy: other, partition: its, .. } = catalog.layout.node(node).kind else {
                    return None;
                };
                (its == partition && (of, other) != (program, copy)).then_some((other != copy, node))
            });
            Vec::from_iter(
                std::collections::BTreeSet::<(bool, NodeId)>::from_iter(each).into_iter().map(|(_, node)| node),
            )
        };
        let images = self.images.as_ref().expect("it has images");
        let mut present = catalog.network().programs.iter();
        let handover = match present.find(|(_, it)| it.name == self.setup.program.name) {
            Some((&id, old)) if self.span.is_staged => {
                let mut from = Predecessor { program: old.clone(), rules: catalog.rules_digest(id), adoption: None };
                let (donors, evaluator, layout) = (workers(id), self.runner.lend(), &catalog.layout);
                let near = donors.iter().map(|&it| layout.node(it)).filter(|it| it.host == layout.node(self.me).host);
                let mut folders = near.filter_map(|node| (images.imaging.folder_of)(&node.name));
                let image = folders.find_map(|folder| ImageId::latest_in(&*folder));
                match image.filter(|image| from.is_worth_reading(&self.setup, image.length)) {
                    Some(image) => Some(self.adopt(io, image, from, evaluator)),
                    None => Some(Handover::Predecessor(
                        Fetch::new(Want::Image, donors, images.reserve),
                        from.into(),
                        evaluator,
                    )),
                }
            }
            _ if self.span.is_staged => None,
            _ => Fetch::of_folder(&*io.disk(), workers(program), images.reserve).map(Handover::Twin),
        };
        self.images.as_mut().expect("it has images").handover = handover;
    }

    /// Takes an event on a link of `Service::Transfer`.
    pub(crate) fn on_transfer(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        let ProgramNode { images: Some(images), setup, outlet, publisher, .. } = self else {
            io.close(link);
            return Ok(());
        };
        if !link.dialed {
            // The image's tail is of no use beyond the stream's files.
            if !images.donations.has(link) {
                outlet.stream_mut(*publisher).flush()?;
            }
            let (stream, newest) = (outlet.stream(*publisher), images.kept.last());
            return images.donations.handle(io, (link, event), |_, want| {
                let mut files = if want == Want::Folder { stream.files()? } else { Vec::new() };
                files.extend(newest.map(|it| it.id.offer(it.file.clone())));
                files.extend(newest.filter(|_| want == Want::Folder).map(|it| it.id.offer_tail(it.tail.file())));
                Ok(files)
            });
        }
        match &mut images.handover {
            Some(Handover::Twin(fetch)) => fetch.handle(io, (link, event), |_| true),
            Some(Handover::Predecessor(fetch, from, _)) => {
                fetch.handle(io, (link, event), |bytes| from.is_worth_reading(setup, bytes))
            }
            _ => {
                io.close(link);
                Ok(())
            }
        }
    }

    /// Goes on with what it is fetching or adopting.
    pub(super) fn advance_handover(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        let Some(handover) = self.images.as_mut().and_then(|images| images.handover.take()) else {
            return Ok(Instant::NEVER);
        };
        let (handover, deadline) = match handover {
            Handover::Twin(mut fetch) => match fetch.poll(io) {
                Fetched::Pending(deadline) => (Some(Handover::Twin(fetch)), deadline),
                Fetched::Nothing => (None, Instant::START),
                Fetched::Files(files) => return self.start_as_twin(io, &files).map(|()| Instant::START),
            },
            Handover::Predecessor(mut fetch, predecessor, evaluator) => match fetch.poll(io) {
                Fetched::Pending(deadline) => (Some(Handover::Predecessor(fetch, predecessor, evaluator)), deadline),
                Fetched::Nothing => {
                    self.runner.give_back(evaluator);
                    (None, Instant::START)
                }
                Fetched::Files(mut files) => {
                    transfer::discard(&*io.disk(), &files);
                    (Some(self.adopt(io, files.swap_remove(0), *predecessor, evaluator)), Instant::NEVER)
                }
            },
            Handover::Adopting(mut job) => match job.finished() {
                None => (Some(Handover::Adopting(job)), Instant::NEVER),
                Some((evaluator, outcome)) => {
                    self.runner.give_back(evaluator);
                    match &outcome {
                        Ok(_) => tracing::info!("adopts tables of the version that it is to replace"),
                        Err(error) => {
                            tracing::info!(%error, "cannot use the image of the version that it is to replace")
                        }
                    }
                    self.images.iter_mut().for_each(|images| images.counts.adopted += u64::from(outcome.is_ok()));
                    (outcome.ok().map(Handover::Adopted), Instant::START)
                }
            },
            adopted @ Handover::Adopted(_) => (Some(adopted), Instant::NEVER),
        };
        self.images.as_mut().expect("it has images").handover = handover;
        Ok(deadline)
    }

    /// Starts again, with these files in its folder.
    fn start_as_twin(&mut self, io: &mut dyn Io, files: &[Prefix]) -> Result<(), Fatal> {
        tracing::info!(bytes = files.iter().map(|it| it.length).sum::<u64>(), "has fetched the files of another copy");
        transfer::install(&*io.disk(), files)?;
        let stream = Stream::recover(io.disk(), "stream")?.with_policy(self.setup.policy);
        self.published = stream.extent().map(|extent| (extent.epoch, extent.upper));
        *self.outlet.stream_mut(self.publisher) = stream;
        // The notice that it has had may be from before the stream's last cut.
        self.reporter.reconnect(io);
        self.own_gaps = OwnGaps::default();
        self.load(io, self.published.max(self.span.since), None);
        self.images.iter_mut().for_each(|images| images.counts.fetched += 1);
        let ids = ImageId::list(&*io.disk());
        self.begin_restore(io, ids);
        Ok(())
    }

    fn adopt(&self, io: &mut dyn Io, image: Prefix, from: Predecessor, mut evaluator: Box<DeltaRules>) -> Handover {
        let labeller = ImageId::parse(&image.name).map(|id| self.labeller(id, from.rules, &from.program));
        let parallelism = self.setup.steps.parallelism;
        Handover::Adopting(Job::start(io, move || {
            let adopted =
                from.adoption.zip(labeller).ok_or(io::ErrorKind::InvalidData.into()).and_then(|(adoption, label)| {
                    files::read(label(), &*image.file, parallelism, |reader| adoption.fill(&mut evaluator, reader))
                });
            (evaluator, adopted.map(|(loaded_at, ())| loaded_at))
        }))
    }

    /// Loads from scratch, if a load with adopted tables has failed. What differs from an old image may take more than all there is.
    pub(crate) fn load_without_adopting(&mut self, io: &mut dyn Io) -> Option<Pending> {
        matches!(self.images.as_ref()?.handover, Some(Handover::Adopted(_))).then(|| self.start_again(io))
    }
}
