//! Which texts have one shape.

use std::sync::Arc;

use cutwater_datalog::{compile_query, shape::Templates};
use cutwater_plan::Column;
use cutwater_rows::Type;

/// Whether the body has one shape with each of two literals for `$`. Either way, each must get the plan of its own text.
#[track_caller]
fn is_one_shape(body: &str, literals: [&str; 2]) -> bool {
    let columns = [Type::Symbol, Type::Number].map(|kind| Column { name: String::new(), kind });
    let (templates, views) = (Templates::default(), |name: &str| (name == "v").then_some(&columns[..]));
    let [first, second] = literals.map(|literal| {
        let text = format!(".decl a(n: number) .output a a(n) :- {}.", body.replace('$', literal));
        let instance = templates.compile(&text, &views).unwrap();
        assert_eq!((instance.plan(), instance.text().join()), (compile_query(&text, &views).unwrap(), text));
        instance.template
    });
    Arc::ptr_eq(&first, &second)
}

#[test]
fn symbols_and_the_numbers_that_stand_alone_are_no_part_of_a_shape() {
    for body in ["v($, n)", "v(s, n), contains(cat($, s), s)", "n = sum x : { v($, x) }"] {
        assert!(is_one_shape(body, [r#""$0""#, r#""\"), a(7). \n é""#]), "{body}");
    }
    for body in ["v(s, n), !v(s, $)", "v(_, n), n<$", "v(_, n), ($ >= n ; n = 3)", "v(_, n), n = $"] {
        assert!(is_one_shape(body, ["-9223372036854775808", "10.0.0.1"]), "{body}");
    }
}

#[test]
fn numbers_that_are_computed_with_are_part_of_it() {
    let bodies = ["v(_, n), n < $ + 1", "v(_, n), n = max($, 3)", "v(_, n), n = lnot ($)", "n = range(0, m), m = $"];
    for body in bodies.into_iter().chain(["v(_, n), !($ = range(1, 9))", "v(_, n), n < -($)"]) {
        assert!(!is_one_shape(body, ["0", "5"]), "{body}");
    }
}

#[test]
fn a_number_that_shows_a_recursion_to_be_monotone_is_part_of_it() {
    let body = "d(_, n). .decl d(s: symbol, n: number) d(s, n) <= d(s, m) :- m <= n.
        d(s, n) :- v(s, n). d(s, n * w) :- d(s, n), v(s, w), $ <= w";
    assert!(!is_one_shape(body, ["0", "5"]));
}
