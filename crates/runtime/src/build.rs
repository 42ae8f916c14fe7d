//! Which builds can talk to one another.
//!
//! A *format* numbers the encoding of all that nodes store and send. A node sends in the one format that is *in force*, and
//! understands every format that its build *speaks*. So two nodes can talk if each speaks the format that the other sends.

use serde::{Deserialize, Serialize};

/// A build of the software, as other nodes know it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Build {
    /// As in `0.2.0`.
    pub version: String,
    /// The formats that it speaks.
    pub formats: Formats,
}

impl Build {
    /// Whether its version came before another. One that has no number came before none.
    pub fn is_earlier_than(&self, version: &str) -> bool {
        let numbers = |it: &str| Vec::from_iter(it.split(['.', '-', ' ']).map_while(|part| part.parse::<u32>().ok()));
        !self.version.is_empty() && numbers(&self.version) < numbers(version)
    }
}

/// A range of formats.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Formats {
    /// The first.
    pub min: u32,
    /// The last.
    pub max: u32,
}

impl Formats {
    /// Whether a format is among them.
    pub fn contains(self, format: u32) -> bool {
        (self.min..=self.max).contains(&format)
    }

    /// Whether some format is among both.
    pub fn overlaps(self, other: Formats) -> bool {
        self.min.max(other.min) <= self.max.min(other.max)
    }
}

impl std::fmt::Display for Formats {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Formats { min, max } = self;
        if min == max { write!(f, "format {max}") } else { write!(f, "formats {min} to {max}") }
    }
}
