//! Where nodes go, on one host and on hundreds.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cutwater_topology::{
    Catalog, Definition, Host, Layout, Machine, Network, NodeKind, PackedCatalog, Placement, PlacementError, ProgramId,
    Publisher, Shard, SourceId,
};

/// Each source has a chain of five programs. Two more, with awkward names, read the ends of all the chains.
fn network(sources: usize) -> Network {
    let program = |name: &str, from: &str| format!("programs.{name} = {{ rules = 'r', inputs.a = '{from}' }}\n");
    let mut text = program("log", "p*_4.b") + &program("gateway", "p*_4.b");
    for source in 0..sources {
        text += &format!("sources.p{source}.schema = 'r'\n");
        text += &program(&format!("p{source}_0"), &format!("p{source}.a"));
        text.extend((1..5).map(|hop| program(&format!("p{source}_{hop}"), &format!("p{source}_{}.b", hop - 1))));
    }
    let rules = ".decl a(n: number)\n.input a\n.decl b(n: number)\n.output b\nb(n) :- a(n).";
    Network::check(&Definition::new(&text, [("r", rules)])).unwrap()
}

fn on(hosts: usize, zones: usize) -> Placement {
    let host = |index| Host { name: format!("h{index}"), zone: Some(format!("z{}", index * zones / hosts)) };
    Placement { hosts: (0..hosts).map(host).collect(), ..Placement::default() }
}

fn count(layout: &Layout, wanted: fn(&NodeKind) -> bool) -> usize {
    layout.nodes.values().filter(|node| wanted(&node.kind)).count()
}

/// Log servers, shards and gateways.
fn sizes(sources: usize, placement: Placement) -> (usize, u32, usize) {
    let layout = Layout::plan(&network(sources), &placement).unwrap();
    (
        count(&layout, |kind| matches!(kind, NodeKind::Log { .. })),
        layout.shards,
        count(&layout, |d| *d == NodeKind::Gateway),
    )
}

#[test]
fn servers_grow_with_the_network_and_with_the_hosts() {
    assert_eq!(sizes(1, Placement::default()), (3, 1, 2));
    assert_eq!(sizes(9, Placement::default()), (3, 2, 2));
    assert_eq!(sizes(60, Placement::default()), (3, 3, 2));
    assert_eq!(sizes(100, Placement::default()), (9, 3, 2));
    assert_eq!(sizes(1, on(3, 1)), (3, 1, 3));
    assert_eq!(sizes(1, on(12, 3)), (3, 1, 3));
    assert_eq!(sizes(60, on(6, 3)), (3, 3, 3));
    assert_eq!(sizes(60, on(12, 3)), (3, 6, 3));
    assert_eq!(sizes(60, on(30, 3)), (9, 8, 6));
    assert_eq!(sizes(60, on(100, 3)), (12, 8, 9));
    assert_eq!(sizes(60, on(1000, 3)), (12, 8, 9));
    let chosen = Placement { log_servers: Some(6), shards: Some(5), gateways: Some(1), ..Placement::default() };
    assert_eq!(sizes(9, chosen), (6, 5, 1));
}

#[test]
fn on_one_host_servers_follow_its_cores_and_its_limit_on_open_files() {
    let with = |cores, open_files, placement| Placement { machine: Some(Machine { cores, open_files }), ..placement };
    assert_eq!(sizes(60, with(2, 1024, on(1, 1))), (3, 2, 2));
    assert_eq!(sizes(60, with(32, usize::MAX, on(1, 1))), (3, 4, 2));
    assert_eq!(sizes(60, with(32, 20_000, on(1, 1))), (3, 4, 4));
    assert_eq!(sizes(60, with(32, 1024, on(1, 1))), (3, 4, 8));
    assert_eq!(sizes(60, with(128, usize::MAX, on(1, 1))), (15, 16, 8));
    assert_eq!(sizes(1, with(128, 1024, on(1, 1))), (3, 4, 2));
    assert_eq!(sizes(1, with(12, 1024, on(1, 1))), (3, 1, 2));
}

#[test]
fn hosts_of_different_sizes_agree_on_the_layout() {
    let [small, large] = [(2, 1024), (128, 1 << 20)].map(|(cores, open_files)| {
        Layout::plan(&network(60), &Placement { machine: Some(Machine { cores, open_files }), ..on(3, 1) }).unwrap()
    });
    assert_eq!(small, large);
}

