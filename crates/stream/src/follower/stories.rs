//! Runs the stories beside this file: one reader and two copies of a stream, `first` (preferred) and `second`, in the
//! simulated world. Both copies begin empty at cut 0. `UPDATE_GOLDENFILES=1` writes what follows each `---` anew.
//!
//! ```text
//! append COPY… cut=N [insert=ROW…]    the copies publish a cut, or the rest of it
//! extend COPY… cut=N insert=ROW…      they publish some rows of a cut that is unfinished
//! open_gap COPY… cut=N                a gap begins at this cut
//! close_gap COPY… cut=N insert=ROW…   it ends, and these are the rows
//! compact COPY… cut=N                 the floor rises to this cut, and time passes until they have compacted
//! kill, pause, resume, isolate COPY…
//! busy COPY ms=N                      it says that it is busy, while so much time passes
//! heal                                ends all isolation
//! read, unread                        a first copy begins or ends to read the reader
//! wait ms=N                           besides the 10 ms that pass after every command
//! ```
//!
//! The output has each subscription that a copy receives, and each cut that the reader releases.

use std::{cell::RefCell, error::Error, rc::Rc, time::Duration};

use cutwater_protocol::{Cut, Epoch, Lineage};
use cutwater_rows::{Changes, ChangesBuilder, Row, Sign};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId, Role, decode, simulated::World};
use cutwater_topology::Publisher;
use goldenscript::{Block, Command, Context, Runner};

use crate::{Delta, Inlet, Input, Outlet, Payload, Selection, Stream, frame::Request};

const NAMES: [&str; 2] = ["first", "second"];
const STREAM: Publisher = Publisher::Cuts;

type Output = Rc<RefCell<String>>;

struct Publishing {
    name: &'static str,
    outlet: Outlet,
    output: Output,
}

impl Publishing {
    fn new(io: &mut dyn Io, name: &'static str, output: Output) -> Result<Self, Fatal> {
        let (mut outlet, mut stream) = (Outlet::default(), Stream::recover(io.disk(), "stream")?);
        stream.begin(io, Epoch { began: 1, nonce: 1 }, &Lineage::default(), Delta::<Changes>::default())?;
        outlet.offer(STREAM, stream);
        Ok(Publishing { name, outlet, output })
    }
}

impl Role for Publishing {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        if let Event::Received(message) = &event
            && let Request::Subscribe { after, in_batches, .. } = decode(message)?
        {
            let start = after.map_or("from its snapshot".into(), |(_, cut)| format!("after cut {cut}"));
            let batches = if in_batches { ", in batches" } else { "" };
            *self.output.borrow_mut() += &format!("subscribe to {} {start}{batches}\n", self.name);
        }
        self.outlet.handle(io, link, event)
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        self.outlet.poll(io)
    }
}

struct Reading {
    inlet: Inlet,
    output: Output,
}

impl Role for Reading {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        let stop = |reason: &Fatal| *self.output.borrow_mut() += &format!("the reader stops: {reason}\n");
        self.inlet.handle(io, link, event).inspect_err(stop)
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        while let Some(Delta { cut, changes }) = self.inlet.release() {
            let show = |(sign, row): (Sign, Row)| {
                format!(" {}{}", if sign == Sign::Insert { '+' } else { '-' }, row.values().next().expect("a column"))
            };
            let rows: String = changes.iter().flat_map(|(_, rows)| rows.iter()).map(show).collect();
            let gap = if self.inlet.is_in_gap() { " in a gap" } else { "" };
            *self.output.borrow_mut() += &format!("release cut={cut}{rows}{gap}\n");
        }
        Ok(self.inlet.poll(io))
    }
}

struct Story {
    world: World,
    output: Output,
}

impl Story {
    fn new(standby: bool) -> Story {
        let (mut world, output) = (World::new(0), Output::default());
        let copies = NAMES.map(|name| {
            let output = output.clone();
            world.add(name, move |io| Publishing::new(io, name, output.clone()))
        });
        let input = Input {
            publisher: STREAM,
            copies: copies.into(),
            names: NAMES.map(String::from).into(),
            selections: vec![Selection::all(0, 0)],
            slack: Duration::ZERO,
            standby,
        };
        let shared = output.clone();
        world.add("reader", move |_| Ok(Reading { inlet: Inlet::new(vec![input.clone()]), output: shared.clone() }));
        world.run_for(Duration::from_millis(10));
        Story { world, output }
    }

