use cutwater_protocol::{
    Mark,
    log::{
        IdempotencyKey,
        batch::{Arrival, BatchBuilder, ByTenant, Header, Pipelined},
    },
};
use cutwater_runtime::{decode, encode};

use super::*;
use crate::machine::{Effects, Head};

/// As `a`'s producer, this has the earlier key of `b`'s `inventory`.
const COLLIDING: &str = "hE@rN@}7gZyiw4O$jwxr[|xmAS';oNWs.vvR!.TZ)>lVlpAd%NZ=HuF|[!!!PLvynhmM~2=4`V(7!Dh6j~~~XJ$nz6Y%!~.eq|~~{SP-'&h!!k{hI~~>D";
const MINUTE: u64 = 60_000;
/// So many producers with the longest checkpoint fill the least room.
const ROOM: u64 = (5 << 20) / (64 + 4096);

#[derive(Default)]
struct Log {
    source: Source,
    head: Head,
    /// Whether its entries are those of format 12.
    is_earlier: bool,
    now: u64,
    checkpoint: Option<String>,
    continued: bool,
    place: Option<Pipelined>,
}

fn in_log(tenant: Option<&str>, name: &str) -> String {
    tenant.map_or(name.to_owned(), |tenant| format!("tenant%3A{tenant}/{name}"))
}

fn written(position: u64) -> Reply {
    Reply::Written(Position(position), Mark::NONE)
}

impl Log {
    fn with_long_checkpoints() -> Log {
        Log { checkpoint: Some("x".repeat(4096)), ..Log::default() }
    }

    fn write(&mut self, tenant: Option<&str>, name: &str, seq: u64) -> Reply {
        let mut batch = BatchBuilder::default();
        batch.is_owned = !self.is_earlier;
        self.place.into_iter().for_each(|place| batch.set_pipelined(place));
        batch.end_transaction();
        let idempotency_key = Some(IdempotencyKey { producer: name.into(), seq });
        let (checkpoint, continued) = (self.checkpoint.clone(), self.continued);
        let mut batch = batch.finish(Header { idempotency_key, checkpoint, continued, ..Header::default() });
        if let Some(own) = tenant {
            let arrival = (!self.is_earlier).then_some(Arrival { time: self.now, salt: 0 });
            batch = batch.by_tenant(ByTenant { name: own.into(), facts: 0 }, arrival, |name| in_log(tenant, name));
        }
        self.source.apply(&batch.into_parts().1, &mut self.head, &mut Effects::default()).unwrap()
    }

    fn seq(&self, tenant: Option<&str>, name: &str) -> Result<Option<u64>, ProducerRefusal> {
        Ok(self.source.latest_write(tenant, &in_log(tenant, name))?.map(|latest| latest.seq))
    }

    fn restart_from_snapshot(&mut self) {
        self.source = decode(&encode(&self.source.without_rows())).unwrap();
    }
}

#[test]
fn a_retry_is_known_after_any_number_of_the_sources_other_producers() {
    let mut log = Log { now: MINUTE, ..Log::default() };
    (1..=300_000).for_each(|number| drop(log.write(None, &format!("{number}~made~0"), 1)));
    assert_eq!(log.write(None, "1~made~0", 1), written(1));
}

#[test]
fn a_tenants_lasting_producers_are_never_forgotten_and_take_no_more_than_their_room() {
    let mut log = Log::with_long_checkpoints();
    (1..=ROOM).for_each(|number| assert_eq!(log.write(Some("a"), &number.to_string(), 1), written(number)));
    log.restart_from_snapshot();
    log.now = 1000 * MINUTE;
    assert_eq!(log.write(Some("a"), "further", 1), Reply::ProducerRefused(ProducerRefusal::TooMany));
    assert_eq!((log.write(Some("a"), "1", 1), log.seq(Some("a"), "further")), (written(1), Ok(None)));
    assert_eq!(log.write(Some("a"), "1", 2), written(ROOM + 1));
    assert_eq!(log.write(Some("a"), "temporary~made~5", 1), written(ROOM + 2));
    assert_eq!(log.write(Some("b"), "further", 1), written(ROOM + 3));
}

#[test]
fn checkpoints_that_grow_take_no_more_than_twice_the_room() {
    let mut log = Log::default();
    (0..3 * ROOM).for_each(|number| drop(log.write(Some("a"), &number.to_string(), 1)));
    log.checkpoint = Some("x".repeat(4096));
    let grown = (0..3 * ROOM).filter(|it| matches!(log.write(Some("a"), &it.to_string(), 2), Reply::Written(..)));
    assert!((ROOM..=2 * ROOM).contains(&(grown.count() as u64)));
}

