//! Attributes a program's time and work to its rules and tables, for its profile.
//!
//! It always runs, since the slow cut has usually passed when somebody asks. So it reads the clock once for each lap, and
//! not at all for a rule that had nothing to do. Evaluation never depends on it.

use std::time::Instant;

use cutwater_plan::profile::Cost;

use super::store::TableId;

/// What a lap is charged to.
#[derive(Clone, Copy)]
pub enum Account {
    /// The joins of the rule with this index in the code.
    Rule(usize),
    /// Loading, summarizing, indexing and encoding the rows of a table.
    Table(TableId),
}

/// A tenant's is off, and does nothing.
#[derive(Default)]
pub struct Stopwatch(Option<Box<Laps>>);

struct Laps {
    began: Instant,
    latest: Option<Account>,
    rules: Vec<Cost>,
    tables: Vec<Cost>,
}

impl Laps {
    fn of(&mut self, account: Account) -> &mut Cost {
        match account {
            Account::Rule(rule) => &mut self.rules[rule],
            Account::Table(table) => &mut self.tables[table as usize],
        }
    }
}

impl Stopwatch {
    pub fn new(rules: usize, tables: usize) -> Stopwatch {
        let (rules, tables) = (vec![Cost::default(); rules], vec![Cost::default(); tables]);
        Stopwatch(Some(Box::new(Laps { began: Instant::now(), latest: None, rules, tables })))
    }

    /// Begins a lap. The time since the last is nobody's.
    pub fn start(&mut self) {
        if let Some(laps) = &mut self.0 {
            laps.began = Instant::now();
        }
    }

    /// Ends a lap in which so much work was done, and begins the next. Without any work, the lap goes on.
    #[inline]
    pub fn lap(&mut self, account: Account, work: u64) {
        if work > 0 {
            self.add(account, work);
        }
    }

    /// Ends a lap whose work is not counted.
    pub fn add_time(&mut self, account: Account) {
        self.add(account, 0);
    }

    fn add(&mut self, account: Account, work: u64) {
        let Some(laps) = &mut self.0 else { return };
        let now = Instant::now();
        laps.latest = Some(account);
        let cost = Cost { time: now - std::mem::replace(&mut laps.began, now), work, malformed: 0 };
        *laps.of(account) += cost;
    }

    /// Counts expressions that had no value.
    #[inline]
    pub fn add_malformed(&mut self, account: Account, count: u64) {
        if let Some(laps) = self.0.as_mut().filter(|_| count > 0) {
            laps.of(account).malformed += count;
        }
    }

    /// What the last lap was charged to.
    pub fn latest(&self) -> Option<Account> {
        self.0.as_ref()?.latest
    }

    pub fn total(&self, account: Account) -> Cost {
        self.0.as_ref().map_or(Cost::default(), |laps| match account {
            Account::Rule(rule) => laps.rules[rule],
            Account::Table(table) => laps.tables[table as usize],
        })
    }
}
