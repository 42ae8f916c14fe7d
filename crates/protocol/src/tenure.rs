//! Which process has a log server's seat, and the arbiter's part when one resumes. `cutwater-log` has the rules, with its tenures and notes.

use std::{collections::BTreeMap, time::SystemTime};

use cutwater_runtime::{Incarnation, Io, NodeId};
use serde::{Deserialize, Serialize};

/// One process's hold on a seat. Of two, the greater has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tenure {
    /// That of the server.
    pub incarnation: Incarnation,
    /// No less than the wall clock's milliseconds. As a rule that puts a process above a predecessor which its mates have not heard
    /// of, and so saves it a restart.
    number: u64,
    /// Decides between two that were taken at once.
    nonce: u64,
}

impl Tenure {
    /// A tenure for this process, unless the `latest` is that of a later incarnation. It is also above the folder's `own`
    /// last one, of which the mates may yet hear. They would then take the folder for an outdated copy.
    pub fn after(io: &mut dyn Io, latest: Option<Tenure>, own: Option<Tenure>) -> Option<Tenure> {
        let clock = io.wall_clock().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        let number = latest.into_iter().chain(own).map(|earlier| earlier.number + 1).fold(clock, u64::max);
        Some(Tenure { incarnation: io.incarnation(), number, nonce: io.random() }).filter(|&new| Some(new) > latest)
    }

    /// One for a process that resumes the `noted` one, in a folder that has had this one last. It keeps their number, and
    /// so is below any that a process has taken after a roll call, whatever the clocks say.
    pub fn next_after(self, io: &mut dyn Io, noted: Tenure) -> Option<Tenure> {
        let nonce = self.nonce.checked_add(1 + (io.random() >> 32))?;
        let follows = self >= noted && self.number == noted.number && noted.incarnation == io.incarnation();
        follows.then_some(Tenure { nonce, ..self })
    }
}

/// What a process that resumes asks for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenureClaim {
    /// The tenure in its note, and then those that starts have claimed since and never used.
    pub after: Vec<Tenure>,
    /// The new one.
    pub tenure: Tenure,
    /// The process that must grant it before a mate is asked, if any.
    pub arbiter: Option<ArbiterId>,
}

/// Tells one process from any other. An arbiter keeps nothing on disk, so its successor cannot speak for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArbiterId(u64);

/// A process on a fourth host, which sees to it that a note counts once though either mate may vouch for it.
pub struct Arbiter {
    id: ArbiterId,
    granted: BTreeMap<NodeId, Tenure>,
}

/// What it tells a log server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArbiterWord {
    /// Its process.
    pub id: ArbiterId,
    /// The last tenure that it has granted in that server's seat.
    pub granted: Option<Tenure>,
}

impl Arbiter {
    /// That of a process which has just started.
    pub fn new(io: &mut dyn Io) -> Arbiter {
        Arbiter { id: ArbiterId(io.random()), granted: BTreeMap::new() }
    }

    /// Grants a claim that is meant for it, unless it has granted another since that note was left.
    pub fn hear(&mut self, seat: NodeId, claim: &TenureClaim) {
        let is_known = |last: &Tenure| claim.after.contains(last) || Some(last) < claim.after.first();
        if claim.arbiter == Some(self.id) && self.granted.get(&seat).is_none_or(is_known) {
            self.granted.insert(seat, claim.tenure);
        }
    }

    /// What it has to tell one server.
    pub fn word(&self, seat: NodeId) -> ArbiterWord {
        ArbiterWord { id: self.id, granted: self.granted.get(&seat).copied() }
    }
}
