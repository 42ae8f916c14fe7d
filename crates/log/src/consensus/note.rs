//! The note: how a server that restarts shows that its disk has not gone back, while one of its mates is down.
//!
//! [Recovery](super::recovery) needs both mates, since a folder cannot tell whether it is the latest. The machine's memory can. Before it
//! acknowledges a batch, a server leaves a [note](cutwater_runtime::Storage::note) there of where its write-ahead log ends. If the next
//! process finds a sound folder that reaches that end, it has all that its predecessor has promised. It then *resumes*: it goes on as
//! that one would after a pause, with no roll call and no recovery. The rules are:
//!
//! 1. Only a process that has caught up or resumed leaves a note, and only for the logs that have recovered.
//! 2. The note names one process, the *voucher*. That is an [arbiter](cutwater_protocol::Arbiter) on a fourth host if there is one and both
//!    mates run. Otherwise it is a mate, and none that is about to move. The note also has the tenures that the process knows.
//! 3. The next process claims a [tenure](super::tenure) just after the note's. The voucher must grant that, and after an arbiter so must
//!    either mate. Each does only if it knows of no later one, and a mate only while it has caught up. Every other way to the seat passes
//!    both mates, so a note counts once, though a stopped machine be restored or cloned with its memory.
//! 4. A server that may yet resume says so, and no mate takes a tenure meanwhile. That one would begin a [branch](super::branches) in a log
//!    that it believes to stand still.
//! 5. A start notes each step that would outdate the note before it takes that step. So it may be cut short anywhere.
//!
//! A server that hears both mates running recovers as usual, which rests on nothing but their memory. No note outlasts a boot:
//! `tests/fence_model.rs` shows why.

use std::io;

use cutwater_protocol::{ArbiterId, TenureClaim};
use cutwater_runtime::{Io, NodeId, decode_positional};
use cutwater_topology::Publisher;
use serde::{Deserialize, Serialize};

use super::tenure::{Tenure, Tenures};
use crate::storage::WalEnd;

/// A note keeps so many claims that came to nothing.
const UNUSED_CLAIMS: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Note {
    pub(super) coverage: Coverage,
    pub(super) tenure: Tenure,
    pub(super) voucher: Voucher,
    pub(super) known: Tenures,
    pub(super) starts: Starts,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Voucher {
    Mate(NodeId),
    Arbiter(ArbiterId),
}

/// What the starts since a note was left have set about. None of them has promised anything.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Starts {
    /// The writer under which the last was to rewrite the write-ahead log.
    writer: Option<u64>,
    claims: Vec<Tenure>,
}

/// How much a folder must have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Coverage {
    pub(crate) wal: WalEnd,
    /// With that it has all that was promised in its logs up to this one.
    pub(crate) last: Option<Publisher>,
    /// Those are the logs that it had after the move of this generation, the last to be concluded.
    pub(crate) generation: u64,
}

/// What a process has claimed, and the mate that it asks for that once no arbiter has yet to grant it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Resumption {
    pub(super) claim: TenureClaim,
    pub(super) mate: Option<NodeId>,
}

impl Note {
    /// Its tenure, and those that have been claimed by it.
    pub(super) fn tenures(&self) -> Vec<Tenure> {
        [&[self.tenure], &self.starts.claims[..]].concat()
    }

    pub(super) fn arbiter(&self) -> Option<ArbiterId> {
        if let Voucher::Arbiter(id) = self.voucher { Some(id) } else { None }
    }

    /// The same for a folder that is known to have all of it, and ends here.
    fn ending_at(self, wal: WalEnd, writer: Option<u64>) -> Note {
        Note { coverage: Coverage { wal, ..self.coverage }, starts: Starts { writer, ..self.starts }, ..self }
    }
}

/// The note in this machine's memory, if it is one for this folder.
#[derive(Default)]
pub(crate) struct Notepad(Option<Note>);

impl Notepad {
    /// Takes the predecessor's note if the write-ahead log was `found` to reach it. This start is about to rewrite that as a new `writer`.
    pub(crate) fn inherit(io: &mut dyn Io, found: WalEnd, writer: u64) -> io::Result<Notepad> {
        let fits = |it: &Note| found.reaches(it.coverage.wal) || it.starts.writer.is_some_and(|last| found.is_by(last));
        let (note, mut notepad) = (decode_positional::<Note>(&io.note()).ok().filter(fits), Notepad(None));
        notepad.write(io, note.map(|note| note.ending_at(found, Some(writer)))).map(|()| notepad)
    }

    /// This start has rewritten the write-ahead log, which ends here.
    pub(super) fn on_rewritten(&mut self, io: &mut dyn Io, end: WalEnd) -> io::Result<()> {
        self.write(io, self.0.clone().map(|note| note.ending_at(end, None)))
    }

    /// Notes that this start claims a tenure, which nobody may hear of before.
    pub(super) fn claim(&mut self, io: &mut dyn Io, tenure: Tenure) -> io::Result<TenureClaim> {
        let mut note = self.0.clone().expect("a claim is made by a note");
        let claim = TenureClaim { after: note.tenures(), tenure, arbiter: note.arbiter() };
        let claims = &mut note.starts.claims;
        claims.push(tenure);
        claims.drain(..claims.len().saturating_sub(UNUSED_CLAIMS));
        self.write(io, Some(note)).map(|()| claim)
    }

    pub(super) fn note(&self) -> Option<&Note> {
        self.0.as_ref()
    }

    pub(super) fn write(&mut self, io: &mut dyn Io, note: Option<Note>) -> io::Result<()> {
        self.0 = note;
        io.leave_note(&self.0.as_ref().map_or(Ok(Vec::new()), postcard::to_stdvec).expect("a note can be encoded"))
    }
}
