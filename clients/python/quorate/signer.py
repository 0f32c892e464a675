"""Where a signer is, and how it proves who it is."""

import base64
import functools
import ipaddress
from dataclasses import dataclass
from urllib.parse import urlsplit


@dataclass(frozen=True)
class Signer:
    """A signer's base URL, and its identity key, which TLS is pinned to. The URL is empty for a
    member whose address is not known."""

    url: str
    identity: bytes

    def __post_init__(self) -> None:
        if self.url and not is_url(self.url):
            raise ValueError(f"{self.url}: use https, or http on loopback")


def is_url(text: str) -> bool:
    try:
        url = urlsplit(text)
    except ValueError:
        return False
    return url.scheme == "https" or (url.scheme == "http" and _loopback(url.hostname or ""))


@functools.lru_cache(maxsize=1024)
def server_name(identity: bytes) -> str:
    """Returns the name that asks a signer for the certificate of this identity."""
    return base64.b32encode(identity).decode().rstrip("=").lower() + ".quorate"


def _loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
