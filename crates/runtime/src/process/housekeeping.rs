//! Renames, removes and frees a role's files on other threads.
//!
//! Each of those may wait for the file system's journal, and freeing a large file takes seconds. So changes of names are queued, and
//! made in order by one thread. That holds each file that loses its name open, and leaves the last close, which frees it, to a second.
//! So a sync of the names never waits for a file to be freed.
//!
//! What is queued when the process is killed is undone, as a loss of power would undo it. Once a change has failed, so does every wait.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    sync::{Arc, Mutex, MutexGuard, OnceLock, mpsc},
    thread,
    time::{Duration, Instant},
};

use super::folder::Folder;

const STACK_BYTES: usize = 128 << 10;

/// A file loses its name, and perhaps gets another.
#[derive(Clone)]
pub(super) struct Change {
    pub(super) from: String,
    pub(super) to: Option<String>,
}

impl Change {
    pub(super) fn make(&self, folder: &Folder) -> io::Result<()> {
        let Some(to) = &self.to else {
            return match folder.remove(&self.from) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
                removed => removed,
            };
        };
        folder.rename(&self.from, to)
    }

    fn concerns(&self, name: &str) -> bool {
        self.from == name || self.to.as_deref() == Some(name)
    }
}

pub(super) struct Housekeeping {
    folder: Arc<Folder>,
    /// A change stays here until it has been made.
    queued: Mutex<VecDeque<Change>>,
    failure: OnceLock<String>,
    names: Worker,
    pub(super) blocks: Worker,
}

/// A thread that does its work in order.
pub(super) struct Worker(mpsc::Sender<(Instant, Step)>);

/// Some work, which says after how long it is to be called again, if at all.
type Step = Box<dyn FnMut() -> Option<Duration> + Send>;

impl Worker {
    fn start(name: &str) -> io::Result<Worker> {
        let (sender, receiver) = mpsc::channel();
        let thread = thread::Builder::new().name(name.to_owned()).stack_size(STACK_BYTES);
        thread.spawn(move || Worker::work(&receiver)).map(|_| Worker(sender))
    }

    fn work(receiver: &mpsc::Receiver<(Instant, Step)>) {
        let (mut waiting, mut serials) = (BTreeMap::<_, Step>::new(), 0u64..);
        loop {
            let first = waiting.keys().next().map(|&(due, _): &(Instant, _)| due);
            let timeout = first.map_or(Duration::MAX, |due| due.saturating_duration_since(Instant::now()));
            let next = match receiver.recv_timeout(timeout) {
                Ok(new) => Some(new),
                Err(_) if let Some(due) = waiting.first_entry().filter(|it| it.key().0 <= Instant::now()) => {
                    let mut step = due.remove();
                    step().map(|delay| (Instant::now() + delay, step))
                }
                Err(mpsc::RecvTimeoutError::Timeout) => None,
                Err(mpsc::RecvTimeoutError::Disconnected) => return,
            };
            waiting.extend(next.map(|(due, step)| ((due, serials.next()), step)));
        }
    }

    pub(super) fn run(&self, work: impl FnOnce() + Send + 'static) {
        let mut work = Some(work);
        self.repeat_after(Duration::ZERO, move || work.take().map(|work| work()).and(None));
    }

    /// Has a step taken after a delay, and again after each delay that it returns.
    pub(super) fn repeat_after(&self, delay: Duration, step: impl FnMut() -> Option<Duration> + Send + 'static) {
        self.0.send((Instant::now() + delay, Box::new(step))).expect("the thread lasts as long as its sender");
    }

    fn drain(&self) {
        let (done, wait) = mpsc::channel::<()>();
        self.run(|| drop(done));
        _ = wait.recv();
    }
}

impl Housekeeping {
    pub(super) fn start(folder: Arc<Folder>) -> io::Result<Arc<Housekeeping>> {
        let (names, blocks) = (Worker::start("file-names")?, Worker::start("file-blocks")?);
        Ok(Arc::new(Housekeeping { folder, queued: Mutex::default(), failure: OnceLock::new(), names, blocks }))
    }

