//! A network of any rules, and what all its relations must hold, by the reference evaluator alone.

use std::collections::BTreeMap;

use cutwater_datalog::{
    File,
    random::Case,
    reference::{Database, Reference, Rows},
};
use cutwater_plan::{Constant, Relation};
use cutwater_protocol::log::Transaction;
use cutwater_rows::{ChangesBuilder, Sign, Type};
use cutwater_topology::{Definition, Shard};
use fastrand::Rng;

/// A source or a program, and one of its relations.
pub(super) type Offer = (String, String);
/// Each input of a program, or each view, with the relations of which it is the union.
pub(super) type Wiring = BTreeMap<String, Vec<Offer>>;
/// The rows that a transaction deletes, and those that it inserts.
pub(super) type Edit = [Vec<(String, Vec<Constant>)>; 2];

#[derive(Default)]
pub(super) struct Model {
    /// Source `i` is named `s{i}`.
    pub sources: Vec<Source>,
    /// Program `i` is named `p{i}`, and reads only earlier ones.
    pub programs: Vec<(String, Wiring)>,
    pub views: Wiring,
    /// The index and the name of the tenant's column, in each view that is not public.
    pub tenant_columns: BTreeMap<String, (usize, String)>,
    /// Whether those views have `explain`.
    pub is_explained: bool,
    /// Query `i` is named `q{i}`.
    pub queries: Vec<String>,
    /// The declarations by which the reference evaluator knows the views.
    pub view_declarations: String,
}

pub(super) struct Source {
    pub relations: Vec<Relation>,
    pub log: Vec<Edit>,
}

/// A program or a query at one cut.
pub(super) struct Unit {
    pub text: String,
    pub reference: Reference,
    pub wiring: Wiring,
    /// Every relation.
    pub rows: Database,
}

/// All at one cut. The query's name is empty.
pub(super) struct State {
    pub positions: Vec<usize>,
    pub sources: BTreeMap<String, Database>,
    pub units: BTreeMap<String, Unit>,
}

impl Model {
    /// Each case but the last is a program, and the last is the queries. Each has a source for its inputs, and also reads
    /// relations of earlier ones that have the same types.
    pub fn random(rng: &mut Rng, cases: &[Case]) -> Model {
        let (mut model, mut offered) = (Model::default(), Vec::<(String, &Relation)>::new());
        for (index, case) in cases.iter().enumerate() {
            let mut wire = |input: &Relation| {
                let kinds = |relation: &Relation| Vec::from_iter(relation.columns.iter().map(|column| column.kind));
                let fitting = offered.iter().filter(|(_, relation)| kinds(relation) == kinds(input));
                let (derived, given): (Vec<_>, Vec<_>) = fitting.partition(|(_, relation)| relation.output);
                let mut from = rng.choose_multiple(derived, 2);
                from.extend(rng.choice(given).filter(|_| rng.u8(..4) == 0));
                let own = (from.is_empty() || rng.bool()).then(|| (format!("s{index}"), input.name.clone()));
                let from = from.into_iter().map(|(node, relation)| (node.clone(), relation.name.clone()));
                (input.name.clone(), Vec::from_iter(from.chain(own)))
            };
            let wiring = case.inputs.iter().map(&mut wire).collect();
            model.sources.push(Source { relations: case.inputs.clone(), log: Vec::new() });
            if index + 1 < cases.len() {
                model.programs.push((case.program().text, wiring));
                offered.extend(case.inputs.iter().map(|input| (format!("s{index}"), input)));
                offered.extend(case.derived.iter().map(|output| (format!("p{index}"), output)));
                continue;
            }
            for view in &case.inputs {
                let column = view.columns.iter().position(|column| column.kind == Type::Symbol).filter(|_| rng.bool());
                model.tenant_columns.extend(column.map(|at| (view.name.clone(), (at, view.columns[at].name.clone()))));
                model.view_declarations += &format!("\n{} .input {}", declaration(view), view.name);
            }
            (model.views, model.queries) = (wiring, case.derived.iter().map(|it| case.query(&it.name)).collect());
        }
        model
    }

