//! An exhaustive search of which hosts a source's servers must hear when they restart (`src/consensus/summons.rs`), while gateways move
//! and hosts retire.
//!
//! There is one gateway, and one write. The source's leader may be cut off from the cut log, and then only the host that confirms the write
//! knows of it. The source's disks go back once. It must then hear a witness. Any host may be down, or go by an old catalog, for any time.

use std::collections::{HashSet, VecDeque};

const HOSTS: usize = 3;
const MOVES: usize = 3;

/// The rules, of which a search may leave out one.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// A host that has had a gateway is awaited too.
    Former,
    /// It retires only while the source serves, and is in touch with the cut log.
    InTouch,
    /// And only once the source knows that the gateway has moved.
    Fenced,
    /// Its two followers do not speak for it in that, though they are always in touch.
    Leader,
    /// A host that has retired gets no gateway before it has joined again.
    Rejoin,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    /// The host of each of the gateway's incarnations, up to the `latest`. All may run on.
    places: [usize; MOVES + 1],
    latest: usize,
    has_had_gateway: [bool; HOSTS],
    is_retired: [bool; HOSTS],
    /// The source keeps no link to an earlier incarnation.
    fence: usize,
    is_cut_off: bool,
    /// The host that has confirmed the write.
    witness: Option<usize>,
    cut_log_knows: bool,
    has_gone_back: bool,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    MoveTo(usize),
    Retire(usize),
    Rejoin(usize),
    /// The source's hosts get the catalog.
    Fence,
    /// The source loses touch with the cut log, or regains it.
    Partition,
    /// Through this incarnation.
    Write(usize),
    GoBack,
}

impl State {
    fn after(mut self, step: Step, without: Option<Rule>) -> Option<State> {
        let require = |condition: bool, rule| (condition || without == Some(rule)).then_some(());
        let serves = !self.is_cut_off && !self.has_gone_back;
        match step {
            Step::MoveTo(host) if self.latest < MOVES => {
                require(!self.is_retired[host], Rule::Rejoin)?;
                self.has_had_gateway[self.places[self.latest]] = without != Some(Rule::Former);
                self.latest += 1;
                self.places[self.latest] = host;
            }
            Step::Retire(host) if host != self.places[self.latest] => {
                let is_by_followers = without == Some(Rule::Leader) && !self.has_gone_back;
                require(serves || is_by_followers || !self.has_had_gateway[host], Rule::InTouch)?;
                require(self.fence == self.latest || is_by_followers || !self.has_had_gateway[host], Rule::Fenced)?;
                (self.is_retired[host], self.has_had_gateway[host]) = (true, false);
            }
            Step::Rejoin(host) => self.is_retired[host] = false,
            Step::Fence => self.fence = self.latest,
            Step::Partition => self.is_cut_off = !self.is_cut_off,
            Step::Write(by)
                if self.witness.is_none() && !self.has_gone_back && (self.fence..=self.latest).contains(&by) =>
            {
                self.witness = Some(self.places[by]);
            }
            Step::GoBack => self.has_gone_back = true,
            _ => return None,
        }
        self.cut_log_knows |= self.witness.is_some() && !self.is_cut_off && !self.has_gone_back;
        Some(self)
    }

    fn has_lost_the_write(&self) -> bool {
        let is_awaited =
            |host: usize| !self.is_retired[host] && (self.has_had_gateway[host] || self.places[self.latest] == host);
        self.has_gone_back && !self.cut_log_knows && self.witness.is_some_and(|host| !is_awaited(host))
    }
}

/// The number of states, or else the shortest way to lose the write.
fn search(without: Option<Rule>) -> Result<usize, Vec<Step>> {
    let of_hosts = (0..HOSTS).flat_map(|host| [Step::MoveTo(host), Step::Retire(host), Step::Rejoin(host)]);
    let steps = Vec::from_iter(of_hosts.chain((0..=MOVES).map(Step::Write)).chain([
        Step::Fence,
        Step::Partition,
        Step::GoBack,
    ]));
    let (mut reached, mut queue) =
        (HashSet::from([State::default()]), VecDeque::from([(State::default(), Vec::new())]));
    while let Some((state, way)) = queue.pop_front() {
        if state.has_lost_the_write() {
            return Err(way);
        }
        for &step in &steps {
            let next = state.after(step, without).filter(|&next| reached.insert(next));
            queue.extend(next.map(|next| (next, [&way[..], &[step]].concat())));
        }
    }
    Ok(reached.len())
}

#[test]
fn a_source_that_has_gone_back_hears_a_witness_of_its_write() {
    println!("{} states", search(None).unwrap());
}

#[test]
fn each_rule_is_needed() {
    for rule in [Rule::Former, Rule::InTouch, Rule::Fenced, Rule::Leader, Rule::Rejoin] {
        println!("without {rule:?}: {:?}", search(Some(rule)).expect_err("a way to lose the write"));
    }
}
