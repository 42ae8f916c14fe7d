//! How large a new network may be, so that a gateway checks any within 2 GiB. A network that is stored opens whatever its size.
//!
//! The limits of one program's text are the compiler's. Here are those of the network file, and of all programs and sources together.

use cutwater_plan::{Column, Plan, Relation};
use toml_parser::{Source, lexer::TokenKind};

use crate::errors::Errors;

/// The keys, values and punctuation marks of a network file. Each may become a table.
const MAX_TOKENS: usize = 2_000_000;
/// The memory of a network's distinct plans, and of the schema of each of its sources.
pub(crate) const MAX_COMPILED_BYTES: usize = 512 << 20;
/// The relations that its patterns give to inputs and views, each as often as it is given.
pub(crate) const MAX_MATCHES: usize = 4_000_000;
/// A schema is also in the catalog's table of sources, in the source's log, and in the stored forms of both.
const SCHEMA_COPIES: usize = 8;

/// Reports a network file that is too long to parse.
pub(crate) fn check_network_file(text: &str, report: &mut Errors) {
    let is_blank =
        |kind| matches!(kind, TokenKind::Whitespace | TokenKind::Newline | TokenKind::Comment | TokenKind::Eof);
    if let Some(token) = Source::new(text).lex().filter(|token| !is_blank(token.kind())).nth(MAX_TOKENS) {
        let message = format!("the network file has more than {MAX_TOKENS} keys, values and punctuation marks");
        let help = "match many relations with a `*`, and list only the quotas that differ from `[quotas.default]`";
        report.error(token.span().start()..token.span().end(), message, help);
    }
}

/// About how much memory a plan takes, as it is and encoded. Its rules share a symbol only in the first form.
pub(crate) fn plan_bytes(plan: &Plan) -> usize {
    let encoded = postcard::serialize_with_flavor(plan, postcard::ser_flavors::Size::default());
    plan.bytes() + encoded.expect("every plan can be encoded")
}

/// The same for one source's schema.
pub(crate) fn schema_bytes(relations: &[Relation]) -> usize {
    let columns = relations.iter().flat_map(|it| &it.columns).map(|it| size_of::<Column>() + it.name.len());
    SCHEMA_COPIES * (size_of_val(relations) + columns.sum::<usize>())
}
