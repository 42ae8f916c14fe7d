//! The seal: what shows that a folder has all that its server has ever promised.
//!
//! A write is on two disks of three, so two such folders have every write between them. A folder is sealed when its server is the
//! first in its seat, or has caught up. A seal is an empty file that is named after its own birth time, which no copy keeps. It is
//! renewed at each start and every few seconds, so files that are copied over the folder bring a broken one along.
//!
//! A snapshot of the volume keeps birth times. That is for the [roll call](super::roll_call) to notice.

use std::{io, time::Duration};

use cutwater_runtime::{Disk, Fatal, Instant, Io, Job};
use serde::{Deserialize, Serialize};

use super::branches;
use crate::storage::survey::SEAL;

/// The seal on a file system without birth times, which tells only a full folder from an empty one.
const UNDATED: &str = "seal-undated";
/// Marks a folder that began empty, so that it is not taken for one of an earlier format once it has some entries.
const NONE_YET: &str = "seal-none-yet";
const DRAFT: &str = "seal.new";
const RENEWAL_INTERVAL: Duration = Duration::from_secs(3);

/// The seals in a folder, by name, each with the name that its birth time gives it.
type Seals = Vec<(String, String)>;

/// What a folder's seal says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Seal {
    /// It has all that its server has promised.
    Intact,
    /// It is a copy, and may be an old one.
    Broken,
    /// It began empty, and has yet to catch up.
    Missing,
    /// It is known to lack some of what it has had. No file says so.
    Damaged,
}

impl Seal {
    /// `None` if this format has never run in the folder.
    pub(crate) fn read(disk: &dyn Disk) -> io::Result<Option<Seal>> {
        Seal::of(disk, &list(disk)?)
    }

    fn of(disk: &dyn Disk, seals: &Seals) -> io::Result<Option<Seal>> {
        let is_intact =
            |(name, by_birth): &(String, String)| name == by_birth || [UNDATED, NONE_YET].contains(&&**name);
        Ok(match &seals[..] {
            [] => disk.list()?.iter().any(|name| name == branches::FILE).then_some(Seal::Broken),
            [(only, _)] if only == NONE_YET => Some(Seal::Missing),
            _ => Some(if seals.iter().all(is_intact) { Seal::Intact } else { Seal::Broken }),
        })
    }
}

/// Mends a seal that is broken, on the operator's word that the folder is its server's latest. Returns the seal that it has found.
/// A folder that has never caught up stays as it is.
pub fn reseal(disk: &dyn Disk) -> io::Result<Option<Seal>> {
    let seals = list(disk)?;
    let found = Seal::of(disk, &seals)?;
    if found == Some(Seal::Broken) {
        renew(disk, &seals).map_err(io::Error::other)?;
    }
    Ok(found)
}

/// Keeps the seal of a server that is running.
pub(super) struct Sealer {
    /// As it is on the disk.
    pub(super) seal: Seal,
    /// As it has left them. Others show that another folder is at its path, which it must not seal or take for its own.
    seals: Seals,
    renewal: Option<Job<Result<Option<Seals>, Fatal>>>,
    next_renewal: Instant,
}

impl Sealer {
    /// Reads the seal, and renews it if it is intact. A folder of an earlier format, or from a backup, is sealed if it `has_entries`.
    pub(super) fn recover(io: &mut dyn Io, has_entries: bool) -> Result<Sealer, Fatal> {
        let disk = &*io.disk();
        let found = list(disk)?;
        let (seal, seals) = match Seal::of(disk, &found)? {
            Some(Seal::Intact) => (Seal::Intact, if_room(renew(disk, &found))?.unwrap_or(found)),
            Some(seal) => (seal, found),
            None if has_entries => (Seal::Intact, renew(disk, &found)?),
            None => {
                disk.open(NONE_YET).and_then(|_| disk.sync_names())?;
                (Seal::Missing, vec![(NONE_YET.to_owned(), name_for(disk, NONE_YET)?)])
            }
        };
        Ok(Sealer {
            seal,
            seals,
            renewal: None,
            next_renewal: if seal == Seal::Intact { io.now() + RENEWAL_INTERVAL } else { io.now() },
        })
    }

    /// Seals the folder on another thread if it `is_whole`, or renews the seal if that is due. Returns whether it is newly sealed.
    pub(super) fn poll(&mut self, io: &mut dyn Io, is_whole: bool) -> Result<bool, Fatal> {
        let before = self.seal;
        if let Some(renewed) = self.renewal.as_mut().and_then(Job::finished).transpose()? {
            (self.renewal, self.next_renewal) = (None, io.now() + RENEWAL_INTERVAL);
            if let Some(seals) = renewed {
                (self.seal, self.seals) = (Seal::Intact, seals);
            }
            return Ok(self.seal != before);
        }
        if (before == Seal::Intact || is_whole) && io.now() >= self.next_renewal && self.renewal.is_none() {
            let (disk, own) = (io.disk(), self.seals.clone());
            self.renewal = Some(Job::start(io, move || if_room(renew(&*disk, &own))));
        }
        Ok(false)
    }

    /// Fails if the operator has resealed the folder, or put another in its place.
    pub(super) fn check(&self, disk: &dyn Disk) -> Result<(), Fatal> {
        if self.renewal.is_some() { Ok(()) } else { check_unchanged(disk, &self.seals) }
    }
}

