//! Where `cutwater write` gets rows from: a file, a pipe or a command, as a copy that nobody else can change.

use std::{
    fmt,
    fs::File,
    io,
    path::Path,
    process::{Command, Stdio},
};

use anyhow::{Context, Result, ensure};

use super::open;

#[derive(Clone, Copy)]
pub enum Origin<'a> {
    File(&'a Path),
    /// Its writer may have failed, and nothing tells.
    Pipe(&'a Path),
    Command(&'a str),
}

impl<'a> Origin<'a> {
    /// One that is missing is no pipe, or it could be found half written later.
    pub fn of(path: &'a Path) -> Origin<'a> {
        let is_pipe = if path == "-" { !Path::new("/dev/stdin").is_file() } else { path.exists() && !path.is_file() };
        if is_pipe { Origin::Pipe(path) } else { Origin::File(path) }
    }

    pub fn path(self) -> Option<&'a Path> {
        match self {
            Origin::File(path) | Origin::Pipe(path) => Some(path).filter(|path| *path != "-"),
            Origin::Command(_) => None,
        }
    }

    /// In small letters, and empty if it has none.
    pub fn extension(self) -> String {
        self.path().and_then(Path::extension).unwrap_or_default().to_string_lossy().to_lowercase()
    }

    /// All of it, so that what is written is what was checked.
    pub fn copy(self) -> Result<File> {
        let mut copy = tempfile::tempfile().context("there is no room for a copy; set TMPDIR")?;
        let copied = match self {
            Origin::File(path) | Origin::Pipe(path) => copy_file(path, &mut copy),
            Origin::Command(command) => copy_output(command, &mut copy),
        };
        copied.map(|()| copy).with_context(|| format!("cannot read {self}"))
    }
}

impl fmt::Display for Origin<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self, self.path()) {
            (_, Some(path)) => path.display().fmt(f),
            (Origin::Command(_), _) => f.write_str("the command's output"),
            _ => f.write_str("standard input"),
        }
    }
}

const CANNOT_COPY: &str = "cannot copy it into the temporary folder, which TMPDIR names";

fn copy_file(path: &Path, copy: &mut File) -> Result<()> {
    let mut file = open(path)?;
    let stamp = |file: &File| file.metadata().map(|it| it.is_file().then(|| (it.len(), it.modified().ok())));
    let before = stamp(&file)?;
    io::copy(&mut file, copy).context(CANNOT_COPY)?;
    ensure!(stamp(&file)? == before, "it changed while it was read; run the command again once it is whole");
    Ok(())
}

/// A plain `sh` would hide the failure of any step but the last.
fn copy_output(command: &str, copy: &mut File) -> Result<()> {
    let mut shell = Command::new("bash");
    let mut shell = shell
        .args(["-e", "-o", "pipefail", "-c", "--", command])
        .stdout(Stdio::piped())
        .spawn()
        .context("cannot run bash")?;
    let copied = io::copy(&mut shell.stdout.take().expect("a pipe"), copy);
    let status = shell.wait()?;
    copied.context(CANNOT_COPY)?;
    ensure!(status.success(), "it failed ({status}), so nothing is written");
    Ok(())
}
