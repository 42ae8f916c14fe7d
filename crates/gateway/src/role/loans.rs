//! Larger windows, lent to the watches that need them.
//!
//! A watch gets one window for each round trip to its evaluator. Most have a small one, as a tenant may have thousands that
//! nobody reads. It grows by what a client takes that keeps up, as in TCP's slow start, and shrinks back once the client takes little.
//!
//! A tenant's loans together stay within a part of its quota `memory`. What a stalled client has been sent counts until it has read
//! that. So a watch may go only as far into the allowance as its client has shown that it reads: those that never read, and whose
//! sockets have taken a little, leave most of it to the others.

use std::{collections::VecDeque, time::Duration};

use cutwater_runtime::Instant;
use cutwater_topology::Quotas;
use foldhash::HashMap;

use super::RequestId;

/// It keeps a lone reader of a large event busy.
pub(crate) const LARGE_WINDOW_BYTES: usize = 1 << 20;
/// A window grows to so many times its size at most.
const GROWTH: usize = 16;
/// A loan is recalled if less than a window is taken in this time. What the evaluator had sent by then arrives within the next.
const TERM: Duration = Duration::from_millis(500);

/// The part of a tenant's `memory` that is for loans, and for no other window.
pub(crate) fn allowance(quotas: Quotas) -> u64 {
    quotas.memory / 16
}

/// What one watch has borrowed.
pub(super) struct Loan {
    /// Its window without that.
    own: usize,
    /// The credit that its evaluator has beyond that.
    pub(super) bytes: usize,
    /// What counts against the allowance: that credit, or the pieces that a recalled one has bought.
    charged: usize,
    /// What its client has taken since it was last idle, and how much of that before this term.
    taken: usize,
    taken_before: usize,
    term_ends: Instant,
}

impl Loan {
    pub(super) fn none(own: usize) -> Loan {
        Loan { own, bytes: 0, charged: 0, taken: 0, taken_before: 0, term_ends: Instant::START }
    }
}

/// The loans of all watches.
#[derive(Default)]
pub(super) struct Lender {
    /// By tenant, unless it is nothing.
    charged: HashMap<String, usize>,
    /// Each watch with a charge, in the order in which their terms end. Some may have ended.
    terms: VecDeque<(Instant, RequestId)>,
}

impl Lender {
    /// A client has taken pieces of this weight, and has others left `unread`. Returns how much more its watch is lent.
    pub(super) fn on_taken(
        &mut self,
        now: Instant,
        (request_id, tenant, loan): (RequestId, &str, &mut Loan),
        [weight, unread]: [usize; 2],
        quotas: impl FnOnce() -> Quotas,
    ) -> usize {
        if loan.charged == 0 && now >= loan.term_ends {
            *loan = Loan { term_ends: now + TERM, ..Loan::none(loan.own) };
        }
        loan.taken += weight;
        let largest = LARGE_WINDOW_BYTES.min(loan.own.saturating_mul(GROWTH));
        let wanted = loan.taken.min(largest.saturating_sub(loan.own));
        // A larger window does nothing for a client that has not emptied this one.
        if wanted <= loan.bytes || loan.taken < loan.own / 2 || unread > (loan.own + loan.bytes) / 2 {
            return 0;
        }
        let share = allowance(quotas()) / largest as u64 * loan.taken.min(largest) as u64;
        let free = (share as usize).saturating_sub(self.charged.get(tenant).copied().unwrap_or(0));
        let more = wanted.min(loan.charged + free) - loan.bytes;
        if loan.charged == 0 && more > 0 {
            self.begin_term(now, request_id, loan);
        }
        loan.bytes += more;
        self.charge(tenant, loan, loan.charged.max(loan.bytes));
        more
    }

    /// When the next term ends.
    pub(super) fn deadline(&self) -> Instant {
        self.terms.front().map_or(Instant::NEVER, |&(ends, _)| ends)
    }

    /// A watch whose term has ended, for [`Lender::review`].
    pub(super) fn pop(&mut self, now: Instant) -> Option<RequestId> {
        self.terms.pop_front_if(|(ends, _)| *ends <= now).map(|(_, request_id)| request_id)
    }

    /// Renews or recalls the loan of a watch for which the gateway has pieces of this weight. Returns how much it recalls.
    pub(super) fn review(
        &mut self,
        now: Instant,
        (request_id, tenant, loan): (RequestId, &str, &mut Loan),
        unread: usize,
    ) -> usize {
        self.charge(tenant, loan, unread.saturating_sub(loan.own).clamp(loan.bytes, loan.charged));
        if loan.charged > 0 {
            self.begin_term(now, request_id, loan);
        }
        if loan.taken - std::mem::replace(&mut loan.taken_before, loan.taken) >= loan.own + loan.bytes {
            return 0;
        }
        (loan.taken, loan.taken_before) = (0, 0);
        std::mem::take(&mut loan.bytes)
    }

    /// A watch has ended.
    pub(super) fn settle(&mut self, tenant: &str, loan: &mut Loan) {
        self.charge(tenant, loan, 0);
    }

    fn begin_term(&mut self, now: Instant, request_id: RequestId, loan: &mut Loan) {
        loan.term_ends = now + TERM;
        self.terms.push_back((loan.term_ends, request_id));
    }

    fn charge(&mut self, tenant: &str, loan: &mut Loan, bytes: usize) {
        let before = std::mem::replace(&mut loan.charged, bytes);
        match self.charged.get_mut(tenant) {
            _ if bytes == before => {}
            Some(total) if *total + bytes == before => _ = self.charged.remove(tenant),
            Some(total) => *total = *total + bytes - before,
            None => _ = self.charged.insert(tenant.to_owned(), bytes),
        }
    }
}
