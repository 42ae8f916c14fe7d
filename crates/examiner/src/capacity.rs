//! What the examiner's process has the memory for. A question that needs more is refused, as it would end all others with it.
//!
//! Quotas bound only tenants' questions, and know nothing of the host. This bounds all.
//!
//! One examination at a time may evaluate within all the memory that there is for that. The others have a small share each, and one
//! that outgrows its share begins again when it can have all. So small questions never wait for a large one.

use cutwater_protocol::examine::Failure;
use cutwater_runtime::kib;
use cutwater_stream::Inlet;

/// Rows are netted, listed, joined and sorted, in arrays that double. That maps up to so many times their size, and this for each.
const COPIES: u64 = 5;
const ROW_BYTES: u64 = 80;
/// A load is looked at again once it has grown by an eighth, and by this. So a small one is never refused.
const STEP_BYTES: usize = kib(256);
const STEP_SHARE: usize = 8;
/// A share is the memory for evaluations, divided by this. Up to eight examinations have one.
const SHARES: u64 = 32;

/// The memory of an examiner's process, in bytes. By default it has no end.
#[derive(Clone, Copy)]
pub struct Capacity {
    /// Tells how much more it could get, if it can.
    pub spare: fn() -> Option<u64>,
    /// The most that an evaluation may hold, beside the shares of others.
    pub evaluation: u64,
}

impl Default for Capacity {
    fn default() -> Capacity {
        Capacity { spare: || None, evaluation: u64::MAX }
    }
}

/// The memory that an examination's latest load is going to take.
#[derive(Default)]
pub(crate) struct Claim {
    pub bytes: u64,
    /// The size of its rows when that was worked out.
    held: usize,
}

/// The bytes that other examinations have claimed.
#[derive(Default)]
pub(crate) struct Rivals {
    pub all: u64,
    /// Those that come first: they are being worked on, or are further on in loading. So one of many loads always gets through.
    pub ahead: u64,
}

impl Capacity {
    /// Raises a claim to what has come, and refuses it unless there is room.
    pub(crate) fn admit(&self, claim: &mut Claim, inlet: &Inlet, rivals: Rivals) -> Result<(), Failure> {
        let held = inlet.held_bytes();
        if held < claim.held + STEP_BYTES.max(claim.held / STEP_SHARE) {
            return Ok(());
        }
        let Some(spare) = (self.spare)() else { return Ok(()) };
        *claim = Claim { bytes: COPIES * held as u64 + ROW_BYTES * inlet.held_rows() as u64, held };
        if claim.bytes + rivals.ahead <= spare {
            Ok(())
        } else if claim.bytes <= spare + rivals.all {
            Err(Failure::Unavailable("the examiner is short of memory while it answers other questions".to_owned()))
        } else {
            Err(Failure::TooLarge(format!(
                "this reads over {held} bytes of rows, for which the examiner lacks the memory: it has {spare} bytes to spare. Ask \
                 about less, or give its process more. A source's rows of any size are at GET /v1/sources/SOURCE/relations/RELATION"
            )))
        }
    }

    /// What an examination gets that begins now.
    pub(crate) fn allot(&self, is_taken: bool) -> Allotment {
        let is_share = is_taken && self.evaluation < u64::MAX;
        Allotment { bytes: if is_share { self.evaluation / SHARES } else { self.evaluation }, is_share }
    }
}

/// The memory within which one examination evaluates. By default it has no end.
#[derive(Clone, Copy)]
pub(crate) struct Allotment {
    pub bytes: u64,
    /// If so, it must fail with [`Allotment::exceeded`] rather than say less for lack of memory.
    pub is_share: bool,
}

impl Default for Allotment {
    fn default() -> Allotment {
        Allotment { bytes: u64::MAX, is_share: false }
    }
}

impl Allotment {
    /// For an evaluation that has outgrown it.
    pub fn exceeded(&self) -> Failure {
        Failure::TooLarge(format!(
            "evaluating this takes more than the {} bytes that the examiner's `ulimit` leaves for it",
            self.bytes
        ))
    }
}
