//! Estimates whose work a program's step is doing, as a sampling profiler would.
//!
//! Every so much work, the join is asked for the tenant of one of its bindings, which is charged for all since the last sample.
//! The work on a relation that tenants share is [claimed](super::claims), and then divided among those that demand its rows.
//! Nothing that a program derives depends on this. It only says whom to leave out when a step fails.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use cutwater_rows::Owner;
use cutwater_store::{
    symbols::Symbols,
    table::{Table, words::word_at},
};

use super::{
    claims::{Claim, Demanders},
    code::{Maintenance, Op, Register, Span},
    join::Join,
};
use crate::budget::{Limit, Meter, Metered, long_bytes};

/// The work between two samples.
const SAMPLE_WORK: i64 = 1 << 13;
/// No turn ends with fewer samples than this, as one may stand for a long task of somebody else's.
const LEAST_SAMPLES: u64 = 8;
/// A recursion's work counts so many times, as that of small rounds takes about that much longer.
const RECURSION_WEIGHT: u64 = 3;
/// Claims are settled once they come to so much work for each row that this looks at.
const SETTLING_WORK: u64 = 16;
/// Of the rows of outputs that are not stored, one in about so many is looked at.
const SAMPLED_ROWS: usize = 64;
/// About what so many rows take, without their long texts.
const SAMPLE_BYTES: i64 = 64 * SAMPLED_ROWS as i64;

/// How much of one step a tenant may take before it counts as [delaying](crate::Cause::Delay) the others. It must exceed both limits.
#[derive(Clone, Debug)]
pub struct Turn {
    /// The time.
    pub time: Duration,
    /// The work of some tenants.
    pub work_of: BTreeMap<Arc<str>, u64>,
    /// That of any other.
    pub work: u64,
}

impl Turn {
    fn work_for(&self, tenant: &[u8]) -> u64 {
        self.work_of.get(Owner::of(tenant).name()).copied().unwrap_or(self.work)
    }
}

/// What a program has sampled. That of a query does nothing.
#[derive(Default)]
pub struct Sampler {
    pub turn: Option<Arc<Turn>>,
    /// A sample is due once the meter has less work left than this. It is 0 if there are no tenants.
    due: i64,
    /// The work since the last sample, while the step has no meter.
    unsampled_work: i64,
    last: Option<Instant>,
    /// Of this step, by the tenant's symbol.
    shares: BTreeMap<Option<u32>, Share>,
    /// Likewise of the shared rows whose tenants have yet to be found, and all of that work.
    claims: BTreeMap<Claim, Share>,
    claimed_work: u64,
    pub demanders: Demanders,
    /// The tenant whose turn has ended the step.
    pub delaying: Option<u32>,
    /// About how many bytes each tenant has in outputs that are not stored, and how many rows come before the next sample of those.
    pub unstored: BTreeMap<Box<[u8]>, i64>,
    unsampled_rows: usize,
    random: u32,
}

#[derive(Clone, Copy, Default)]
struct Share {
    samples: u64,
    work: u64,
    time: Duration,
}

impl Share {
    fn add(&mut self, more: Share) {
        *self =
            Share { samples: self.samples + more.samples, work: self.work + more.work, time: self.time + more.time };
    }

    /// So many samples, with a fraction of its work and time.
    fn part(self, samples: u64, (part, whole): (u64, u64)) -> Share {
        Share { samples, work: self.work * part / whole, time: self.time * part as u32 / whole as u32 }
    }
}

impl Sampler {
    pub fn begin_step(&mut self) {
        self.shares.clear();
        self.claims.clear();
        (self.unsampled_work, self.claimed_work) = (0, 0);
    }

    /// The step goes on, with a new meter that has so much work left.
    pub fn resume(&mut self, left: i64) {
        (self.due, self.last) =
            (left - SAMPLE_WORK + self.unsampled_work, self.samples().next().map(|_| Instant::now()));
    }

    /// That meter is done with. A sample that has come due stays so.
    pub fn pause(&mut self, left: i64) {
        self.unsampled_work = self.due + SAMPLE_WORK - left;
    }

    /// The tenant that has taken most of the step's work, unless more was nobody's.
    pub fn busiest(&self) -> Option<u32> {
        *self.shares.iter().max_by_key(|(_, share)| share.work)?.0
    }

