//! What waits for a failed program, and which new programs therefore cannot be tried.
//!
//! A program that reads a failed one is given no rows, so nothing shows whether it would run away. A revision must not bring
//! such a program. The exceptions are those that can make nothing worse, without which one of two failed programs could not be
//! mended: a version with the same rules as one that waits already, and any version of a program that has failed itself.

use std::collections::{BTreeMap, BTreeSet};

use crate::{GapScope, Network, Output, ProgramId, Publisher};

/// For each program that has no rows, the failed programs that are the reason. One that has failed is among its own.
#[derive(Debug, Default)]
pub struct Outage(BTreeMap<ProgramId, BTreeSet<ProgramId>>);

impl Outage {
    /// The failed programs on which any of these relations depends.
    pub fn behind<'o>(&self, outputs: impl IntoIterator<Item = &'o Output>) -> BTreeSet<ProgramId> {
        let of = |output: &Output| if let Publisher::Program(id) = output.publisher { self.0.get(&id) } else { None };
        outputs.into_iter().filter_map(of).flatten().copied().collect()
    }

    /// Whether a program has no rows.
    pub fn includes(&self, program: ProgramId) -> bool {
        self.0.contains_key(&program)
    }
}

/// A new program that a failed one keeps from being tried.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Untried {
    /// The new one.
    pub program: ProgramId,
    /// The failed one.
    pub behind: ProgramId,
}

impl Untried {
    /// Why the network that has the two is refused.
    pub fn reason(self, network: &Network) -> String {
        let [program, behind] = [self.program, self.behind].map(|id| &network.programs[&id].name);
        format!(
            "the program `{program}` cannot be tried, as it depends on `{behind}`, which has failed; \
             mend `{behind}` first or in the same revision, or leave `{program}` as it is"
        )
    }

    /// The same, if the failure is one tenant's.
    pub fn reason_of_tenant(self, network: &Network) -> String {
        let [program, behind] = [self.program, self.behind].map(|id| &network.programs[&id].name);
        format!(
            "the program `{program}` would stop all tenants, as it does not keep them apart, and one of them waits in `{behind}`; \
             `cutwater status` names the tenant, and `cutwater check` the rule"
        )
    }
}

impl Network {
    /// What has no rows while some programs have failed.
    pub fn outage(&self, has_failed: impl Fn(ProgramId) -> bool) -> Outage {
        let mut outage = Outage::default();
        for (&id, program) in &self.programs {
            let mut failed = outage.behind(program.inputs.iter().flat_map(|(_, from)| from));
            failed.extend(has_failed(id).then_some(id));
            outage.0.extend((!failed.is_empty()).then_some((id, failed)));
        }
        outage
    }

    /// The programs of its successor that single tenants' gaps would leave without rows for anybody, unless their namesakes have none either.
    pub fn stopped_in(&self, next: &Network, has_gaps: impl Fn(ProgramId) -> bool) -> Vec<Untried> {
        let stopped = |network: &Network| {
            let behind =
                network.behind_tenants(&has_gaps).into_iter().filter(|(_, (scope, _))| *scope == GapScope::All);
            Vec::from_iter(behind.map(|(program, (_, behind))| Untried { program, behind }))
        };
        let before = BTreeSet::from_iter(stopped(self).iter().map(|it| &self.programs[&it.program].name));
        stopped(next).into_iter().filter(|it| !before.contains(&next.programs[&it.program].name)).collect()
    }

    /// The new programs of its successor that must be tried, and cannot be while some of its own have failed.
    pub fn untried_in(&self, next: &Network, has_failed: impl Fn(ProgramId) -> bool) -> Vec<Untried> {
        let has_failed = |id| self.programs.contains_key(&id) && has_failed(id);
        let (before, after) = (self.outage(has_failed), next.outage(has_failed));
        let mut untried = Vec::new();
        for (program, failed) in after.0.into_iter().filter(|(id, _)| !self.programs.contains_key(id)) {
            let new = &next.programs[&program];
            let old = self.programs.iter().find(|(_, old)| old.name == new.name);
            let is_no_worse = |behind| {
                old.is_some_and(|(&id, old)| {
                    has_failed(id) || old.plan == new.plan && before.0.get(&id).is_some_and(|it| it.contains(&behind))
                })
            };
            untried.extend(failed.into_iter().filter(|&it| !is_no_worse(it)).map(|behind| Untried { program, behind }));
        }
        untried
    }
}

#[cfg(test)]
mod tests {
    use crate::{Catalog, Definition, Layout, Network, Placement};

    /// `both` reads `left` and `right`. Each program whose name is in `changed` has another rule.
    fn network(changed: &str) -> Network {
        let text = "sources.s.schema = 's.dl'
            programs.left = { rules = 'left', inputs.i = 's.i' }
            programs.right = { rules = 'right', inputs.i = 's.i' }
            programs.both = { rules = 'both', inputs.i = ['left.o', 'right.o'] }";
        let rules = |name| {
            let test = if changed.contains(name) { ", x > 0" } else { "" };
            (name, format!(".decl i, o(x: number) .input i .output o o(x) :- i(x){test}."))
        };
        let files = ["left", "right", "both"].map(rules);
        let files = files.iter().map(|(name, text)| (*name, text.as_str())).chain([("s.dl", ".decl i(x: number)")]);
        Network::check(&Definition::new(text, files)).unwrap()
    }

    fn is_refused(failed: &str, changed: &str) -> bool {
        let present = network("");
        let layout = Layout::plan(&present, &Placement::default()).unwrap();
        let next = Catalog::first(present.clone(), layout).successor(&present, &network(changed)).unwrap();
        !present.untried_in(&next, |id| failed.contains(&present.programs[&id].name)).is_empty()
    }

    #[test]
    fn new_rules_behind_a_failed_program_are_refused_unless_that_is_mended_with_them() {
        assert!(is_refused("left", "both"));
        assert!(!is_refused("left", "left both"));
    }

    #[test]
    fn each_failed_program_can_be_mended_alone_and_a_healthy_one_changed() {
        for (failed, changed) in [("left right", "left"), ("left both", "both"), ("left", "right")] {
            assert!(!is_refused(failed, changed), "{changed}, while {failed} have failed");
        }
    }
}
