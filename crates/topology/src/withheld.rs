//! What tenants may still see of an earlier revision's cuts.
//!
//! A question is answered by the rules of its cut. But what a later revision has taken from tenants is closed to them at once,
//! at every cut. Or else a view that leaks would go on doing so for the whole retention.

use cutwater_plan::clock;

use crate::{Audience, Network, Output, Publisher, View};

impl Network {
    /// Whether a tenant may still read what a view of an earlier network showed it.
    pub fn still_shows(&self, earlier: &View) -> bool {
        let is_as_wide = |view: &View| view.audience == Audience::Public || view.audience == earlier.audience;
        earlier.name == clock::NAME || self.successor_of(earlier).is_some_and(is_as_wide)
    }

    /// Whether a tenant may still see what lay behind a view of the network `then`.
    pub fn still_explains(&self, then: &Network, earlier: &View) -> bool {
        let is_explained = |view: &View| view.is_explained && view.audience == earlier.audience;
        let is_open = |(output, tenant_column): (Output, _)| match tenant_column {
            Some(column) => self.other_owner(output, column).is_none(),
            None => !matches!(output.publisher, Publisher::Source(_)) || self.is_public(output),
        };
        let is_all_open = || then.upstream([earlier]).reads.into_iter().all(is_open);
        earlier.is_explained
            && (std::ptr::eq(self, then) || self.successor_of(earlier).is_some_and(is_explained) && is_all_open())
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
        let shown = |then| [&public, &by_t, &by_u, &closed].map(|now| now.still_shows(v(then)));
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
            assert_eq!(now.still_explains(&then, v(&then)), is_open);
        }
    }
}
