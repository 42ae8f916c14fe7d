//! The command line and the supervisor.
//!
//! One binary is everything: `up` starts each node by running itself again as `node`. Each command is a module, with a
//! struct that holds its flags and a `run`.

#![deny(clippy::print_stderr, clippy::print_stdout)]

#[macro_use]
mod output;

mod allocator;
mod archive;
mod backup_target;
mod changes;
mod check;
mod data_dir;
mod demo;
mod do_without;
mod eval;
mod gateway;
mod images;
mod init;
mod label;
mod listing;
mod logging;
mod memory;
mod node;
mod open_files;
mod plan;
mod private;
mod recover;
mod remote;
mod reseal;
mod restore;
mod saver;
mod seen_cuts;
mod shared_catalog;
mod test;
mod up;
mod zygote;

use std::{io, io::Write};

pub use allocator::Allocator;
use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};
pub use listing::Listing;
use output::{report, report_json, unless_unread};

/// A network of incremental Datalog programs, whose tenants watch live queries and get exact diffs.
#[derive(Parser)]
#[command(name = "cutwater", version)]
pub struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    Demo(demo::Demo),
    Init(init::Init),
    Up(Box<up::Up>),
    Plan(plan::Plan),
    Check(check::Check),
    Eval(eval::Eval),
    Test(test::Test),
    Token(remote::Token),
    Revoke(remote::Revoke),
    Write(remote::WriteRows),
    Feed(remote::Feed),
    Query(remote::Query),
    Answer(remote::Answer),
    Read(remote::ReadPage),
    Watch(remote::Watch),
    Subscription(remote::Subscription),
    Sink(remote::Sink),
    Why(remote::Why),
    Show(remote::Show),
    Ask(remote::Ask),
    Changes(changes::Changes),
    Profile(remote::ShowProfile),
    Status(remote::Status),
    Drain(remote::Drain),
    Reshard(remote::Reshard),
    Scale(remote::Scale),
    Apply(remote::Apply),
    Rollback(remote::Rollback),
    Backup(remote::TakeBackup),
    Archive(archive::Archive),
    Restore(restore::Restore),
    Reseal(reseal::Reseal),
    DoWithout(do_without::DoWithout),
    Recover(recover::Recover),
    /// Print completions for a shell, as in `source <(cutwater completions bash)`
    Completions {
        shell: clap_complete::Shell,
    },
    #[command(hide = true)]
    Node(node::RunNode),
}

impl Cli {
    /// Runs the command.
    pub fn run(self) -> Result<()> {
        // The files of `eval` are its output, and no part of a cluster.
        if !matches!(self.command, Command::Eval(_)) {
            private::make_new_files_private();
        }
        if self.command.only_prints() { unless_unread(self.command.run()) } else { self.command.run() }
    }
}

impl Command {
    /// Whether nothing is left undone, and no verdict untold, if it stops where its output is no longer read.
    fn only_prints(&self) -> bool {
        use Command::*;
        matches!(
            self,
            Plan(_)
                | Token(_)
                | Query(_)
                | Answer(_)
                | Read(_)
                | Watch(_)
                | Subscription(_)
                | Why(_)
                | Show(_)
                | Ask(_)
                | Changes(_)
                | Profile(_)
                | Completions { .. }
        )
    }

    fn run(self) -> Result<()> {
        match self {
            Command::Demo(demo) => demo.run(),
            Command::Init(init) => init.run(),
            Command::Up(up) => up.run(),
            Command::Plan(plan) => plan.run(),
            Command::Check(check) => check.run(),
            Command::Eval(eval) => eval.run(),
            Command::Test(test) => test.run(),
            Command::Token(token) => token.run(),
            Command::Revoke(revoke) => revoke.run(),
            Command::Write(write) => write.run(),
            Command::Feed(feed) => feed.run(),
            Command::Query(query) => query.run(),
            Command::Answer(answer) => answer.run(),
            Command::Read(read) => read.run(),
            Command::Watch(watch) => watch.run(),
            Command::Subscription(subscription) => subscription.run(),
            Command::Sink(sink) => sink.run(),
            Command::Why(why) => why.run(),
            Command::Show(show) => show.run(),
            Command::Ask(ask) => ask.run(),
            Command::Changes(changes) => changes.run(),
            Command::Profile(profile) => profile.run(),
            Command::Drain(drain) => drain.run(),
            Command::Reshard(reshard) => reshard.run(),
            Command::Scale(scale) => scale.run(),
            Command::Status(status) => status.run(),
            Command::Apply(apply) => apply.run(),
            Command::Rollback(rollback) => rollback.run(),
            Command::Backup(backup) => backup.run(),
            Command::Archive(archive) => archive.run(),
            Command::Restore(restore) => open_files::with_highest_limit(|| restore.run()),
            Command::Reseal(reseal) => reseal.run(),
            Command::DoWithout(do_without) => do_without.run(),
            Command::Recover(recover) => open_files::with_highest_limit(|| recover.run()),
            Command::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut Cli::command(), "cutwater", &mut script);
                Ok(io::stdout().write_all(&script)?)
            }
            Command::Node(node) => node.run(),
        }
    }
}

/// A number and its noun, as in "1 source" and "2 sources".
fn counted(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}
