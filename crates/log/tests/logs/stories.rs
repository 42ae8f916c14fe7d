//! Runs the stories in `stories/`: three log servers `a`, `b` and `c`, and one source, which `a` leads at first.
//! `UPDATE_GOLDENFILES=1` writes what follows each `---` anew.
//!
//! ```text
//! write                                a client appends one transaction, and waits for the answer
//! read                                 it reads the source back
//! backup SERVER                        takes a copy of its disk
//! restart SERVER [disk=empty|backup]   starts it anew, also if it is down
//! reboot SERVER                        the same, and its machine's memory is lost
//! reseal SERVER                        `cutwater reseal`
//! kill SERVER
//! isolate SERVER                       cuts it off, and waits until its links have closed
//! heal                                 ends all isolation
//! wait ms=N
//! ```
//!
//! Each block ends with the servers that are down or recovering. The checker holds every reply and cut to the promises too.

use std::{collections::BTreeMap, error::Error, fmt::Write, time::Duration};

use cutwater_log::reseal;
use cutwater_protocol::log::{Reply, Request};
use cutwater_runtime::{NodeId, simulated::Image};
use goldenscript::{Block, Command, Context, Runner};

use crate::{
    cluster::{Cluster, LOG, SOURCE, read_after, transactions},
    recovery::LINKS_CLOSE,
};

const NAMES: [&str; 3] = ["a", "b", "c"];

struct Story {
    cluster: Cluster,
    servers: [NodeId; 3],
    backups: BTreeMap<NodeId, Image>,
}

impl Story {
    fn write(&mut self) -> String {
        let batch = self.cluster.transaction().into();
        match self.cluster.ask(Request::Write { source: SOURCE, batch }) {
            Reply::Written(position, _) => format!("written at position {}", position.0),
            Reply::Unknown => "the write times out".into(),
            other => format!("{other:?}"),
        }
    }
}

impl Runner for Story {
    type Command = Command;

    fn run(&mut self, command: &Command, _: &Context) -> Result<String, Box<dyn Error>> {
        let mut args = command.consume_args();
        let named = args.next_pos().and_then(|name| NAMES.iter().position(|&known| known == name));
        let cluster = &mut self.cluster;
        match (command.name.as_str(), named.map(|index| self.servers[index])) {
            ("write", None) => return Ok(self.write()),
            ("read", None) => {
                return Ok(format!("the log ends at position {}", transactions(cluster.ask(read_after(0, 100))).len()));
            }
            ("heal", None) => cluster.world.heal(),
            ("wait", None) => cluster.world.run_for(Duration::from_millis(args.take_key("ms").ok_or("ms")?.parse()?)),
            ("backup", Some(server)) => _ = self.backups.insert(server, cluster.world.disk(server).image()),
            ("restart", Some(server)) => match args.take_key("disk") {
                None => cluster.world.restart(server),
                Some("empty") => cluster.restart_on(server, None),
                Some("backup") => cluster.restart_on(server, Some(self.backups.remove(&server).ok_or("no backup")?)),
                Some(other) => return Err(format!("an unknown disk: {other}").into()),
            },
            ("reseal", Some(server)) => _ = reseal(cluster.world.disk(server))?,
            ("reboot", Some(server)) => {
                cluster.world.note(server).clear();
                cluster.world.restart(server);
            }
            ("kill", Some(server)) => cluster.world.kill(server),
            ("isolate", Some(server)) => {
                cluster.world.isolate(&[server]);
                cluster.world.run_for(LINKS_CLOSE);
            }
            (unknown, _) => return Err(format!("an unknown command, or the wrong server for it: {unknown}").into()),
        }
        Ok(String::new())
    }

    fn end_block(&mut self, _: &Block) -> Result<String, Box<dyn Error>> {
        let (world, mut out) = (&self.cluster.world, String::new());
        for (name, server) in NAMES.into_iter().zip(self.servers) {
            if world.is_down(server) {
                writeln!(out, "{name} is down")?;
            } else if !Cluster::has_recovered(world, server) {
                writeln!(out, "{name} is recovering")?;
            }
        }
        if out.is_empty() {
            writeln!(out, "all have recovered")?;
        }
        Ok(out)
    }
}

fn tell(story: &str) {
    let cluster = Cluster::small();
    let servers = cluster.leader_first(LOG);
    let mut runner = Story { cluster, servers, backups: BTreeMap::new() };
    goldenscript::run(&mut runner, format!("tests/logs/stories/{story}.story")).unwrap();
}

#[test]
fn every_disk_may_be_replaced_in_turn() {
    tell("empty_disks");
}

#[test]
fn a_replica_on_an_old_disk_helps_to_elect_no_leader_that_lacks_a_write() {
    tell("old_disk");
}

#[test]
fn one_lost_disk_is_refilled_and_two_copies_wait_to_be_resealed() {
    tell("lost_disks");
}
