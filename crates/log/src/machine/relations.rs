//! How a source's log takes the declaration of its relations.
//!
//! A declaration is the whole table, as the catalog has it, so to repeat one changes nothing. It may add relations after the
//! last, and columns with defaults. It may turn one without rows into a hole, which is what becomes of one whose revision was discarded. Nothing else changes.

use std::collections::BTreeSet;

use bytes::Bytes;
use cutwater_topology::RelationTable;

/// The first byte of such an entry.
pub(super) const TAG: u8 = 4;

/// The entry that declares a table.
pub(crate) fn declaration(table: &RelationTable) -> Bytes {
    [&[TAG], &table.encode()[..]].concat().into()
}

/// The table of a log that has `declared` one and has rows at some indexes, once it has taken the `next`. Or else why it cannot.
pub(super) fn extend(
    declared: &RelationTable,
    with_rows: &BTreeSet<usize>,
    mut next: RelationTable,
) -> Result<RelationTable, String> {
    if !declared.source.is_empty() && declared.source != next.source {
        return Err(format!("it is the log of `{}`", declared.source));
    }
    while next.relations.pop_if(|relation| relation.is_none()).is_some() {}
    for (index, (old, new)) in declared.relations.iter().zip(&mut next.relations).enumerate() {
        match (old, new) {
            (Some(old), None) if with_rows.contains(&index) => return Err(format!("it has rows of `{}`", old.name)),
            // An earlier declaration has come late.
            (Some(old), Some(new)) if old.extends(new).is_ok() => new.clone_from(old),
            (old, Some(new)) if old.as_ref().is_none_or(|old| new.extends(old).is_err()) => {
                let owner =
                    old.as_ref().map_or("a relation that is gone".to_owned(), |old| format!("its `{}`", old.name));
                return Err(format!("`{}` would take the place of {owner}", new.name));
            }
            _ => {}
        }
    }
    next.relations.extend(declared.relations.iter().skip(next.relations.len()).cloned());
    // A log from before format 10 may have rows that no catalog explains. Their index is not given again.
    let used = with_rows.last().map_or(0, |last| last + 1);
    next.relations.resize(next.relations.len().max(used), None);
    Ok(next)
}

#[cfg(test)]
mod tests {
    use cutwater_plan::{Column, Constant};
    use cutwater_rows::Type;
    use cutwater_topology::Declaration;

    use super::*;

    /// Each letter is a relation, and `_` is a hole.
    fn table(source: &str, letters: &str) -> RelationTable {
        let relation = |name: char| Declaration { name: name.into(), ..Declaration::default() };
        RelationTable {
            source: source.into(),
            relations: letters.chars().map(|it| (it != '_').then(|| relation(it))).collect(),
        }
    }

    #[test]
    fn a_table_only_grows_and_no_index_is_given_twice() {
        for (declared, with_rows, next, expected) in [
            ("a", &[0][..], "ab", Some("ab")),
            ("ab", &[0, 1], "a", Some("ab")),
            ("ab", &[0, 1], "a_", Some("ab")),
            ("ab", &[0], "a_b", Some("a_b")),
            ("ab", &[0, 1], "a_c", None),
            ("ab", &[], "ac", None),
            ("a_c", &[], "ab", None),
            ("", &[0, 2], "a", Some("a__")),
        ] {
            let extended = extend(&table("s", declared), &with_rows.iter().copied().collect(), table("s", next));
            assert_eq!(extended.ok(), expected.map(|it| table("s", it)), "{declared} and {next}");
        }
    }

    #[test]
    fn a_relation_keeps_the_columns_that_it_has_gained_and_their_defaults() {
        let with = |defaults: &[i64]| {
            let columns = vec![Column { name: "n".into(), kind: Type::Number }; 1 + defaults.len()];
            let defaults = defaults.iter().copied().map(Constant::Number).collect();
            let relations = vec![Some(Declaration { name: "a".into(), columns, defaults, ..Declaration::default() })];
            RelationTable { source: "s".into(), relations }
        };
        let extended = [&[][..], &[1, 2], &[2]].map(|next| extend(&with(&[1]), &BTreeSet::new(), with(next)).ok());
        assert_eq!(extended, [Some(with(&[1])), Some(with(&[1, 2])), None]);
    }

    #[test]
    fn the_log_of_one_source_is_not_taken_for_anothers() {
        assert!(extend(&table("eu", "a"), &BTreeSet::new(), table("us", "a")).is_err());
    }
}
