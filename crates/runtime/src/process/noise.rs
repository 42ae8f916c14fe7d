//! Authentication and encryption of links, by the Noise protocol framework (Perrin, 2018) as `snow` implements it.
//!
//! ```text
//! dialer                                        listener
//!   ── psk, e ──────────────────────────────────▶
//!   ◀────────────────────── e, ee, its dialect ──
//!   ── under the new keys: identity and dialect ▶
//! ```
//!
//! The pattern is `NNpsk0`: both ends prove a key that is derived from the cluster's secret, and agree on fresh keys for this
//! link, so a secret that leaks later decrypts no recorded traffic. Anyone can replay the first message, so the listener
//! believes nothing before the third. The prologue binds the cluster's fingerprint, the listener's id and the [`Protection`],
//! so a handshake cannot be passed on to another node, nor downgraded.
//!
//! A node's [`Claim`] follows its dialect. Builds before format 8 send none, and are read far enough to be refused by their dialect.
//!
//! Each Noise message travels as a *frame*: its length in two bytes, and then itself. Frames are numbered implicitly, so one that
//! is altered, replayed, reordered or preceded by a lost one does not decrypt.

use std::{io, io::ErrorKind};

use hmac::{Hmac, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use snow::{
    Builder, HandshakeState, TransportState,
    resolvers::{DefaultResolver, FallbackResolver, RingResolver},
};

use super::ANY_CLUSTER;
use crate::{Formats, Incarnation, NodeId, Secrets, Service, catalog_check::Claim};

const PROTOCOL: &str = "Noise_NNpsk0_25519_AESGCM_SHA256";
const LENGTH_BYTES: usize = 2;
const TAG_BYTES: usize = 16;
const PUBLIC_KEY_BYTES: usize = 32;
/// The length of the first message, and of the second without its payload.
const HANDSHAKE_BYTES: usize = PUBLIC_KEY_BYTES + TAG_BYTES;
const MAX_PAYLOAD_BYTES: usize = 64;
const MAX_MESSAGE_BYTES: usize = u16::MAX as usize;

/// What becomes of a link's bytes after the handshake.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Protection {
    /// They go through TCP, in frames.
    Encrypted,
    /// They go through a Unix socket or shared memory, as they are.
    Plain,
}

/// What each end says of its formats. The handshake is the same in all of them.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Dialect {
    pub(super) sends: u32,
    pub(super) speaks: Formats,
}

impl std::fmt::Display for Dialect {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "sends format {} and speaks {}", self.sends, self.speaks)
    }
}

/// Who this node is, and the keys that it proves and accepts.
pub(super) struct Credentials {
    pub(super) me: NodeId,
    pub(super) dialect: Dialect,
    /// As of the message that is being received.
    pub(super) claim: Option<Claim>,
    incarnation: Incarnation,
    fingerprint: [u8; 32],
    /// It dials with the first, and accepts any.
    keys: Vec<[u8; 32]>,
}

impl Credentials {
    pub(super) fn new(
        me: NodeId,
        incarnation: Incarnation,
        secrets: &Secrets,
        fingerprint: [u8; 32],
        dialect: Dialect,
    ) -> Self {
        // No token's or cursor's signature covers this text, so none reveals the key.
        let derive = |secret| {
            let mac = Hmac::<Sha256>::new_from_slice(secret).expect("a key may have any length");
            mac.chain_update(b"cutwater links\0").finalize().into_bytes().into()
        };
        Credentials { me, dialect, claim: None, incarnation, fingerprint, keys: secrets.all().map(derive).collect() }
    }

    fn start(
        &self,
        key: &[u8; 32],
        fingerprint: &[u8; 32],
        peer: Option<NodeId>,
        protection: Protection,
    ) -> HandshakeState {
        let listener = (peer.unwrap_or(self.me).0 as u64).to_le_bytes();
        let prologue = [&fingerprint[..], &listener, &[protection as u8]].concat();
        let build = || {
            // ring has the faster AES-GCM, but no X25519 that snow can use.
            let resolver = FallbackResolver::new(Box::new(RingResolver), Box::new(DefaultResolver));
            let builder =
                Builder::with_resolver(PROTOCOL.parse()?, Box::new(resolver)).psk(0, key)?.prologue(&prologue)?;
            if peer.is_some() { builder.build_initiator() } else { builder.build_responder() }
        };
        build().expect("a protocol that snow has")
    }
}

