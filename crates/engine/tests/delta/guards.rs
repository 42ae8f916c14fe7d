//! A `range` is not enumerated for a row that its rule excludes whatever the number.

use super::*;

const SMALL: Budget = Budget { rows: 10_000, bytes: 1 << 20, work: 50_000 };

#[test]
fn a_range_waits_for_the_atom_that_has_its_limit() {
    let guards = [
        "score(_, m), n <= m",
        "score(_, m), room = m - n, room >= 0",
        "score(s, m), link(s, _), n + 1 <= 2 * m",
        "link(s, _), m = max x : { score(s, x) }, n <= m",
        "score(_, m), n <= m, i < m",
    ];
    for guard in guards {
        for body in [format!("step(_, n), {guard}"), format!("{guard}, step(_, n)")] {
            let mut tenant = tenant_with(SMALL, "i: number", &format!("answer(i) :- {body}, i = range(0, n)."));
            write(&mut tenant, LINK, ["+most,x"]);
            write(&mut tenant, SCORE, ["+most,100"]);
            assert_eq!(write(&mut tenant, STEP, ["+0,2", "+1,9000000000000"]), ["0: +0 +1"], "{body}");
            tenant.rebuild(Basis::Merged);
            assert_eq!(write(&mut tenant, STEP, ["+2,3"]), ["0: +2"], "{body}");
        }
    }
}

#[test]
fn a_range_does_not_wait_for_an_atom_that_its_number_finds() {
    let mut tenant =
        tenant_with(SMALL, "i: number", "answer(i) :- step(_, n), i = range(0, n), wide(i, m, _, _, _, _), n <= m.");
    write(&mut tenant, 3, (0..1000).map(|i| format!("+{i},5,0,0,0,0")));
    assert_eq!(write(&mut tenant, STEP, (0..500).map(|key| format!("+{key},2"))), ["0: +0 +1"]);
}
