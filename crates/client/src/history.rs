//! Which history a position is of. After a restore, the same number stands for another transaction.
//!
//! A number cannot carry its history, and a writer and a reader have different tokens, and so different clients. So the
//! clients of a process that name a gateway in common share the histories that they have been given.

use std::{
    collections::BTreeMap,
    ops::RangeInclusive,
    sync::{Arc, Mutex, MutexGuard},
};

use cutwater_api::history::{self, Claim, Item};
use reqwest::Url;

use crate::{Error, ErrorCode, Positions};

static BY_GATEWAY: Mutex<BTreeMap<Url, Arc<Mutex<Shared>>>> = Mutex::new(BTreeMap::new());
const UNPOISONED: &str = "nothing panics while it holds the histories";

/// One client's share in the histories.
pub(crate) struct Sightings(Arc<Mutex<Shared>>);

#[derive(Default)]
struct Shared {
    /// By source, from the earliest seen.
    spans: BTreeMap<String, Vec<Span>>,
    /// The latest that has been seen, or 0. A number that has not been seen is taken to be of that.
    epoch: u32,
    open_clients: usize,
}

/// The positions of a source that have been seen with one mark. One leader has written them all.
struct Span {
    mark: u32,
    positions: RangeInclusive<u64>,
    /// Whether a caller has been told that it may be undone, or all clients were dropped. It then yields to a later span.
    is_doubted: bool,
}

impl Sightings {
    pub(crate) fn open(gateways: &[Url]) -> Sightings {
        let mut all = BY_GATEWAY.lock().expect(UNPOISONED);
        let sightings = Sightings(gateways.iter().find_map(|url| all.get(url)).cloned().unwrap_or_default());
        gateways.iter().for_each(|url| _ = all.entry(url.clone()).or_insert_with(|| sightings.0.clone()));
        sightings.lock().open_clients += 1;
        sightings
    }

    /// Takes note of a history. It is that of a batch of so many transactions.
    pub(crate) fn note(&self, history: &str, count: u64) {
        let Shared { spans: all, epoch, .. } = &mut *self.lock();
        for item in history::parse(history).flatten() {
            let Claim { source, position: last, mark } = match item {
                Item::Claim(claim) => claim,
                Item::Epoch(seen) => {
                    *epoch = seen;
                    continue;
                }
            };
            let (spans, first) = (all.entry(source.to_owned()).or_default(), last.saturating_sub(count - 1));
            match spans.iter_mut().rfind(|span| span.mark == mark) {
                Some(Span { positions, .. }) => *positions = first.min(*positions.start())..=last.max(*positions.end()),
                None => spans.push(Span { mark, positions: first..=last, is_doubted: false }),
            }
        }
    }

    /// What is to be sent beside these positions, if anything is known of them.
    pub(crate) fn history_of(&self, positions: &Positions) -> Option<String> {
        let (mut shared, mut claims) = (self.lock(), Vec::new());
        for (source, &position) in positions {
            let spans = shared.spans_with(source, position);
            let is_any_trusted = spans.iter().any(|span| !span.is_doubted);
            let chosen = spans.iter().rev().filter(|span| !is_any_trusted || !span.is_doubted);
            let chosen = chosen.take(if is_any_trusted { usize::MAX } else { 1 });
            claims.extend(chosen.map(|span| Claim { source, position, mark: span.mark }));
        }
        let is_known = !claims.is_empty() || shared.epoch != 0 && !positions.is_empty();
        is_known.then(|| history::to_string(shared.epoch, claims))
    }

    /// A request with these positions has failed. A number that has meant two things is refused once.
    pub(crate) fn note_failure(&self, positions: &Positions, error: &Error) {
        if matches!(error, Error::Refused(why) if why.code == ErrorCode::PositionGone) {
            let mut shared = self.lock();
            for (source, &position) in positions {
                let spans = shared.spans_with(source, position);
                let earlier = spans.len().saturating_sub(1).max(1);
                spans.into_iter().take(earlier).for_each(|span| span.is_doubted = true);
            }
        }
    }

    fn lock(&self) -> MutexGuard<'_, Shared> {
        self.0.lock().expect(UNPOISONED)
    }
}

/// The next client at these addresses may be of another cluster, as in a suite of tests.
impl Drop for Sightings {
    fn drop(&mut self) {
        let mut shared = self.lock();
        shared.open_clients -= 1;
        if shared.open_clients == 0 {
            shared.epoch = 0;
            shared.spans.values_mut().flatten().for_each(|span| span.is_doubted = true);
        }
    }
}

impl Shared {
    fn spans_with(&mut self, source: &str, position: u64) -> Vec<&mut Span> {
        self.spans.get_mut(source).into_iter().flatten().filter(|span| span.positions.contains(&position)).collect()
    }
}

#[cfg(test)]
mod tests {
    use cutwater_api::StreamError;

    use super::*;

    fn open(ports: &[u16]) -> Sightings {
        Sightings::open(&Vec::from_iter(ports.iter().map(|port| format!("http://gateway:{port}").parse().unwrap())))
    }

    fn at(position: u64) -> Positions {
        [("a".to_owned(), position)].into()
    }

    /// The marks that would be sent for a position.
    fn marks(sightings: &Sightings, position: u64) -> Vec<u32> {
        let history = sightings.history_of(&at(position)).unwrap_or_default();
        let mark = |item| if let Some(Item::Claim(claim)) = item { Some(claim.mark) } else { None };
        history::parse(&history).filter_map(mark).collect()
    }

    #[test]
    fn a_reader_knows_the_batches_of_a_writer_with_a_gateway_in_common() {
        open(&[1, 2]).note("9,a:5:7", 3);
        assert_eq!([2, 3, 5, 6].map(|position| marks(&open(&[3, 2]), position)), [vec![], vec![7], vec![7], vec![]]);
        assert_eq!(open(&[4]).history_of(&at(5)), None);
    }

    #[test]
    fn a_number_with_two_meanings_has_both_until_it_is_refused_or_all_clients_are_dropped() {
        let problem =
            StreamError { code: ErrorCode::PositionGone, detail: String::new(), limit: None, temporary: false };
        let sightings = open(&[5]);
        sightings.note("9,a:5:7", 1);
        sightings.note("8,a:5:6", 1);
        assert_eq!(marks(&sightings, 5), [6, 7]);
        sightings.note_failure(&at(5), &Error::Refused(Box::new(problem.into())));
        assert_eq!(marks(&sightings, 5), [6]);
        drop(sightings);
        let later = open(&[5]);
        assert_eq!(marks(&later, 5), [6]);
        later.note("7,a:5:4", 1);
        assert_eq!(marks(&later, 5), [4]);
    }
}
