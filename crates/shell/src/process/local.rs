//! The Unix sockets of a host's nodes, which all have one user.
//!
//! Their names are abstract: like a port, such a name belongs to the network namespace and goes with its process. But any
//! user can reach or take one, and send files over it. Closing a socket closes the files that wait in it, which takes as
//! long as their sender likes. So a socket takes no files until its other end is known to be this user's.

use std::{
    io::{self, ErrorKind},
    os::fd::{AsRawFd, RawFd},
};

use linux_raw_sys::net::SO_PASSRIGHTS;
use mio::net::{UnixListener, UnixStream};
use rustix::{net::sockopt::socket_peercred, process::geteuid};
use socket2::{Domain, SockAddr, Socket, Type};

pub(super) fn listen(host: &str, port: u16, backlog: i32) -> io::Result<UnixListener> {
    let socket = new_socket()?;
    socket.bind(&address(host, port)?)?;
    socket.listen(backlog)?;
    Ok(UnixListener::from_std(socket.into()))
}

/// Another user's connection is closed, and comes as an error of kind `PermissionDenied`.
pub(super) fn accept(listener: &UnixListener) -> io::Result<UnixStream> {
    let stream = of_this_user(listener.accept()?.0)?;
    // The dialer sends its mailbox's key, but only once it has been answered.
    take_files(stream.as_raw_fd(), true);
    Ok(stream)
}

pub(super) fn dial(host: &str, port: u16) -> io::Result<UnixStream> {
    let socket = new_socket()?;
    socket.connect(&address(host, port)?)?;
    of_this_user(UnixStream::from_std(socket.into()))
}

/// A socket that takes no files. If it listens, neither do those that wait to be accepted.
fn new_socket() -> io::Result<Socket> {
    let socket = Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)?;
    take_files(socket.as_raw_fd(), false);
    Ok(socket)
}

fn address(host: &str, port: u16) -> io::Result<SockAddr> {
    SockAddr::unix(format!("\0cutwater {:08x} {port}", crc32c::crc32c(host.as_bytes())))
}

fn of_this_user(stream: UnixStream) -> io::Result<UnixStream> {
    if socket_peercred(&stream)?.uid == geteuid() { Ok(stream) } else { Err(ErrorKind::PermissionDenied.into()) }
}

/// Says whether files may be sent to a socket, and returns whether the kernel lets that be said: Linux does from 6.16 on.
#[expect(
    unsafe_code,
    reason = "no library that is used here offers SO_PASSRIGHTS; see journal/files-from-strangers.md"
)]
fn take_files(socket: RawFd, allowed: bool) -> bool {
    let allowed = libc::c_int::from(allowed);
    let size = size_of_val(&allowed) as libc::socklen_t;
    // SAFETY: The kernel only reads `size` bytes, which are those of `allowed`.
    unsafe { libc::setsockopt(socket, libc::SOL_SOCKET, SO_PASSRIGHTS as _, (&raw const allowed).cast(), size) == 0 }
}

#[cfg(test)]
mod tests {
    use std::{io::IoSlice, mem::MaybeUninit, os::fd::AsFd};

    use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};

    use super::*;

    fn can_send_a_file(socket: &UnixStream) -> bool {
        let file = tempfile::tempfile().unwrap();
        let files = [file.as_fd()];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&files));
        sendmsg(socket, &[IoSlice::new(b"!")], &mut control, SendFlags::NOSIGNAL).is_ok()
    }

    #[test]
    fn no_file_can_be_sent_to_a_node_but_by_a_dialer_that_it_has_accepted() {
        let kernel_can_refuse = take_files(UnixStream::pair().unwrap().0.as_raw_fd(), false);
        let host = format!("test {}", std::process::id());
        let listener = listen(&host, 1, 1).unwrap();
        let dialed = dial(&host, 1).unwrap();
        assert_eq!(can_send_a_file(&dialed), !kernel_can_refuse);
        let accepted = accept(&listener).unwrap();
        assert_eq!(can_send_a_file(&accepted), !kernel_can_refuse);
        assert!(can_send_a_file(&dialed));
    }
}
