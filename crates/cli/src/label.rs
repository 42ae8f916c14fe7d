//! The label in a log server's folder: whose folder it is, and copies of its host's `cluster.json` and catalog.
//!
//! With it the log servers' folders are enough to start a host, and `up` can tell one that was put in the wrong place. The server
//! writes it at each start, so that a folder of an earlier version gains one, and at each new catalog. A label that is behind
//! does no harm: the server keeps the data of sources that its catalog lacks.

use std::{fs, io::ErrorKind};

use anyhow::{Context, Result, ensure};
use cutwater_protocol::catalog::StoredCatalog;
use cutwater_runtime::{Disk, process::FileDisk, record};
use cutwater_topology::{Catalog, Layout};
use serde::{Deserialize, Serialize};

use crate::data_dir::{ClusterRecord, DataDir};

const FILE: &str = "label";
const DRAFT: &str = "label.new";

/// It is stored as two checksummed records: its other fields as JSON, by their names, and then the catalog.
#[derive(Serialize, Deserialize)]
pub struct Label {
    /// The log server's name.
    pub node: String,
    /// The digest by which its cluster's nodes know one another.
    pub cluster: [u8; 32],
    pub record: ClusterRecord,
    #[serde(skip)]
    pub catalog: StoredCatalog,
}

impl Label {
    /// That in a node's folder. One that is damaged counts as none.
    pub fn read(data: &DataDir, node: &str) -> Option<Label> {
        let path = data.node_dir(node).join(FILE);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return None,
            read => read,
        };
        let decode = || -> Result<Label> {
            let bytes = bytes?;
            let mut rest = &bytes[..];
            let label = serde_json::from_slice(&record::read_next(&mut rest, bytes.len())?)?;
            Ok(Label { catalog: StoredCatalog::from_file(&record::read_next(&mut rest, bytes.len())?)?, ..label })
        };
        decode().inspect_err(|error| tracing::warn!("{} is of no use: {error}", path.display())).ok()
    }

    /// Labels the folder of a log server that starts, unless it is another's.
    pub fn claim(data: &DataDir, node: &str, catalog: &Catalog) -> Result<()> {
        let host = &catalog.layout.nodes.values().find(|it| it.name == node).expect("a node of the catalog").host;
        Label::read(data, node).map_or(Ok(()), |label| label.check_place(data, node, host, catalog))?;
        Label::renew(data, node, catalog);
        Ok(())
    }

    /// Copies the host's files into a log server's folder. If they are damaged or the disk is full, the last label stays.
    pub fn renew(data: &DataDir, node: &str, catalog: &Catalog) {
        let write = || -> Result<()> {
            // In this order, as the record has a format before the catalog does.
            let (stored, record) = (data.catalog()?, data.started()?);
            ensure!(!stored.bytes.is_empty(), "the host's catalog is gone");
            let (label, mut bytes) =
                (Label { node: node.to_owned(), cluster: catalog.cluster, record, catalog: stored }, Vec::new());
            record::put(&mut bytes, &serde_json::to_vec(&label)?);
            record::put(&mut bytes, &label.catalog.to_file());
            let folder = FileDisk::open(&data.node_dir(node))?;
            let draft = folder.create(DRAFT)?;
            draft.append(&bytes)?;
            draft.sync()?;
            folder.rename(DRAFT, FILE)?;
            Ok(folder.sync_names()?)
        };
        write().context("cannot renew the label of its folder").unwrap_or_else(|error| tracing::warn!("{error:#}"));
    }

    /// Refuses a folder that has been found under the name `node` at a `host`, and was not written there. Until a cluster on one host is
    /// changed, that may take another name, and keep its log servers.
    pub fn check_place(&self, data: &DataDir, node: &str, host: &str, catalog: &Catalog) -> Result<()> {
        let is_renamed = || {
            let keeps = |layout: &Layout| layout.nodes.values().any(|it| it.name == node && it.host == host);
            catalog.version == 0 && self.catalog.tag.version == 0 && keeps(&catalog.layout)
        };
        ensure!(self.node == node && (self.record.host == host || is_renamed()), self.misplaced(data, node, host));
        Ok(())
    }

    /// What to say of a folder that is in the wrong place.
    pub fn misplaced(&self, data: &DataDir, node: &str, host: &str) -> String {
        format!(
            "{} is the folder of {} of --host {}, and not that of {node} of {host}. Put each log server's folder back where it \
             was; or, only if all other hosts are healthy, move this one away to have it refilled",
            data.node_dir(node).display(),
            self.node,
            self.record.host
        )
    }
}
