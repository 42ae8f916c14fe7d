//! Holds a query that is asked once, and the preview of a write, to the reference evaluator.

use cutwater_api::{ErrorCode, RelationRows, Row, Supposed};
use cutwater_datalog::reference::Rows;
use cutwater_gateway::Cursor;
use cutwater_protocol::examine::Question;
use cutwater_topology::{Shard, SourceId};
use fastrand::Rng;

use super::{Run, checker::row, model::State};

impl Run {
    pub(super) async fn ask_once(&self, rng: &mut Rng, (tenant, cursor): (&str, Cursor), query: usize, state: &State) {
        let text = self.model.borrow().queries[query].clone();
        match self.ask::<RelationRows>(rng, (tenant, cursor), Question::Ask(text)).await {
            Ok(answer) => assert_eq!(distinct(&answer.rows), state.answer()),
            Err(code) => return assert_eq!(code, ErrorCode::CursorGone),
        }
        self.count("asked");
    }

    /// Supposes the transaction that each source has next.
    pub(super) async fn suppose(&self, rng: &mut Rng, (tenant, cursor): (&str, Cursor), query: usize, state: &State) {
        let (mut positions, mut transactions) = (state.positions.clone(), Vec::new());
        for (index, source) in self.model.borrow().sources.iter().enumerate() {
            if let Some(edit) = source.log.get(positions[index]) {
                transactions.push((SourceId(index), source.transaction(edit)));
                positions[index] += 1;
            }
        }
        let supposed: Supposed = match self.ask(rng, (Shard::OPERATOR, cursor), Question::Suppose(transactions)).await {
            Ok(supposed) => supposed,
            Err(code) => return assert_eq!(code, ErrorCode::CursorGone),
        };
        let (before, after) = (state.answer(), self.model.borrow().state(positions, query, tenant).answer());
        let mut own =
            supposed.queries.into_iter().filter(|it| it.tenant.as_deref().unwrap_or(Shard::OPERATOR) == tenant);
        let change = own.find(|it| it.query == format!("q{query}")).map(|it| it.change);
        assert_eq!((change.is_some(), supposed.broken), (before != after, Vec::new()));
        if let Some(change) = change {
            assert_eq!((distinct(&change.insert), distinct(&change.delete)), (&after - &before, &before - &after));
            self.count("supposed");
        }
    }
}

fn distinct(rows: &[Row]) -> Rows {
    let distinct = Rows::from_iter(rows.iter().map(|values| row(values)));
    assert_eq!(distinct.len(), rows.len(), "a row comes twice");
    distinct
}