#[test]
fn a_forgotten_producer_is_told_from_a_new_one() {
    let (mut log, name) = (Log::with_long_checkpoints(), |made| format!("p~made~{made}"));
    (1..=ROOM).for_each(|made| assert_eq!(log.write(Some("a"), &name(made), 1), written(made)));
    assert_eq!(log.write(Some("a"), &name(ROOM + 1), 1), Reply::ProducerRefused(ProducerRefusal::TooFast));
    assert_eq!(log.write(Some("a"), &name(2), 1), written(2));

    log.now = 2 * MINUTE;
    assert_eq!(log.write(Some("a"), &name(1), 2), written(ROOM + 1));
    assert_eq!(log.write(Some("a"), &name(ROOM + 1), 1), written(ROOM + 2));
    log.restart_from_snapshot();
    for seq in [1, 2] {
        assert_eq!(log.write(Some("a"), &name(2), seq), Reply::ProducerRefused(ProducerRefusal::Forgotten));
    }
    let seqs = [1, 2, 3, ROOM + 2].map(|made| log.seq(Some("a"), &name(made)));
    assert_eq!(seqs, [Ok(Some(2)), Err(ProducerRefusal::Forgotten), Ok(Some(1)), Ok(None)]);
    assert_eq!((log.seq(Some("b"), &name(2)), log.source.producers.len() as u64), (Ok(None), ROOM));
}

#[test]
fn temporary_producers_come_and_go_for_ever_and_a_clock_that_is_ahead_keeps_none_out() {
    let mut log = Log::with_long_checkpoints();
    log.write(Some("a"), &format!("ahead~made~{}", u64::MAX), 1);
    for number in 2..10 * ROOM {
        log.now += 100;
        assert_eq!(log.write(Some("a"), &format!("p~made~{}", log.now), 1), written(number));
    }
    assert_eq!(log.source.producers.len() as u64, ROOM);
}

#[test]
fn no_name_reaches_a_producer_of_another_owner_before_or_after_it_has_written_anew() {
    let (theirs, own) = (in_log(Some("b"), "inventory"), in_log(Some("a"), COLLIDING));
    assert_eq!(earlier_key_of(&theirs), earlier_key_of(&own));
    for is_earlier in [true, false] {
        for (victim, name) in [(Some("b"), "inventory"), (None, &theirs), (None, &own)] {
            let mut log = Log { is_earlier, ..Log::default() };
            log.write(victim, name, 1);
            log.is_earlier = false;
            assert_eq!(log.seq(Some("a"), COLLIDING), Ok(None));
            assert_eq!(log.write(Some("a"), COLLIDING, u64::MAX), written(2));
            assert_eq!([1, 2].map(|seq| log.write(victim, name, seq)), [written(1), written(3)]);
        }
    }
}

#[test]
fn a_tenant_ends_no_hold_under_its_holders_name() {
    let mut log = Log { continued: true, ..Log::default() };
    log.write(None, &in_log(Some("a"), "p"), 1);
    log.continued = false;
    assert_eq!(log.write(Some("a"), "p", 2), written(2));
    assert_eq!(log.source.holders.names.len(), 1);
}

#[test]
fn a_producer_and_its_pipeline_go_on_from_an_earlier_format() {
    for tenant in [None, Some("a")] {
        let mut log = Log { is_earlier: true, ..Log::default() };
        for seq in 1..=3 {
            if seq == 3 {
                log.restart_from_snapshot();
                log.is_earlier = false;
                assert_eq!((log.seq(tenant, "p"), log.write(tenant, "p", 1)), (Ok(Some(2)), written(1)));
            }
            log.place = Some(Pipelined { id: 7, unanswered: seq as u8 - 1 });
            assert_eq!(log.write(tenant, "p", seq), written(seq));
        }
        assert_eq!([1, 2, 3].map(|seq| log.write(tenant, "p", seq)), [1, 2, 3].map(written));
    }
}

#[test]
fn entries_of_an_earlier_format_keep_their_effect() {
    let mut log = Log { is_earlier: true, ..Log::default() };
    log.write(Some("b"), "inventory", 2);
    assert_eq!(log.write(Some("a"), COLLIDING, 1), Reply::Conflict);
    (0..=1024).for_each(|number| drop(log.write(Some("a"), &number.to_string(), 1)));
    assert_eq!(["1", "0"].map(|name| log.write(Some("a"), name, 1)), [written(3), written(1027)]);
}
