//! The benchmark's figures mean something only if it plays a workload as a cluster would.

use std::{fs, process::Command};

const WORKLOAD: [(&str, &str); 7] = [
    (
        "network.toml",
        r#"sources.eu.schema = "schema.dl"
           sources.us.schema = "schema.dl"
           programs.reach = { rules = ["schema.dl", "reach.dl"], inputs.link = ["*.link"] }
           views.reach = { from = ["reach.reach"], tenant_column = "from" }
           views.links = { from = ["*.link"], public = true }"#,
    ),
    ("schema.dl", ".decl link(from: symbol, to: symbol)"),
    (
        "reach.dl",
        ".input link .decl reach(from: symbol, to: symbol) .output reach
         reach(a, b) :- link(a, b). reach(a, c) :- reach(a, b), link(b, c).",
    ),
    ("load/eu.jsonl", r#"{"insert": {"link": [["a", "b"], ["b", "c"], ["c", "d"]]}}"#),
    ("load/us.jsonl", r#"{"insert": {"link": [["a", "b"]]}}"#),
    (
        "run/eu.jsonl",
        r#"{"at_ms": 10, "delete": {"link": [["x", "y"]]}, "insert": {"link": [["c", "d"]]}}
           {"at_ms": 250, "mark": "storm", "delete": {"link": [["a", "b"], ["c", "d"]]}}"#,
    ),
    (
        "queries.jsonl",
        r#"{"tenant": "a", "text": ".decl answer(to: symbol) .output answer answer(to) :- reach(_, to)."}
           {"tenant": "b", "until_ms": 150, "text": ".decl answer() .output answer answer() :- reach(_, _)."}
           {"text": ".decl answer(a: symbol) .output answer answer(a) :- reach(a, _)."}
           {"tenant": "z", "text": ".decl answer(b: symbol) .output answer answer(b) :- links(a, b), a < \"d\"."}"#,
    ),
];

#[test]
fn either_engine_ends_with_the_rows_of_the_last_cut() {
    let folder = tempfile::tempdir().unwrap();
    for (name, text) in WORKLOAD {
        let path = folder.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
    }
    for engine in ["dataflow", "delta"] {
        let mut bench = Command::new(env!("CARGO_BIN_EXE_cutwater-bench"));
        let output = bench.arg(folder.path()).args(["--counts", "--engine", engine]).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));

        let (counts, report) = str::from_utf8(&output.stdout).unwrap().split_once('\n').unwrap();
        let report: serde_json::Value = serde_json::from_str(report).unwrap();
        assert_eq!(counts, "reach.reach\t3");
        assert_eq!(report["queries"]["rows"], 6);
        assert!(report["programs"]["marked_s"]["storm"].is_number());
    }
}
