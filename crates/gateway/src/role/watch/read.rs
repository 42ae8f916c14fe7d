//! What a watch of one answer has besides: it is fresh, and it may be a read, with arguments and pages.
//!
//! Unless its client names positions or takes a stale answer, it asks each source of its query how far that can be cut. From there
//! on it is as if the client had named those positions, so any copy that has come to such a cut may answer.

use bytes::Bytes;
use cutwater_api::ErrorCode;
use cutwater_protocol::{
    Cut,
    log::{self, Tip},
    read::{Read, ReadRefusal},
};
use cutwater_topology::SourceId;

use super::{Context, Stage, WatchState};
use crate::{
    PageToken, Refusal,
    role::{
        Reply, Shared, WatchStart,
        calls::{self, Purpose},
        cuts::Cuts,
        rounds::{self, Question},
    },
};

/// What a client asks of a query.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct QueryRead {
    /// All but where it begins.
    pub read: Read,
    /// Where the page before it has ended.
    pub page: Option<PageToken>,
}

pub(super) struct ReadState {
    pub(super) read: Read,
    page: Option<PageToken>,
    /// The cut of that page.
    pub(super) not_before: Cut,
    /// Where the rows end that the present copy is about to send, if more follow.
    pub(super) next: Option<Bytes>,
}

impl ReadState {
    pub(super) fn new(QueryRead { read, page }: QueryRead) -> Box<Self> {
        let read = Read { after: page.as_ref().map(|page| page.after.clone()), ..read };
        Box::new(ReadState { read, page, not_before: Cut(0), next: None })
    }
}

impl WatchState {
    pub(super) fn is_answer(&self) -> bool {
        matches!(self.request.begin, WatchStart::Answer { .. }) && self.ack.is_none()
    }

    /// Asks for the positions that a fresh answer of these queries needs.
    pub(super) fn freshen(&mut self, shared: &mut Shared, found: &[Option<log::Query>]) {
        // The query that has replaced its first may have other sources.
        if let (WatchStart::Answer { at_least }, Some(_)) = (&mut self.request.begin, self.unknown_positions) {
            at_least.clear();
        }
        if self.request.stale_ok || !self.at_least().is_empty() {
            return;
        }
        let served = found.iter().flatten().filter(|query| query.present_failure().is_none());
        for source in served.flat_map(|query| rounds::sources_of(&shared.catalog, &query.views)) {
            shared.rounds.ask(Question::Stable(source), self.request_id);
            *self.unknown_positions.get_or_insert(0) += 1;
        }
    }

    pub(in crate::role) fn on_stable(&mut self, source: SourceId, reply: &log::Reply) -> Result<(), Refusal> {
        let log::Reply::Hold(hold) = reply else { return Err(calls::refusal(Purpose::Lookup, reply.clone())) };
        if let (WatchStart::Answer { at_least }, Some(unknown)) = (&mut self.request.begin, &mut self.unknown_positions)
        {
            at_least.push((source, hold.stable));
            *unknown -= 1;
        }
        Ok(())
    }

    pub(super) fn may_go_on(&self) -> bool {
        matches!(self.stage, Stage::Resolved) && self.unknown_positions.is_none_or(|unknown| unknown == 0)
    }

    /// Refuses the token of another query, read or history.
    pub(super) fn check_page(&mut self, cuts: &Cuts, tip: &Tip) -> Result<(), Refusal> {
        let Some(ReadState { read, page: Some(page), not_before, .. }) = self.read.as_deref_mut() else {
            return Ok(());
        };
        let gone = |why| Refusal::new(ErrorCode::CursorGone, format!("`page` is of {why}; begin with the first page"));
        *not_before = cuts
            .resolve(tip, page.cursor, None)
            .map_err(|_| gone("another cluster, or of a history that was undone"))?;
        if self.ids != [page.query] {
            Err(gone("another query, or of one that has been replaced"))
        } else if page.digest != PageToken::digest_of(read) {
            Err(Refusal::new(ErrorCode::BadCursor, "`page` is of a read with other `args`, or another `order`"))
        } else {
            Ok(())
        }
    }

    /// Tells the client where the page of this cut ends, ahead of its rows.
    pub(super) fn announce_page(&mut self, context: &mut Context, cut: Cut) {
        if let Some(ReadState { read, next, .. }) = self.read.as_deref_mut()
            && let Some(after) = next.take()
        {
            let (cursor, digest) = (context.shared.cuts.name(cut), PageToken::digest_of(read));
            let token = PageToken { cursor, query: self.ids[0], digest, after };
            context.shared.replies.push((self.request_id, Reply::NextPage(token.into())));
        }
    }
}

impl From<ReadRefusal> for Refusal {
    fn from(refusal: ReadRefusal) -> Refusal {
        match refusal {
            ReadRefusal::BadArgument(why) => Refusal::new(ErrorCode::BadArgument, why),
            ReadRefusal::BadOrder(why) => Refusal::new(ErrorCode::BadBody, why),
            ReadRefusal::TooMuchWork(why) => Refusal::at_limit(ErrorCode::TooMuchWork, "read_size", why),
            ReadRefusal::RuleFailed(why) => {
                Refusal::new(ErrorCode::QueryFailed, format!("this read has failed, and the query goes on: {why}"))
            }
        }
    }
}
