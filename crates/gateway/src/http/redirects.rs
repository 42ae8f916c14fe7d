//! Redirects: a `307` sends a producer to a gateway in its own zone, or away from a gateway that is slow.
//!
//! A producer has one write in flight, so each crossing between zones slows it. It does not say which zone it is in, but
//! its connection's round trip shows when that is not this one. So it is redirected to the next zone that it has not
//! tried, until it is near. Its source's leader then moves there. Redirects never depend on where a leader is, so the two
//! cannot oscillate. Producers that are far from every zone end in the same one, which depends on the source.
//!
//! A gateway that sheds load redirects to another of its zone, if one is healthy.
//!
//! A connection is redirected at most once for each of the two reasons, and only to a gateway that has just been heard
//! from. So a producer makes progress whatever is broken, even if it cannot follow redirects.

use std::{
    os::fd::RawFd,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{
    extract::FromRequestParts,
    http::{HeaderMap, Uri, header, request::Parts},
    response::Redirect,
};
use cutwater_runtime::NodeId;
use cutwater_topology::{Layout, NodeKind, SourceId};
use serde::Deserialize;
use tokio::sync::watch;
use utoipa::IntoParams;

use super::{AppState, extract::connection, limits::Connection};
use crate::RedirectPolicy;

/// A connection is far if its shortest round trip is longer than this. Below it, a redirect gains too little.
const MAX_NEAR_ROUND_TRIP: Duration = Duration::from_millis(5);
/// A connection carries this many writes before it may be redirected. They are also what measures it.
const FIRST_WRITES: u32 = 8;
/// No more zones than this are tried.
const MAX_ZONES: usize = u32::BITS as usize;

/// What a redirect adds to the address of a write.
#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct Redirected {
    /// The `Location` of a redirect has it. It says which zones the client has tried.
    tried: Option<u32>,
}

/// What decides whether a connection is redirected. Only the connection's own task uses it.
pub(crate) struct RedirectState {
    socket: RawFd,
    /// How many writes it has carried, or [`RedirectState::SETTLED`].
    writes: AtomicU32,
    /// A bit for each zone that its client has found to be far. The redirect that led here has them in its address.
    tried: AtomicU32,
    was_shed: AtomicBool,
}

impl RedirectState {
    /// It is never to be redirected, or never again.
    const SETTLED: u32 = u32::MAX;

    pub(crate) fn new(socket: RawFd) -> RedirectState {
        RedirectState { socket, writes: AtomicU32::new(0), tried: AtomicU32::new(0), was_shed: AtomicBool::new(false) }
    }

    /// Counts a write, and says whether the connection may be redirected.
    fn count(&self, uri: &Uri) -> bool {
        let writes = self.writes.load(Relaxed);
        if writes == 0 {
            let Redirected { tried } = serde_urlencoded::from_str(uri.query().unwrap_or_default()).unwrap_or_default();
            self.tried.store(tried.unwrap_or(0), Relaxed);
        }
        self.writes.store(writes + u32::from(writes < FIRST_WRITES), Relaxed);
        writes == FIRST_WRITES
    }

    fn settle(&self) {
        self.writes.store(RedirectState::SETTLED, Relaxed);
    }
}

/// The connection of a write, if its client should look for another gateway.
pub(crate) struct RedirectCheck(Option<(Arc<Connection>, Reason)>);

enum Reason {
    Far,
    Slow,
}

impl FromRequestParts<Arc<AppState>> for RedirectCheck {
    type Rejection = std::convert::Infallible;

    async fn from_request_parts(parts: &mut Parts, app: &Arc<AppState>) -> Result<Self, Self::Rejection> {
        let (connection, redirector) = (connection(parts), &app.redirector);
        let state = &connection.redirects;
        let may_follow = || can_follow(&parts.headers, &app.layout().node(redirector.me).authority());
        let reason = if redirector.policy.borrow().sheds(state.socket as u64) && !state.was_shed.load(Relaxed) {
            may_follow().then_some(Reason::Slow)
        } else if !state.count(&parts.uri) {
            None
        } else if may_follow()
            && Zones::new(&app.layout()).0.len() > 1
            && shortest_round_trip(state.socket) > MAX_NEAR_ROUND_TRIP
        {
            Some(Reason::Far)
        } else {
            state.settle();
            None
        };
        Ok(RedirectCheck(reason.map(|reason| (connection.clone(), reason))))
    }
}

