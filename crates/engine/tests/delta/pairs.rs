//! Joins on values that are computed, or are in documents, take work for their rows, and not for their pairs.

use cutwater_datalog::{File, compile, compile_query};
use cutwater_engine::DeltaRules;
use test_case::test_case;

use super::*;

const INPUTS: &str = ".decl page, item(t: symbol, n: number, s: symbol) .input page, item";
const ANSWER: &str = ".decl answer(t: symbol, n: number) .output answer";

/// Rows of `page` or `item`, of one tenant.
type Rows = Vec<(i64, String)>;

fn list<'r>(sign: Sign, rows: impl IntoIterator<Item = &'r (i64, String)>) -> Changes {
    let mut list = ChangesBuilder::default();
    rows.into_iter()
        .for_each(|(n, text)| list.push_values(sign, ["t".into(), Value::Number(*n), Value::from(&**text)]));
    list.finish()
}

/// One with a query whose views are the inputs of a program.
fn tenant_of(text: &str, program: &Plan) -> Tenant {
    let views = |name: &str| Some(&program.inputs().find(|(_, input)| input.name == name)?.1.columns[..]);
    let (query, mut tenant) = (compile_query(text, &views).unwrap(), Tenant::new(Budget::default()));
    tenant.add(QueryId(0), &query, &Vec::from_iter(query.inputs().map(|(_, it)| usize::from(it.name == "item"))));
    tenant
}

/// A program and a query with one rule.
struct Both {
    plan: Plan,
    program: DeltaRules,
    tenant: Tenant,
}

impl Both {
    fn new(body: &str) -> Both {
        let text = format!("{ANSWER} answer(t, x) :- page(t, a, d), item(t, x, s), {body}.");
        let plan = compile(&[File::new("pairs.dl", format!("{INPUTS} {text}"))]).unwrap_or_else(|it| panic!("{it}"));
        let mut both = Both { program: DeltaRules::new(&plan), tenant: tenant_of(&text, &plan), plan };
        both.write([Changes::default(), Changes::default()]);
        both
    }

    /// Changes the pages and the items. Returns how many rows of the answer have changed, and the work of each.
    fn write(&mut self, lists: [Changes; 2]) -> (usize, [u64; 2]) {
        let before = [self.program.work(), self.tenant.usage().work];
        let inputs = self.plan.inputs().map(|(id, it)| (id, lists[usize::from(it.name == "item")].clone())).collect();
        let diff = step_of(&mut self.program, &inputs);
        lists.iter().enumerate().for_each(|(view, list)| self.tenant.change(view, list));
        assert_eq!(Vec::from_iter(commit(&mut self.tenant).into_iter().filter(|it| it != "0: ")), diff);
        let rows = diff.first().map_or(0, |it| it.split(' ').count() - 1);
        (rows, [self.program.work() - before[0], self.tenant.usage().work - before[1]])
    }
}

fn address(n: i64) -> String {
    format!("10.0.{}.{}", n / 256, n % 256)
}

