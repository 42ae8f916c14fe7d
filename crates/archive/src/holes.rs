//! Finds out whether an archive has all the parts that a restore of its last cut needs.
//!
//! An archiver names only parts that it has seen stored. But earlier versions did not look, and others may delete from a store.

use anyhow::Result;
use cutwater_protocol::Cut;

use crate::{
    Archive,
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
