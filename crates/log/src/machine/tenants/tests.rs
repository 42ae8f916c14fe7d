use std::{collections::BTreeMap, sync::Arc};

use cutwater_protocol::log::{
    Reply,
    batch::{Arrival, BatchBuilder, Header},
};
use cutwater_rows::Value;
use cutwater_runtime::simulated::SimulatedDisk;
use cutwater_topology::{CatalogStamp, Definition, Network};

use super::*;
use crate::{
    machine::{declaration, mark_entry},
    storage::LogFiles,
};

/// A change of `r(t, k, v)`, whose key is `t` and `k`. Without a value, a delete has null and an insert the default.
type Step = (Sign, i64, Option<Vec<u8>>);
/// Whether it first clears the tenant's rows, and its changes.
type Transaction = (bool, Vec<Step>);

const DEFAULT: &str = "a default that is longer than a digest is";

struct Log(Source, Head, Arc<SimulatedDisk>);

fn row(key: i64, value: Option<&[u8]>) -> Vec<u8> {
    Row::encode(["a".into(), key.into()].into_iter().chain(value.map(Value::Symbol)))
}

impl Log {
    fn new() -> Log {
        let text = format!("sources.s = {{ schema = 's.dl', keys.r = ['t', 'k'], defaults.r.v = '{DEFAULT}' }}");
        let definition = Definition::new(&text, [("s.dl", ".decl r(t: symbol, k: number, v: symbol)")]);
        let disk = Arc::new(SimulatedDisk::new(0));
        let heap = Heap::new(LogFiles::new(disk.clone(), "log".to_owned()), 0);
        let (mut source, mut head) = (Source { heap, ..Source::default() }, Head::default());
        let table = declaration(&Network::check(&definition).unwrap().sources[0].table());
        source.apply(&table, &mut head, &mut Effects::default()).unwrap();
        Log(source, head, disk)
    }

    /// Whether the batch is taken.
    fn write(&mut self, facts: u64, transactions: &[Transaction]) -> bool {
        let mut batch = BatchBuilder::default();
        batch.declare_key(0, &[0, 1]);
        batch.catalog = Some(CatalogStamp { cluster: [0; 4], version: 1 });
        for (clears, steps) in transactions {
            if *clears {
                batch.clear(Scope { relation: 0, prefix: Row::encode(["a".into()]).into() });
            }
            for wanted in [Sign::Delete, Sign::Insert] {
                batch.push_list(wanted, 0, |rows| {
                    for (sign, key, value) in steps.iter().filter(|step| step.0 == wanted) {
                        let value =
                            value.as_deref().map(Value::Symbol).or((*sign == Sign::Delete).then_some(Value::NULL));
                        rows.push_values(*sign, ["a".into(), (*key).into()].into_iter().chain(value));
                    }
                });
            }
            batch.end_transaction();
        }
        let (tenant, arrival) = (ByTenant { name: "a".into(), facts }, Arrival { time: 0, salt: 1 });
        let (_, entry) = batch.finish(Header::default()).by_tenant(tenant, Some(arrival), str::to_owned).into_parts();
        self.0.announce(&entry);
        self.0.heap.prefetch();
        let reply = self.0.apply(&entry, &mut self.1, &mut Effects::default()).unwrap();
        self.0.heap.flush().unwrap();
        self.0.heap.forget_reads();
        matches!(reply, Reply::Written(..))
    }

    /// How many bytes a write reads of the files, and whether it is taken.
    fn cost(&mut self, facts: u64, transaction: Transaction) -> (u64, bool) {
        let before = self.2.bytes_read();
        let is_taken = self.write(facts, &[transaction]);
        ((self.2.bytes_read() - before) as u64, is_taken)
    }
}

const LARGE: usize = 100_000;

/// It has 200 large rows at the even keys, each behind a small one.
fn with_large_rows() -> Log {
    let (mut log, value) = (Log::new(), |key| vec![b'v'; if key % 2 == 0 { LARGE } else { 1 }]);
    assert!(log.write(u64::MAX, &[(false, (1..=400).map(|key| (Sign::Insert, key, Some(value(key)))).collect())]));
    log
}

