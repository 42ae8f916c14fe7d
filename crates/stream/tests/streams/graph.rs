//! A network of streams in a simulated world. Sources copy the model, and each other node offers the union of its inputs.
//!
//! A union checks every cut that it is released against the model, so any test that runs one checks that much.

use std::{collections::BTreeSet, time::Duration};

use cutwater_protocol::{Cut, Epoch, Lineage};
use cutwater_rows::Changes;
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId, Role, Service, simulated::World};
use cutwater_stream::{Arrival, Delta, Extent, Inlet, Input, Outlet, Payload, RelayClient, Selection, Stream, Tracker};
use cutwater_topology::{ProgramId, Publisher};

use crate::{
    model,
    model::{Model, RELATIONS, Rows, Shared},
};

/// How often a source looks at the model.
const TICK: Duration = Duration::from_millis(50);

/// The relays of the first copies, and of the second. Unless they have been started, all works without them.
pub const RELAYS: [NodeId; 2] = [NodeId(1000), NodeId(1001)];
const LINGER: Duration = Duration::from_millis(15);

/// How the unions take a large cut.
#[derive(Clone, Copy)]
pub enum ReadMode {
    Whole,
    Early,
    /// Drawn for each copy, and anew whenever it starts.
    Mixed,
}

impl ReadMode {
    pub const ALL: [ReadMode; 3] = [ReadMode::Whole, ReadMode::Early, ReadMode::Mixed];

    fn is_early(self, io: &mut dyn Io) -> bool {
        match self {
            ReadMode::Whole => false,
            ReadMode::Early => true,
            ReadMode::Mixed => !io.random().is_multiple_of(3),
        }
    }
}

pub struct Graph {
    mode: ReadMode,
    pub world: World,
    pub model: Shared,
    /// The sources, and then the unions.
    pub streams: Vec<Vertex>,
}

#[derive(Clone)]
pub struct Vertex {
    pub copies: Vec<NodeId>,
    publisher: Publisher,
    /// Those of which it is the union.
    sources: Vec<usize>,
}

pub struct Node {
    model: Shared,
    me: Vertex,
    outlet: Outlet,
    union: Option<Union>,
    relay: NodeId,
    relays: RelayClient,
    pub bytes_received: usize,
    pub messages_received: usize,
    /// Those on which it has received any.
    pub links: BTreeSet<Link>,
}

#[derive(Default)]
struct Relay(Tracker);

struct Union {
    inlet: Inlet,
    inputs: Vec<(Vertex, Rows)>,
    released: Option<Cut>,
    /// The rows that it has of the next cut, if it takes those early.
    early: Option<Vec<(usize, Changes)>>,
}

impl Graph {
    /// So many sources, then a union for each list of earlier streams, all with two copies.
    pub fn new(mode: ReadMode, seed: u64, sources: usize, unions: &[&[usize]]) -> Graph {
        let mut graph = Graph { mode, world: World::new(seed), model: Model::new(sources), streams: Vec::new() };
        (0..sources).for_each(|_| graph.add(&[]));
        unions.iter().for_each(|inputs| graph.add(inputs));
        graph
    }

    /// Adds a union of these streams, or with none a source.
    pub fn add(&mut self, inputs: &[usize]) {
        let index = self.streams.len();
        let inputs: Vec<_> = inputs.iter().map(|&input| self.streams[input].clone()).collect();
        let sources =
            if inputs.is_empty() { vec![index] } else { inputs.iter().flat_map(|i| i.sources.clone()).collect() };
        let copies = vec![NodeId(2 * index), NodeId(2 * index + 1)];
        let me = Vertex { copies, publisher: Publisher::Program(ProgramId(index)), sources };
        let mode = self.mode;
        for copy in 0..me.copies.len() {
            let (model, me, inputs) = (self.model.clone(), me.clone(), inputs.clone());
            self.world.add(&format!("{index}-{copy}"), move |io| Node::new(io, &model, &me, &inputs, copy, mode));
        }
        self.streams.push(me);
    }

    pub fn start_relays(&mut self) {
        RELAYS.into_iter().for_each(|relay| _ = self.world.add_at(relay, "relay", |_| Ok(Relay::default())));
    }

    pub fn nodes(&self) -> Vec<NodeId> {
        self.streams.iter().flat_map(|stream| stream.copies.clone()).collect()
    }

