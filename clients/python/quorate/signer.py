"""Single HTTP calls to one signer."""

import base64
import http.client
import ipaddress
import json
import socket
import ssl
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlsplit

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

MAX_ANSWER = 8 << 20
MAX_VALUES = 1 << 18  # a list of tiny ones takes many times its size once decoded


@dataclass(frozen=True)
class Signer:
    """A signer's base URL, and its identity key from the charter, which TLS is pinned to."""

    url: str
    identity: bytes

    def __post_init__(self) -> None:
        url = urlsplit(self.url)
        if url.scheme != "https" and not (url.scheme == "http" and _loopback(url.hostname or "")):
            raise ValueError(f"{self.url}: use https, or http on loopback")

    def call(self, path: str, body: bytes | None, headers: dict[str, str], timeout: float) -> Any:
        """Returns the answer's JSON, whatever its HTTP status."""
        url = urlsplit(self.url)
        port = url.port or (443 if url.scheme == "https" else 80)
        with ExitStack() as stack:
            link = http.client.HTTPConnection(url.hostname or "", port, timeout)
            stack.callback(link.close)
            link.connect()
            stack.enter_context(_cut_off(link.sock, timeout))
            if url.scheme == "https":
                link.sock = secure = self._context().wrap_socket(
                    link.sock, server_hostname=self._name()
                )
                self._check_key(secure)
            headers = {"Quorate-Receipt-Format": "2", **headers}
            method = "GET" if body is None else "POST"
            link.request(method, url.path.rstrip("/") + path, body, headers)
            text = link.getresponse().read(MAX_ANSWER)
        if text.count(b",") + text.count(b"[") > MAX_VALUES:
            raise ValueError("the answer has too many values")
        return json.loads(text)

    @staticmethod
    def _context() -> ssl.SSLContext:
        # The handshake still proves that the server holds the key that _check_key then compares.
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = False
        context.verify_mode = ssl.CERT_NONE
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        return context

    def _name(self) -> str:
        """The server name that asks a signer for the certificate of this identity."""
        return base64.b32encode(self.identity).decode().rstrip("=").lower() + ".quorate"

    def _check_key(self, sock: ssl.SSLSocket) -> None:
        key = x509.load_der_x509_certificate(sock.getpeercert(True) or b"").public_key()
        if not isinstance(key, Ed25519PublicKey) or key.public_bytes_raw() != self.identity:
            raise ConnectionError("the server has another identity key than the charter's")


@contextmanager
def _cut_off(sock: socket.socket, timeout: float) -> Iterator[None]:
    """Ends a connection on time. A socket's own timeout starts again with every byte."""
    with sock.dup() as handle:  # TLS takes the original over

        def cut() -> None:
            with suppress(OSError):
                handle.shutdown(socket.SHUT_RDWR)

        timer = threading.Timer(timeout, cut)
        timer.start()
        try:
            yield
        finally:
            timer.cancel()
            timer.join()


def _loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