/// One end's state in the handshake.
pub(super) enum Handshake {
    /// The dialer has sent the first message.
    Dialed(Box<HandshakeState>, Service),
    /// The listener awaits the first.
    Accepted(Protection),
    /// The listener has sent the second.
    Answered(Cipher),
}

/// The outcome of a message of the handshake.
pub(super) enum Step {
    Continue(Handshake),
    /// At the dialer: the listener is authentic.
    Connected(Cipher, Dialect, Option<Claim>),
    /// At the listener: the dialer is authentic, and has said who it is.
    Admitted(Cipher, (NodeId, Incarnation), Service, Dialect, Option<Claim>),
}

impl Handshake {
    /// Appends the dialer's first frame to `out`.
    pub(super) fn dial(
        credentials: &Credentials,
        peer: NodeId,
        service: Service,
        protection: Protection,
        out: &mut Vec<u8>,
    ) -> Handshake {
        let mut state = credentials.start(&credentials.keys[0], &credentials.fingerprint, Some(peer), protection);
        put_frame(out, HANDSHAKE_BYTES, |message| state.write_message(&[], message));
        Handshake::Dialed(Box::new(state), service)
    }

    /// Removes the first frame from `bytes` once it is whole, and returns its message.
    pub(super) fn take_message(bytes: &mut Vec<u8>) -> io::Result<Option<Vec<u8>>> {
        let message = split_frame(bytes, HANDSHAKE_BYTES + MAX_PAYLOAD_BYTES)?.map(|(message, _)| message.to_vec());
        Ok(message.inspect(|message| drop(bytes.drain(..LENGTH_BYTES + message.len()))))
    }

    /// Takes a message, and appends the reply to `out`. `None` if the other end has failed to authenticate.
    ///
    /// A listener that knows no such key replies with an empty frame, so that the dialer can log why it was refused.
    pub(super) fn receive(self, credentials: &Credentials, message: &[u8], out: &mut Vec<u8>) -> Option<Step> {
        match self {
            Handshake::Accepted(protection) => {
                // Trying a key takes some hashing. The costly Diffie-Hellman comes only once one has matched.
                let try_key = |(key, fingerprint)| {
                    let mut state = credentials.start(key, fingerprint, None, protection);
                    state.read_message(message, &mut []).ok().map(|_| state)
                };
                let with_each_key = |fingerprint| credentials.keys.iter().map(move |key| (key, fingerprint));
                let mut candidates = [&credentials.fingerprint, &ANY_CLUSTER].into_iter().flat_map(with_each_key);
                let Some(mut state) = candidates.find_map(try_key) else {
                    if message.len() == HANDSHAKE_BYTES {
                        out.extend([0; LENGTH_BYTES]);
                    }
                    return None;
                };
                let payload = postcard::to_stdvec(&(credentials.dialect, credentials.claim)).ok()?;
                put_frame(out, HANDSHAKE_BYTES + payload.len(), |message| state.write_message(&payload, message));
                Some(Step::Continue(Handshake::Answered(Cipher(state.into_transport_mode().ok()?))))
            }
            Handshake::Dialed(mut state, service) => {
                let mut payload = [0; MAX_PAYLOAD_BYTES];
                let length = state.read_message(message, &mut payload).ok()?;
                let mut cipher = Cipher(state.into_transport_mode().ok()?);
                let identity = ((credentials.me, credentials.incarnation), service, credentials.dialect);
                cipher.encrypt(&postcard::to_stdvec(&(identity, credentials.claim)).ok()?, out);
                let (dialect, rest) = postcard::take_from_bytes(&payload[..length]).ok()?;
                Some(Step::Connected(cipher, dialect, read_claim(rest)))
            }
            Handshake::Answered(mut cipher) => {
                let mut identity = Vec::new();
                cipher.decrypt_message(message, &mut identity).ok()?;
                let ((peer, service, dialect), rest) = postcard::take_from_bytes(&identity).ok()?;
                Some(Step::Admitted(cipher, peer, service, dialect, read_claim(rest)))
            }
        }
    }
}

