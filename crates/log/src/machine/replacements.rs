//! Keeps a `clear` from landing between the parts of a replacement.
//!
//! A *replacement* is a producer of the source's whose name begins with `replace:`. Another's `clear` would take out the parts that it
//! has written, and leave those that are yet to come. So it has a lock on all that it has cleared, until its transaction ends.
//! Only the log can judge that, as a write may be slow on its way, and a tenant sees no producer of the source's.
//!
//! Other open transactions lock nothing: a `clear` is how a relation is emptied that a feed has left in parts.

use std::{collections::BTreeMap, sync::Arc};

use cutwater_protocol::log::{Scope, batch::Preamble};

const PREFIX: &str = "replace:";

/// What each open replacement has cleared. A clone shares it.
#[derive(Clone, Default)]
pub(crate) struct Replacements(Arc<BTreeMap<String, Vec<Scope>>>);

/// A batch's producer, if that is one of the source's own.
fn own_producer(batch: &Preamble) -> Option<&str> {
    batch.header.idempotency_key.as_ref().filter(|_| batch.may_hold()).map(|key| &*key.producer)
}

impl Replacements {
    /// A batch has been applied.
    pub(super) fn on_write(&mut self, batch: &Preamble) {
        let Some(name) = own_producer(batch).filter(|name| name.starts_with(PREFIX)) else { return };
        if !batch.header.continued {
            Arc::make_mut(&mut self.0).remove(name);
            return;
        }
        for (_, scope) in &batch.clears {
            let cleared = Arc::make_mut(&mut self.0).entry(name.to_owned()).or_default();
            if !cleared.contains(scope) {
                cleared.push(scope.clone());
            }
        }
    }

    /// Another replacement that has a lock on rows which this batch clears.
    pub(super) fn in_the_way_of(&self, batch: &Preamble) -> Option<&str> {
        let name = own_producer(batch);
        let overlaps = |theirs: &Scope| batch.clears.iter().any(|(_, own)| own.overlaps(theirs));
        let (other, _) =
            self.0.iter().find(|(other, cleared)| Some(other.as_str()) != name && cleared.iter().any(overlaps))?;
        Some(other)
    }
}

#[cfg(test)]
mod tests {
    use cutwater_protocol::log::{
        IdempotencyKey, Reply,
        batch::{BatchBuilder, ByTenant, Header},
    };
    use cutwater_rows::Row;

    use super::*;
    use crate::machine::{Effects, Head, Source};

    #[derive(Default)]
    struct Log {
        source: Source,
        head: Head,
        /// Whether its entries are those of format 12.
        is_earlier: bool,
        tenant: Option<&'static str>,
    }

    impl Log {
        /// Whether a write that clears these rows is applied.
        fn takes(&mut self, producer: &str, (relation, leading): (usize, &[&str]), continued: bool) -> bool {
            let mut batch = BatchBuilder::default();
            batch.is_owned = !self.is_earlier;
            batch.clear(Scope { relation, prefix: Row::encode(leading.iter().map(|&it| it.into())).into() });
            batch.end_transaction();
            let idempotency_key = Some(IdempotencyKey { producer: producer.into(), seq: self.head.position.0 + 1 });
            let mut batch = batch.finish(Header { idempotency_key, continued, ..Header::default() });
            if let Some(tenant) = self.tenant {
                let by = ByTenant { name: tenant.into(), facts: 1 };
                batch = batch.by_tenant(by, None, |name| format!("tenant%3A{tenant}/{name}"));
            }
            match self.source.apply(&batch.into_parts().1, &mut self.head, &mut Effects::default()).unwrap() {
                Reply::Written(..) => true,
                Reply::BeingReplaced(holder) if holder.is_none() == self.tenant.is_some() => false,
                other => panic!("{other:?}"),
            }
        }
    }

    const HELD: (usize, &[&str]) = (0, &["acme", "eu"]);

    #[test]
    fn a_replacement_clears_no_row_of_an_open_one() {
        let mut log = Log::default();
        assert!(log.takes("feed", (1, &[]), true) && log.takes("replace:large", HELD, true));
        for tenant in [None, Some("acme")] {
            log.tenant = tenant;
            for leading in [&[][..], &["acme"], &["acme", "eu"], &["acme", "eu", "x"]] {
                assert!(!log.takes("replace:small", (0, leading), false), "{leading:?}");
                assert!(!log.takes("poller", (0, leading), false), "{leading:?}");
                assert!(log.takes("replace:small", (1, leading), false), "a feed locks nothing");
            }
            for leading in [&["acm"][..], &["acme", "e"], &["acme", "eu2"]] {
                assert!(log.takes("replace:small", (0, leading), false), "{leading:?}");
            }
        }
        assert!(!log.takes("replace:large", HELD, false), "a tenant's namesake is another");
        log.tenant = None;
        assert!(log.takes("replace:large", HELD, false) && log.takes("replace:small", HELD, false));
    }

    #[test]
    fn an_earlier_entry_keeps_its_effect_and_its_lock() {
        let mut log = Log { is_earlier: true, ..Log::default() };
        assert!(log.takes("replace:large", HELD, true) && log.takes("replace:small", HELD, false));
        log.is_earlier = false;
        assert!(!log.takes("replace:small", HELD, false));
    }
}
