//! A catalog as bytes, with its networks checked, which is how each of hundreds of processes gets it.
//!
//! Unpacking parses and compiles nothing, and leaves each [plan](PackedPlan) compressed. Equal plans, schemas and files are packed once,
//! and shared again when unpacked. The bytes are for one build, and not for keeping.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use cutwater_plan::{Constant, Relation, RelationId, preserved::Preserved};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{
    Catalog, Definition, Layout, Limits, Network, Output, PackedPlan, Program, ProgramId, QuotaTable, Revision, Source,
    SourceId, Views, definition::Omitted,
};

/// A catalog, after a checksum of it.
pub struct PackedCatalog(pub Vec<u8>);

/// What many sources, programs and revisions have in common.
#[derive(Default, Serialize, Deserialize)]
struct Shared {
    schemas: Vec<Arc<[Relation]>>,
    plans: Vec<Arc<PackedPlan>>,
    /// That of the network which was packed or unpacked last.
    #[serde(skip)]
    definition: Option<Arc<Definition>>,
}

#[derive(Serialize, Deserialize)]
struct PackedNetwork {
    sources: Vec<PackedSource>,
    programs: BTreeMap<ProgramId, PackedProgram>,
    views: Views,
    quotas: QuotaTable,
    definition: (Arc<Definition>, Option<Omitted>),
}

#[derive(Serialize, Deserialize)]
struct PackedSource {
    name: String,
    schema: usize,
    keys: BTreeMap<usize, Vec<usize>>,
    defaults: BTreeMap<usize, Vec<Constant>>,
    removed_relations: BTreeSet<usize>,
    is_removed: bool,
    is_alone: bool,
    is_open_to_tenants: bool,
    expect_every: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct PackedProgram {
    name: String,
    plan: usize,
    inputs: Vec<(RelationId, Vec<Output>)>,
    sources: Vec<SourceId>,
    workers: u32,
    memory: u64,
    tenant_turn: Option<Duration>,
    tenant_columns: Preserved,
}

impl PackedCatalog {
    /// Equal catalogs give equal bytes.
    pub fn new(catalog: &Catalog) -> PackedCatalog {
        let mut shared = Shared::default();
        let Ok(packed) = catalog.convert(|_, network| Ok::<_, Infallible>(shared.pack(network)));
        let bytes = postcard::to_stdvec(&(shared, packed)).expect("every catalog can be encoded");
        PackedCatalog([&crc32c::crc32c(&bytes).to_le_bytes(), &bytes[..]].concat())
    }

    /// Nothing, if these are not such bytes.
    pub fn unpack(&self) -> Option<Catalog> {
        PackedCatalog::unpack_from(&self.0)
    }

    /// The same for bytes that are part of others.
    pub fn unpack_from(bytes: &[u8]) -> Option<Catalog> {
        let (_, bytes) =
            bytes.split_first_chunk().filter(|(sum, bytes)| **sum == crc32c::crc32c(bytes).to_le_bytes())?;
        let (mut shared, packed): (Shared, Catalog<PackedNetwork>) = postcard::from_bytes(bytes).ok()?;
        packed.convert(|_, network| shared.unpack(network).map(Arc::new).ok_or(())).ok()
    }
}

impl Catalog {
    /// Has its present and its staged network take the plans and files that an earlier catalog has too. A role may keep each network
    /// that was once one of those, as an evaluator does for the queries registered under it, and then holds only what has changed.
    pub fn share_with(&mut self, earlier: &Catalog) {
        for latest in self.revisions.last_mut().into_iter().chain(self.staged.as_mut().map(|it| &mut it.revision)) {
            let known = earlier.revision(latest.id).unwrap_or(earlier.present());
            Arc::make_mut(&mut latest.network).share_with(&known.network);
        }
    }

    /// How much the revisions before the present one add to its packed form.
    pub(crate) fn replaced_bytes(&self) -> usize {
        let bytes = |revisions: &[Revision]| {
            let mut shared = Shared::default();
            let packed = Vec::from_iter(revisions.iter().map(|revision| shared.pack(&revision.network)));
            let size = postcard::serialize_with_flavor(&(shared, packed), postcard::ser_flavors::Size::default());
            size.expect("every network can be encoded")
        };
        usize::saturating_sub(bytes(&self.revisions), bytes(std::slice::from_ref(self.present())))
    }

