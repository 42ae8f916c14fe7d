"""The connection on which a Kafka feed reads headers is secured by the same properties as librdkafka's."""

import base64
import contextlib
import hashlib
import hmac
import ssl
import subprocess
import threading

import pytest
from cluster import issue_certificate
from harness import Cluster, eventually, network, rows
from harness.kafka import FETCH, SASL_LOGIN, TRANSACTIONAL, Kafka, KafkaFeed, pack

pytestmark = pytest.mark.kafka
FILES = network("item(name: symbol)")
FILES["network.toml"] = FILES["network.toml"].replace("keys.", "alone = true\nkeys.")
PASSWORD = b"se=cret"


class Secured(Kafka):
    """It serves a connection within `tls`, if it has that, and a fetch only after a login by its `mechanism`."""

    def __init__(self, tls=None, mechanism=None):
        self.tls, self.mechanism, self.session = tls, mechanism, threading.local()
        super().__init__(1)

    def _serve(self, connection, broker):
        self.session.is_known, self.session.said = not self.mechanism, None
        with contextlib.suppress(OSError):
            super()._serve(self.tls.wrap_socket(connection, server_side=True) if self.tls else connection, broker)

    def answer(self, broker, kind, body):
        if kind == SASL_LOGIN:
            reply = self.log_in(body[4:])
            return pack("hhi", 0, -1, len(reply)) + reply
        if kind == FETCH and not self.session.is_known:
            raise ConnectionResetError
        return super().answer(broker, kind, body)

    def log_in(self, message):
        if self.mechanism == "PLAIN":
            self.session.is_known = message == b"\0feed\0" + PASSWORD
            return b""
        if not self.session.said:
            challenge = b"r=" + message.partition(b"n=feed,r=")[2] + b"more,s=c2FsdA==,i=4096"
            self.session.said = message.removeprefix(b"n,,") + b"," + challenge
            return challenge
        digest, (final, _, proof) = "sha" + self.mechanism[-3:], message.rpartition(b",p=")
        salted, said = hashlib.pbkdf2_hmac(digest, PASSWORD, b"salt", 4096), self.session.said + b"," + final
        client, server = (hmac.digest(salted, name, digest) for name in (b"Client Key", b"Server Key"))
        signature = hmac.digest(hashlib.new(digest, client).digest(), said, digest)
        self.session.is_known = base64.b64decode(proof) == bytes(a ^ b for a, b in zip(client, signature, strict=True))
        return b"v=" + base64.b64encode(hmac.digest(server, said, digest))


def context(own, client):
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(*own)
    tls.load_verify_locations(client)
    tls.verify_mode = ssl.CERT_REQUIRED
    return tls


@contextlib.contextmanager
def fed(kafka, properties):
    """A feed that has its snapshot. It then writes a transaction only once it has read the headers."""
    kafka.send(b"a", {})
    with Cluster(FILES) as cluster, KafkaFeed(cluster, properties="\n".join(properties)) as feed:
        feed.await_rows(cluster, "item", [("a",)])
        kafka.append(b"b", {}, 0, TRANSACTIONAL)
        kafka.commit()
        yield cluster, feed


@pytest.mark.parametrize("mechanism", ["PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"])
def test_it_logs_in(mechanism):
    kafka = Secured(mechanism=mechanism)
    login = [f"sasl.mechanism={mechanism}", "sasl.username=feed", f"sasl.password={PASSWORD.decode()}"]
    with fed(kafka, ["security.protocol=SASL_PLAINTEXT", *login]) as (cluster, feed):
        kafka.publish()
        feed.await_rows(cluster, "item", [("a",), ("b",)])


@pytest.mark.parametrize("has_keystore", [False, True], ids=["files", "keystore"])
def test_it_shows_its_certificate_and_checks_the_brokers(tmp_path, has_keystore):
    broker, stranger, (certificate, key) = (issue_certificate(tmp_path, it) for it in ("broker", "stranger", "feed"))
    own = [f"ssl.certificate.location={certificate}", f"ssl.key.location={key}"]
    if has_keystore:
        export = f"openssl pkcs12 -export -in {certificate} -inkey {key} -out feed.p12 -passout pass:word"
        subprocess.run(export.split(), cwd=tmp_path, check=True)
        own = [f"ssl.keystore.location={tmp_path}/feed.p12", "ssl.keystore.password=word"]
    kafka = Secured(context(broker, certificate))
    with fed(kafka, ["security.protocol=ssl", f"ssl.ca.location={broker[0]}", *own]) as (cluster, feed):
        # The library's connections are open, and stay so.
        kafka.tls = context(stranger, certificate)
        kafka.publish()
        eventually(lambda: "the headers of" in feed.log() or len(rows(cluster, "item")) > 1)
        assert rows(cluster, "item") == [("a",)] and "certificate verify failed" in feed.log()
        kafka.tls = context(broker, certificate)
        feed.await_rows(cluster, "item", [("a",), ("b",)])
