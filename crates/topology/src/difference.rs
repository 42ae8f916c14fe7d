//! Whether two networks are the same one, and where they are not.
//!
//! What is compared is the checked network and not its text, so comments, spacing, the names of files and the order of
//! the network file may all change. So may the quotas, which are no part of the data.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Network, Output, Program, Publisher};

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

    fn inputs_by_name(&self, program: &Program) -> Vec<BTreeSet<(&str, &str)>> {
        program.inputs.iter().map(|(_, outputs)| self.names(outputs)).collect()
    }

    /// Numbers shift when something is added, so relations are compared by their publisher's name and their own.
    fn names(&self, outputs: &[Output]) -> BTreeSet<(&str, &str)> {
        let name = |output: &Output| match output.publisher {
            Publisher::Source(id) => (&*self.sources[id.0].name, &*self.sources[id.0].relations[output.relation].name),
            Publisher::Program(id) => {
                (&*self.programs[&id].name, &*self.programs[&id].plan.relations[output.relation].name)
            }
            Publisher::Cuts | Publisher::Registry => unreachable!("no pattern matches a built-in log"),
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