#[test]
fn deletes_that_match_nothing_read_a_large_row_once_and_not_again_for_a_small_one_beside_it() {
    for inserts in [None, Some((Sign::Insert, 0, None))] {
        let (mut log, is_taken) = (with_large_rows(), inserts.is_none());
        let deletes = (0..4000).map(|number| (Sign::Delete, 1 + number % 400, Some(number.to_string().into())));
        let steps = Vec::from_iter(deletes.chain(inserts));
        let [first, second] = [(); 2].map(|()| log.cost(0, (false, steps.clone())));
        assert!(first.0 < 400 * LARGE as u64 && second.0 < 10 * LARGE as u64, "{first:?} {second:?}");
        assert_eq!((first.1, second.1, log.0.rows()), (is_taken, is_taken, 400));
    }
}

#[test]
fn a_trial_copies_no_more_than_its_inserts_could_replace() {
    let mut log = with_large_rows();
    let (read, is_taken) = log.cost(0, (true, vec![(Sign::Insert, 0, None)]));
    assert!(is_taken && read < 210 * LARGE as u64, "the clear itself reads each row once, and this has read {read}");
}

#[test]
fn a_change_counts_for_conditional_writes_though_it_leaves_the_digest_as_it_was() {
    // XXH3 ignores eight bytes that follow these, under the seed of this table.
    let blinding = (0x78e5_c0cc_4ee6_79cb_u64 + 1).to_le_bytes();
    let start = row(0, Some(&[])).len();
    let value = |byte| [&vec![0; 16 - start][..], &blinding, &[byte; 8], &[0; 32]].concat();
    let mut log = Log::new();
    log.0.apply(&mark_entry(1), &mut log.1, &mut Effects::default()).unwrap();
    let [first, same, other] = [1, 1, 2].map(|byte| {
        assert!(log.write(1, &[(true, vec![(Sign::Insert, 0, Some(value(byte)))])]));
        (log.0.heap.digest(), log.0.unchanged)
    });
    assert_eq!([same, other], [(first.0, 1), (first.0, 0)]);
}

#[test]
fn the_quota_and_the_rows_are_those_of_a_plain_map() {
    for seed in 0..200 {
        let (mut rng, mut log, mut rows) = (fastrand::Rng::with_seed(seed), Log::new(), BTreeMap::new());
        let values = [None, Some(DEFAULT.into()), Some(vec![b'a']), Some(vec![b'a'; 5000]), Some(vec![b'b'; 5000])];
        let facts = |rows: &BTreeMap<i64, Vec<u8>>| rows.values().map(|it| facts_in(Row::from_bytes(it))).sum::<u64>();
        for _ in 0..50 {
            let mut transaction = || {
                let count = rng.usize(..4);
                let mut step =
                    || ([Sign::Delete, Sign::Insert][rng.usize(..2)], rng.i64(0..4), values[rng.usize(..5)].clone());
                let mut steps = Vec::from_iter((0..count).map(|_| step()));
                steps.sort_by_key(|step| step.0 == Sign::Insert);
                (rng.u8(..8) == 0, steps)
            };
            let (batch, quota, mut after) = ([transaction(), transaction()], rng.u64(..16), rows.clone());
            for (clears, steps) in &batch {
                after.retain(|_, _| !clears);
                for (sign, key, value) in steps {
                    let stored = row(*key, value.as_deref().filter(|&it| it != DEFAULT.as_bytes()));
                    if *sign == Sign::Insert {
                        after.insert(*key, stored);
                    } else if value.is_none() || after.get(key) == Some(&stored) {
                        after.remove(key);
                    }
                }
            }
            let fits = facts(&after) <= quota.max(facts(&rows));
            assert_eq!(log.write(quota, &batch), fits, "seed {seed}");
            rows = if fits { after } else { rows };
            for key in 0..4 {
                let found = log.0.heap.find((0, Some(&vec![0, 1])), Row::from_bytes(&row(key, None))).unwrap();
                assert_eq!(found.as_ref(), rows.get(&key), "seed {seed}");
            }
        }
    }
}
