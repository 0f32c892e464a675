"""Where a signer is, and how it proves who it is."""

import base64
import functools
import ipaddress
import ssl
from dataclasses import dataclass
from urllib.parse import urlsplit

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey


@dataclass(frozen=True)
class Signer:
    """A signer's base URL, and its identity key from the charter, which TLS is pinned to."""

    url: str
    identity: bytes

    def __post_init__(self) -> None:
        url = urlsplit(self.url)
        if url.scheme != "https" and not (url.scheme == "http" and _loopback(url.hostname or "")):
            raise ValueError(f"{self.url}: use https, or http on loopback")


@functools.lru_cache(maxsize=1024)
def server_name(identity: bytes) -> str:
    """Returns the name that asks a signer for the certificate of this identity."""
    return base64.b32encode(identity).decode().rstrip("=").lower() + ".quorate"


@functools.lru_cache(maxsize=1024)
def pinned_to(identity: bytes) -> ssl.SSLContext:
    """Returns a context whose handshakes fail unless the server holds the identity key. The check
    is part of the handshake, so no HTTP library can send a byte before it, or pool around it."""

    class Pinned(ssl.SSLObject):
        def do_handshake(self) -> None:
            super().do_handshake()  # proves that the server holds its certificate's key
            if _key_of(self.getpeercert(True) or b"") != identity:
                raise ssl.SSLError(1, "the server has another identity key than the charter's")

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.sslobject_class = Pinned
    return context


def _key_of(certificate: bytes) -> bytes | None:
    try:
        key = x509.load_der_x509_certificate(certificate).public_key()
    except (ValueError, UnsupportedAlgorithm, x509.InvalidVersion):
        return None
    return key.public_bytes_raw() if isinstance(key, Ed25519PublicKey) else None


def _loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
