//! What has come of the streams, and has yet to be applied for some tenant.
//!
//! Each tenant has a queue for each view that names it. A public view has one queue for all, in which each reader keeps
//! its own place. What all have passed is folded into the view's base, from which a new reader starts.
//!
//! A queue holds only whole cuts, and all of them up to its view's upper.

use std::{collections::BTreeMap, io, sync::Arc};

use cutwater_network::ViewId;
use cutwater_rows::{Changes, Tally};
use cutwater_shell::{Disk, Io, Job};
use cutwater_stream::Cut;

use super::{spool::Spool, tenant::TenantId};

/// A base is folded anew once what follows it is this part of its size.
const WORTH_FOLDING: usize = 4;

/// A view, with the tenant whose rows are meant unless it is public.
pub(super) type Key = (Option<TenantId>, ViewId);

pub(super) struct Backlog {
    pub(super) spool: Spool<Key>,
    /// The last cut taken of the registry.
    pub(super) registry: Cut,
    /// The last cut taken of each view that is followed; `None` until its snapshot.
    pub(super) views: BTreeMap<ViewId, Option<Cut>>,
    publics: BTreeMap<ViewId, Public>,
}

#[derive(Default)]
struct Public {
    base: Base,
    folding: Option<Job<io::Result<Base>>>,
}

/// The rows of a public view at some cut.
#[derive(Clone, Default)]
pub(super) struct Base {
    pub(super) rows: Changes,
    /// The first cut that is not in them.
    pub(super) next: Cut,
}

impl Backlog {
    pub(super) fn new(disk: Arc<dyn Disk>) -> Self {
        Backlog {
            spool: Spool::new(disk, "backlog"),
            registry: Cut(0),
            views: BTreeMap::new(),
            publics: BTreeMap::new(),
        }
    }

    /// A view is followed from now on.
    pub(super) fn expect(&mut self, view: ViewId, public: bool) {
        self.views.insert(view, None);
        self.publics.extend(public.then(|| (view, Public::default())));
    }

    /// The last cut taken of a view.
    pub(super) fn upper(&self, view: ViewId) -> Option<Cut> {
        self.views.get(&view).copied().flatten()
    }

    /// The stream that is furthest behind, with its upper: a view, or else the registry.
    pub(super) fn slowest(&self) -> (Option<Cut>, Option<ViewId>) {
        self.views.iter().map(|(&view, &upper)| (upper, Some(view))).fold((Some(self.registry), None), Ord::min)
    }

    /// Where a new reader starts, if the view is public.
    pub(super) fn base(&self, view: ViewId) -> Option<Base> {
        self.publics.get(&view).map(|public| public.base.clone())
    }

    /// Folds and drops what public views hold up to a cut that every tenant has passed.
    pub(super) fn fold(&mut self, io: &mut dyn Io, passed: Cut) -> io::Result<()> {
        for (&view, Public { base, folding }) in &mut self.publics {
            if let Some(folded) = folding.as_mut().and_then(Job::finished) {
                (*base, *folding) = (folded?, None);
            }
            let Some(through) = self.views[&view].map(|upper| upper.min(passed)) else { continue };
            // A reader that started from an earlier base may not have passed this one.
            self.spool.drop_through((None, view), through.min(base.next.previous()));
            let newer = self.spool.extract((None, view), base.next, through);
            if folding.is_none() && newer.size() * WORTH_FOLDING > base.rows.size() {
                let older = base.rows.clone();
                *folding = Some(Job::start(io, move || {
                    let mut rows = Tally::default();
                    rows.add_all(&older);
                    newer.drain(|changes| rows.add_all(changes))?;
                    Ok(Base { rows: rows.to_changes(), next: through.next() })
                }));
            }
        }
        Ok(())
    }
}
