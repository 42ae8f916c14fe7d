//! Programs' images in a run: every program writes them, often, and the faults then fall on those too.
//!
//! A copy whose image or stream is wrong notices that, and stops. Nothing corrupts memory in a run, so there it breaks a promise.

#[cfg(test)]
mod stories;

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    rc::Rc,
    time::Duration,
};

use cutwater_program::{ImageCounts, Imaging, ProgramNode, Room};
use cutwater_runtime::{Fatal, NodeId, simulated::World};

#[derive(Default)]
pub(crate) struct Images {
    /// If given, how each copy that starts audits itself. Otherwise it draws that.
    pub(crate) audit: Rc<Cell<Option<Auditing>>>,
    /// The same for its [`Imaging::renewal`].
    pub(crate) renewal: Rc<Cell<Option<Duration>>>,
    /// By each process of each program.
    counts: RefCell<BTreeMap<(NodeId, u64), ImageCounts>>,
}

/// The [`Imaging::audit`], the [`Imaging::first_audit`] and the [`Imaging::room`] of a copy.
pub(crate) type Auditing = (Duration, Duration, fn(u64) -> Room);

pub(crate) fn has_room(_: u64) -> Room {
    Room::Granted(Box::new(()))
}

pub(crate) fn lacks_room(_: u64) -> Room {
    Room::Lacking
}

/// The settings of a process that has drawn this number.
pub(crate) fn imaging(rules: u64, draw: u64, (audit, renewal): (Option<Auditing>, Option<Duration>)) -> Imaging {
    let pick = |shift: u32, milliseconds: [u64; 4]| Duration::from_millis(milliseconds[(draw >> shift) as usize % 4]);
    let room = if (draw >> 48).is_multiple_of(4) { lacks_room } else { has_room };
    let drawn = (pick(44, [8000, 30_000, 600_000, 600_000]), pick(46, [200, 1000, 5000, 60_000]), room);
    let (audit, first_audit, room) = audit.unwrap_or(drawn);
    Imaging {
        least_bytes: 0,
        delay: pick(40, [100, 200, 500, 1000]),
        renewal: renewal.unwrap_or(pick(42, [300, 1000, 3000, 60_000])),
        audit,
        first_audit,
        ..Imaging::new(rules, || 0, room)
    }
}

impl Images {
    /// A node has taken a step.
    pub(crate) fn observe(&self, world: &World, node: NodeId) {
        if let Some(program) = world.try_role::<ProgramNode>(node) {
            self.counts.borrow_mut().insert((node, world.deaths(node)), program.image_counts());
        }
    }

    pub(crate) fn counts(&self) -> [(&'static str, u64); 6] {
        let sum = |count: fn(&ImageCounts) -> u64| self.counts.borrow().values().map(count).sum();
        [
            ("images written", sum(|it| it.written)),
            ("images restored", sum(|it| it.restored)),
            ("images refused", sum(|it| it.refused)),
            ("audits", sum(|it| it.audits)),
            ("folders fetched", sum(|it| it.fetched)),
            ("adoptions", sum(|it| it.adopted)),
        ]
    }
}

pub(crate) fn check(world: &World) {
    let alarms = [Fatal::WrongImage, Fatal::WrongStream].map(|alarm| alarm.to_string());
    let raised = world.fatal_errors().iter().find(|(_, why)| alarms.contains(why));
    assert_eq!(raised, None, "an image, a stream and an evaluation from scratch do not agree");
}
