//! How fast one tenant's requests are let in, over however many connections they come.
//!
//! The threads of a gateway serve connections in turn, so a tenant with thousands would get thousands of turns for each
//! of another's. So each request books the next free moment of its tenant, and sleeps until then, which costs nothing.
//! A crowd of honest streams that all come at once is thus spread out and not refused.
//!
//! At most `PATIENCE / INTERVAL` requests of a tenant wait. A source's are not paced: its log bounds those in flight.

use std::{sync::Mutex, time::Duration};

use foldhash::HashMap;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{Code, Refusal, Subject};

/// The time that each request uses up.
const INTERVAL: Duration = Duration::from_micros(250);
/// How much unused time a tenant may save, and then spend at once.
const BURST: Duration = Duration::from_millis(250);
/// A request that would have to wait longer is refused. That leaves room for all of a tenant's streams, twice over.
const PATIENCE: Duration = Duration::from_secs(5);
/// A refusal comes only after this long, or a client that asks again at once would cost as much as if it were served.
const REFUSAL_PAUSE: Duration = Duration::from_secs(1);

/// For each tenant that has asked lately, the moment until which its time is used up.
#[derive(Default)]
pub(super) struct Pacer(Mutex<HashMap<Subject, Instant>>);

impl Pacer {
    /// Waits until it is a request's turn.
    pub(super) async fn admit(&self, subject: &Subject) -> Result<(), Refusal> {
        if let Subject::Source(_) = subject {
            return Ok(());
        }
        let now = Instant::now();
        match self.book(subject, now) {
            Some(turn) if turn <= now => {}
            Some(turn) => sleep_until(turn).await,
            None => {
                sleep(REFUSAL_PAUSE).await;
                let rate = Duration::from_secs(1).div_duration_f32(INTERVAL);
                let limit = format!("a tenant may send one gateway {rate:.0} requests a second; send fewer at once");
                return Err(Code::TooManyRequests.because(limit));
            }
        }
        Ok(())
    }

    /// The moment at which a request may go on, unless that is too far off.
    fn book(&self, subject: &Subject, now: Instant) -> Option<Instant> {
        let mut tenants = self.0.lock().expect("no panic is survived");
        // Idle tenants are forgotten when the table would have to grow, and then half of it is left free.
        if tenants.len() == tenants.capacity() {
            tenants.retain(|_, used_until| *used_until > now);
            let busy = tenants.len();
            tenants.reserve(busy);
        }
        let used_until = tenants.entry(subject.clone()).or_insert(now);
        let wait = used_until.saturating_duration_since(now + BURST);
        (wait < PATIENCE).then(|| {
            *used_until = now.max(*used_until) + INTERVAL;
            now + wait
        })
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;
    use crate::STREAMS_PER_TENANT;

    /// How long after they all came each request was let in, or else the code that it was refused with.
    async fn crowd(pacer: &Pacer, subject: &str, requests: usize) -> Vec<Result<Duration, Code>> {
        let (subject, began) = (subject.parse().unwrap(), Instant::now());
        let request = async || pacer.admit(&subject).await.map(|()| began.elapsed()).map_err(|refusal| refusal.code);
        tokio::task::unconstrained(join_all((0..requests).map(|_| request()))).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_is_spread_out_and_then_refused_and_delays_nobody_else() {
        let pacer = Pacer::default();
        let [flood, tenant, source] = [("tenant:mal", 30_000), ("tenant:ann", 100), ("source:north", 30_000)]
            .map(|(subject, requests)| crowd(&pacer, subject, requests));
        let (flood, tenant, source) = tokio::join!(flood, tenant, source);
        assert!(tenant.iter().chain(&source).all(|waited| *waited == Ok(Duration::ZERO)));
        assert!(flood[..2 * STREAMS_PER_TENANT].iter().all(Result::is_ok));
        assert!(flood[STREAMS_PER_TENANT].is_ok_and(|waited| waited > Duration::from_secs(2)));
        assert_eq!(flood.last(), Some(&Err(Code::TooManyRequests)));

        sleep(BURST).await;
        assert_eq!(crowd(&pacer, "tenant:mal", 100).await, [Ok(Duration::ZERO); 100]);
    }

    #[test]
    fn tenants_that_have_come_and_gone_are_forgotten() {
        let (pacer, began) = (Pacer::default(), Instant::now());
        for tenant in 0..10_000 {
            pacer.book(&Subject::Tenant(tenant.to_string().into()), began + INTERVAL * tenant);
        }
        assert!(pacer.0.lock().unwrap().len() < 100);
    }
}
