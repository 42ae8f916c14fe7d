//! Cursors: the names under which clients know cuts.
//!
//! A cut's number means something only within one history of one cluster. So a cursor is the number and a MAC over the
//! number, the epoch and the cut's branch. One that passes against the cut log's present lineage names a cut of the present
//! history. Any other is forged, foreign, of an earlier epoch, or of a history that a restore has undone.
//!
//! While tenants are behind in a partial watch, its cursors also have a digest of who is. So only a watch with the same rows goes on from one.
//!
//! A cursor ends with its cluster's [`Descent`]. A predecessor that still runs must not send its reader to a snapshot.

use std::{collections::BTreeSet, fmt, io::Write, str::FromStr};

use cutwater_api::{Descent, ErrorCode};
use cutwater_protocol::{
    BehindDigest, Cut, Epoch, Lineage,
    log::{Tip, subscriptions::Summary},
};
use cutwater_runtime::Secrets;
use hmac::{Hmac, Mac};
use sha2::{Digest, Sha256};

use crate::Refusal;

/// Keeps these MACs apart from everything else that the secret signs.
const PURPOSE: &[u8] = b"cutwater cursor";
/// The length of a MAC in hexadecimal.
const MAC_DIGITS: usize = 16;

/// In an event's id, this comes between its cursor and the one since which nothing has changed.
const SINCE_SEPARATOR: char = '~';
/// What stands for the acknowledged cursor.
pub(crate) const ACKED: &str = "acked";

/// What follows the cursor in an id of a replay that the client has not asked for. A stream that resumes from the id goes on with that replay.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum ReplayTag {
    /// The client may have applied later events.
    Repeated,
    /// The event is a merged diff that a snapshot has yet to make up for.
    Provisional,
}

impl ReplayTag {
    fn text(self) -> &'static str {
        match self {
            ReplayTag::Repeated => "replay",
            ReplayTag::Provisional => "provisional",
        }
    }

    pub(crate) fn append_to(self, cursor: &mut String) {
        cursor.push(SINCE_SEPARATOR);
        cursor.push_str(self.text());
    }

    pub(crate) fn of(id: &str) -> Option<ReplayTag> {
        let first = suffixes(id).next()?;
        [ReplayTag::Repeated, ReplayTag::Provisional].into_iter().find(|tag| tag.text() == first)
    }
}

/// An id without its suffixes.
fn bare(id: &str) -> &str {
    id.split_once(SINCE_SEPARATOR).map_or(id, |(cursor, _)| cursor)
}

/// Those of an id that follow the cursor's own.
fn suffixes(id: &str) -> impl Iterator<Item = &str> {
    Descent::split(id).1.split(SINCE_SEPARATOR).skip(1)
}

/// Which answers an id's stream had: a digest of its queries, or of its subscription. That those have not changed says nothing of others.
#[derive(Clone, Copy, Default)]
pub(crate) struct Scope(u32);

impl Scope {
    pub(crate) fn of_queries(names: &[String]) -> Scope {
        let digest = Sha256::digest(Vec::from_iter(BTreeSet::from_iter(names.iter().map(String::as_str))).join(","));
        Scope(u32::from_le_bytes(*digest.first_chunk().expect("a digest is longer than that")))
    }

    pub(crate) fn of_subscription(name: &str) -> Scope {
        Scope::of_queries(&[format!("/{name}")])
    }

    /// Ends an id with the cursor since which nothing has changed, or with [`ACKED`].
    pub(crate) fn put_since(self, id: &mut Vec<u8>, since: &str) {
        let since = bare(since);
        write!(id, "{SINCE_SEPARATOR}{since}{SINCE_SEPARATOR}{:x}", self.0).expect("a vector takes any write");
    }

    /// Reads that back, unless the id is of other answers. Those of 0.7.0 do not say.
    pub(crate) fn since_in(self, id: &str) -> Option<&str> {
        let mut suffix = suffixes(id).skip(usize::from(ReplayTag::of(id).is_some()));
        suffix.next().filter(|_| suffix.next().is_none_or(|scope| u32::from_str_radix(scope, 16) == Ok(self.0)))
    }
}

/// The name of a cut. To clients it is an opaque string.
#[derive(Clone, Copy, Debug, Eq)]
pub struct Cursor {
    cut: Cut,
    mac: u64,
    behind: BehindDigest,
    descent: Descent,
}

impl PartialEq for Cursor {
    fn eq(&self, other: &Cursor) -> bool {
        (self.cut, self.mac, self.behind) == (other.cut, other.mac, other.behind)
    }
}

impl Cursor {
    /// The cut that it claims to name.
    pub(crate) fn unchecked_cut(self) -> Cut {
        self.cut
    }

    /// Who is behind at it. That means nothing until it has been checked.
    pub fn behind(self) -> BehindDigest {
        self.behind
    }