fn list(disk: &dyn Disk) -> io::Result<Seals> {
    let names = disk.list()?.into_iter().filter(|name| name.starts_with(SEAL));
    match names.map(|name| name_for(disk, &name).map(|by_birth| (name, by_birth))).collect::<io::Result<_>>() {
        // A renewal has come between.
        Err(error) if error.kind() == io::ErrorKind::NotFound => list(disk),
        seals => seals,
    }
}

fn check_unchanged(disk: &dyn Disk, own: &Seals) -> Result<(), Fatal> {
    if list(disk)? == *own { Ok(()) } else { Err(Fatal::FolderChanged) }
}

/// Makes a new seal durable, and only then removes its `own` earlier ones. So no crash breaks one that is intact.
///
/// Another folder may come to its path at any step. The draft is made before the check, so a folder that comes later lacks it.
fn renew(disk: &dyn Disk, own: &Seals) -> Result<Seals, Fatal> {
    disk.create(DRAFT)?.sync()?;
    let new = name_for(disk, DRAFT)?;
    check_unchanged(disk, own)?;
    disk.rename(DRAFT, &new)?;
    disk.sync_names()?;
    own.iter().filter(|(name, _)| *name != new).try_for_each(|(name, _)| disk.remove(name))?;
    disk.sync_names()?;
    Ok(vec![(new.clone(), new)])
}

/// A full disk keeps the seal that it has.
fn if_room(renewed: Result<Seals, Fatal>) -> Result<Option<Seals>, Fatal> {
    match renewed {
        Err(Fatal::Io(error)) if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => {
            Ok(None)
        }
        other => other.map(Some),
    }
}

fn name_for(disk: &dyn Disk, file: &str) -> io::Result<String> {
    Ok(disk.birth_time(file)?.map_or(UNDATED.to_owned(), |born| format!("{SEAL}{}", born.as_nanos())))
}

#[cfg(test)]
mod tests {
    use std::sync::{
        Arc,
        atomic::{AtomicI64, Ordering},
    };

    use cutwater_runtime::{File, simulated::SimulatedDisk};

    use super::*;

    #[test]
    fn no_loss_of_power_within_a_renewal_breaks_a_seal() {
        for (seed, operations) in (0..20).flat_map(|seed| (0..8).map(move |operations| (seed, operations))) {
            let disk = SimulatedDisk::new(seed);
            disk.open(NONE_YET).and_then(|_| disk.sync_names()).unwrap();
            let before = if seed % 2 == 0 {
                Seal::Missing
            } else {
                renew(&disk, &list(&disk).unwrap()).map(|_| Seal::Intact).unwrap()
            };
            disk.lose_power_after(operations);
            renew(&disk, &list(&disk).unwrap()).ok();
            disk.lose_power();
            assert!(
                [before, Seal::Intact].contains(&Seal::read(&disk).unwrap().unwrap()),
                "seed {seed}, after {operations} operations"
            );
        }
    }

    /// A path at which the second folder takes the place of the first after so many calls.
    struct Swapped([SimulatedDisk; 2], AtomicI64);

    impl Swapped {
        fn folder(&self) -> &SimulatedDisk {
            &self.0[usize::from(self.1.fetch_sub(1, Ordering::Relaxed) <= 0)]
        }
    }

    impl Disk for Swapped {
        fn list(&self) -> io::Result<Vec<String>> {
            self.folder().list()
        }
        fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
            self.folder().open(name)
        }
        fn rename(&self, from: &str, to: &str) -> io::Result<()> {
            self.folder().rename(from, to)
        }
        fn remove(&self, name: &str) -> io::Result<()> {
            self.folder().remove(name)
        }
        fn birth_time(&self, name: &str) -> io::Result<Option<Duration>> {
            self.folder().birth_time(name)
        }
        fn sync_names(&self) -> io::Result<()> {
            self.folder().sync_names()
        }
        fn free_bytes(&self) -> io::Result<u64> {
            self.folder().free_bytes()
        }
        fn volume(&self) -> Option<u64> {
            None
        }
    }

    #[test]
    fn a_copy_that_takes_the_folders_place_within_a_renewal_is_neither_sealed_nor_taken_for_it() {
        for (calls, is_old) in (0..12).flat_map(|calls| [(calls, false), (calls, true)]) {
            let path = Swapped([0, 1].map(SimulatedDisk::new), calls.into());
            let [original, copy] = &path.0;
            original.open(branches::FILE).unwrap();
            let earlier = renew(original, &Seals::new()).unwrap();
            copy.restore(original.image());
            is_old.then(|| copy.open(DRAFT));
            let own = if is_old { renew(original, &earlier).unwrap() } else { earlier };
            assert!(renew(&path, &own).and_then(|own| check_unchanged(copy, &own)).is_err());
            assert_eq!(Seal::read(copy).unwrap(), Some(Seal::Broken), "after {calls} calls");
        }
    }

    #[test]
    fn a_copy_breaks_the_seal_and_a_snapshot_of_the_volume_does_not() {
        let disk = SimulatedDisk::new(0);
        renew(&disk, &Seals::new()).unwrap();
        let snapshot = disk.snapshot();
        disk.restore(disk.image());
        assert_eq!(reseal(&disk).unwrap(), Some(Seal::Broken));
        assert_eq!(Seal::read(&disk).unwrap(), Some(Seal::Intact));
        disk.roll_back(snapshot);
        assert_eq!(Seal::read(&disk).unwrap(), Some(Seal::Intact));
    }
}
