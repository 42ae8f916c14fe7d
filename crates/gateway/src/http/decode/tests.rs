//! What is accepted comes back from the log as it was sent, and what is refused says why.

use cutwater_protocol::log::pages::{Page, PageToken};
use cutwater_topology::{Catalog, Definition, Layout};
use fastrand::Rng;

use super::*;
use crate::http::encode::{LogEncoder, any_split};

fn network() -> Network {
    let schema =
        [("s.dl", ".decl link(a: symbol, n: number)\n.decl flag()\n.decl at(n: number, k: symbol, a: symbol)")];
    let network = "sources.north.schema = 's.dl'\nsources.north.keys.at = ['k']\nsources.south.schema = 's.dl'";
    Network::check(&Definition::new(network, schema)).unwrap()
}

/// The body as the log would give it back, in pages that end anywhere; or the refusal's detail.
fn check(body: &str) -> String {
    let network = std::sync::Arc::new(network());
    let twice = match parse((&network, None), &network.sources[0], BodyKind::Transaction, body.as_bytes()) {
        Ok(Write { batch, .. }) => postcard::to_stdvec(&[&batch.transactions()[0]; 2]).unwrap(),
        Err(refusal) => return refusal.detail,
    };
    let read = |seed| {
        let (mut encoder, mut out) =
            (LogEncoder::new(Catalog::first(network.clone(), Layout::default()), SourceId(0), Position(6)), Vec::new());
        for bytes in any_split(&mut Rng::with_seed(seed), twice.clone().into()) {
            encoder.feed(Page { bytes, next: PageToken::after(Position(6)), cuts: Default::default() });
            let mut limit_bytes = out.len() + 1;
            while encoder.render(&mut out, limit_bytes).unwrap() {
                limit_bytes = out.len() + 1;
            }
        }
        String::from_utf8(out).unwrap()
    };
    let text = read(0);
    let line = text.lines().next().unwrap();
    assert_eq!(text, format!("{line}\n{}\n", line.replacen('7', "8", 1)));
    assert!((1..20).all(|seed| read(seed) == text));
    line.replace("{\"position\":7,", "{")
}

