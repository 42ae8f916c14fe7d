//! The token with which a read goes on where another has ended.
//!
//! It has no authority, and needs no signature: whatever it says, a tenant gets rows of its own query. Its cursor keeps cuts from going back.

use std::{fmt, str::FromStr};

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use bytes::Bytes;
use cutwater_api::ErrorCode;
use cutwater_protocol::{QueryId, read::Read};
use sha2::{Digest, Sha256};

use crate::{Cursor, Refusal};

/// Where a page has ended. To clients it is an opaque string.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PageToken {
    pub(crate) cursor: Cursor,
    pub(crate) query: QueryId,
    /// Of the read's arguments and order.
    pub(crate) digest: u64,
    pub(crate) after: Bytes,
}

impl PageToken {
    pub(crate) fn digest_of(read: &Read) -> u64 {
        let text = serde_json::to_vec(&(&read.arguments, &read.order)).expect("a read can be encoded");
        u64::from_le_bytes(*Sha256::digest(text).first_chunk().expect("a digest is longer than that"))
    }
}

impl fmt::Display for PageToken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes = [&self.query.0.to_le_bytes(), &self.digest.to_le_bytes(), &self.after[..]].concat();
        write!(f, "{}.{}", self.cursor, URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl FromStr for PageToken {
    type Err = Refusal;

    fn from_str(text: &str) -> Result<Self, Refusal> {
        let parse = |(cursor, rest): (&str, &str)| {
            let bytes = URL_SAFE_NO_PAD.decode(rest).ok()?;
            let (&query, rest) = bytes.split_first_chunk()?;
            let (&digest, after) = rest.split_first_chunk()?;
            let (query, digest) = (QueryId(u64::from_le_bytes(query)), u64::from_le_bytes(digest));
            Some(PageToken { cursor: cursor.parse().ok()?, query, digest, after: Bytes::copy_from_slice(after) })
        };
        let refusal = || Refusal::new(ErrorCode::BadCursor, "`page` is not the `next` of a read");
        text.split_once('.').and_then(parse).ok_or_else(refusal)
    }
}
