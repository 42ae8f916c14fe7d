//! The client's choice of a gateway.

use std::{thread, time::Duration};

use cutwater_client::{Error, Transaction};
use rustix::process::Signal;

use crate::harness::{Cluster, wait_for};

#[test]
fn a_client_that_was_told_of_one_gateway_learns_of_the_other_and_turns_to_it_without_a_timeout() {
    let cluster = Cluster::start();
    // Nothing shows when the client has learned, so new ones try until one has. A timeout would end the write.
    let client = wait_for("the client to leave a paused gateway", || {
        let client = cluster.client("source:cloud", &["gateway-0"]).with_timeout(Duration::ZERO);
        let write = || client.write("cloud", Transaction::default());
        write().ok()?;
        thread::sleep(Duration::from_secs(1));
        cluster.signal(&["gateway-0"], Signal::STOP);
        let outcome = write();
        cluster.signal(&["gateway-0"], Signal::CONT);
        let is_left = |error: &Error| error.to_string().contains("another gateway answers sooner");
        assert!(!outcome.as_ref().is_err_and(is_left), "the gateway that answers sooner was not asked");
        outcome.ok().map(|_| client)
    });
    cluster.signal(&["gateway-0"], Signal::STOP);
    client.write("cloud", Transaction::default()).unwrap();
    cluster.signal(&["gateway-0"], Signal::CONT);
}
