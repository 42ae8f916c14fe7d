//! `cutwater recover`: makes a backup from the folders of log servers that cannot go on.
//!
//! It asks the servers themselves, since no gateway may be able to. Each folder is copied beside the backup, and its label tells of
//! further servers. [`cutwater_log::Recovery`] does the rest.

mod copy;
mod serve;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    sync::Arc,
    thread,
};

use anyhow::{Context, Result, ensure};
use cutwater_log::{Finding, Folder, Recovery, has_run_since};
use cutwater_protocol::Seen;
use cutwater_runtime::{Address, NodeId, Secrets, process::FileDisk};
use cutwater_topology::{Catalog, Definition, Layout, Network, NodeKind};

use self::copy::Copy;
pub use self::serve::{LogRole, ServingFiles, Stopped};
use crate::{backup_target::BackupTarget, data_dir::DataDir, label::Label, remote::Access, seen_cuts};

/// No more findings are told in words. The JSON has all.
const FINDINGS_TOLD: usize = 50;

/// Make a backup from log servers that wait, or whose cluster has lost two disks of three, and say what is lost
///
/// It changes nothing at the servers. Then stop all hosts, and `restore` the backup into empty folders. If the folders that
/// are missing can be brought back, do that instead, which loses nothing.
#[derive(clap::Args)]
pub struct Recover {
    /// The network that the new cluster is to run. Relations are matched with it by name
    network: PathBuf,
    /// Where to save the backup, or `-` for the standard output. A file that is there is replaced once the new one is whole
    file: PathBuf,
    /// Where replicas have forked, keep the history of this log server, given as SERVER or SERVER@HOST
    #[arg(long, value_name = "SERVER")]
    choose: Vec<String>,
    /// Read this folder of a log server, such as DIR/nodes/log-0, and ask no server. Give it once for each
    #[arg(long, value_name = "DIR")]
    folder: Vec<PathBuf>,
    #[command(flatten)]
    access: Access,
}

/// The copies so far.
struct Copies {
    scratch: DataDir,
    folders: Vec<Folder>,
    /// The server and the host that each folder's label names.
    seats: Vec<Option<(String, String)>>,
    findings: Vec<Finding>,
}

impl Recover {
    pub fn run(self) -> Result<()> {
        let network = Network::check(&Definition::read(&self.network)?)?;
        let target = BackupTarget::open(&self.file)?;
        let folder = target.scratch_folder();
        let scratch = tempfile::tempdir_in(&folder).with_context(|| format!("cannot write in {}", folder.display()))?;
        let mut copies = Copies {
            scratch: DataDir(scratch.path().to_owned()),
            folders: Vec::new(),
            seats: Vec::new(),
            findings: Vec::new(),
        };
        // Read any later, they could have writes or catalogs that have only come after the copies.
        let seen = &self.read_witnesses(&mut copies.findings);
        let host_catalogs = Vec::from_iter(self.access.data_dirs().iter().filter_map(DataDir::latest_catalog));
        if self.folder.is_empty() {
            let (layouts, secrets) = self.access.layouts_and_secrets()?;
            copies.ask_servers(layouts, &secrets)?;
        }
        for (number, folder) in self.folder.iter().enumerate() {
            let copy = Copy::of_folder(folder, &copies.scratch.node_dir(&number.to_string()));
            let copy = copy.with_context(|| format!("cannot copy {}", folder.display()))?;
            copies.add(folder.display().to_string(), &number.to_string(), copy)?;
        }
        copies.count_each_server_once();
        let id = getrandom::u64().map_err(anyhow::Error::msg)?;
        let is_ours = |catalog: &Catalog| {
            copies.folders.iter().flat_map(|it| &it.catalog).any(|it| it.cluster == catalog.cluster)
        };
        let host_catalogs = &Vec::from_iter(host_catalogs.into_iter().filter(is_ours));
        let recovery = Recovery { network: &network, chosen: &self.choose, host_catalogs, seen, id };
        let (mut recovered, _) = target.save(|out| Ok(recovery.run(copies.folders, out)?))?;
        recovered.findings.splice(..0, copies.findings);
        recovered.findings.iter().take(FINDINGS_TOLD).for_each(|finding| tell!("{finding}"));
        match recovered.findings.len() {
            0 => tell!("nothing is known to be lost"),
            1..=FINDINGS_TOLD => {}
            all => tell!("and {} more, which the JSON has", all - FINDINGS_TOLD),
        }
        target.report(&recovered)
    }

    /// What this machine's hosts have seen, and those in whose data folders the named folders lie.
    fn read_witnesses(&self, findings: &mut Vec<Finding>) -> Vec<Seen> {
        let host_of = |folder: &PathBuf| {
            Some(folder.canonicalize().ok()?.parent().filter(|it| it.ends_with("nodes"))?.parent()?.to_owned())
        };
        let own = self.access.data_dirs().into_iter().filter_map(|data| data.0.canonicalize().ok());
        let mut seen = Vec::new();
        for host in BTreeSet::from_iter(own.chain(self.folder.iter().filter_map(host_of))) {
            match seen_cuts::seen_in(&host) {
                Ok(more) => seen.extend(more),
                Err(error) => findings.push(Finding::WitnessUnreadable { reason: format!("{error:#}") }),
            }
        }
        seen
    }
}