/// The keys and the counters of one link, for both directions.
pub(super) struct Cipher(TransportState);

impl Cipher {
    /// Appends the frames that carry these bytes.
    pub(super) fn encrypt(&mut self, plaintext: &[u8], out: &mut Vec<u8>) {
        let chunks = plaintext.chunks(MAX_MESSAGE_BYTES - TAG_BYTES);
        out.reserve(plaintext.len() + chunks.len() * (LENGTH_BYTES + TAG_BYTES));
        for chunk in chunks {
            put_frame(out, chunk.len() + TAG_BYTES, |message| self.0.write_message(chunk, message));
        }
    }

    /// Appends the plaintext of the whole frames at the start of `bytes`, and returns how many bytes those took.
    pub(super) fn decrypt(&mut self, bytes: &[u8], out: &mut Vec<u8>) -> io::Result<usize> {
        let mut rest = bytes;
        while let Some((message, after)) = split_frame(rest, MAX_MESSAGE_BYTES)? {
            self.decrypt_message(message, out)?;
            rest = after;
        }
        Ok(bytes.len() - rest.len())
    }

    fn decrypt_message(&mut self, message: &[u8], out: &mut Vec<u8>) -> io::Result<()> {
        let start = out.len();
        // With room for the tag too, snow needs no buffer of its own.
        out.resize(start + message.len(), 0);
        let length = self.0.read_message(message, &mut out[start..]);
        out.truncate(start + length.as_ref().unwrap_or(&0));
        length.map(drop).map_err(|_| io::Error::new(ErrorKind::InvalidData, "a frame was altered or replayed"))
    }
}

fn read_claim(rest: &[u8]) -> Option<Claim> {
    postcard::from_bytes(rest).ok().flatten()
}

fn put_frame(out: &mut Vec<u8>, length: usize, write: impl FnOnce(&mut [u8]) -> Result<usize, snow::Error>) {
    out.extend((length as u16).to_be_bytes());
    let start = out.len();
    out.resize(start + length, 0);
    assert_eq!(write(&mut out[start..]), Ok(length));
}

fn split_frame(bytes: &[u8], max_bytes: usize) -> io::Result<Option<(&[u8], &[u8])>> {
    let Some((&length, rest)) = bytes.split_first_chunk() else { return Ok(None) };
    match usize::from(u16::from_be_bytes(length)) {
        length if length <= max_bytes => Ok(rest.split_at_checked(length)),
        _ => Err(ErrorKind::PermissionDenied.into()),
    }
}

#[cfg(test)]
mod tests {
    use super::{Protection::*, *};

    fn node(id: usize, secrets: &[&str], network: u8) -> Credentials {
        let accepted = secrets.get(1).map(|&secret| secret.into());
        let secrets = Secrets { current: secrets[0].into(), accepted };
        Credentials::new(NodeId(id), Incarnation(0), &secrets, [network; 32], Dialect::default())
    }

    /// Hands an end a frame, and returns its reply.
    fn deliver(end: Handshake, credentials: &Credentials, frame: &[u8]) -> Option<(Step, Vec<u8>)> {
        let mut reply = Vec::new();
        let step = end.receive(credentials, &Handshake::take_message(&mut frame.to_vec()).ok()??, &mut reply)?;
        Some((step, reply))
    }

    struct Session {
        dialer: Cipher,
        listener: Cipher,
        admitted: NodeId,
        /// The dialer's two frames.
        recorded: [Vec<u8>; 2],
    }

    /// The dialer means to reach node 1, through TCP.
    fn connect(dialer: &Credentials, listener: &Credentials, protection: Protection) -> Option<Session> {
        let mut first = Vec::new();
        let dialed = Handshake::dial(dialer, NodeId(1), Service::Stream, Encrypted, &mut first);
        let (Step::Continue(answered), second) = deliver(Handshake::Accepted(protection), listener, &first)? else {
            panic!("the first message is believed")
        };
        let (Step::Connected(dialer, ..), third) = deliver(dialed, dialer, &second)? else { return None };
        let (Step::Admitted(listener, (admitted, _), ..), _) = deliver(answered, listener, &third)? else {
            return None;
        };
        Some(Session { dialer, listener, admitted, recorded: [first, third] })
    }

