//! What ingestion returns, and what it may see of how that has been applied.

use cutwater_history::History;
use cutwater_protocol::{Cut, Epoch, Marks, StreamGaps};
use cutwater_stream::Delta;
use cutwater_tenant::{Basis, Published};
use cutwater_topology::{Revision, RevisionId, ViewId};

use crate::{
    backlog::{Backlog, Partition},
    revisions::Revisions,
};

/// Something that the streams have brought.
pub(crate) enum Ingested {
    /// The evaluator starts at this cut, at which this revision is in force. If it `resumes`, that is the cut of its
    /// manifest. It is the first event. After a late start, `replaced` has the revisions that it has passed over, each with the
    /// first cut of the next.
    Start { cut: Cut, revision: Revision, resumes: bool, replaced: Vec<(RevisionId, Cut)> },
    /// The registry's next delta, and the revision that comes into force with it, if any.
    Registry(Origin, Delta, Option<Revision>),
    /// A view is followed from now on. Its snapshot is yet to come.
    ViewOpened { view: ViewId, is_public: bool },
    /// A view's next delta.
    View(ViewId, Cut, ViewUpdate),
    /// Which gaps a view is in from a cut on. Tenants must not be stepped between its rows and this.
    Gap { view: ViewId, cut: Cut, marks: Marks },
    /// A view's gaps within the cuts that a late start has passed over. They precede its snapshot.
    PassedGaps(ViewId, StreamGaps),
    /// A view has been removed, and holds back no tenant any more.
    ViewEnded(ViewId),
}

/// What the events so far have come to. It says how far each stream may be read.
#[derive(Clone, Copy)]
pub(crate) struct Applied<'a> {
    pub(crate) revisions: &'a Revisions,
    pub(crate) backlog: &'a Backlog,
    pub(crate) history: &'a History,
}

/// Where an evaluator started.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    pub(crate) epoch: Epoch,
    pub(crate) cut: Cut,
    /// The same, but a start from a manifest does not count, nor does a late one.
    pub(crate) first_cut: Cut,
    /// Whether it has [passed over](crate::shortage) the cuts from that one on.
    pub(crate) is_late: bool,
    /// What is known of the queries there. The floor waits for their verdicts, but an epoch begins at any cut.
    pub(crate) basis: Basis,
}

/// One delta of a view, made ready for the tenants.
pub(crate) enum ViewUpdate {
    /// It has been partitioned by tenant.
    Partitioned(Vec<Partition>),
    /// It is now a version of its public view.
    Published(Published),
}
