//! A program's plan, compressed until its rules are first read.
//!
//! A catalog has the programs of every revision within the retention, and a plan takes some fifty times its text. Most nodes only
//! compare plans and ask for their inputs and outputs, so they never unpack one.

use std::{
    collections::BTreeMap,
    fmt,
    ops::Deref,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use cutwater_plan::{Plan, Relation, RelationId};
use serde::{Deserialize, Serialize, Serializer, ser::SerializeTuple};

use crate::{Correction, Network};

/// It dereferences to the [`Plan`], which it then keeps. Its own methods and its comparison unpack nothing.
#[derive(Serialize, Deserialize)]
pub struct PackedPlan {
    compressed: Bytes,
    /// Its inputs and outputs.
    interface: BTreeMap<RelationId, Relation>,
    corrections: Vec<Correction>,
    #[serde(skip)]
    unpacked: OnceLock<Plan>,
}

impl PackedPlan {
    /// It keeps the plan, until [`Network::release_plans`].
    pub(crate) fn new(plan: Plan) -> PackedPlan {
        let encoded = postcard::to_stdvec(&plan).expect("every plan can be encoded");
        PackedPlan {
            compressed: Bytes::copy_from_slice(&lz4_flex::block::compress_prepend_size(&encoded)),
            interface: plan.inputs().chain(plan.outputs()).map(|(id, relation)| (id, relation.clone())).collect(),
            corrections: Correction::ALL.into_iter().filter(|it| it.applies_to(&plan)).collect(),
            unpacked: plan.into(),
        }
    }

    /// The input or output that has this index among the plan's relations.
    pub fn relation(&self, index: usize) -> &Relation {
        &self.interface[&RelationId(index)]
    }

    /// Whether its rules have such a form.
    pub(crate) fn has(&self, correction: Correction) -> bool {
        self.corrections.contains(&correction)
    }

    /// For a digest: what postcard encodes as it does the plan, however that is compressed.
    pub(crate) fn encoded(&self) -> impl Serialize {
        Encoded(self)
    }

    fn decompress(&self) -> Vec<u8> {
        lz4_flex::block::decompress_size_prepended(&self.compressed).expect("this build has compressed it")
    }

    #[cfg(test)]
    pub(crate) fn is_unpacked(&self) -> bool {
        self.unpacked.get().is_some()
    }
}

impl Deref for PackedPlan {
    type Target = Plan;

    fn deref(&self) -> &Plan {
        self.unpacked.get_or_init(|| postcard::from_bytes(&self.decompress()).expect("this build has encoded it"))
    }
}

impl PartialEq for PackedPlan {
    fn eq(&self, other: &PackedPlan) -> bool {
        self.compressed == other.compressed
    }
}

impl Eq for PackedPlan {}

impl fmt::Debug for PackedPlan {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        Plan::fmt(self, f)
    }
}

struct Encoded<'p>(&'p PackedPlan);

impl Serialize for Encoded<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let bytes = self.0.decompress();
        let mut tuple = serializer.serialize_tuple(bytes.len())?;
        bytes.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

impl Network {
    /// Keeps its plans only in their packed form. The programs that shared one still do.
    pub(crate) fn release_plans(&mut self) {
        let mut released = BTreeMap::new();
        for program in self.programs.values_mut() {
            let PackedPlan { compressed, interface, corrections, .. } = &*program.plan;
            let packed = released.entry(Arc::as_ptr(&program.plan)).or_insert_with(|| {
                let (compressed, interface, corrections) = (compressed.clone(), interface.clone(), corrections.clone());
                Arc::new(PackedPlan { compressed, interface, corrections, unpacked: OnceLock::new() })
            });
            program.plan = packed.clone();
        }
    }
}