impl RedirectCheck {
    /// Where a write to this endpoint of a source is to go instead, if anywhere.
    pub(crate) fn target(self, app: &AppState, source: SourceId, endpoint: &str) -> Option<Redirect> {
        let (connection, reason) = self.0?;
        let (state, redirector) = (&connection.redirects, &app.redirector);
        let (mut healthy, tried) = (redirector.policy.borrow().healthy.clone(), state.tried.load(Relaxed));
        let layout = app.layout();
        // This gateway may have yet to hear of one that has been added, or know of one that is gone.
        healthy.retain(|gateway| layout.nodes.contains_key(gateway));
        let (gateways, tried) = match reason {
            Reason::Far => {
                let next =
                    Zones::new(&layout).next(redirector.me, source, tried, |gateway| healthy.contains(&gateway))?;
                state.settle();
                next
            }
            Reason::Slow => {
                state.was_shed.store(true, Relaxed);
                let near =
                    Vec::from_iter(healthy.iter().copied().filter(|&other| layout.are_near(other, redirector.me)));
                (if near.is_empty() { healthy } else { near }, tried)
            }
        };
        let url = layout.node(fastrand::choice(gateways)?).url(redirector.tls);
        let name = app.network().sources[source.0].name.clone();
        Some(Redirect::temporary(&format!("{url}/v1/sources/{name}/{endpoint}?tried={tried}")))
    }
}

/// What one HTTP thread knows of the other gateways.
pub(crate) struct Redirector {
    me: NodeId,
    pub(crate) tls: bool,
    policy: watch::Receiver<RedirectPolicy>,
}

impl Redirector {
    pub(crate) fn new(me: NodeId, tls: bool, policy: watch::Receiver<RedirectPolicy>) -> Redirector {
        Redirector { me, tls, policy }
    }
}

/// A client that came by another name, as through a load balancer, may not reach gateways by their own. And a browser,
/// which is known by its `Origin`, would drop its token in following.
fn can_follow(headers: &HeaderMap, authority: &str) -> bool {
    headers.get(header::HOST).is_some_and(|host| host == authority) && !headers.contains_key(header::ORIGIN)
}

/// The gateways of each zone.
struct Zones(Vec<Vec<NodeId>>);

impl Zones {
    fn new(layout: &Layout) -> Zones {
        let mut zones: Vec<Vec<NodeId>> = Vec::new();
        for gateway in layout.nodes.keys().copied().filter(|&node| layout.node(node).kind == NodeKind::Gateway) {
            match zones.iter_mut().find(|zone| layout.are_near(zone[0], gateway)) {
                Some(zone) => zone.push(gateway),
                None => zones.push(vec![gateway]),
            }
        }
        zones.truncate(MAX_ZONES);
        Zones(zones)
    }

    /// The gateways to try next for a producer that is far from `me`, and the zones that it has then tried.
    ///
    /// Zones in which no gateway is healthy are left for later. With no other to try, it is the first in the source's order.
    fn next(
        &self,
        me: NodeId,
        source: SourceId,
        tried: u32,
        is_healthy: impl Fn(NodeId) -> bool,
    ) -> Option<(Vec<NodeId>, u32)> {
        let count = self.0.len();
        let here = self.0.iter().position(|zone| zone.contains(&me))?;
        let tried = tried | 1 << here;
        let healthy = |zone: usize| self.0[zone].iter().copied().filter(|&gateway| is_healthy(gateway));
        let order = (0..count).map(|step| (source.0 + step) % count);
        let mut open = order.filter(|&zone| zone == here || healthy(zone).next().is_some());
        let zone = open.clone().find(|zone| tried >> zone & 1 == 0).or_else(|| open.next())?;
        (zone != here).then(|| (healthy(zone).collect(), tried))
    }
}