    pub fn definition(&self) -> Definition {
        let names = |from: &[Offer]| Vec::from_iter(from.iter().map(|(node, relation)| format!("{node}.{relation}")));
        let (mut text, mut files) = (String::new(), Vec::new());
        for (index, source) in self.sources.iter().enumerate() {
            text += &format!("sources.s{index}.schema = 's{index}.dl'\n");
            files.push((format!("s{index}.dl"), source.relations.iter().map(declaration).collect()));
        }
        for (index, (rules, wiring)) in self.programs.iter().enumerate() {
            text += &format!("programs.p{index}.rules = 'p{index}.dl'\n");
            text.extend(
                wiring.iter().map(|(input, from)| format!("programs.p{index}.inputs.{input} = {:?}\n", names(from))),
            );
            files.push((format!("p{index}.dl"), rules.clone()));
        }
        for (view, from) in &self.views {
            let column = self.tenant_columns.get(view);
            let audience = column.map_or("public = true".to_owned(), |(_, name)| {
                format!("tenant_column = '{name}', explain = {}", self.is_explained)
            });
            text += &format!("views.{view} = {{ from = {:?}, {audience} }}\n", names(from));
        }
        Definition::new(&text, files.iter().map(|(path, text)| (&**path, &**text)))
    }

    /// With one of the queries, as that of a tenant or of the operator.
    pub fn state(&self, positions: Vec<usize>, query: usize, tenant: &str) -> State {
        let mut state = State { positions, sources: BTreeMap::new(), units: BTreeMap::new() };
        for (index, Source { relations, log }) in self.sources.iter().enumerate() {
            let mut rows = Database::from_iter(relations.iter().map(|relation| (relation.name.clone(), Rows::new())));
            for [deletes, inserts] in &log[..state.positions[index]] {
                deletes.iter().for_each(|(relation, row)| _ = rows.entry(relation.clone()).or_default().remove(row));
                inserts
                    .iter()
                    .for_each(|(relation, row)| _ = rows.entry(relation.clone()).or_default().insert(row.clone()));
            }
            state.sources.insert(format!("s{index}"), rows);
        }
        for (index, (rules, wiring)) in self.programs.iter().enumerate() {
            state.add(format!("p{index}"), rules.clone(), wiring, |_, _| true);
        }
        let is_visible = |view: &str, row: &[Constant]| {
            let is_own = |(column, _): &(usize, _)| row[*column] == Constant::Symbol(tenant.into());
            tenant == Shard::OPERATOR || self.tenant_columns.get(view).is_none_or(is_own)
        };
        state.add(String::new(), self.queries[query].clone() + &self.view_declarations, &self.views, is_visible);
        state
    }
}

impl Source {
    pub fn transaction(&self, edit: &Edit) -> Transaction {
        let list = |sign, (name, row): &(String, Vec<Constant>)| {
            let mut list = ChangesBuilder::default();
            list.push_values(sign, row.iter().map(Constant::value));
            (self.relations.iter().position(|relation| relation.name == *name).expect("a relation"), list.finish())
        };
        let [deletes, inserts] = [(Sign::Delete, &edit[0]), (Sign::Insert, &edit[1])]
            .map(|(sign, rows)| rows.iter().map(|row| list(sign, row)).collect());
        Transaction { deletes, inserts, ..Transaction::default() }
    }
}

impl State {
    /// The query's.
    pub fn answer(&self) -> Rows {
        let Unit { reference, rows, .. } = &self.units[""];
        reference.evaluate(rows).pop_first().expect("an answer").1
    }

    pub fn rows(&self, node: &str) -> &Database {
        self.sources.get(node).unwrap_or_else(|| &self.units[node].rows)
    }

    fn add(&mut self, name: String, text: String, wiring: &Wiring, is_visible: impl Fn(&str, &[Constant]) -> bool) {
        let union = |(input, from): (&String, &Vec<Offer>)| {
            let rows = from.iter().flat_map(|(node, relation)| &self.rows(node)[relation]);
            (input.clone(), rows.filter(|row| is_visible(input, row)).cloned().collect())
        };
        let reference = Reference::new(&[File::new("rules", &text)]).expect("the rules are sound");
        let rows = reference.evaluate_all(&wiring.iter().map(union).collect());
        self.units.insert(name, Unit { text, reference, wiring: wiring.clone(), rows });
    }
}

fn declaration(relation: &Relation) -> String {
    let columns = Vec::from_iter(relation.columns.iter().map(|column| format!("{}: {}", column.name, column.kind)));
    format!(".decl {}({}) ", relation.name, columns.join(", "))
}