#[test]
fn siblings_are_as_far_apart_as_hosts_and_zones_allow() {
    let network = network(25);
    for (hosts, zones) in [(1, 1), (2, 1), (3, 1), (3, 3), (4, 2), (7, 3), (9, 5), (100, 3), (127, 3), (400, 1)] {
        let placement = on(hosts, zones);
        let layout = Layout::plan(&network, &placement).unwrap();
        let zone_of: BTreeMap<_, _> = placement.hosts.iter().map(|host| (&host.name, &host.zone)).collect();
        let logs = (0..25).map(SourceId).map(Publisher::Source).chain([Publisher::Cuts, Publisher::Registry]);
        let programs = (0..network.programs.len()).map(ProgramId).map(Publisher::Program);
        let shards = (0..layout.shards).map(|index| Shard::Tenants { index, of: layout.shards });
        let families = (logs.map(|log| (layout.copies(log), 3)))
            .chain(programs.map(|program| (layout.copies(program), 2)))
            .chain(shards.chain([Shard::Operator]).map(|shard| (layout.evaluators(shard), 2)));
        for (siblings, size) in families {
            let used: BTreeSet<_> = siblings.iter().map(|&id| &layout.node(id).host).collect();
            let used_zones: BTreeSet<_> = used.iter().map(|host| zone_of[host]).collect();
            assert_eq!((siblings.len(), used.len(), used_zones.len()), (size, size.min(hosts), size.min(zones)));
        }
        let gateways = layout.nodes.values().filter(|node| node.kind == NodeKind::Gateway);
        assert_eq!(gateways.map(|node| zone_of[&node.host]).collect::<BTreeSet<_>>().len(), zones);
    }
}

#[test]
fn names_and_ports_are_unique_and_the_first_port_is_a_gateways() {
    let layout = Layout::plan(&network(3), &on(2, 1)).unwrap();
    assert_eq!(layout.nodes.values().map(|node| &node.name).collect::<BTreeSet<_>>().len(), layout.nodes.len());
    let ports: BTreeSet<_> = layout.nodes.values().map(|node| (&node.host, node.port)).collect();
    assert_eq!(ports.len(), layout.nodes.len());
    assert!(layout.nodes.values().all(|node| (node.port == 7400) == (node.kind == NodeKind::Gateway)));
}

#[test]
fn with_a_host_for_each_program_no_two_first_copies_share_one() {
    let network = network(25);
    let layout = Layout::plan(&network, &Placement { spread: true, ..on(network.programs.len(), 3) }).unwrap();
    let firsts = layout.nodes.values().filter(|node| matches!(node.kind, NodeKind::Program { copy: 0, .. }));
    assert_eq!(firsts.map(|node| &node.host).collect::<BTreeSet<_>>().len(), network.programs.len());
}

#[test]
fn programs_with_a_large_fan_in_keep_away_from_one_another_and_from_servers() {
    let layout = Layout::plan(&network(25), &on(40, 3)).unwrap();
    // A standby rests while the others are busy.
    let is_standby = |name: &str| (name.starts_with("query-") || name.starts_with("program-")) && name.ends_with("-1");
    let is_light = |name: &str| {
        name.starts_with("query-operator") || name.starts_with("examiner") || name.contains('_') || is_standby(name)
    };
    let (relays, heavy): (Vec<_>, Vec<_>) =
        layout.nodes.values().filter(|node| !is_light(&node.name)).partition(|node| node.name.starts_with("relay-"));
    let hosts = BTreeSet::from_iter(heavy.iter().map(|node| &node.host));
    assert_eq!(hosts.len(), heavy.len());
    // A host has a relay for the sake of its own small programs. So none is beside a server, and a large program has at most that one.
    for node in heavy {
        let beside = Vec::from_iter(relays.iter().filter(|relay| relay.host == node.host));
        let [relay, ref further @ ..] = beside[..] else { continue };
        let NodeKind::Relay { copy: served, .. } = relay.kind else { panic!("{} is no relay", relay.name) };
        let is_served = |kind: &NodeKind| matches!(*kind, NodeKind::Program { copy, .. } if copy == served);
        let programs = layout.nodes_on(&node.host).filter(|(_, it)| is_served(&it.kind)).count();
        let is_program = matches!(node.kind, NodeKind::Program { .. });
        assert!(is_program && further.is_empty() && programs >= 8, "{} is beside {}", relay.name, node.name);
    }
}

