//! Deleted queries last for just as long as some subscription may replay them, and the pins of released diffs while there is room.

use std::time::{Duration, Instant};

use cutwater_protocol::{
    Cut, CutRange, Epoch, Position, QueryId,
    log::{
        AnswerId, Command, QueryVersion, Registration, Reply,
        subscriptions::{Acknowledged, Action, Hold, Release, SubscriptionCommand},
    },
};
use cutwater_registry::Registry;
use cutwater_rows::Effects;

#[derive(Default)]
struct Log(Registry, Position);

impl Log {
    fn apply(&mut self, command: Command) {
        let before = self.1;
        let reply = self.0.apply(command, &mut self.1, &mut Effects::default());
        assert!(self.1 > before, "{reply:?}");
    }

    fn register(&mut self, name: &str) {
        let registration = Registration { tenant: "t".into(), name: name.into(), text: String::new(), views: vec![] };
        self.apply(Command::RegisterWithin { registration, quota: u64::MAX });
    }

    fn delete(&mut self, name: &str) {
        self.apply(Command::Delete { tenant: "t".into(), name: name.into() });
    }

    fn change(&mut self, name: &str, action: impl FnOnce(QueryVersion) -> Action) {
        let (name, action) = (("t".into(), name.into()), action(self.0.version("t", "")));
        self.apply(Command::Subscription(SubscriptionCommand { name, action, now: 0, quotas: (100_000, 100_000) }));
    }

    fn subscribe(&mut self, name: &str, query: &str) {
        self.change(name, |version| Action::Define { queries: Some(vec![query.into()]), hold_above: None, version });
    }
}

#[test]
fn a_deleted_query_goes_with_its_last_subscription_also_after_a_snapshot() {
    let mut log = Log::default();
    log.register("q");
    log.subscribe("a", "q");
    log.subscribe("b", "q");
    log.0 = cutwater_runtime::decode(&cutwater_runtime::encode(&log.0)).unwrap();
    log.delete("q");
    log.change("a", Action::Delete);
    assert_ne!(log.0.row_bytes(), 0);
    log.change("b", Action::Delete);
    assert_eq!(log.0.row_bytes(), 0);
}

/// Going through all subscriptions for each deleted query, this would take hours (bug 304).
#[test]
fn deleting_a_subscription_takes_no_longer_for_its_tenants_others() {
    let (mut log, names) = (Log::default(), Vec::from_iter((0..9000).map(|n| n.to_string())));
    for name in &names {
        log.register(name);
        log.subscribe(name, name);
        log.delete(name);
    }
    let began = Instant::now();
    for name in &names {
        log.change(name, Action::Delete);
        assert!(began.elapsed() < Duration::from_secs(60));
    }
    assert_eq!(log.0.row_bytes(), 0);
}

#[test]
fn a_recovery_reports_no_deleted_query() {
    let mut log = Log::default();
    log.register("kept");
    log.register("q");
    log.subscribe("a", "q");
    log.delete("q");
    assert_eq!(log.0.bind_views(log.1, |_, _| None), (1, vec![("t".into(), "kept".into())]));
}

/// Bug 1271.
#[test]
fn the_answers_of_earlier_released_diffs_give_way_to_any_other() {
    for (quota, capacity, kept) in
        [(400, 400, [true; 3]), (300, 400, [false, true, true]), (400, 200, [false, false, true])]
    {
        let (mut log, epoch) = (Log::default(), Epoch { began: 1, nonce: 1 });
        log.register("q");
        let query = QueryId(log.1.0);
        log.subscribe("a", "q");
        log.subscribe("b", "q");
        let answer = |cut| AnswerId { tenant: "t".into(), query, epoch, cut: Cut(cut) };
        let grant = |cut| Command::GrantAnswer { answer: answer(cut), size: 100, quota, capacity };
        let (position, behind) = (log.1, Default::default());
        let at = |cut| Acknowledged { cursor: (epoch, Cut(cut)), position, time: 0, unchanged_since: Cut(cut), behind };
        let mut apply = |name: &str, action| {
            let command = SubscriptionCommand { name: ("t".into(), name.into()), action, now: 0, quotas: (10, 10) };
            assert_eq!(log.0.apply(Command::Subscription(command), &mut log.1, &mut Effects::default()), Reply::Done);
        };
        for cut in [10, 20, 30] {
            let diff = CutRange { after: Cut(cut - 1), through: Cut(cut) };
            apply(
                "a",
                Action::NoteHeld(Hold { epoch, diff, passed_since: diff.after, lease: None, cursors: vec![at(cut)] }),
            );
            apply("a", Action::ReleaseOnly(Release { epoch, after: None, through: diff.through }));
        }
        apply("b", Action::Acknowledge(Some(at(40)), None));
        for cut in [10, 20, 30, 40] {
            assert_eq!(log.0.apply(grant(cut), &mut log.1, &mut Effects::default()), Reply::Saving(0));
        }
        assert_eq!([10, 20, 30].map(|cut| log.0.bytes_to_come(&answer(cut)).is_some()), kept);
    }
}
