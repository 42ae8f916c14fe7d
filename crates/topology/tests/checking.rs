//! What a network file means, and what is said of one that is wrong.

use cutwater_topology::{
    Audience, Catalog, Definition, Layout, LoadError, Network, Output, PackedCatalog, ProgramId, Publisher, Quota,
    Quotas,
};

const FACTS: &str = ".decl link(tenant: symbol, a: symbol)\n.decl note(text: symbol, n: number)\n";
const RELAY: &str = ".input link\n.decl out(tenant: symbol, a: symbol)\n.output out\nout(t, a) :- link(t, a).\n";
const SOURCES: &str = "sources.north.schema = 'facts.dl'\nsources.south.schema = 'facts.dl'\n";

fn definition(rest: &str) -> Definition {
    let files = [
        ("facts.dl", FACTS),
        ("relay.dl", RELAY),
        ("same_relay.dl", &format!("// With a comment.\n{RELAY}")),
        ("other_relay.dl", &RELAY.replace("link(t, a).", "link(a, t).")),
        ("constant.dl", ".decl out(tenant: symbol, a: symbol)\n.output out\nout(\"t\", \"a\").\n"),
        ("broken.dl", "out("),
    ];
    Definition::new(&format!("{SOURCES}{rest}"), files)
}

fn network(rest: &str) -> Network {
    Network::check(&definition(rest)).unwrap_or_else(|errors| panic!("{errors}"))
}

fn relay(name: &str, link: &str) -> String {
    format!("programs.{name} = {{ rules = ['facts.dl', 'relay.dl'], inputs.link = [{link}] }}\n")
}

fn publishers<'a>(network: &'a Network, outputs: &[Output]) -> Vec<&'a str> {
    let name = |output: &Output| match output.publisher {
        Publisher::Source(id) => network.sources[id.0].name.as_str(),
        Publisher::Program(id) => network.programs[&id].name.as_str(),
        built_in => panic!("{built_in:?} is wired"),
    };
    outputs.iter().map(name).collect()
}

/// Each error must contain its expected text, in its message or its hint.
#[track_caller]
fn refused(rest: &str, expected: &[&str]) {
    let errors = Network::check(&definition(rest)).expect_err("a network with errors");
    let says = |(error, text): (&cutwater_datalog::Diagnostic, &&str)| error.to_string().contains(text);
    assert!(errors.0.len() == expected.len() && errors.0.iter().zip(expected).all(says), "{errors}");
}

#[test]
fn programs_come_after_those_that_they_read_and_know_their_sources() {
    let network =
        network(&[relay("a", "'z.out', 'm.out'"), relay("m", "'south.link'"), relay("z", "'north.link'")].concat());
    let programs: Vec<_> = network.programs.values().map(|program| (&*program.name, program.sources.len())).collect();
    assert_eq!(programs, [("m", 1), ("z", 1), ("a", 2)]);
    assert_eq!(publishers(&network, &network.programs[&ProgramId(2)].inputs[0].1), ["m", "z"]);
    assert!(std::sync::Arc::ptr_eq(&network.programs[&ProgramId(0)].plan, &network.programs[&ProgramId(1)].plan));
}

#[test]
fn a_union_has_each_match_once_and_a_wildcard_skips_the_program_itself() {
    let network = network(&[relay("all", "'*.out', '*th.l*', 'north.link'"), relay("one", "'north.link'")].concat());
    assert_eq!(publishers(&network, &network.programs[&ProgramId(1)].inputs[0].1), ["north", "south", "one"]);
}

#[test]
fn a_program_needs_no_inputs() {
    assert!(network("programs.fixed.rules = 'constant.dl'").programs[&ProgramId(0)].sources.is_empty());
}

#[test]
fn a_view_is_for_its_tenants_or_for_all_or_for_the_operator() {
    let network = network(
        "views.a = { from = ['*.link'], tenant_column = 'a' }
         views.b = { from = ['north.note'], public = true }
         views.c = { from = 'south.note', public = false }",
    );
    let views: Vec<_> = network.views.values().map(|view| (view.audience, view.sources.len())).collect();
    assert_eq!(views, [(Audience::Tenant { column: 1 }, 2), (Audience::Public, 1), (Audience::Operator, 1)]);
}

