//! Stratification: the strongly connected components of the dependency graph, in topological order.

use cutwater_plan::RelationId;
use petgraph::{algo::kosaraju_scc, graph::DiGraph};

/// Relations that depend on one another share a stratum, and a stratum comes after all that it reads.
#[derive(Clone, Debug, Default)]
pub(crate) struct Strata {
    pub members: Vec<Vec<RelationId>>,
    indexes: Vec<usize>,
}

impl Strata {
    /// From pairs of a rule's head and a relation in its body. It takes no stack, however long the chains are.
    pub fn new(relations: usize, reads: &[(RelationId, RelationId)]) -> Strata {
        let mut graph = DiGraph::<(), ()>::with_capacity(relations, reads.len());
        let nodes: Vec<_> = (0..relations).map(|_| graph.add_node(())).collect();
        graph.extend_with_edges(reads.iter().map(|(head, read)| (nodes[head.0], nodes[read.0])));
        let mut strata = Strata { members: Vec::new(), indexes: vec![0; relations] };
        for component in kosaraju_scc(&graph) {
            let mut members: Vec<_> = component.into_iter().map(|node| RelationId(node.index())).collect();
            members.sort_unstable();
            for member in members.iter() {
                strata.indexes[member.0] = strata.members.len();
            }
            strata.members.push(members);
        }
        strata
    }

    /// The index of the relation's stratum.
    pub fn of(&self, relation: RelationId) -> usize {
        self.indexes[relation.0]
    }

    /// Whether they share a stratum. A relation that was added since is in none.
    pub fn together(&self, a: RelationId, b: RelationId) -> bool {
        self.indexes.get(a.0).is_some_and(|stratum| Some(stratum) == self.indexes.get(b.0))
    }
}