    fn write(&mut self, copy: NodeId, write: impl FnOnce(&mut Stream) -> Result<(), Fatal>) -> Result<(), Fatal> {
        self.world.with(copy, |copy: &mut Publishing, _| write(copy.outlet.stream_mut(STREAM)))
    }
}

impl Runner for Story {
    type Command = Command;

    fn run(&mut self, command: &Command, _: &Context) -> Result<String, Box<dyn Error>> {
        let mut args = command.consume_args();
        let cut = Cut(args.take_key("cut").unwrap_or("0").parse()?);
        let mut wait = args.take_key("ms").unwrap_or("0").parse::<u64>()?;
        let mut rows = ChangesBuilder::default();
        while let Some((_, row)) = args.next_key() {
            rows.push_values(Sign::Insert, [row.into()]);
        }
        let delta = Delta { cut, changes: vec![(0, Payload::from(rows.finish()))] };
        if command.name == "heal" {
            self.world.heal();
        }
        if let "read" | "unread" = command.name.as_str() {
            let is_read = command.name == "read";
            self.world.with(NodeId(NAMES.len()), |reader: &mut Reading, io| reader.inlet.set_read(io.now(), is_read));
        }
        while let Some(name) = args.next_pos() {
            let copy = NodeId(NAMES.iter().position(|&known| known == name).ok_or("an unknown copy")?);
            match command.name.as_str() {
                "append" => self.write(copy, |stream| stream.append(delta.clone()))?,
                "extend" => self.write(copy, |stream| stream.extend(delta.clone()))?,
                "open_gap" => self.write(copy, |stream| stream.open_gap(cut))?,
                "close_gap" => self.write(copy, |stream| stream.append_marked(delta.clone(), &Default::default()))?,
                "compact" => {
                    self.write(copy, |stream| {
                        stream.raise_floor(cut);
                        Ok(())
                    })?;
                    let extent = |world: &World| world.role::<Publishing>(copy).outlet.stream(STREAM).extent();
                    self.world.run_until(|world| extent(world).is_some_and(|extent| extent.since == cut));
                }
                "busy" => {
                    let until = self.world.now() + Duration::from_millis(std::mem::take(&mut wait));
                    while self.world.now() < until {
                        self.world.with(copy, |copy: &mut Publishing, io| copy.outlet.tell_busy(io));
                        self.world.run_for(Duration::from_millis(10));
                    }
                }
                "kill" => self.world.kill(copy),
                "isolate" => self.world.isolate(&[copy]),
                "pause" => self.world.pause(copy),
                "resume" => self.world.resume(copy),
                unknown => return Err(format!("an unknown command: {unknown}").into()),
            }
        }
        self.world.run_for(Duration::from_millis(10 + wait));
        Ok(String::new())
    }

    fn end_block(&mut self, _: &Block) -> Result<String, Box<dyn Error>> {
        let output = self.output.take();
        Ok(if output.is_empty() { "nothing happens".into() } else { output })
    }
}

fn tell(story: &str) {
    goldenscript::run(&mut Story::new(story == "standby"), format!("src/follower/{story}.story")).unwrap();
}

#[test]
fn a_silent_copy_is_left_only_for_one_that_is_ahead_and_is_returned_to_when_it_keeps_up() {
    tell("silence");
}

#[test]
fn a_busy_copy_is_waited_for_but_not_once_it_has_stopped_and_not_for_ever() {
    tell("busy");
}

#[test]
fn a_cut_that_breaks_off_is_read_anew_from_the_other_copy() {
    tell("crash");
}

#[test]
fn a_reader_stops_rather_than_skip_cuts_that_the_other_copy_has_compacted() {
    tell("compacted");
}

#[test]
fn a_gap_has_no_rows_and_is_crossed_alike_from_either_copy() {
    tell("gap");
}

#[test]
fn a_reader_stops_rather_than_go_on_from_a_cut_that_the_other_copy_has_within_a_gap() {
    tell("other_gaps");
}

#[test]
fn a_standby_takes_its_cuts_in_batches_except_while_it_is_read_for_long() {
    tell("standby");
}
