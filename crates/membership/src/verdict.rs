//! Whether a host may take a catalog that a replica offers.
//!
//! A replica may be left over from another cluster, and so may the host. A host goes with its logs if they name a cluster, else
//! with most of the replicas, and else with its catalog. Within that cluster it takes only a catalog that follows from its own,
//! and none from a replica whose [`History`] has forked from that of its logs or of the registry that it knows.

use std::sync::Arc;

use cutwater_protocol::{ClusterId, History};
use cutwater_runtime::Fatal;
use cutwater_topology::Catalog;

use crate::{
    HostLogs, Known, State,
    registry::{Offer, Replica},
};

/// What a host says while it goes by the catalog from before a revision was staged.
pub const PASSING_OVER: &str = "this version does not take the network that is being applied, and goes on without it. If \
                                `cutwater status` still shows that as being built, start the later version on this host";
const OF_ANOTHER_CLUSTER: &str = "a log server belongs to another cluster, and its catalog is not taken: start every host on its \
                                  own folder, or restore the same backup on every host, and give `up` the same flags";
const OF_ANOTHER_HISTORY: &str = "a log server has another history of this cluster than this host, and its catalog is not taken: \
                                  one of the two has gone on from old folders. Stop the hosts of the history that is not wanted, \
                                  and start them on empty folders; or run `cutwater recover`";
const NO_HOST: &str = "the cluster has no host of this name: check --host, or start this one with --join";

pub(crate) enum Verdict {
    Take(Known),
    /// The host has this catalog, or a later one.
    Ignore,
    /// It may be taken once more has been heard.
    Wait,
    /// The same, with a reason for the operator.
    Doubt(&'static str),
    Refuse(&'static str),
}

/// All that the verdict depends on.
pub(crate) struct Judge<'a> {
    pub(crate) host: &'a str,
    pub(crate) state: &'a State,
    pub(crate) logs: &'a HostLogs,
    /// The cluster that two replicas name.
    pub(crate) majority: Option<ClusterId>,
    /// Those of the replicas that the host goes with.
    pub(crate) witnesses: &'a [(ClusterId, History)],
}

impl Judge<'_> {
    fn is_forked(&self, replica: &Replica) -> bool {
        let witnesses =
            self.witnesses.iter().filter(|(cluster, _)| Some(*cluster) == replica.cluster).map(|(_, it)| it);
        self.logs.histories.iter().chain(witnesses).any(|own| own.is_forked_from(&replica.history))
    }

    pub(crate) fn judge(&self, replica: &Replica, offer: &Offer) -> Result<Verdict, Fatal> {
        let (own, named) = (self.state.catalog(), replica.cluster);
        let is_alike = offer.digest == Some(own.cluster);
        let has_unnamed_entries = self.logs.have_entries && self.logs.cluster.is_none();
        match (self.logs.cluster.or(self.majority).or(self.state.cluster()), named) {
            (Some(expected), Some(named)) if expected != named => return Ok(Verdict::Doubt(OF_ANOTHER_CLUSTER)),
            (Some(_), None) => return Ok(Verdict::Wait),
            // Two restores of one backup have one digest.
            (None, Some(_)) if has_unnamed_entries && is_alike => return Ok(Verdict::Wait),
            _ if offer.is_behind || self.is_forked(replica) => return Ok(Verdict::Refuse(OF_ANOTHER_HISTORY)),
            // A backup is restored beside what is left of the cluster that it was taken of.
            _ if !is_alike && (has_unnamed_entries || own.is_restored()) => {
                return Ok(Verdict::Refuse(OF_ANOTHER_CLUSTER));
            }
            _ => {}
        }
        let is_of_its_cluster = |known: &&Known| known.stored.cluster.map_or(is_alike, |own| Some(own) == named);
        let earlier = self.state.known().filter(is_of_its_cluster);
        if let Some(earlier) = earlier.filter(|earlier| offer.stored.tag.version <= earlier.stored.tag.version) {
            let gains_name = earlier.stored.cluster != named;
            return Ok(if gains_name { Verdict::Take(earlier.clone().of(named)) } else { Verdict::Ignore });
        }
        let catalog = Arc::new(Catalog::decode_unless_staged(&offer.stored.bytes, Some(own))?);
        Ok(match earlier {
            _ if catalog.version < offer.stored.tag.version => Verdict::Refuse(PASSING_OVER),
            // A version before 0.6.0 may have guessed version 0 from a later network file.
            Some(_) if own.version > 0 && !catalog.continues(own) || undoes_a_move(&catalog, own) => {
                Verdict::Refuse(OF_ANOTHER_HISTORY)
            }
            // The logs of a restored cluster begin with the backup on every host.
            None if catalog.is_restored() && named.is_none() => Verdict::Ignore,
            None if self.state.known().is_some() && own.is_foreign_to(&catalog) => Verdict::Refuse(OF_ANOTHER_CLUSTER),
            None if catalog.layout.host_index(self.host).is_none() => match self.state {
                State::Joining(_) => Verdict::Ignore,
                _ => Verdict::Refuse(NO_HOST),
            },
            _ => Verdict::Take(Known { catalog, stored: offer.stored.clone() }.of(named)),
        })
    }
}

fn undoes_a_move(next: &Catalog, own: &Catalog) -> bool {
    own.layout.iter().any(|(id, node)| next.layout.nodes.get(&id).is_some_and(|it| it.incarnation < node.incarnation))
}