    fn session() -> Session {
        connect(&node(7, &["secret"], 0), &node(1, &["secret"], 0), Encrypted).unwrap()
    }

    fn frame(cipher: &mut Cipher, text: &[u8]) -> Vec<u8> {
        let mut frame = Vec::new();
        cipher.encrypt(text, &mut frame);
        frame
    }

    /// What is passed on of some frames, and whether the link stays open.
    fn passed(cipher: &mut Cipher, frames: &[&[u8]]) -> (Vec<u8>, bool) {
        let mut plaintext = Vec::new();
        let is_open = cipher.decrypt(&frames.concat(), &mut plaintext).is_ok();
        (plaintext, is_open)
    }

    #[test]
    fn only_the_meant_node_of_the_same_cluster_gets_through() {
        let admitted = |listener, protection| Some(connect(&node(7, &["secret"], 0), &listener, protection)?.admitted);
        assert_eq!(admitted(node(1, &["secret"], 0), Encrypted), Some(NodeId(7)));
        assert_eq!(admitted(node(1, &["guess"], 0), Encrypted), None);
        assert_eq!(admitted(node(1, &["secret"], 1), Encrypted), None);
        assert_eq!(admitted(node(2, &["secret"], 0), Encrypted), None);
        assert_eq!(admitted(node(1, &["secret"], 0), Plain), None);
    }

    #[test]
    fn nodes_connect_if_they_are_at_most_one_step_apart_in_changing_the_secret() {
        let steps: [&[&str]; 4] = [&["old"], &["old", "new"], &["new", "old"], &["new"]];
        let connects = |a: usize, b: usize| connect(&node(7, steps[a], 0), &node(1, steps[b], 0), Encrypted).is_some();
        assert!((0..3).all(|step| connects(step, step + 1) && connects(step + 1, step)));
        assert!(!connects(0, 3) && !connects(1, 3));
    }

    #[test]
    fn a_replayed_handshake_admits_nobody() {
        let ([first, third], listener) = (session().recorded, node(1, &["secret"], 0));
        let answer = || match deliver(Handshake::Accepted(Encrypted), &listener, &first) {
            Some((Step::Continue(answered), second)) => (answered, second),
            _ => panic!("the first message is refused, or believed"),
        };
        assert!(deliver(answer().0, &listener, &third).is_none());
        let (answered, its_own) = answer();
        assert!(deliver(answered, &listener, &its_own).is_none());
    }

    #[test]
    fn no_end_takes_garbage_of_any_length_for_a_handshake() {
        let node = node(1, &["secret"], 0);
        for length in 0..=HANDSHAKE_BYTES + MAX_PAYLOAD_BYTES {
            let dialed = Handshake::dial(&node, NodeId(1), Service::Log, Encrypted, &mut Vec::new());
            for end in [Handshake::Accepted(Encrypted), dialed, Handshake::Answered(session().listener)] {
                assert!(end.receive(&node, &vec![0; length], &mut Vec::new()).is_none());
            }
        }
    }

    #[test]
    fn a_frame_that_is_replayed_skipped_reflected_or_of_another_link_is_refused() {
        let mut link = session();
        let [one, two] = [b"one", b"two"].map(|text| frame(&mut link.dialer, text));
        assert_eq!(passed(&mut link.listener, &[&one, &two, &two]), (b"onetwo".into(), false));

        let mut link = session();
        let [own, second] = [b"one", b"two"].map(|text| frame(&mut link.dialer, text));
        assert_eq!(passed(&mut link.listener, &[&second]), (vec![], false));
        assert_eq!(passed(&mut link.listener, &[&one]), (vec![], false));
        assert_eq!(passed(&mut link.dialer, &[&own]), (vec![], false));
    }

    #[test]
    fn no_flipped_bit_passes() {
        let mut link = session();
        let frame = frame(&mut link.dialer, b"a row");
        for bit in 0..frame.len() * 8 {
            let mut altered = frame.clone();
            altered[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(passed(&mut link.listener, &[&altered, &[0; MAX_MESSAGE_BYTES]]), (vec![], false));
        }
        assert_eq!(passed(&mut link.listener, &[&frame]), (b"a row".into(), true));
    }
}
