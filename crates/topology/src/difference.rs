//! Whether two networks are the same one, and where they are not.
//!
//! What is compared is the checked network and not its text, so comments, spacing, the names of files and the order of
//! the network file may all change. The *settings*, which are the quotas and each program's `memory` and `tenant_turn`, are no part of the data, and
//! are compared apart.

use std::collections::{BTreeMap, BTreeSet};

use sha2::{Digest, Sha256};

use crate::{ByteSize, Network, Output, Program, Publisher, Quota, Source};

impl Network {
    /// A sentence for each source, program and view that is not as it was in an `earlier` network.
    pub fn differences(&self, earlier: &Network) -> Vec<String> {
        let sources = compare(
            "source",
            [earlier, self],
            |n| n.sources.iter().filter(|source| !source.is_removed).collect(),
            |source| &source.name,
            |old, new| {
                if old.relations != new.relations {
                    return Some("has another schema");
                }
                if old.defaults != new.defaults {
                    return Some("has other defaults");
                }
                (old.keys != new.keys).then_some("has other keys")
            },
        );
        let programs = compare(
            "program",
            [earlier, self],
            |n| n.programs.values().collect(),
            |program| &program.name,
            |old, new| {
                if old.plan != new.plan {
                    return Some("has other rules");
                }
                if old.workers != new.workers {
                    return Some("has another number of workers");
                }
                (earlier.inputs_by_name(old) != self.inputs_by_name(new)).then_some("has other inputs")
            },
        );
        let views = compare(
            "view",
            [earlier, self],
            |n| n.views.values().collect(),
            |view| &view.name,
            |old, new| {
                if old.audience != new.audience {
                    return Some("has another `tenant_column` or `public`");
                }
                let same = old.columns == new.columns && earlier.names(&old.from) == self.names(&new.from);
                (!same).then_some("has other columns or relations")
            },
        );
        [sources, programs, views].concat()
    }

    /// A sentence for each setting that is not as it was in an `earlier` network.
    pub fn changed_settings(&self, earlier: &Network) -> Vec<String> {
        let before = BTreeMap::from_iter(earlier.programs.values().map(|program| (&program.name, program.memory)));
        let mut changes = Vec::from_iter(self.programs.values().filter_map(|Program { name, memory, .. }| {
            let old = ByteSize(*before.get(name).filter(|&old| old != memory)?);
            Some(format!("program `{name}` has a `memory` of {}, and not {old}", ByteSize(*memory)))
        }));
        for Source { name, is_alone, is_open_to_tenants, expect_every, .. } in
            self.sources.iter().filter(|source| !source.is_removed)
        {
            if earlier
                .source_named(name)
                .is_some_and(|id| earlier.sources[id.0].is_open_to_tenants != *is_open_to_tenants)
            {
                changes.push(format!(
                    "source `{name}` is {} to tenants",
                    if *is_open_to_tenants { "opened" } else { "closed" }
                ));
            }
            if earlier.source_named(name).is_some_and(|id| earlier.sources[id.0].expect_every != *expect_every) {
                changes.push(format!("source `{name}` has another `expect_every`"));
            }
            if earlier.source_named(name).is_some_and(|id| earlier.sources[id.0].is_alone != *is_alone) {
                changes.push(format!("source `{name}` has `alone` at {is_alone}, and not {}", !is_alone));
            }
        }
        for view in self.views.values() {
            if earlier.view_named(&view.name).is_some_and(|id| earlier.views[&id].is_explained != view.is_explained) {
                changes.push(format!(
                    "view `{}` has `explain` at {}, and not {}",
                    view.name, view.is_explained, !view.is_explained
                ));
            }
        }
        let turns = BTreeMap::from_iter(earlier.programs.values().map(|program| (&program.name, program.tenant_turn)));
        let changed = self.programs.values().filter(|it| turns.get(&it.name).is_some_and(|&old| old != it.tenant_turn));
        changes.extend(changed.map(|it| format!("program `{}` has another `tenant_turn`", it.name)));
        let (old, new) = (&earlier.quotas, &self.quotas);
        let named = BTreeSet::from_iter(old.named.keys().chain(new.named.keys()));
        let named = named.into_iter().map(|name| (format!("{name:?}"), old.of(name), new.of(name)));
        for (table, old, new) in [("default".to_owned(), old.default, new.default)].into_iter().chain(named) {
            for quota in Quota::ALL.into_iter().filter(|&quota| old.get(quota) != new.get(quota)) {
                let show = |value| if quota.is_size() { ByteSize(value).to_string() } else { format!("{value}") };
                let (key, old, new) = (quota.key(), show(old.get(quota)), show(new.get(quota)));
                changes.push(format!("[quotas.{table}] has `{key}` at {new}, and not {old}"));
            }
        }
        changes
    }

