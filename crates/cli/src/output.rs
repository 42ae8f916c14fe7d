//! What a command prints beside its work. A reader that has gone, such as `head`, changes neither the work nor the exit status.

use std::io;

use anyhow::Result;

/// Prints a line on standard error, if that can be written. `eprintln!` would panic.
#[macro_export]
macro_rules! tell {
    ($($text:tt)*) => {
        _ = std::io::Write::write_all(&mut std::io::stderr(), (format!($($text)*) + "\n").as_bytes())
    };
}

/// Prints the outcome of a command that has done its work.
pub fn report(outcome: impl std::fmt::Display) -> Result<()> {
    use io::Write;
    unless_unread(writeln!(io::stdout(), "{outcome}").map_err(Into::into))
}

/// The same, as one line of JSON.
pub fn report_json(outcome: &impl serde::Serialize) -> Result<()> {
    report(serde_json::to_string(outcome)?)
}

/// Takes it for no error that whoever reads the output has had enough.
pub fn unless_unread(printed: Result<()>) -> Result<()> {
    printed.or_else(|error| match error.downcast_ref::<io::Error>().map(io::Error::kind) {
        Some(io::ErrorKind::BrokenPipe) => Ok(()),
        _ => Err(error),
    })
}
