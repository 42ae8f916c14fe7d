//! What a replica of the cut log or of the registry would have if all its entries were committed.
//!
//! A [roll call](crate::consensus) comes before any election, when the latest entries are not known to be committed, and so have
//! not been applied.

use std::io;

use cutwater_protocol::{
    EntryId,
    catalog::{CatalogTag, StoredCatalog},
    log::Command,
};

use super::{ApplierSlot, Replica, TASK_BYTES};
use crate::machine::{Cuts, Effects, State, StateMachine, decode_entry, slices::Part};

/// The result of the entries up to some one.
pub(super) enum Lookahead {
    Cuts(Box<State>),
    Registry {
        end: EntryId,
        /// The one that was applied, and that of each later entry, even if it will have no effect.
        catalogs: Vec<CatalogTag>,
        /// The first of those with the highest version.
        latest: StoredCatalog,
        partial_entry: Vec<u8>,
    },
}

impl Lookahead {
    fn of(State { head, machine, partial_entry }: &State) -> Option<Lookahead> {
        let partial_entry = partial_entry.clone();
        match machine {
            StateMachine::Cuts(cuts) => Some(Lookahead::Cuts(Box::new(State {
                head: *head,
                machine: StateMachine::Cuts(cuts.clone()),
                partial_entry,
            }))),
            StateMachine::Registry(registry) => {
                let latest = registry.catalog.stored.clone();
                Some(Lookahead::Registry { end: head.end, catalogs: vec![latest.tag], latest, partial_entry })
            }
            StateMachine::Source(_) => None,
        }
    }

    fn end(&self) -> EntryId {
        match self {
            Lookahead::Cuts(state) => state.head.end,
            Lookahead::Registry { end, .. } => *end,
        }
    }

    fn extend(&mut self, next: EntryId, data: &[u8]) {
        let (end, catalogs, latest, partial_entry) = match self {
            Lookahead::Cuts(state) => return drop(state.apply(next, data, &mut Effects::default())),
            Lookahead::Registry { end, catalogs, latest, partial_entry } => (end, catalogs, latest, partial_entry),
        };
        *end = next;
        if let Some(data) = Part::assemble(partial_entry, data).filter(|data| !data.is_empty())
            && let Command::SetCatalog(change) | Command::ResumeCatalog(change) = decode_entry(&data)
        {
            catalogs.push(change.catalog.tag);
            if change.catalog.tag.version > latest.tag.version {
                *latest = change.catalog;
            }
        }
    }
}

impl Replica {
    /// Reads the entries that are new since the last call.
    pub(crate) fn look_ahead(&mut self) -> io::Result<()> {
        let (store, applied) = (self.group.store(), self.head().end.index);
        if let ApplierSlot::Local(applier) = &self.applier
            && !self.lookahead.as_ref().is_some_and(|it| it.end().index >= applied && store.contains(it.end()))
        {
            self.lookahead = Lookahead::of(&applier.state);
        }
        let Some(lookahead) = self.lookahead.as_mut().filter(|it| store.contains(it.end())) else { return Ok(()) };
        while lookahead.end() != store.end() {
            let range = store.read(lookahead.end().index, store.end().index, TASK_BYTES)?;
            range.iter().for_each(|(end, data)| lookahead.extend(end, data));
        }
        Ok(())
    }

    /// The last cut that it has looked ahead to, if this is the cut log.
    pub(crate) fn last_cut(&self) -> Option<&Cuts> {
        let Some(Lookahead::Cuts(state)) = &self.lookahead else { return None };
        if let StateMachine::Cuts(cuts) = &state.machine { Some(cuts) } else { None }
    }

    /// The catalogs that it has looked ahead to, if this is the registry.
    pub(crate) fn catalogs_ahead(&self) -> &[CatalogTag] {
        if let Some(Lookahead::Registry { catalogs, .. }) = &self.lookahead { catalogs } else { &[] }
    }

    /// The latest of those.
    pub(crate) fn latest_catalog_ahead(&self) -> Option<&StoredCatalog> {
        if let Some(Lookahead::Registry { latest, .. }) = &self.lookahead { Some(latest) } else { None }
    }
}
