//! The end of a cursor, which says of which cluster it is. To users that is as opaque as the rest, and only sinks look at it.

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

    /// Takes it off the end of a cursor.
    pub fn split(cursor: &str) -> Option<(&str, Descent)> {
        let mut parts = cursor.split(Descent::SEPARATOR);
        let rest = parts.next()?;
        let mut names: Vec<u32> = parts.map(|it| u32::from_str_radix(it, 16).ok()).collect::<Option<_>>()?;
        let own = names.pop();
        Some((rest, Descent::after(names.into_iter()).named(own)))
    }

    /// The latest is last.
    pub fn predecessors(self) -> impl Iterator<Item = u32> {
        self.predecessors.into_iter().rev().filter(|&it| it != 0)
    }

    /// Whether both are named, and the other is neither this cluster nor a predecessor.
    pub fn excludes(self, other: Descent) -> bool {
        self.own != 0 && other.own != 0 && other.own != self.own && !self.predecessors.contains(&other.own)
    }
}

impl fmt::Display for Descent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let own = (*self != Descent::default()).then_some(self.own);
        self.predecessors().chain(own).try_for_each(|name| write!(f, "{}{name:08x}", Descent::SEPARATOR))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_named_cluster_excludes_and_only_a_named_stranger() {
        let of = |text| Descent::split(text).unwrap().1;
        let others = ["c_1_2", "c_1", "c", "c_1_0", "c_3", "c_1_3", "c_1_2_3"].map(of);
        assert_eq!(others.map(|other| of("c_1_2").excludes(other)), [false, false, false, false, true, true, true]);
        assert!(others.iter().all(|&other| !of("c").excludes(other) && !of("c_1_0").excludes(other)));
        assert!(others.iter().all(|&other| Descent::split(&format!("c{other}")) == Some(("c", other))));
    }
}
