//! A zygote: a process from which the programs that start together are forked, as Chromium's renderers are.
//!
//! They then have their code at the same addresses, so what a core's branch predictor has learned in one holds in the next. A
//! program's turn is too short to teach it anew. They also share the pages that loading the binary has written.
//!
//! The addresses are still random. A zygote ends once no node is left to start, so a program that is restarted gets others.
//!
//! Its standard input is a socket. `up` sends a node's name with that node's standard input, and is told the process id.

#![expect(unsafe_code, reason = "there is no safe fork; journal/forked-programs.md has what it gains")]

use std::{
    ffi::c_char,
    io::{self, IoSlice, IoSliceMut, PipeReader, Read},
    mem::MaybeUninit,
    os::{
        fd::{AsFd, OwnedFd},
        unix::{ffi::OsStringExt, net::UnixStream},
    },
    process::{Child, Command},
    time::Duration,
};

use rustix::{
    net::{
        AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
        SendFlags, SocketFlags, SocketType, recvmsg, sendmsg, socketpair,
    },
    process::{Pid, WaitOptions, getpid, set_child_subreaper, setpgid, waitpid},
};

/// A node's name is that of its folder, and so is no longer than this.
const NAME_BYTES: usize = 255;
/// A zygote that has not answered for this long has been paused, and is replaced.
const TIMEOUT: Duration = Duration::from_secs(60);

/// What a zygote's command line has in place of a node's name. It leaves room for any.
pub fn placeholder() -> String {
    format!("{:NAME_BYTES$}", "(zygote)")
}

/// A zygote, as `up` holds it. Dropping it ends it, and none of its nodes.
pub struct Zygote {
    process: Child,
    socket: UnixStream,
}

impl Zygote {
    /// Runs the command of a node that is named by the [`placeholder`].
    pub fn start(mut command: Command) -> io::Result<Zygote> {
        set_child_subreaper(Some(getpid()))?;
        let (ours, theirs) = socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        let socket = UnixStream::from(ours);
        socket.set_read_timeout(Some(TIMEOUT))?;
        Ok(Zygote { process: command.stdin(theirs).spawn()?, socket })
    }

    /// Starts a node, which is this process's child by the time that this returns.
    pub fn fork(&mut self, name: &str, stdin: PipeReader) -> io::Result<Pid> {
        let (mut space, files) = ([MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))], [stdin.as_fd()]);
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&files));
        sendmsg(&self.socket, &[IoSlice::new(name.as_bytes())], &mut control, SendFlags::NOSIGNAL)?;
        let mut answer = [0; 4];
        self.socket.read_exact(&mut answer)?;
        match i32::from_ne_bytes(answer) {
            error @ ..=0 => Err(io::Error::from_raw_os_error(-error)),
            pid => Ok(Pid::from_raw(pid).expect("a positive number")),
        }
    }
}

impl Drop for Zygote {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).ok();
    }
}

/// Is a zygote until `up` has no more use for one. It returns only in a new node, with that node's name.
///
/// The process must have no other thread.
pub fn serve() -> io::Result<String> {
    loop {
        let Some((name, stdin)) = receive()? else { std::process::exit(0) };
        let answer = match fork_orphan() {
            Ok(Some(pid)) => pid.as_raw_pid(),
            Ok(None) => {
                setpgid(None, None)?;
                rustix::stdio::dup2_stdin(stdin)?;
                show_name(&name);
                return Ok(name);
            }
            Err(error) => -error.raw_os_error().unwrap_or(libc::EAGAIN),
        };
        rustix::io::write(io::stdin(), &answer.to_ne_bytes())?;
    }
}

/// The next node's name and standard input, unless `up` has closed the socket.
fn receive() -> io::Result<Option<(String, OwnedFd)>> {
    let (mut name, mut space) = ([0; NAME_BYTES], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let length = recvmsg(io::stdin(), &mut [IoSliceMut::new(&mut name)], &mut control, RecvFlags::empty())?.bytes;
    let Some(RecvAncillaryMessage::ScmRights(mut files)) = control.drain().next() else { return Ok(None) };
    Ok(files.next().map(|stdin| (String::from_utf8_lossy(&name[..length]).into(), stdin)))
}

/// Forks twice, and ends the process between, so that `up` adopts the new one. That gets `None`.
fn fork_orphan() -> io::Result<Option<Pid>> {
    let (mut reader, writer) = io::pipe()?;
    let Some(between) = fork()? else {
        match fork() {
            Ok(None) => return Ok(None),
            Ok(Some(orphan)) => _ = rustix::io::write(writer, &orphan.as_raw_pid().to_ne_bytes()),
            Err(_) => {}
        }
        // SAFETY: It ends the process, and runs nothing of the zygote's on the way.
        unsafe { libc::_exit(0) }
    };
    drop(writer);
    waitpid(Some(between), WaitOptions::empty())?;
    let mut pid = [0; 4];
    reader.read_exact(&mut pid)?;
    Ok(Pid::from_raw(i32::from_ne_bytes(pid)))
}

fn fork() -> io::Result<Option<Pid>> {
    // SAFETY: A zygote has one thread, so the copy holds no lock that nobody will release.
    match unsafe { libc::fork() } {
        -1 => Err(io::Error::last_os_error()),
        pid => Ok(Pid::from_raw(pid)),
    }
}

/// Puts a name in the place of the placeholder, in the command line that `ps` shows.
fn show_name(name: &str) {
    unsafe extern "C" {
        /// The C library's pointer to the first argument.
        static program_invocation_name: *mut c_char;
    }
    let words = Vec::from_iter(std::env::args_os().map(OsStringExt::into_vec));
    let named = words.iter().map(|word| if *word == placeholder().as_bytes() { name.as_bytes() } else { word });
    let mut line = Vec::from_iter(named).join(&0);
    line.resize(words.join(&0).len(), 0);
    // SAFETY: The kernel lays the arguments end to end, in writable memory. This has their length, and nothing refers to them.
    unsafe { program_invocation_name.cast::<u8>().copy_from_nonoverlapping(line.as_ptr(), line.len()) }
}
