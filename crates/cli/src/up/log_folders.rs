//! What `up` makes of the log servers' folders that it finds, which may be the only copies of the logs.
//!
//! They are enough to start the host: its other files are taken from their [labels](Label). A folder of another host, server or
//! cluster is refused. Nothing here deletes or replaces a file.

use std::{collections::BTreeSet, fs, io, sync::Arc};

use anyhow::{Context, Result, ensure};
use cutwater_membership::Known;
use cutwater_protocol::catalog::StoredCatalog;
use cutwater_runtime::{Disk, process::FileDisk};
use cutwater_topology::{Catalog, Network, NodeKind, Publisher};

use super::{folder, preflight};
use crate::{data_dir::DataDir, label::Label, plan::PlacementFlags};

/// The folders, in one data folder, in which a log server has run.
pub struct LogFolders<'a> {
    data: &'a DataDir,
    folders: Vec<LogFolder>,
}

struct LogFolder {
    name: String,
    /// None if an earlier version ran in it last.
    label: Option<Label>,
    files: Vec<String>,
}

impl<'a> LogFolders<'a> {
    pub fn find(data: &'a DataDir) -> Result<Self> {
        let mut folders = Vec::new();
        for name in data.log_server_names()? {
            let entries = fs::read_dir(data.node_dir(&name)).into_iter().flatten().flatten();
            let files = Vec::from_iter(entries.map(|entry| entry.file_name().to_string_lossy().into_owned()));
            if files.iter().any(|file| file.ends_with(".ahead")) {
                folders.push(LogFolder { label: Label::read(data, &name), name, files });
            }
        }
        Ok(LogFolders { data, folders })
    }

    /// Puts back the record and the catalog, where the host has lost them. The `network` is that which `up` was given.
    pub fn recover_files(&self, host: &str, network: Option<&Network>, placement: &PlacementFlags) -> Result<()> {
        let (data, record) = (self.data, self.data.record()?);
        let Some((name, latest)) = self.labels().max_by_key(|(_, label)| label.catalog.tag.version) else {
            let is_in_doubt = record.is_none() && !self.folders.is_empty() && data.catalog()?.bytes.is_empty();
            return network.filter(|_| is_in_doubt).map_or(Ok(()), |it| self.recover_unlabelled(host, it, placement));
        };
        let is_of_this_record = record.as_ref().is_none_or(|record| {
            record.layout == latest.record.layout && record.definition == latest.record.definition
        });
        if record.is_none() {
            let is_renamed = |network| {
                let layout = placement.layout(network, Some(&latest.record.layout));
                layout.is_ok_and(|layout| {
                    preflight::logs_stay((&latest.record.layout, &latest.record.host), (&layout, host), data).is_ok()
                })
            };
            let is_own =
                latest.record.host == host || latest.catalog.tag.version == 0 && network.is_some_and(is_renamed);
            ensure!(is_own, latest.misplaced(data, name, host));
            tracing::warn!("{} lacks its cluster.json, which is taken from the folder of {name}", data.0.display());
            data.save_record(&latest.record)?;
        }
        if is_of_this_record && !data.has_catalog() && !latest.catalog.bytes.is_empty() {
            tracing::warn!("{} lacks its catalog, which is taken from the folder of {name}", data.0.display());
            data.raise_format(latest.record.format)?;
            data.save_catalog(&latest.catalog)?;
        }
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.folders.is_empty()
    }

    /// Refuses to start by a folder's own catalog if the logs are another's, or are all gone with no host to refill them.
    pub fn suffice_for(&self, Known { catalog, stored }: &Known, host: &str) -> Result<()> {
        ensure!(
            !self.is_empty() || stored.cluster.is_none() || catalog.layout.hosts.len() > 1,
            "the cluster of {} has lost all its logs. Put the log servers' folders back into `nodes` there, or `cutwater restore` a \
             backup into an empty folder. For an empty cluster, choose another --data",
            self.data.0.display()
        );
        self.belong_to(catalog, host)
    }