    /// A digest on which two nodes agree only if they are of one cluster, and both name their formats in a handshake.
    pub fn fingerprint(&self) -> [u8; 32] {
        Sha256::new().chain_update("formats are negotiated").chain_update(self.cluster).finalize().into()
    }
}

/// A digest on which two hosts agree only if they run the same plans and number everything alike. Their quotas and comments may
/// differ, so that these can be changed on one host after another.
pub(crate) fn digest(network: &Network, layout: &Layout) -> [u8; 32] {
    let mut shared = Shared::default();
    let PackedNetwork { sources, programs, views, .. } = shared.pack(network);
    let plans = Vec::from_iter(shared.plans.iter().map(|plan| plan.encoded()));
    let parts = (shared.schemas, plans, sources, programs, views, layout);
    Sha256::digest(postcard::to_stdvec(&parts).expect("every network can be encoded")).into()
}

impl Shared {
    fn pack(&mut self, network: &Network) -> PackedNetwork {
        let Network { sources, programs, views, quotas, definition, .. } = network.clone();
        let source = |Source {
                          name,
                          relations,
                          keys,
                          defaults,
                          removed_relations,
                          is_removed,
                          is_alone,
                          is_open_to_tenants,
                          expect_every,
                          table_digest: _,
                      }| PackedSource {
            name,
            schema: index_in(&mut self.schemas, relations),
            keys,
            defaults,
            removed_relations,
            is_removed,
            is_alone,
            is_open_to_tenants,
            expect_every,
        };
        let sources = sources.into_iter().map(source).collect();
        let mut program =
            |Program { name, plan, inputs, sources, workers, memory, tenant_turn, tenant_columns }| PackedProgram {
                name,
                plan: index_in(&mut self.plans, plan),
                inputs,
                sources,
                workers,
                memory,
                tenant_turn,
                tenant_columns,
            };
        let programs = programs.into_iter().map(|(id, it)| (id, program(it))).collect();
        let definition = definition.abridged(self.definition.replace(definition.clone()).as_deref());
        PackedNetwork { sources, programs, views, quotas, definition }
    }

    fn unpack(
        &mut self,
        PackedNetwork { sources, programs, views, quotas, definition: (rest, omitted) }: &PackedNetwork,
    ) -> Option<Network> {
        let definition = rest.restored(omitted.as_ref(), self.definition.as_deref())?;
        self.definition = Some(definition.clone());
        let source = |packed: &PackedSource| {
            Some(
                Source {
                    name: packed.name.clone(),
                    relations: self.schemas.get(packed.schema)?.clone(),
                    keys: packed.keys.clone(),
                    defaults: packed.defaults.clone(),
                    removed_relations: packed.removed_relations.clone(),
                    is_removed: packed.is_removed,
                    is_alone: packed.is_alone,
                    is_open_to_tenants: packed.is_open_to_tenants,
                    expect_every: packed.expect_every,
                    ..Source::default()
                }
                .with_table_digest(),
            )
        };
        let program = |packed: &PackedProgram| {
            Some(Program {
                name: packed.name.clone(),
                plan: self.plans.get(packed.plan)?.clone(),
                inputs: packed.inputs.clone(),
                sources: packed.sources.clone(),
                workers: packed.workers,
                memory: packed.memory,
                tenant_turn: packed.tenant_turn,
                tenant_columns: packed.tenant_columns.clone(),
            })
        };
        Some(Network {
            sources: sources.iter().map(source).collect::<Option<_>>()?,
            programs: programs.iter().map(|(&id, it)| Some((id, program(it)?))).collect::<Option<_>>()?,
            views: views.clone(),
            quotas: quotas.clone(),
            limits: Limits::default(),
            definition,
        })
    }
}

/// Where an equal item is, once it has been added if there was none.
fn index_in<T: PartialEq + ?Sized>(distinct: &mut Vec<Arc<T>>, item: Arc<T>) -> usize {
    let same = distinct.iter().position(|known| Arc::ptr_eq(known, &item));
    same.or_else(|| distinct.iter().position(|known| *known == item)).unwrap_or_else(|| {
        distinct.push(item);
        distinct.len() - 1
    })
}
