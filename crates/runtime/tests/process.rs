//! Two processes' event loops, on real sockets.

use std::{
    collections::VecDeque,
    io::{Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    path::{Path, PathBuf},
    sync::mpsc,
    thread,
};

use cutwater_runtime::{
    Address, Build, CatalogCheck, Event, Fatal, Formats, Incarnation, Instant, Io, Link, NodeId, Role, Secrets,
    Service, Transport,
    process::{Config, Process, SocketFolder},
};

/// Sends back whatever it gets.
struct Echo;

impl Role for Echo {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        if let Event::Received(message) = event {
            io.send_bytes(link, &message);
            io.flush();
        }
        Ok(())
    }

    fn poll(&mut self, _: &mut dyn Io) -> Result<Instant, Fatal> {
        Ok(Instant::NEVER)
    }
}

/// Expects these messages, last first, and stops with how it went.
struct Expect(Vec<Vec<u8>>);

impl Role for Expect {
    fn handle(&mut self, _: &mut dyn Io, _: Link, event: Event) -> Result<(), Fatal> {
        let Event::Received(message) = event else { return Err(Fatal::protocol("closed")) };
        assert!(self.0.pop().is_some_and(|expected| message == expected));
        if self.0.is_empty() { Err(Fatal::protocol("all came back")) } else { Ok(()) }
    }

    fn poll(&mut self, _: &mut dyn Io) -> Result<Instant, Fatal> {
        Ok(Instant::NEVER)
    }
}

/// Node 0 is the echo, on 127.0.0.1. Node 1 only dials, from `host`.
fn process(me: usize, port: u16, host: &str, secret: &str) -> Process {
    Process::new(config(me, port, host, secret)).unwrap()
}

fn config(me: usize, port: u16, host: &str, secret: &str) -> Config {
    let dir = tempfile::tempdir().unwrap();
    let addresses =
        [(NodeId(0), address("127.0.0.1", port, 0)), (NodeId(1), address(host, 0, 0))].into_iter().collect();
    let (secrets, dir) = (Secrets::only(secret), dir.path().to_owned());
    let (listen, sockets) = (me == 0, sockets(port));
    let (fingerprint, build, format) = ([0; 32], Build::default(), 0);
    Config { me: NodeId(me), addresses, listen, secrets, fingerprint, build, format, dir, sockets }
}

fn address(host: &str, port: u16, incarnation: u32) -> Address {
    Address { host: host.to_owned(), port, incarnation: Incarnation(incarnation) }
}

fn sockets(port: u16) -> PathBuf {
    Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("sockets-{port}"))
}

fn start_echo() -> u16 {
    let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
    std::mem::forget(SocketFolder::make(sockets(port), [port]).unwrap());
    let mut echo = process(0, port, "127.0.0.1", "secret");
    thread::spawn(move || echo.run(&mut Echo));
    port
}

fn call(port: u16, host: &str, secret: &str) -> String {
    let mut caller = process(1, port, host, secret);
    let messages: Vec<_> = [0, 1, 70_000, 20 << 20, 3].map(|length| vec![length as u8; length]).into();
    let link = caller.connect(NodeId(0), Service::Stream);
    messages.iter().rev().for_each(|message| caller.send_bytes(link, message));
    caller.run(&mut Expect(messages)).to_string()
}

#[test]
fn messages_of_any_size_arrive_whole_and_in_order() {
    let port = start_echo();
    assert_eq!(call(port, "127.0.0.1", "secret"), "all came back");
    assert_eq!(call(port, "another-host", "secret"), "all came back");
}

#[test]
fn thousands_of_links_of_streams_need_one_connection() {
    // The relay takes no second one.
    let mut caller = process(1, start_relay(start_echo(), |_, _| {}), "another-host", "secret");
    let messages = Vec::from_iter((0..30_000u32).map(|number| number.to_le_bytes().to_vec()));
    for message in messages.iter().rev() {
        let link = caller.connect(NodeId(0), Service::Stream);
        caller.send_bytes(link, message);
    }
    assert_eq!(caller.run(&mut Expect(messages)).to_string(), "all came back");
}

