//! Who is behind in a partial watch. Its evaluator tells of each change, and the gateway puts that into every event and cursor.

use std::{collections::VecDeque, sync::Arc};

use cutwater_api::ErrorCode;
use cutwater_protocol::{BehindDigest, BehindFrom, Cut, Partial, watch::Start};

use super::WatchState;
use crate::{
    EventHeader, Refusal,
    role::cuts::{Cuts, TenantBehind},
};

#[derive(Clone)]
pub(super) struct BehindState {
    /// That of the client's cursor, until an evaluator has said what it stands for.
    digest: Option<BehindDigest>,
    /// What the evaluator has last said of a cut up to the client's, and then of later ones.
    present: Box<BehindFrom>,
    pub(super) later: VecDeque<Box<BehindFrom>>,
}

impl BehindState {
    pub(super) fn new(digest: BehindDigest) -> Box<Self> {
        let digest = (!digest.is_nobody()).then_some(digest);
        Box::new(BehindState { digest, present: Box::default(), later: VecDeque::new() })
    }

    /// The client has come to a cut.
    pub(super) fn advance(&mut self, cut: Cut) {
        while let Some(told) = self.later.pop_front_if(|told| told.cut <= cut) {
            (self.digest, self.present) = (None, told);
        }
    }

    /// The header of an event, given that of any other watch. `None` if the gateway has forgotten a cut that it names.
    pub(super) fn header(&self, common: Arc<EventHeader>, cuts: &Cuts) -> Option<Arc<EventHeader>> {
        let told = self.later.iter().rfind(|told| told.cut <= common.cut).unwrap_or(&self.present);
        if told.behind.0.is_empty() {
            return Some(common);
        }
        let describe = |(tenant, &cut): (&Arc<str>, &Cut)| {
            let positions = told.positions.get(&cut).cloned().or_else(|| Some(cuts.follower.at(cut)?.sources()))?;
            Some(TenantBehind { tenant: tenant.clone(), cut, positions })
        };
        let behind = told.behind.0.iter().map(describe).collect::<Option<_>>()?;
        let cursor = cuts.name_partial(common.cut, told.behind.digest()).to_string();
        Some(Arc::new(EventHeader { cursor, behind, ..(*common).clone() }))
    }
}

impl WatchState {
    /// Has it start after a cursor.
    pub(super) fn start_after(&mut self, cut: Cut, digest: BehindDigest) -> Result<(), Refusal> {
        if self.behind.is_none() && !digest.is_nobody() {
            let why = "some tenants are behind at this cursor; resume with `partial=ok`, or start from a snapshot";
            return Err(Refusal::new(ErrorCode::CursorGone, why));
        }
        self.start = Start::After(cut);
        self.behind.iter_mut().for_each(|state| *state = BehindState::new(digest));
        Ok(())
    }

    /// If it is partial, what a new subscription is to know of who is behind.
    pub(super) fn partial(&self) -> Option<Box<Partial>> {
        let state = self.behind.as_ref()?;
        let had = || self.reader.as_ref().map_or(self.ids.clone(), |it| it.has.iter().map(|&(id, _)| id).collect());
        let digest = state.digest.map(|digest| Partial::Digest(digest, had()));
        Some(digest.unwrap_or_else(|| Partial::Known(state.present.behind.clone())).into())
    }

    /// The client has had all events up to a cut.
    pub(super) fn pass(&mut self, cut: Cut) {
        self.start = Start::After(cut);
        self.behind.iter_mut().for_each(|state| state.advance(cut));
    }
}
