//! What `apply --preview` prints: the counts as JSON, and on standard error an account for a person.

use std::{cmp::Reverse, collections::BTreeSet};

use anyhow::Result;
use cutwater_api::{AnswerPreview, BrokenQuery, DroppedFacts, Preview};
use serde_json::json;

use super::{
    notation::{show_row, show_value},
    status::some_of,
};
use crate::counted;

/// How many answers, relations, and how many broken or undecided queries, a person is shown.
const SHOWN: usize = 10;

pub(super) fn print(
    Preview { cut, revision, rebuilt, dropped_facts, broken, undecided, queries }: &Preview,
) -> Result<()> {
    tell!("compared with revision {revision} at cut {cut}; this is only a preview");
    match &rebuilt[..] {
        [] => tell!("it would rebuild no program"),
        _ => tell!("it would build {}: {}", counted(rebuilt.len(), "program"), some_of(rebuilt)),
    }
    describe_facts(dropped_facts);
    let other = if undecided.is_empty() { "" } else { "other " };
    describe_queries("it cannot tell what would become of", undecided);
    describe_queries("it would break", broken);
    if broken.is_empty() {
        tell!("it would break no {other}query");
    }
    match queries.is_empty() {
        true => tell!("it would change no {other}answer"),
        false => describe_answers(queries),
    }
    let counts = |it: &AnswerPreview| {
        let AnswerPreview { tenant, query, inserts, deletes, .. } = it;
        json!({"tenant": tenant, "query": query, "inserts": inserts, "deletes": deletes})
    };
    let mut document = json!({"cut": cut, "queries": Vec::from_iter(queries.iter().map(counts))});
    for (name, list) in [("broken", broken), ("undecided", undecided)].into_iter().filter(|(_, list)| !list.is_empty())
    {
        document[name] = json!(list);
    }
    if !dropped_facts.is_empty() {
        document["dropped_facts"] = json!(dropped_facts);
    }
    crate::report_json(&document)
}

fn describe_facts(dropped: &[DroppedFacts]) {
    if dropped.is_empty() {
        return;
    }
    tell!("it would drop the facts of {}, which takes --drop-facts:", counted(dropped.len(), "relation"));
    for DroppedFacts { relation, rows } in dropped.iter().take(SHOWN) {
        tell!(
            "  `{relation}`: {}",
            rows.map_or("its log does not answer".to_owned(), |it| counted(it as usize, "row"))
        );
    }
    describe_rest(dropped.len());
}

pub(super) fn describe_queries(heading: &str, queries: &[BrokenQuery]) {
    if queries.is_empty() {
        return;
    }
    tell!("{heading} {} of the queries:", queries.len());
    for BrokenQuery { tenant, query, reason } in queries.iter().take(SHOWN) {
        tell!("  `{query}` of {}: {reason}", owner(tenant));
    }
    describe_rest(queries.len());
}

/// The largest changes first.
fn describe_answers(answers: &[AnswerPreview]) {
    let tenants = counted(BTreeSet::from_iter(answers.iter().map(|answer| &answer.tenant)).len(), "tenant");
    let (inserts, deletes) = answers.iter().fold((0, 0), |sums, it| (sums.0 + it.inserts, sums.1 + it.deletes));
    tell!("it would change {} of {tenants}, by +{inserts} -{deletes} rows:", counted(answers.len(), "answer"));
    let mut largest = Vec::from_iter(answers);
    largest.sort_by_key(|answer| Reverse(answer.inserts + answer.deletes));
    for AnswerPreview { tenant, query, inserts, deletes, sample } in largest.into_iter().take(SHOWN) {
        tell!("  `{query}` of {}: +{inserts} -{deletes}", owner(tenant));
        sample.delete.iter().for_each(|row| tell!("    - {}", show_row(query, row)));
        sample.insert.iter().for_each(|row| tell!("    + {}", show_row(query, row)));
    }
    describe_rest(answers.len());
}

fn describe_rest(count: usize) {
    if count > SHOWN {
        tell!("  and {} more", count - SHOWN);
    }
}

pub(super) fn owner(tenant: &Option<String>) -> String {
    tenant.as_deref().map_or("the operator".to_owned(), |name| show_value(&name.into()))
}
