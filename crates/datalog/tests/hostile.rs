//! No text may panic, hang or overflow the stack. Tests run on threads with 2 MiB of it, as a gateway does.

use cutwater_datalog::{Diagnostics, File, MAX_QUERY_BYTES, compile, compile_query, compile_standalone, random::Case};
use cutwater_plan::{Column, Plan};
use cutwater_rows::Type;
use fastrand::Rng;

fn query(text: &str) -> Result<Plan, Diagnostics> {
    let columns = [Type::Symbol, Type::Number].map(|kind| Column { name: kind.to_string(), kind });
    compile_query(&format!(".decl answer(n: number) .output answer {text}"), &|name| {
        (name == "notes").then_some(&columns[..])
    })
}

fn program(text: &str) -> Result<Plan, Diagnostics> {
    let declarations = ".decl notes(s: symbol, m: number) .input notes .decl answer(n: number) .output answer";
    compile(&[File::new("hostile.dl", format!("{declarations} {text}"))])
}

/// Rules that grow in each direction that the grammar allows.
fn shapes(size: usize) -> Vec<String> {
    let nest = |open: &str, core: &str, close: &str| [open.repeat(size), core.into(), close.repeat(size)].concat();
    let numbered = |part: &dyn Fn(usize) -> String| (0..size).map(part).collect::<String>();
    let bodies = [
        nest("(", "n = m", ")"),
        nest("!!", "n = m", ""),
        nest("(n = m ; ", "n = 1", ")"),
        format!("n = {}", nest("(", "m", ")")),
        format!("n = {}", nest("- ", "m", "")),
        format!("n = {}", nest("", "m", " + m")),
        format!("n = {}", nest("m ^ ", "m", "")),
        format!("n = {}", nest("(", "m", " + m + m + m)")),
        format!("n = {}", nest("as(", "m", ", number)")),
        format!("n = {}", nest("range(0, ", "m", ")")),
        format!("n = max(m{})", ", m".repeat(size)),
        format!("n = {}", nest("strlen(to_string(", "m", "))")),
        format!("n = {}", nest("count : { notes(_, _), m < ", "1", " }")),
        format!("n = {}", nest("max x : { notes(s, x), x < ", "1", " }")),
        format!("n = {}", nest("min ", "m", " : notes(_, _)")),
        format!("n = coalesce(1 / m{})", ", 1 / range(0, m)".repeat(size)),
        format!("n = {}", nest("coalesce(1 / m, 1 / range(0, ", "m", "))")),
        format!("n = coalesce({}, 0)", nest("1 / range(0, ", "m", ")")),
        format!("n = {}", nest("coalesce(sum x * x : { notes(_, x), x < ", "1", " }, 0)")),
        format!("n = m, !notes(s, {})", nest("m / range(0, ", "m", ")")),
        format!("n = {}", nest("count : { notes(_, _), m != 1 / range(0, ", "1", ") }")),
        nest("", "n = m", ", notes(s, m)"),
        nest("", "n = m", ", (m = 1 ; m < 2)"),
        nest("", "n = m", ", m < count : { notes(_, x), x < m }"),
        nest("", "n = m", ", answer(k), m < count : { notes(_, x), x < k }"),
        format!("n = x0{}, x{size} = m", numbered(&|i| format!(", x{i} = x{} + 1", i + 1))),
        format!("n = m{}", numbered(&|i| format!(", notes(_, x{i}), x{i} / 2 = m / 3"))),
    ];
    let mut texts = Vec::from(bodies.map(|body| format!("answer(n) :- notes(s, m), {body}.")));
    texts.push(nest("answer(n), ", "answer(n) :- notes(_, n), (n = 1 ; n = 2)", "") + ".");
    texts.push(numbered(&|i| format!(".type T{i} <: T{} ", i + 1)) + &format!(".type T{size} <: symbol"));
    texts.push(
        numbered(&|i| format!(".decl r{i}() r{i}() :- r{}(). ", i + 1))
            + &format!(".decl r{size}() answer(1) :- r0()."),
    );
    texts
}

#[test]
fn every_shape_compiles_while_it_is_small() {
    for text in shapes(4) {
        assert_eq!(query(&text).err(), None, "{text}");
    }
}

#[test]
fn every_shape_compiles_or_is_refused_briefly_at_any_size() {
    for size in [15, 31, 62, 84, 126, 254, 3000, 100_000] {
        for text in shapes(size) {
            let results = [Some(query(&text)), (size != 100_000 || !text.starts_with('.')).then(|| program(&text))];
            for errors in results.into_iter().flatten().filter_map(Result::err) {
                assert!(errors.to_string().len() < MAX_QUERY_BYTES, "{size}: {}", &text[..80]);
            }
        }
    }
}

