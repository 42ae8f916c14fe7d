//! The string `history`, which says what a position stood for when it was given out.
//!
//! After a restore a source uses its positions again. So each leader of its log writes under a random *mark*, and a
//! history has a *claim* for each position: the mark under which that was written. Before those comes the cluster's epoch.
//!
//! ```text
//!   9f3a01bc,eu1:907:1a2b3c4d,us2:1203:77e0a9f1
//! ```
//!
//! With a comma between them, two histories are a history. To all but Cutwater's own clients it is opaque.

/// One item of a history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Item<'a> {
    /// A digest of the epoch in which it was given out; 0 if the gateway had heard of none.
    Epoch(u32),
    /// What a position stood for.
    Claim(Claim<'a>),
}

/// A source had a position, which was written under a mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim<'a> {
    /// The source's name.
    pub source: &'a str,
    /// The position.
    pub position: u64,
    /// The mark.
    pub mark: u32,
}

/// Appends a history, which needs no escaping in JSON or in a URL. Every event has one, so this goes without `format!`.
pub fn put<'a>(out: &mut Vec<u8>, epoch: u32, claims: impl IntoIterator<Item = Claim<'a>>) {
    let hex = |word: u32| [28, 24, 20, 16, 12, 8, 4, 0].map(|shift| b"0123456789abcdef"[(word >> shift) as usize & 15]);
    out.extend_from_slice(&hex(epoch));
    for Claim { source, position, mark } in claims {
        out.push(b',');
        out.extend_from_slice(source.as_bytes());
        out.push(b':');
        out.extend_from_slice(itoa::Buffer::new().format(position).as_bytes());
        out.push(b':');
        out.extend_from_slice(&hex(mark));
    }
}

/// The same as a string.
pub fn to_string<'a>(epoch: u32, claims: impl IntoIterator<Item = Claim<'a>>) -> String {
    let mut text = Vec::new();
    put(&mut text, epoch, claims);
    String::from_utf8(text).expect("names are text")
}

/// The items of a history, with `None` for what is no item.
pub fn parse(history: &str) -> impl Iterator<Item = Option<Item<'_>>> {
    history.split(',').filter(|item| !item.is_empty()).map(|item| {
        let Some((source, rest)) = item.split_once(':') else {
            return u32::from_str_radix(item, 16).ok().map(Item::Epoch);
        };
        let (position, mark) = rest.split_once(':')?;
        Some(Item::Claim(Claim { source, position: position.parse().ok()?, mark: u32::from_str_radix(mark, 16).ok()? }))
    })
}
