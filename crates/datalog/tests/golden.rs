//! Texts and what comes of them, side by side in `golden/`. `UPDATE_GOLDENFILES=1` rewrites the results.
//!
//! A case is a text, a line `---`, and its result, and a line `===` comes between cases.

use std::{fs, io::Write};

use cutwater_datalog::{
    File, compile, compile_query, compile_standalone,
    reference::{Database, Reference, Rows},
    schema,
};
use cutwater_plan::Relation;

fn check(name: &str, result: impl Fn(&str) -> String) {
    let script = fs::read_to_string(format!("tests/golden/{name}")).unwrap();
    let texts = script.split("\n===\n").map(|case| case.split("\n---\n").next().unwrap().trim_end());
    let cases: Vec<_> = texts.map(|text| format!("{text}\n---\n{}\n", result(text).trim_end())).collect();
    let mut mint = goldenfile::Mint::new("tests/golden");
    mint.new_goldenfile(name).unwrap().write_all(cases.join("\n===\n").as_bytes()).unwrap();
}

/// The relations that every text may use.
fn prelude(inputs: &str) -> File {
    let declarations = "
        .decl node(id: number)
        .decl edge(from: number, to: number)
        .decl cost(from: number, to: number, cost: number)
        .decl name(id: number, name: symbol)";
    File::new("prelude.dl", format!("{declarations}\n{inputs}"))
}

fn planned(text: &str) -> String {
    let files = [prelude(".input node, edge, cost, name"), File::new("rules.dl", text)];
    compile(&files).map_or_else(|errors| errors.to_string(), |plan| plan.to_string())
}

#[test]
fn plans_are_flat_and_join_before_they_multiply() {
    check("plans.txt", planned);
}

#[test]
fn errors_say_what_where_and_what_to_do() {
    check("errors.txt", planned);
}

#[test]
fn what_only_souffle_has_is_refused_by_name() {
    check("refusals.txt", |text| {
        let errors = compile(&[prelude(""), File::new("rules.dl", text)]).unwrap_err();
        errors.0.iter().map(|error| format!("{}:{} {}\n", error.line, error.column, error.message)).collect()
    });
}

#[test]
fn a_query_reads_views_and_has_one_output() {
    let views: Vec<Relation> = schema(&[prelude("")]).unwrap();
    let view = |name: &str| views.iter().find(|view| view.name == name).map(|view| &view.columns[..]);
    check("queries.txt", |text| match compile_query(text, &view) {
        Ok(plan) => format!("views: {:?}\n{plan}", Vec::from_iter(plan.inputs().map(|(_, view)| &view.name))),
        Err(errors) => errors.to_string(),
    });
}

#[test]
fn the_reference_gives_rows_that_were_worked_out_by_hand() {
    let facts = r#"
        node(1). node(2). node(3). node(4).
        edge(1, 2). edge(2, 3). edge(3, 1). edge(1, 3).
        cost(1, 2, 5). cost(1, 3, 5). cost(2, 3, 7). cost(3, 1, -4).
        name(1, "ab"). name(2, "é"). name(3, "12")."#;
    check("meaning.txt", |text| {
        let outputs =
            Reference::new(&[prelude(facts), File::new("rules.dl", text)]).unwrap().evaluate(&Database::new());
        let line = |(name, rows): (String, Rows)| {
            let rows = rows.iter().map(|row| format!(" {:?}", Vec::from_iter(row.iter().map(|it| it.value()))));
            format!("{name}:{}\n", rows.collect::<String>())
        };
        outputs.into_iter().map(line).collect()
    });
}

#[test]
fn a_standalone_program_says_which_files_it_uses() {
    let text = r#".input edge(IO=file, filename="e.csv", delimiter=",", headers=true) .input node, name()
                  .output edge .output node(IO=stdout) .printsize cost"#;
    let (plan, transfers) = compile_standalone(&[prelude(""), File::new("rules.dl", text)]).unwrap();
    let described =
        transfers.iter().map(|it| format!("{:?} {:?} {:?} {}", it.direction, it.file, it.delimiter, it.headers));
    let expected = [
        r#"Input Some("e.csv") "," true"#,
        r#"Input Some("node.facts") "\t" false"#,
        r#"Output Some("edge.csv") "\t" false"#,
        r#"Output None "\t" false"#,
        r#"Size None "\t" false"#,
    ];
    assert_eq!(Vec::from_iter(described), expected);
    assert_eq!(Vec::from_iter(plan.outputs().map(|(_, output)| &output.name)), ["node", "edge", "cost"]);
}
