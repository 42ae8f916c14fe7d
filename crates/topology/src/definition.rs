//! The text of a network: its network file, and every file that it names.
//!
//! A cluster keeps the definition that it was started from, so that it can tell later, whatever has become of the
//! files and of the compiler, whether a network is the one that its data belongs to.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt, fs, io,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use cutwater_datalog::{Diagnostic, Diagnostics, File, ambiguity};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{
    Network, capacity,
    errors::Errors,
    manifest::{Manifest, Text, ViewEntry},
};

/// Everything that [`Network::check`] reads.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Definition {
    /// Where the network file was. Only diagnostics use it.
    folder: String,
    name: String,
    text: String,
    /// By the path that the network file gives: the text, or why it could not be read.
    files: BTreeMap<String, Result<Arc<str>, String>>,
    /// It has not if it was stored before format 13. See [`crate::tenancy`].
    #[serde(default)]
    pub(crate) has_all_tenant_columns: bool,
    #[serde(skip)]
    digest: CachedDigest,
}

/// A definition's digest, once that is known. It follows from the rest, so it is neither compared nor shown.
#[derive(Clone, Default, Eq)]
struct CachedDigest(OnceLock<u64>);

impl PartialEq for CachedDigest {
    fn eq(&self, _: &CachedDigest) -> bool {
        true
    }
}

impl fmt::Debug for CachedDigest {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("..")
    }
}

/// What has been left out of a definition that follows another. Most revisions change few files, and a catalog may have hundreds.
#[derive(Serialize, Deserialize)]
pub(crate) struct Omitted {
    /// The files that are as in that other.
    paths: Vec<String>,
    /// That of the whole, so that no reader goes through those files again.
    digest: u64,
}

/// Why a network could not be loaded.
#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    /// The network file itself is missing, or is not text.
    #[error("cannot read {}: {reason}", path.display())]
    Unreadable {
        /// As it was given.
        path: PathBuf,
        /// What the system said.
        reason: io::Error,
    },
    /// The network has errors.
    #[error(transparent)]
    Invalid(#[from] Diagnostics),
}

