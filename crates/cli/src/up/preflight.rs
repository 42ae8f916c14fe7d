//! What must hold before any node starts. Each refusal says what to do instead.

use std::{io::ErrorKind, net::TcpListener};

use anyhow::{Context, Result, bail, ensure};
use cutwater_runtime::{
    Secrets,
    process::{FileDisk, SocketFolder, listening_address},
};
use cutwater_topology::{Layout, Network, Node, NodeKind, OPEN_FILES_REMEDY};

use crate::{
    data_dir::{ClusterRecord, DataDir, MIN_SECRET_BYTES, retry_briefly},
    open_files,
};

/// With fewer, one tenant's allowance of streams would exhaust a gateway.
const RECOMMENDED_FILES: u64 = 16_384;

/// Raises the limit as far as it goes without privileges, and gives it. The nodes inherit it.
///
/// What a layout needs is an upper estimate. So a host is not kept down because its cluster has outgrown the `first` layout with
/// which it has run, as while it was not heard.
pub fn raise_open_file_limit(layout: &Layout, first: Option<&Layout>) -> Result<u64> {
    let (limit, needed) = (open_files::raise_limit()?, layout.open_files_needed());
    if limit < needed {
        let problem = format!(
            "this cluster needs {needed} open files in a process, and the limit is {limit}: {OPEN_FILES_REMEDY}"
        );
        ensure!(first.is_some_and(|first| limit >= first.open_files_needed()), problem);
        tracing::warn!("{problem}");
    } else if limit < RECOMMENDED_FILES {
        tracing::warn!(
            limit,
            "each client of a gateway takes an open file, and the limit on those is low: {OPEN_FILES_REMEDY}"
        );
    }
    Ok(limit)
}

/// Refuses a network that is not taken [as a new one](Network::check_new), unless the folder's cluster may have it already.
pub fn admit(network: &Network, data: &DataDir) -> Result<()> {
    let Err(errors) = Network::check_new(&network.definition) else { return Ok(()) };
    ensure!(data.has_run()? || data.record()?.is_some(), "no new cluster is started with these rules\n\n{errors}");
    tracing::warn!("this cluster goes on with the following errors, which the next `apply` must mend\n\n{errors}");
    Ok(())
}

/// A cluster's hosts keep their names. One that started on another's folder would have empty logs.
pub fn is_folder_of(host: &str, record: &ClusterRecord, data: &DataDir) -> Result<()> {
    ensure!(
        record.host == host,
        "{} belongs to --host {}, and not to {host}. Give each host its own folder; or, to have this one refilled while all \
         others are healthy, an empty one",
        data.0.display(),
        record.host
    );
    Ok(())
}

/// A log server that started without its data would count as one whose disk was lost, and three such lose the log.
pub fn logs_stay(earlier: (&Layout, &str), next: (&Layout, &str), data: &DataDir) -> Result<()> {
    /// What each log server holds, and whether it is on this host. Hosts may change their names.
    fn servers<'a>((layout, host): (&'a Layout, &str)) -> Vec<(&'a NodeKind, bool)> {
        let logs = layout.nodes.values().filter(|node| matches!(node.kind, NodeKind::Log { .. }));
        logs.map(|node| (&node.kind, node.host == host)).collect()
    }
    let before = servers(earlier);
    ensure!(
        before == servers(next),
        "these flags would move logs away from their data: {} belongs to --host {} of a cluster with --log-servers {}; \
         give those, and keep the order and the zones of --hosts",
        data.0.display(),
        earlier.1,
        before.len()
    );
    Ok(())
}

/// Or the cluster would give it nodes that nobody can reach.
pub fn is_this_machine(host: &str) -> Result<()> {
    let listener = TcpListener::bind((listening_address(host), 0));
    listener.map(drop).with_context(|| format!("{host} is no address of this machine: check --host"))
}

/// Gives the nodes whose ports are in use, which wait while the others start. That is refused while `--port` can still be chosen,
/// and if all are in use, as when this host runs already.
pub fn check_ports<'a>(nodes: &[&'a Node], can_choose: bool) -> Result<Vec<&'a Node>> {
    let find_taken = || {
        let taken = Vec::from_iter(nodes.iter().copied().filter(|node| is_port_taken(&node.host, node.port)));
        if taken.is_empty() { Ok(()) } else { Err(taken) }
    };
    let (taken, needed) = (retry_briefly(find_taken).err().unwrap_or_default(), nodes.len());
    for Node { name, host, port, .. } in nodes {
        let Err(error) = TcpListener::bind((listening_address(host), *port)) else { continue };
        match error.kind() {
            ErrorKind::AddrInUse if can_choose => {
                bail!("port {port} is in use: free it, or give every host a --port from which {needed} ports are free")
            }
            ErrorKind::AddrInUse if needed > 1 && taken.len() == needed => {
                bail!(
                    "port {port} is in use, as are all of this host's: stop the `cutwater up` or the service that has them"
                )
            }
            ErrorKind::AddrInUse => {}
            ErrorKind::AddrNotAvailable => bail!("{host} is no address of this machine: check --host"),
            _ => bail!("{name} cannot listen on {host}:{port}: {error}"),
        }
    }
    Ok(taken)
}

pub fn is_port_taken(host: &str, port: u16) -> bool {
    TcpListener::bind((listening_address(host), port)).is_err_and(|error| error.kind() == ErrorKind::AddrInUse)
}

/// If failed starts have filled the disk, `up` could not write its own files. A folder that fails is left to its server.
pub fn make_room(data: &DataDir, nodes: &[&Node]) {
    let servers = nodes.iter().filter(|node| matches!(node.kind, NodeKind::Log { .. }));
    for folder in servers.map(|node| data.node_dir(&node.name)).filter(|folder| folder.is_dir()) {
        if let Err(error) = FileDisk::open(&folder).and_then(|disk| cutwater_log::make_room(&disk)) {
            tracing::warn!("cannot make room in {}: {error}", folder.display());
        }
    }
}

/// On a disk that has no room even for their folder, the nodes do without Unix sockets.
pub fn make_sockets(data: &DataDir, nodes: &[&Node]) -> Result<Option<SocketFolder>> {
    match SocketFolder::make(data.sockets(), nodes.iter().map(|node| node.port)) {
        Err(error) if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
            tracing::warn!(%error, "no Unix sockets can be made, so the nodes of this host will dial one another by TCP");
            Ok(None)
        }
        made => made.map(Some).with_context(|| format!("cannot make {}", data.sockets().display())),
    }
}

/// Refuses a secret that could be guessed, unless a cluster that has it already is changing it for a long one.
pub(super) fn secrets_are_long(secrets: &Secrets, data: &DataDir) -> Result<()> {
    let is_long = |secret: &[u8]| secret.len() >= MIN_SECRET_BYTES;
    if secrets.all().all(is_long) {
        return Ok(());
    }
    let problem = format!("a secret of fewer than {MIN_SECRET_BYTES} bytes can be guessed from any token");
    ensure!(data.record()?.is_some(), "{problem}; make one with `openssl rand -hex 32`");
    ensure!(
        secrets.all().any(is_long),
        "{problem}, so this cluster must change its own. Make one with `openssl rand -hex 32`. Then either stop all hosts \
         and replace the file, or name the new one with --accept-secret-file and go on as in docs/operations.md, \
         \"Change the secret\""
    );
    tracing::warn!("{problem}; finish changing it");
    Ok(())
}
