//! More connections than a node has open files or memory for: whoever opens them, everybody else is still served.

use std::{
    fs,
    io::{BufRead, BufReader, ErrorKind, Read, Write},
    net::{SocketAddr, TcpStream},
    process::Command,
    time::{Duration, SystemTime},
};

use cutwater_gateway::mint;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::{Value, json};
use socket2::{Domain, Socket, Type};

use crate::{
    harness::{Cluster, PATIENCE, wait_for},
    model::{Model, rules},
};

/// The limit on each node's open files.
const FILES: usize = 512;
const FLOOD: usize = 2 * FILES;
/// Well within the time after which a gateway closes an idle connection anyway.
const ANSWER_WITHIN: Duration = Duration::from_secs(30);
const WATCH: &str = "GET /v1/watch?queries=far";

/// A cluster with few files, whose first gateway is called over bare sockets, so that nothing is tried twice.
struct Cramped(Cluster);

impl Cramped {
    fn start() -> Cramped {
        Cramped::with_files(FILES)
    }

    fn with_files(files: usize) -> Cramped {
        let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
        let mut cluster = Cluster::prepare();
        let up = cluster.up_command();
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("ulimit -n {files} && exec \"$@\""), "sh"]).arg(up.get_program());
        cluster.run(shell.args(up.get_args()).current_dir(cluster.path("")));
        Cramped(cluster)
    }

    /// Opens a connection, and sends the head of a request that has a body of this length.
    fn send(&self, subject: Option<&str>, request: &str, length: usize) -> TcpStream {
        let secret = fs::read(self.0.path("data/secret")).unwrap();
        let token = |subject: &str| mint(secret.trim_ascii(), &subject.parse().unwrap(), SystemTime::now() + PATIENCE);
        let bearer = subject.map(|subject| format!("Authorization: Bearer {}\r\n", token(subject).unwrap()));
        let head = format!("{request} HTTP/1.1\r\n{}Content-Length: {length}\r\n\r\n", bearer.unwrap_or_default());
        let mut socket = connect(self.0.port);
        socket.write_all(head.as_bytes()).unwrap();
        socket
    }

    fn call(&self, subject: Option<&str>, request: &str, body: &str) -> (u16, TcpStream) {
        let mut socket = self.send(subject, request, body.len());
        socket.write_all(body.as_bytes()).unwrap();
        (status(&socket, request), socket)
    }

    /// Registers a query, and opens streams of it until one is refused. Returns them, and the refusal's status.
    fn hoard_streams(&self, tenant: &str) -> (Vec<TcpStream>, u16) {
        self.0.client(tenant, &["gateway-0"]).add_query("far", &rules("far")).unwrap();
        let mut streams = Vec::new();
        loop {
            match self.call(Some(tenant), WATCH, "") {
                (200, stream) => streams.push(stream),
                (status, _) => return (streams, status),
            }
        }
    }

    fn serves_newcomers(&self) {
        assert_eq!(self.call(None, "GET /readyz", "").0, 200);
        assert_eq!(self.call(Some("source:cloud"), "POST /v1/sources/cloud/transactions", "{}").0, 200);
        assert_eq!(self.call(Some("operator"), "GET /v1/status", "").0, 200);
        assert_eq!(self.call(Some("tenant:acme"), "GET /v1/queries", "").0, 200);
    }

    /// Leaves a hundred responses unread for each target, all of which together must take the gateway less than two
    /// would if it held them whole. Then reads on in the last of those for the first target.
    fn read_beside_stopped_readers(&self, subject: &str, targets: &[&str]) -> Value {
        let before = self.peak_bytes();
        let stop = |target: &&str| {
            let socket = self.send(Some(subject), &format!("GET {target}"), 0);
            assert_eq!(status(&socket, target), 200);
            socket
        };
        let mut stopped = Vec::from_iter(targets.iter().flat_map(|target| [target; 100]).map(stop));
        // Its chunks, as they alternate with their lengths.
        let lines = BufReader::new(stopped.swap_remove(99)).split(b'\r').map(Result::unwrap);
        let body = lines.skip_while(|line| line != b"\n").skip(1).take_while(|line| line != b"\n0");
        let body = Vec::from_iter(body.skip(1).step_by(2).flat_map(|chunk| chunk.into_iter().skip(1)));
        let grown = self.peak_bytes() - before;
        assert!(grown < 64 << 20, "the gateway has grown by {} MiB", grown >> 20);
        assert!(stopped.iter().all(|socket| socket.take_error().unwrap().is_none()));
        serde_json::from_slice(&body).unwrap()
    }

    /// The most memory that the gateway has had.
    fn peak_bytes(&self) -> usize {
        let status = fs::read_to_string(format!("/proc/{}/status", self.0.node("gateway-0").pid.unwrap())).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
        peak.unwrap().trim().parse::<usize>().unwrap() << 10
    }

    fn metric(&self, name: &str) -> usize {
        let lines = BufReader::new(self.call(Some("operator"), "GET /metrics", "").1).lines();
        lines.map(Result::unwrap).find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap()
    }
}

