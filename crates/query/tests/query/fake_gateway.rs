//! The gateway's end of the watch protocol, which checks the form of each event and keeps it as a line of text.

use std::collections::BTreeMap;

use cutwater_protocol::watch::{
    Heartbeat, PIECE_BYTES, Piece, PieceKind, Reply, Request, RowRun, Subscription, WatchId,
};
use cutwater_rows::Sign;
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId, Role, Service, decode_positional};

/// Writes down what each watch is sent.
#[derive(Default)]
pub struct FakeGateway {
    pub links: BTreeMap<NodeId, Link>,
    pub heartbeats: BTreeMap<NodeId, Heartbeat>,
    pub watches: Vec<WatchLog>,
}

impl FakeGateway {
    pub fn subscribe(&mut self, io: &mut dyn Io, evaluator: NodeId, subscription: Subscription) -> WatchId {
        let link = *self.links.entry(evaluator).or_insert_with(|| io.connect(evaluator, Service::Watch));
        let id = WatchId(self.watches.len() as u64);
        self.watches.push(WatchLog { link, owed: None, pieces: Vec::new(), lines: Vec::new() });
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
}

impl WatchLog {
    /// Once an event is whole, it becomes a line such as `diff 7 +0:x -1:y`.
    fn take(&mut self, piece: Piece) {
        let (cut, kind, last) = (piece.cut, piece.kind, piece.last);
        assert!(piece.runs.iter().all(|run| !run.bytes.is_empty()));
        assert!(piece.runs.iter().map(|run| run.bytes.len()).sum::<usize>() <= PIECE_BYTES);
        self.pieces.push(piece);
        if !last {
            return;
        }
        assert!(self.pieces.iter().all(|piece| (piece.cut, piece.kind) == (cut, kind)));
        let lists = RowRun::join(self.pieces.drain(..));
        assert!(lists.is_sorted_by_key(|&(query, sign, _)| (query, -sign)));
        assert!(!lists.is_empty() || kind != PieceKind::Diff);
        let mut words = Vec::new();
        for (query, sign, rows) in lists {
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
        match decode_positional(&message)? {
            Reply::Heartbeat(heartbeat) => _ = self.heartbeats.insert(link.peer, heartbeat),
            Reply::Accepted(id) => self.watches[id.0 as usize].lines.push("accepted".to_owned()),
            Reply::Ended(id, ending) => self.watches[id.0 as usize].lines.push(format!("{ending:?}")),
            Reply::Piece(id, piece) => {
                let log = &mut self.watches[id.0 as usize];
                match &mut log.owed {
                    Some(owed) => *owed += piece.weight(),
                    None => io.send(link, &Request::Credit(id, piece.weight())),
                }
                log.take(piece);
            }
        }
        Ok(())
    }

    fn poll(&mut self, _: &mut dyn Io) -> Result<Instant, Fatal> {
        Ok(Instant::NEVER)
    }
}