    /// The tenants that have taken most of their turns' work.
    pub fn nearly_delaying(&self, symbols: &Symbols) -> impl Iterator<Item = u32> {
        self.shares.iter().filter_map(move |(&tenant, share)| {
            (share.work > self.turn.as_ref()?.work_for(symbols.text(tenant?)) / 4 * 3).then_some(tenant?)
        })
    }

    /// The most of the step's work that any one tenant may have taken.
    pub fn longest_turn(&self) -> u64 {
        self.shares.range(Some(0)..).map(|(_, share)| share.work).max().unwrap_or(0) + self.claimed_work
    }

    fn samples(&self) -> impl Iterator<Item = u64> {
        self.shares.values().chain(self.claims.values()).map(|share| share.samples)
    }

    /// One for a lane on another thread, whose meter is unlimited.
    pub(super) fn for_lane(&self) -> Sampler {
        let mut lane = Sampler {
            due: if self.due == 0 { 0 } else { Meter::UNLIMITED },
            random: self.random,
            ..Sampler::default()
        };
        lane.unsampled_rows = random_below(&mut lane.random, SAMPLED_ROWS);
        lane
    }

    /// Takes what such lanes have sampled. Their tenants divide all that has been spent since the last sample.
    pub(super) fn merge(&mut self, lanes: Vec<Sampler>, left: i64, tables: &[Table], symbols: &Symbols) -> Metered {
        let all = lanes.iter().flat_map(Sampler::samples).sum::<u64>();
        let spent = if all > 0 { self.spent(left) } else { Share::default() };
        let part = |Share { samples, .. }| spent.part(samples, (samples, all));
        for lane in lanes {
            self.random = lane.random;
            lane.unstored.into_iter().for_each(|(tenant, bytes)| *self.unstored.entry(tenant).or_default() += bytes);
            lane.claims.into_iter().for_each(|(claim, share)| self.claim(claim, part(share)));
            lane.shares.into_iter().try_for_each(|(tenant, share)| self.charge(tenant, part(share), symbols))?;
        }
        self.settle_if_due(tables, symbols)
    }

    fn claim(&mut self, claim: Claim, more: Share) {
        self.claims.entry(claim).or_default().add(more);
        self.claimed_work += more.work;
    }

    /// Charges the tenants of the claims, in equal parts. A lane knows no demanders, and keeps its claims.
    fn settle_if_due(&mut self, tables: &[Table], symbols: &Symbols) -> Metered {
        let is_due = self.claimed_work >= LEAST_SAMPLES * SAMPLE_WORK as u64
            && !self.demanders.0.is_empty()
            && self.claimed_work >= SETTLING_WORK * self.demanders.rows(tables) as u64;
        if !is_due {
            return Ok(());
        }
        let claims = std::mem::take(&mut self.claims);
        self.claimed_work = 0;
        for (share, tenants) in claims.values().zip(self.demanders.settle(&Vec::from_iter(claims.keys()), tables)) {
            if tenants.is_empty() {
                self.charge(None, *share, symbols)?;
            }
            for &tenant in &tenants {
                self.charge(Some(tenant), share.part(share.samples, (1, tenants.len() as u64)), symbols)?;
            }
        }
        Ok(())
    }

    /// What has been spent since the last sample, as one more.
    fn spent(&mut self, left: i64) -> Share {
        let (now, due) = (Instant::now(), std::mem::replace(&mut self.due, left - SAMPLE_WORK));
        let time = self.last.replace(now).map_or(Duration::ZERO, |last| now - last);
        Share { samples: 1, work: (due + SAMPLE_WORK - left).max(0) as u64, time }
    }

    fn charge(&mut self, tenant: Option<u32>, more: Share, symbols: &Symbols) -> Metered {
        let share = self.shares.entry(tenant).or_default();
        share.add(more);
        let (Some(turn), Some(word)) = (&self.turn, tenant) else { return Ok(()) };
        let is_over =
            share.samples >= LEAST_SAMPLES && share.time >= turn.time && share.work > turn.work_for(symbols.text(word));
        self.delaying = tenant.filter(|_| is_over);
        if is_over { Err(Limit::Work) } else { Ok(()) }
    }
}

