//! An error that a rule meets while it is evaluated: a `sum` or an expression that does not fit in 64 bits.
//!
//! Errors are rows, of the relation [`Plan::errors`](crate::Plan::errors), which ordinary rules derive. So whether there is
//! one follows from the inputs alone, and not from the order of joins, rows or changes.

use std::fmt;

use cutwater_rows::{Changes, Sign, Type, Value};
use serde::{Deserialize, Serialize};

use crate::plan::{Column, Constant, Relation, Term};

/// Why a program or a query has no result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleError {
    /// The relation that the rule derives.
    pub relation: String,
    /// What is wrong, with the text of the rule.
    pub message: String,
}

impl RuleError {
    /// The relation of errors, which has a rank and the two fields. Its costs count as those of a declared one.
    pub fn relation(declared: &str) -> Relation {
        let columns = [Type::Number, Type::Symbol, Type::Symbol].map(|kind| Column { name: String::new(), kind });
        Relation::internal(format!("{declared}#errors"), columns.into())
    }

    /// Its row. Rules of earlier strata have lower ranks, as their errors may cause those of later ones.
    pub fn terms(&self, rank: usize) -> Vec<Term> {
        let [relation, message] = [&self.relation, &self.message].map(|text| Constant::Symbol(text.as_str().into()));
        [Constant::Number(rank as i64), relation, message].map(Term::Constant).into()
    }

    /// The one to report, of those that some changes insert into the relation of errors.
    pub fn first_of<'a>(lists: impl IntoIterator<Item = &'a Changes>) -> Option<RuleError> {
        let inserted = lists.into_iter().flat_map(Changes::iter).filter(|(sign, _)| *sign == Sign::Insert);
        let (_, row) = inserted.min_by_key(|(_, row)| row.values().next())?;
        let mut texts = row.values().skip(1).map(|value: Value| value.to_string());
        Some(RuleError { relation: texts.next()?, message: texts.next()? })
    }
}

impl fmt::Display for RuleError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.message)
    }
}

impl std::error::Error for RuleError {}
