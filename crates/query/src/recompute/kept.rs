//! A tenant's rows at one cut, in a file: a record that says whose they are, and a record of the rows.

use std::{collections::BTreeSet, io};

use cutwater_protocol::{BranchId, Cut, Epoch, QueryId};
use cutwater_runtime::{Disk, record, record::Scan};
use serde::{Deserialize, Serialize};

use crate::ingest::ViewRows;

const SUFFIX: &str = ".rows";

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct KeptRows {
    /// A random number, which names the file.
    pub(super) id: u64,
    pub(super) tenant: String,
    pub(super) epoch: Epoch,
    pub(super) branch: Option<BranchId>,
    pub(super) cut: Cut,
    /// It has the views that these read. A file from before format 11 does not say.
    #[serde(skip)]
    pub(super) queries: Option<BTreeSet<QueryId>>,
}

impl KeptRows {
    /// Those on a disk. A file that does not say whose it is gets removed.
    pub(super) fn find(disk: &dyn Disk) -> io::Result<Vec<KeptRows>> {
        let mut found = Vec::new();
        for name in disk.list()?.into_iter().filter(|name| name.contains(SUFFIX)) {
            let file = disk.open(&name)?;
            let whole = Scan::new(&*file).next_value().map(|(kept, queries)| KeptRows { queries, ..kept });
            match whole.or_else(|_| Scan::new(&*file).next_value::<KeptRows>()) {
                Ok(kept) if kept.name() == name => found.push(kept),
                _ => disk.remove(&name)?,
            }
        }
        Ok(found)
    }

    pub(super) fn is_for(&self, query: &QueryId) -> bool {
        self.queries.as_ref().is_none_or(|queries| queries.contains(query))
    }

    /// Writes the rows durably, or else leaves nothing.
    pub(super) fn write(self, disk: &dyn Disk, rows: &ViewRows) -> io::Result<KeptRows> {
        let mut bytes = Vec::new();
        record::put_value(&mut bytes, &(&self, &self.queries));
        record::put_value(&mut bytes, rows);
        disk.check_room_to_compact(bytes.len() as u64)?;
        disk.replace(&self.name(), &bytes).map(|()| self)
    }

    pub(super) fn read(&self, disk: &dyn Disk) -> io::Result<ViewRows> {
        let file = disk.open(&self.name())?;
        let mut scan = Scan::new(&*file);
        scan.next_payload()?;
        scan.next_value()
    }

    pub(super) fn remove(&self, disk: &dyn Disk) -> io::Result<()> {
        disk.remove(&self.name())
    }

    fn name(&self) -> String {
        format!("{:016x}{SUFFIX}", self.id)
    }
}