impl Join<'_, '_> {
    /// Before the step at this place is executed.
    #[inline(always)]
    pub(super) fn sample_if_due(&mut self, at: usize) -> Metered {
        if self.meter.work < self.context.sampler.due && self.context.sampler.due > 0 {
            self.sample(at)
        } else {
            Ok(())
        }
    }

    #[cold]
    fn sample(&mut self, at: usize) -> Metered {
        let binds = |register: &Register| match self.code.ops[at] {
            Op::Scan { pattern, .. } | Op::IntervalScan { pattern, .. } => {
                self.code.numbers(pattern.binds).iter().skip(1).step_by(2).any(|bound| bound == register)
            }
            Op::ChoosePlan(_) | Op::Jump(_) | Op::ScanIfFewer { .. } | Op::Endpoint { .. } => true,
            _ => false,
        };
        let (unbound, claimed) = (self.unbound(), self.code.claim_registers.get(&at));
        let register = self.code.tenant_registers[at].filter(|it| !unbound.contains(it));
        let columns = claimed.iter().flat_map(|(_, columns)| columns);
        let (known, unknown): (Vec<_>, Vec<_>) = columns.partition(|(_, it)| !unbound.contains(&it.start));
        // A later step will know.
        if register.iter().chain(known.iter().map(|(_, it)| &it.start)).any(binds)
            || known.is_empty() && !unknown.is_empty()
        {
            return Ok(());
        }
        let (frame, sampler) = (&mut self.scratch.frame, &mut self.context.sampler);
        let binding = random_below(&mut sampler.random, frame.bindings());
        let mut word = |register| word_at(frame.read(&[register])[0], binding);
        let spent = sampler.spent(self.meter.work);
        let weight = if self.maintenance == Maintenance::Dred { RECURSION_WEIGHT } else { 1 };
        let spent = Share { work: spent.work * weight, ..spent };
        let Some((relation, _)) = claimed else {
            return sampler.charge(register.map(word), spent, &self.context.symbols);
        };
        let values = known.into_iter().map(|(&column, registers)| (column, registers.clone().map(&mut word).collect()));
        sampler.claim(Claim { relation: *relation, values: values.collect() }, spent);
        sampler.settle_if_due(&self.store.tables, &self.context.symbols)
    }

    /// The step at this place is about to derive rows that are not stored, from these registers. A long text is never passed over.
    pub(super) fn sample_unstored(&mut self, at: usize, head: Span) {
        let Some(&Some(register)) = self.code.tenant_registers.get(at) else { return };
        let symbols = self.lent_symbols().unwrap_or(&self.context.symbols);
        let table = &self.borrowed.map_or(&self.store.tables[..], |it| it.tables)[self.head as usize];
        let (frame, sampler) = (&mut self.scratch.frame, &mut self.context.sampler);
        let mut charge = |tenant: u32, bytes: i64| match sampler.unstored.get_mut(symbols.text(tenant)) {
            Some(sum) => *sum += self.pass.change * bytes,
            None => _ = sampler.unstored.insert(symbols.text(tenant).into(), self.pass.change * bytes),
        };
        if long_bytes(symbols.longest()) > 0 {
            for &offset in table.symbol_offsets().iter() {
                let rows = frame.bindings();
                let columns = frame.read(&[register, self.code.numbers(head)[offset as usize]]);
                let lengths = (0..rows).map(|row| (row, long_bytes(symbols.text(word_at(columns[1], row)).len())));
                lengths
                    .filter(|&(_, bytes)| bytes > 0)
                    .for_each(|(row, bytes)| charge(word_at(columns[0], row), bytes));
            }
        }
        while sampler.unsampled_rows < frame.bindings() {
            charge(word_at(frame.read(&[register])[0], sampler.unsampled_rows), SAMPLE_BYTES);
            sampler.unsampled_rows += 1 + random_below(&mut sampler.random, 2 * SAMPLED_ROWS);
        }
        sampler.unsampled_rows -= frame.bindings();
    }
}

/// Fixed intervals could fall in step with the rows.
fn random_below(state: &mut u32, bound: usize) -> usize {
    *state = state.wrapping_add(0x9e37_79b9);
    ((u64::from(*state) * bound as u64) >> 32) as usize
}
