//! Finds whose a link is, among the thousands that a node may have dialed.

use cutwater_runtime::Link;
use foldhash::HashMap;

/// The owner of each link. A link closes without a word to this, so an owner that is found has to confirm it.
#[derive(Default)]
pub struct LinkOwners<Owner> {
    owners: HashMap<Link, Owner>,
    /// How many were left when it was last pruned.
    kept: usize,
}

impl<Owner: Copy> LinkOwners<Owner> {
    /// Records a link's owner.
    pub fn insert(&mut self, link: Link, owner: Owner) {
        self.owners.insert(link, owner);
    }

    /// Who has the link, or had it.
    pub fn get(&self, link: Link) -> Option<Owner> {
        self.owners.get(&link).copied()
    }

    /// Forgets the links that have closed, if it has doubled in size. So that costs a constant time for each link.
    pub fn prune(&mut self, still_owns: impl Fn(Link, Owner) -> bool) {
        if self.owners.len() > 2 * self.kept {
            self.owners.retain(|&link, &mut owner| still_owns(link, owner));
            self.kept = self.owners.len();
        }
    }
}
