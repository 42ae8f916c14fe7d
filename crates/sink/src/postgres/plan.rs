//! How Postgres is to plan the sink's joins. After a large diff its statistics are far off, so it is left no choice.
//!
//! The settings hold only while one statement is planned. That undoes them as its first step, before any trigger of the user's runs.

/// How a statement finds a table's rows.
#[derive(Clone, Copy)]
pub(super) enum Join {
    /// One at a time, by the index on their hash. The statement must have no condition that another index could serve.
    Index,
    /// All at once.
    Hash,
}

/// A statement that takes its rows from a relation `given`, and returns those that it finds or changes.
pub(super) struct Statement {
    pub(super) sql: String,
    pub(super) join: Option<Join>,
}

impl Join {
    /// The statements to run before one that is to join so.
    pub(super) fn force(self) -> String {
        self.settings().iter().map(|(name, value)| format!("SET LOCAL {name} = {value};")).collect()
    }

    /// A condition that holds, and gives the settings their usual values.
    pub(super) fn undo(self) -> String {
        let reset = |(name, _): &(&str, bool)| format!("pg_catalog.set_config('{name}', NULL, true) IS NOT NULL");
        Vec::from_iter(self.settings().iter().map(reset)).join(" AND ")
    }

    /// A plan with a step that is turned off seems so costly that it would be compiled, so `jit` is off too.
    fn settings(self) -> &'static [(&'static str, bool)] {
        match self {
            Join::Index => &[
                ("enable_nestloop", true),
                ("enable_indexscan", true),
                ("enable_indexonlyscan", false),
                ("enable_bitmapscan", false),
                ("enable_seqscan", false),
                ("jit", false),
            ],
            Join::Hash => {
                &[("enable_hashjoin", true), ("enable_nestloop", false), ("enable_mergejoin", false), ("jit", false)]
            }
        }
    }
}