#[test]
fn malformed_entries_are_all_reported_at_once() {
    refused(
        "view.x = 1\nsources.West.schema = 'facts.dl'\nsources.east = {}\nviews.v = { from = [7], pubic = true }",
        &["did you mean `views`?", "`West` is not a valid name", "has no `schema`", "expected a string", "`public`?"],
    );
    refused("[views.v", &["written in TOML"]);
    refused("programs.north.rules = 'constant.dl'", &["both a source and a program"]);
}

#[test]
fn a_pattern_that_matches_nothing_says_which_half_is_wrong() {
    refused(&relay("p", "'nroth.link'"), &["did you mean `north`?"]);
    refused(&relay("p", "'north.lnk'"), &["did you mean `link`?"]);
    refused(&relay("p", "'north'"), &["names no relation"]);
    refused(&relay("p", "'p*.out'"), &["no other source or program"]);
    refused(
        &(relay("p", "'north.link'") + "views.v.from = ['p.note']"),
        &["only its `.output` relations; choose from `out`"],
    );
}

#[test]
fn inputs_are_wired_if_and_only_if_they_are_declared() {
    refused(
        "programs.p = { rules = ['facts.dl', 'relay.dl'], inputs.note = ['north.note'] }",
        &["nothing feeds the input `link`", "has no input `note`"],
    );
}

#[test]
fn columns_must_agree_in_type() {
    refused(&relay("p", "'*.note'"), &["it has (text: symbol, n: number), and `link` has (tenant: symbol, a: symbol)"]);
    refused("views.v.from = ['north.link', 'south.note']", &["`south.note` are not those of `v`"]);
}

#[test]
fn a_tenant_column_is_a_column_of_symbols_in_a_view_that_is_not_public() {
    refused("views.v = { from = ['north.link'], tenant_column = 'tenants' }", &["did you mean `tenant`?"]);
    refused("views.v = { from = ['north.note'], tenant_column = 'n' }", &["holds numbers"]);
    refused("views.v = { from = ['north.link'], tenant_column = 'a', public = true }", &["is public"]);
}

#[test]
fn each_cycle_is_named_without_the_programs_that_merely_read_it() {
    refused(
        &[relay("a", "'b.out'"), relay("b", "'c.out'"), relay("c", "'b.out'"), relay("d", "'d.out'")].concat(),
        &["cycle: `b` reads `c`, which reads `b`", "cycle: `d` reads `d`"],
    );
}

#[test]
fn a_bad_file_is_reported_once_and_not_again_for_its_readers() {
    refused(
        "programs.a.rules = 'broken.dl'\nprograms.b.rules = ['facts.dl', 'broken.dl']\nprograms.c.rules = 'lost.dl'
         views.v.from = ['a.out', 'c.out']",
        &["broken.dl:1:", "cannot read `lost.dl`"],
    );
}

#[test]
fn paths_are_relative_to_the_network_file() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("network.toml");
    assert!(matches!(Network::load(&path), Err(LoadError::Unreadable { .. })));
    std::fs::write(&path, SOURCES).unwrap();
    assert!(matches!(Network::load(&path), Err(LoadError::Invalid(_))));
    std::fs::write(folder.path().join("facts.dl"), FACTS).unwrap();
    assert_eq!(Network::load(&path).unwrap().sources.len(), 2);
}

#[test]
fn differences_name_only_what_changed() {
    let (program, view) = (relay("p", "'north.link', 'south.link'"), "views.v.from = ['p.out']\n");
    let differences = |text: String| network(&text).differences(&network(&format!("{program}{view}")));
    assert!(differences(format!("{view}{}", relay("p", "'*th.link'").replace("relay", "same_relay"))).is_empty());
    assert_eq!(differences(program.replace("relay", "other_relay") + view), ["program `p` has other rules"]);
    assert_eq!(differences(relay("p", "'north.link'") + view), ["program `p` has other inputs"]);
    assert_eq!(
        differences(format!("{program}sources.east.schema = 'facts.dl'")),
        ["source `east` is new", "view `v` is gone"]
    );
    assert_eq!(
        differences(format!("{program}{view}views.v.public = true")),
        ["view `v` has another `tenant_column` or `public`"]
    );
}

