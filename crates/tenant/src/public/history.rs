//! Which versions of a public view can be read, and how the others come back.
//!
//! A reader that lags needs every version after its own, and those can be far more than fit in memory. So only the
//! *recent* versions are all readable, and of the older ones those at which a reader stands. The flips of any other are
//! merged into the next readable one, where a row that came and went leaves nothing. The view's owner keeps each
//! version's flips elsewhere, and a reader that comes to such a version splits it off again.
//!
//! So memory follows the size of the view and the number of places at which readers stand, and not how far they lag.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::MutexGuard,
};

use cutwater_rows::Changes;

use super::{PublicView, Turn, hash_key};

/// The versions that may be read. One that ceases to be is merged away later, under the lock `history`.
#[derive(Default)]
pub(super) struct Readable {
    /// All from this one on.
    recent: u64,
    /// Those before it.
    older: BTreeSet<u64>,
    /// How many pins each has.
    pins: BTreeMap<u64, usize>,
}

/// Keeps one version of a view readable.
pub struct Pin {
    view: PublicView,
    version: u64,
}

impl Readable {
    pub fn contains(&self, version: u64) -> bool {
        self.at_most(version) == Some(version)
    }

    fn at_most(&self, version: u64) -> Option<u64> {
        if version >= self.recent { Some(version) } else { self.older.range(..=version).next_back().copied() }
    }

    fn oldest(&self) -> u64 {
        self.older.first().copied().unwrap_or(self.recent)
    }

    /// The older versions and the first recent one.
    fn landmarks(&self) -> BTreeSet<u64> {
        self.older.iter().copied().chain([self.recent]).collect()
    }

    fn pin(&mut self, version: u64) {
        *self.pins.entry(version).or_default() += 1;
    }

    fn unpin(&mut self, version: u64) {
        self.pins.extract_if(version..=version, |_, pins| std::mem::replace(pins, *pins - 1) == 1).for_each(drop);
    }
}

impl PublicView {
    /// Gives up the versions before `recent`, but for the last readable one up to each that is `needed` or pinned, and
    /// gives up all before the first of those. Returns the oldest that is left. This takes next to no time.
    pub fn retain(&self, needed: impl IntoIterator<Item = u64>, recent: u64) -> u64 {
        let latest = self.latest();
        let readable = &mut *self.readable();
        let needed = needed.into_iter().chain(readable.pins.keys().copied()).chain([latest]);
        let mut kept =
            BTreeSet::from_iter(needed.map(|version| readable.at_most(version).unwrap_or(readable.oldest())));
        let first = *kept.first().expect("the latest is readable");
        readable.recent = readable.recent.max(recent.min(latest)).max(first);
        kept.split_off(&readable.recent);
        readable.older = kept;
        readable.oldest()
    }

    /// Whether [`PublicView::compact`] would free anything.
    pub fn has_garbage(&self) -> bool {
        let has_given_up = {
            let (versions, readable) = (self.read(), self.readable());
            let mut listed = versions.changed.range(..=readable.recent).map(|(&version, _)| version);
            listed.any(|version| version == readable.oldest() || !readable.contains(version))
        };
        has_given_up || self.has_unused_indexes()
    }

    /// Frees the indexes that nobody holds, and what only the versions need that have been given up.
    pub fn compact(&self) {
        self.drop_unused_indexes();
        let _history = self.lock_history();
        self.merge();
        self.write().records.shrink();
    }

    pub(crate) fn is_readable(&self, version: u64) -> bool {
        self.readable().contains(version)
    }

    /// Pins the last readable version up to one that is needed.
    pub fn pin(&self, needed: u64) -> Pin {
        let mut readable = self.readable();
        let version = readable.at_most(needed).expect("no version is needed that is before all that were retained");
        readable.pin(version);
        Pin { view: self.clone(), version }
    }

    /// Moves each flip of a version that has been given up to the next that has not, and forgets those up to the
    /// oldest. Returns the versions that it has gone by.
    fn merge(&self) -> BTreeSet<u64> {
        let kept = self.readable().landmarks();
        let (&oldest, &recent) = kept.first().zip(kept.last()).expect("there is a recent one");
        let mut from = 0;
        loop {
            let (mut versions, mut turn) = (self.write(), Turn::default());
            let mut listed = versions.changed.range(from..=recent).map(|(&version, _)| version);
            let Some(version) = listed.find(|version| *version == oldest || !kept.contains(version)) else { break };
            let next = kept.range(version..).next().copied().filter(|&next| next > oldest);
            while let Some(&id) = versions.changed.get(&version).and_then(|rows| rows.last())
                && !turn.is_over()
            {
                turn.count(&versions.records[id].row, versions.indexes.len());
                versions.flip(id, [version].into_iter().chain(next));
            }
            from = version;
        }
        let mut versions = self.write();
        let size = versions.size(oldest);
        versions.sizes = versions.sizes.split_off(&oldest);
        versions.sizes.insert(oldest, size);
        kept
    }

    /// Moves flips back from a version to an earlier one.
    fn split(&self, flips: &Changes, earlier: u64, later: u64) {
        let mut flips = flips.iter().peekable();
        while flips.peek().is_some() {
            let (mut versions, mut turn) = (self.write(), Turn::default());
            while let Some((_, row)) = flips.next_if(|_| !turn.is_over()) {
                let (id, row) = (versions.hold(row), row.as_bytes());
                for (columns, index) in &mut versions.indexes {
                    index.insert(hash_key(row, columns), id);
                }
                versions.flip(id, [earlier, later]);
                turn.count(row, versions.indexes.len());
            }
        }
    }

    pub(super) fn readable(&self) -> MutexGuard<'_, Readable> {
        self.0.readable.lock().expect("a panic ends the process")
    }

    fn lock_history(&self) -> MutexGuard<'_, ()> {
        self.0.history.lock().expect("a panic ends the process")
    }
}

impl Pin {
    /// The version that it keeps.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// Whether it can advance without restoring anything, until the next [`PublicView::retain`].
    pub fn is_recent(&self) -> bool {
        self.version >= self.view.readable().recent
    }

    /// Moves on to a version, unless it is past that. If the version has to be restored, `replay` is given a version
    /// from the pin's on, and has to pass on all flips after that and up to the wanted one.
    pub fn advance(
        &mut self,
        version: u64,
        replay: impl FnOnce(u64, &mut dyn FnMut(&Changes)) -> io::Result<()>,
    ) -> io::Result<()> {
        if version <= self.version || self.move_to(version, false) {
            return Ok(());
        }
        let view = self.view.clone();
        let _history = view.lock_history();
        let kept = view.merge();
        let (before, after) = (kept.range(..=version).next_back(), kept.range(version..).next());
        let (&before, &after) = before.zip(after).expect("between a pinned version and the recent ones");
        if before < version {
            replay(before, &mut |flips| view.split(flips, version, after))?;
        }
        self.move_to(version, true);
        Ok(())
    }

    /// Returns false if the version is neither readable nor has just been restored.
    fn move_to(&mut self, version: u64, is_restored: bool) -> bool {
        let mut readable = self.view.readable();
        if is_restored {
            readable.older.insert(version);
        }
        let is_readable = readable.contains(version);
        if is_readable {
            readable.pin(version);
            readable.unpin(std::mem::replace(&mut self.version, version));
        }
        is_readable
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        self.view.readable().unpin(self.version);
    }
}
