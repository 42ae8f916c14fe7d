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
        let seals = list(disk)?;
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
    let found = Seal::read(disk)?;
    if found == Some(Seal::Broken) {
        renew(disk)?;
    }
    Ok(found)
}

/// Keeps the seal of a server that is running.
pub(super) struct Sealer {
    /// As it is on the disk.
    pub(super) seal: Seal,
    /// As it has left them. Others show that another folder is at its path, which it must not seal or take for its own.
    seals: Seals,
    renewal: Option<Job<Result<(bool, Seals), Fatal>>>,
    next_renewal: Instant,
}

impl Sealer {
    /// Reads the seal, and renews it if it is intact. A folder of an earlier format, or from a backup, is sealed if it `has_entries`.
    pub(super) fn recover(io: &mut dyn Io, has_entries: bool) -> io::Result<Sealer> {
        let disk = &*io.disk();
        let seal = match Seal::read(disk)? {
            Some(Seal::Intact) => has_had_room(renew(disk)).map(|_| Seal::Intact)?,
            Some(seal) => seal,
            None if has_entries => renew(disk).map(|()| Seal::Intact)?,
            None => disk.open(NONE_YET).and_then(|_| disk.sync_names()).map(|()| Seal::Missing)?,
        };
        Ok(Sealer {
            seal,
            seals: list(disk)?,
            renewal: None,
            next_renewal: if seal == Seal::Intact { io.now() + RENEWAL_INTERVAL } else { io.now() },
        })
    }

    /// Seals the folder on another thread if it `is_whole`, or renews the seal if that is due. Returns whether it is newly sealed.
    pub(super) fn poll(&mut self, io: &mut dyn Io, is_whole: bool) -> Result<bool, Fatal> {
        let before = self.seal;
        if let Some((is_renewed, seals)) = self.renewal.as_mut().and_then(Job::finished).transpose()? {
            (self.seals, self.renewal, self.next_renewal) = (seals, None, io.now() + RENEWAL_INTERVAL);
            self.seal = if is_renewed { Seal::Intact } else { before };
            return Ok(self.seal != before);
        }
        if (before == Seal::Intact || is_whole) && io.now() >= self.next_renewal && self.renewal.is_none() {
            let (disk, own) = (io.disk(), self.seals.clone());
            self.renewal = Some(Job::start(io, move || {
                check_unchanged(&*disk, &own)?;
                Ok((has_had_room(renew(&*disk))?, list(&*disk)?))
            }));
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

/// Makes a new seal durable, and only then removes all others. So no crash breaks one that is intact.
fn renew(disk: &dyn Disk) -> io::Result<()> {
    disk.create(DRAFT)?.sync()?;
    let new = name_for(disk, DRAFT)?;
    disk.rename(DRAFT, &new)?;
    disk.sync_names()?;
    let mut others = disk.list()?.into_iter().filter(|name| name.starts_with(SEAL) && *name != new);
    others.try_for_each(|name| disk.remove(&name))?;
    disk.sync_names()
}

/// A full disk keeps the seal that it has.
fn has_had_room(renewed: io::Result<()>) -> io::Result<bool> {
    match renewed {
        Err(error) if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => Ok(false),
        other => other.map(|()| true),
    }
}

fn name_for(disk: &dyn Disk, file: &str) -> io::Result<String> {
    Ok(disk.birth_time(file)?.map_or(UNDATED.to_owned(), |born| format!("{SEAL}{}", born.as_nanos())))
}

#[cfg(test)]
mod tests {
    use cutwater_runtime::simulated::SimulatedDisk;

    use super::*;

    #[test]
    fn no_loss_of_power_within_a_renewal_breaks_a_seal() {
        for (seed, operations) in (0..20).flat_map(|seed| (0..8).map(move |operations| (seed, operations))) {
            let disk = SimulatedDisk::new(seed);
            disk.open(NONE_YET).and_then(|_| disk.sync_names()).unwrap();
            let before = if seed % 2 == 0 { Seal::Missing } else { renew(&disk).map(|()| Seal::Intact).unwrap() };
            disk.lose_power_after(operations);
            renew(&disk).ok();
            disk.lose_power();
            assert!(
                [before, Seal::Intact].contains(&Seal::read(&disk).unwrap().unwrap()),
                "seed {seed}, after {operations} operations"
            );
        }
    }

    #[test]
    fn a_copy_breaks_the_seal_and_a_snapshot_of_the_volume_does_not() {
        let disk = SimulatedDisk::new(0);
        renew(&disk).unwrap();
        let snapshot = disk.snapshot();
        disk.restore(disk.image());
        assert_eq!(reseal(&disk).unwrap(), Some(Seal::Broken));
        assert_eq!(Seal::read(&disk).unwrap(), Some(Seal::Intact));
        disk.roll_back(snapshot);
        assert_eq!(Seal::read(&disk).unwrap(), Some(Seal::Intact));
    }
}
