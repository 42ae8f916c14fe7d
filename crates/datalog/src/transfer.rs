//! What `.input`, `.output` and `.printsize` ask of a program that runs alone. In a network, rows travel by streams.

/// One directive, for one relation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transfer {
    /// The name of one of the plan's inputs, or else of one of its outputs.
    pub relation: String,
    /// Which directive it is.
    pub direction: Direction,
    /// Relative to the folder of facts or of outputs. Without one, standard input or output.
    pub file: Option<String>,
    /// What separates columns. It is not empty.
    pub delimiter: String,
    /// Whether the first line names the columns.
    pub headers: bool,
}

/// Which way rows go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Direction {
    /// `.input`
    Input,
    /// `.output`
    Output,
    /// `.printsize`: only the number of rows is wanted, on standard output.
    Size,
}
