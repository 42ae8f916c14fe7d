//! Fetches the records of named subscriptions for their readers.
//!
//! A record may take a megabyte, and all tenants share the link to the registry. So each tenant has only a few lookups in flight, and
//! the readers that wait for the same record share one. None joins a lookup that has been sent, which may miss a change.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use cutwater_protocol::log::subscriptions::SubscriptionName;

use super::RequestId;

const IN_FLIGHT_PER_TENANT: usize = 4;

#[derive(Default)]
pub(super) struct SubscriptionLookups {
    tenants: BTreeMap<String, TenantLookups>,
    /// Each lookup's tenant and readers, by its number.
    in_flight: BTreeMap<u64, (String, BTreeSet<RequestId>)>,
    sent: u64,
}

#[derive(Default)]
struct TenantLookups {
    /// The readers that wait for each subscription, and the order in which those were first asked for.
    waiting: BTreeMap<String, BTreeSet<RequestId>>,
    queue: VecDeque<String>,
    in_flight: usize,
}

impl SubscriptionLookups {
    pub(super) fn ask(&mut self, (tenant, name): &SubscriptionName, reader: RequestId) {
        let TenantLookups { waiting, queue, .. } = self.tenants.entry(tenant.clone()).or_default();
        if !waiting.contains_key(name) {
            queue.push_back(name.clone());
        }
        waiting.entry(name.clone()).or_default().insert(reader);
    }

    /// The lookups to send now, each with its number.
    pub(super) fn poll(&mut self, is_open: impl Fn(&RequestId) -> bool) -> Vec<(u64, SubscriptionName)> {
        let mut due = Vec::new();
        self.tenants.retain(|tenant, TenantLookups { waiting, queue, in_flight }| {
            while *in_flight < IN_FLIGHT_PER_TENANT
                && let Some(name) = queue.pop_front()
            {
                let Some(readers) = waiting.remove(&name).filter(|readers| readers.iter().any(&is_open)) else {
                    continue;
                };
                (*in_flight, self.sent) = (*in_flight + 1, self.sent + 1);
                self.in_flight.insert(self.sent, (tenant.clone(), readers));
                due.push((self.sent, (tenant.clone(), name)));
            }
            *in_flight > 0
        });
        due
    }

    /// The readers for which the reply to a lookup is.
    pub(super) fn on_reply(&mut self, number: u64) -> BTreeSet<RequestId> {
        let (tenant, readers) = self.in_flight.remove(&number).expect("a call has one reply");
        self.tenants.get_mut(&tenant).expect("a tenant stays while it has lookups").in_flight -= 1;
        readers
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenants_readers_share_a_few_lookups_and_delay_no_other_tenants() {
        let (mut lookups, mut sent) = (SubscriptionLookups::default(), Vec::new());
        let [busy, quiet] = ["busy", "quiet"].map(|tenant| (tenant.to_owned(), "s".to_owned()));
        for reader in 0..100 {
            lookups.ask(&busy, RequestId(reader));
            sent.extend(lookups.poll(|_| true));
        }
        assert_eq!(sent.len(), IN_FLIGHT_PER_TENANT);
        lookups.ask(&quiet, RequestId(100));
        assert_eq!(lookups.poll(|_| true)[0].1, quiet);

        assert_eq!(lookups.on_reply(sent[0].0), [RequestId(0)].into());
        let [(shared, _)] = lookups.poll(|_| true)[..] else { panic!("one place was free") };
        assert_eq!(lookups.on_reply(shared).len(), 100 - IN_FLIGHT_PER_TENANT);
    }
}