#[test]
fn a_node_whose_socket_is_gone_is_reached_all_the_same() {
    let port = start_echo();
    std::fs::remove_file(sockets(port).join(port.to_string())).unwrap();
    assert_eq!(call(port, "127.0.0.1", "secret"), "all came back");
    std::fs::remove_dir(sockets(port)).unwrap();
    assert_eq!(call(port, "127.0.0.1", "secret"), "all came back");
}

#[test]
fn a_link_to_a_node_that_has_moved_closes_and_the_next_goes_to_its_highest_incarnation() {
    let mut caller = process(1, start_echo(), "another-host", "secret");
    caller.connect(NodeId(0), Service::Stream);
    caller.set_address(NodeId(0), &address("127.0.0.1", start_echo(), 2));
    caller.set_address(NodeId(0), &address("127.0.0.1", 1, 1));
    assert_eq!(caller.run(&mut Expect(Vec::new())).to_string(), "closed");
    let link = caller.connect(NodeId(0), Service::Stream);
    caller.send_bytes(link, b"row");
    assert_eq!(caller.run(&mut Expect(vec![b"row".into()])).to_string(), "all came back");
}

#[test]
fn a_node_that_is_known_to_have_moved_is_refused() {
    let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
    let mut echo = process(0, port, "127.0.0.1", "secret");
    echo.set_address(NodeId(1), &address("elsewhere", 0, 1));
    thread::spawn(move || echo.run(&mut Echo));
    assert_eq!(call(port, "another-host", "secret"), "closed");
}

/// A caller with a link to an echo. Each speaks the formats from its first number to its last, and sends in the middle one.
fn link_between(caller: [u32; 3], echo: [u32; 3]) -> (Process, Link) {
    let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
    let speaking = |me, host, [min, format, max]: [u32; 3]| {
        let build = Build { formats: Formats { min, max }, ..Build::default() };
        Process::new(Config { build, format, ..config(me, port, host, "secret") }).unwrap()
    };
    let (mut echo, mut caller) = (speaking(0, "127.0.0.1", echo), speaking(1, "another-host", caller));
    thread::spawn(move || echo.run(&mut Echo));
    let link = caller.connect(NodeId(0), Service::Stream);
    (caller, link)
}

fn is_echoed((caller, link): &mut (Process, Link)) -> bool {
    caller.send_bytes(*link, b"row");
    caller.run(&mut Expect(vec![b"row".into()])).to_string() == "all came back"
}

#[test]
fn two_nodes_talk_only_while_each_speaks_the_format_that_the_other_sends() {
    let (old, new, raised, newer) = ([4, 5, 5], [5, 5, 6], [5, 6, 6], [6, 6, 7]);
    for (a, b, talk) in [(old, new, true), (new, raised, true), (old, raised, false), (new, newer, false)] {
        assert_eq!([is_echoed(&mut link_between(a, b)), is_echoed(&mut link_between(b, a))], [talk; 2]);
    }
    for (echo, stays) in [(old, false), (new, true)] {
        let mut open = link_between(new, echo);
        assert!(is_echoed(&mut open));
        open.0.set_format(6);
        assert_eq!(is_echoed(&mut open), stays);
    }
}

#[test]
fn a_log_server_refuses_a_program_with_another_catalog() {
    let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
    let node = |me, host| {
        let mut process = Process::new(config(me, port, host, "secret")).unwrap();
        let (is_log_server, host_digest) = (me == 0, Box::new(move || Some(me as u64)));
        process.check_catalogs(CatalogCheck { registry: Vec::new(), is_log_server, is_gateway: false, host_digest });
        process
    };
    let (mut server, mut program) = (node(0, "127.0.0.1"), node(1, "another-host"));
    thread::spawn(move || server.run(&mut Echo));
    let link = program.connect(NodeId(0), Service::Log);
    assert!(!is_echoed(&mut (program, link)));
}

/// Sends messages of random sizes, a few at a time, and expects each back in its turn.
struct PingPong {
    link: Link,
    random: fastrand::Rng,
    under_way: VecDeque<Vec<u8>>,
    left: usize,
}