#[test]
fn a_query_is_refused_by_the_limit_that_it_passes() {
    let refusal = |text: String| query(&text).unwrap_err().0.remove(0).message;
    let rule = |repeated: &str, times| format!("answer(n) :- notes(_, n){}.", repeated.repeat(times));
    assert_eq!(refusal(" ".repeat(MAX_QUERY_BYTES)), "the text is longer than 65536 bytes");
    assert_eq!(refusal(format!("answer(1{}).", " + 1".repeat(64))), "this is nested more than 64 deep");
    assert_eq!(refusal(rule(", n > 0", 128)), "this rule has more than 128 literals");
    assert_eq!(refusal(rule(", (n = 1 ; n < 2)", 9)), "this rule has more than 256 alternatives");
    assert_eq!(refusal(rule(", (n = 1 ; n < 2)", 8).repeat(99)), "the rules are too large to compile");
    assert_eq!(refusal("answer(1).".repeat(5000)), "the text comes to more than 4096 rules and facts");
}

#[test]
fn a_long_sum_of_aggregates_that_fall_back_compiles() {
    let sum = |terms| {
        Vec::from_iter((0..terms).map(|day| format!(r#"coalesce(sum n * m : notes("{day}", n), 0)"#))).join(" + ")
    };
    let rule = |terms| format!("answer(x) :- notes(_, m), x = {}.", sum(terms));
    for text in [rule(40), rule(20).repeat(2)] {
        assert_eq!(query(&text).err(), None);
    }
}

/// Each would otherwise be multiplied by the names: gigabytes, from a text that fits in a query.
#[test]
fn a_repeated_qualifier_counts_once() {
    let text = format!(".decl a, b() {}", "output ".repeat(1000));
    let (_, transfers) = compile_standalone(&[File::new("qualifiers.dl", text)]).unwrap();
    assert_eq!(transfers.len(), 2);
}

/// An aggregate's body is multiplied out again for each head.
#[test]
fn negations_and_parentheses_are_paid_for_each_time_that_they_are_read() {
    let alternatives = vec![format!("{}true", "!".repeat(58)); 256].join(";");
    let errors = query(&format!("{} :- n = count : {{ {alternatives} }}.", ["answer(n)"; 1000].join(","))).unwrap_err();
    assert!(errors.0.iter().any(|error| error.message == "the rules are too large to compile"), "{errors}");
}

#[test]
fn an_error_far_along_a_line_has_its_true_column_and_a_short_excerpt() {
    let text = format!("\n/* {} */ oops", "é".repeat(5000));
    let errors = compile(&[File::new("long.dl", text + "!")]).unwrap_err().to_string();
    assert!(errors.contains("long.dl:2:5012") && errors.len() < 1000 && !errors.contains(":::"), "{errors}");
}

/// Random cases skip what is refused, which would hide a checker that refuses too much.
#[test]
fn random_programs_are_refused_only_for_aggregates_that_cannot_be_grounded() {
    let refused = (0..2000).filter_map(|seed| compile(&[Case::unchecked(seed).program()]).err());
    let (unbounded, circular): (Vec<_>, Vec<_>) =
        refused.map(|mut errors| errors.0.remove(0)).partition(|error| error.message.starts_with("this aggregate"));
    assert!(unbounded.len() < 200 && circular.len() < 10, "{} and {} were refused", unbounded.len(), circular.len());
    assert!(circular.iter().all(|error| error.message.ends_with("is not grounded")), "{circular:?}");
}

/// Mutations that keep tokens whole, so that many mutants get past the parser. `fuzz/` searches longer and with coverage.
#[test]
fn mutated_programs_compile_or_are_refused() {
    let mut rng = Rng::with_seed(0);
    for seed in 0..1000 {
        let text = Case::unchecked(seed).program().text;
        let original: Vec<_> = text.split_inclusive([' ', '(', ')', ',', '\n']).collect();
        for _ in 0..20 {
            let mut pieces = original.clone();
            for _ in 0..rng.usize(1..4) {
                let (at, other) = (rng.usize(..pieces.len()), rng.usize(..pieces.len()));
                let ending_alike = |piece: &&str| piece.bytes().last() == pieces[at].bytes().last();
                match rng.usize(..8) {
                    0 => _ = pieces.remove(at),
                    1 => pieces.insert(at, ["\"", "/*", "é", "\0", "!", "_", ";", "{", "."][other % 9]),
                    _ => pieces[at] = pieces[other..].iter().copied().find(ending_alike).unwrap_or_default(),
                }
            }
            if let Err(errors) = compile(&[File::new("mutant.dl", pieces.concat())]) {
                assert!(errors.to_string().starts_with("error: "));
            }
        }
    }
}

#[test]
fn a_constant_of_the_wrong_type_is_refused_where_it_is_folded_before_it_is_typed() {
    for functor in [
        "strlen(1)",
        "to_number(1)",
        "cat(1, 2)",
        "substr(1, 2, 3)",
        "to_time(1)",
        "to_decimal(1, 2)",
        "json_number(1, 2)",
        "ip_family(1)",
    ] {
        for test in [format!("now() - {functor} < n"), format!("n = coalesce({functor}, range(0, {functor}))")] {
            assert!(query(&format!("answer(n) :- notes(_, n), {test}.")).is_err(), "{test}");
        }
    }
}