#[test]
fn long_rows_come_back_as_they_were_sent() {
    let rows = serde_json::json!([["a", 1], ["\u{1}é🌊".repeat(2000), 2], ["b", 3]]);
    let body = format!(r#"{{"delete":{{"link":{rows},"flag":[]}},"insert":{{"link":{rows}}}}}"#);
    assert_eq!(check(&body), body);
    assert_eq!(check("{}"), r#"{"position":7}"#);
}

#[test]
fn a_transaction_comes_back_as_it_was_sent() {
    let body = concat!(
        r#"{"producer":"p\"","seq":18446744073709551615,"follows":{"south":7},"delete":{"link":[]},"#,
        r#""insert":{"link":[["é\n\\",-9223372036854775808],["",9223372036854775807]],"flag":[[]]}}"#
    );
    assert_eq!(check(body), body);
}

#[test]
fn what_a_feed_sends_comes_back_as_it_was_sent() {
    let long = "k".repeat(3000);
    let deletes =
        format!(r#""delete":{{"at":[[null,"k",null],[1,"",null],[null,"{long}",null],[null,"{long}","a"]]}}"#);
    let body = format!(r#"{{"producer":"p","seq":1,"continued":true,"clear":["flag","link"],{deletes}}}"#);
    assert_eq!(check(&body), body);
}

#[test]
fn a_retry_is_the_same_whatever_the_order_of_its_keys() {
    assert_eq!(
        check(r#"{"insert": {"flag": [[]], "link": [["\u0061", 1]]}, "delete": null, "seq": 1, "producer": "p"}"#),
        r#"{"producer":"p","seq":1,"insert":{"link":[["a",1]],"flag":[[]]}}"#
    );
}

#[test]
fn a_row_that_is_too_long_can_be_deleted_but_not_inserted() {
    let files = [("s.dl", ".decl s(x: symbol, y: symbol, n: number)")];
    let network = Network::check(&Definition::new("sources.north.schema = 's.dl'", files)).unwrap();
    let refusal = |member, bytes: usize| {
        let body = format!(r#"{{"{member}": {{"s": [["a", "b", 1], ["y", "{}", 2]]}}}}"#, "x".repeat(bytes - 1));
        parse((&network, None), &network.sources[0], BodyKind::Transaction, body.as_bytes())
            .err()
            .map(|refusal| (refusal.code, refusal.limit))
    };
    assert_eq!(refusal("insert", 1 << 20), None);
    assert_eq!(refusal("insert", (1 << 20) + 1), Some((ErrorCode::BodyTooLarge, Some("row_bytes"))));
    assert_eq!(refusal("delete", (1 << 20) + 1), None);
}

#[test]
fn a_single_write_is_a_batch_of_one() {
    let parse =
        |body_kind, body: &str| parse((&network(), None), &network().sources[0], body_kind, body.as_bytes()).unwrap();
    assert_eq!(
        parse(BodyKind::Transaction, r#"{"producer": "p", "seq": 1, "insert": {"flag": [[]]}}"#),
        parse(BodyKind::Batch, r#"{"transactions": [{"insert": {"flag": [[]]}}], "seq": 1, "producer": "p"}"#)
    );
}

#[test]
fn a_refused_batch_says_which_transaction_is_at_fault() {
    let with_producer = |more: &str| format!(r#"{{"producer": "p", "transactions": [{{}}, {{}}], {more}}}"#);
    for (body, expected) in [
        (r#"{"transactions": [{}, {"insert": {"flag": [[1]]}}]}"#.into(), "transactions[1]: invalid value: too"),
        (r#"{"transactions": [{}, {}, 7]}"#.into(), "transactions[2]: invalid type"),
        (r#"{"transactions": [{"seq": 1}]}"#.into(), "transactions[0]: this member is given for the whole"),
        (r#"{"transactions": []}"#.into(), "a batch has from 1 to"),
        ("{}".into(), "a batch has from 1 to"),
        (r#"{"transactions": [{}], "checkpoint": ""}"#.into(), "is kept for a `producer`"),
        (with_producer(r#""seq": 1, "insert": {}"#), "within its `transactions`"),
        (with_producer(r#""seq": 18446744073709551615"#), "would not fit"),
        (with_producer(&format!(r#""seq": 1, "checkpoint": "{}""#, "x".repeat(4097))), "may be 4096 bytes"),
    ] {
        let detail =
            parse((&network(), None), &network().sources[0], BodyKind::Batch, body.as_bytes()).unwrap_err().detail;
        assert!(detail.contains(expected), "{body:.80} gave: {detail}");
    }
}

#[test]
fn a_refusal_says_what_was_expected() {
    let row = |row: &str| format!(r#"{{"insert": {{"link": [["a", 1], {row}]}}}}"#);
    for (body, expected) in [
        (row(r#"["a"]"#), "expected a row of link(a: symbol, n: number)"),
        (row(r#"["a", 1, 2]"#), "too many columns"),
        (row("[1, 1]"), "expected a string for link.a"),
        (row(r#"["a", "1"]"#), "expected a signed integer of 64 bits for link.n"),
        (row(r#"["a", 1.0]"#), "expected a signed integer"),
        (row(r#"["a", 9223372036854775808]"#), "expected a signed integer"),
        (row(r#"["\ud800", 1]"#), "hex escape"),
        (row(&"[".repeat(100_000)), "expected a string"),
        (r#"{"insert": {"links": []}}"#.into(), "this source has no relation `links`"),
        (r#"{"insert": {"link": [], "link": []}}"#.into(), "comes twice"),
        (r#"{"insert": {}, "insert": {}}"#.into(), "comes twice"),
        (r#"{"inserts": {}}"#.into(), "unknown field `inserts`"),
        (r#"{"follows": {"east": 1}}"#.into(), "there is no source `east`"),
        (r#"{"producer": "p"}"#.into(), "only together"),
        (r#"{"continued": true}"#.into(), "`continued` by its `producer`"),
        (format!(r#"{{"producer": "p", "seq": {}, "continued": true}}"#, u64::MAX), "must leave a `seq`"),
        (r#"{"clear": ["links"]}"#.into(), "this source has no relation `links`"),
        (r#"{"delete": {"link": [["a", null]]}}"#.into(), "null, expected a signed integer"),
        (r#"{"delete": {"at": [[1, null, "a"]]}}"#.into(), "null, expected a string for at.k"),
        (r#"{"insert": {"at": [[1, "k", null]]}}"#.into(), "null, expected a string for at.a"),
        (r#"{"insert": {"at": [[1, "k", "a"], [2, "k", "a"]]}}"#.into(), r#"into `at` have the key ("k")"#),
        ("{} {}".into(), "trailing characters"),
    ] {
        assert!(check(&body).contains(expected), "{:.80} gave: {}", body, check(&body));
    }
}