    /// The cut that it claims to name.
    pub(crate) fn cut(self) -> Cut {
        self.cut
    }

    pub(crate) fn mac(self) -> u64 {
        self.mac
    }

    /// A subscription's `unchanged_since` and its acknowledged cursor, as its reader has sent them.
    pub(crate) fn kept_by(subscription: &Summary) -> Option<[Cursor; 2]> {
        let (acked, macs) = subscription.acked.zip(subscription.macs)?;
        let cuts = [acked.unchanged_since, acked.cursor.1];
        Some([0, 1].map(|index| Cursor {
            cut: cuts[index],
            mac: macs[index],
            behind: acked.behind[index],
            descent: Descent::default(),
        }))
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:0MAC_DIGITS$x}", self.cut, self.mac)?;
        if !self.behind.is_nobody() {
            write!(f, "-{:0MAC_DIGITS$x}", self.behind.0)?;
        }
        self.descent.fmt(f)
    }
}

impl FromStr for Cursor {
    type Err = Refusal;

    fn from_str(text: &str) -> Result<Self, Refusal> {
        let word = |text: &str| u64::from_str_radix(text, 16).ok().filter(|_| text.len() == MAC_DIGITS);
        let (descent, _) = Descent::split(text);
        let parse = |(cut, rest): (&str, &str)| {
            let (mac, behind) = rest.split_once('-').map_or((rest, Some(0)), |(mac, behind)| (mac, word(behind)));
            Some(Cursor { cut: Cut(cut.parse().ok()?), mac: word(mac)?, behind: BehindDigest(behind?), descent })
        };
        bare(text).split_once('-').and_then(parse).ok_or_else(|| {
            Refusal::new(ErrorCode::BadCursor, "that is no cursor; send an event's id, or an answer's `cursor`")
        })
    }
}

/// Signs cursors with the current secret, and accepts those of either.
pub(crate) struct CursorKey {
    current: Hmac<Sha256>,
    accepted: Option<Hmac<Sha256>>,
    /// Without the cluster's own name, which is the lineage's to say.
    descent: Descent,
}

impl CursorKey {
    /// The `predecessors` are the catalog's, which never change.
    pub(crate) fn new(secrets: &Secrets, predecessors: &[u64]) -> Self {
        let key =
            |secret: &[u8]| Hmac::new_from_slice(secret).expect("HMAC takes a key of any length").chain_update(PURPOSE);
        let descent = Descent::after(predecessors.iter().map(|&branch| branch as u32));
        CursorKey { current: key(&secrets.current), accepted: secrets.accepted.as_deref().map(key), descent }
    }

    pub(crate) fn name(&self, epoch: Epoch, lineage: &Lineage, cut: Cut, behind: BehindDigest) -> Cursor {
        self.with_descent(lineage, sign(&self.current, epoch, lineage, cut, behind))
    }

    /// A cursor as this cluster gives it out. The cluster's name is its first branch, for the cuts from there on.
    pub(crate) fn with_descent(&self, lineage: &Lineage, cursor: Cursor) -> Cursor {
        let first = lineage.branch_at(cursor.cut).and(lineage.ids().next());
        Cursor { descent: self.descent.named(first.map(|id| id.0 as u32)), ..cursor }
    }

    /// As [`CursorKey::check`], with the refusal. The cursors that a subscription keeps were checked when they were acknowledged, and stay
    /// good for that subscription when their secret is retired.
    pub(crate) fn resolve(&self, tip: &Tip, cursor: Cursor, of: Option<&Summary>) -> Result<Cut, Refusal> {
        let is_present = |it: &&Summary| it.acked.is_some_and(|it| it.cursor.0 == tip.epoch && it.cursor.1 <= tip.cut);
        if of.filter(is_present).and_then(Cursor::kept_by).is_some_and(|kept| kept.contains(&cursor)) {
            return Ok(cursor.cut);
        }
        self.check(tip, cursor).ok_or_else(|| {
            if cursor.descent.predecessors().any(|name| tip.lineage.ids().any(|id| id.0 as u32 == name)) {
                let why = "the cursor is of a cluster that has replaced this one by a restore; read from that one";
                return Refusal::new(ErrorCode::ClusterReplaced, why);
            }
            let why = "the cursor is of another cluster, or of a history that was undone; start from a snapshot";
            Refusal::new(ErrorCode::CursorGone, why)
        })
    }

    /// The cut that a cursor names, if it is of this cluster and of the history that leads to `tip`.
    pub(crate) fn check(&self, tip: &Tip, cursor: Cursor) -> Option<Cut> {
        let has_signed = |key| sign(key, tip.epoch, &tip.lineage, cursor.cut, cursor.behind) == cursor;
        (cursor.cut <= tip.cut && [&self.current].into_iter().chain(&self.accepted).any(has_signed))
            .then_some(cursor.cut)
    }
}

