//! `recover` makes a backup from copies of the servers' folders.

use std::sync::Arc;

use cutwater_log::{Backup, Finding, Folder, Recovered, Recovery, RecoveryError, Settings, is_whole};
use cutwater_protocol::{
    Position,
    log::{Reply, Request, Transaction},
};
use cutwater_runtime::{Disk, NodeId, simulated::SimulatedDisk};
use cutwater_topology::{Catalog, Definition, Network, SourceId};

use crate::{
    cluster::{Cluster, SECOND, SOURCE, idempotency_key},
    history::branch_off,
};

const APART: SourceId = SourceId(3);
const ALL: [NodeId; 6] = [NodeId(0), NodeId(1), NodeId(2), NodeId(3), NodeId(4), NodeId(5)];

fn copy(cluster: &Cluster, server: NodeId) -> Folder {
    let disk = SimulatedDisk::new(0);
    disk.restore(cluster.world.disk(server).image());
    Folder {
        name: format!("log-{}@host", server.0),
        disk: Arc::new(disk),
        catalog: None,
        is_whole: is_whole(cluster.world.disk(server)),
        is_serving: false,
    }
}

pub fn copies(cluster: &Cluster, servers: &[NodeId]) -> Vec<Folder> {
    servers.iter().map(|&server| copy(cluster, server)).collect()
}

fn network() -> Network {
    let text = String::from_iter((0..4).map(|id| format!("sources.s{id}.schema = 's.dl'\n")));
    Network::check(&Definition::new(&text, [("s.dl", ".decl r(x: number)")])).unwrap()
}

pub fn recover(folders: Vec<Folder>, chosen: &[&str]) -> Result<(Recovered, Vec<u8>), RecoveryError> {
    let (chosen, mut file) = (Vec::from_iter(chosen.iter().map(|&name| name.to_owned())), Vec::new());
    let recovery = Recovery { network: &network(), chosen: &chosen, host_catalogs: &[], seen: &[], id: 1 };
    Ok((recovery.run(folders, &mut file)?, file))
}

pub fn position(recovered: &Recovered, SourceId(id): SourceId) -> u64 {
    recovered.sources.iter().find(|source| source.name == format!("s{id}")).unwrap().position
}

fn write(cluster: &mut Cluster, source: SourceId, transaction: Transaction) {
    let batch = Transaction { inserts: cluster.transaction().inserts, ..transaction }.into();
    assert!(matches!(cluster.ask(Request::Write { source, batch }), Reply::Written(..)));
}

#[test]
fn any_two_folders_give_every_acknowledged_write_though_one_is_behind() {
    for behind in 0..3 {
        let mut cluster = Cluster::small();
        cluster.write(SOURCE);
        cluster.settle();
        cluster.world.isolate(&[NodeId(behind)]);
        cluster.write(SOURCE);
        for pair in [[0, 1], [0, 2], [1, 2]] {
            let (recovered, _) = recover(copies(&cluster, &pair.map(NodeId)), &[]).unwrap();
            assert_eq!(position(&recovered, SOURCE), 2);
        }
    }
}

#[test]
fn a_folder_that_is_a_copy_or_is_damaged_vouches_for_no_write() {
    let mut cluster = Cluster::small();
    (0..20).for_each(|_| _ = cluster.write(SOURCE));
    ALL[..3].iter().for_each(|&server| cluster.world.kill(server));
    let warns = |cluster: &Cluster| {
        let (recovered, _) = recover(copies(cluster, &ALL[..3]), &[]).unwrap();
        recovered.findings.contains(&Finding::FewReplicas { log: "source-s0".to_owned(), replicas: 1 })
    };
    let copied = cluster.world.disk(ALL[0]);
    copied.restore(copied.image());
    assert!(!warns(&cluster));
    let damaged = cluster.world.disk(ALL[1]);
    let name = damaged.list().unwrap().into_iter().rfind(|name| name.ends_with(".ahead")).unwrap();
    let file = damaged.open(&name).unwrap();
    let mut bytes = file.read(0, file.size() as usize).unwrap().to_vec();
    bytes[40] ^= 1;
    damaged.create(&name).unwrap().append(&bytes).unwrap();
    assert!(warns(&cluster));
}