fn members(numbers: std::ops::Range<i64>) -> String {
    let members = numbers.map(|n| format!(r#"{{"n":{n},"s":"{}"}}"#, address(n)));
    format!(r#"{{"list":[{}],"region":"eu"}}"#, Vec::from_iter(members).join(","))
}

fn one_page(rows: i64) -> Rows {
    vec![(0, members(0..rows))]
}

fn nested_page(rows: i64) -> Rows {
    vec![(0, format!(r#"{{"list":[{},{}]}}"#, members(0..rows / 2), members(rows / 2..rows)))]
}

fn pages_of<const LENGTH: i64>(rows: i64) -> Rows {
    (0..rows / LENGTH).map(|page| (page, members(page * LENGTH..(page + 1) * LENGTH))).collect()
}

fn addresses(rows: i64) -> Rows {
    (0..rows).map(|n| (n, address(n))).collect()
}

fn one_list(rows: i64) -> Rows {
    vec![(0, Vec::from_iter((0..rows).map(address)).join(","))]
}

const BY_TEXT: &str = r#"s = json_text(json_each(d, "/list"), "/s")"#;

#[test_case(r#"json_text(d, "/region") != s"#, one_page; "a member")]
#[test_case(r#"json_number(d, cat("/list/", to_string(x), "/n")) >= 0"#, one_page; "a member that the row names")]
#[test_case(r#"json_number(json_value(d, "/list"), "/0/n") <= x"#, one_page; "a member of a long member")]
#[test_case(r#"json_number(json_each(d, "/list"), "/n") = 7"#, one_page; "an element that a constant names")]
#[test_case(BY_TEXT, one_page; "an element")]
#[test_case(BY_TEXT, pages_of::<50>; "an element of one of some pages")]
#[test_case(BY_TEXT, pages_of::<2>; "an element of one of many pages")]
#[test_case(r#"lower(s) = upper(json_text(json_each(d, "/list"), "/s"))"#, one_page; "both sides computed")]
#[test_case(r#"x = json_number(json_each(json_each(d, "/list"), "/list"), "/n")"#, nested_page; "an element of an element")]
#[test_case(r#"cidr_contains(json_text(json_each(d, "/list"), "/s"), s)"#, one_page; "a block in an element")]
#[test_case(r#"e = json_each(d, "/list"), json_number(e, "/n") <= x, x <= json_number(e, "/n")"#, one_page; "an interval in an element")]
#[test_case(r#"s = split(d, ",")"#, one_list; "a piece")]
#[test_case("a <= x, x < a + strlen(d) / 8", addresses; "a computed bound")]
#[test_case("a - a % 2 <= x, x <= a + a % 2", addresses; "two computed bounds")]
#[test_case("ip_first(d) <= ip_first(s), ip_first(s) <= ip_last(d)", addresses; "addresses")]
#[test_case(r#"v = semver_key(substr(s, 3, 20)), semver_key(substr(d, 3, 20)) <= v, v <= semver_key(substr(d, 3, 19))"#, addresses; "versions")]
#[test_case("a <= x, x - a < strlen(d) / 8", addresses; "a distance")]
#[test_case("d <= s, s <= d", addresses; "texts")]
#[test_case("a / 2 = x / 2", addresses; "a computed key")]
fn work_follows_the_rows(body: &str, pages: fn(i64) -> Rows) {
    let [few, many] = [500, 4000].map(|rows| {
        let (mut both, sides) = (Both::new(body), [pages(rows), addresses(rows)]);
        // Both sides come, each goes and comes again, and both go.
        let (both_sides, [gain, loss]) = ([true, true], [Sign::Insert, Sign::Delete]);
        let alone = [[true, false], [false, true]].map(|side| [(side, loss), (side, gain)]);
        let writes = [&[(both_sides, gain)][..], alone.as_flattened(), &[(both_sides, loss)]].concat();
        Vec::from_iter(writes.into_iter().flat_map(|(written, sign)| {
            let (changed, work) = both.write([0, 1].map(|at| list(sign, sides[at].iter().filter(|_| written[at]))));
            assert_eq!(changed, rows as usize);
            work
        }))
    });
    assert!(few.iter().zip(&many).all(|(few, many)| *many <= 12 * few), "{few:?} and {many:?}");
}

#[test_case(r#"json_text(d, "/region") != s"#)]
#[test_case(r#"json_number(json_each(d, "/list"), "/n") = 7"#)]
#[test_case(BY_TEXT)]
fn the_order_of_the_rows_changes_no_work(body: &str) {
    let [first, second] = [1, 2].map(|seed| {
        let (mut both, mut sides) = (Both::new(body), [pages_of::<40>(800), addresses(800)]);
        sides.iter_mut().for_each(|rows| fastrand::Rng::with_seed(seed).shuffle(rows));
        [(0, Sign::Insert), (1, Sign::Insert), (0, Sign::Delete), (0, Sign::Insert)]
            .map(|(side, sign)| both.write([0, 1].map(|at| list(sign, sides[at].iter().filter(|_| at == side)))))
    });
    assert_eq!(first, second);
}

#[test_case(r#"json_text(d, "/region") != s"#; "a member")]
#[test_case(BY_TEXT; "an element")]
#[test_case(r#"lower(s) = upper(json_text(json_each(d, "/list"), "/s"))"#; "both sides computed")]
#[test_case(r#"e = json_each(d, "/list"), x = json_number(e, "/n")"#; "a named element")]
fn so_does_that_of_a_read(body: &str) {
    let [few, many] = [500, 4000].map(|rows| {
        let text = format!(".param t: symbol {ANSWER} answer(t, x) :- item(t, x, s), page(t, a, d), {body}.");
        let mut tenant = tenant_of(&text, &Both::new(body).plan);
        [one_page(rows), addresses(rows)]
            .iter()
            .enumerate()
            .for_each(|(view, rows)| tenant.change(view, &list(Sign::Insert, rows)));
        commit(&mut tenant);
        let (answer, work) = reads::read(&tenant, &["t".into()], 0).unwrap();
        assert_eq!(answer.len(), rows as usize);
        work
    });
    assert!(many <= 12 * few, "{few} and {many}");
}

/// With `x` in its answer it stops at the first element that fits, and so has a part of the table. With `y` it needs them all.
#[test_case("x", 40)]
#[test_case("y", 100)]
fn a_read_finds_the_elements_that_fit_in_any_order(head: &str, rows: usize) {
    let body = r#"y = json_number(json_each(d, "/list"), "/n"), x = y % 40"#;
    let text = format!(".param t: symbol {ANSWER} answer(t, {head}) :- item(t, x, s), page(t, a, d), {body}.");
    for seed in 0..20 {
        let (mut tenant, mut items) = (tenant_of(&text, &Both::new(body).plan), addresses(43));
        items.extend((0..43).map(|n| (n, "again".to_owned())));
        fastrand::Rng::with_seed(seed).shuffle(&mut items);
        [one_page(100), items]
            .iter()
            .enumerate()
            .for_each(|(view, rows)| tenant.change(view, &list(Sign::Insert, rows)));
        commit(&mut tenant);
        assert_eq!(reads::read(&tenant, &["t".into()], 0).unwrap().0.len(), rows, "seed {seed}");
    }
}

/// A query would record a read of the third view for each pair.
#[test]
fn a_third_atom_does_not_make_a_program_pair_pages_with_rows() {
    let [few, many] = [500, 4000].map(|rows| {
        let Both { plan, mut program, .. } = Both::new(&format!("item(t, y, s), y + 1 > x, {BY_TEXT}"));
        for (name, rows) in [("item", addresses(rows)), ("page", pages_of::<2>(rows))] {
            let (input, _) = plan.inputs().find(|(_, input)| input.name == name).unwrap();
            program.step(vec![vec![(input, list(Sign::Insert, &rows))]]);
        }
        program.work()
    });
    assert!(many <= 12 * few, "{few} and {many}");
}

#[test]
fn a_distance_that_does_not_fit_is_an_error_among_many_rows() {
    for (page, item) in [(i64::MIN, 1), (-1, i64::MAX)] {
        let Both { mut tenant, .. } = Both::new("a <= x, x - a < strlen(d)");
        let with = |n| list(Sign::Insert, addresses(100).iter().chain([&(n, "far".to_owned())]));
        tenant.change(0, &with(page));
        assert_eq!(commit(&mut tenant), NOTHING);
        tenant.change(1, &with(item));
        assert!(commit(&mut tenant)[0].contains("does not fit"));
    }
}

#[test]
fn a_malformed_document_is_counted_for_each_row_that_joins_it() {
    let mut both = Both::new(r#"json_text(d, "/region") != s"#);
    both.write([list(Sign::Insert, &[(0, members(0..100) + "}")]), Changes::default()]);
    both.write([Changes::default(), list(Sign::Insert, &addresses(50))]);
    assert_eq!(both.program.profile().rules.values().map(|cost| cost.malformed).sum::<u64>(), 50);
}

/// The parsed pages take 56 MB, which is more than the program has and than the memo may take.
#[test]
fn documents_that_do_not_fit_the_memo_take_no_memory() {
    let text = format!(
        r#"{INPUTS} {ANSWER} answer(t, x) :- page(t, a, d), item(t, x, a_text), a = x / 3, a_text != json_value(d, "/0")."#
    );
    let plan = compile(&[File::new("pairs.dl", text)]).unwrap();
    let mut program = DeltaRules::new(&plan).with_memory(16 << 20);
    let pages = Vec::from_iter((0..40).map(|page| (page, format!("[{page}{}]", ",1".repeat(100_000)))));
    let changed = [pages, addresses(120)]
        .iter()
        .zip(plan.inputs())
        .map(|(rows, (input, _))| {
            program
                .step(vec![vec![(input, list(Sign::Insert, rows))]])
                .concat()
                .iter()
                .map(|(_, rows)| rows.len())
                .sum::<usize>()
        })
        .last();
    assert_eq!((changed, program.exhausted().is_none()), (Some(120), true));
}
