//! Runs the stories beside this file. `UPDATE_GOLDENFILES=1` writes what follows each `---` anew.
//!
//! ```text
//! inputs NAME… [start=N] [early=true]    a new multiplexer
//! begin NAME cut=N             the input's snapshot is of this cut
//! rows NAME cut=N insert=ROW delete=ROW… [kib=N]    one chunk, padded to a size if one is given
//! progress NAME cut=N          every cut up to this one has been sent whole
//! rewind NAME                  the input has failed over to another copy
//! release_early                the reader takes what it can have of the next cut
//! ```

use std::{error::Error, fmt::Write};

use cutwater_rows::{ChangesBuilder, Sign, Value};
use goldenscript::{Block, Command, Context, Runner};

use super::*;

#[derive(Default)]
struct Story {
    names: Vec<String>,
    multiplexer: Option<Multiplexer>,
}

impl Runner for Story {
    type Command = Command;

    fn run(&mut self, command: &Command, _: &Context) -> Result<String, Box<dyn Error>> {
        let mut args = command.consume_args();
        if command.name == "inputs" {
            let start = Cut(args.take_key("start").unwrap_or("0").parse()?);
            let is_taken_early = args.take_key("early").is_some();
            self.names = std::iter::from_fn(|| args.next_pos()).map(String::from).collect();
            self.multiplexer
                .insert(Multiplexer { is_taken_early, ..Multiplexer::new(self.names.len()) })
                .resume_at(start);
            return Ok(String::new());
        }
        let multiplexer = self.multiplexer.as_mut().ok_or("no inputs")?;
        if command.name == "release_early" {
            let chunks = std::iter::from_fn(|| multiplexer.release_early());
            return Ok(chunks
                .map(|chunk| format!("early{}\n", written(&self.names[chunk.relation], &chunk.changes)))
                .collect());
        }
        let name = args.next_pos();
        let input = self.names.iter().position(|known| Some(known.as_str()) == name).ok_or("an unknown input")?;
        let cut = Cut(args.take_key("cut").unwrap_or("0").parse()?);
        match command.name.as_str() {
            "begin" => multiplexer.begin(input, cut),
            "progress" => multiplexer.advance(input, cut),
            "rewind" => {
                let withdrawn = multiplexer.withdraw(input);
                multiplexer.rewind(input);
                return Ok(withdrawn.into_iter().map(|other| format!("withdraw {}\n", self.names[other])).collect());
            }
            "rows" => {
                let padding = vec![0; args.take_key("kib").unwrap_or("0").parse::<usize>()? << 10];
                let mut changes = ChangesBuilder::default();
                while let Some((sign, row)) = args.next_key() {
                    let sign = if sign == "insert" { Sign::Insert } else { Sign::Delete };
                    changes.push_values(sign, [row.into(), Value::Symbol(&padding)]);
                }
                multiplexer.receive(input, Chunk { cut, relation: input, changes: changes.finish().into() });
            }
            unknown => return Err(format!("an unknown command: {unknown}").into()),
        }
        Ok(String::new())
    }

    /// Tells what is released, and then what holds the next cut up and what is held back.
    fn end_block(&mut self, _: &Block) -> Result<String, Box<dyn Error>> {
        let (multiplexer, mut out) = (self.multiplexer.as_mut().ok_or("no inputs")?, String::new());
        while let Some(Delta { cut, changes }) = multiplexer.release(Cut(u64::MAX)) {
            write!(out, "release cut={cut}")?;
            changes.iter().for_each(|(input, changes)| out.push_str(&written(&self.names[*input], changes)));
            writeln!(out)?;
        }
        let named = |chosen: &dyn Fn(usize) -> bool| {
            Vec::from_iter((0..self.names.len()).filter(|&input| chosen(input)).map(|input| &*self.names[input]))
        };
        let slowest = named(&|input| multiplexer.upper(input) == multiplexer.reached()).join(" and ");
        match multiplexer.reached() {
            Some(reached) => writeln!(out, "waiting for {slowest} at cut {}", reached.next())?,
            None => writeln!(out, "waiting for the snapshot of {slowest}")?,
        }
        for name in named(&|input| !multiplexer.wants(input)) {
            writeln!(out, "holding {name} back")?;
        }
        Ok(out)
    }
}

fn written(input: &str, changes: &Payload) -> String {
    let changes = changes.clone().into_changes();
    let sign = |sign| if sign == Sign::Insert { '+' } else { '-' };
    changes.iter().map(|(it, row)| format!(" {}{input}({})", sign(it), row.values().next().unwrap())).collect()
}

fn tell(story: &str) {
    goldenscript::run(&mut Story::default(), format!("src/multiplexer/{story}.story")).unwrap();
}

#[test]
fn a_cut_waits_for_every_input() {
    tell("diamond");
}

#[test]
fn snapshots_of_different_cuts_are_folded_into_one() {
    tell("snapshots");
}

#[test]
fn a_change_of_copy_repeats_and_skips_nothing() {
    tell("failover");
}

#[test]
fn holdback_is_bounded_and_never_starves_the_next_cut() {
    tell("holdback");
}

#[test]
fn rows_that_leave_early_are_released_once_or_withdrawn_together() {
    tell("early_release");
}

#[test]
fn little_is_held_for_a_reader_that_takes_rows_early() {
    tell("early_snapshot");
}
