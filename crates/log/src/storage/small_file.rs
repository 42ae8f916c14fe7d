//! A file that holds one value, and is replaced in one step.

use std::io;

use cutwater_runtime::{Disk, decode, record};
use serde::{Serialize, de::DeserializeOwned};

use super::unreadable;

/// Its value, unless it is missing or damaged.
pub(crate) fn read<T: DeserializeOwned>(disk: &dyn Disk, name: &str) -> io::Result<Option<T>> {
    if !disk.list()?.iter().any(|found| found == name) {
        return Ok(None);
    }
    match record::Scan::new(&*disk.open(name)?).next_payload() {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(None),
        payload => payload?.map(|payload| decode(&payload).map_err(|why| unreadable(name, why))).transpose(),
    }
}

/// Replaces its value, and waits until that is durable.
pub(crate) fn write(disk: &dyn Disk, name: &str, value: &impl Serialize) -> io::Result<()> {
    let draft = format!("{name}.new");
    let (file, mut bytes) = (disk.create(&draft)?, Vec::new());
    record::put_value(&mut bytes, value);
    file.append(&bytes)?;
    file.sync()?;
    disk.rename(&draft, name)?;
    disk.sync_names()
}
