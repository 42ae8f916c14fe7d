//! Starts the processes of nodes, and waits for them.

use std::{
    io::{self, PipeWriter},
    os::unix::process::{CommandExt, ExitStatusExt},
    process::{Command, ExitStatus},
};

use rustix::{
    io::retry_on_intr,
    process::{Pid, Signal, WaitOptions, kill_process, waitpid},
};

use crate::{Allocator, Listing, data_dir::DataDir, zygote, zygote::Zygote};

/// Starts programs and relays from a [`Zygote`], and every other node by itself: those take input from tenants, and share their addresses with nobody.
#[derive(Default)]
pub struct Launcher(Option<Zygote>);

impl Launcher {
    pub fn start(&mut self, listing: &Listing, data: &DataDir) -> io::Result<NodeProcess> {
        let (reader, stdin) = io::pipe()?;
        let pid = if listing.program.is_some() || listing.role == "relay" {
            let mut zygote = self.0.take().map_or_else(|| start_zygote(data), Ok)?;
            let pid = zygote.fork(&listing.name, reader)?;
            self.0 = Some(zygote);
            pid
        } else {
            Pid::from_child(&command(&listing.name, data).stdin(reader).spawn()?)
        };
        Ok(NodeProcess { pid, stdin, status: None })
    }
}

fn start_zygote(data: &DataDir) -> io::Result<Zygote> {
    let mut command = command(&zygote::placeholder(), data);
    Allocator::make_compact(&mut command);
    Zygote::start(command)
}

fn command(name: &str, data: &DataDir) -> Command {
    // This is the very program that is running, even if its file has been replaced since.
    let mut command = Command::new("/proc/self/exe");
    // Out of reach of the terminal's Ctrl-C, which would look like a crash of every node.
    command.arg0("cutwater").args(["node", name, "--data"]).arg(&data.0).process_group(0);
    command
}

/// A child of this process.
pub struct NodeProcess {
    pid: Pid,
    pub stdin: PipeWriter,
    /// Once this is known, the id may be another process's.
    status: Option<ExitStatus>,
}

impl NodeProcess {
    pub fn id(&self) -> u32 {
        self.pid.as_raw_pid() as u32
    }

    pub fn kill(&self) {
        if self.status.is_none() {
            kill_process(self.pid, Signal::KILL).ok();
        }
    }

    /// How it has ended, if it has.
    pub fn try_wait(&mut self) -> io::Result<Option<ExitStatus>> {
        self.reap(WaitOptions::NOHANG)
    }

    pub fn wait(mut self) {
        self.reap(WaitOptions::empty()).ok();
    }

    fn reap(&mut self, options: WaitOptions) -> io::Result<Option<ExitStatus>> {
        if self.status.is_none() {
            let ended = retry_on_intr(|| waitpid(Some(self.pid), options))?;
            self.status = ended.map(|(_, status)| ExitStatus::from_raw(status.as_raw()));
        }
        Ok(self.status)
    }
}