impl Copies {
    /// Asks the log servers of these layouts, and those of the layouts in their folders, at every address that one has had.
    fn ask_servers(&mut self, mut layouts: Vec<Arc<Layout>>, secrets: &Secrets) -> Result<()> {
        let (mut asked, mut unheard) = (BTreeSet::new(), Vec::new());
        let mut latest = BTreeMap::new();
        while !layouts.is_empty() {
            let mut servers: Vec<(NodeId, String, Address, String)> = Vec::new();
            for (id, node) in
                layouts.iter().flat_map(|it| it.iter()).filter(|(_, it)| matches!(it.kind, NodeKind::Log { .. }))
            {
                latest.entry(id).and_modify(|it| *it = node.incarnation.max(*it)).or_insert(node.incarnation);
                if asked.insert((id, node.host.clone(), node.port)) {
                    servers.push((id, format!("{}@{}", node.name, node.host), node.address(), asked.len().to_string()));
                }
            }
            let copies = thread::scope(|scope| {
                let start = |(id, _, address, place): &(NodeId, _, Address, String)| {
                    let (id, address, to) = (*id, address.clone(), self.scratch.node_dir(place));
                    scope.spawn(move || Copy::of_server(id, &address, secrets.clone(), &to))
                };
                Vec::from_iter(
                    Vec::from_iter(servers.iter().map(start)).into_iter().map(|it| it.join().expect("no panic")),
                )
            });
            let known = self.folders.len();
            for ((id, name, address, place), copy) in servers.into_iter().zip(copies) {
                match copy.with_context(|| format!("cannot copy the folder of {name}"))? {
                    Some(copy) => self.add(name, &place, copy)?,
                    None => unheard.push((id, address.incarnation, name)),
                }
            }
            layouts = self.folders[known..].iter().filter_map(|it| Some(it.catalog.as_ref()?.layout.clone())).collect();
        }
        ensure!(
            !self.folders.is_empty(),
            "no log server answers to this secret. Start `cutwater up` on the hosts that are left, or name their folders with --folder"
        );
        let unheard = unheard.into_iter().filter(|(id, incarnation, _)| latest[id] == *incarnation);
        self.findings.extend(unheard.map(|(.., server)| Finding::ServerUnheard { server }));
        Ok(())
    }

    /// A folder that its server has left, or a second one of the same server, vouches for no write.
    fn count_each_server_once(&mut self) {
        let latest = self.folders.iter().filter_map(|it| it.catalog.as_ref()).max_by_key(|catalog| catalog.version);
        let nodes = latest.into_iter().flat_map(|catalog| catalog.layout.iter());
        let mut vacant = BTreeMap::from_iter(nodes.map(|(id, node)| ((node.name.clone(), node.host.clone()), id)));
        let disks = Vec::from_iter(self.folders.iter().map(|folder| folder.disk.clone()));
        for (folder, seat) in self.folders.iter_mut().zip(&self.seats).filter(|(folder, _)| folder.is_whole) {
            let is_latest =
                |&server: &NodeId| !disks.iter().any(|witness| has_run_since(server, &*folder.disk, &**witness));
            let seat = seat.as_ref().filter(|seat| vacant.get(seat).is_some_and(is_latest));
            folder.is_whole = seat.and_then(|seat| vacant.remove(seat)).is_some();
        }
    }

    fn add(&mut self, name: String, place: &str, copy: Copy) -> Result<()> {
        let is_whole = copy.is_of_whole_folder && copy.unreadable.is_empty();
        self.findings
            .extend(copy.unreadable.into_iter().map(|file| Finding::FileUnreadable { folder: name.clone(), file }));
        let reason = copy.reason.map(|reason| Finding::ServerWaits { reason });
        self.findings.extend(reason.filter(|reason| !self.findings.contains(reason)));
        let label = Label::read(&self.scratch, place);
        self.seats.push(label.as_ref().map(|label| (label.node.clone(), label.record.host.clone())));
        let catalog = label.map(catalog_in).transpose();
        let catalog = catalog.with_context(|| format!("cannot read the catalog of {name}"))?;
        self.folders.push(Folder {
            name,
            disk: Arc::new(FileDisk::open(&self.scratch.node_dir(place))?),
            catalog,
            is_whole,
            is_serving: copy.is_serving,
        });
        Ok(())
    }
}

/// Before format 10, a label had only the text of version 0.
fn catalog_in(Label { catalog, record, .. }: Label) -> Result<Catalog> {
    if catalog.bytes.is_empty() {
        return Ok(Arc::unwrap_or_clone(Catalog::first(Network::check(&record.definition)?, record.layout)));
    }
    Ok(Catalog::decode(&catalog.bytes, None)?)
}