#[test]
fn on_a_dozen_hosts_each_shard_has_a_host_without_a_server_and_first_copies_share_all_but_the_logs() {
    let layout = Layout::plan(&network(60), &on(12, 3)).unwrap();
    let mut programs = Vec::new();
    for member in &layout.hosts {
        let count =
            |wanted: fn(&NodeKind) -> bool| layout.nodes_on(&member.host.name).filter(|it| wanted(&it.1.kind)).count();
        let logs = count(|kind| matches!(kind, NodeKind::Log { .. }));
        let shards = count(|kind| matches!(kind, NodeKind::Query { shard: Shard::Tenants { .. }, copy: 0 }));
        assert_eq!(logs + shards + count(|kind| *kind == NodeKind::Gateway), 1, "{}", member.host);
        let first_copies = count(|kind| matches!(kind, NodeKind::Program { copy: 0, .. }));
        assert_eq!(first_copies == 0, logs == 1, "{}", member.host);
        programs.push(first_copies);
    }
    assert!(programs.iter().all(|&count| count <= 302 / 6), "{programs:?}");
}

#[test]
fn small_programs_that_read_one_another_share_a_host() {
    let layout = Layout::plan(&network(25), &on(12, 3)).unwrap();
    let host = |name: String| &layout.nodes.values().find(|node| node.name == name).unwrap().host;
    for (source, copy) in (0..25).flat_map(|source| [(source, 0), (source, 1)]) {
        let chain: BTreeSet<_> = (0..5).map(|hop| host(format!("p{source}_{hop}-{copy}"))).collect();
        assert_eq!(chain.len(), 1);
    }
}

/// Six parts that read nothing of one another, each a chain of sixty programs.
fn network_in_parts() -> Network {
    let mut text = "sources.s.schema = 'r'\n".to_owned();
    for (part, hop) in (0..6).flat_map(|part| (0..60).map(move |hop| (part, hop))) {
        let from = if hop == 0 { "s.a".to_owned() } else { format!("p{part}_{}.b", hop - 1) };
        text += &format!("programs.p{part}_{hop} = {{ rules = 'r', inputs.a = '{from}' }}\n");
    }
    Network::check(&Definition::new(&text, [("r", ".decl a, b(n: number) .input a .output b b(n) :- a(n).")])).unwrap()
}

#[test]
fn each_copy_of_a_connected_part_is_in_one_zone_and_on_few_hosts_however_many_there_are() {
    for hosts in [3, 12, 48, 102, 1000] {
        let layout = Layout::plan(&network_in_parts(), &on(hosts, 3)).unwrap();
        let mut used_zones = BTreeSet::new();
        for part in 0..6 {
            let [first, second] = [0, 1].map(|copy| {
                let is_member =
                    |name: &str| name.starts_with(&format!("p{part}_")) && name.ends_with(&format!("-{copy}"));
                let nodes = || layout.nodes.values().filter(|node| is_member(&node.name));
                assert!(BTreeSet::from_iter(nodes().map(|node| &node.host)).len() <= 4);
                BTreeSet::from_iter(nodes().map(|node| &node.zone))
            });
            assert!(first.len() == 1 && second.len() == 1 && first != second, "{hosts}: {first:?} {second:?}");
            used_zones.extend(first);
        }
        assert_eq!(used_zones.len(), 3, "{hosts}");
    }
}

#[test]
fn a_node_reads_a_log_in_its_own_zone() {
    let layout = Layout::plan(&network(3), &on(9, 3)).unwrap();
    for reader in layout.nodes.keys().copied() {
        assert!(layout.are_near(reader, layout.copies_for(reader, Publisher::Source(SourceId(1)))[0]));
    }
}

#[test]
fn other_choices_and_further_hosts_leave_the_logs_where_they_are() {
    let network = network(70);
    let [before, after] =
        [on(9, 1), Placement { replicas: 3, shards: Some(7), gateways: Some(5), port: 9, ..on(12, 1) }]
            .map(|placement| Layout::plan(&network, &placement).unwrap());
    let servers =
        |layout: &Layout| Vec::from_iter(layout.nodes.values().take(9).map(|n| (n.host.clone(), n.kind.clone())));
    assert_eq!(servers(&before), servers(&after));
}

#[test]
fn a_packed_cluster_unpacks_to_the_same_one_and_only_that_has_its_fingerprint() {
    let (network, layout) = (network(3), Layout::plan(&network(3), &on(2, 1)).unwrap());
    let catalog = Catalog::first(network.clone(), layout);
    let unpacked = PackedCatalog::new(&catalog).unpack().unwrap();
    assert_eq!(format!("{unpacked:?}"), format!("{catalog:?}"));
    let programs = &unpacked.network().programs;
    assert!(Arc::ptr_eq(&programs[&ProgramId(0)].plan, &programs[&ProgramId(1)].plan));
    assert_eq!(Catalog::first(unpacked.network().clone(), unpacked.layout).fingerprint(), catalog.fingerprint());
    let other_layout = Layout::plan(&network, &on(3, 1)).unwrap();
    assert_ne!(Catalog::first(network, other_layout).fingerprint(), catalog.fingerprint());
}

