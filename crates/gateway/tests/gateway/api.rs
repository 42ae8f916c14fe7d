//! The HTTP interface, over TLS. Every response is also checked against the OpenAPI document.

use std::{
    io::{Read, Write},
    net::TcpStream,
    ops::Range,
    sync::LazyLock,
    time::{Duration, Instant},
};

use cutwater_gateway::Tls;
use serde_json::{Value, json};

use crate::{
    ITEMS,
    server::{CLUSTER, DOCUMENT, Events, call, eventually, send, token},
};

const WRITE: &str = "POST /v1/sources/north/transactions";

fn items(tenant: &str, numbers: Range<i64>) -> Value {
    json!({"item": numbers.map(|number| json!([tenant, number])).collect::<Value>()})
}

fn write(transaction: Value) -> u64 {
    call("source:north", WRITE, transaction).1["position"].as_u64().unwrap()
}

fn refusal(subject: &str, line: &str, body: &str) -> String {
    let (status, problem) = call(subject, line, body);
    format!("{status} {}", problem["code"].as_str().unwrap_or_default())
}

/// The numbers in some rows of one column, in order.
fn numbers(rows: &Value) -> Vec<i64> {
    let mut numbers: Vec<_> = rows.as_array().unwrap().iter().map(|row| row[0].as_i64().unwrap()).collect();
    numbers.sort_unstable();
    numbers
}