#[test]
fn a_tenants_quotas_fall_back_on_the_default_key_by_key() {
    let quotas = network(
        "quotas.Acme-1 = { queries = 50_000, memory = '2 GB' }\nquotas.default = { queries = 5, saved_answers = '3MiB' }",
    )
    .quotas;
    let default = Quotas { queries: 5, saved_answers: 3 << 20, ..Quotas::default() };
    assert_eq!(quotas.of("other"), default);
    assert_eq!(quotas.of("Acme-1"), Quotas { queries: 50_000, memory: 2_000_000_000, ..default });
    assert_eq!(default.check(Quota::Queries, 5), Ok(()));
    let exceeded = default.check(Quota::SavedAnswers, 4 << 20).unwrap_err();
    assert!(exceeded.to_string().contains("`saved_answers` of 3MiB"), "{exceeded}");
}

#[test]
fn malformed_quotas_are_all_reported_at_once() {
    refused(
        "quotas.queries = 5
         quotas.a = { querys = 1, streams = -1, rows = '7', memory = 100 }
         quotas.b = { memory = '1.5GiB', saved_answers = '99999999TiB' }",
        &["[quotas.default]", "`queries`?", "out of range", "a number", "a size", "not a size", "not a size"],
    );
}

#[test]
fn quotas_reach_every_node_and_are_no_part_of_a_networks_identity() {
    let [before, after] = ["", "quotas.acme.queries = 1"].map(network);
    assert!(after.differences(&before).is_empty());
    let layout = Layout { shards: 1, ..Layout::default() };
    let [packed_before, packed_after] =
        [&before, &after].map(|network| Catalog::first(network.clone(), layout.clone()));
    assert_eq!(packed_before.fingerprint(), packed_after.fingerprint());
    assert_eq!(PackedCatalog::new(&packed_after).unpack().unwrap().network().quotas, after.quotas);
}

#[test]
fn a_key_names_columns_of_a_relation_and_is_part_of_the_network() {
    let keyed = network("sources.north.keys.note = ['n', 'text']\nsources.south.keys.link = 'a'");
    let keys = Vec::from_iter(keyed.sources.iter().map(|source| format!("{:?}", source.keys)));
    assert_eq!(keys, ["{1: [0, 1]}", "{0: [1]}"]);
    assert_eq!(keyed.differences(&network(""))[0], "source `north` has other keys");
    let wrong = "sources.north.keys.notes = ['n']\nsources.south.keys.link = ['b']";
    refused(wrong, &["did you mean `note`?", "`link` has no column `b`"]);
}

#[test]
fn a_network_that_has_been_collected_is_known_whatever_its_comments_but_not_with_other_settings() {
    use cutwater_topology::{Catalog, Cut, Epoch, Layout, Placement, StageOptions};
    // Each revision has a source and a relation that sort before the earlier ones, and so get later ids than in a fresh check.
    let network = |step: usize, rest: &str| {
        let (name, rules) = (9 - step, format!(".decl i, o(x: number) .input i .output o o(x) :- i(x), x > {step}."));
        let text = format!(
            "{rest}\n[sources.s{name}]\nschema = 's.dl'\n[sources.t]\nschema = 's.dl'\n[programs.p]\nrules = 'p.dl'\n\
             inputs.i = 't.r{name}'\n[views.o]\nfrom = 'p.o'"
        );
        let schema = format!(".decl r{name}(x: number)");
        Network::check(&Definition::new(&text, [("s.dl", &*schema), ("p.dl", &*rules)])).unwrap()
    };
    let layout = Layout::plan(&network(0, ""), &Placement::default()).unwrap();
    let mut catalog = Catalog::clone(&Catalog::first(network(0, ""), layout));
    let options = StageOptions { breaks_queries: true, drops_facts: true, timeout: std::time::Duration::MAX };
    for step in 1..5 {
        let at = (Epoch { began: 1, nonce: 1 }, Cut(step as u64));
        catalog = catalog.stage(&network(step, ""), at, options).unwrap().commit().record_cut(at).collect(at).unwrap();
    }
    for step in 0..5 {
        assert!(catalog.has_had(&network(step, "# A comment")), "{step}");
        assert!(!catalog.has_had(&network(step, "[quotas.default]\nqueries = 1")), "{step}");
    }
    assert!(!catalog.has_had(&network(5, "")));
}