impl Role for PingPong {
    fn handle(&mut self, _: &mut dyn Io, _: Link, event: Event) -> Result<(), Fatal> {
        let Event::Received(message) = event else { return Err(Fatal::protocol("closed")) };
        assert_eq!(self.under_way.pop_front().as_deref(), Some(&message[..]));
        self.left -= 1;
        if self.left == 0 { Err(Fatal::protocol("all came back")) } else { Ok(()) }
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        while self.under_way.len() < self.random.usize(1..4) {
            let size = 1 << self.random.u32(..14);
            let mut message = vec![0; self.random.usize(..size)];
            self.random.fill(&mut message);
            io.send_bytes(self.link, &message);
            io.flush();
            self.under_way.push_back(message);
        }
        Ok(Instant::NEVER)
    }
}

#[test]
fn within_a_host_messages_keep_their_order_whether_they_go_by_shared_memory_or_the_socket() {
    let mut caller = process(1, start_echo(), "127.0.0.1", "secret");
    let link = caller.connect(NodeId(0), Service::Stream);
    let mut ping_pong =
        PingPong { link, random: fastrand::Rng::with_seed(1), under_way: VecDeque::new(), left: 50_000 };
    assert_eq!(caller.run(&mut ping_pong).to_string(), "all came back");
}

#[test]
fn an_unauthenticated_peer_gets_nothing_and_harms_nothing() {
    let port = start_echo();
    let hanging = [&b""[..], &[0; 4096], &[1, 255, 255, 255, 7, 0, 0, 0, 0], &[1, 16, 0]].map(|garbage| {
        let mut stream = TcpStream::connect(("127.0.0.1", port)).unwrap();
        stream.write_all(garbage).unwrap();
        stream
    });
    assert_eq!(call(port, "127.0.0.1", "guess"), "closed");
    assert_eq!(call(port, "another-host", "guess"), "closed");
    assert_eq!(call(port, "127.0.0.1", "secret"), "all came back");
    drop(hanging);
}

/// Relays one connection to the echo, and lets `tamper` change each frame that the dialer sends. It gets the frame's index too.
fn start_relay(echo: u16, mut tamper: impl FnMut(usize, &mut Vec<u8>) + Send + 'static) -> u16 {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    thread::spawn(move || -> std::io::Result<()> {
        let (mut dialer, mut echo) = (listener.accept()?.0, TcpStream::connect(("127.0.0.1", echo))?);
        let (mut from, mut to) = (echo.try_clone()?, dialer.try_clone()?);
        thread::spawn(move || {
            _ = std::io::copy(&mut from, &mut to);
            to.shutdown(Shutdown::Both)
        });
        (0..).try_for_each(|index| {
            let mut frame = vec![0; 2];
            dialer.read_exact(&mut frame)?;
            frame.resize(2 + usize::from(u16::from_be_bytes([frame[0], frame[1]])), 0);
            dialer.read_exact(&mut frame[2..])?;
            tamper(index, &mut frame);
            echo.write_all(&frame)
        })
    });
    port
}

#[test]
fn between_hosts_a_frame_that_is_altered_replayed_or_dropped_closes_the_link() {
    let echo = start_echo();
    let outcome = |at: usize, tamper: fn(&mut Vec<u8>)| {
        let relay = start_relay(echo, move |index, frame| {
            if index == at {
                tamper(frame)
            }
        });
        call(relay, "another-host", "secret")
    };
    assert_eq!(outcome(0, |_| ()), "all came back");
    // The first two frames are of the handshake.
    for at in 0..5 {
        assert_eq!(outcome(at, |frame| frame[10] ^= 1), "closed");
        assert_eq!(outcome(at, |frame| frame.extend_from_within(..)), "closed");
    }
    assert_eq!(outcome(3, Vec::clear), "closed");
}

#[test]
fn between_hosts_no_message_can_be_read_on_the_wire() {
    let (frames, captured) = mpsc::channel();
    let relay = start_relay(start_echo(), move |_, frame| frames.send(frame.clone()).unwrap());
    assert_eq!(call(relay, "another-host", "secret"), "all came back");
    // Each message is one byte many times over.
    let captured = Vec::from_iter(captured.try_iter()).concat();
    assert!(captured.len() > 20 << 20 && captured.chunk_by(|a, b| a == b).all(|run| run.len() < 12));
}
