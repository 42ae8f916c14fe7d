//! Last columns that are added to a view or to a source's relation.

use std::{sync::Arc, time::Duration};

use cutwater_topology::{
    Catalog, Cut, Definition, Epoch, Layout, Network, PackedCatalog, Placement, SourceId, StageError, StageOptions,
};

const AT: (Epoch, Cut) = (Epoch { began: 1, nonce: 1 }, Cut(1));
const ZONE: (&str, &str) = (", zone: symbol", "defaults.r.zone = 'none'");
const PORT: (&str, &str) = (", zone: symbol, port: number", "defaults.r = { zone = 'none', port = -1 }");

/// A view of `r(vm: symbol)`, with further columns and further settings of the source.
fn check((columns, settings): (&str, &str)) -> Result<Network, String> {
    let text = format!("views.v = {{ from = 's.r', public = true }}\n[sources.s]\nschema = 's.dl'\n{settings}");
    let schema = format!(".decl r(vm: symbol{columns})");
    Network::check(&Definition::new(&text, [("s.dl", &*schema)])).map_err(|errors| errors.to_string())
}

/// A view of a program's relation, with a column of symbols for each letter.
fn view(letters: &str) -> Network {
    let columns = Vec::from_iter(letters.chars().map(|name| format!("{name}: symbol"))).join(", ");
    let text = "sources.s.schema = 's.dl'\nprograms.p.rules = 'p.dl'\nviews.v = { from = 'p.o', public = true }";
    let rules = format!(".decl o({columns}) .output o");
    Network::check(&Definition::new(text, [("s.dl", ".decl r(x: number)"), ("p.dl", &rules)])).unwrap()
}

fn first(network: Network) -> Catalog {
    let layout = Layout::plan(&network, &Placement::default()).unwrap();
    Arc::unwrap_or_clone(Catalog::first(network, layout))
}

fn stage(catalog: &Catalog, network: &Network) -> Result<Catalog, StageError> {
    catalog.stage(network, AT, StageOptions { breaks_queries: false, drops_facts: true, timeout: Duration::MAX })
}

/// As a node has it that starts afterwards.
fn apply(catalog: &Catalog, network: &Network) -> Catalog {
    let stored = stage(catalog, network).unwrap().commit().record_cut(AT).encode();
    PackedCatalog::new(&Catalog::decode(&stored, None).unwrap()).unpack().unwrap()
}

/// After these revisions, the ids of the views that queries of one, two and three columns read.
fn ids_after(revisions: &[&str]) -> [Option<usize>; 3] {
    let catalog = revisions[1..].iter().fold(first(view(revisions[0])), |catalog, next| apply(&catalog, &view(next)));
    ["", ", _", ", _, _"].map(|rest| {
        let text = format!(".decl q(n: number) .output q q(n) :- n = count : {{ v(_{rest}) }}.");
        catalog.network().compile_new_query(&text, false).ok().map(|(_, views)| views[0].0)
    })
}

#[test]
fn a_view_keeps_the_versions_that_it_has_had_and_no_others() {
    assert_eq!(ids_after(&["a", "ab", "abc"]), [Some(0), Some(1), Some(2)]);
    assert_eq!(ids_after(&["a", "abc"]), [Some(0), None, Some(1)]);
    assert_eq!(ids_after(&["a", "ab", "xy"]), [Some(0), Some(1), None]);
    assert_eq!(ids_after(&["a", "ab", "abc", "ab"]), [Some(0), Some(1), None]);
    assert_eq!(ids_after(&["a", "ab", "a", "ab"]), [Some(0), Some(2), None]);
}

#[test]
fn a_column_in_the_middle_does_not_pass_for_a_last_one() {
    assert_eq!(ids_after(&["ab", "acb"]), [None, None, Some(1)]);
    assert_eq!(ids_after(&["ab", "abc", "ac"]), [None, Some(2), None]);
}

#[test]
fn a_default_must_suit_a_last_column() {
    for (settings, expected) in [
        ("defaults.r.zone = 7", "the default of `r.zone` must be a symbol"),
        ("defaults.r.zone = 1.5", "expected a symbol or a number, not this float"),
        ("defaults.r.zone = 9223372036854775808", "out of range"),
        ("defaults.r.zon = ''", "did you mean `zone`?"),
        ("defaults.q.zone = ''", "`s` has no relation `q`"),
        ("defaults.r = ''", "write `defaults.RELATION.COLUMN = VALUE`"),
        ("defaults.r.vm = ''", "add `defaults.r.zone = VALUE`"),
        ("defaults.r.zone = ''\nkeys.r = ['zone']", "`zone` is in the key of `r`"),
        (&format!("defaults.r.zone = '{}'", "x".repeat(2000)), "the defaults of `r` are too long"),
    ] {
        let said = check((ZONE.0, settings)).unwrap_err();
        assert!(said.contains(expected), "{said}");
    }
}

#[test]
fn no_stored_row_gets_another_meaning() {
    let narrow = first(check(("", "")).unwrap());
    let said = stage(&narrow, &check((ZONE.0, "")).unwrap()).unwrap_err().to_string();
    assert!(said.contains("give the source `defaults.r.zone = VALUE`"), "{said}");
    let widened = apply(&narrow, &check(ZONE).unwrap());
    for (next, expected) in [
        (("", ""), "would lose the column `zone`"),
        ((ZONE.0, ""), "must keep \"none\" as the default of `zone`"),
        ((ZONE.0, "defaults.r.zone = 'eu'"), "must keep \"none\" as the default of `zone`"),
        ((ZONE.0, "defaults.r = { vm = '', zone = 'none' }"), "has had the column `vm` without a default"),
        ((", port: number, zone: symbol", PORT.1), "would have other columns"),
    ] {
        let said = stage(&widened, &check(next).unwrap()).unwrap_err().to_string();
        assert!(said.contains(expected), "{said}");
    }
}

#[test]
fn a_log_hears_of_a_column_only_once_it_is_in_force_so_a_discarded_one_binds_nothing() {
    let width = |catalog: &Catalog| catalog.relation_table(SourceId(0)).get(0).unwrap().columns.len();
    let staged = stage(&first(check(("", "")).unwrap()), &check(PORT).unwrap()).unwrap();
    let other = apply(&staged.discard(String::new()), &check((", zone: number", "defaults.r.zone = 0")).unwrap());
    assert_eq!([&staged, &staged.commit(), &staged.commit().record_cut(AT), &other].map(width), [1, 1, 3, 2]);
}
