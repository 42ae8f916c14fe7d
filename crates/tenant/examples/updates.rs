//! Runs a case of `bench/engines/updates` on the evaluator. To encode its rows is part of the time.

#[path = "../../../bench/engines/updates/cases.rs"]
mod cases;

use cases::{Case, Engine, Row};
use cutwater_datalog::{File, compile};
use cutwater_engine::{DeltaRules, Evaluator, Part};
use cutwater_plan::RelationId;
use cutwater_rows::{ChangesBuilder, STREAM_CHUNK_BYTES, Sign, Value};
use cutwater_store::parallel::Parallelism;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

struct Cutwater {
    program: DeltaRules,
    /// Each with its width, and the rows that it is to lose and to gain.
    inputs: Vec<(RelationId, usize, [ChangesBuilder; 2])>,
    outputs: Vec<RelationId>,
}

impl Engine for Cutwater {
    fn push(&mut self, input: usize, row: Row, change: i64) {
        let ((id, width, lists), sign) =
            (&mut self.inputs[input], if change > 0 { Sign::Insert } else { Sign::Delete });
        let list = &mut lists[usize::from(change > 0)];
        list.push_values(sign, row[..*width].iter().copied().map(Value::Number));
        if list.size() >= STREAM_CHUNK_BYTES {
            self.program.push(Part::Rows(*id, list.finish()));
        }
    }

    fn step(&mut self) {
        for (id, _, lists) in &mut self.inputs {
            lists.iter_mut().filter(|it| !it.is_empty()).for_each(|it| self.program.push(Part::Rows(*id, it.finish())));
        }
        self.program.push(Part::End);
        let mut sum = 0u64;
        while let Part::Rows(id, changes) = self.program.pull().expect("a program without limits") {
            let output = self.outputs.iter().position(|&output| output == id).unwrap();
            changes.for_each(|sign, row| {
                let values = row.values().map(|value: Value| if let Value::Number(it) = value { it } else { 0 });
                sum = sum.wrapping_add(cases::checksum(output, values, sign.count()));
            });
        }
        cases::note(sum);
    }
}

fn main() {
    let case = Case::from_arguments();
    let path = format!("{}/../../bench/engines/updates/{}.dl", env!("CARGO_MANIFEST_DIR"), case.name);
    let plan = compile(&[File::new(&path, std::fs::read_to_string(&path).unwrap())]).unwrap();
    let mut engine = Cutwater {
        program: DeltaRules::with_parallelism(&plan, Parallelism::default().with_at_most(case.threads)),
        inputs: plan.inputs().map(|(id, input)| (id, input.columns.len(), Default::default())).collect(),
        outputs: plan.outputs().map(|(id, _)| id).collect(),
    };
    println!("{}", case.run(&mut engine).join("\n"));
    std::process::exit(0);
}