    /// Refuses the folders unless they are this host's, in the cluster that it is about to start.
    pub fn belong_to(&self, catalog: &Catalog, host: &str) -> Result<()> {
        for (name, label) in self.labels() {
            label.check_place(self.data, name, host, catalog)?;
            // The digest of version 0 follows the flags on one host, and before 0.6.0 a replaced host guessed it.
            let is_planned_alike = || {
                let (record, next) = (&label.record, (&*catalog.layout, host));
                folder::recorded_network(record, self.data)
                    .is_ok_and(|it| catalog.has_had(&it) || catalog.present().is_like(&it))
                    && (catalog.version > 0
                        || preflight::logs_stay((&record.layout, &record.host), next, self.data).is_ok())
            };
            let is_unchanged = label.catalog.tag.version == 0 && !catalog.is_restored();
            ensure!(
                label.cluster == catalog.cluster || is_unchanged && is_planned_alike(),
                "the logs in {} belong to another cluster than the rest of {}. To go on with those logs, delete cluster.json, \
                 catalog and restored there, and give `up` their network and flags; to go on without them, move that folder away",
                self.data.node_dir(name).display(),
                self.data.0.display()
            );
        }
        Ok(())
    }

    /// The last catalog that a replica of the registry has here, if that can be read and follows from the `known` one. It may not be committed.
    pub fn registry_catalog(&self, known: &Catalog) -> Option<Catalog> {
        let stored = self.read_registries(cutwater_log::last_registry_catalog).ok()??;
        Catalog::decode(&stored.bytes, Some(known)).ok().filter(|catalog| catalog.continues(known))
    }

    /// The latest catalog that they give, unless the registry has no replica here.
    fn read_registries(&self, read: fn(Arc<dyn Disk>) -> io::Result<StoredCatalog>) -> Result<Option<StoredCatalog>> {
        let mut registries = Vec::new();
        for LogFolder { name, .. } in self.folders.iter().filter(|folder| folder.logs().contains("registry")) {
            let path = self.data.node_dir(name);
            let stored = FileDisk::open(&path).and_then(|disk| read(Arc::new(disk)));
            registries.push(stored.with_context(|| format!("cannot read the registry in {}", path.display()))?);
        }
        Ok(registries.into_iter().max_by_key(|stored| stored.tag.version))
    }

    fn labels(&self) -> impl Iterator<Item = (&str, &Label)> {
        self.folders.iter().filter_map(|folder| Some((&*folder.name, folder.label.as_ref()?)))
    }

    /// With no label, only the registry knows which source has which id. If it has no catalog, the cluster was never changed,
    /// and the flags give version 0.
    fn recover_unlabelled(&self, host: &str, network: &Network, placement: &PlacementFlags) -> Result<()> {
        let stored = self.read_registries(cutwater_log::registry_catalog)?;
        ensure!(
            stored.is_some() || network.sources.len() == 1,
            "{} has logs, but nothing that says which source has which id. Copy another host's `catalog` there; or, if none has \
             one, start this host with --join",
            self.data.0.display()
        );
        let stored = stored.filter(|it| it.tag.version > 0);
        let catalog = match &stored {
            Some(StoredCatalog { bytes, .. }) => Arc::new(Catalog::decode(bytes, None)?),
            None => Catalog::first(network.clone(), placement.layout(network, None)?),
        };
        ensure!(
            self.folders.iter().any(|folder| folder.fits(&catalog, host, stored.is_none())),
            "the logs in {} are not those that this network and these flags give to {host}. Give the network and the flags of \
             their cluster, and each host its own folder",
            self.data.0.display()
        );
        self.data.save_catalog(&stored.unwrap_or_else(|| StoredCatalog::new(&catalog)))
    }
}

impl LogFolder {
    /// What its files begin with, less the mark of a stream's.
    fn logs(&self) -> BTreeSet<&str> {
        self.files.iter().filter_map(|file| file.trim_start_matches("stream-").split('.').next()).collect()
    }

    /// Whether a catalog puts its server on a host; and if that is only `guessed`, gives it just the sources that it has.
    fn fits(&self, catalog: &Catalog, host: &str, guessed: bool) -> bool {
        let node = catalog.layout.nodes.values().find(|node| node.name == self.name && node.host == host);
        let Some(NodeKind::Log { logs }) = node.map(|node| &node.kind) else { return false };
        let name = |log: &Publisher| if let Publisher::Source(id) = *log { catalog.source_name(id) } else { None };
        let found = BTreeSet::from_iter(self.logs().into_iter().filter_map(|log| log.strip_prefix("source-")));
        !guessed || found == logs.iter().filter_map(name).collect()
    }
}
