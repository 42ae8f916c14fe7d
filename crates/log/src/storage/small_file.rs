//! A file that holds one value, and is replaced in one step.

use std::{io, time::Duration};

use cutwater_runtime::{Disk, Instant, Io, Job, decode_positional, record};
use serde::{Serialize, de::DeserializeOwned};

use super::unreadable;

/// Its value, unless it is missing or damaged.
pub(crate) fn read<T: DeserializeOwned>(disk: &dyn Disk, name: &str) -> io::Result<Option<T>> {
    if !disk.list_prefixed(name)?.iter().any(|found| found == name) {
        return Ok(None);
    }
    match record::Scan::new(&*disk.open(name)?).next_payload() {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(None),
        payload => payload?.map(|payload| decode_positional(&payload).map_err(|why| unreadable(name, why))).transpose(),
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

/// Replaces a file's value on another thread, so that a disk which hangs does not stop the loop.
pub(crate) struct Writer<T> {
    name: &'static str,
    durable: T,
    /// The write that is under way, and when it began.
    writing: Option<(Job<io::Result<T>>, Instant)>,
}

impl<T: Clone + PartialEq + Serialize + Send + 'static> Writer<T> {
    /// For a file that has this value.
    pub(crate) fn new(name: &'static str, durable: T) -> Self {
        Writer { name, durable, writing: None }
    }

    pub(crate) fn durable(&self) -> &T {
        &self.durable
    }

    /// For how long a write has been under way.
    pub(crate) fn waited(&self, now: Instant) -> Duration {
        self.writing.as_ref().map_or(Duration::ZERO, |&(_, began)| now - began)
    }

    /// Works towards the `wanted` value, and returns whether a write has ended.
    pub(crate) fn poll(&mut self, io: &mut dyn Io, wanted: &T) -> io::Result<bool> {
        let written = self.writing.as_mut().and_then(|(job, _)| job.finished()).transpose()?;
        let has_ended = written.is_some();
        if let Some(written) = written {
            (self.durable, self.writing) = (written, None);
        }
        if self.writing.is_none() && self.durable != *wanted {
            let (disk, name, value) = (io.disk(), self.name, wanted.clone());
            self.writing = Some((Job::start(io, move || write(&*disk, name, &value).map(|()| value)), io.now()));
        }
        Ok(has_ended)
    }
}
