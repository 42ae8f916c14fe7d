//! Made-up rows for the inputs of a case, as its text asks for them.
//!
//! `.input link // 5000 id skewed:100` draws 5,000 rows, with one word for each column. A symbol is `v` and a number.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use cutwater_datalog::{Plan, plan::RelationId};
use cutwater_engine::Transaction;
use cutwater_rows::{ChangesBuilder, Sign, Type, Value};
use fastrand::Rng;

pub struct Data {
    inputs: Vec<Input>,
    random: Rng,
    updates: usize,
    /// The place of the row that the last update deleted.
    vacant: Option<usize>,
}

struct Input {
    relation: RelationId,
    /// The type of each column, how it is drawn, and that way's parameter.
    columns: Vec<(Type, String, i64)>,
    /// A row may have been drawn for several places.
    places: Vec<Vec<i64>>,
    counts: BTreeMap<Vec<i64>, usize>,
}

impl Data {
    pub fn new(text: &str, plan: &Plan) -> Result<Data> {
        let (mut inputs, mut random) = (Vec::new(), Rng::with_seed(1));
        for (relation, declared) in plan.inputs() {
            let start = format!(".input {} // ", declared.name);
            let mut words = text.lines().find_map(|line| line.strip_prefix(&start)).context(start)?.split(' ');
            let places = vec![Vec::new(); words.next().unwrap_or_default().parse()?];
            let columns = declared.columns.iter().zip(words).map(|(column, word)| {
                let (way, parameter) = word.split_once(':').unwrap_or((word, "1"));
                Ok((column.kind, way.to_owned(), parameter.parse()?))
            });
            let mut input = Input { relation, columns: columns.collect::<Result<_>>()?, places, counts: [].into() };
            (0..input.places.len()).for_each(|place| _ = input.fill(place, &mut random));
            inputs.push(input);
        }
        Ok(Data { inputs, random, updates: 0, vacant: None })
    }

    pub fn all(&self) -> Transaction {
        self.inputs.iter().flat_map(|input| input.encode(Sign::Insert, input.counts.keys())).collect()
    }

    /// The inputs take turns to lose a row and then to get another in its place.
    pub fn update(&mut self) -> Transaction {
        let turn = self.updates / 2 % self.inputs.len();
        let input = &mut self.inputs[turn];
        self.updates += 1;
        if let Some(place) = self.vacant.take() {
            let is_new = input.fill(place, &mut self.random);
            return input.encode(Sign::Insert, is_new.then_some(&input.places[place]));
        }
        let row = &input.places[*self.vacant.insert(self.random.usize(..input.places.len()))];
        input.counts.entry(row.clone()).and_modify(|count| *count -= 1);
        let gone = input.counts.extract_if(row.clone()..=row.clone(), |_, count| *count == 0).count() > 0;
        input.encode(Sign::Delete, gone.then_some(row))
    }
}

impl Input {
    /// Draws the row for a place. Returns whether no other place has it.
    fn fill(&mut self, place: usize, random: &mut Rng) -> bool {
        let mut row: Vec<i64> = Vec::new();
        for &(_, ref way, n) in &self.columns {
            let last = row.last().copied().unwrap_or_default();
            row.push(match way.as_str() {
                "id" => place as i64 / n,
                "any" => random.i64(0..n),
                // Zipf's law: the k-th number is drawn about 1/k times as often as the first.
                "skewed" => ((n + 1) as f64).powf(random.f64()) as i64 - 1,
                // The rest follow from the column before.
                "parent" => last / n,
                "near" => last + random.i64(-n..=n),
                "block" => last / n * n + random.i64(0..n),
                "above" => last + (n as f64).powf(random.f64()) as i64,
                _ => panic!("`{way}` is no way to draw a column"),
            });
        }
        self.places[place].clone_from(&row);
        *self.counts.entry(row).and_modify(|count| *count += 1).or_insert(1) == 1
    }

    fn encode<'a>(&self, sign: Sign, rows: impl IntoIterator<Item = &'a Vec<i64>>) -> Transaction {
        let mut changes = ChangesBuilder::default();
        for row in rows {
            let texts: Vec<_> = row.iter().map(|number| format!("v{number}")).collect();
            let value = |(at, (kind, ..)): (usize, &(Type, _, _))| match kind {
                Type::Number => Value::Number(row[at]),
                Type::Symbol => Value::Symbol(texts[at].as_bytes()),
            };
            changes.push_values(sign, self.columns.iter().enumerate().map(value));
        }
        vec![(self.relation, changes.finish())]
    }
}
