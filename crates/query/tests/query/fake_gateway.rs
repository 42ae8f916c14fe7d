//! The gateway's end of the watch protocol, which checks the form of each event and keeps it as a line of text.

use std::{collections::BTreeMap, time::Duration};

use cutwater_protocol::{
    Cut,
    watch::{
        Heartbeat, PIECE_BYTES, Piece, PieceKind, Reached, Reply, Request, RowRun, Start, Subscription, TenantKey,
        WatchId, Watermark,
    },
};
use cutwater_rows::Sign;
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId, Role, Service, decode_positional};

/// Writes down what each watch is sent.
#[derive(Default)]
pub struct FakeGateway {
    pub links: BTreeMap<NodeId, Link>,
    pub heartbeats: BTreeMap<NodeId, Heartbeat>,
    pub watches: Vec<WatchLog>,
    pub next_pages: BTreeMap<WatchId, bytes::Bytes>,
    pub watermarks: Vec<Watermark>,
}

impl FakeGateway {
    pub fn subscribe(&mut self, io: &mut dyn Io, evaluator: NodeId, subscription: Subscription) -> WatchId {
        let link = *self.links.entry(evaluator).or_insert_with(|| io.connect(evaluator, Service::Watch));
        let id = WatchId(self.watches.len() as u64);
        let cursor = if let Start::After(cut) = subscription.start { cut } else { Cut(0) };
        self.watches.push(WatchLog {
            link,
            owed: None,
            pieces: Vec::new(),
            lines: Vec::new(),
            coded_lists: 0,
            tenant: None,
            reached: Reached::default(),
            next_cut: cursor.next().max(subscription.not_before),
            last_event: io.now(),
            progress: subscription.progress,
        });
        io.send(link, &Request::Subscribe(id, subscription));
        id
    }
}

pub struct WatchLog {
    pub link: Link,
    /// The credit that is being withheld, while the watch's reader is away.
    pub owed: Option<usize>,
    pieces: Vec<Piece>,
    pub lines: Vec<String>,
    /// While it is accepted and has not ended.
    tenant: Option<TenantKey>,
    /// The furthest that a watermark has said.
    reached: Reached,
    /// The earliest that progress may have.
    next_cut: Cut,
    last_event: Instant,
    progress: Duration,
    /// How many of its lists had coded chunks.
    pub coded_lists: usize,
}

impl WatchLog {
    /// Once an event is whole, it becomes a line such as `diff 7 +0:x -1:y`.
    fn take(&mut self, now: Instant, piece: Piece) {
        let (cut, kind, last) = (piece.cut, piece.kind, piece.last);
        assert!(piece.runs.iter().all(|run| !run.bytes.is_empty()));
        assert!(piece.runs.iter().map(|run| run.bytes.len()).sum::<usize>() <= PIECE_BYTES);
        self.pieces.push(piece);
        (self.next_cut, self.last_event) = (cut.next(), now);
        if !last {
            return;
        }
        assert!(self.pieces.iter().all(|piece| (piece.cut, piece.kind) == (cut, kind)));
        let lists = RowRun::join(self.pieces.drain(..));
        assert!(lists.is_sorted_by_key(|&(query, sign, _)| (query, -sign)));
        assert!(!lists.is_empty() || kind != PieceKind::Diff);
        let mut words = Vec::new();
        for (query, sign, rows) in lists {
            self.coded_lists += usize::from(rows.bytes().len() < rows.size());
            assert!(rows.iter().all(|(own, _)| own == sign));
            let sign = if sign == Sign::Insert { '+' } else { '-' };
            words.extend(rows.iter().map(|(_, row)| format!(" {sign}{query}:{}", row.values().next().unwrap())));
        }
        words.sort();
        self.lines.push(format!("{kind:?} {cut}").to_lowercase() + &words.concat());
    }
}

impl Role for FakeGateway {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        let Event::Received(message) = event else {
            self.links.retain(|_, open| *open != link);
            return Ok(());
        };
        for reply in decode_positional::<Vec<Reply>>(&message)? {
            match reply {
                Reply::Suspended(..) | Reply::Held(..) | Reply::Behind(..) => {}
                Reply::NextPage(id, next) => _ = self.next_pages.insert(id, next),
                Reply::Probed(_) => unreachable!("it sends no probe"),
                Reply::Heartbeat(heartbeat) => _ = self.heartbeats.insert(link.peer, heartbeat),
                Reply::Accepted(id, tenant) => {
                    self.watches[id.0 as usize].tenant = Some(tenant);
                    self.watches[id.0 as usize].lines.push("accepted".to_owned());
                }
                Reply::Ended(id, ending) => {
                    self.watches[id.0 as usize].tenant = None;
                    self.watches[id.0 as usize].lines.push(format!("{ending:?}"));
                }
                Reply::Piece(id, piece) => {
                    let log = &mut self.watches[id.0 as usize];
                    assert!(piece.cut > log.reached.cut, "a watermark has overtaken {piece:?}");
                    match &mut log.owed {
                        Some(owed) => *owed += piece.weight(),
                        None => io.send(link, &Request::Credit(id, piece.weight())),
                    }
                    log.take(io.now(), piece);
                }
                Reply::Watermark(watermark) => {
                    self.watermarks.push(watermark.clone());
                    for (id, log) in (0..).zip(&mut self.watches).filter(|(_, log)| log.link == link) {
                        let reached = log.tenant.map(|tenant| watermark.of(WatchId(id), tenant));
                        log.reached = reached.filter(|it| it.cut > log.reached.cut).unwrap_or(log.reached);
                    }
                }
            }
        }
        Ok(())
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        for log in self.watches.iter_mut().filter(|log| log.tenant.is_some() && log.reached.cut >= log.next_cut) {
            if io.now() - log.last_event >= log.progress {
                log.take(io.now(), log.reached.progress());
            }
        }
        Ok(Instant::NEVER)
    }
}
