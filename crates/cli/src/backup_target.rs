//! Where `backup` and `recover` put a backup. Either succeeds only if all of it is there, and reads as `restore` would read it.
//!
//! A file gets its name only once it is whole and on disk, and a link leads to its file. A pipe, a device or the standard
//! output gets the bytes as they come, so none lies on a disk meanwhile. `restore` refuses a backup that was cut off.

use std::{
    env, fs,
    fs::File,
    io::{self, BufReader, BufWriter, IsTerminal, Read, Seek, Write},
    os::{fd::AsFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
    thread,
};

use anyhow::{Context, Result, ensure};
use cutwater_log::{Backup, Summary};
use serde::Serialize;
use tempfile::NamedTempFile;

use crate::report_json;

/// The name of a standard stream.
pub const STANDARD_STREAM: &str = "-";

pub struct BackupTarget {
    name: PathBuf,
    kind: Kind,
}

enum Kind {
    /// A path that is no link, where a plain file is or is to be.
    File(PathBuf),
    Stream(File),
    StandardOutput(File),
}

impl BackupTarget {
    /// A named pipe is opened here, which waits for its reader.
    pub fn open(name: &Path) -> Result<BackupTarget> {
        let kind = Kind::of(name).with_context(|| cannot_write(name))?;
        if let Kind::Stream(stream) | Kind::StandardOutput(stream) = &kind {
            ensure!(!stream.is_terminal(), "{} is a terminal: name a file, or redirect the output", name.display());
            ensure!(
                !is_same_file(&stream.metadata()?, io::stderr()),
                "messages would become part of the backup: redirect the standard error elsewhere"
            );
        }
        Ok(BackupTarget { name: name.to_owned(), kind })
    }

    /// Where there should be room for as much again.
    pub fn scratch_folder(&self) -> PathBuf {
        if let Kind::File(path) = &self.kind { folder_of(path).to_owned() } else { env::temp_dir() }
    }

    /// Saves the backup that `write` makes.
    pub fn save<T>(&self, write: impl FnOnce(&mut dyn Write) -> Result<T>) -> Result<(T, Summary)> {
        match &self.kind {
            Kind::File(path) => self.replace(path, write),
            Kind::Stream(stream) | Kind::StandardOutput(stream) => self.send(stream, write),
        }
    }

    /// Prints the command's outcome, where it does not become part of the backup.
    pub fn report(&self, outcome: &impl Serialize) -> Result<()> {
        let Kind::StandardOutput(_) = self.kind else { return report_json(outcome) };
        tell!("{}", serde_json::to_string(outcome)?);
        Ok(())
    }

    fn replace<T>(&self, path: &Path, write: impl FnOnce(&mut dyn Write) -> Result<T>) -> Result<(T, Summary)> {
        let cannot_write = || cannot_write(&self.name);
        let mut draft = NamedTempFile::new_in(folder_of(path)).with_context(cannot_write)?;
        let written = buffered(&mut draft, write).context("no backup was saved")?;
        draft.as_file().sync_all().and_then(|()| draft.rewind()).with_context(cannot_write)?;
        let summary = verify(draft.as_file()).context("no backup was saved; take it again")?;
        draft.persist(path).with_context(cannot_write)?;
        File::open(folder_of(path)).and_then(|folder| folder.sync_all()).with_context(cannot_write)?;
        Ok((written, summary))
    }

    fn send<T>(&self, stream: &File, write: impl FnOnce(&mut dyn Write) -> Result<T>) -> Result<(T, Summary)> {
        let (copy, to_verifier) = io::pipe()?;
        let verifier = thread::spawn(move || {
            let summary = verify(&copy);
            // The writer must not take the verifier's end for that of the stream.
            io::copy(&mut &copy, &mut io::sink()).map_err(Into::into).and(summary)
        });
        let is_partial = || format!("{} has no whole backup; take it again", self.name.display());
        let written = buffered(Tee(stream, to_verifier), write).with_context(is_partial)?;
        let summary = verifier.join().expect("the verifier does not panic").with_context(is_partial)?;
        match stream.sync_all() {
            // That is a pipe's or a socket's answer.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {}
            synced => synced.with_context(is_partial)?,
        }
        Ok((written, summary))
    }
}

impl Kind {
    fn of(name: &Path) -> io::Result<Kind> {
        let output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        match fs::metadata(name) {
            _ if name == STANDARD_STREAM => Ok(Kind::StandardOutput(output)),
            Ok(file) if is_same_file(&file, &output) => Ok(Kind::StandardOutput(output)),
            Ok(file) if file.is_file() => name.canonicalize().map(Kind::File),
            Ok(_) => File::options().write(true).open(name).map(Kind::Stream),
            // A circle of links is another error, so this ends.
            Err(error) if error.kind() == io::ErrorKind::NotFound => match name.read_link() {
                Ok(next) => Kind::of(&folder_of(name).join(next)),
                Err(_) => Ok(Kind::File(name.to_owned())),
            },
            Err(error) => Err(error),
        }
    }
}

/// Writes all to both.
struct Tee<A, B>(A, B);

impl<A: Write, B: Write> Write for Tee<A, B> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write_all(bytes).and_then(|()| self.1.write_all(bytes)).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush().and_then(|()| self.1.flush())
    }
}

fn buffered<T>(out: impl Write, write: impl FnOnce(&mut dyn Write) -> Result<T>) -> Result<T> {
    let mut out = BufWriter::new(out);
    let written = write(&mut out)?;
    Ok(out.flush().map(|()| written)?)
}

fn is_same_file(file: &fs::Metadata, stream: impl AsFd) -> bool {
    let own = stream.as_fd().try_clone_to_owned().and_then(|stream| File::from(stream).metadata());
    own.is_ok_and(|own| (own.dev(), own.ino()) == (file.dev(), file.ino()))
}

fn folder_of(file: &Path) -> &Path {
    file.parent().filter(|folder| *folder != "").unwrap_or(Path::new("."))
}

fn cannot_write(name: &Path) -> String {
    format!("cannot write {}", name.display())
}

/// Reads a backup as a restore would.
pub fn verify(backup: impl Read) -> Result<Summary> {
    Ok(Backup::open(BufReader::new(backup))?.verify()?)
}
