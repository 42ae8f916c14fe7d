"""An identity provider that is only an RSA key."""

import base64
import json
import subprocess
from pathlib import Path


def encoded(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def _openssl(*words: str | Path, given: bytes = b"") -> bytes:
    return subprocess.run(["openssl", *words], check=True, capture_output=True, input=given).stdout


class SigningKey:
    def __init__(self, file: Path) -> None:
        self.file = file
        _openssl("genrsa", "-out", file, "2048")
        self.modulus = bytes.fromhex(_openssl("rsa", "-in", file, "-noout", "-modulus").decode().split("=")[1])
        self.public = {"kty": "RSA", "kid": "a", "e": "AQAB", "n": encoded(self.modulus)}

    def sign(self, claims: object, algorithm: str = "RS256") -> str:
        """The algorithm is only what the token names."""
        signed = ".".join(encoded(json.dumps(part).encode()) for part in ({"alg": algorithm, "kid": "a"}, claims))
        return signed + "." + encoded(_openssl("dgst", "-sha256", "-sign", self.file, given=signed.encode()))
