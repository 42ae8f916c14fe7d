//! Whether a host's catalog is the latest, while no registry runs that could say.
//!
//! A change of the catalog needs most replicas of the registry. So there has been none if most of their hosts have no later
//! version. Those answer though they run no node.

use std::collections::BTreeMap;

use cutwater_protocol::ClusterId;

use crate::{Call, Known, calls::Word, places_of};

/// One host's questions, and their answers.
pub struct Inquiry {
    host: String,
    nonce: u64,
    port: u16,
    versions: BTreeMap<String, (ClusterId, u64)>,
}

impl Inquiry {
    /// The answers are to come to this port of the host, and to repeat the random `nonce`.
    pub fn new(host: String, port: u16, nonce: u64) -> Inquiry {
        Inquiry { host, nonce, port, versions: BTreeMap::new() }
    }

    /// Asks the hosts of the registry's replicas. `send` is given a host and a port.
    pub fn ask(&self, own: &Known, mut send: impl FnMut(&str, u16, &Call)) {
        let (layout, places) = (&own.catalog.layout, places_of(&own.catalog.layout));
        for member in layout.hosts.iter().filter(|it| places.iter().any(|(_, place)| place.host == it.host.name)) {
            let (to, word) = (&member.host.name, Word::Inquiry { nonce: self.nonce, port: self.port });
            send(to, member.port, &Call { from: self.host.clone(), to: to.clone(), word });
        }
    }

    /// Takes a datagram that has come to its port.
    pub fn receive(&mut self, call: Call) {
        if let Word::Version { nonce, cluster, version } = call.word
            && nonce == self.nonce
        {
            self.versions.insert(call.from, (cluster, version));
        }
    }

    /// Whether the hosts of most replicas have answered, and none with a later version; or no cluster is founded yet.
    pub fn is_latest(&self, own: &Known) -> bool {
        let Some(own_cluster) = own.stored.cluster else { return true };
        let version = |host: &String| {
            let answer = self.versions.get(host).filter(|&&(cluster, _)| cluster == own_cluster);
            if *host == self.host { Some(own.catalog.version) } else { answer.map(|&(_, version)| version) }
        };
        let places = places_of(&own.catalog.layout);
        let versions = Vec::from_iter(places.iter().filter_map(|(_, place)| version(&place.host)));
        2 * versions.len() > places.iter().count() && versions.iter().all(|&it| it <= own.catalog.version)
    }
}
