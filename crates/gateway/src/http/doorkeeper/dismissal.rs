//! Which connections of a full gateway deserve least to stay.
//!
//! The rule is always that whoever has most goes first. A connection that has shown a good token counts against its
//! subject. One that has not is a stranger, and counts against the networks that it comes from. In order:
//!
//! | while strangers are within their share | when they are beyond it, and so a crowd |
//! |---|---|
//! | subjects with more than a few | strangers who have had their [`GRACE`] |
//! | strangers who have had their [`GRACE`] | subjects with more than the crowd |
//! | whoever has gone longest without a request | strangers who have had only a hearing |
//!
//! Of a crowd, only the less deserving half is ever chosen. So a flood displaces itself, however fast it is, and not a
//! slow client that can be told from it. A stream is never chosen.
//!
//! When it is memory that is short, the same rule goes by weight, and all strangers count as one subject. A connection that
//! weighs nothing is never chosen then, and a stream only after its subject's other connections.

use std::{
    cmp::Reverse,
    hash::Hash,
    mem,
    net::IpAddr,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use foldhash::HashMap;

use super::{Capacity, Guest};

/// Strangers may have one connection in so many at the cost of others.
const STRANGERS_SHARE: usize = 16;
/// A subject with no more than one connection in so many has only a few.
const FEW_SHARE: usize = 256;
/// How long a stranger may take over its handshake and the head of a request, before it is overdue: two long round trips.
const GRACE: Duration = Duration::from_secs(2);
/// How many networks an address is in, each within the next.
const NETWORKS: u32 = 4;

/// At most one batch of the guests of a full gateway, who are given in the order of their arrival.
pub(super) fn choose(guests: Vec<&Guest>, capacity: Capacity, now: Instant) -> Vec<&Guest> {
    let unstreamed = guests.into_iter().filter(|guest| guest.streams.load(Relaxed) == 0);
    let (mut known, strangers): (Vec<_>, Vec<_>) = unstreamed.partition(|guest| guest.subject.get().is_some());
    let is_crowd = strangers.len() > capacity.share(STRANGERS_SHARE);
    let allowance = if is_crowd { strangers.len() } else { capacity.share(FEW_SHARE) };

    known.sort_by_cached_key(|guest| guest.last_asked());
    let excess =
        rank(known, |guest| guest.subject.get(), |_| 1).map(|(nth, guest)| (nth.saturating_sub(allowance), guest));
    let (greedy, modest): (Vec<_>, Vec<_>) = excess.partition(|&(excess, _)| excess > 0);
    let (greedy, modest) = (highest_first(greedy), highest_first(modest));

    let mut strangers = line_up(strangers);
    if is_crowd {
        strangers.truncate(strangers.len() / 2);
    }
    strangers.retain(|stranger| stranger.heard.load(Relaxed));
    let overdue = strangers.iter().take_while(|stranger| stranger.arrived + GRACE <= now).count();
    let (overdue, recent) = strangers.split_at(overdue);

    let order = if is_crowd { [overdue, &greedy, recent] } else { [&greedy, overdue, &modest] };
    order.into_iter().flatten().copied().take(capacity.batch()).collect()
}

/// Guests who together weigh as much as the excess. They are given in the order of their arrival.
pub(super) fn choose_by_weight(guests: Vec<&Guest>, mut excess: usize) -> Vec<&Guest> {
    let heavy = guests.into_iter().filter(|guest| guest.load.weight() > 0);
    let (mut line, strangers): (Vec<_>, Vec<_>) = heavy.partition(|guest| guest.subject.get().is_some());
    line.sort_by_cached_key(|guest| (guest.streams.load(Relaxed), guest.last_asked()));
    line.extend(line_up(strangers));
    let line = highest_first(rank(line, |guest| guest.subject.get(), |guest| guest.load.weight()));
    let is_needed = |guest: &&Guest| {
        let left = excess.saturating_sub(guest.load.weight());
        mem::replace(&mut excess, left) > 0
    };
    line.into_iter().take_while(is_needed).collect()
}

/// Puts the widest network that has most strangers first, within it the narrower one that has most, and so on down to
/// one address. There those who have greeted are set against those who have not, and among equals the oldest is first.
fn line_up(strangers: Vec<&Guest>) -> Vec<&Guest> {
    let line = highest_first(rank(strangers, |guest| (network(guest.address, 0), guest.greeted.load(Relaxed)), |_| 1));
    (0..NETWORKS).fold(line, |line, width| highest_first(rank(line, |guest| network(guest.address, width), |_| 1)))
}

/// From the narrowest: a /32, /24, /16 or /8, or in IPv6, where one host may have a whole /64, a /64, /48, /32 or /16.
fn network(address: IpAddr, width: u32) -> (bool, u64) {
    match address.to_canonical() {
        IpAddr::V4(address) => (false, (address.to_bits() >> (8 * width)).into()),
        IpAddr::V6(address) => (true, (address.to_bits() >> (64 + 16 * width)) as u64),
    }
}

/// Gives each guest the amount that its party would have left, if those before it in the line were gone.
fn rank<'a, Party: Hash + Eq>(
    line: Vec<&'a Guest>,
    party: impl Fn(&'a Guest) -> Party,
    amount: impl Fn(&Guest) -> usize,
) -> impl Iterator<Item = (usize, &'a Guest)> {
    let mut sums = HashMap::default();
    let count = |guest| {
        let sum = sums.entry(party(guest)).or_insert(0);
        *sum += amount(guest);
        (*sum, guest)
    };
    Vec::from_iter(line.into_iter().rev().map(count)).into_iter().rev()
}

/// Equals stay in their order.
fn highest_first<'a>(ranked: impl IntoIterator<Item = (usize, &'a Guest)>) -> Vec<&'a Guest> {
    let mut ranked = Vec::from_iter(ranked);
    ranked.sort_by_key(|&(rank, _)| Reverse(rank));
    ranked.into_iter().map(|(_, guest)| guest).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::http::{doorkeeper::Scales, tour::Visit};

    /// Dismisses 4 at a time. A few are 2, and the strangers' share is 32.
    const CAPACITY: Capacity = Capacity(512);

    /// Guests arrive a millisecond apart: these subjects, and strangers who have been heard (`-`), have greeted too
    /// (`+`), or neither (`?`). An address may follow the sign. The chosen are named by their places.
    fn places(guests: &[&str], streams: &[usize], choose: impl Fn(Vec<&Guest>, Instant) -> Vec<&Guest>) -> Vec<u128> {
        let began = Instant::now();
        let arrive = |(text, place): (&&str, u64)| {
            let address = text[1..].parse().unwrap_or(IpAddr::from([10, 0, 0, 1]));
            let guest = Guest::new(Visit::new(0), address, began + Duration::from_millis(place));
            guest.heard.store(!text.starts_with('?'), Relaxed);
            guest.greeted.store(text.starts_with('+'), Relaxed);
            text.parse().iter().for_each(|subject| guest.asks(subject, guest.arrived));
            guest
        };
        let guests = Vec::from_iter(guests.iter().zip(0..).map(arrive));
        let _streams = Vec::from_iter(streams.iter().map(|&place| guests[place].clone().streaming()));
        let chosen = choose(guests.iter().map(|guest| &**guest).collect(), began);
        chosen.iter().map(|guest| (guest.arrived - began).as_millis()).collect()
    }

    fn chosen(guests: &[&str], streams: &[usize], after: Duration) -> Vec<u128> {
        places(guests, streams, |guests, began| choose(guests, CAPACITY, began + after))
    }

    #[test]
    fn whoever_weighs_most_goes_first_with_its_streams_last_and_strangers_weigh_together() {
        let [ann, mal] = ["tenant:ann", "tenant:mal"];
        let guests = [ann, mal, mal, mal, mal, "-11.0.0.1", "-", "-"];
        let chosen = |mebibytes: [usize; 8], excess: usize| {
            places(&guests, &[1], |guests, _| {
                guests.iter().zip(mebibytes).for_each(|(guest, size)| Scales::default().weigh(&guest.load, size << 20));
                choose_by_weight(guests, excess << 19)
            })
        };
        assert_eq!(chosen([3, 2, 0, 2, 2, 0, 0, 0], 1), [3]);
        assert_eq!(chosen([3, 2, 0, 2, 2, 0, 0, 0], 100), [3, 4, 0, 1]);
        assert_eq!(chosen([3, 0, 0, 0, 0, 2, 2, 2], 5), [6, 5]);
    }

    #[test]
    fn whoever_has_most_goes_first_then_overdue_strangers_then_whoever_is_idle_and_never_a_stream() {
        let [ann, mal] = ["tenant:ann", "tenant:mal"];
        let guests = [ann, "operator", ann, mal, mal, mal, "-", "-"];
        assert_eq!(chosen(&guests, &[], 2 * GRACE), [3, 6, 7, 0]);
        assert_eq!(chosen(&guests, &[0, 3], 2 * GRACE), [6, 7, 1, 2]);
    }

    #[test]
    fn a_newcomer_has_its_grace_and_in_a_crowd_only_its_hearing() {
        let guests = |heard| [vec!["operator", "?"], vec!["-"; heard]].concat();
        assert_eq!(chosen(&guests(31), &[], GRACE / 2), [0]);
        assert_eq!(chosen(&guests(31), &[], GRACE + Duration::from_millis(3)), [2, 3, 0]);
        assert_eq!(chosen(&guests(32), &[], GRACE / 2), [2, 3, 4, 5]);
    }

    #[test]
    fn a_crowd_that_has_yet_to_be_heard_displaces_nobody_who_has_fewer() {
        assert!(chosen(&[vec!["operator"], vec!["?"; 33]].concat(), &[], 2 * GRACE).is_empty());
        assert!(chosen(&[vec!["-11.0.0.1"], vec!["?"; 33]].concat(), &[], 2 * GRACE).is_empty());
    }

    #[test]
    fn a_crowd_displaces_whoever_has_more_than_it_before_its_own_that_are_not_overdue() {
        let guests = [vec!["operator"], vec!["tenant:mal"; 35], vec!["-"; 33]].concat();
        assert_eq!(chosen(&guests, &[], GRACE / 2), [1, 2, 36, 37]);
        assert_eq!(chosen(&guests, &[], 2 * GRACE), [36, 37, 38, 39]);
    }

    #[test]
    fn a_flood_displaces_no_stranger_that_can_be_told_from_it() {
        let first_to_go = |slow: &str, flood: &str| {
            let flood = Vec::from_iter((1..=40).map(|nth| flood.replace('*', &nth.to_string())));
            let guests = Vec::from_iter([slow].into_iter().chain(flood.iter().map(String::as_str)));
            chosen(&guests, &[], 2 * GRACE)[0]
        };
        assert_eq!(first_to_go("-10.0.0.2", "-10.0.0.1"), 1);
        assert_eq!(first_to_go("-10.0.1.1", "-10.0.0.*"), 1);
        assert_eq!(first_to_go("-10.1.0.1", "-10.0.*.1"), 1);
        assert_eq!(first_to_go("-::ffff:11.0.0.1", "-::ffff:10.*.0.1"), 1);
        assert_eq!(first_to_go("-2001:db8:0:1::1", "-2001:db8::*"), 1);
        assert_eq!(first_to_go("-2001:db9::1", "-2001:db8:*::1"), 1);
        assert_eq!(first_to_go("+10.0.0.1", "-10.0.0.1"), 1);
        assert_eq!(first_to_go("-10.0.0.1", "+10.0.0.1"), 1);
        assert_eq!(first_to_go("+10.0.0.1", "+10.0.0.1"), 0);
        assert_eq!(first_to_go("-0:0:a00:1::", "-10.0.0.1"), 1);
    }

    #[test]
    fn the_widest_network_that_has_most_goes_first_even_if_no_address_in_it_has() {
        let many = Vec::from_iter((1..=30).map(|nth| format!("-11.{nth}.0.1")));
        let guests = Vec::from_iter(["-10.0.0.1"; 10].into_iter().chain(many.iter().map(String::as_str)));
        assert_eq!(chosen(&guests, &[], GRACE / 2), [10, 11, 12, 13]);
    }

    #[test]
    fn the_subject_that_has_most_goes_first_even_if_another_is_quieter() {
        let guests = [vec!["tenant:ann"; 3], vec!["tenant:mal"; 5]].concat();
        assert_eq!(chosen(&guests, &[], GRACE), [3, 4, 0, 5]);
    }
}
