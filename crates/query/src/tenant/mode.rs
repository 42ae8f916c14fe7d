//! What a task does to its tenant's engine, once it has compiled queries and served reads.

use std::{collections::BTreeSet, io};

use cutwater_protocol::Cut;
use cutwater_tenant::{Basis, Tenant as Engine};
use cutwater_topology::ViewId;

use super::{switch::Switch, trial::Trial};
use crate::spool::SpoolReader;

#[derive(Default)]
pub(crate) enum Mode {
    /// It applies its cuts, if it has any, each as one commit.
    #[default]
    Advance,
    /// It stages some rows of this cut, the next, and makes no commit.
    Stage(Cut),
    /// It applies all its cuts as one, because the floor has passed them. That rebuilds every query, on this basis.
    Skip(Basis, Option<Box<Switch>>),
    /// It applies the next cut alone.
    Switch(Box<Switch>),
    /// It makes the engine of a fork, and applies nothing.
    Fork(Box<ForkInput>),
    /// It copies the views for a trial, and applies nothing.
    Trial(Box<Trial>),
}

impl Mode {
    pub(super) fn is_one_commit(&self) -> bool {
        matches!(self, Mode::Skip(..) | Mode::Switch(_))
    }

    /// The switch that is made with its commit.
    pub(super) fn switch(&self) -> Option<&Switch> {
        if let Mode::Skip(_, Some(switch)) | Mode::Switch(switch) = self { Some(switch) } else { None }
    }

    pub(super) fn switch_mut(&mut self) -> Option<&mut Switch> {
        if let Mode::Skip(_, Some(switch)) | Mode::Switch(switch) = self { Some(switch) } else { None }
    }
}

/// What a task needs to make the engine of a fork.
pub(crate) struct ForkInput {
    pub(super) without: BTreeSet<ViewId>,
    /// Each view to copy, with the rows that have been staged ahead, and are to be taken out again.
    pub(super) views: Vec<(ViewId, SpoolReader)>,
}

impl ForkInput {
    /// An engine without queries, in which the rows that this one has committed are staged.
    pub(super) fn copy_engine(&self, engine: &Engine) -> io::Result<Box<Engine>> {
        let mut copy = Box::new(engine.copy_views(self.views.iter().map(|(view, _)| view.0)));
        copy.leave_room_for(engine, |view| self.without.contains(&ViewId(view)));
        for (view, staged) in &self.views {
            staged.clone().drain(|rows| copy.change(view.0, &rows.negated()))?;
        }
        Ok(copy)
    }
}
