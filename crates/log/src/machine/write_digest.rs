//! What tells a retry from another write.

use std::mem;

use cutwater_protocol::log::{
    Scope,
    batch::{Change, Note, Preamble},
};
use cutwater_rows::Sign;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// It ignores the order within a transaction, as JSON does that of an object's members.
///
/// Snapshots hold digests, so this may never change. For a transaction that format 3 could hold, it is that format's. Before format 11,
/// the order within a `meta` counted.
pub(super) fn digest(batch: &Preamble, entry: &[u8], is_meta_unordered: bool) -> u64 {
    let checkpoint = batch.header.checkpoint.as_ref().map_or(0, |text| xxh3_64_with_seed(text.as_bytes(), u64::MAX));
    let mut sum = checkpoint.wrapping_add(batch.count as u64 - 1);
    if batch.header.continued {
        sum = sum.wrapping_add(xxh3_64_with_seed(b"continued", u64::MAX - 1));
    }
    sum = sum.wrapping_add(batch.instance.map_or(0, u64::from));
    for (number, Scope { relation, prefix }) in &batch.clears {
        let clear = ((*number as u64) << 32) + *relation as u64;
        sum = sum.wrapping_add(xxh3_64_with_seed(&[&clear.to_le_bytes()[..], prefix].concat(), u64::MAX - 2));
    }
    if batch.has_notes {
        for (number, (Note { alone, meta }, _)) in batch.transactions(entry).enumerate() {
            let seed = u64::MAX - 3 - 2 * number as u64 - u64::from(alone);
            let hash = if is_meta_unordered { hash_json } else { xxh3_64_with_seed };
            sum = sum.wrapping_add(hash(meta.unwrap_or_default().as_bytes(), seed));
        }
    }
    batch.for_each_change(entry, |number, Change { relation, sign, row }| {
        let seed = ((number as u64) << 32) + 2 * relation as u64 + u64::from(sign == Sign::Insert);
        sum = sum.wrapping_add(xxh3_64_with_seed(row.as_bytes(), seed));
    });
    sum
}

/// Hashes JSON without spaces, whatever the order of each object's members. It takes one pass, as the source's next write waits for it.
fn hash_json(text: &[u8], seed: u64) -> u64 {
    // For each open bracket, if it is an object's: the hash of what came before, and the sum of its members' so far.
    let mut open: Vec<Option<(u64, u64)>> = Vec::new();
    let (mut hash, mut start, mut is_in_string, mut bytes) = (seed, 0, false, text.iter().enumerate());
    while let Some((at, &byte)) = bytes.next() {
        let mut take = || xxh3_64_with_seed(&text[mem::replace(&mut start, at + 1)..at], mem::take(&mut hash));
        match (byte, open.last_mut()) {
            (b'\\', _) => _ = bytes.next(),
            (b'"', _) => is_in_string = !is_in_string,
            _ if is_in_string => {}
            (b'[', _) => open.push(None),
            (b']', _) => _ = open.pop(),
            (b'{', _) => open.push(Some((take(), 0))),
            (b',', Some(Some((_, sum)))) => *sum = sum.wrapping_add(take()),
            (b'}', Some(&mut Some((before, sum)))) => {
                hash = xxh3_64_with_seed(&sum.wrapping_add(take()).to_le_bytes(), before);
                open.pop();
            }
            _ => {}
        }
    }
    xxh3_64_with_seed(&text[start..], hash)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Bug 509.
    #[test]
    fn only_the_order_of_members_does_not_count() {
        let hash = |text: &str| hash_json(text.as_bytes(), 1);
        assert_eq!(hash(r#"{"a":"\",{","b":[1,{"c":2,"d":3}]}"#), hash(r#"{"b":[1,{"d":3,"c":2}],"a":"\",{"}"#));
        let unlike = [
            r#"{"a":[1,2],"b":3}"#,
            r#"{"a":[2,1],"b":3}"#,
            r#"{"a":3,"b":[1,2]}"#,
            r#"{"a":{"b":1},"c":{"b":2}}"#,
            r#"{"a":{"b":2},"c":{"b":1}}"#,
            r#"{"a":"w,x,y,z"}"#,
            r#"{"a":"w,y,x,z"}"#,
            "{}",
            "",
        ];
        assert_eq!(BTreeSet::from(unlike.map(hash)).len(), unlike.len());
    }
}
