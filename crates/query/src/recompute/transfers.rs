//! Copies [kept](super::kept) rows to the registry, and back to an evaluator that has lost its disk.

use std::{collections::BTreeSet, io};

use bytes::Bytes;
use cutwater_protocol::{Cut, QueryId, log::AnswerId};
use cutwater_runtime::{Io, Job, decode, encode};

use super::{Requests, kept::KeptRows, unsaved};
use crate::{
    events::SavedAnswer,
    ingest::{InputStreams, ViewRows},
    registry_client::RegistryClient,
    schedule::Tenants,
    tenant::sorted,
    tenant_id::TenantId,
};

/// What the registry has: the queries that the rows are for, and the rows.
type Contents = (Option<BTreeSet<QueryId>>, ViewRows);

pub(super) enum Transfer {
    ToSave,
    Reading(Job<io::Result<Bytes>>),
    ToFetch,
    Fetching,
    Fetched(Vec<u8>),
    Writing(Job<Option<KeptRows>>),
    Over,
}

impl Requests {
    /// Has the registry get a tenant's kept rows.
    pub(super) fn save_rows(&mut self, tenant: TenantId, cut: Cut) {
        self.transfers.entry((tenant, cut)).or_insert(Transfer::ToSave);
    }

    /// Has them fetched, unless they are on the disk. Returns whether that is under way.
    pub(crate) fn fetch_rows(&mut self, tenant: TenantId, cut: Cut) -> bool {
        !matches!(self.transfers.entry((tenant, cut)).or_insert(Transfer::ToFetch), Transfer::Over)
    }

    /// The registry has sent them, or has none.
    pub(crate) fn set_fetched(&mut self, tenant: TenantId, cut: Cut, bytes: Option<Vec<u8>>) {
        self.transfers.insert((tenant, cut), bytes.map_or(Transfer::Over, Transfer::Fetched));
    }
}

/// Takes each transfer a step further, and forgets those whose answers have been saved.
pub(super) fn advance(io: &mut dyn Io, inputs: &InputStreams, tenants: &mut Tenants, client: &mut RegistryClient) {
    for ((id, cut), transfer) in std::mem::take(&mut tenants.recomputed.transfers) {
        let tenant = tenants.get(id).filter(|tenant| unsaved(tenant, cut).next().is_some());
        let Some((tenant, origin)) = tenant.map(|it| it.name.to_string()).zip(inputs.origin()) else { continue };
        let (requests, disk) = (&mut tenants.recomputed, io.disk());
        let rows = SavedAnswer { tenant: id, query: AnswerId::ROWS, cut };
        let next = match (transfer, requests.rows(&tenant, cut).cloned()) {
            (Transfer::ToSave, Some(kept)) => Transfer::Reading(Job::start(io, move || {
                let rows = kept.read(&*disk)?.into_iter().map(|(view, rows)| (view, sorted(&rows))).collect();
                let copy: Contents = (kept.queries, rows);
                Ok(encode(&copy).into())
            })),
            (Transfer::Reading(mut job), _) => job.finished().map_or(Transfer::Reading(job), |read| {
                read.into_iter().for_each(|bytes| client.save_rows(rows, bytes));
                Transfer::Over
            }),
            (Transfer::ToFetch, None) => {
                client.fetch_rows(rows);
                Transfer::Fetching
            }
            (Transfer::Fetching, _) => Transfer::Fetching,
            (Transfer::Fetched(bytes), _) => {
                let (id, epoch, branch) = (io.random(), origin.epoch, inputs.lineage().branch_at(cut));
                Transfer::Writing(Job::start(io, move || {
                    let (queries, rows): Contents = decode(&bytes).ok()?;
                    KeptRows { id, tenant, epoch, branch, cut, queries }.write(&*disk, &rows).ok()
                }))
            }
            (Transfer::Writing(mut job), _) => job.finished().map_or(Transfer::Writing(job), |kept| {
                requests.kept.extend(kept);
                Transfer::Over
            }),
            (Transfer::ToSave | Transfer::ToFetch | Transfer::Over, _) => Transfer::Over,
        };
        requests.transfers.insert((id, cut), next);
    }
}
