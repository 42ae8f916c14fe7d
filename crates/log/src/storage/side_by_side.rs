//! Work on many files at a start. Each step waits for the disk, which takes several requests in about the time of one.

use std::{sync::Mutex, thread};

use cutwater_runtime::Disk;

/// The results of `work` on each item, in their order. Work on different items must touch different files.
/// Once any has failed no more is begun.
pub(crate) fn side_by_side<T: Send, R: Send, E: Send>(
    disk: &dyn Disk,
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> Result<R, E> + Sync,
) -> Result<Vec<R>, E> {
    let items = Vec::from_iter(items);
    let threads = disk.queue_depth().min(items.len());
    let (rest, results) = (Mutex::new(items.into_iter().enumerate()), Mutex::new(Vec::new()));
    let rest = || rest.lock().expect("no panic under the lock");
    let next = || rest().next();
    let take_turns = || {
        while let Some((index, item)) = next() {
            let result = work(item).inspect_err(|_| rest().by_ref().for_each(drop));
            results.lock().expect("no panic under the lock").push((index, result));
        }
    };
    thread::scope(|scope| {
        // A process that may start no more threads does it all by itself.
        (1..threads).for_each(|_| drop(thread::Builder::new().spawn_scoped(scope, take_turns)));
        take_turns();
    });
    let mut results = results.into_inner().expect("no panic under the lock");
    results.sort_unstable_by_key(|&(index, _)| index);
    results.into_iter().map(|(_, result)| result).collect()
}
