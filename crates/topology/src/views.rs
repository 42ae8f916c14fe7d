//! The views of a network, and the built-in one by which queries read the time.

use std::{
    collections::{BTreeMap, btree_map},
    ops::{Deref, DerefMut, Index},
    sync::LazyLock,
};

use cutwater_datalog::clock;
use serde::{Deserialize, Serialize};

use crate::{Audience, Output, Publisher, View, ViewId};

static CLOCK: LazyLock<View> = LazyLock::new(|| View {
    name: clock::NAME.to_owned(),
    columns: clock::COLUMNS.to_vec(),
    from: vec![Output::CLOCK],
    audience: Audience::Public,
    sources: Vec::new(),
});

impl Output {
    /// The relation of the cut log's stream that has the rows of the [`clock`] at each cut's time.
    pub const CLOCK: Output = Output { publisher: Publisher::Cuts, relation: 4 };
}

impl ViewId {
    /// That of the [`clock`], in every network.
    pub const CLOCK: ViewId = ViewId(u32::MAX as usize);
}

/// It lists the views of the network file. A lookup by id also finds [`ViewId::CLOCK`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Views(pub(crate) BTreeMap<ViewId, View>);

impl Views {
    /// The view with this id.
    pub fn get(&self, id: &ViewId) -> Option<&View> {
        if *id == ViewId::CLOCK { Some(&CLOCK) } else { self.0.get(id) }
    }

    /// Whether there is one.
    pub fn contains_key(&self, id: &ViewId) -> bool {
        self.get(id).is_some()
    }
}

impl Index<&ViewId> for Views {
    type Output = View;

    fn index(&self, id: &ViewId) -> &View {
        self.get(id).expect("a view of the network")
    }
}

impl Deref for Views {
    type Target = BTreeMap<ViewId, View>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for Views {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl<'v> IntoIterator for &'v Views {
    type Item = (&'v ViewId, &'v View);
    type IntoIter = btree_map::Iter<'v, ViewId, View>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.iter()
    }
}