    /// The columns that sources' relations have gained since an `earlier` network, each as `source.relation.column`.
    pub fn added_columns(&self, earlier: &Network) -> Vec<String> {
        let mut added = Vec::new();
        for source in self.sources.iter().filter(|source| !source.is_removed) {
            let before = earlier.source_named(&source.name).into_iter().flat_map(|id| earlier.sources[id.0].schema());
            let widths = BTreeMap::from_iter(before.map(|(_, relation)| (&relation.name, relation.columns.len())));
            for (_, relation) in source.schema() {
                let columns = relation.columns.iter().skip(widths.get(&relation.name).copied().unwrap_or(usize::MAX));
                added.extend(columns.map(|column| format!("{}.{}.{}", source.name, relation.name, column.name)));
            }
        }
        added
    }

    /// Both kinds of difference.
    pub fn all_differences(&self, earlier: &Network) -> Vec<String> {
        [self.differences(earlier), self.changed_settings(earlier)].concat()
    }

    /// The same for two networks that have no difference, whatever their ids. Another build may come to another.
    pub(crate) fn digest(&self) -> u64 {
        let sources = BTreeMap::from_iter(self.sources.iter().filter(|source| !source.is_removed).map(|source| {
            let relations = source.schema().map(|(index, it)| {
                (&it.name, (&it.columns, &it.json_columns, source.keys.get(&index), source.defaults_of(index)))
            });
            (
                &source.name,
                (BTreeMap::from_iter(relations), source.is_alone, source.is_open_to_tenants, source.expect_every),
            )
        }));
        let programs = self
            .programs
            .values()
            .map(|it| (&it.name, (it.plan.encoded(), it.workers, it.memory, it.tenant_turn, self.inputs_by_name(it))));
        let views = self.views.values().map(|it| (&it.name, (it.audience, &it.columns, self.names(&it.from))));
        let parts = (sources, BTreeMap::from_iter(programs), BTreeMap::from_iter(views), &self.quotas);
        let digest = Sha256::digest(postcard::to_stdvec(&parts).expect("every network can be encoded"));
        u64::from_le_bytes(*digest.first_chunk().expect("a digest is longer"))
    }

    fn inputs_by_name(&self, program: &Program) -> Vec<BTreeSet<(&str, &str)>> {
        program.inputs.iter().map(|(_, outputs)| self.names(outputs)).collect()
    }

    /// Numbers shift when something is added, so relations are compared by their publisher's name and their own.
    pub(crate) fn names(&self, outputs: &[Output]) -> BTreeSet<(&str, &str)> {
        let name = |output: &Output| match output.publisher {
            Publisher::Source(id) => (&*self.sources[id.0].name, &*self.sources[id.0].relations[output.relation].name),
            Publisher::Program(id) => {
                (&*self.programs[&id].name, &*self.programs[&id].plan.relation(output.relation).name)
            }
            Publisher::Cuts | Publisher::Registry => ("", cutwater_plan::clock::NAME),
        };
        outputs.iter().map(name).collect()
    }
}

fn compare<T>(
    kind: &str,
    networks: [&Network; 2],
    parts: fn(&Network) -> Vec<&T>,
    name: fn(&T) -> &str,
    change: impl Fn(&T, &T) -> Option<&'static str>,
) -> Vec<String> {
    let [old, new] =
        networks.map(|network| BTreeMap::from_iter(parts(network).into_iter().map(|part| (name(part), part))));
    let difference = |name: &&str| {
        let what = match (old.get(name), new.get(name)) {
            (Some(old), Some(new)) => change(old, new)?,
            (Some(_), None) => "is gone",
            (None, _) => "is new",
        };
        Some(format!("{kind} `{name}` {what}"))
    };
    old.keys().chain(new.keys()).collect::<BTreeSet<_>>().into_iter().filter_map(difference).collect()
}