#[test]
fn a_catalog_remembers_the_highest_quotas_of_the_revisions_that_are_gone() {
    use cutwater_topology::{Cut, Epoch, Placement, StageOptions};
    let first = network("quotas.ann.rows = 900\nquotas.default.rows = 10");
    let layout = Layout::plan(&first, &Placement::default()).unwrap();
    let mut catalog = Catalog::clone(&Catalog::first(first, layout));
    let options = StageOptions { breaks_queries: true, drops_facts: true, timeout: std::time::Duration::MAX };
    for (cut, rows) in [(1, 50), (2, 20), (3, 5)] {
        let (at, next) = ((Epoch { began: 1, nonce: 1 }, Cut(cut)), network(&format!("quotas.default.rows = {rows}")));
        catalog = catalog.stage(&next, at, options).unwrap().commit().record_cut(at).collect(at).unwrap();
    }
    assert_eq!(["ann", "bob"].map(|tenant| catalog.former_quotas().unwrap().of(tenant).rows), [900, 50]);
}

#[test]
fn a_program_gets_a_new_version_with_any_that_it_reads() {
    use cutwater_topology::{Cut, Epoch, Placement, StageOptions};
    let graph = |source| network(&[relay("a", source), relay("b", "'a.out'"), relay("c", "'north.link'")].concat());
    let first = graph("'north.link'");
    let catalog = Catalog::first(first.clone(), Layout::plan(&first, &Placement::default()).unwrap());
    let options = StageOptions { breaks_queries: false, drops_facts: true, timeout: std::time::Duration::MAX };
    let next = catalog.stage(&graph("'south.link'"), (Epoch { began: 1, nonce: 1 }, Cut(1)), options).unwrap().commit();
    let kept = next.network().programs.iter().filter(|(id, _)| catalog.network().programs.contains_key(id));
    assert_eq!(Vec::from_iter(kept.map(|(_, program)| &program.name)), ["c"]);
}

#[test]
fn a_view_gets_a_new_version_with_another_audience() {
    use cutwater_topology::{Cut, Epoch, Placement, StageOptions};
    let audiences = ["", ", public = true", ", tenant_column = 'tenant'", ", tenant_column = 'a'"];
    let with = |audience| network(&format!("views.v = {{ from = 'north.link'{audience} }}"));
    let options = StageOptions { breaks_queries: true, drops_facts: true, timeout: std::time::Duration::MAX };
    for (old, new) in audiences.into_iter().flat_map(|old| audiences.map(|new| (old, new))) {
        let catalog = Catalog::first(with(old), Layout::plan(&with(old), &Placement::default()).unwrap());
        let next = catalog.stage(&with(new), (Epoch { began: 1, nonce: 1 }, Cut(1)), options).unwrap().commit();
        assert_eq!(next.network().view_named("v") == catalog.network().view_named("v"), old == new, "{old} to {new}");
    }
}

#[test]
fn inputs_are_fed_by_the_relations_of_their_own_names() {
    let program = |inputs: &str| format!("programs.p = {{ rules = ['facts.dl', 'relay.dl'], {inputs} }}\n");
    for (inputs, expected) in [
        ("inputs = 'north.*'", &["north"][..]),
        ("inputs = ['north.*', 'south.l*']", &["north", "south"]),
        ("inputs = { '*' = 'north.*', link = 'south.link' }", &["south"]),
    ] {
        let network = network(&program(inputs));
        assert_eq!(publishers(&network, &network.programs[&ProgramId(0)].inputs[0].1), expected, "{inputs}");
    }
    refused(&program("inputs = 'north.n*'"), &["nothing here is called `link`"]);
}

#[test]
fn a_source_is_open_to_tenants_only_if_none_can_touch_the_rows_of_another() {
    let source = |more: &str| format!("sources.own = {{ schema = 'facts.dl', tenant_column = 'tenant'{more} }}\n");
    let first = "`note` does not begin with the tenant";
    refused(&source(""), &[first]);
    refused(&source(", keys.link = ['a']"), &["the key of `link` lacks `tenant`", first]);
    refused(&source(", alone = true"), &["cannot be `alone`", first]);
}

#[test]
fn a_stored_network_opens_though_a_new_one_of_its_size_is_refused() {
    let names = Vec::from_iter((0..2000).map(|n| format!("r{n}"))).join(", ");
    let columns = Vec::from_iter((0..1000).map(|n| format!("c{n}: number"))).join(", ");
    let rules = format!("{RELAY} .decl {names}({columns})");
    let text = format!("{SOURCES}{}", relay("p", "'north.link'"));
    let definition = Definition::new(&text, [("facts.dl", FACTS), ("relay.dl", &rules)]);
    let refusal = Network::check_new(&definition).map(drop).expect_err("it is too large").to_string();
    assert!(refusal.contains("more than 8000000 literals and terms"), "{refusal}");
    assert!(Network::check(&definition).is_ok());
}
