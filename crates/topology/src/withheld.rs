//! What tenants may still see of an earlier revision's cuts.
//!
//! A question is answered by the rules of its cut. But what a later revision has taken from tenants is closed to them at once,
//! at every cut. Or else a view that leaks would go on doing so for the whole retention.

use cutwater_plan::clock;

use crate::{Audience, Network, Output, Publisher, View};

impl Network {
    /// Whether a tenant may still read what a view of the network `then` showed it. That must still have those relations.
    pub fn still_shows(&self, then: &Network, earlier: &View) -> bool {
        let is_as_wide = |view: &View| {
            (view.audience == Audience::Public || view.audience == earlier.audience)
                && then.names(&earlier.from).is_subset(&self.names(&view.from))
        };
        earlier.name == clock::NAME || self.successor_of(earlier).is_some_and(is_as_wide)
    }

    /// The views of the network `then` behind which a tenant may still see. It must be able to see all their facts now too.
    pub fn still_explained<'t>(&self, then: &'t Network) -> Vec<&'t View> {
        let explained = then.views.values().filter(|view| view.is_explained);
        if std::ptr::eq(self, then) {
            return explained.collect();
        }
        let open = self.upstream(self.views.values().filter(|view| view.is_explained)).reads;
        let is_open = |read @ (output, tenant_column): (Output, _)| {
            !matches!(output.publisher, Publisher::Source(_))
                || open.contains(&read)
                || self.shows_whole(output, tenant_column)
        };
        let is_explained = |earlier: &&View| {
            self.successor_of(earlier).is_some_and(|view| view.is_explained && view.audience == earlier.audience)
                && then.upstream([*earlier]).reads.into_iter().all(is_open)
        };
        explained.filter(is_explained).collect()
    }

    fn successor_of(&self, earlier: &View) -> Option<&View> {
        self.view_named(&earlier.name).map(|id| &self.views[&id])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Definition;

    const COMMON: &str = "views.c = { from = 's.c', public = true }";

    /// The view `v` is derived from the common relation `c`, or else from the tenants' own `j`.
    fn network(joined: &str, v: &str, more: &str) -> Network {
        let text = format!(
            "sources.s.schema = 's.dl'
            programs.p = {{ rules = 'p.dl', inputs = ['s.*'] }}
            views.v = {{ from = 'p.o', {v} }}
            {more}"
        );
        let schema = ".decl i, j(t: symbol, u: symbol, x: number) .decl c(x: number)";
        let input = &joined[..1];
        let rules = format!(
            "{schema} .decl o(t: symbol, u: symbol, x: number) .input i, {input} .output o
            o(t, u, x) :- i(t, u, low), {joined}, low <= x."
        );
        Network::check(&Definition::new(&text, [("s.dl", schema), ("p.dl", &rules)])).unwrap()
    }

    fn v(network: &Network) -> &View {
        &network.views[&network.view_named("v").unwrap()]
    }

    #[test]
    fn earlier_rows_are_shown_only_to_those_who_may_read_the_view_now() {
        let audiences = ["public = true", "tenant_column = 't'", "tenant_column = 'u'", "public = false"];
        let [public, by_t, by_u, closed] = audiences.map(|audience| network("c(x)", audience, ""));
        let shown = |then| [&public, &by_t, &by_u, &closed].map(|now| now.still_shows(then, v(then)));
        assert_eq!(shown(&public), [true, false, false, false]);
        assert_eq!(shown(&by_t), [true, true, false, false]);
    }

    #[test]
    fn earlier_facts_are_explained_only_while_those_of_no_tenant_are_public() {
        let explained = "tenant_column = 't', explain = true";
        let then = network("c(x)", explained, COMMON);
        for (now, is_open) in [
            (network("j(t, _, x)", explained, COMMON), true),
            (network("j(t, _, x)", explained, ""), false),
            (network("j(t, _, x)", explained, "views.c = { from = 's.c' }"), false),
            (network("c(x)", "tenant_column = 't'", COMMON), false),
        ] {
            assert_eq!(now.still_explained(&then).len(), usize::from(is_open));
        }
    }
}
