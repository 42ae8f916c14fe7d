//! What a subscription's reader does when its next diff is held for its size, and when that is released.

use std::time::Duration;

use cutwater_api::Waiting;
use cutwater_protocol::{
    Cut, CutRange,
    log::subscriptions::{Acknowledged, Action, Hold, Released},
};

use super::{Context, WatchState};
use crate::role::{calls, calls::Purpose, cuts::Cuts};

/// The floor is held at a released cut only until it is overdue by so many retentions. A reader may come back for it without end.
const RELEASED_RETENTIONS: u32 = 2;

impl WatchState {
    /// The cut at which its next merged diff has to end for the sake of a released one, from the `earliest` on.
    pub(super) fn next_released(&self, cuts: &Cuts, earliest: Cut) -> Option<Cut> {
        Released::next_stop(self.summary()?.released_in(cuts.epoch()), self.after()?, earliest)
    }

    /// The same, if the floor has not passed that, and is `due` not far beyond it.
    pub(super) fn released_before(&self, due: Cut, retention: Duration, cuts: &Cuts) -> Option<Cut> {
        let cut = self.next_released(cuts, cuts.follower.floor())?;
        let overdue = cuts.follower.at(due)?.since(&*cuts.follower.at(cut)?);
        (cut < due && overdue <= retention * RELEASED_RETENTIONS).then_some(cut)
    }

    /// Tells the registry, and only then the client, whose release may name the diff by its end alone.
    pub(super) fn on_held(&mut self, context: &mut Context, diff: CutRange, rows: u64) {
        let (cuts, reader) = (&context.shared.cuts, self.reader());
        let passed_since = reader.unchanged_since.map_or(diff.after, |since| since.min(diff.after));
        let pin = |cut| {
            let (cursor, vector) = ((cuts.epoch(), cut), cuts.follower.at(cut)?);
            let (position, time) = (vector.registry(), vector.steady);
            Some(Acknowledged { cursor, position, time, unchanged_since: cut, behind: Default::default() })
        };
        // The reader has had no time to acknowledge an event that came from below the floor.
        let own = reader.last_cut.filter(|&cut| cut < cuts.follower.floor());
        let cursors = own.into_iter().chain([diff.through]).filter_map(pin).collect();
        let hold = Hold { epoch: cuts.epoch(), diff, passed_since, lease: reader.lease, cursors };
        let request = calls::change_subscription(reader.name.clone(), Action::NoteHeld(hold));
        reader.held = Some((diff, rows));
        context.shared.call(context.io, self.request_id, Purpose::Held(diff), request);
        self.open(context.shared);
    }

    /// The registry has answered that, or has not in time.
    pub(in crate::role) fn on_hold_noted(&mut self, context: &mut Context, diff: CutRange) {
        let Some((_, rows)) = self.reader().held.take_if(|&mut (held, _)| held == diff) else { return };
        let [after, cursor] = [diff.after, diff.through].map(|cut| context.shared.cuts.name(cut).to_string());
        let detail =
            format!("the next diff has {rows} rows, more than `hold_above`; release the cursor {cursor} to let it go");
        let (after, cursor, rows) = (Some(after), Some(cursor), Some(rows));
        self.tell(context, Waiting { code: "held".into(), detail, since_cut: diff.through.0, after, cursor, rows });
    }
}
