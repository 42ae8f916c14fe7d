//! A source's log declares its relations, and takes only the writes that were encoded by those.

use cutwater_log::Settings;
use cutwater_protocol::log::{Overload, Reply, Request, Transaction, batch::Batch};
use cutwater_rows::{Changes, Row, Sign, Value};
use cutwater_topology::{Catalog, Definition, Layout, Network, RelationTable};

use crate::cluster::{Cluster, SECOND, SOURCE};

const UNDECLARED: Reply = Reply::Overloaded(Overload::Undeclared);

fn network(relations: &str) -> Network {
    let schema = format!(".decl {relations}(x: number)");
    Network::check(&Definition::new("sources.s.schema = 's.dl'", [("s.dl", &*schema)])).unwrap()
}

fn table(relations: &str) -> RelationTable {
    Catalog::first(network(relations), Layout::default()).relation_table(SOURCE)
}

fn cluster() -> Cluster {
    Cluster::running(network("a"), 1, 3, Settings { retention: 5 * SECOND, ..Settings::default() }, |_| None)
}

fn write_by(cluster: &mut Cluster, relations: &str) -> Request {
    Request::Write { source: SOURCE, batch: Batch::from(cluster.transaction()).with_table(table(relations).digest()) }
}

fn write(cluster: &mut Cluster, relations: &str) -> Reply {
    let request = write_by(cluster, relations);
    cluster.ask(request)
}

fn declare(cluster: &mut Cluster, table: RelationTable) -> Reply {
    cluster.ask(Request::Declare { source: SOURCE, table })
}

#[test]
fn a_write_is_taken_only_if_its_table_is_a_prefix_of_the_logs() {
    let mut cluster = cluster();
    assert_eq!([write(&mut cluster, "a"), write(&mut cluster, "a, b")], [crate::written(1), UNDECLARED]);
    let early = write_by(&mut cluster, "a, b");
    let early = cluster.send(early);
    assert_eq!(declare(&mut cluster, table("a, b")), Reply::Done);
    assert_eq!(cluster.reply(early), crate::written(2));
    assert_eq!([write(&mut cluster, "a, c"), write(&mut cluster, "a")], [UNDECLARED, crate::written(3)]);
}

#[test]
fn a_row_with_an_added_column_waits_for_its_declaration_and_one_without_does_not() {
    let files = [("s.dl", ".decl a(x: number, y: number)")];
    let wider = Network::check(&Definition::new("sources.s = { schema = 's.dl', defaults.a.y = 0 }", files)).unwrap();
    let (mut cluster, source) = (cluster(), &wider.sources[0]);
    let write = |width| {
        let row = Row::encode((0..width).map(Value::Number));
        let inserts = vec![(0, Changes::from_iter([(Sign::Insert, Row::from_bytes(&row))]))];
        let batch = Batch::from(Transaction { inserts, ..Transaction::default() });
        Request::Write { source: SOURCE, batch: batch.for_source(source) }
    };
    assert_eq!([cluster.ask(write(1)), cluster.ask(write(2))], [crate::written(1), UNDECLARED]);
    let early = cluster.send(write(2));
    assert_eq!(declare(&mut cluster, source.table()), Reply::Done);
    assert_eq!(cluster.reply(early), crate::written(2));
}

#[test]
fn the_log_of_one_source_declares_nothing_of_another() {
    let mut cluster = Cluster::small();
    let other = RelationTable { source: "other".to_owned(), ..table("a") };
    assert!(matches!(declare(&mut cluster, other), Reply::Contradicted(_)));
}

/// No catalog has ever had `b`, so only the snapshots can know of it.
#[test]
fn an_index_is_not_given_again_though_every_replica_starts_from_a_snapshot() {
    let mut cluster = cluster();
    assert_eq!(declare(&mut cluster, table("a, b")), Reply::Done);
    (0..50).for_each(|_| _ = cluster.write(SOURCE));
    while cluster.ask(crate::cluster::read_after(0, 1)) != Reply::Gone {
        cluster.world.run_for(SECOND);
    }
    for server in cluster.servers.clone() {
        cluster.restart_on(server, None);
        cluster.settle();
    }
    assert!(matches!(declare(&mut cluster, table("a, c")), Reply::Contradicted(_)));
    assert_eq!(write(&mut cluster, "a, b"), crate::written(51));
}
