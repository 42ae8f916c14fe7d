//! Finds the transaction that wrote a fact: the last one up to the cut that inserts its row. For one that was deleted at some cut, it is
//! the first of that cut, after any that inserts it, to delete it, clear it or replace it by its key.
//!
//! A source keeps no position with its rows, as every write would pay for that. So its log is read back from the cut, in
//! windows that double, until all its facts are found. Where a window reaches beyond what the log still has, the windows halve.

use std::collections::BTreeMap;

use cutwater_api::StepKind;
use cutwater_protocol::{
    Cut, Position,
    log::{
        self, PAGE_BYTES,
        pages::{Inclusion, Inclusions, Item, PageToken, Parser},
    },
};
use cutwater_rows::{Changes, Row, Sign};
use cutwater_topology::{Source, SourceId};

use super::tree::Node;
use crate::task::Cluster;

/// How many transactions the first window has.
const FIRST_WINDOW: u64 = 256;

/// A row of a source.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Fact {
    pub source: SourceId,
    pub relation: usize,
    pub row: Vec<u8>,
    /// The cut at which it went, if it is no longer there.
    pub deleted_at: Option<Cut>,
}

/// The transaction that wrote or deleted a fact.
#[derive(Clone, Default)]
struct Writer {
    position: Position,
    inclusion: Option<Inclusion>,
    meta: Option<String>,
}

/// By their facts' nodes. A fact whose transaction is no longer kept has none.
type Writers = BTreeMap<usize, Writer>;

/// Names its transaction in each node of a fact. The sources are read side by side, each a page at a time.
pub(super) async fn attach(cluster: &Cluster, nodes: &mut [Node]) {
    let mut scans = BTreeMap::new();
    for (node, Fact { source, relation, row, deleted_at }) in
        nodes.iter_mut().enumerate().filter_map(|(at, node)| Some((at, node.fact.take()?)))
    {
        let scan = scans.entry(source).or_insert_with(|| Scan::new(source, cluster.at.positions[source.0]));
        let key = key_of(&cluster.network.sources[source.0], relation, Row::from_bytes(&row));
        let sought = Sought { node, row, deleted_at, writer: None, was_inserted: false };
        scan.wanted.entry(relation).or_default().entry(key).or_default().push(sought);
    }
    let mut writers = Writers::new();
    loop {
        scans.retain(|_, scan| !scan.is_over());
        if scans.is_empty() {
            break;
        }
        let replies = cluster.call(scans.values().map(Scan::request).collect()).await;
        for (scan, reply) in scans.values_mut().zip(replies) {
            scan.take(&cluster.network.sources[scan.source.0], reply, &mut writers);
        }
    }
    for (node, Writer { position: at, inclusion, meta }) in writers {
        let step = &mut nodes[node].step;
        if let StepKind::Fact { position, cut, time, .. } | StepKind::Missing { position, cut, time, .. } =
            &mut step.kind
        {
            (*position, *cut) = (Some(at.0), inclusion.map(|it| it.cut.0));
            *time = inclusion.map(|it| cutwater_protocol::format_time(it.time));
        }
        // An earlier version may have logged a number just beyond a double's range.
        step.meta = meta.and_then(|meta| serde_json::from_str(&meta).ok());
    }
}

/// What a change has in common with any row that it may take away.
fn key_of(source: &Source, relation: usize, row: Row) -> Vec<u8> {
    let Some(key) = source.keys.get(&relation) else { return row.as_bytes().to_vec() };
    Row::encode(row.values().enumerate().filter(|(column, _)| key.contains(column)).map(|(_, value)| value))
}

/// A fact for which no later window has settled the transaction.
struct Sought {
    node: usize,
    row: Vec<u8>,
    deleted_at: Option<Cut>,
    /// The best in this window.
    writer: Option<Writer>,
    /// Whether this window inserts it within the cut at which it went. What took it away before that does not count.
    was_inserted: bool,
}

impl Sought {
    /// A transaction inserts the row, or else takes it away if it is there.
    fn meet(&mut self, writer: &Writer, inserts: bool) {
        match self.deleted_at {
            None if inserts => self.writer = Some(writer.clone()),
            Some(cut) if writer.inclusion.is_some_and(|it| it.cut == cut) => match inserts {
                true => (self.writer, self.was_inserted) = (None, true),
                false => _ = self.writer.get_or_insert_with(|| writer.clone()),
            },
            _ => {}
        }
    }
}

