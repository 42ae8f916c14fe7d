//! What a target may ask of its sink's lease while it applies an event.

use std::cell::Cell;

use anyhow::Result;
use cutwater_client::{Acknowledger, Client};

/// The lease of a sink, for the time of one event.
pub struct Lease<'a> {
    client: &'a Client,
    acknowledger: &'a Acknowledger,
    has_begun_series: Cell<bool>,
}

impl<'a> Lease<'a> {
    pub(crate) fn new(client: &'a Client, acknowledger: &'a Acknowledger) -> Self {
        Lease { client, acknowledger, has_begun_series: Cell::new(false) }
    }

    /// Fails if it has passed to another reader.
    pub(crate) fn check(&self) -> Result<()> {
        Ok(self.acknowledger.check_lease(self.client)?)
    }

    pub(crate) fn number(&self) -> u64 {
        self.acknowledger.lease_number().unwrap_or_default()
    }

    /// Begins the subscription's next series with this event, and gives its number. The events before it keep their ids, as
    /// they are acknowledged first.
    pub(crate) fn begin_series(&self) -> Result<u64> {
        self.acknowledger.acknowledge_now(self.client)?;
        self.has_begun_series.set(true);
        Ok(self.acknowledger.begin_series(self.client)?)
    }

    /// The event has been marked as applied. If it has begun a series, no replay within that may start before it.
    pub(crate) fn on_applied(self) -> Result<()> {
        if self.has_begun_series.get() {
            self.acknowledger.acknowledge_now(self.client)?;
        }
        Ok(())
    }
}
