//! Pins the graphs of circuits. Timely's messages name operators by number, so workers understand one another only if theirs are the same.
//!
//! A digest covers timely's numbers of operators and channels, and the layout and route of what is exchanged. Those of a format
//! which has been released must not change.

use std::{cell::RefCell, fmt::Write, rc::Rc, time::Instant};

use cutwater_datalog::{File, compile};
use cutwater_rows::Partition;
use timely::{
    WorkerConfig,
    logging::{TimelyEvent, TimelyEventBuilder},
};

use super::{build, circuit::Node, logic::Context, transport::Transport, tuple::Narrow, wiring};

const DECLARATIONS: &str = ".decl a, b, kept, out(x: number, y: number) .input a, b .output out";
/// The input `b` is taken to overlap.
const PROGRAMS: [&str; 13] = [
    "out(x, y) :- a(x, y), x < y. out(y, x + 1) :- b(x, y). out(1, 2).",
    "out(x, z) :- a(x, y), b(y, z).",
    "out(x, w) :- a(x, y), a(y, z), b(z, w), a(w, _).",
    "out(x, y) :- a(x, _), b(_, y), !a(y, x).",
    "out(x, y) :- a(x, y). out(x, z) :- out(x, y), a(y, z), !b(z, _).",
    "out(x, y) :- a(x, y). out(x, z) :- out(x, y), out(y, z), out(z, _).",
    "out(x, n + s) :- a(x, _), n = count : { b(x, _) }, s = sum y : { a(x, y) }.",
    "out(l, h) :- a(x, _), l = min y : { b(x, y) }, h = max z : { a(_, z) }.",
    "out(x, 0) :- a(x, _). out(y, n + 1) :- out(x, n), b(x, y). out(x, n) <= out(x, m) :- m <= n.",
    "out(x, z) :- a(x, y), z = range(x, y).",
    "kept(x, y) :- a(x, y), !b(x, y). out(x, y) :- kept(x, y). out(x, z) :- kept(x, y), z = range(x, y).",
    "kept(x, n) :- a(x, _), n = count : { b(x, _) }. out(x, z) :- kept(x, n), z = range(0, n).",
    "kept(x, y) :- a(x, y), !b(x, y). out(x, y) :- kept(x, y). out(x, z) :- kept(x, y), x < y, z = range(x, y).",
];

fn describe(rules: &str) -> String {
    let plan = compile(&[File::new("rules.dl", format!("{DECLARATIONS} {rules}"))]);
    let plan = plan.unwrap_or_else(|errors| panic!("{errors}"));
    let overlapping = Vec::from_iter(plan.inputs().filter(|(_, input)| input.name == "b").map(|(id, _)| id));
    let (context, text) = (Rc::new(RefCell::new(Context::new(1))), Rc::new(RefCell::new(String::new())));
    let circuit = wiring::wire(&plan, &overlapping, 2, &mut context.borrow_mut().dictionary);
    for placed in &circuit.nodes {
        if let Node::Exchange(_, route) = placed.node {
            writeln!(text.borrow_mut(), "{route:?} {} {:?}", placed.layout.columns, placed.layout.key).unwrap();
        }
    }
    let (_transport, allocator) = Transport::new(Partition { index: 0, of: 2 });
    let mut timely = timely::worker::Worker::new(WorkerConfig::default(), allocator, Some(Instant::now()));
    let logged = text.clone();
    timely.log_register().unwrap().insert::<TimelyEventBuilder, _>("timely", move |_, events| {
        for (_, event) in events.iter().flatten() {
            let line = match event {
                TimelyEvent::Operates(it) => format!("{} {:?}\n", it.id, it.addr),
                TimelyEvent::Channels(it) => format!("{} {:?} {:?} {:?}\n", it.id, it.scope_addr, it.source, it.target),
                _ => continue,
            };
            logged.borrow_mut().push_str(&line);
        }
    });
    let _ports = build::<Narrow<8>>(&mut timely, &circuit, &context);
    timely.log_register().unwrap().flush();
    text.take()
}

/// FNV-1a, for each program.
fn digests() -> String {
    let step = |hash: u32, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193);
    PROGRAMS.map(|rules| format!("{:08x}", describe(rules).bytes().fold(0x811c_9dc5, step))).join(" ")
}

#[test]
fn the_circuits_keep_their_graphs() {
    let pinned = "8f2fe3e2 28d32cb5 4569e901 19472063 c7b28f80 2cd6f28e 5a8ed643 a6743132 0f4facb0 dacdc474 6c1fcd3c ab9534ae d592308d";
    assert_eq!(digests(), pinned);
}