#[test]
fn a_consecutive_write_may_not_skip_a_seq() {
    let status = |seq: u64| call("source:north", WRITE, json!({"producer": "cas", "seq": seq, "consecutive": true})).0;
    assert_eq!([2, 1, 1, 3, 2, 1].map(status), [409, 200, 200, 409, 200, 409]);
    assert_eq!(refusal("source:north", WRITE, r#"{"consecutive": true}"#), "400 bad_body");
}

#[test]
fn the_operator_lists_the_cuts_that_answers_name() {
    call("tenant:cuts", "PUT /v1/queries/q", ITEMS);
    let position = write(json!({"insert": items("cuts", 0..1)}));
    let (_, answer) = call("tenant:cuts", &format!("GET /v1/queries/q/answer?at_least=north:{position}"), "");
    let after = |cut: u64| call("operator", &format!("GET /v1/cuts?after={cut}"), "").1;
    let fields = |cut: &Value| json!([cut["cut"], cut["time"], cut["positions"]["north"]]);
    assert_eq!(fields(&after(answer["cut"].as_u64().unwrap() - 1)[0]), fields(&answer));
    assert_eq!(after(u64::MAX), json!([]));
    assert_eq!(call("tenant:cuts", "GET /v1/cuts", "").0, 403);
}

#[test]
fn only_the_operator_reads_as_a_tenant_and_it_changes_nothing_so() {
    call("tenant:seen", "PUT /v1/queries/seen", ITEMS);
    write(json!({"insert": items("unseen", 7..8)}));
    write(json!({"insert": items("seen", 0..2)}));
    let ask = json!({"rules": ITEMS}).to_string();
    let rows = [("GET /v1/queries/seen/answer", ""), ("POST /v1/queries/seen/read", "{}"), ("POST /v1/ask", &*ask)];
    for (line, body) in rows {
        assert_eq!(numbers(&call("operator", &format!("{line}?tenant=seen"), body).1["rows"]), [0, 1], "{line}");
    }
    let lists = ["GET /v1/queries", "GET /v1/queries/seen", "GET /v1/views", "GET /v1/subscriptions"];
    for line in lists {
        assert_eq!(call("operator", &format!("{line}?tenant=seen"), ""), call("tenant:seen", line, ""));
    }
    let mut events = Events::new(send("operator", "GET /v1/watch?queries=seen&tenant=seen", ""));
    assert_eq!(numbers(&events.next().unwrap().1["changes"]["seen"]["insert"]), [0, 1]);

    for (line, body) in rows.into_iter().chain(lists.map(|line| (line, ""))).chain([("GET /v1/watch", "")]) {
        assert_eq!(refusal("tenant:unseen", &format!("{line}?tenant=seen"), body), "403 forbidden", "{line}");
        // The operator's own queries are those of the tenant without a name.
        assert_eq!(refusal("tenant:unseen", &format!("{line}?tenant="), body), "400 bad_request", "{line}");
    }
    for line in ["PUT /v1/queries/seen", "DELETE /v1/queries/seen", "POST /v1/acks", "GET /v1/subscriptions/s/events"] {
        assert_eq!(refusal("operator", &format!("{line}?tenant=seen"), ""), "400 bad_request", "{line}");
    }
}

#[test]
fn one_query_is_described_whatever_names_are_beside_it() {
    let rules = |name: &str| {
        format!(".type Port <: number .param p: Port .decl q(s: symbol) .output q q(\"{name}\") :- p > 0.")
    };
    let names = ["-", "a", "a-", "azz", "b", "b-"];
    for name in names {
        assert_eq!(call("tenant:described", &format!("PUT /v1/queries/{name}"), &*rules(name)).0, 201);
    }
    let (columns, parameters) = (json!([{"name": "s", "type": "symbol"}]), json!([{"name": "p", "type": "number"}]));
    for name in names {
        let expected = json!({"name": name, "text": rules(name), "columns": columns, "parameters": parameters});
        assert_eq!(call("tenant:described", &format!("GET /v1/queries/{name}"), ""), (200, expected));
    }
    for name in ["az", "c"] {
        assert_eq!(refusal("tenant:described", &format!("GET /v1/queries/{name}"), ""), "404 unknown_query");
    }
}

#[test]
fn a_query_is_registered_read_watched_acknowledged_and_deleted() {
    let ann = |line: &str, body: &str| call("tenant:ann", line, body);
    assert_eq!([ann("PUT /v1/queries/q", ITEMS).0, ann("PUT /v1/queries/q", ITEMS).0], [201, 200]);
    assert_eq!(ann("GET /v1/queries", "").1, json!([{"name": "q", "text": ITEMS}]));
    let position = write(json!({"insert": items("ann", 0..2)}));
    let (_, answer) = ann(&format!("GET /v1/queries/q/answer?at_least=north:{position}"), "");
    assert_eq!((numbers(&answer["rows"]), answer["positions"].get("south")), (vec![0, 1], None));

    assert_eq!(refusal("tenant:ann", "GET /v1/watch?queries=q&after=acked", ""), "409 not_acked");
    assert_eq!(ann("POST /v1/acks", &json!({"queries": ["q"], "cursor": answer["cursor"]}).to_string()).0, 204);
    write(json!({"delete": items("ann", 0..1)}));
    let mut events = Events::new(send("tenant:ann", "GET /v1/watch?queries=q&after=acked&progress_ms=10", ""));
    assert_eq!(events.next().unwrap().1["changes"], json!({"q": {"insert": [], "delete": [[0]]}}));

    // As a browser reconnects: with the old address, and the last id.
    write(json!({"insert": items("ann", 2..3)}));
    let again =
        CLUSTER.request(Some(&token("tenant:ann", Duration::from_secs(600))), "GET /v1/watch?queries=q&after=acked");
    let mut events = Events::new(again.header("Last-Event-ID", events.id).send().unwrap());
    assert_eq!(events.next().unwrap().1["changes"], json!({"q": {"insert": [[2]], "delete": []}}));

    assert_eq!(ann("DELETE /v1/queries/q", "").0, 204);
    assert_eq!(events.map(|(_, data)| data["code"].clone()).collect::<Vec<_>>(), ["query_deleted"]);
}

#[test]
fn a_batch_is_written_once_and_read_back_as_transactions_and_its_producer_is_remembered() {
    const PRODUCER: &str = "GET /v1/sources/north/producers/feed%2F1";
    let post = |batch: &Value| call("source:north", "POST /v1/sources/north/batches", batch);
    assert_eq!(refusal("source:north", PRODUCER, ""), "404 unknown_producer");
    let transactions = [json!({"insert": items("bat", 0..2)}), json!({}), json!({"delete": items("bat", 0..1)})];
    let batch = json!({"producer": "feed/1", "seq": 7, "checkpoint": "é", "transactions": transactions});
    let (_, written) = post(&batch);
    let (first, history) = (written["first"].as_u64().unwrap(), &written["history"]);
    assert_eq!(post(&batch), (200, json!({"first": first, "position": first + 2, "history": history})));
    assert_eq!(
        call("operator", PRODUCER, "").1,
        json!({"seq": 9, "position": first + 2, "history": history, "checkpoint": "é"})
    );
    assert_eq!(refusal("source:south", PRODUCER, ""), "403 forbidden");

    let (_, log) = call("source:north", &format!("GET /v1/sources/north/transactions?after={first}&limit=2"), "");
    let delete = items("bat", 0..1);
    let last = json!({"position": first + 2, "producer": "feed/1", "seq": 9, "checkpoint": "é", "delete": delete});
    assert_eq!(log, json!([{"position": first + 1, "producer": "feed/1", "seq": 8}, last]));
    assert_eq!(call("tenant:bat", "PUT /v1/queries/q", ITEMS).0, 201);
    let (_, answer) = call("tenant:bat", &format!("GET /v1/queries/q/answer?at_least=north:{first}"), "");
    assert_eq!(numbers(&answer["rows"]), [1]);
}

#[test]
fn a_large_event_of_several_queries_is_one_document_in_short_lines() {
    let odd = ITEMS.replace("items(_, n)", "items(_, n), n % 2 = 1");
    let low = ITEMS.replace("items(_, n)", "items(_, n), n < 10");
    for (name, text) in [("all", ITEMS), ("low", &low), ("odd", &odd)] {
        assert_eq!(call("tenant:big", &format!("PUT /v1/queries/{name}"), text).0, 201);
    }
    let position = write(json!({"insert": items("big", 0..30_000)}));
    let line = format!("GET /v1/watch?queries=odd,low,all,low&at_least=north:{position}");
    let mut events = Events::new(send("tenant:big", &line, ""));
    assert_eq!(numbers(&events.next().unwrap().1["changes"]["low"]["insert"]), Vec::from_iter(0..10));

    let position = write(json!({"delete": items("big", 0..30_000), "insert": items("big", 30_000..60_000)}));
    let (kind, Value::Object(event)) = events.next().unwrap() else { panic!("no object") };
    let changed = |query: &str, list: &str| numbers(&event["changes"][query][list]);
    assert_eq!(kind, "diff");
    assert!(
        changed("all", "insert").into_iter().eq(30_000..60_000) && changed("all", "delete").into_iter().eq(0..30_000)
    );
    assert_eq!([changed("low", "insert").len(), changed("low", "delete").len()], [0, 10]);
    assert_eq!([changed("odd", "insert").len(), changed("odd", "delete").len()], [15_000, 15_000]);
    assert!(events.longest_line < 20_000);
    let (_, answer) = call("tenant:big", &format!("GET /v1/queries/all/answer?at_least=north:{position}"), "");
    assert!(numbers(&answer["rows"]).into_iter().eq(30_000..60_000));
}

#[test]
fn long_rows_of_any_characters_come_whole_in_diffs_snapshots_and_answers() {
    let text = r#".decl text(t: symbol) text("é\t\"🌊a"). text(cat(t, t)) :- text(t), strlen(t) < 300000.
        .decl answer(a: symbol, n: number, b: symbol) .output answer answer(t, n, t) :- text(t), items(_, n)."#;
    assert_eq!(call("tenant:tall", "PUT /v1/queries/q", text).0, 201);
    let is_whole = |rows: &Value| {
        let mut rows = rows.as_array().unwrap().clone();
        rows.sort_by_key(|row| row[0].as_str().unwrap().len());
        rows.into_iter().eq((0..=16).map(|power| "é\t\"🌊a".repeat(1 << power)).map(|text| json!([text, -7, text])))
    };
    let watch = || Events::new(send("tenant:tall", "GET /v1/watch?queries=q", ""));
    let mut events = watch();
    assert_eq!(events.next().unwrap().0, "snapshot");
    write(json!({"insert": items("tall", -7..-6)}));
    assert!(is_whole(&events.next().unwrap().1["changes"]["q"]["insert"]));
    assert!(is_whole(&watch().next().unwrap().1["changes"]["q"]["insert"]));
    assert!(is_whole(&call("tenant:tall", "GET /v1/queries/q/answer", "").1["rows"]));
    write(json!({"delete": items("tall", -7..-6)}));
    assert!(is_whole(&events.next().unwrap().1["changes"]["q"]["delete"]));
}

#[test]
fn a_log_and_a_listing_that_take_many_pages_come_whole() {
    let padded = |seq: u64| json!({"producer": "p", "seq": seq, "insert": {"item": [["x".repeat(50_000), 1]]}});
    let text = format!("{ITEMS}\n// {}", "x\"€".repeat(10_000));
    for seq in 1..=20 {
        assert_eq!(call("source:south", "POST /v1/sources/south/transactions", padded(seq)).1["position"], seq);
        assert_eq!(call("tenant:wordy", &format!("PUT /v1/queries/q{seq}"), &text).0, 201);
    }
    let (_, log) = call("operator", "GET /v1/sources/south/transactions?after=2&limit=17", "");
    let positions = log.as_array().unwrap().iter().map(|line| (line["position"].as_u64(), line["seq"].as_u64()));
    assert!(positions.eq((3..20).map(|seq| (Some(seq), Some(seq)))));
    let (_, listing) = call("tenant:wordy", "GET /v1/queries", "");
    assert!(listing.as_array().unwrap().iter().map(|query| &query["text"]).eq([&json!(text); 20]));
    assert_eq!(call("tenant:terse", "GET /v1/queries", "").1, json!([]));
    assert_eq!(call("source:south", "POST /v1/sources/south/transactions", padded(1)).1["code"], "seq_conflict");
}

#[test]
fn a_tenants_requests_are_paced_by_their_size_too() {
    const BYTES: usize = 4_000_000;
    /// A gateway lets in half a megabyte at once, and then two megabytes a second.
    const AT_THE_SOONEST: Duration = Duration::from_millis(1400);
    LazyLock::force(&CLUSTER);
    let long_body = ("POST /v1/acks".to_owned(), "x".repeat(250_000));
    let long_target = (format!("GET /v1/views?{}", "x".repeat(60_000)), String::new());
    for (subject, (line, body)) in [("tenant:bulky", long_body), ("tenant:windy", long_target)] {
        let (began, requests) = (Instant::now(), BYTES.div_ceil(line.len() + body.len()));
        for _ in 0..requests {
            let answer = send(subject, &line, &body).text().unwrap();
            assert!(!answer.contains("too_many_requests"), "{answer}");
        }
        assert!(began.elapsed() >= AT_THE_SOONEST, "{subject} was let in within {:?}", began.elapsed());
    }
}

#[test]
fn every_bad_request_gets_its_problem() {
    assert_eq!(call("tenant:odd", "PUT /v1/queries/q", ITEMS).0, 201);
    let (other, secret) = (format!("{ITEMS} "), ITEMS.replace("items", "secrets"));
    for (subject, line, body, expected) in [
        ("", "GET /v1/queries", "", "401 bad_token"),
        ("tenant:north", WRITE, "{}", "403 forbidden"),
        ("operator", WRITE, "{}", "403 forbidden"),
        ("source:south", "GET /v1/sources/north/transactions", "", "403 forbidden"),
        ("source:north", "GET /v1/queries", "", "403 forbidden"),
        ("tenant:odd", "GET /metrics", "", "403 forbidden"),
        ("source:east", "POST /v1/sources/east/transactions", "{}", "404 unknown_source"),
        ("source:north", WRITE, "{", "400 bad_body"),
        ("operator", "GET /v1/sources/north/transactions?after=-1", "", "400 bad_request"),
        ("operator", "GET /v1/nothing", "", "404 unknown_path"),
        ("operator", "PATCH /v1/queries", "", "405 wrong_method"),
        ("tenant:odd", "PUT /v1/queries/a%20b", ITEMS, "400 bad_request"),
        ("tenant:odd", "PUT /v1/queries/%ff", ITEMS, "400 bad_request"),
        ("tenant:odd", "PUT /v1/queries/q", &other, "409 query_conflict"),
        ("tenant:odd", "PUT /v1/queries/pry", &secret, "400 bad_query"),
        ("tenant:other", "GET /v1/queries/q/answer", "", "404 unknown_query"),
        ("tenant:odd", "GET /v1/watch", "", "400 bad_request"),
        ("tenant:odd", "GET /v1/watch?queries=q&progress_ms=9", "", "400 bad_request"),
        ("tenant:odd", "GET /v1/watch?queries=q&at_least=east:1", "", "400 bad_request"),
        ("tenant:odd", "GET /v1/watch?queries=q&after=1", "", "400 bad_cursor"),
        ("tenant:odd", "GET /v1/watch?queries=q&after=1-0123456789abcdef", "", "410 cursor_gone"),
        ("tenant:odd", "POST /v1/acks", r#"{"queries": [], "cursor": ""}"#, "400 bad_request"),
    ] {
        assert_eq!(refusal(subject, line, body), expected, "{line} as {subject}");
    }
    let (_, problem) = call("tenant:odd", "PUT /v1/queries/typo", ITEMS.replace("items", "item"));
    assert_eq!([&problem["line"], &problem["column"], &problem["errors"][0]["line"]], [3, 14, 3]);
}

#[test]
fn every_operation_refuses_a_parameter_that_it_does_not_have_and_a_repeated_one() {
    for (path, item) in DOCUMENT["paths"].as_object().unwrap() {
        let subject = if path.starts_with("/v1/sources") { "source:north" } else { "operator" };
        let path =
            path.replace("{source}", "north").replace("relations/{relation}", "relations/item").replace(['{', '}'], "");
        for (method, operation) in item.as_object().unwrap() {
            let refused_for = |parameters: &str, reason: &str| {
                let line = format!("{} {path}?{parameters}", method.to_uppercase());
                let (status, problem) = call(subject, &line, "{}");
                assert!(status == 400 && problem["detail"].as_str().unwrap().contains(reason), "{line}: {problem}");
            };
            refused_for("dry_run=true", r#"no parameter "dry_run""#);
            let parameters = operation["parameters"].as_array().into_iter().flatten();
            for single in parameters.filter(|it| it["in"] == "query" && it["schema"]["type"] != "array") {
                refused_for(&format!("{0}=1&{0}=1", single["name"].as_str().unwrap()), "more than once");
            }
        }
    }
}

#[test]
fn a_write_with_an_unknown_parameter_writes_nothing_and_one_that_was_redirected_is_taken() {
    let post =
        |parameters| call("source:north", &format!("{WRITE}?{parameters}"), r#"{"producer": "dry", "seq": 1}"#).0;
    assert_eq!(post("dry_run=true"), 400);
    assert_eq!(refusal("source:north", "GET /v1/sources/north/producers/dry", ""), "404 unknown_producer");
    assert_eq!(post("tried=1"), 200);
}

#[test]
fn a_list_that_is_given_twice_has_the_items_of_both() {
    assert_eq!(["a", "b"].map(|name| call("tenant:twice", &format!("PUT /v1/queries/{name}"), ITEMS).0), [201, 201]);
    let position = write(json!({"insert": items("twice", 0..1)}));
    let line = format!("GET /v1/watch?queries=a&at_least=north:{position}&queries=b&at_least=north:0");
    let (_, snapshot) = Events::new(send("tenant:twice", &line, "")).next().unwrap();
    assert_eq!(["a", "b"].map(|name| numbers(&snapshot["changes"][name]["insert"])), [[0], [0]]);
}

#[test]
fn a_page_of_any_origin_may_send_a_token_and_read_a_refusal_but_not_use_cookies() {
    let send = |line| CLUSTER.request(None, line).header("Origin", "https://example.com").send().unwrap();
    let preflight = send("OPTIONS /v1/queries/q");
    assert!(preflight.status().is_success());
    assert_eq!(preflight.headers()["access-control-allow-headers"], "authorization,content-type,last-event-id");
    for response in [preflight, send("GET /v1/queries"), send("GET /v1/nothing"), send("PATCH /v1/queries")] {
        assert_eq!(response.headers()["access-control-allow-origin"], "*");
        assert!(!response.headers().contains_key("access-control-allow-credentials"));
    }
}

#[test]
fn a_body_beyond_its_limit_is_refused_in_words_that_its_sender_gets_to_read() {
    assert_eq!(refusal("tenant:long", "PUT /v1/queries/q", &" ".repeat(32 << 20)), "413 body_too_large");
    assert_eq!(refusal("source:north", WRITE, &" ".repeat(65 << 20)), "413 body_too_large");
}

#[test]
fn a_stream_ends_when_its_token_expires() {
    assert_eq!(call("tenant:brief", "PUT /v1/queries/q", ITEMS).0, 201);
    eventually(|| {
        let brief = token("tenant:brief", Duration::from_secs(2));
        let response = CLUSTER.request(Some(&brief), "GET /v1/watch?queries=q").send().unwrap();
        // On a slow machine it may have expired already.
        response.status() == 200 && Events::new(response).last().unwrap().1["code"] == "token_expired"
    });
}

#[test]
fn the_operator_sees_every_node_and_view_and_a_tenant_the_views_that_it_may_use() {
    let names = |list: &Value| list.as_array().unwrap().iter().map(|item| item["name"].clone()).collect::<Vec<_>>();
    assert_eq!(names(&call("tenant:ann", "GET /v1/views", "").1), ["items"]);
    eventually(|| {
        let (_, status) = call("operator", "GET /v1/status", "");
        assert_eq!(names(&status["views"]), ["items", "secrets"]);
        status["nodes"].as_array().unwrap().iter().all(|node| node["health"] == "healthy")
    });
    let (_, Value::String(metrics)) = call("operator", "GET /metrics", "") else { panic!("no text") };
    for series in [
        r#"cutwater_node_lag_seconds{node="log-0",role="log"} "#,
        r#"cutwater_http_request_duration_seconds_count{code="200",method="GET",route="/v1/status"} "#,
    ] {
        assert!(metrics.contains(series), "no {series} in {metrics}");
    }
}

#[test]
fn a_monitor_reads_the_status_and_the_metrics_and_nothing_else() {
    for (template, item) in DOCUMENT["paths"].as_object().unwrap() {
        let path = template.replace("{source}", "north").replace(['{', '}'], "");
        for method in item.as_object().unwrap().keys() {
            let is_allowed = ["/metrics", "/v1/status", "/readyz", "/openapi.json"].contains(&path.as_str());
            let line = format!("{} {path}", method.to_uppercase());
            assert_eq!(call("monitor", &line, "").0, if is_allowed { 200 } else { 403 }, "{line}");
        }
    }
}

#[test]
fn the_document_names_every_request_of_the_interface() {
    let operations = DOCUMENT["paths"].as_object().unwrap().values().map(|item| item.as_object().unwrap().len());
    assert_eq!(operations.sum::<usize>(), 52);
    assert_eq!(call("", "GET /readyz", ""), (200, "ready\n".into()));
}

#[test]
fn a_gateway_with_tls_serves_no_plain_http_and_says_which_file_it_cannot_use() {
    let (mut plain, mut heard) = (TcpStream::connect(("127.0.0.1", CLUSTER.port)).unwrap(), Vec::new());
    plain.write_all(b"GET /readyz HTTP/1.1\r\n\r\n").unwrap();
    drop(plain.read_to_end(&mut heard));
    assert!(!heard.starts_with(b"HTTP"));
    let missing = Tls { certificate: "missing.pem".into(), key: "key.pem".into() };
    assert!(missing.check().unwrap_err().to_string().contains("missing.pem"));
}

/// Makes a request with a token that is about to expire. It is held up by something that `release` ends after that.
fn outlive_token(subject: &str, line: &str, release: impl FnOnce() + Send) -> reqwest::blocking::Response {
    let token = token(subject, Duration::from_secs(3));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            eventually(|| CLUSTER.request(Some(&token), "GET /v1/gateways").send().unwrap().status() == 401);
            release();
        });
        CLUSTER.request(Some(&token), line).send().unwrap()
    })
}

#[test]
fn an_answer_that_is_reached_after_its_token_has_expired_is_not_served() {
    assert_eq!(call("tenant:late", "PUT /v1/queries/q", ITEMS).0, 201);
    let write =
        || call("source:north", "POST /v1/sources/north/batches", json!({"transactions": vec![json!({}); 10_000]}));
    let next = write().1["position"].as_u64().unwrap() + 10_000;
    let line = format!("GET /v1/queries/q/answer?at_least=north:{next}");
    assert_eq!(outlive_token("tenant:late", &line, || drop(write())).status(), 401);
}

#[test]
fn a_log_that_is_read_slowly_gives_nothing_that_was_written_after_its_token_expired() {
    let filler = json!({"insert": items(&"x".repeat(500_000), 0..1)});
    let first = Vec::from_iter((0..40).map(|_| write(filler.clone())))[0];
    let line = format!("GET /v1/sources/north/transactions?after={first}&limit=1000000");
    let mut response = outlive_token("operator", &line, || _ = write(json!({"insert": items("afterwards", 0..1)})));
    let mut read = Vec::new();
    assert!(response.read_to_end(&mut read).is_err() || response.status() == 401);
    assert!(!String::from_utf8_lossy(&read).contains("afterwards"));
}

#[test]
fn a_producer_whose_name_is_empty_is_refused_and_a_future_rollout_is_unknown() {
    assert_eq!(refusal("source:north", WRITE, r#"{"producer": "", "seq": 1}"#), "400 bad_body");
    assert_eq!(refusal("operator", "GET /v1/rollouts/1000", ""), "404 unknown_revision");
}

#[test]
fn the_texts_of_a_tenants_queries_are_held_to_its_memory() {
    let text = format!("{ITEMS}//{}", "x".repeat(60_000));
    let put = |number: usize| call("tenant:verbose", &format!("PUT /v1/queries/q{number}"), &text);
    let fitting = (4 << 20) / text.len();
    assert!((0..fitting).all(|number| put(number).0 == 201));
    let (status, problem) = put(fitting);
    assert_eq!((status, &problem["limit"], put(0).0), (429, &json!("memory"), 200));
    assert_eq!([call("tenant:verbose", "DELETE /v1/queries/q0", "").0, put(fitting).0], [204, 201]);
}

#[test]
fn connections_that_have_read_long_requests_are_held_to_their_tenants_memory() {
    assert_eq!(call("tenant:heady", "PUT /v1/queries/q", ITEMS).0, 201);
    let token = token("tenant:heady", Duration::from_secs(600));
    let watch = |padding: usize| {
        CLUSTER.request(Some(&token), "GET /v1/watch?queries=q").header("Padding", "x".repeat(padding)).send().unwrap()
    };
    let open = Vec::from_iter((0..68).map(|_| watch(20_000)));
    assert!(open.iter().all(|response| response.status() == 200));
    assert_eq!([watch(20_000).status(), watch(1).status()], [429, 200]);
    assert_eq!(refusal("tenant:heady", "POST /v1/acks", &" ".repeat(20_000)), "429 too_many_connections");
}

#[test]
fn the_refusal_of_a_query_is_short_however_many_errors_it_has() {
    let rules = String::from_iter((0..100).map(|number| format!("answer(n) :- {}{number}(n). ", "x".repeat(200))));
    let (status, problem) = call("tenant:sloppy", "PUT /v1/queries/q", format!("{ITEMS} {rules}"));
    assert!(status == 400 && problem["errors"][1].is_object() && problem.to_string().len() < 20_000);
}
