//! What a transaction would do to the rows of its source.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_protocol::{
    examine::Failure,
    log::{Scope, Transaction},
};
use cutwater_rows::{Arity, Changes, Row, Sign, Tally, Type};
use cutwater_topology::{Output, Publisher, SourceId};

use super::{Differences, symbols, want};
use crate::task::Cluster;

pub(super) async fn effect(cluster: &Cluster, id: SourceId, transaction: &Transaction) -> Result<Differences, Failure> {
    let Transaction { clears, deletes, inserts, .. } = transaction;
    let mut differences = Differences::new();
    for relation in
        BTreeSet::from_iter(deletes.iter().chain(inserts).map(|it| it.0).chain(clears.iter().map(|it| it.relation)))
    {
        // The gateway has read it by the latest revision.
        let source = cluster.network.sources.get(id.0).filter(|source| relation < source.relations.len());
        let source = source.ok_or(Failure::Gone)?;
        let columns = &source.relations[relation].columns;
        let key = source.keys.get(&relation).cloned().unwrap_or_else(|| (0..columns.len()).collect());
        let own = |lists: &[(usize, Changes)]| {
            Changes::from_iter(lists.iter().filter(|it| it.0 == relation).flat_map(|it| it.1.iter()))
        };
        let (deletes, inserts) = (own(deletes), own(inserts));
        if deletes.iter().chain(inserts.iter()).any(|(_, row)| row.values().count() > columns.len()) {
            return Err(Failure::Gone);
        }
        let scopes = Vec::from_iter(clears.iter().filter(|scope| scope.relation == relation));
        let prefixes = scopes.iter().map(|scope| (Sign::Delete, Row::from_bytes(&scope.prefix)));
        let touched = Changes::from_iter(deletes.iter().chain(prefixes));
        let is_in_scopes = |column| scopes.iter().all(|scope| column < Row::from_bytes(&scope.prefix).values().count());
        let in_every_row = key.iter().filter(|&&column| column < source.required_columns(relation));
        let by_symbol = in_every_row.filter(|&&column| columns[column].kind == Type::Symbol && is_in_scopes(column));
        let slice =
            by_symbol.map(|&column| (column, symbols([&touched, &inserts], column))).min_by_key(|it| it.1.len());
        let output = Output { publisher: Publisher::Source(id), relation };
        let present = cluster.load(want(&[output], slice.as_ref().map(|(column, symbols)| (*column, symbols)))).await;
        let net = apply(present.values(), (&key, &source.arity(relation)), &scopes, (&deletes, &inserts));
        differences.extend((!net.is_empty()).then(|| (output, net.to_changes())));
    }
    Ok(differences)
}

/// The net effect on a relation, given at least those of its rows that the transaction touches.
fn apply<'r>(
    present: impl Iterator<Item = &'r Changes>,
    (key, arity): (&[usize], &Arity),
    scopes: &[&Scope],
    (deletes, inserts): (&Changes, &Changes),
) -> Tally {
    let key_of = |row: Row| {
        let mut bytes = Vec::new();
        Row::from_bytes(&Row::encode(arity.values_of(row))).project(key, &mut bytes);
        bytes
    };
    let (replaced, mut patterns) = (BTreeSet::from_iter(inserts.iter().map(|it| key_of(it.1))), BTreeMap::new());
    deletes.iter().for_each(|(_, pattern)| patterns.entry(key_of(pattern)).or_insert_with(Vec::new).push(pattern));
    let (mut net, cleared) = (Tally::default(), BTreeSet::from_iter(scopes.iter().map(|scope| &scope.prefix[..])));
    let lengths = BTreeSet::from_iter(cleared.iter().map(|prefix| prefix.len()));
    for (_, row) in arity.fit(inserts).iter() {
        if net.count(row) == 0 {
            net.add(Sign::Insert, row);
        }
    }
    for (_, row) in present.flat_map(Changes::iter) {
        let key = key_of(row);
        let is_deleted = patterns.get(&key).is_some_and(|patterns| patterns.iter().any(|&it| arity.matches(it, row)));
        let is_cleared =
            lengths.iter().filter_map(|&length| row.as_bytes().get(..length)).any(|it| cleared.contains(it));
        if is_cleared || is_deleted || replaced.contains(&key) {
            net.add(Sign::Delete, row);
        }
    }
    net
}
