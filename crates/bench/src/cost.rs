//! What evaluating costs, in CPU time and memory.
//!
//! Other work on the machine disturbs CPU time less than it does the wall clock. A core is one CPU second for each
//! second of traffic.

use std::collections::BTreeMap;

use cpu_time::ProcessTime;
use serde_json::{Map, Value, json};

/// The CPU seconds spent on each cut.
#[derive(Clone, Default)]
pub struct Cost(BTreeMap<usize, f64>);

/// The cuts of a run, as far as a report needs them.
pub struct Schedule {
    /// The time from one cut to the next.
    pub period_ms: u64,
    /// The mark of each cut, if it has one.
    pub marks: Vec<Option<String>>,
}

/// What some work returns, and the CPU seconds that it takes on all threads.
pub fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let start = ProcessTime::now();
    (work(), start.elapsed().as_secs_f64())
}

impl Cost {
    /// Charges a cut with some CPU seconds.
    pub fn charge(&mut self, cut: usize, seconds: f64) {
        *self.0.entry(cut).or_default() += seconds;
    }

    /// What a cut has been charged.
    pub fn of(&self, cut: usize) -> f64 {
        self.0.get(&cut).copied().unwrap_or_default()
    }

    /// `cores` counts every cut of the run, `steady_cores` only those without a mark.
    pub fn report(&self, schedule: &Schedule) -> Value {
        let run = || schedule.marks.iter().enumerate().skip(1);
        let traffic_seconds = (run().count().max(1) as u64 * schedule.period_ms) as f64 / 1e3;
        let steady: f64 = run().filter(|(_, mark)| mark.is_none()).map(|(cut, _)| self.of(cut)).sum();
        let all: f64 = run().map(|(cut, _)| self.of(cut)).sum();
        json!({
            "load_s": rounded(self.of(0)),
            "cores": rounded(all / traffic_seconds),
            "steady_cores": rounded(steady / traffic_seconds),
            "marked_s": self.at_marks(schedule),
        })
    }

    /// For each mark, the seconds of the dearest cut that has it.
    pub fn at_marks(&self, schedule: &Schedule) -> Map<String, Value> {
        let mut dearest = BTreeMap::<&str, f64>::new();
        for (cut, mark) in schedule.marks.iter().enumerate().filter_map(|(cut, mark)| Some((cut, mark.as_ref()?))) {
            let seconds = dearest.entry(mark).or_default();
            *seconds = seconds.max(self.of(cut));
        }
        dearest.into_iter().map(|(mark, seconds)| (mark.into(), rounded(seconds).into())).collect()
    }
}

/// The most memory that this process has held, where the system tells.
pub fn peak_mib() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?.split_whitespace().next()?;
    Some(kib.parse::<u64>().ok()? / 1024)
}

fn rounded(number: f64) -> f64 {
    (number * 1e4).round() / 1e4
}
