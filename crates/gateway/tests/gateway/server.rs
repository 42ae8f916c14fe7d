//! A cluster with real sockets and files, a thread for each node, and a client that holds every response to the
//! OpenAPI document.

use std::{
    io::{BufRead, BufReader},
    net::TcpListener,
    path::Path,
    sync::{Arc, LazyLock},
    thread,
    time::{Duration, Instant, SystemTime},
};

use cutwater_api::mint;
use cutwater_examiner::Examiner;
use cutwater_gateway::{Options, Tls, serve};
use cutwater_log::{LogServer, Settings};
use cutwater_query::QueryEvaluator;
use cutwater_runtime::{
    Fatal, NodeId, Secrets,
    process::{Config, Process, SocketFolder},
};
use cutwater_topology::{Catalog, Layout, Network, NodeKind};
use reqwest::blocking::{Client, RequestBuilder, Response};
use serde_json::{Value, json};

use crate::{SECRET, plan};

const TIMEOUT: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(3600);

/// The tests share one cluster, each as a tenant of its own. It speaks TLS, and ends with the process.
pub static CLUSTER: LazyLock<Cluster> = LazyLock::new(Cluster::start);
pub static DOCUMENT: LazyLock<Value> =
    LazyLock::new(|| CLUSTER.request(None, "GET /openapi.json").send().unwrap().json().unwrap());

pub struct Cluster {
    pub port: u16,
    client: Client,
}

impl Cluster {
    fn start() -> Cluster {
        let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap().keep();
        let certified = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        let tls = Tls { certificate: dir.join("certificate.pem"), key: dir.join("key.pem") };
        std::fs::write(&tls.certificate, certified.cert.pem()).unwrap();
        std::fs::write(&tls.key, certified.signing_key.serialize_pem()).unwrap();
        let (network, mut layout) = plan();
        let free: Vec<_> = layout.nodes.values().map(|_| TcpListener::bind("127.0.0.1:0").unwrap()).collect();
        layout.nodes.values_mut().zip(free).for_each(|(node, free)| node.port = free.local_addr().unwrap().port());
        std::mem::forget(SocketFolder::make(dir.join("sockets"), layout.nodes.values().map(|node| node.port)).unwrap());
        let layout = Arc::new(layout);
        for me in layout.nodes.keys().copied() {
            let (network, layout, dir, tls) = (network.clone(), layout.clone(), dir.clone(), tls.clone());
            thread::spawn(move || panic!("{me:?} stopped: {:?}", run(network, layout, me, &dir, tls)));
        }
        let root = reqwest::Certificate::from_der(certified.cert.der()).unwrap();
        let client = Client::builder().no_proxy().tls_certs_only([root]).timeout(TIMEOUT).build().unwrap();
        let cluster =
            Cluster { port: layout.nodes.values().find(|node| node.kind == NodeKind::Gateway).unwrap().port, client };
        eventually(|| cluster.request(None, "GET /readyz").send().is_ok_and(|response| response.status() == 200));
        cluster
    }

    /// A request such as `GET /readyz`, with a token.
    pub fn request(&self, token: Option<&str>, line: &str) -> RequestBuilder {
        let (method, target) = line.split_once(' ').unwrap();
        let request = self.client.request(method.parse().unwrap(), format!("https://127.0.0.1:{}{target}", self.port));
        token.into_iter().fold(request, RequestBuilder::bearer_auth)
    }
}

fn run(network: Arc<Network>, layout: Arc<Layout>, me: NodeId, dir: &Path, tls: Tls) -> Result<Fatal, Fatal> {
    let node = layout.node(me).clone();
    let mut process = Process::new(Config {
        me,
        addresses: layout.addresses(),
        listen: node.kind != NodeKind::Gateway,
        secrets: Secrets::only(SECRET),
        fingerprint: [0; 32],
        build: Default::default(),
        format: 0,
        dir: dir.join(&node.name),
        sockets: dir.join("sockets"),
    })?;
    match node.kind {
        NodeKind::Log { .. } => LogServer::new(&mut process, Catalog::first(network, layout), me, Settings::default())
            .map(|mut role| process.run(&mut role)),
        NodeKind::Query { .. } => QueryEvaluator::new(&mut process, Catalog::first(network, layout), me)
            .map(|mut role| process.run(&mut role)),
        NodeKind::Relay { .. } => unreachable!("the network is too small"),
        NodeKind::Examiner => {
            let mut role = Examiner::new(&mut process, Catalog::first(network, layout), me);
            Ok(process.run(&mut role))
        }
        _ => serve(
            &mut process,
            Catalog::first(network, layout),
            me,
            &Options {
                retention: Duration::from_secs(600),
                secrets: Secrets::only(SECRET),
                tls: Some(tls),
                identity_providers: Vec::new(),
                audit_file: None,
                beat: Duration::from_millis(4),
                witness: std::sync::Arc::new(NoWitness),
                dir: dir.join(&node.name),
            },
        )
        .map(|mut role| process.run(&mut role)),
    }
}

