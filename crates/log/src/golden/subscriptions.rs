//! Samples of what the registry keeps of named subscriptions, from format 10 on.

use std::time::Duration;

use cutwater_protocol::{
    Cut, CutRange, Position, QueryId,
    log::{
        AnswerId, Command, GapAnswerPiece, Lead, QueryVersion, Registration, RegistryQuotas, Verdict,
        subscriptions::{Acknowledged, Action, Hold, Release, SubscriptionCommand},
    },
};

use cutwater_topology::ViewId;

use super::EPOCH;

/// They leave one with a lease, a cursor, a held diff and a query that has been deleted.
pub(super) fn commands(format: u32) -> Vec<Command> {
    let (tenant, name) = (|| "beta".to_owned(), || "q".to_owned());
    let on = |name: &str, action| {
        Command::Subscription(SubscriptionCommand {
            name: (tenant(), name.into()),
            action,
            now: EPOCH.began,
            quotas: (10, 200),
        })
    };
    let at = |requests| QueryVersion { requests, query: None };
    let acked = Acknowledged {
        cursor: (EPOCH, Cut(9000)),
        position: Position(300),
        time: EPOCH.began,
        unchanged_since: Cut(8000),
        behind: [0, u64::MAX - 4].map(cutwater_protocol::BehindDigest),
    };
    let mut commands = vec![
        Command::RegisterWithin {
            registration: Registration { tenant: tenant(), name: name(), text: name(), views: Vec::new() },
            quota: 10,
        },
        on("kept", Action::Define { queries: None, hold_above: Some(500), version: at(0) }),
        on("gone", Action::Define { queries: Some(vec![name()]), hold_above: None, version: at(1) }),
        on("gone", Action::Delete(at(2))),
        Command::Delete { tenant: tenant(), name: name() },
        on("kept", Action::Acknowledge(Some(acked), None)),
        on("kept", Action::Lease { lasts: Duration::from_secs(10), number: Some(1), attempt: u64::MAX }),
        on("kept", Action::Release(EPOCH, Cut(9001))),
        on("kept", Action::Hold(EPOCH, Cut(9002))),
        Command::SealAbove { epoch: EPOCH, cut: Cut(600), floor: Position(4) },
    ];
    if format >= 11 {
        let acked = Acknowledged { cursor: (EPOCH, Cut(9001)), ..acked };
        let positions = vec![(Cut(600), Position(4)), (Cut(900), Position(300))];
        commands.push(on("kept", Action::AcknowledgeCursor { acked, macs: [u64::MAX - 5, 6], lease: None }));
        let cursor = (EPOCH, Cut(9001), acked.behind[1]);
        commands.push(Command::AcknowledgeCursor {
            tenant: tenant(),
            names: vec![name()],
            cursor,
            registry: Position(300),
        });
        commands.push(Command::SealCuts { epoch: EPOCH, cut: Cut(900), floor: Position(4), positions });
        commands.push(Command::RecordIssue { subject: "tenant:acme".to_owned(), time: 1_800_000_000_000 });
        let answer = AnswerId { tenant: tenant(), query: QueryId(1), epoch: EPOCH, cut: Cut(950) };
        let piece = GapAnswerPiece {
            answer,
            since: Cut(940),
            size: 4,
            offset: 0,
            bytes: "rows".into(),
            quota: 1000,
            capacity: 1000,
        };
        commands.push(Command::SaveGapAnswer(piece.clone(), "note".into()));
        if format >= 12 {
            let answer = AnswerId { cut: Cut(850), ..piece.answer.clone() };
            commands.push(Command::GrantAnswer { answer: answer.clone(), size: 4, quota: 1000, capacity: 2000 });
            commands.push(Command::SaveWait(GapAnswerPiece { answer, since: Cut(840), ..piece }, "note".into()));
            commands.push(Command::DropWait { tenant: tenant(), cut: Cut(850), unless_sealed: true });
            commands.push(Command::DropWait { tenant: tenant(), cut: Cut(950), unless_sealed: false });
        }
    }
    if format >= 12 {
        let diff = |after| CutRange { after: Cut(after), through: Cut(after + 1) };
        for after in [9100, 9200] {
            let cursors = vec![Acknowledged { cursor: (EPOCH, Cut(after + 1)), ..acked }];
            let hold = Hold { epoch: EPOCH, diff: diff(after), passed_since: Cut(after - 50), lease: None, cursors };
            commands.push(on("kept", Action::HoldDiff(hold)));
        }
        let release = Release { epoch: EPOCH, after: Some(Cut(9200)), through: Cut(9201) };
        commands.push(on("kept", Action::ReleaseDiff(release)));
        commands.push(Command::Fenced { catalog: 300, command: on("kept", Action::OrderSnapshot).into() });
        let query =
            |text: &str| Registration { tenant: "gamma".into(), name: name(), text: text.into(), views: Vec::new() };
        let quotas = RegistryQuotas { queries: 10, text_bytes: 1000, members: 200 };
        commands.push(Command::RegisterWithin { registration: query("old"), quota: 10 });
        commands.push(Command::ReplaceAt { registration: query("new"), version: at(0), quotas });
        let gap = Verdict::Gap { first: Some(Cut(9300)), reason: "too large".into() };
        for (number, verdict) in (1..).zip([gap, Verdict::Fits { work: 300 }]) {
            commands.push(Command::Judge { tenant: "acme".into(), id: QueryId(1), number, verdict });
        }
    }
    if format >= 13 {
        let cuts = CutRange { after: Cut(9400), through: Cut(9500) };
        let lead = Lead { cuts, without: [ViewId(2)].into(), except: [QueryId(1)].into() };
        commands.push(Command::Lead { tenant: "acme".into(), epoch: EPOCH, lead });
        commands.push(Command::Claim { tenant: "acme".into(), epoch: EPOCH, cut: Cut(9450) });
        let (verdict, at) = (Verdict::Gap { first: Some(Cut(9450)), reason: "too large".into() }, (EPOCH, Cut(9450)));
        commands.push(Command::JudgeAt { tenant: "acme".into(), id: QueryId(1), number: 3, verdict, at });
        commands.push(on("kept", Action::BeginSeries(26)));
        commands.push(on("kept", Action::ReleaseOnly(Release { epoch: EPOCH, after: None, through: Cut(9101) })));
        let (diff, cursors) = (
            CutRange { after: Cut(9600), through: Cut(9601) },
            vec![Acknowledged { cursor: (EPOCH, Cut(9601)), ..acked }],
        );
        let hold = Hold { epoch: EPOCH, diff, passed_since: Cut(9600), lease: None, cursors };
        commands.push(on("kept", Action::NoteHeld(hold)));
        commands.push(on("kept", Action::ReleaseOnly(Release { epoch: EPOCH, after: None, through: Cut(9601) })));
    }
    commands
}
