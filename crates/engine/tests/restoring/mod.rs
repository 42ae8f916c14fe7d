//! An evaluator that is replaced by its image whenever it is between steps.

use std::io::{self, Read, Write};

use cutwater_engine::{Adoption, DeltaRules, Evaluator, Exhausted, Part};
use cutwater_plan::{Plan, preserved::Preserved};
use cutwater_rows::Digest;
use cutwater_store::{
    image::{Label, Reader, Writer},
    parallel::Parallelism,
};

const LABEL: Label = Label { digest: 1, block_bytes: 200 };

pub struct Restoring {
    inner: DeltaRules,
    plan: Plan,
    parallelism: Parallelism,
    /// That of all its results so far.
    digest: Digest,
    /// How many of the transactions that were pushed have yet to end, and whether a further one has begun.
    unfinished: usize,
    has_rows: bool,
}

impl Restoring {
    pub fn new(plan: &Plan, parallelism: Parallelism) -> Restoring {
        Restoring::of(DeltaRules::with_parallelism(plan, parallelism), plan, parallelism)
    }

    /// One that begins as this evaluator of the plan, which has given no result yet.
    pub fn of(inner: DeltaRules, plan: &Plan, parallelism: Parallelism) -> Restoring {
        Restoring { inner, plan: plan.clone(), parallelism, digest: Digest::default(), unfinished: 0, has_rows: false }
    }
}

pub fn save(evaluator: &mut DeltaRules) -> io::Result<Vec<u8>> {
    let mut image = Vec::new();
    let append = &mut |block: &[u8]| image.write_all(block);
    let mut writer = Writer::new(LABEL, append);
    evaluator.save(&mut writer).and_then(|()| writer.finish()).map(|()| image)
}

fn read<T>(image: &[u8], take: impl FnOnce(&mut Reader) -> io::Result<T>) -> io::Result<T> {
    let read_at = &|offset: u64, into: &mut [u8]| (&image[offset as usize..]).read_exact(into);
    let mut reader = Reader::new(LABEL, (read_at, image.len() as u64), Parallelism::default().with_at_most(1))?;
    take(&mut reader)
}

/// Gives the digest of its outputs.
pub fn restore(evaluator: &mut DeltaRules, image: &[u8]) -> io::Result<Digest> {
    let digests = read(image, |reader| evaluator.restore(reader, |output, rows| Digest::of(output.0, &rows)))?;
    Ok(digests.into_iter().sum())
}

/// Fills an evaluator of the second plan from an image of the first, unless they have too little in common.
pub fn adopt(evaluator: &mut DeltaRules, [old, new]: [&Plan; 2], image: &[u8]) -> Option<()> {
    let none = &Preserved::new();
    let adoption = Adoption::new((old, none), (new, none), Parallelism::default().with_at_most(1))?;
    read(image, |reader| adoption.fill(evaluator, reader)).unwrap();
    Some(())
}

impl Evaluator for Restoring {
    fn push(&mut self, part: Part) {
        self.has_rows = part != Part::End;
        self.unfinished += usize::from(part == Part::End);
        self.inner.push(part);
    }

    fn withdraw(&mut self) {
        self.inner.withdraw();
    }

    fn pull(&mut self) -> Option<Part> {
        let part = self.inner.pull()?;
        match &part {
            Part::Rows(output, rows) => self.digest = self.digest + Digest::of(output.0, rows),
            Part::End => self.unfinished -= 1,
        }
        if self.unfinished == 0 && !self.has_rows {
            let image = save(&mut self.inner).unwrap();
            self.inner = DeltaRules::with_parallelism(&self.plan, self.parallelism);
            assert_eq!(restore(&mut self.inner, &image).unwrap(), self.digest, "the outputs of an image");
        }
        Some(part)
    }

    fn exhausted(&self) -> Option<Exhausted> {
        self.inner.exhausted()
    }

    fn undefined(&self) -> u64 {
        self.inner.undefined()
    }
}
