//! The gateway, in front of real logs and evaluators: as a role in the simulated world, and as a server on a port.

mod api;
mod cursors;
mod loans;
mod replay;
mod role;
mod server;
mod shedding;
mod simulated;
mod stories;

use std::sync::Arc;

use cutwater_topology::{Definition, Layout, Network, Placement};

const SECRET: &[u8] = b"the secret";
/// The tenant's items.
const ITEMS: &str = ".decl answer(n: number)\n.output answer\nanswer(n) :- items(_, n).";

/// Two sources, a view of each, and no program: a gateway never talks to one.
fn plan() -> (Arc<Network>, Layout) {
    let network = "
        sources.north.schema = 'schema.dl'
        sources.south.schema = 'schema.dl'
        views.items = { from = ['north.item'], tenant_column = 'tenant' }
        views.secrets.from = ['south.item']
        quotas.forgetful.history = '1KiB'
        quotas.frugal.saved_answers = '1KiB'
        quotas.heady.memory = '256KiB'
        quotas.modest.memory = '64MiB'
        quotas.verbose.memory = '4MiB'";
    let definition = Definition::new(network, [("schema.dl", ".decl item(tenant: symbol, n: number)")]);
    let network = Network::check(&definition).unwrap();
    let layout = Layout::plan(&network, &Placement { gateways: Some(1), ..Placement::default() }).unwrap();
    (Arc::new(network), layout)
}