pub fn eventually(mut condition: impl FnMut() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < TIMEOUT, "the condition never held");
        thread::sleep(Duration::from_millis(20));
    }
}

pub fn token(subject: &str, life: Duration) -> String {
    mint(SECRET, &subject.parse().unwrap(), SystemTime::now() + life).unwrap()
}

/// Sends a request as a subject, or without a token if that is empty. Like any client, it repeats it after a 503.
pub fn send(subject: &str, line: &str, body: impl ToString) -> Response {
    let token = (!subject.is_empty()).then(|| token(subject, HOUR));
    let mut answered = None;
    eventually(|| {
        answered.insert(CLUSTER.request(token.as_deref(), line).body(body.to_string()).send().unwrap()).status() != 503
    });
    answered.unwrap()
}

/// The status and the body, which must be as the document says. NDJSON comes as an array, and other text as a string.
pub fn call(subject: &str, line: &str, body: impl ToString) -> (u16, Value) {
    let response = send(subject, line, body);
    let (status, schema) = (response.status().as_u16(), documented(line, &response));
    let (kind, text) = (media_type(&response), response.text().unwrap());
    let body = match kind.as_deref() {
        None => Value::Null,
        Some("application/x-ndjson") => text.lines().map(|line| conforming(line, &schema)).collect(),
        Some(kind) if kind.ends_with("json") => conforming(&text, &schema),
        Some(_) => text.into(),
    };
    (status, body)
}

fn media_type(response: &Response) -> Option<String> {
    Some(response.headers().get("content-type")?.to_str().unwrap().split(';').next()?.to_owned())
}

/// The schema that the document gives a response.
fn documented(line: &str, response: &Response) -> Value {
    let kind = media_type(response);
    if !response.status().is_success() {
        assert_eq!(kind.as_deref(), Some("application/problem+json"), "{line}");
        return json!({"$ref": "#/components/schemas/Problem"});
    }
    let (method, path) = (line.split(' ').next().unwrap().to_lowercase(), response.url().path());
    let fits = |template: &str| {
        template.split('/').count() == path.split('/').count()
            && template.split('/').zip(path.split('/')).all(|(part, own)| part == own || part.starts_with('{'))
    };
    let (_, item) = DOCUMENT["paths"].as_object().unwrap().iter().find(|(template, _)| fits(template)).unwrap();
    let described = &item[method]["responses"][response.status().as_str()];
    let schema = kind.map_or(described, |kind| &described["content"][kind]["schema"]);
    assert!(schema.is_object(), "the response to {line} is not in the document");
    schema.clone()
}

fn conforming(text: &str, schema: &Value) -> Value {
    let (value, whole) =
        (serde_json::from_str(text).unwrap(), json!({"allOf": [schema], "components": DOCUMENT["components"]}));
    jsonschema::validate(&whole, &value).unwrap();
    value
}

/// A stream of server-sent events.
pub struct Events {
    schema: Value,
    lines: std::io::Lines<BufReader<Response>>,
    /// The id of the last event, and the longest line so far.
    pub id: String,
    pub longest_line: usize,
}

impl Events {
    pub fn new(response: Response) -> Events {
        assert_eq!(response.status(), 200);
        let schema = documented("GET /v1/watch", &response);
        Events { schema, lines: BufReader::new(response).lines(), id: String::new(), longest_line: 0 }
    }
}

impl Iterator for Events {
    /// The kind and the data of an event other than progress.
    type Item = (String, Value);

    fn next(&mut self) -> Option<(String, Value)> {
        let (mut kind, mut data) = (String::new(), String::new());
        loop {
            let line = self.lines.next()?.unwrap();
            self.longest_line = self.longest_line.max(line.len());
            match line.split_once(": ") {
                Some(("event", value)) => (kind, data) = (value.into(), String::new()),
                Some(("id", value)) => self.id = value.into(),
                Some(("data", value)) => data = data + value + "\n",
                Some((comment, _)) => assert_eq!(comment, ""),
                None if kind == "progress" => assert_eq!(conforming(&data, &self.schema)["changes"], json!({})),
                None if kind == "error" => {
                    return Some((kind, conforming(&data, &json!({"$ref": "#/components/schemas/Refusal"}))));
                }
                None => return Some((kind, conforming(&data, &self.schema))),
            }
        }
    }
}

struct NoWitness;

impl cutwater_gateway::Witness for NoWitness {
    fn note(&self, _: cutwater_protocol::Seen) -> u64 {
        1
    }

    fn synced(&self) -> u64 {
        1
    }

    fn set_hurried(&self, _: bool) {}
}