/// The shortest round trip that the kernel has seen on a TCP socket, or zero if it does not say.
#[expect(unsafe_code, reason = "no library that is used here offers TCP_INFO; see journal/zones-and-round-trips.md")]
fn shortest_round_trip(socket: RawFd) -> Duration {
    let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` is all integers, so any bytes are a value of it, and the kernel writes at most `size` of them.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &raw mut size);
        info
    };
    Duration::from_micros(info.tcpi_min_rtt.into())
}

#[cfg(test)]
mod tests {
    use std::{
        net::{TcpListener, TcpStream},
        os::fd::AsRawFd,
    };

    use super::*;

    /// A producer, among three zones with the gateways 0, 1 and 2.
    struct Producer {
        source: usize,
        home: Option<usize>,
        at: usize,
        tried: u32,
    }

    impl Producer {
        /// Follows redirects until none comes, and gives the zones that it was sent to.
        fn follow_redirects(&mut self, cut_off: Option<usize>) -> Vec<usize> {
            let (zones, mut stops) = (Zones((0..3).map(|zone| vec![NodeId(zone)]).collect()), Vec::new());
            while self.home != Some(self.at)
                && let Some((gateways, tried)) =
                    zones.next(NodeId(self.at), SourceId(self.source), self.tried, |node| Some(node.0) != cut_off)
            {
                (self.at, self.tried) = (gateways[0].0, tried);
                stops.push(self.at);
                assert!(stops.len() <= 3, "it goes in circles: {stops:?}");
            }
            stops
        }
    }

    fn producers(home: Option<usize>) -> impl Iterator<Item = Producer> {
        (0..4).flat_map(move |source| (0..3).map(move |at| Producer { source, home, at, tried: 0 }))
    }

    #[test]
    fn a_producer_reaches_its_own_zone_in_two_steps_at_most() {
        for mut producer in (0..3).map(Some).flat_map(producers) {
            assert!(producer.follow_redirects(None).len() <= 2);
            assert_eq!(Some(producer.at), producer.home);
        }
    }

    #[test]
    fn the_producers_of_a_source_that_are_far_from_every_zone_end_in_the_same() {
        for mut producer in producers(None) {
            producer.follow_redirects(None);
            assert_eq!(producer.at, producer.source % 3);
        }
    }

    #[test]
    fn a_producer_is_kept_from_its_zone_while_that_is_cut_off_and_goes_home_once_it_has_healed() {
        for home in 0..3 {
            for mut producer in producers(Some(home)).filter(|producer| producer.at != home) {
                assert!(!producer.follow_redirects(Some(home)).contains(&home));
                assert_eq!(producer.follow_redirects(None), [home]);
            }
        }
    }

    #[test]
    fn the_producers_of_a_source_gather_in_one_zone_while_their_own_is_cut_off() {
        for mut producer in producers(Some(0)).filter(|producer| producer.at != 0) {
            producer.follow_redirects(Some(0));
            assert_eq!(producer.at, (producer.source % 3).max(1));
        }
    }

    #[test]
    fn a_connection_carries_some_writes_first_remembers_what_was_tried_and_is_redirected_once() {
        let state = RedirectState::new(0);
        assert!(!state.count(&Uri::from_static("/?tried=5")));
        let next = || state.count(&Uri::from_static("/"));
        assert!((1..FIRST_WRITES).all(|_| !next()) && next() && next());
        assert_eq!(state.tried.load(Relaxed), 5);
        state.settle();
        assert!((0..2 * FIRST_WRITES).all(|_| !next()));
    }

    #[test]
    fn neither_a_browser_nor_a_client_behind_a_proxy_is_redirected() {
        let mut headers = HeaderMap::from_iter([(header::HOST, "a:7400".parse().unwrap())]);
        assert!(can_follow(&headers, "a:7400") && !can_follow(&headers, "b:7400"));
        headers.insert(header::ORIGIN, "https://example.com".parse().unwrap());
        assert!(!can_follow(&headers, "a:7400"));
    }

    #[test]
    fn the_kernel_has_a_round_trip_from_the_handshake_on() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let round_trip = shortest_round_trip(listener.accept().unwrap().0.as_raw_fd());
        assert!(!round_trip.is_zero() && round_trip < Duration::from_micros(u32::MAX.into()));
    }
}
