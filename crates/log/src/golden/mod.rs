//! Golden bytes: a sample of all that a log server stores, as each format wrote it.
//!
//! `formatN.txt` has a name and some bytes on each line. The file of a released format never changes. Those of the
//! formats that this build speaks are written by `BLESS=1 cargo test -p cutwater-log pinned`.
//! New samples go at the end of their
//! lists, since the file of an earlier format has only the first ones.

mod format7;
mod format8;
mod subscriptions;

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Debug,
    fs,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use cutwater_plan::{Column, Constant};
use cutwater_protocol::{
    BranchId, Cut, EntryId, Epoch, Position, QueryId,
    catalog::{CatalogChange, CatalogTag, StoredCatalog},
    log::{
        AnswerId, Command, Format3Allowance, IdempotencyKey, Registration, Transaction,
        archive::{ArchiveChange, ArchiveNote, Point, Standing},
        batch::{Arrival, Batch, BatchBuilder, ByTenant, Header},
    },
    report::{Cause, Failure},
};
use cutwater_rows::{ChangesBuilder, Sign, Type, Value};
use cutwater_runtime::{Disk, simulated::SimulatedDisk};
use cutwater_topology::{
    CatalogStamp, Declaration, FORMAT, OLDEST_FORMAT, OLDEST_SPOKEN_FORMAT, ProgramId, Publisher, RelationTable,
    RevisionId, SourceId, ViewId,
};

use crate::{
    heap::Heap,
    machine::{
        Begins, CutEntry, Effects, Head, LogEntry, State, declaration, decode_entry, encode_entry, fence_entry,
        mark_entry, slices,
    },
    storage::{Checkpoint, Entry, EntryRange, Image, LogFiles, LogStore, Snapshot, Vote, Wal},
};

const LOGS: [(&str, Publisher); 3] =
    [("source", Publisher::Source(SourceId(0))), ("registry", Publisher::Registry), ("cuts", Publisher::Cuts)];
const VOTE: Vote = Vote { term: 300, candidate: 2 };
const EPOCH: Epoch = Epoch { began: 1_800_000_000_000, nonce: u64::MAX - 1 };
const MARK_ENTRY: [u8; 5] = [5, 0x4d, 0x3c, 0x2b, 0x1a];
const STAMP: CatalogStamp = CatalogStamp { cluster: [0xc1, 0xc2, 0xc3, 0xc4], version: 300 };
const WAL: &str = "all.00000000000000000000.ahead";
const ARCHIVE: &str = "log.00000000000000000001.entries";
const ROWS: &str = "log.00000000000000000001.rows";

/// Entries and whole files, by name.
type Stored = BTreeMap<String, Bytes>;

fn transactions() -> Vec<Transaction> {
    let rows = |relation, sign, rows: &[&[Value]]| {
        let mut changes = ChangesBuilder::default();
        rows.iter().for_each(|row| changes.push_values(sign, row.iter().copied()));
        (relation, changes.finish())
    };
    let long = "long".repeat(40);
    let (a, b) = (["Zoë".into(), i64::MIN.into()], [long.as_str().into(), i64::MAX.into()]);
    let inserts = vec![rows(0, Sign::Insert, &[&a, &b, &["".into(), (-1).into()]]), rows(2, Sign::Insert, &[&[]])];
    vec![
        Transaction { inserts, ..Transaction::default() },
        Transaction {
            idempotency_key: Some(IdempotencyKey { producer: "agent-3".into(), seq: 700 }),
            follows: vec![(SourceId(1), Position(907))],
            deletes: vec![rows(0, Sign::Delete, &[&b])],
            inserts: vec![rows(1, Sign::Insert, &[&[300.into()]])],
            ..Transaction::default()
        },
    ]
}

