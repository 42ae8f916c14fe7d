//! A gateway's limits: whoever reaches a quota harms only itself, and a full gateway keeps the clients that it has.

use std::{
    fs,
    io::{BufRead, BufReader, ErrorKind, Read, Write},
    net::TcpStream,
    process::Command,
    time::{Duration, SystemTime},
};

use cutwater_api::mint;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::{Value, json};

use crate::{
    harness::{Cluster, TIMEOUT, wait_for},
    model::{Model, rules},
};

/// The limit on each node's open files.
const FILES: usize = 512;
const FLOOD: usize = 2 * FILES;
/// Well within the time after which a gateway closes an idle connection anyway.
const ANSWER_WITHIN: Duration = Duration::from_secs(30);
const WATCH: &str = "GET /v1/watch?queries=far";

/// A cluster with few files, whose first gateway is called over bare sockets, so that nothing is tried twice.
struct SmallCluster(Cluster);

impl SmallCluster {
    fn start() -> SmallCluster {
        SmallCluster::with_quotas("")
    }

    fn with_quotas(quotas: &str) -> SmallCluster {
        let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
        let mut cluster = Cluster::prepare();
        let network = fs::read_to_string(cluster.path("network.toml")).unwrap();
        fs::write(cluster.path("network.toml"), format!("{network}\n{quotas}")).unwrap();
        let up = cluster.up_command();
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("ulimit -n {FILES} && exec \"$@\""), "sh"]).arg(up.get_program());
        cluster.run(shell.args(up.get_args()).arg("--shards=1").current_dir(cluster.path("")));
        SmallCluster(cluster)
    }

    /// The head of a request that has a body of this length.
    fn head(&self, subject: Option<&str>, request: &str, length: usize) -> String {
        let secret = fs::read(self.0.path("data/secret")).unwrap();
        let token = |subject: &str| mint(secret.trim_ascii(), &subject.parse().unwrap(), SystemTime::now() + TIMEOUT);
        let bearer = subject.map(|subject| format!("Authorization: Bearer {}\r\n", token(subject).unwrap()));
        format!("{request} HTTP/1.1\r\n{}Content-Length: {length}\r\n\r\n", bearer.unwrap_or_default())
    }

    /// Opens a connection, and sends such a head.
    fn send(&self, subject: Option<&str>, request: &str, length: usize) -> TcpStream {
        let mut socket = connect(self.0.port);
        socket.write_all(self.head(subject, request, length).as_bytes()).unwrap();
        socket
    }

    /// Makes a request on a connection that is open already, and reads all of its response.
    fn call_on(&self, mut socket: &TcpStream, subject: &str, request: &str, body: &str) -> (u16, String) {
        socket.write_all((self.head(Some(subject), request, body.len()) + body).as_bytes()).unwrap();
        (status(socket, request), rest_of_response(socket))
    }

    fn call(&self, subject: Option<&str>, request: &str, body: &str) -> (u16, TcpStream) {
        let mut socket = self.send(subject, request, body.len());
        socket.write_all(body.as_bytes()).unwrap();
        (status(&socket, request), socket)
    }

    /// Registers a query, and opens streams of it until one is refused. Returns them, and the refusal's status and limit.
    fn open_streams_until_refused(&self, tenant: &str) -> (Vec<TcpStream>, (u16, Value)) {
        self.0.client(tenant, &["gateway-0"]).add_query("far", &rules("far")).unwrap();
        let mut streams = Vec::new();
        loop {
            match self.call(Some(tenant), WATCH, "") {
                (200, stream) => streams.push(stream),
                (status, socket) => return (streams, (status, limit(&rest_of_response(&socket)))),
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

    /// How often the gateway has refused anything at a limit.
    fn refusals(&self, limit: &str) -> usize {
        let name = &format!("cutwater_limit_refusals_total{{limit=\"{limit}\"}}");
        let (_, metrics) = self.call_on(&connect(self.0.port), "operator", "GET /metrics", "");
        metrics.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap_or(0)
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

/// Reads on after the status, and returns the body, whose length the head must give.
fn rest_of_response(socket: &TcpStream) -> String {
    let mut reader = BufReader::new(socket);
    let head = Vec::from_iter((&mut reader).lines().map(Result::unwrap).take_while(|line| !line.is_empty()));
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok()).unwrap();
    std::io::read_to_string(reader.take(length)).unwrap()
}

/// The limit that a problem document names.
fn limit(problem: &str) -> Value {
    serde_json::from_str::<Value>(problem).unwrap()["limit"].take()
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
fn a_full_gateway_refuses_new_connections_and_keeps_those_that_it_has() {
    let small = SmallCluster::start();
    let kept = connect(small.0.port);
    assert_eq!(small.call_on(&kept, "tenant:acme", "PUT /v1/queries/far", &rules("far")).0, 201);
    let (_, stream) = small.call(Some("tenant:acme"), WATCH, "");
    // Each has a subject of its own, so that neither a quota nor the deadline for a token closes it.
    let newcomer = |nth| {
        let mut socket = connect(small.0.port);
        socket.write_all(small.head(Some(&format!("tenant:t{nth}")), "GET /v1/views", 0).as_bytes()).ok()?;
        socket.read_exact(&mut [0]).ok().map(|()| socket)
    };
    let admitted = Vec::from_iter((0..FLOOD).filter_map(newcomer));
    assert!((FILES / 2..FILES).contains(&admitted.len()), "{} were admitted", admitted.len());
    assert!(is_open(&stream) && admitted.iter().all(is_open));

    // It has files left to dial with.
    small.0.restart(&["log-0", "log-1", "log-2"]);
    let register = || small.call_on(&kept, "tenant:acme", "PUT /v1/queries/again", &rules("far")).0;
    assert!([200, 201].contains(&wait_for("the logs", || Some(register()).filter(|&status| status != 503))));

    drop(admitted);
    wait_for("room for a connection", || newcomer(0));
    assert!(small.refusals("gateway_connections") >= FLOOD - FILES);
}

#[test]
fn connections_that_show_no_good_token_are_closed_at_a_deadline() {
    let small = SmallCluster::start();
    let (_, idle) = small.call(Some("tenant:acme"), "GET /v1/queries", "");
    let pipelined = "GET /openapi.json HTTP/1.1\r\n\r\n".repeat(1000);
    let forged = "GET /v1/queries HTTP/1.1\r\nAuthorization: Bearer a.b.c\r\n\r\n";
    let connect_without_token = |says: &str| {
        let mut socket = connect(small.0.port);
        drop(socket.write_all(says.as_bytes()));
        socket
    };
    let says = ["", "GET /v1/que", "GET /readyz HTTP/1.1\r\n\r\n", forged, &pipelined];
    let unauthenticated = Vec::from_iter(says.into_iter().cycle().take(FLOOD).map(connect_without_token));
    // Until the first are closed, the gateway is full.
    for mut socket in &unauthenticated[..4] {
        socket.read_to_end(&mut Vec::new()).unwrap();
    }
    wait_for("all to be closed", || {
        (small.refusals("token_deadline") + small.refusals("gateway_connections") >= FLOOD).then_some(())
    });
    small.serves_newcomers();
    assert!(is_open(&idle));
}

#[test]
fn a_subject_at_its_quota_of_connections_harms_only_itself() {
    const QUOTA: usize = 100;
    let small =
        SmallCluster::with_quotas(&format!("[quotas.mal]\nconnections = {QUOTA}\n[quotas.acme]\nstreams = {QUOTA}"));
    let (streams, _) = small.open_streams_until_refused("tenant:acme");
    let mut slow_write = small.send(Some("source:cloud"), "POST /v1/sources/cloud/transactions", 2);
    let list = |socket: &TcpStream| small.call_on(socket, "tenant:mal", "GET /v1/queries", "");
    let mut kept =
        Vec::from_iter((0..QUOTA).map(|_| connect(small.0.port)).inspect(|socket| assert_eq!(list(socket).0, 200)));
    for mut socket in &kept[1..] {
        let half_sent = small.head(Some("tenant:mal"), "POST /v1/acks", 100) + "{";
        socket.write_all(half_sent.as_bytes()).unwrap();
    }
    for _ in 0..FLOOD {
        let mut socket = connect(small.0.port);
        let (status, problem) = list(&socket);
        assert_eq!((status, limit(&problem), socket.read(&mut [0]).unwrap()), (429, json!("connections"), 0));
    }
    small.serves_newcomers();
    slow_write.write_all(b"{}").unwrap();
    assert_eq!((status(&slow_write, "the slow write"), list(&kept[0]).0), (200, 200));
    assert!(kept.iter().chain(&streams).all(is_open));
    assert_eq!(small.refusals("connections"), FLOOD);

    kept.pop();
    wait_for("room for a connection", || (list(&connect(small.0.port)).0 == 200).then_some(()));
}

#[test]
fn a_connection_that_a_proxy_shares_counts_against_its_latest_subject() {
    let small = SmallCluster::with_quotas("[quotas.mal]\nconnections = 1");
    let list = |socket: &TcpStream, subject| small.call_on(socket, subject, "GET /v1/queries", "").0;
    let [shared, refused, admitted] = [(); 3].map(|()| connect(small.0.port));
    assert_eq!(
        [list(&shared, "tenant:acme"), list(&shared, "tenant:mal"), list(&refused, "tenant:mal")],
        [200, 200, 429]
    );
    assert_eq!([list(&shared, "tenant:acme"), list(&admitted, "tenant:mal")], [200, 200]);
}

#[test]
fn streams_leave_room_for_other_tenants_and_for_other_requests() {
    let small = SmallCluster::with_quotas("[quotas.mal]\nstreams = 270");
    let (most, refusal) = small.open_streams_until_refused("tenant:mal");
    assert_eq!((most.len(), refusal), (270, (429, json!("streams"))));
    assert_eq!(small.call(Some("tenant:mal"), "GET /v1/queries/far/answer", "").0, 200);
    let (some, refusal) = small.open_streams_until_refused("tenant:acme");
    assert!(some.len() > 10 && refusal == (503, json!("gateway_streams")), "{refusal:?} after {} streams", some.len());
    small.serves_newcomers();
    assert!(most.iter().chain(&some).all(is_open));

    drop(most);
    for tenant in ["tenant:acme", "tenant:mal"] {
        wait_for("room for a stream", || (small.call(Some(tenant), WATCH, "").0 == 200).then_some(()));
    }
}

#[test]
fn unauthenticated_connections_leave_a_node_files_for_its_peers() {
    let SmallCluster(cluster) = &SmallCluster::start();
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
    let small = SmallCluster::start();
    let changes = json!({"delete": {"edge": [["x\u{1}".repeat(8 << 20), 1, 2]]}});
    let writer = small.0.client("source:cloud", &["gateway-1"]);
    writer.write("cloud", serde_json::from_value(changes.clone()).unwrap()).unwrap();
    let log = small.read_beside_stopped_readers("source:cloud", &["/v1/sources/cloud/transactions"]);
    assert!(log["delete"] == changes["delete"]);
}

#[test]
fn readers_that_stop_within_a_long_row_hold_little_and_keep_nobody_out() {
    let small = SmallCluster::start();
    let columns = Vec::from_iter((0..32).map(|column| format!("c{column}: symbol"))).join(", ");
    let long = format!(
        ".decl text(t: symbol) text(\"x\\t\"). text(cat(t, t)) :- text(t), strlen(t) < 1048576.
         .decl answer({columns}) .output answer answer({}) :- text(t), strlen(t) = 1048576.",
        ["t"; 32].join(", ")
    );
    small.0.client("tenant:mal", &["gateway-0"]).add_query("long", &long).unwrap();
    let answer =
        small.read_beside_stopped_readers("tenant:mal", &["/v1/queries/long/answer", "/v1/watch?queries=long"]);
    assert!(answer["rows"] == json!([vec!["x\t".repeat(1 << 19); 32]]));
}
