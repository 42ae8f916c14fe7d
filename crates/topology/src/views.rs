//! The views of a network, and the built-in one by which queries read the time.
//!
//! A view that gains last columns gets a new id. Its earlier *version* keeps the old one, and is from then on the first columns of
//! the same relations. A query's text says which version it reads, by its number of arguments, so nothing else records that.

use std::{
    collections::{BTreeMap, btree_map},
    ops::{Deref, DerefMut, Index},
    sync::LazyLock,
};

use cutwater_datalog::query_arities;
use cutwater_plan::clock;
use serde::{Deserialize, Serialize};

use crate::{Audience, Network, Output, Publisher, View, ViewId};

static CLOCK: LazyLock<View> = LazyLock::new(|| View {
    name: clock::NAME.to_owned(),
    columns: clock::COLUMNS.to_vec(),
    from: vec![Output::CLOCK],
    audience: Audience::Public,
    is_explained: false,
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

/// It lists the views of the network file. A lookup by id also finds their earlier versions, and [`ViewId::CLOCK`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Views {
    pub(crate) listed: BTreeMap<ViewId, View>,
    /// The versions that those had before they gained columns.
    pub earlier: BTreeMap<ViewId, View>,
}

impl Views {
    /// The view with this id.
    pub fn get(&self, id: &ViewId) -> Option<&View> {
        if *id == ViewId::CLOCK { Some(&CLOCK) } else { self.listed.get(id).or_else(|| self.earlier.get(id)) }
    }

    /// Whether there is one.
    pub fn contains_key(&self, id: &ViewId) -> bool {
        self.get(id).is_some()
    }

    /// Every version of every view, the listed ones first.
    pub fn versions(&self) -> impl Iterator<Item = (ViewId, &View)> + Clone {
        self.listed.iter().chain(&self.earlier).map(|(&id, view)| (id, view))
    }

    /// Gives the versions that go on if a view takes the place of the one with its name, by their numbers of columns.
    ///
    /// Columns may be renamed, but not while others come or go: a new one in the middle could pass for a last one by its type.
    pub(crate) fn continuations(&self) -> impl Fn(&View) -> BTreeMap<usize, ViewId> {
        let mut by_name = BTreeMap::<&str, Vec<_>>::new();
        self.versions().for_each(|(id, view)| by_name.entry(&view.name).or_default().push((id, view)));
        move |next| {
            let namesakes = by_name.get(&*next.name).into_iter().flatten().copied();
            let own = namesakes.filter(|(_, view)| view.audience == next.audience);
            let is_continued = |(id, view): &(ViewId, &View)| {
                next.columns.starts_with(&view.columns) || self.listed.contains_key(id) && view.has_same_interface(next)
            };
            let widest = own.clone().filter(is_continued).map(|(_, view)| view.columns.len()).max();
            own.map(|(id, view)| (view.columns.len(), id)).filter(|&(width, _)| Some(width) <= widest).collect()
        }
    }

    /// Adds a view, given the ids of all its versions by their numbers of columns.
    pub(crate) fn add(&mut self, view: &View, versions: BTreeMap<usize, ViewId>) {
        for (width, id) in versions {
            let views = if width < view.columns.len() { &mut self.earlier } else { &mut self.listed };
            views.insert(id, View { columns: view.columns[..width].to_vec(), ..view.clone() });
        }
    }
}

impl Network {
    /// Finds the view that a name stands for in a query's text, if the tenant or the operator may use it.
    pub fn view_finder(&self, text: &str, is_operator: bool) -> impl Fn(&str) -> Option<ViewId> + use<'_> {
        let may_be_earlier = self.views.earlier.values().any(|view| text.contains(&view.name));
        let arities = if may_be_earlier { query_arities(text) } else { BTreeMap::new() };
        move |name| {
            let is_meant = |view: &View| view.name == name && arities.get(name) == Some(&view.columns.len());
            let earlier = self.views.earlier.iter().find_map(|(&id, view)| is_meant(view).then_some(id));
            let view =
                if name == clock::NAME { Some(ViewId::CLOCK) } else { earlier.or_else(|| self.view_named(name)) };
            view.filter(|view| self.views[view].audience.admits(is_operator))
        }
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
        &self.listed
    }
}

impl DerefMut for Views {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.listed
    }
}

impl<'v> IntoIterator for &'v Views {
    type Item = (&'v ViewId, &'v View);
    type IntoIter = btree_map::Iter<'v, ViewId, View>;

    fn into_iter(self) -> Self::IntoIter {
        self.listed.iter()
    }
}
