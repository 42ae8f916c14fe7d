//! The latest cut that a server without the cut log has heard of, through its restarts. It shows a cut log that has gone back.
//! And it gives the epoch of the writes that are confirmed before another comes.
//!
//! Each cut is appended to a file before the server acts on it, and another thread syncs that at once.

use cutwater_protocol::{Cut, Epoch};
use cutwater_runtime::{Disk, Io};

use crate::storage::{NoteFiles, small_file};

const FILES: [&str; 2] = ["recent-cuts", "recent-cuts-2"];
/// Format 10 kept one cut in this.
const OF_FORMAT_10: &str = "latest-cut";

pub(crate) struct LatestCut {
    pub(crate) cut: Cut,
    pub(crate) epoch: Option<Epoch>,
    files: NoteFiles,
}

impl LatestCut {
    /// That in a folder. What is damaged counts as missing.
    pub(crate) fn recover(disk: &dyn Disk) -> Self {
        let files = NoteFiles::new(FILES);
        let (cut, epoch) = files.read::<(Cut, Epoch)>(disk).into_iter().max().unzip();
        let earlier = small_file::read(disk, OF_FORMAT_10).ok().flatten();
        LatestCut { cut: cut.max(earlier).unwrap_or_default(), epoch, files }
    }

    /// Takes a cut that has come.
    pub(crate) fn note(&mut self, disk: &dyn Disk, cut: Cut, epoch: Epoch) {
        if cut > self.cut {
            (self.cut, self.epoch) = (cut, Some(epoch));
            self.files.append(disk, &[(cut, epoch)], || vec![(cut, epoch)]);
        }
    }

    /// Begins to make it durable. Call it at each poll.
    pub(crate) fn sync(&mut self, io: &mut dyn Io) {
        self.files.sync(io);
    }
}

#[cfg(test)]
mod tests {
    use cutwater_runtime::simulated::SimulatedDisk;

    use super::*;

    #[test]
    fn a_new_file_never_takes_the_place_of_the_one_with_the_latest_cut() {
        let disk = SimulatedDisk::new(0);
        for cut in 1..=4 {
            LatestCut::recover(&disk).note(&disk, Cut(cut), Epoch::default());
            let mut kept =
                FILES.map(|name| NoteFiles::new([name; 2]).read::<(Cut, Epoch)>(&disk).pop().unwrap_or_default().0.0);
            kept.sort_unstable();
            assert_eq!(kept, [cut - 1, cut]);
        }
    }
}