    /// Takes a cut, and returns it.
    pub fn cut(&mut self, toggled: impl IntoIterator<Item = i64>) -> Cut {
        self.model.borrow_mut().cut(self.world.rng(), toggled);
        self.model.borrow().latest().1
    }

    /// Runs until these nodes have the latest cut.
    #[track_caller]
    pub fn catch_up(&mut self, nodes: &[NodeId]) {
        let latest = Some(self.model.borrow().latest());
        self.world.run_until(|world| nodes.iter().all(|&node| reached(world, node) == latest));
    }

    /// Runs until every node has the latest cut.
    #[track_caller]
    pub fn settle(&mut self) {
        self.catch_up(&self.nodes());
    }

    /// Raises the floor to the cut that every stream has reached in its best copy.
    pub fn raise_floor(&mut self) {
        let best = |stream: &Vertex| stream.copies.iter().filter_map(|&copy| reached(&self.world, copy)).max();
        let mut model = self.model.borrow_mut();
        if let Some((_, cut)) = self.streams.iter().map(best).min().flatten().filter(|at| at.0 == model.latest().0) {
            model.floor = model.floor.max(cut);
        }
    }
}

pub fn extent(world: &World, node: NodeId) -> Option<Extent> {
    world.try_role::<Node>(node)?.extent()
}

pub fn reached(world: &World, node: NodeId) -> Option<(Epoch, Cut)> {
    extent(world, node).map(|extent| (extent.epoch, extent.upper))
}

impl Node {
    pub fn floor(&self) -> Option<Cut> {
        self.union.as_ref().map(|union| union.inlet.floor())
    }

    fn new(
        io: &mut dyn Io,
        model: &Shared,
        me: &Vertex,
        inputs: &[Vertex],
        copy: usize,
        mode: ReadMode,
    ) -> Result<Node, Fatal> {
        let stream = Stream::recover(io.disk(), "stream")?;
        let input = |(index, input): (usize, &Vertex)| Input {
            publisher: input.publisher,
            copies: vec![input.copies[copy], input.copies[1 - copy]],
            names: vec!["preferred".into(), "other".into()],
            standby: copy > 0,
            selections: (0..RELATIONS).map(|relation| Selection::all(relation, index * RELATIONS + relation)).collect(),
            slack: Duration::ZERO,
        };
        let resume = stream.extent().map(|extent| (extent.epoch, extent.upper));
        let union = (!inputs.is_empty()).then(|| {
            let inlet = Inlet::resuming(inputs.iter().enumerate().map(input).collect(), resume);
            let early = mode.is_early(io).then(Vec::new);
            Union {
                inlet: if early.is_some() { inlet.taken_early() } else { inlet },
                inputs: inputs.iter().map(|input| (input.clone(), Rows::new())).collect(),
                released: None,
                early,
            }
        });
        let mut outlet = Outlet::default();
        outlet.offer(me.publisher, stream);
        Ok(Node {
            model: model.clone(),
            me: me.clone(),
            outlet,
            union,
            relay: RELAYS[copy],
            relays: RelayClient::new(LINGER),
            bytes_received: 0,
            messages_received: 0,
            links: BTreeSet::new(),
        })
    }

    fn extent(&self) -> Option<Extent> {
        self.outlet.stream(self.me.publisher).extent()
    }

    /// Writes a cut to the stream, which begins anew if the cut is a `snapshot` from which it cannot go on.
    fn write(&mut self, io: &mut dyn Io, epoch: Epoch, cut: Cut, snapshot: bool) -> Result<(), Fatal> {
        let rows = |cut| self.model.borrow().rows(&self.me.sources, epoch, cut);
        let stream = self.outlet.stream_mut(self.me.publisher);
        match stream.extent() {
            Some(extent) if (extent.epoch, extent.upper) == (epoch, cut) => Ok(()),
            Some(extent) if !snapshot => {
                let Delta { mut changes, .. } = model::difference(cut, &rows(extent.upper), &rows(cut));
                let rest = changes.split_off(cut.0 as usize % (RELATIONS + 1));
                if self.model.borrow().compresses {
                    let compress =
                        |(label, rows)| Payload::compress(&[rows], None).into_iter().map(move |it| (label, it));
                    let changes = changes.into_iter().chain(rest).flat_map(compress).collect();
                    return stream.append(Delta { cut, changes });
                }
                stream.extend(Delta { cut, changes })?;
                stream.append(Delta { cut, changes: rest })
            }
            _ => stream.begin(io, epoch, &Lineage::default(), model::difference(cut, &Rows::new(), &rows(cut))),
        }
    }

