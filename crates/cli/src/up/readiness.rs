//! Tells the operator when the cluster can be used, by asking its gateways as any client would.

use std::{
    io,
    io::Write,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use cutwater_topology::{Layout, Node, NodeKind};
use indicatif::{ProgressBar, ProgressStyle};

use crate::counted;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const REMOTE_POLL_INTERVAL: Duration = Duration::from_millis(500);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// A cluster that takes longer gets a warning about what it may be waiting for.
const SLOW_AFTER: Duration = Duration::from_secs(30);

/// Prints a line that starts with `ready` once this host's gateways are, or, if it has none, once another host's is.
pub fn announce(
    began: Instant,
    host: &str,
    layout: &Layout,
    waiting: &[&Node],
    tls: bool,
    then: impl FnOnce() + Send + 'static,
) -> Result<()> {
    say(&format!("started {}", counted(layout.nodes_on(host).count() - waiting.len(), "node")));
    let gateways = |is_here: bool| {
        let all = layout.nodes.values().filter(|node| node.kind == NodeKind::Gateway && !waiting.contains(node));
        Vec::from_iter(all.filter(|node| (node.host == host) == is_here).map(|node| node.url(tls)))
    };
    let (here, elsewhere) = (gateways(true), gateways(false));
    let spinner = ProgressBar::new_spinner().with_style(ProgressStyle::with_template("{spinner} {msg} ({elapsed})")?);
    spinner.set_message("waiting for the logs to elect their leaders");
    // Nothing secret is sent, and the certificate may well be for a name by which only clients know the gateways.
    let http = reqwest::blocking::Client::builder().no_proxy().tls_danger_accept_invalid_certs(true);
    let http = http.timeout(REQUEST_TIMEOUT).build()?;
    let is_ready = move |url: &String| http.get(format!("{url}/readyz")).send().is_ok_and(|got| got.status() == 200);
    thread::spawn(move || {
        let mut warned = false;
        // One at a time, as hundreds of hosts may be asking.
        let mut others = elsewhere.iter().cycle();
        while !if here.is_empty() { others.next().is_some_and(&is_ready) } else { here.iter().all(&is_ready) } {
            if began.elapsed() > SLOW_AFTER && !std::mem::replace(&mut warned, true) {
                let needs = "all three replicas of each log must be up, with the same version and secret";
                spinner.suspend(|| tracing::warn!("not ready yet: {needs}"));
            }
            spinner.tick();
            thread::sleep(if here.is_empty() { REMOTE_POLL_INTERVAL } else { POLL_INTERVAL });
        }
        spinner.finish_and_clear();
        let gateways = if here.is_empty() { elsewhere } else { here };
        say(&format!("ready after {:.1} s at {}", began.elapsed().as_secs_f64(), gateways.join(" ")));
        then();
    });
    Ok(())
}

/// The cluster goes on even if nobody is listening.
pub fn say(line: &str) {
    writeln!(io::stdout(), "{line}").ok();
}