#[test]
fn a_write_that_follows_a_lost_position_is_kept_and_told() {
    let mut cluster = Cluster::in_sets(Settings::default());
    cluster.write(APART);
    cluster.settle();
    let mut folders = copies(&cluster, &ALL[3..]);
    cluster.write(APART);
    for followed in [1, 2] {
        write(&mut cluster, SOURCE, Transaction { follows: vec![(APART, Position(followed))], ..Default::default() });
    }
    folders.extend(copies(&cluster, &ALL[..3]));
    folders[0].catalog = Some(Catalog::first(network(), cluster.catalog().layout.clone()).as_ref().clone());
    let (recovered, _) = recover(folders, &[]).unwrap();
    let is_of_loss = |it: &&Finding| matches!(it, Finding::WritesLost { .. } | Finding::FollowsLost { .. });
    let (source, follows) = ("s0".to_owned(), "s3".to_owned());
    let lost = Finding::WritesLost { source: follows.clone(), first: 2, last: 2 };
    let orphan = Finding::FollowsLost { source, position: 2, follows, follows_position: 2 };
    assert_eq!(Vec::from_iter(recovered.findings.iter().filter(is_of_loss)), [&lost, &orphan]);
    assert_eq!(position(&recovered, SOURCE), 2);
}

#[test]
fn a_source_that_is_held_is_restored_with_its_hold_and_all_writes_behind_it() {
    let mut cluster = Cluster::small();
    cluster.write(SOURCE);
    let part = Transaction { idempotency_key: idempotency_key("loader", 1), continued: true, ..Default::default() };
    write(&mut cluster, SOURCE, part);
    let large = cluster.send_write(SOURCE, 1 << 20);
    cluster.reply(large);
    let (_, file) = recover(copies(&cluster, &ALL[..3]), &[]).unwrap();

    let (backup, disk) = (Backup::open(&file[..]).unwrap(), Arc::new(SimulatedDisk::new(0)));
    let catalog = backup.catalog.next();
    backup.restore(&catalog, |_| vec![disk.clone() as Arc<dyn Disk>]).unwrap();
    disk.lose_power();
    let (again, _) = recover(
        vec![Folder { name: "restored".to_owned(), disk, catalog: Some(catalog), is_whole: true, is_serving: false }],
        &[],
    )
    .unwrap();
    let held = Finding::Held { source: "s0".to_owned(), after: 1, producers: vec!["loader".to_owned()] };
    assert!(again.findings.contains(&held), "{again:?}");
    assert_eq!(position(&again, SOURCE), 3);
}

#[test]
fn forked_replicas_are_recovered_only_by_the_operators_choice() {
    for undone_writes in [1, 2, 3] {
        let mut cluster = Cluster::in_sets(Settings::default());
        cluster.world.run_for(SECOND);
        let first = cluster.snapshot(&ALL);
        let undone = branch_off(&mut cluster, &first, undone_writes);
        branch_off(&mut cluster, &first, 2);
        cluster.roll_back(&undone[5..]);
        let recovered = |chosen| recover(copies(&cluster, &ALL), chosen).map(|(it, _)| position(&it, APART));
        assert!(matches!(recovered(&[]), Err(RecoveryError::Forked { .. })));
        assert!(matches!(recovered(&["log-0"]), Err(RecoveryError::Forked { .. })));
        assert!(matches!(recovered(&["host"]), Err(RecoveryError::BadChoice(..))));
        assert_eq!([recovered(&["log-3"]).unwrap(), recovered(&["log-5@host"]).unwrap()], [2, undone_writes as u64]);
    }
}