    /// Has a change made. It fails at once if there is no file to rename.
    pub(super) fn queue(self: &Arc<Self>, change: Change) -> io::Result<()> {
        let mut queued = self.queued();
        match queued.iter().rfind(|earlier| earlier.concerns(&change.from)) {
            _ if change.to.is_none() => {}
            Some(earlier) if earlier.from == change.from => return Err(io::ErrorKind::NotFound.into()),
            Some(_) => {}
            None => _ = self.folder.hold(&change.from)?,
        }
        queued.push_back(change.clone());
        let this = self.clone();
        self.names.run(move || {
            if let Err(error) = this.make(&change) {
                this.failure
                    .get_or_init(|| format!("the file {} could not be renamed or removed: {error}", change.from));
            }
            this.queued().pop_front();
        });
        Ok(())
    }

    /// Makes a change on this thread, but frees no file.
    fn make(&self, change: &Change) -> io::Result<()> {
        let held = self.folder.hold(change.to.as_ref().unwrap_or(&change.from));
        change.make(&self.folder)?;
        held.into_iter().for_each(|held| self.blocks.run(|| drop(held)));
        Ok(())
    }

    /// The names that `list` finds, as they will be.
    pub(super) fn as_changed(
        &self,
        list: impl FnOnce() -> io::Result<BTreeSet<String>>,
    ) -> io::Result<BTreeSet<String>> {
        let queued = self.queued().clone();
        let mut names = list()?;
        for Change { from, to } in queued {
            names.remove(&from);
            names.extend(to);
        }
        Ok(names)
    }

    /// Waits if a name is about to change.
    pub(super) fn await_name(&self, name: &str) -> io::Result<()> {
        let is_changing = self.queued().iter().any(|change| change.concerns(name));
        if is_changing || self.failure.get().is_some() { self.await_names() } else { Ok(()) }
    }

    /// Waits for all changes that have been queued.
    pub(super) fn await_names(&self) -> io::Result<()> {
        self.names.drain();
        self.failure.get().map_or(Ok(()), |failure| Err(io::Error::other(failure.clone())))
    }

    /// Waits until all that has been removed and closed is free.
    pub(super) fn await_room(&self) {
        self.names.drain();
        self.blocks.drain();
    }

    fn queued(&self) -> MutexGuard<'_, VecDeque<Change>> {
        self.queued.lock().expect("no panic under the lock")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Disk, process::FileDisk};

    #[test]
    fn changes_of_names_show_at_once_and_are_made_in_order_by_the_next_sync() {
        let folder = tempfile::tempdir().unwrap();
        let disk = FileDisk::for_role(folder.path()).unwrap();
        ["a", "b", "c"].into_iter().for_each(|name| disk.open(name).unwrap().append(name.as_bytes()).unwrap());
        let (release, stalled) = mpsc::channel::<()>();
        disk.housekeeping.as_ref().unwrap().names.run(move || _ = stalled.recv());

        disk.rename("a", "b").and_then(|()| disk.rename("b", "d")).and_then(|()| disk.remove("c")).unwrap();
        assert_eq!(disk.rename("c", "e").unwrap_err().kind(), io::ErrorKind::NotFound);
        disk.create("f").unwrap();
        assert_eq!(disk.list().unwrap(), ["d", "f"]);
        let on_disk = || FileDisk::open(folder.path()).unwrap().list().unwrap();
        assert_eq!(on_disk(), ["a", "b", "c", "f"]);

        drop(release);
        assert_eq!(disk.open("d").unwrap().read(0, 1).unwrap(), "a");
        disk.sync_names().unwrap();
        assert_eq!(on_disk(), ["d", "f"]);
    }

    #[test]
    fn no_sync_succeeds_after_a_change_has_failed() {
        let folder = tempfile::tempdir().unwrap();
        let disk = FileDisk::for_role(folder.path()).unwrap();
        std::fs::create_dir(folder.path().join("a")).unwrap();
        disk.remove("a").unwrap();
        assert!(disk.sync_names().is_err() && disk.sync_names().is_err());
    }
}