/// Such a node would be let in, and could not decode what it was sent.
#[test]
fn the_fingerprint_is_not_that_of_a_version_whose_format_had_no_number() {
    let catalog = Catalog::first(network(3), Layout::plan(&network(3), &on(2, 1)).unwrap());
    assert_ne!(catalog.fingerprint(), catalog.cluster);
}

#[test]
fn impossible_choices_are_refused() {
    let refusal = |placement| Layout::plan(&network(2), &placement).unwrap_err();
    assert_eq!(refusal(Placement { replicas: 0, ..on(1, 1) }), PlacementError::NoneOf("replica"));
    assert_eq!(refusal(Placement { log_servers: Some(4), ..on(1, 1) }), PlacementError::LogServers(9));
    assert_eq!(refusal(Placement { log_servers: Some(12), ..on(1, 1) }), PlacementError::LogServers(9));
    assert_eq!(refusal(Placement { port: 65_530, ..on(1, 1) }), PlacementError::OutOfPorts("h0".into()));
    let hosts = vec!["a@east".parse().unwrap(), "a".parse().unwrap()];
    assert_eq!(refusal(Placement { hosts, ..on(1, 1) }), PlacementError::RepeatedHost("a".into()));
}

#[test]
fn a_lost_host_or_zone_takes_the_workers_of_only_one_copy() {
    let text = "sources.s.schema = 'r'\nprograms.p = { rules = 'r', inputs.a = 's.a', workers = 4 }";
    let network = Network::check(&Definition::new(text, [("r", ".decl a(n: number)\n.input a")])).unwrap();
    for (hosts, zones, used) in [(2, 1, 2), (3, 1, 3), (3, 3, 3), (8, 1, 8), (8, 2, 8), (12, 3, 8), (40, 1, 8)] {
        let layout = Layout::plan(&network, &on(hosts, zones)).unwrap();
        let nodes = layout.copies(Publisher::Program(ProgramId(0)));
        let [first, second] = [nodes[0], nodes[4]].map(|worker| layout.group(worker));
        assert_eq!([&first[..], &second].concat(), nodes);
        for (a, b) in first.iter().flat_map(|&a| second.iter().map(move |&b| (a, b))) {
            assert!(layout.node(a).host != layout.node(b).host && layout.are_near(a, b) == (zones == 1));
        }
        assert_eq!(nodes.iter().map(|&node| &layout.node(node).host).collect::<BTreeSet<_>>().len(), used);
    }
}

#[test]
fn replicas_that_share_a_zone_are_named_only_if_there_are_three() {
    let layout = Layout::plan(&network(1), &on(6, 3)).unwrap();
    let [first, second, third] = layout.copies(Publisher::Cuts)[..] else { panic!("three replicas") };
    assert_eq!(layout.replicas_in_zone_of(first), []);
    let host = layout.host_index(&layout.node(second).host).unwrap();
    let moved = Catalog::first(network(1), layout).move_nodes(&[(first, host)]).unwrap().layout;
    assert_eq!([first, second, third].map(|it| moved.replicas_in_zone_of(it)), [vec![second], vec![first], vec![]]);

    let layout = Layout::plan(&network(1), &on(6, 2)).unwrap();
    assert!(layout.iter().all(|(id, _)| layout.replicas_in_zone_of(id).is_empty()));
}

#[test]
fn a_host_or_a_zone_is_a_single_point_of_failure_if_it_has_a_majority_or_every_copy() {
    let points = |hosts, zones| {
        let catalog = Catalog::first(network(1), Layout::plan(&network(1), &on(hosts, zones)).unwrap());
        Vec::from_iter(
            catalog.single_points_of_failure().iter().map(|(it, lost)| format!("{it:?}: {}", lost.join(", "))),
        )
    };
    assert!([(3, 1), (3, 3), (12, 3), (100, 3)].iter().all(|&(hosts, zones)| points(hosts, zones).is_empty()));
    assert_eq!(points(6, 2), [r#"Zone("z0"): the logs of log-0/log-1/log-2"#]);
    assert_eq!(points(2, 1), [r#"Host("h0"): the logs of log-0/log-1/log-2"#]);
    assert!(matches!(&points(1, 1)[..], [only] if only.contains("the gateways") && only.contains("the program p0_4")));
}