impl Definition {
    /// A definition from the text of a network file, and the path and text of each file that it names.
    pub fn new<'a>(network: &str, files: impl IntoIterator<Item = (&'a str, &'a str)>) -> Definition {
        Definition {
            folder: String::new(),
            name: "network.toml".to_owned(),
            text: network.to_owned(),
            files: files.into_iter().map(|(path, text)| (path.to_owned(), Ok(text.into()))).collect(),
            has_all_tenant_columns: true,
            digest: CachedDigest::default(),
        }
    }

    /// Reads a network file and the files that it names. What is wrong with those is left for [`Network::check`].
    pub fn read(path: &Path) -> Result<Definition, LoadError> {
        let text = fs::read_to_string(path).map_err(|reason| LoadError::Unreadable { path: path.into(), reason })?;
        let folder = path.parent().unwrap_or(path);
        let file = File::new("", text);
        let mut files = BTreeMap::new();
        for named in Manifest::parse(&file.text, &mut Errors::new(&file)).paths() {
            let read = || fs::read_to_string(folder.join(named)).map(Arc::from).map_err(|error| error.to_string());
            files.entry(named.to_owned()).or_insert_with(read);
        }
        Ok(Definition {
            folder: folder.display().to_string(),
            name: path.file_name().unwrap_or_default().display().to_string(),
            text: file.text,
            files,
            has_all_tenant_columns: true,
            digest: CachedDigest::default(),
        })
    }

    /// The same without the files that the one `before` has too, and what it takes to put those back.
    pub(crate) fn abridged(self: &Arc<Self>, before: Option<&Definition>) -> (Arc<Definition>, Option<Omitted>) {
        let is_as_before = |path: &String| before.is_some_and(|it| it.files.get(path) == self.files.get(path));
        let paths = Vec::from_iter(self.files.keys().filter(|path| is_as_before(path)).cloned());
        if paths.is_empty() {
            return (self.clone(), None);
        }
        let mut rest = Definition { digest: CachedDigest::default(), ..Definition::clone(self) };
        paths.iter().for_each(|path| _ = rest.files.remove(path));
        (rest.into(), Some(Omitted { paths, digest: self.digest() }))
    }

    /// The whole of an [abridged](Definition::abridged) one, which shares those files. `None` if the one `before` lacks any.
    pub(crate) fn restored(
        self: &Arc<Self>,
        omitted: Option<&Omitted>,
        before: Option<&Definition>,
    ) -> Option<Arc<Definition>> {
        let Some(Omitted { paths, digest }) = omitted else { return Some(self.clone()) };
        let mut whole = Definition { digest: CachedDigest((*digest).into()), ..Definition::clone(self) };
        for path in paths {
            whole.files.insert(path.clone(), before?.files.get(path)?.clone());
        }
        Some(whole.into())
    }

    /// The rule files of a program, named as in the network file.
    pub fn rules_of(&self, program: &str) -> Vec<File> {
        let file = self.network_file();
        let programs = Manifest::parse(&file.text, &mut Errors::new(&file)).programs;
        let paths = programs.iter().filter(|entry| entry.name.get_ref() == program).flat_map(|entry| &entry.rules);
        paths.filter_map(|path| Some(File::new(path.get_ref(), self.file(path.get_ref()).ok()?.text))).collect()
    }

    /// What is doubtful in the programs' rules, once each however many programs share them.
    pub fn warnings(&self) -> Vec<Diagnostic> {
        let mut warnings = Vec::new();
        for files in self.rule_sets() {
            let mut found = cutwater_datalog::warnings(&files);
            found.retain(|warning| !warnings.contains(warning));
            warnings.append(&mut found);
        }
        warnings
    }

    /// Refuses what only a cluster that has it already may go on with: a view or an atom that has the name of a test and
    /// of a relation, or a comment that swallows lines. See [`ambiguity`]. So too a text that is too long to parse.
    pub fn admit(&self) -> Result<(), Diagnostics> {
        self.check_lengths()?;
        let file = self.network_file();
        let mut report = Errors::new(&file);
        for ViewEntry { name, .. } in Manifest::parse(&file.text, &mut Errors::new(&file)).views {
            if ambiguity::is_test(name.get_ref()) {
                let message = format!("`{name}` is a built-in test, so no query could read a view of that name");
                report.error(name.span(), message, "give the view another name");
            }
        }
        let files = self.files.keys().filter_map(|path| self.file(path).ok());
        files.filter_map(|file| ambiguity::check_comments(&file).err()).for_each(|it| report.add(it));
        self.rule_sets().filter_map(|files| ambiguity::check_program(&files).err()).for_each(|it| report.add(it));
        report.finish()
    }

    fn check_lengths(&self) -> Result<(), Diagnostics> {
        let file = self.network_file();
        let mut report = Errors::new(&file);
        capacity::check_network_file(&file.text, &mut report);
        report.finish()?;
        self.rule_sets().try_for_each(|files| cutwater_datalog::check_length(&files))
    }

    /// Refuses rules that version 0.2.0 gave another meaning than this one does.
    pub fn check_as_in_0_2(&self) -> Result<(), Diagnostics> {
        self.rule_sets().try_for_each(|files| ambiguity::check_as_in_0_2(&files))
    }

    /// The files of each program, once however many programs share them.
    fn rule_sets(&self) -> impl Iterator<Item = Vec<File>> {
        let file = self.network_file();
        let programs = Manifest::parse(&file.text, &mut Errors::new(&file)).programs;
        let read = |paths: Vec<Text>| paths.iter().filter_map(|path| self.file(path.get_ref()).ok()).collect();
        BTreeSet::from_iter(programs.into_iter().map(|program| program.rules)).into_iter().map(read)
    }

    /// The text of the network file.
    pub fn text(&self) -> &str {
        &self.text
    }

    /// The path and the text of each file that it names, and that could be read.
    pub fn files(&self) -> impl Iterator<Item = (&str, &str)> {
        self.files.iter().filter_map(|(path, text)| Some((path.as_str(), text.as_deref().ok()?)))
    }

    /// Whether a network that has just been checked differs from this one's in nothing, its settings included.
    pub fn describes(&self, network: &Network) -> bool {
        self.has_texts_of(&network.definition)
            || Network::check(self).is_ok_and(|own| network.all_differences(&own).is_empty())
    }

    /// Whether the two have the same texts, wherever they were read from.
    pub fn has_texts_of(&self, other: &Definition) -> bool {
        self.text == other.text && self.files().eq(other.files())
    }

    /// The same for two definitions with the same texts, wherever they were read from.
    pub(crate) fn digest(&self) -> u64 {
        *self.digest.0.get_or_init(|| {
            let mut digest = Sha256::new();
            for text in self.files().flat_map(|(path, text)| [path, text]).chain([self.text()]) {
                digest.update((text.len() as u64).to_le_bytes());
                digest.update(text);
            }
            u64::from_le_bytes(*digest.finalize().first_chunk().expect("a digest is longer"))
        })
    }

    pub(crate) fn network_file(&self) -> File {
        File::new(self.shown(&self.name), &self.text)
    }

    /// A file that the network file names, or why there is none.
    pub(crate) fn file(&self, path: &str) -> Result<File, &str> {
        let text = self.files.get(path).ok_or("there is no such file")?.as_ref().map_err(String::as_str)?;
        Ok(File::new(self.shown(path), &**text))
    }

    fn shown(&self, path: &str) -> String {
        Path::new(&self.folder).join(path).display().to_string()
    }
}

impl Network {
    /// Reads and checks a network file, which may be one that a cluster has had since an earlier version.
    pub fn load(path: &Path) -> Result<Network, LoadError> {
        Ok(Network::check(&Definition::read(path)?)?)
    }

    /// The same network, if it is to go on with the programs of a `stored` one, which keep their tenants' columns.
    pub fn in_place_of(&self, stored: &Network) -> Result<Network, Diagnostics> {
        let has_all_tenant_columns = stored.definition.has_all_tenant_columns;
        if has_all_tenant_columns == self.definition.has_all_tenant_columns {
            return Ok(self.clone());
        }
        let definition = Definition { has_all_tenant_columns, ..Definition::clone(&self.definition) };
        Ok(Network { limits: self.limits, ..Network::check(&definition)? })
    }

    /// Checks a definition that is new, and so has to be [admitted](Definition::admit) too.
    pub fn check_new(definition: &Definition) -> Result<Network, Diagnostics> {
        definition.admit().and_then(|()| Network::check_as(definition, true))
    }

    /// Reads such a definition, and checks it.
    pub fn load_new(path: &Path) -> Result<Network, LoadError> {
        Ok(Network::check_new(&Definition::read(path)?)?)
    }
}
