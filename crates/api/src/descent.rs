//! The suffix of a cursor that says of which cluster it is. To users that is as opaque as the rest, and only sinks look at it.

use std::fmt;

/// A cluster, and the last ones that it has replaced by restores, each by the lower half of a branch's id. A repair gives a new name.
///
/// The names are not signed: they must outlast the secret, and whoever forges them only gets another refusal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Descent {
    /// 0 if the cursor does not say, like those of 0.8.0.
    own: u32,
    /// The latest is first, and unused places have 0.
    predecessors: [u32; 4],
}

impl Descent {
    /// Version 0.8.0 passes over what follows this, so a cluster that has gone back to it answers with `410`, and not `400`.
    const MARK: &str = "~~";
    const SEPARATOR: char = '_';

    /// That of a cluster which is yet to be named. The latest predecessor is last.
    pub fn after(predecessors: impl DoubleEndedIterator<Item = u32>) -> Descent {
        let mut latest = predecessors.rev();
        Descent { own: 0, predecessors: std::array::from_fn(|_| latest.next().unwrap_or_default()) }
    }

    /// The same, with the cluster's own name.
    pub fn named(self, own: Option<u32>) -> Descent {
        Descent { own: own.unwrap_or_default(), ..self }
    }

    /// That of a cursor or an id, and the suffixes that follow it, each after its `~`.
    pub fn split(id: &str) -> (Descent, &str) {
        let suffixes = &id[id.find('~').unwrap_or(id.len())..];
        let Some(rest) = suffixes.strip_prefix(Descent::MARK) else { return (Descent::default(), suffixes) };
        let (names, suffixes) = rest.split_at(rest.find('~').unwrap_or(rest.len()));
        let mut names = names.split(Descent::SEPARATOR).filter_map(|it| u32::from_str_radix(it, 16).ok());
        let own = names.next_back();
        (Descent::after(names).named(own), suffixes)
    }

    /// The latest is last.
    pub fn predecessors(self) -> impl Iterator<Item = u32> {
        self.predecessors.into_iter().rev().filter(|&it| it != 0)
    }

    /// Whether both are named, and not alike.
    pub fn differs_from(self, other: Descent) -> bool {
        self.own != 0 && other.own != 0 && other.own != self.own
    }

    /// The same, unless the other is a predecessor.
    pub fn excludes(self, other: Descent) -> bool {
        self.differs_from(other) && !self.predecessors.contains(&other.own)
    }
}

impl fmt::Display for Descent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if *self == Descent::default() {
            return Ok(());
        }
        f.write_str(Descent::MARK)?;
        self.predecessors().chain([self.own]).try_for_each(|name| write!(f, "{}{name:08x}", Descent::SEPARATOR))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_named_cluster_excludes_and_only_a_named_stranger() {
        let of = |names| Descent::split(&format!("c~~_{names}")).0;
        let others = ["1_2", "1", "", "1_0", "3", "1_3", "1_2_3"].map(of);
        assert_eq!(others.map(|other| of("1_2").excludes(other)), [false, false, false, false, true, true, true]);
        assert!(others.iter().all(|&other| !of("").excludes(other) && !of("1_0").excludes(other)));
        assert!(others.iter().all(|&other| Descent::split(&format!("c{other}~a~b")) == (other, "~a~b")));
    }
}
