//! Finds the transaction that wrote a fact: the last one up to the cut that inserts its row.
//!
//! A source keeps no position with its rows, as every write would pay for that. So its log is read back from the cut, in
//! windows that double, until all its facts are found. Where a window reaches beyond what the log still has, the windows halve.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_protocol::{
    Position,
    log::{
        self, PAGE_BYTES,
        pages::{Inclusion, Inclusions, Item, PageToken, Parser},
    },
};
use cutwater_rows::{Changes, Sign};
use cutwater_topology::{Network, Source, SourceId};

use crate::task::Cluster;

/// How many transactions the first window has.
const FIRST_WINDOW: u64 = 256;

/// A row of a source.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Fact {
    pub source: SourceId,
    pub relation: usize,
    pub row: Vec<u8>,
}

/// The transaction that wrote a fact.
#[derive(Clone, Default)]
pub(super) struct Writer {
    pub position: Position,
    pub inclusion: Option<Inclusion>,
    pub meta: Option<String>,
}

/// A fact whose transaction is no longer kept has none.
pub(super) type Writers = BTreeMap<Fact, Writer>;

/// The sources are read side by side, each a page at a time.
pub(super) async fn find(cluster: &Cluster, facts: BTreeSet<Fact>) -> Writers {
    let mut scans = BTreeMap::new();
    for Fact { source, relation, row } in facts {
        let scan = scans.entry(source).or_insert_with(|| Scan::new(source, cluster.at.positions[source.0]));
        scan.wanted.entry(relation).or_default().insert(row, None);
    }
    let mut writers = Writers::new();
    loop {
        scans.retain(|_, scan| !scan.is_over());
        if scans.is_empty() {
            return writers;
        }
        let replies = cluster.call(scans.values().map(Scan::request).collect()).await;
        scans.values_mut().zip(replies).for_each(|(scan, reply)| scan.take(&cluster.network, reply, &mut writers));
    }
}

/// The search through one source's log.
struct Scan {
    source: SourceId,
    /// By relation: the rows that no later window has, each with the last transaction in this one that inserts it.
    wanted: BTreeMap<usize, BTreeMap<Vec<u8>, Option<Writer>>>,
    window: Window,
    has_met_the_floor: bool,
}

/// The `size` transactions up to `end`, and how far they have been read.
struct Window {
    end: Position,
    size: u64,
    next: PageToken,
    parser: Parser,
    /// The transaction that the parser is in.
    writer: Writer,
    /// The wanted relation that it is inserting into, and the rows so far.
    inserting: Option<(usize, Vec<u8>)>,
}

impl Window {
    fn new(end: Position, size: u64) -> Window {
        let size = size.min(end.0);
        let start = Position(end.0 - size);
        let writer = Writer { position: start, ..Writer::default() };
        Window { end, size, next: PageToken::after(start), parser: Parser::default(), writer, inserting: None }
    }
}

impl Scan {
    fn new(source: SourceId, end: Position) -> Scan {
        Scan { source, wanted: BTreeMap::new(), window: Window::new(end, FIRST_WINDOW), has_met_the_floor: false }
    }

    fn is_over(&self) -> bool {
        self.window.size == 0 || self.wanted.values().all(BTreeMap::is_empty)
    }

    fn request(&self) -> log::Request {
        let Window { end, next, .. } = self.window;
        log::Request::Read {
            source: self.source,
            from: next,
            limit: (end.0 - next.after.0) as usize,
            bytes: PAGE_BYTES,
        }
    }

    fn take(&mut self, network: &Network, reply: log::Reply, writers: &mut Writers) {
        let Window { end, size, .. } = self.window;
        let page = match reply {
            log::Reply::Page(page) if !page.bytes.is_empty() => page,
            _ => {
                self.wanted.values_mut().flat_map(BTreeMap::values_mut).for_each(|writer| *writer = None);
                (self.window, self.has_met_the_floor) = (Window::new(end, size / 2), true);
                return;
            }
        };
        self.window.next = page.next;
        self.window.parser.feed(page.bytes);
        while let Some(item) = self.window.parser.take() {
            self.read(&network.sources[self.source.0], item, &page.cuts);
        }
        if page.next.after < end {
            return;
        }
        for (&relation, rows) in &mut self.wanted {
            let found = rows.extract_if(.., |_, writer| writer.is_some());
            let fact = |row| Fact { source: self.source, relation, row };
            writers.extend(found.filter_map(|(row, writer)| Some((fact(row), writer?))));
        }
        self.window = Window::new(Position(end.0 - size), if self.has_met_the_floor { size } else { 2 * size });
    }

    fn read(&mut self, source: &Source, item: Item, cuts: &Inclusions) {
        let Window { writer, inserting, .. } = &mut self.window;
        if let Item::Rows(bytes) = &item {
            return inserting.iter_mut().for_each(|(_, rows)| rows.extend_from_slice(bytes));
        }
        if let Some((relation, rows)) = inserting.take() {
            let wanted = self.wanted.get_mut(&relation).expect("a relation that is wanted");
            for (_, row) in source.arity(relation).fit(&Changes::from_bytes(rows.into())).iter() {
                wanted.get_mut(row.as_bytes()).into_iter().for_each(|found| *found = Some(writer.clone()));
            }
        }
        match item {
            Item::Begin(.., note) => {
                let position = Position(writer.position.0 + 1);
                *writer = Writer { position, inclusion: cuts.of(position), meta: note.meta };
            }
            Item::Relation(Sign::Insert, relation) if self.wanted.contains_key(&relation) => {
                *inserting = Some((relation, Vec::new()));
            }
            Item::Relation(..) | Item::Rows(_) | Item::End => {}
        }
    }
}