fn connect(port: u16) -> TcpStream {
    let socket = TcpStream::connect(("127.0.0.1", port)).unwrap();
    socket.set_read_timeout(Some(ANSWER_WITHIN)).unwrap();
    socket
}

fn status(mut socket: &TcpStream, request: &str) -> u16 {
    let mut start = [0; 12];
    socket.read_exact(&mut start).unwrap_or_else(|error| panic!("no answer to {request}: {error}"));
    str::from_utf8(&start[9..]).unwrap().parse().unwrap()
}

/// Reads all that has come. Returns `WouldBlock` if the connection is still open, and nothing if it ended in order.
fn drain(mut socket: &TcpStream) -> Option<ErrorKind> {
    socket.set_nonblocking(true).unwrap();
    socket.read_to_end(&mut Vec::new()).err().map(|error| error.kind())
}

fn is_open(socket: &TcpStream) -> bool {
    drain(socket) == Some(ErrorKind::WouldBlock)
}

#[test]
fn strangers_who_fill_a_gateway_displace_only_one_another() {
    let cramped = Cramped::start();
    let (_, idle) = cramped.call(Some("tenant:acme"), "GET /v1/queries", "");
    let silent = (0..FLOOD / 2).map(|_| connect(cramped.0.port));
    let flood = Vec::from_iter(silent.chain((0..FLOOD / 2).map(|_| cramped.send(None, "GET /readyz", 0))));
    cramped.serves_newcomers();
    assert!(is_open(&idle) && !is_open(&flood[0]));
    assert!(cramped.metric("cutwater_dismissed_connections_total") >= FLOOD - FILES);

    // The gateway has files left to dial with.
    cramped.0.restart(&["log-0", "log-1", "log-2"]);
    cramped.0.client("tenant:acme", &["gateway-0"]).add_query("far", &rules("far")).unwrap();
}

#[test]
fn a_tenant_that_fills_a_gateway_displaces_only_itself() {
    let cramped = Cramped::start();
    let (streams, _) = cramped.hoard_streams("tenant:acme");
    let (_, idle) = cramped.call(Some("tenant:acme"), "GET /v1/queries", "");
    let kept_alive = Vec::from_iter((0..FLOOD).map(|_| cramped.call(Some("tenant:mal"), "GET /v1/queries", "").1));
    cramped.serves_newcomers();
    let _half_sent = Vec::from_iter((0..FLOOD).map(|_| cramped.send(Some("tenant:mal"), "POST /v1/acks", 100)));
    cramped.serves_newcomers();
    assert!(is_open(&idle) && streams.iter().all(is_open));
    assert_eq!(drain(&kept_alive[0]), Some(ErrorKind::ConnectionReset));
}

#[test]
fn strangers_at_the_door_of_a_gateway_that_a_tenant_has_filled_keep_nobody_out() {
    /// Most of what the kernel lets wait. If each had its grace, the last would wait for minutes.
    const QUEUE: usize = 3500;
    let cramped = Cramped::start();
    let (_, idle) = cramped.call(Some("tenant:acme"), "GET /v1/queries", "");
    let _kept_alive = Vec::from_iter((0..FILES).map(|_| cramped.call(Some("tenant:mal"), "GET /v1/queries", "").1));
    let _silent = Vec::from_iter((0..QUEUE).map(|_| connect(cramped.0.port)));
    cramped.serves_newcomers();
    assert!(is_open(&idle));
}

#[test]
fn a_slow_newcomer_outlasts_a_flood_from_another_network() {
    let cramped = Cramped::start();
    let mut slow = connect(cramped.0.port);
    let from_afar = |nth: usize| {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind(&SocketAddr::from(([127, 1, (nth / 250) as u8, 1 + (nth % 250) as u8], 0)).into()).unwrap();
        socket.connect(&slow.peer_addr().unwrap().into()).unwrap();
        socket
    };
    let _flood = Vec::from_iter((0..FLOOD).map(from_afar));
    assert!(cramped.metric("cutwater_dismissed_connections_total") >= FLOOD - FILES);
    slow.write_all(b"GET /readyz HTTP/1.1\r\n\r\n").unwrap();
    assert_eq!(status(&slow, "the slow request"), 200);
}