fn batches(format: u32) -> Vec<Batch> {
    let mut several = BatchBuilder::default();
    for Transaction { deletes, inserts, .. } in transactions() {
        several.push_transaction(&deletes, &inserts);
        several.end_transaction();
    }
    let idempotency_key = Some(IdempotencyKey { producer: "feed".into(), seq: 300 });
    let header = Header {
        idempotency_key,
        follows: vec![(SourceId(1), Position(908))],
        checkpoint: Some("0/16B3748".into()),
        continued: false,
    };
    let mut batches =
        vec![Transaction::default().into(), several.finish(header), keyed_part(1, true), keyed_part(2, false)];
    if format >= 7 {
        batches.extend(format7::batches());
    }
    if format >= 8 {
        batches.extend(format8::batches());
    }
    batches
}

/// A part of a large transaction, which clears a relation and changes one with a key.
fn keyed_part(seq: u64, continued: bool) -> Batch {
    let mut part = BatchBuilder::default();
    part.clear(2);
    part.declare_key(3, &[1]);
    part.push_list(Sign::Delete, 3, |rows| rows.push_values(Sign::Delete, [Value::NULL, 1.into()]));
    part.push_list(Sign::Insert, 3, |rows| rows.push_values(Sign::Insert, ["vm".into(), (seq as i64).into()]));
    part.end_transaction();
    let idempotency_key = Some(IdempotencyKey { producer: "parts".into(), seq });
    part.finish(Header { idempotency_key, continued, ..Header::default() })
}

fn of_an_instance() -> Batch {
    let mut batch = BatchBuilder::default();
    batch.set_instance(0x0123_4567_89ab_cdef.try_into().unwrap());
    batch.end_transaction();
    let idempotency_key = Some(IdempotencyKey { producer: "job".into(), seq: 1 });
    batch.finish(Header { idempotency_key, ..Header::default() })
}

