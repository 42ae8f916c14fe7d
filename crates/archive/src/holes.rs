//! Finds out whether an archive has all the parts that a restore needs.
//!
//! An archiver names only parts that it has seen stored. But earlier versions did not look, and others may delete from a store.

use anyhow::Result;
use cutwater_protocol::Cut;

use crate::{
    Archive,
    backups::Listed,
    chain::Record,
    object::{Damage, Object, PART_BYTES},
};

/// What is lacking. Another backup mends it, for the times from then on.
pub(crate) struct Hole {
    pub(crate) damage: Damage,
    /// The steady time up to which a restore has all writes, unless an earlier backup leads round the hole.
    pub(crate) complete_through: Option<u64>,
}

impl Archive {
    /// Looks at the latest backup of the run that ends with a record, and at the records since. No part is read.
    pub(crate) fn find_hole(&self, last: &Record) -> Result<Option<Hole>> {
        let mut in_backup = None;
        for backup in self.backups()?.into_iter().rev().filter(|it| it.counts_for(last)) {
            match self.whole_backup(backup)? {
                Ok(manifest) => {
                    let in_records = self.find_hole_between(manifest.after, last.clone(), manifest.point.cut)?;
                    return Ok(in_records.or(in_backup.map(|damage| Hole { damage, complete_through: None })));
                }
                Err(damage) => _ = in_backup.get_or_insert(damage),
            }
        }
        Ok(in_backup.map(|damage| Hole { damage, complete_through: Some(last.run.complete_through()) }))
    }

    /// Looks at all that is kept up to a record, but for the hole that this marks. Gives one for each stretch that ends with a whole
    /// backup or with its run. It reads a header for each large record, so it may take long.
    pub(crate) fn survey(&self, last: &Record) -> Result<Vec<Damage>> {
        let backups = Vec::from_iter(self.backups()?.into_iter().filter(|it| it.record < last.number));
        let mut found = Vec::new();
        for run in backups.chunk_by(|a, b| a.run == b.run) {
            let mut whole = Vec::new();
            for (index, &backup) in run.iter().enumerate() {
                match self.whole_backup(backup)? {
                    Ok(manifest) => whole.push((backup, manifest)),
                    // No earlier one leads round it.
                    Err(damage) if index == 0 => found.push((backup, damage)),
                    Err(_) => {}
                }
            }
            let ends = whole.iter().skip(1).map(|(_, next)| next.after.clone());
            let ends = ends.chain(self.end_of_run(run[0], last)?);
            for (index, ((backup, manifest), end)) in whole.iter().zip(ends).enumerate() {
                let saved = if index == 0 { manifest.point.cut } else { Cut(0) };
                let hole = self.find_hole_between(manifest.after.clone(), end, saved)?;
                found.extend(hole.map(|it| (*backup, it.damage)));
            }
        }
        // What has been pruned meanwhile is no hole.
        let kept = self.backups()?;
        let marked = backups.iter().rfind(|it| it.run == last.run.number && it.record < last.run.backups_from);
        found.retain(|(backup, _)| kept.contains(backup) && Some(backup) != marked);
        Ok(found.into_iter().map(|(_, damage)| damage).collect())
    }

    /// The last record of a backup's run, up to one of a later run. `None` if a header on the way is damaged.
    fn end_of_run(&self, backup: Listed, last: &Record) -> Result<Option<Record>> {
        let mut end = last.clone();
        while end.run.number > backup.run {
            match self.header(end.run.number - 1) {
                Ok(object) => end = object.header,
                Err(error) => return error.downcast::<Damage>().map(|_| None),
            }
        }
        Ok(Some(end))
    }

    /// The first among the records after one and up to another, but for those that a backup of some cut spares. Each says how many
    /// bytes all so far have, so a stretch with too few for a part is passed over, and any other is halved.
    fn find_hole_between(&self, after: Record, last: Record, saved: Cut) -> Result<Option<Hole>> {
        let (mut stretches, mut found) = (vec![(after, last)], None);
        while !stretches.is_empty() {
            stretches.retain(|(after, last)| {
                last.last.cut > saved && last.bytes.saturating_sub(after.bytes) > PART_BYTES as u64
            });
            let middle = |(after, last): &(Record, Record)| (after.number + last.number).div_ceil(2);
            let headers = self.headers(Vec::from_iter(stretches.iter().map(middle)));
            for ((after, last), object) in std::mem::take(&mut stretches).into_iter().zip(headers) {
                let checked = object.and_then(|Object { header, body, .. }| match after.number + 1 == last.number {
                    true => body.check_parts(&self.store).map(|()| Vec::new()),
                    false => Ok(vec![(after.clone(), header.clone()), (header, last)]),
                });
                match checked {
                    Ok(halves) => stretches.extend(halves),
                    // What is still to be halved lies before it.
                    Err(error) => {
                        found = Some(Hole { damage: error.downcast()?, complete_through: Some(after.steady()) });
                        break;
                    }
                }
            }
        }
        Ok(found)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;
    use crate::{chain::tests::record, object::Writer};

    #[test]
    fn the_first_record_that_lacks_a_part_is_found() {
        let folder = tempfile::tempdir().unwrap();
        let (archive, mut bytes) = (Archive::open(folder.path().to_str().unwrap()).unwrap(), 0);
        for number in 0..=20 {
            let mut body = Writer::new(&archive.store, number);
            body.write_all(&vec![7; if [1, 7, 20].contains(&number) { PART_BYTES + 1 } else { 0 }]).unwrap();
            bytes += body.bytes();
            assert!(archive.append(&Record { bytes, ..record(number) }, body).unwrap());
        }
        let last_good =
            || archive.find_hole_between(record(0), Record { bytes, ..record(20) }, Cut(0)).unwrap()?.complete_through;
        assert_eq!(last_good(), None);
        let mut parts = archive.store.list("parts").unwrap();
        parts.sort();
        for expected in [19, 6, 0] {
            archive.store.delete([format!("parts/{}", parts.pop().unwrap())]).unwrap();
            assert_eq!(last_good(), Some(expected));
        }
    }
}