fn sign(key: &Hmac<Sha256>, epoch: Epoch, lineage: &Lineage, cut: Cut, behind: BehindDigest) -> Cursor {
    let mut mac = key.clone();
    for word in [epoch.began, epoch.nonce, cut.0].into_iter().chain(lineage.branch_at(cut).map(|id| id.0)) {
        mac.update(&word.to_le_bytes());
    }
    if !behind.is_nobody() {
        // Its length tells it from a branch.
        mac.update(&[&b"behind"[..], &behind.0.to_le_bytes()].concat());
    }
    let digest = mac.finalize().into_bytes();
    let mac = u64::from_le_bytes(*digest.first_chunk().expect("a digest is longer than a word"));
    Cursor { cut, mac, behind, descent: Descent::default() }
}

#[cfg(test)]
mod tests {
    use cutwater_protocol::BranchId;

    use super::*;

    const EPOCH: Epoch = Epoch { began: 1, nonce: 2 };

    /// Cut 50 of a history whose only branch begins at `first`.
    fn tip(first: u64, id: u64) -> Tip {
        let mut lineage = Lineage::default();
        lineage.push(Cut(first), BranchId(id));
        Tip {
            epoch: EPOCH,
            cut: Cut(50),
            steady: 0,
            lineage,
            last_earlier: None,
            last_before_11: None,
            last_before_13: None,
        }
    }

    #[test]
    fn a_cursor_is_good_only_for_its_own_cut_history_and_secret() {
        let (key, own) = (CursorKey::new(&Secrets::only("secret"), &[]), tip(40, 7));
        let text = key.name(EPOCH, &own.lineage, Cut(42), BehindDigest(0)).to_string();
        let check = |key: &CursorKey, tip: &Tip, text: &str| key.check(tip, text.parse().unwrap());
        assert_eq!(check(&key, &own, &text), Some(Cut(42)));
        let changing = Secrets { current: "another".into(), accepted: Some("secret".into()) };
        assert_eq!(check(&CursorKey::new(&changing, &[]), &own, &text), Some(Cut(42)));
        for refused in [
            check(&key, &own, &text.replacen("42", "43", 1)),
            check(&key, &Tip { epoch: Epoch { nonce: 3, ..EPOCH }, ..own.clone() }, &text),
            check(&key, &Tip { cut: Cut(41), ..own.clone() }, &text),
            check(&key, &tip(40, 8), &text),
            check(&CursorKey::new(&Secrets::only("another"), &[]), &own, &text),
        ] {
            assert_eq!(refused, None);
        }
        assert_eq!("42".parse::<Cursor>().unwrap_err().code, ErrorCode::BadCursor);
    }

    #[test]
    fn who_is_behind_can_be_neither_changed_nor_left_out() {
        let (key, own) = (CursorKey::new(&Secrets::only("secret"), &[]), tip(40, 7));
        let text = key.name(EPOCH, &own.lineage, Cut(42), BehindDigest(5)).to_string();
        let (bare, _) = text.rsplit_once('-').unwrap();
        let checked = [&text, bare, &format!("{bare}-{:016}", 6)].map(|text| key.check(&own, text.parse().unwrap()));
        assert_eq!(checked, [Some(Cut(42)), None, None]);
    }

    #[test]
    fn only_a_predecessor_takes_a_cursor_for_its_successors() {
        let key = CursorKey::new(&Secrets::only("secret"), &[1, 2, 3, 4, 5 | 1 << 40]);
        let text = key.name(EPOCH, &tip(40, 7).lineage, Cut(42), BehindDigest(5)).to_string();
        assert!(text.ends_with("~~_00000002_00000003_00000004_00000005_00000007"), "{text}");
        let cursor: Cursor = text.parse().unwrap();
        assert_eq!((cursor.to_string(), key.check(&tip(40, 7), cursor)), (text, Some(Cut(42))));
        let other = CursorKey::new(&Secrets::only("another"), &[]);
        let codes = [2, 5 | 1 << 40, 6, 7].map(|id| other.resolve(&tip(40, id), cursor, None).unwrap_err().code);
        use ErrorCode::{ClusterReplaced, CursorGone};
        assert_eq!(codes, [ClusterReplaced, ClusterReplaced, CursorGone, CursorGone]);
    }

    #[test]
    fn a_cursor_of_format_3_is_good_unless_a_branch_has_taken_its_cut() {
        let (key, cursor) = (CursorKey::new(&Secrets::only("secret"), &[]), "42-023062f0c0bd69c4".parse().unwrap());
        assert_eq!([key.check(&tip(43, 7), cursor), key.check(&tip(42, 7), cursor)], [Some(Cut(42)), None]);
    }
}