fn with_notes() -> Batch {
    let mut batch = BatchBuilder::default();
    batch.end_transaction();
    (batch.note.alone, batch.note.meta) = (true, Some(r#"{"user":"Zoë"}"#.into()));
    batch.end_transaction();
    let idempotency_key = Some(IdempotencyKey { producer: "noted".into(), seq: 1 });
    batch.finish(Header { idempotency_key, ..Header::default() }).with_changes_alone()
}

fn conditional() -> Batch {
    let mut batch = BatchBuilder::default();
    batch.require_position(Position(907));
    batch.end_transaction();
    batch.finish(Header::default())
}

fn stamped() -> Batch {
    let mut batch = BatchBuilder::default();
    batch.catalog = Some(STAMP);
    batch.end_transaction();
    batch.finish(Header::default())
}

fn of_a_tenant() -> Batch {
    let mut batch = BatchBuilder::default();
    batch.is_owned = true;
    batch.end_transaction();
    let idempotency_key = Some(IdempotencyKey { producer: "job~made~300".into(), seq: 1 });
    let (tenant, arrival) = (ByTenant { name: "acme".into(), facts: 300 }, Arrival { time: EPOCH.began, salt: 7 });
    batch.finish(Header { idempotency_key, ..Header::default() }).by_tenant(tenant, Some(arrival), str::to_owned)
}

/// The transactions, each in the form of format 3, and then the batches.
fn source_entries(format: u32) -> impl Iterator<Item = Bytes> {
    let old = |each: Transaction| {
        postcard::to_stdvec(&(each.idempotency_key, each.follows, each.deletes, each.inserts)).unwrap().into()
    };
    transactions().into_iter().map(old).chain(batches(format).into_iter().map(|batch| batch.into_parts().1)).chain([
        declaration(&table()),
        mark_entry(0x1a2b_3c4d),
        of_an_instance().into_parts().1,
        with_notes().into_parts().1,
        conditional().into_parts().1,
        stamped().into_parts().1,
        fence_entry(STAMP),
        of_a_tenant().into_parts().1,
    ])
}

fn table() -> RelationTable {
    let columns = [("vm", Type::Symbol), ("n", Type::Number), ("zone", Type::Symbol), ("rack", Type::Number)];
    let columns = columns.map(|(name, kind)| Column { name: name.into(), kind }).into();
    let defaults = vec![Constant::Symbol("none".into()), Constant::Number(-1)];
    let keyed = Declaration { name: "keyed".into(), columns, key: Some(vec![1]), defaults, ..Declaration::default() };
    RelationTable { source: "eu1".into(), relations: vec![None, None, None, Some(keyed)] }
}

/// They leave a query with a saved answer, one with half of one, a failed one, and a dropped answer that lingers.
fn commands(format: u32) -> Vec<Command> {
    let (tenant, names) = (|| "acme".to_owned(), ["saved", "saving", "failed", "deleted"].map(String::from));
    let register = |name| {
        let (text, views) = (format!("rules of {name}"), vec![ViewId(0), ViewId(200)]);
        Command::Register(Registration { tenant: tenant(), name, text, views })
    };
    let answer = |query| AnswerId { tenant: tenant(), query: QueryId(query), epoch: EPOCH, cut: Cut(500) };
    let save = |query, size| {
        let grant =
            Command::Grant { answer: answer(query), size, allowance: Format3Allowance { memory: 9000, disk: 90_000 } };
        [grant, Command::Save { answer: answer(query), offset: 0, piece: "piece".into() }]
    };
    let mut commands = Vec::from(names.clone().map(register));
    commands.extend([
        Command::Acknowledge {
            tenant: tenant(),
            names: names.into(),
            epoch: EPOCH,
            cut: Cut(500),
            registry: Position(4),
        },
        Command::Fail { tenant: tenant(), id: QueryId(3), reason: "too large".into() },
        Command::Seal { epoch: EPOCH, cut: Cut(600) },
    ]);
    commands.extend([save(1, 5), save(2, 8), save(4, 5)].concat());
    commands.push(Command::Delete { tenant: tenant(), name: "deleted".into() });

    // Since format 4. One cursor expires for its quota, and one in the middle of being saved.
    let registration = Registration { tenant: tenant(), name: "large".into(), text: "rules".into(), views: Vec::new() };
    let (names, cut) = (vec![registration.name.clone()], Cut(600));
    commands.extend([
        Command::RegisterWithin { registration, quota: 300 },
        Command::Acknowledge { tenant: tenant(), names, epoch: EPOCH, cut, registry: Position(11) },
        Command::Seal { epoch: EPOCH, cut: Cut(700) },
        Command::GrantWithin { answer: AnswerId { cut, ..answer(11) }, size: 400, quota: 300, capacity: 9000 },
        Command::Expire(answer(2)),
        Command::SetCatalog(CatalogChange {
            catalog: StoredCatalog {
                tag: CatalogTag { version: 1, checksum: u32::MAX - 3 },
                bytes: "opaque".into(),
                cluster: None,
            },
            revision: RevisionId(300),
            views: vec![ViewId(0), ViewId(200)],
            spares_queries_of: Some(vec![ViewId(0), ViewId(200), ViewId(201)]),
        }),
    ]);
    if format >= 7 {
        commands.extend(format7::commands());
    }
    if format >= 8 {
        commands.extend(format8::commands());
    }
    if format >= 10 {
        commands.extend(subscriptions::commands(format));
    }
    commands
}

fn cuts(format: u32) -> Vec<CutEntry> {
    let head = |index| Head { end: EntryId { term: 3, index }, position: Position(index - 1), ..Head::default() };
    let heads = vec![(0, head(200)), (1, head(300))];
    let failure = Failure {
        tenant: None,
        others: [].into(),
        epoch: EPOCH,
        cut: Cut(2),
        relation: "depth".into(),
        cause: Cause::Memory { bytes: 1 << 31 },
        memory: 1 << 32,
    };
    let mut cuts = vec![
        CutEntry { begins: Begins::Epoch(EPOCH.nonce), time: EPOCH.began, ..CutEntry::default() },
        CutEntry {
            begins: Begins::Nothing,
            time: EPOCH.began + 18,
            heads,
            floor: Cut(1),
            lagging: true,
            expectations: None,
            is_earlier: false,
            marks_11: false,
            marks_13: false,
            steady: None,
            clock: None,
        },
        CutEntry { begins: Begins::Branch(BranchId(u64::MAX - 2)), time: EPOCH.began + 36, ..CutEntry::default() },
        CutEntry { begins: Begins::Failure(ProgramId(300), failure), ..CutEntry::default() },
        CutEntry { begins: Begins::Recovery(ProgramId(300)), ..CutEntry::default() },
    ];
    if format >= 7 {
        cuts.extend(format7::cuts());
    }
    if format >= 8 {
        cuts.extend(format8::cuts());
    }
    if format >= 10 {
        let cause = cutwater_protocol::Cause { source: SourceId(0), meta: Some(r#"{"user":"Zoë"}"#.into()) };
        cuts.push(CutEntry { begins: Begins::Alone(cause), heads: vec![(1, head(301))], ..CutEntry::default() });
    }
    if format >= 11 {
        cuts.push(CutEntry { begins: Begins::Permit(ProgramId(300), 2, Cut(3)), ..CutEntry::default() });
    }
    if format >= 12 {
        cuts.push(CutEntry { begins: Begins::Catalog(300), ..CutEntry::default() });
        let note = ArchiveNote {
            id: u64::MAX - 6,
            name: "s3://bucket".into(),
            exists: true,
            last: Point { epoch: EPOCH, cut: Cut(3), branch: Some(BranchId(300)), time: EPOCH.began },
            complete_through: EPOCH.began,
            gaps: 1,
            hold: Duration::from_hours(1),
            standing: Standing::Continues,
            steady: None,
            endpoint: None,
            cluster: None,
            record: None,
            aliases: Vec::new(),
        };
        let noting = |change: ArchiveChange| CutEntry { begins: Begins::Archive(change.into()), ..CutEntry::default() };
        cuts.extend([ArchiveChange::Forget("/gone".into()), ArchiveChange::Note(note.clone())].map(noting));
        if format >= 13 {
            let note = ArchiveNote {
                steady: Some(EPOCH.began + 7),
                endpoint: Some("http://store".into()),
                cluster: Some(cutwater_protocol::ClusterId(300)),
                record: Some((300, Some(u64::MAX - 7))),
                aliases: vec![("/other".into(), None)],
                ..note
            };
            cuts.push(CutEntry {
                steady: Some(EPOCH.began + 300),
                marks_13: true,
                ..noting(ArchiveChange::Note(note))
            });
        }
    }
    cuts
}

/// Entries for the write-ahead log and the archive, to which their data is opaque.
fn range() -> EntryRange {
    let entries = [(1, Bytes::new()), (300, slices::slice(b"entry", 0).unwrap()), (300, slices::end_marker(1))];
    EntryRange { after: EntryId::default(), entries: entries.map(|(term, data)| Entry { term, data }).into() }
}

fn files_with(name: &str, bytes: &[u8]) -> LogFiles {
    let files = no_files();
    files.disk.create(name).unwrap().append(bytes).unwrap();
    files
}

fn no_files() -> LogFiles {
    LogFiles::new(Arc::new(SimulatedDisk::new(0)), "log".to_owned())
}

fn only_file(disk: &dyn Disk) -> Bytes {
    let [name] = &disk.list().unwrap()[..] else { panic!("not exactly one file") };
    bytes_of(disk, name)
}

fn bytes_of(disk: &dyn Disk, name: &str) -> Bytes {
    let file = disk.open(name).unwrap();
    file.read(0, file.size() as usize).unwrap()
}

fn entries_of<'a>(stored: &'a Stored, log: &'a str) -> impl Iterator<Item = &'a Bytes> {
    (0..).map_while(move |number| stored.get(&format!("{log}-entry-{number:02}")))
}

fn replay(stored: &Stored, (name, log): (&str, Publisher), heap: Heap) -> State {
    let mut state = State::new(log).with_heap(heap);
    for (index, entry) in (1..).zip(entries_of(stored, name)) {
        state.apply(EntryId { term: VOTE.term, index }, entry, &mut Effects::default()).unwrap();
    }
    state
}

fn snapshot_of(format: u32, state: State) -> Bytes {
    let files = no_files();
    let snapshot = Snapshot::create(&files, 1, 0).unwrap();
    state.into_image().into_pages(format).for_each(|page| snapshot.append(&page.unwrap()).unwrap());
    only_file(&*files.disk)
}

/// What this build stores for the samples, while a format is in force.
fn written(format: u32) -> Stored {
    fn named(log: &str, entries: impl Iterator<Item = Bytes>) -> Stored {
        (0..).zip(entries).map(|(number, entry)| (format!("{log}-entry-{number:02}"), entry)).collect()
    }
    let entries = [
        named("source", source_entries(format)),
        named("registry", commands(format).iter().map(encode_entry)),
        named("cuts", cuts(format).iter().map(encode_entry)),
    ];
    let mut stored = Stored::from_iter(entries.into_iter().flatten());
    for log in LOGS {
        stored.insert(format!("{}-snapshot", log.0), snapshot_of(format, replay(&stored, log, Heap::default())));
    }

    let files = no_files();
    let image = replay(&stored, LOGS[0], Heap::new(files.clone(), 0)).freeze().unwrap().unwrap();
    Checkpoint::write(&files, format, image, (EPOCH, Cut(500)), &[(Position(300), 400)]).unwrap();
    for (name, file) in ["source-rows", "source-checkpoint"].into_iter().zip(files.disk.list().unwrap()) {
        stored.insert(name.into(), bytes_of(&*files.disk, &file));
    }

    let disk = no_files().disk;
    let mut wal = Wal::recover(disk.clone(), |_, _, _| Ok(())).unwrap();
    for (_, log) in LOGS {
        wal.write(log, VOTE, &range());
    }
    wal.finish_first_checkpoint(0, &[]).unwrap();
    let file = disk.open(WAL).unwrap();
    let (last, _) = cutwater_runtime::segment::scan_from(&file, 0).map_while(Result::ok).last().unwrap();
    file.truncate(last.end()).unwrap();
    stored.insert("wal".into(), bytes_of(&*disk, WAL));

    let mut store = LogStore::recover(no_files(), None).unwrap();
    store.append(range());
    store.archive_through(range().end().index).unwrap();
    stored.insert("archive".into(), only_file(&*store.files.disk));
    stored
}

fn path(format: u32) -> String {
    format!("{}/src/golden/format{format}.txt", env!("CARGO_MANIFEST_DIR"))
}

/// What each format stored, from the oldest on.
fn golden() -> impl Iterator<Item = Stored> {
    let line = |line: &str| {
        let (name, hex) = line.split_once(' ').unwrap();
        let bytes = (0..hex.len()).step_by(2).map(|at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap());
        (name.to_owned(), bytes.collect())
    };
    (OLDEST_FORMAT..=FORMAT).map(move |format| fs::read_to_string(path(format)).unwrap().lines().map(line).collect())
}

#[track_caller]
fn assert_same(found: impl Debug, expected: impl Debug) {
    assert_eq!(format!("{found:?}"), format!("{expected:?}"));
}

#[test]
fn what_is_stored_is_pinned() {
    let hex = |bytes: &Bytes| String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
    for format in OLDEST_SPOKEN_FORMAT..=FORMAT {
        let text = String::from_iter(written(format).iter().map(|(name, bytes)| format!("{name} {}\n", hex(bytes))));
        if std::env::var_os("BLESS").is_some() {
            fs::write(path(format), &text).unwrap();
        }
        assert_eq!(text, fs::read_to_string(path(format)).unwrap(), "see \"Changing a format\" in ARCHITECTURE.md");
    }
}

#[test]
fn entries_of_every_format_decode_to_the_same_values() {
    fn check<T: Debug + LogEntry>(stored: &Stored, log: &str, samples: Vec<T>) {
        for (number, entry) in entries_of(stored, log).enumerate() {
            assert_same(decode_entry::<T>(entry), &samples[number]);
        }
    }
    for (format, stored) in (OLDEST_FORMAT..).zip(golden()) {
        let newer = [of_an_instance(), with_notes(), conditional(), stamped()];
        let samples = Vec::from_iter(transactions().into_iter().map(Batch::from).chain(batches(FORMAT)));
        for (number, entry) in entries_of(&stored, "source").enumerate() {
            match samples.get(number) {
                Some(batch) => assert_same(Batch::decode(entry.clone()).unwrap().transactions(), batch.transactions()),
                None if entry[0] == MARK_ENTRY[0] => assert_eq!(entry[..], MARK_ENTRY),
                None if *entry == fence_entry(STAMP) || *entry == of_a_tenant().into_parts().1 => {}
                None if number > samples.len() => {
                    assert_eq!(Batch::decode(entry.clone()).unwrap(), newer[number - samples.len() - 2])
                }
                None => assert_eq!(RelationTable::decode(&entry[1..]).unwrap(), table()),
            }
        }
        check(&stored, "registry", commands(FORMAT));
        let is_earlier = format < 10;
        check(&stored, "cuts", cuts(FORMAT).into_iter().map(|entry| CutEntry { is_earlier, ..entry }).collect());
    }
}

#[track_caller]
fn assert_holds(files: &LogFiles, expected: State) {
    let (snapshot, _) = Snapshot::recover(files).unwrap().unwrap();
    let [found, expected] = [snapshot.read(Some(Heap::default())).unwrap().state, expected].map(|state| {
        let mut rows = BTreeSet::new();
        for (index, some) in state.rows_before(&Effects::default()).unwrap().map(Result::unwrap) {
            some.for_each(|_, row| assert!(rows.insert((index, row.as_bytes().to_vec()))));
        }
        let Image { state, rows: frozen } = state.into_image();
        (cutwater_runtime::encode(&state), frozen.contents, rows)
    });
    assert_eq!(found, expected);
}

/// One replica may start from an old snapshot while another replays the old entries, and both must come to one state.
#[test]
fn a_snapshot_of_every_format_holds_what_its_entries_come_to() {
    for stored in golden() {
        for log in LOGS {
            let files = files_with("log.1.state", &stored[&format!("{}-snapshot", log.0)]);
            assert_holds(&files, replay(&stored, log, Heap::default()));
        }
        if let Some(checkpoint) = stored.get("source-checkpoint") {
            let files = files_with("log.1.state", checkpoint);
            files.disk.create(ROWS).unwrap().append(&stored["source-rows"]).unwrap();
            assert_holds(&files, replay(&stored, LOGS[0], Heap::default()));
        }
    }
}

#[test]
fn the_write_ahead_log_and_the_archive_of_every_format_are_read_back() {
    for stored in golden() {
        let mut records = Vec::new();
        let replay = |log, vote, range| {
            records.push((log, vote, range));
            Ok(())
        };
        Wal::recover(files_with(WAL, &stored["wal"]).disk, replay).unwrap();
        assert_same(records, LOGS.map(|(_, log)| (log, VOTE, range())));

        let store = LogStore::recover(files_with(ARCHIVE, &stored["archive"]), None).unwrap();
        assert_same(store.read(0, store.end().index, usize::MAX).unwrap(), range());
    }
}