/// The search through one source's log.
struct Scan {
    source: SourceId,
    /// By relation, and then by key.
    wanted: BTreeMap<usize, BTreeMap<Vec<u8>, Vec<Sought>>>,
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
    /// The wanted relation that it is changing, and the rows so far.
    changing: Option<(Sign, usize, Vec<u8>)>,
    /// The cut of its first transaction, if that is known.
    first_cut: Option<Inclusion>,
}

impl Window {
    fn new(end: Position, size: u64) -> Window {
        let size = size.min(end.0);
        let start = Position(end.0 - size);
        let writer = Writer { position: start, ..Writer::default() };
        Window {
            end,
            size,
            next: PageToken::after(start),
            parser: Parser::default(),
            writer,
            changing: None,
            first_cut: None,
        }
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

    fn take(&mut self, source: &Source, reply: log::Reply, writers: &mut Writers) {
        let Window { end, size, .. } = self.window;
        let page = match reply {
            log::Reply::Page(page) if !page.bytes.is_empty() => page,
            _ => {
                self.wanted
                    .values_mut()
                    .flat_map(BTreeMap::values_mut)
                    .flatten()
                    .for_each(|sought| (sought.writer, sought.was_inserted) = (None, false));
                (self.window, self.has_met_the_floor) = (Window::new(end, size / 2), true);
                return;
            }
        };
        self.window.first_cut = self.window.first_cut.or(page.cuts.of(Position(end.0 - size + 1)));
        self.window.next = page.next;
        self.window.parser.feed(page.bytes);
        while let Some(item) = self.window.parser.take() {
            self.read(source, item, &page.cuts);
        }
        if page.next.after < end {
            return;
        }
        // A deletion is settled once all of its cut has been read. An earlier window has nothing of a later cut than this.
        let earliest = self.window.first_cut.map(|it| Cut(it.cut.0 - u64::from(it.after.0 >= end.0 - size)));
        let mut is_open = |sought: &mut Sought| {
            let is_found = sought.writer.take().map(|writer| writers.insert(sought.node, writer)).is_some();
            !sought.was_inserted
                && sought.deleted_at.map_or(!is_found, |cut| earliest.map_or(!is_found, |earliest| cut <= earliest))
        };
        for rows in self.wanted.values_mut() {
            rows.values_mut().for_each(|sought| sought.retain_mut(&mut is_open));
            rows.retain(|_, sought| !sought.is_empty());
        }
        self.window = Window::new(Position(end.0 - size), if self.has_met_the_floor { size } else { 2 * size });
    }

    fn read(&mut self, source: &Source, item: Item, cuts: &Inclusions) {
        let Window { writer, changing, .. } = &mut self.window;
        if let Item::Rows(bytes) = &item {
            return changing.iter_mut().for_each(|(_, _, rows)| rows.extend_from_slice(bytes));
        }
        if let Some((sign, relation, rows)) = changing.take() {
            let wanted = self.wanted.get_mut(&relation).expect("a relation that is wanted");
            let (arity, written) = (source.arity(relation), Changes::from_bytes(rows.into()));
            for ((_, row), (_, as_written)) in arity.fit(&written).iter().zip(written.iter()) {
                for sought in wanted.get_mut(&key_of(source, relation, row)).into_iter().flatten() {
                    // A delete takes only a row away that it matches, and an insert any other with its key.
                    let is_same = arity.matches(as_written, Row::from_bytes(&sought.row));
                    if is_same || sign == Sign::Insert {
                        sought.meet(writer, is_same && sign == Sign::Insert);
                    }
                }
            }
        }
        match item {
            Item::Begin(_, clears, note) => {
                let position = Position(writer.position.0 + 1);
                *writer = Writer { position, inclusion: cuts.of(position), meta: note.meta };
                for scope in clears {
                    let all = self.wanted.get_mut(&scope.relation).into_iter().flat_map(BTreeMap::values_mut).flatten();
                    all.filter(|it| scope.has(Row::from_bytes(&it.row))).for_each(|it| it.meet(writer, false));
                }
            }
            Item::Relation(sign, relation) if self.wanted.contains_key(&relation) => {
                *changing = Some((sign, relation, Vec::new()));
            }
            Item::Relation(..) | Item::Rows(_) | Item::End => {}
        }
    }
}
