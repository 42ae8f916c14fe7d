//! The note: how a server that restarts shows that its disk has not gone back, while one of its mates is down.
//!
//! [Recovery](super::recovery) needs both mates, since a folder cannot tell whether it is the latest. The machine's memory can. Before it
//! acknowledges a batch, a server leaves a [note](cutwater_runtime::Storage::note) there of where its write-ahead log ends. If the next
//! process finds a sound folder that reaches that end, it has all that its predecessor has promised. It then *resumes*: it goes on as
//! that one would after a pause, with no roll call and no recovery. The rules are:
//!
//! 1. Only a process that has caught up or resumed leaves a note, and only for the logs that have recovered.
//! 2. The note names one mate, the *voucher*, and none that is about to move. It also has the tenures that the process knows.
//! 3. The next process claims a [tenure](super::tenure) just after the note's. The voucher grants that only while it has caught up, and knows of
//!    no later one. Every other way to the seat passes the voucher too, so a note counts once, though a stopped machine be restored
//!    or cloned with its memory.
//! 4. A server that may yet resume says so, and no mate takes a tenure meanwhile. That one would begin a [branch](super::branches) in a log
//!    that it believes to stand still.
//!
//! A server that hears both mates running recovers as usual, which rests on nothing but their memory. No note outlasts a boot:
//! `tests/fence_model.rs` shows why.

use std::io;

use cutwater_runtime::{Io, NodeId, decode_positional};
use serde::{Deserialize, Serialize};

use super::tenure::{Tenure, Tenures};
use crate::storage::WalEnd;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Note {
    pub(super) coverage: Coverage,
    pub(super) tenure: Tenure,
    pub(super) voucher: NodeId,
    pub(super) known: Tenures,
}

/// How much a folder must have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Coverage {
    pub(crate) wal: WalEnd,
    /// With that it has all that was promised in so many of its logs, from the first on.
    pub(crate) logs: usize,
    /// Those are counted as they were placed by the move of this generation, the last to be concluded.
    pub(crate) generation: u64,
}

/// What a process asks of the voucher.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Resumption {
    pub(super) voucher: NodeId,
    pub(super) after: Tenure,
    pub(super) tenure: Tenure,
}

/// The note in this machine's memory, if it is one for this folder.
#[derive(Default)]
pub(super) struct Notepad(Option<Note>);

impl Notepad {
    /// Takes the predecessor's note if the write-ahead log was `found` to reach it. This start has made that end at `now`.
    pub(super) fn inherit(&mut self, io: &mut dyn Io, found: WalEnd, now: WalEnd) -> io::Result<()> {
        let note = decode_positional::<Note>(&io.note()).ok().filter(|note| found.reaches(note.coverage.wal));
        self.write(io, note.map(|note| Note { coverage: Coverage { wal: now, ..note.coverage }, ..note }))
    }

    pub(super) fn note(&self) -> Option<&Note> {
        self.0.as_ref()
    }

    pub(super) fn write(&mut self, io: &mut dyn Io, note: Option<Note>) -> io::Result<()> {
        self.0 = note;
        io.leave_note(&self.0.as_ref().map_or(Ok(Vec::new()), postcard::to_stdvec).expect("a note can be encoded"))
    }
}
