//! Makes whole the events that name only the positions that have moved.

use std::collections::BTreeMap;

use cutwater_api::history::{self, Claim, Item};

use crate::Event;

/// As of a stream's last event.
#[derive(Default)]
pub(crate) struct Vector {
    /// The history of that event, until one has come that lacks some claims.
    whole: String,
    /// From then on, each source's position and mark.
    claims: BTreeMap<String, (u64, u32)>,
}

impl Vector {
    /// Takes the next event, and gives it all positions and their history.
    pub(crate) fn complete(&mut self, Event { moved, cut_info, .. }: &mut Event) {
        if !std::mem::take(moved) {
            self.claims.clear();
            return self.whole.clone_from(&cut_info.history);
        }
        let (whole, mut epoch) = (std::mem::take(&mut self.whole), 0);
        for item in history::parse(&whole).chain(history::parse(&cut_info.history)).flatten() {
            match item {
                Item::Epoch(its) => epoch = its,
                Item::Claim(claim) => _ = self.claims.insert(claim.source.to_owned(), (claim.position, claim.mark)),
            }
        }
        let claims = self.claims.iter().map(|(source, &(position, mark))| Claim { source, position, mark });
        cut_info.history = history::to_string(epoch, claims);
        cut_info.positions = self.claims.iter().map(|(source, &(position, _))| (source.clone(), position)).collect();
    }
}