    fn copy_the_model(&mut self, io: &mut dyn Io) -> Result<Cut, Fatal> {
        let ((epoch, latest), floor) = (self.model.borrow().latest(), self.model.borrow().floor);
        let upper = self.extent().filter(|extent| extent.epoch == epoch).map(|extent| extent.upper);
        let start = upper.map_or(floor, |upper| upper.max(floor));
        (start.0..=latest.0).try_for_each(|cut| self.write(io, epoch, Cut(cut), cut == start.0))?;
        Ok(floor)
    }
}

impl Union {
    fn release(&mut self) -> Option<Delta> {
        let Some(early) = &mut self.early else { return self.inlet.release() };
        loop {
            match self.inlet.release_early(Cut(u64::MAX))? {
                Arrival::Rows(label, changes) => early.push((label, changes.into_changes())),
                Arrival::Withdrawn => early.clear(),
                Arrival::Cut(Delta { cut, changes }) => {
                    let rest = changes.into_iter().map(|(label, rows)| (label, rows.into_changes()));
                    return Some(Delta { cut, changes: early.drain(..).chain(rest).collect() });
                }
            }
        }
    }

    /// Every input is at exactly the released cut, and did not change at a cut that was passed over.
    fn check(&mut self, model: &Model, delta: &Delta) {
        let epoch = self.inlet.epoch().unwrap();
        assert!(self.released < Some(delta.cut), "cut {} comes after {:?}", delta.cut, self.released);
        let passed_over = self.released.replace(delta.cut).map_or(0..0, |last| last.0 + 1..delta.cut.0);
        let agree = |inputs: &[(Vertex, Rows)], cut| {
            let right = inputs.iter().all(|(input, rows)| *rows == model.rows(&input.sources, epoch, cut));
            assert!(right, "an input is wrong at cut {cut}");
        };
        passed_over.for_each(|cut| agree(&self.inputs, Cut(cut)));
        for (label, changes) in &delta.changes {
            model::apply(&mut self.inputs[label / RELATIONS].1, label % RELATIONS, changes);
        }
        agree(&self.inputs, delta.cut);
    }
}

impl Role for Node {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        if let Event::Received(message) = &event {
            self.bytes_received += message.len();
            self.messages_received += 1;
            self.links.insert(link);
        }
        match &mut self.union {
            union if link.service == Service::Relay => {
                let event = self.relays.handle(link, event)?;
                union.iter_mut().try_for_each(|union| union.inlet.on_relay_event(io, &event).map(drop))
            }
            Some(union) if link.dialed => union.inlet.handle(io, link, event),
            _ => self.outlet.handle(io, link, event),
        }
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        while let Some((delta, union)) = self.union.as_mut().and_then(|union| Some((union.release()?, union))) {
            let (epoch, first) = (union.inlet.epoch().unwrap(), union.released.is_none());
            union.check(&self.model.borrow(), &delta);
            self.write(io, epoch, delta.cut, first)?;
        }
        let (floor, deadline) = match &mut self.union {
            Some(union) => (union.released.map(|_| union.inlet.floor()), union.inlet.poll(io)),
            None => (Some(self.copy_the_model(io)?), io.now() + TICK),
        };
        if let Some(floor) = floor {
            self.outlet.stream_mut(self.me.publisher).raise_floor(floor);
        }
        let deadline = deadline.min(self.outlet.poll(io)?);
        self.relays.route(io, self.union.iter_mut().map(|union| &mut union.inlet), |_| Some(self.relay));
        self.relays.poll(io, Some(&mut self.outlet), self.union.as_ref().and_then(|union| union.released));
        let wakes = self.union.as_mut().is_some_and(|union| self.relays.wake(&mut union.inlet));
        Ok(if wakes { Instant::START } else { deadline })
    }
}

impl Role for Relay {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        self.0.handle(io, link, event)
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        Ok(self.0.poll(io))
    }
}