#[test]
fn streams_leave_room_for_other_tenants_and_for_other_requests() {
    let cramped = Cramped::start();
    let (most, status) = cramped.hoard_streams("tenant:mal");
    assert!(most.len() > FILES / 2 && status == 429, "{status} after {} streams", most.len());
    let (some, status) = cramped.hoard_streams("tenant:acme");
    assert!(some.len() > 10 && status == 503, "{status} after {} streams", some.len());
    let others = (0..).map(|tenant| cramped.hoard_streams(&format!("tenant:t{tenant}")).0);
    let rest = Vec::from_iter(others.take_while(|streams| !streams.is_empty()).flatten());
    cramped.serves_newcomers();
    assert!(most.iter().chain(&some).chain(&rest).all(is_open));

    drop(most);
    wait_for("room for a stream", || (cramped.call(Some("tenant:acme"), WATCH, "").0 == 200).then_some(()));
}

#[test]
fn whoever_makes_a_gateway_hold_too_much_displaces_only_itself() {
    /// The gateway has files for them all, but room for only 2,200 bodies, or 1,100 sockets that are left unread.
    const MANY: usize = 2500;
    let cramped = Cramped::with_files(MANY + FILES);
    let spaces = " ".repeat(250_000);
    let half_sent = |subject, request| {
        let mut socket = cramped.send(Some(subject), request, spaces.len() + 2);
        drop(socket.write_all(spaces.as_bytes()));
        socket
    };
    let pipelined = || {
        let mut socket = connect(cramped.0.port);
        drop(socket.write_all("GET /openapi.json HTTP/1.1\r\n\r\n".repeat(1000).as_bytes()));
        socket
    };
    let floods: [&dyn Fn() -> TcpStream; 2] = [&|| half_sent("tenant:mal", "POST /v1/acks"), &pipelined];
    for flood in floods {
        let mut honest = half_sent("source:cloud", "POST /v1/sources/cloud/transactions");
        let flood = Vec::from_iter((0..MANY).map(|_| flood()));
        wait_for("some to be reset", || flood.iter().find(|socket| socket.take_error().unwrap().is_some()));
        cramped.serves_newcomers();
        honest.write_all(b"{}").unwrap();
        assert_eq!(status(&honest, "the slow write"), 200);
        drop(flood);
        wait_for("the flood to be gone", || (cramped.metric("cutwater_open_connections") < FILES / 4).then_some(()));
    }
}

#[test]
fn strangers_leave_a_node_files_for_its_peers() {
    let Cramped(cluster) = &Cramped::start();
    let ports = (cluster.port..).take(cluster.nodes().len()).skip(2);
    for port in ports {
        let flood = Vec::from_iter((0..FLOOD).map(|_| connect(port)));
        wait_for("the node to take the last", || (!is_open(&flood[FLOOD - FILES])).then_some(()));
        assert!(is_open(&flood[FLOOD - 1]), "the flood has only timed out");
    }
    let _flood = Vec::from_iter((0..FLOOD).map(|_| connect(cluster.port + 2)));
    cluster.restart(&["gateway-0", "gateway-1", "log-1"]);
    let model = Model::new(cluster);
    model.write(&[], &[(1, 2), (2, 3)]);
    model.subscribe().catch_up();
}

#[test]
fn readers_that_stop_within_a_long_transaction_hold_little_and_keep_nobody_out() {
    let cramped = Cramped::start();
    let changes = json!({"delete": {"edge": [["x\u{1}".repeat(8 << 20), 1, 2]]}});
    let writer = cramped.0.client("source:cloud", &["gateway-1"]);
    writer.write("cloud", serde_json::from_value(changes.clone()).unwrap()).unwrap();
    let log = cramped.read_beside_stopped_readers("source:cloud", &["/v1/sources/cloud/transactions"]);
    assert!(log["delete"] == changes["delete"]);
}

#[test]
fn readers_that_stop_within_a_long_row_hold_little_and_keep_nobody_out() {
    let cramped = Cramped::start();
    let columns = Vec::from_iter((0..32).map(|column| format!("c{column}: symbol"))).join(", ");
    let long = format!(
        ".decl text(t: symbol) text(\"x\\t\"). text(cat(t, t)) :- text(t), strlen(t) < 1048576.
         .decl answer({columns}) .output answer answer({}) :- text(t), strlen(t) = 1048576.",
        ["t"; 32].join(", ")
    );
    cramped.0.client("tenant:mal", &["gateway-0"]).add_query("long", &long).unwrap();
    let answer =
        cramped.read_beside_stopped_readers("tenant:mal", &["/v1/queries/long/answer", "/v1/watch?queries=long"]);
    assert!(answer["rows"] == json!([vec!["x\t".repeat(1 << 19); 32]]));
}
