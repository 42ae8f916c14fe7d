//! What a new version of a program is spared by adopting the tables of the old. The cross-check has whether it is right.

use cutwater_datalog::{File, compile};
use cutwater_engine::DeltaRules;

use super::{restoring, *};

const RULES: &str = ".decl link(a: number, b: number) .input link
    .decl path(a: number, b: number) .decl answer(a: number, n: number) .output answer
    path(a, b) :- link(a, b). path(a, c) :- path(a, b), link(b, c).
    answer(a, n) :- link(a, _), n = max b : { path(a, b) }.";

/// The work of a revision's load with an image of the rules above, and without. Both must give the same rows.
fn work_of(revised: &str) -> Option<[u64; 2]> {
    let [old, new] = [RULES, revised].map(|text| compile(&[File::new("p.dl", text)]).unwrap());
    let links = |plan: &Plan, count| {
        vec![(plan.inputs().next().unwrap().0, changes((0..count).map(|n| format!("+{n},{}", n + 1))))]
    };
    let mut running = DeltaRules::new(&old);
    running.step(vec![links(&old, 299)]);
    let mut both = [DeltaRules::new(&new), DeltaRules::new(&new)];
    restoring::adopt(&mut both[0], [&old, &new], &restoring::save(&mut running).unwrap())?;
    let [adopted, loaded] = both.each_mut().map(|evaluator| step_of(evaluator, &links(&new, 300)));
    assert_eq!(adopted, loaded);
    Some(both.map(|evaluator| evaluator.work()))
}

#[test]
fn a_revision_derives_only_what_it_has_changed() {
    let [adopted, loaded] = work_of(&format!("{RULES} answer(-1, b) :- link(7, b).")).unwrap();
    assert!(10 * adopted < loaded, "{adopted} against {loaded}");
    let [adopted, loaded] = work_of(&RULES.replace("max", "min")).unwrap();
    assert!(adopted < loaded, "{adopted} against {loaded}");
}

#[test]
fn nothing_is_adopted_if_only_an_input_would_be() {
    let copy = ".decl link, answer(a: number, b: number) .input link .output answer answer(a, b) :- link(a, b), a < b.";
    assert_eq!(work_of(copy), None);
}
