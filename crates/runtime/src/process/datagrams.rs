//! Signed datagrams between hosts that have no link, as one of them does not know where to dial.
//!
//! A datagram proves the cluster's secret. It is not encrypted, and may be lost or replayed.

use std::{io, net::UdpSocket, time::Duration};

use hmac::{Hmac, Mac};
use serde::{Serialize, de::DeserializeOwned};
use sha2::Sha256;

use super::socket::{Dialer, listening_address};
use crate::{Secrets, decode, encode};

const SIGNATURE_BYTES: usize = 32;
const MAX_BYTES: usize = 2048;
/// So that no flood holds up the caller.
const READS_AT_ONCE: usize = 256;

/// A UDP port. Nothing here blocks.
pub struct Datagrams {
    socket: UdpSocket,
    secrets: Secrets,
    names: Dialer,
}

impl Datagrams {
    /// For how long a name's address is kept. Nothing tells a sender that the machine has gone.
    const DNS_TTL: Duration = Duration::from_secs(1);

    /// Opens a port of this host, or any if it is 0.
    pub fn bind(host: &str, port: u16, secrets: Secrets) -> io::Result<Datagrams> {
        let socket = UdpSocket::bind((listening_address(host), port))?;
        socket.set_nonblocking(true)?;
        Ok(Datagrams { socket, secrets, names: Dialer::new(host, None).with_dns_ttl(Self::DNS_TTL) })
    }

    /// The port that it has opened.
    pub fn port(&self) -> io::Result<u16> {
        Ok(self.socket.local_addr()?.port())
    }

    /// Sends a message, unless the host's name has yet to be looked up.
    pub fn send(&mut self, host: &str, port: u16, message: &impl Serialize) {
        let Some(address) = self.names.resolve(host) else { return };
        let body = encode(message);
        let signature = sign(&self.secrets.current, &body).finalize().into_bytes();
        self.socket.send_to(&[&signature[..], &body].concat(), (address, port)).ok();
    }

    /// The authentic messages of this type that have come.
    pub fn receive<T: DeserializeOwned>(&self) -> Vec<T> {
        let mut buffer = [0; MAX_BYTES];
        let mut read = || self.socket.recv(&mut buffer).ok().map(|length| self.open(&buffer[..length]));
        (0..READS_AT_ONCE).map_while(|_| read()).flatten().collect()
    }

    fn open<T: DeserializeOwned>(&self, datagram: &[u8]) -> Option<T> {
        let (signature, body) = datagram.split_at_checked(SIGNATURE_BYTES)?;
        self.secrets.all().find(|secret| sign(secret, body).verify_slice(signature).is_ok())?;
        decode(body).ok()
    }
}

/// No token, cursor or link has a signature of a text that begins so.
fn sign(secret: &[u8], body: &[u8]) -> Hmac<Sha256> {
    let mac = Hmac::<Sha256>::new_from_slice(secret).expect("a key may have any length");
    mac.chain_update(b"cutwater calls\0").chain_update(body)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_message_that_proves_the_secret_is_received() {
        let bind = |secret| Datagrams::bind("127.0.0.1", 0, Secrets::only(secret)).unwrap();
        let receiver = bind("secret");
        let address = receiver.socket.local_addr().unwrap();
        receiver.socket.send_to(b"short", address).unwrap();
        bind("guess").send("127.0.0.1", address.port(), &1u8);
        bind("secret").send("127.0.0.1", address.port(), &2u8);
        let received = std::iter::repeat_with(|| receiver.receive::<u8>()).find(|received| !received.is_empty());
        assert_eq!(received, Some(vec![2]));
    }
}
