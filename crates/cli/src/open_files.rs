//! The limit on open files. Shells and systemd set a soft one of 1,024, and each log takes several.

use std::io;

use anyhow::{Context, Result};
use cutwater_topology::OPEN_FILES_REMEDY;
use rustix::{
    io::Errno,
    process::{Resource, Rlimit, getrlimit, setrlimit},
};

/// Raises it as far as it goes without privileges, and gives it.
pub fn raise_limit() -> Result<u64> {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
        .context("cannot raise the limit on open files")?;
    Ok(maximum.unwrap_or(u64::MAX))
}

/// Does something under the highest limit, and says what to do if that was too low.
pub fn with_highest_limit(work: impl FnOnce() -> Result<()>) -> Result<()> {
    let limit = raise_limit()?;
    // An error that has been given a file's name has lost its number.
    let too_many = io::Error::from(Errno::MFILE).to_string();
    work().map_err(|error| match format!("{error:#}").contains(&too_many) {
        true => {
            error.context(format!("this command needs more than its limit of {limit} open files: {OPEN_FILES_REMEDY}"))
        }
        false => error,
    })
}
