//! A checked network and its layout as bytes, which is how each of hundreds of processes gets them.
//!
//! Unpacking parses and compiles nothing, so it is quick and leaves no garbage. Equal plans and schemas are packed once,
//! and shared again when unpacked. The bytes are for one build, and not for keeping.

use std::{collections::BTreeMap, sync::Arc};

use cutwater_datalog::{
    Plan,
    plan::{Relation, RelationId},
};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{
    FORMAT, Layout, Limits, Network, Output, Program, ProgramId, QuotaTable, Source, SourceId, View, ViewId,
    WIRE_VERSION,
};

/// A network and its layout: their fingerprint, what that covers, the quotas, and the definition.
pub struct PackedNetwork(pub Vec<u8>);

#[derive(Serialize, Deserialize)]
struct Parts {
    schemas: Vec<Arc<[Relation]>>,
    plans: Vec<Arc<Plan>>,
    sources: Vec<PackedSource>,
    programs: BTreeMap<ProgramId, PackedProgram>,
    views: BTreeMap<ViewId, View>,
    layout: Layout,
}

#[derive(Serialize, Deserialize)]
struct PackedSource {
    name: String,
    schema: usize,
    keys: BTreeMap<usize, Vec<usize>>,
}

#[derive(Serialize, Deserialize)]
struct PackedProgram {
    name: String,
    plan: usize,
    inputs: Vec<(RelationId, Vec<Output>)>,
    sources: Vec<SourceId>,
    workers: u32,
    memory: u64,
}

impl PackedNetwork {
    /// Equal networks and layouts give equal bytes.
    pub fn new(network: &Network, layout: &Layout) -> PackedNetwork {
        let Network { sources, programs, views, quotas, definition, .. } = network.clone();
        let (mut schemas, mut plans) = (Vec::new(), Vec::new());
        let source =
            |Source { name, relations, keys }| PackedSource { name, schema: index_in(&mut schemas, relations), keys };
        let sources = sources.into_iter().map(source).collect();
        let mut program = |Program { name, plan, inputs, sources, workers, memory }| PackedProgram {
            name,
            plan: index_in(&mut plans, plan),
            inputs,
            sources,
            workers,
            memory,
        };
        let programs = programs.into_iter().map(|(id, it)| (id, program(it))).collect();
        let parts = Parts { schemas, plans, sources, programs, views, layout: layout.clone() };
        let parts = postcard::to_stdvec(&parts).expect("every network can be encoded");
        let versions = [WIRE_VERSION, FORMAT].map(u32::to_le_bytes).concat();
        let fingerprint = Sha256::new().chain_update(versions).chain_update(&parts).finalize();
        let packed = postcard::to_extend(&(quotas, definition), [&fingerprint[..], &parts].concat());
        PackedNetwork(packed.expect("every network can be encoded"))
    }

    /// A digest of all the bytes, by which a node knows that they are those that `up` packed.
    pub fn checksum(&self) -> [u8; 32] {
        Sha256::digest(&self.0).into()
    }

    /// A digest on which two nodes agree only if they run the same plans, number everything alike, and have one
    /// [`WIRE_VERSION`] and one [`FORMAT`]: log servers send one another entries and snapshots as they are stored.
    /// Their quotas may differ, so that these can be changed on one host after another.
    pub fn fingerprint(&self) -> [u8; 32] {
        *self.0.first_chunk().expect("a packed network starts with its fingerprint")
    }

    /// Nothing, if these are not such bytes.
    pub fn unpack(&self) -> Option<(Network, Layout)> {
        let (_fingerprint, parts, quotas, definition): ([u8; 32], Parts, QuotaTable, _) =
            postcard::from_bytes(&self.0).ok()?;
        let Parts { schemas, plans, sources, programs, views, layout } = parts;
        let source =
            |PackedSource { name, schema, keys }| Some(Source { name, relations: schemas.get(schema)?.clone(), keys });
        let program = |PackedProgram { name, plan, inputs, sources, workers, memory }| {
            Some(Program { name, plan: plans.get(plan)?.clone(), inputs, sources, workers, memory })
        };
        let sources = sources.into_iter().map(source).collect::<Option<_>>()?;
        let programs = programs.into_iter().map(|(id, it)| Some((id, program(it)?))).collect::<Option<_>>()?;
        Some((Network { sources, programs, views, quotas, limits: Limits::default(), definition }, layout))
    }
}

/// Where an equal item is, once it has been added if there was none.
fn index_in<T: PartialEq>(distinct: &mut Vec<T>, item: T) -> usize {
    distinct.iter().position(|known| *known == item).unwrap_or_else(|| {
        distinct.push(item);
        distinct.len() - 1
    })
}
