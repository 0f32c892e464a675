"""Connections that carry a call only to the holder of a signer's identity key."""

import functools
import ssl
from typing import Any

import aiohttp
from aiohttp.connector import Connection
from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from .signer import server_name

#: The server name of a call that takes any key. Only the chain of eras is fetched so.
ANY_KEY = "any.quorate"


class WrongKey(ssl.SSLError, aiohttp.ClientError):  # aiohttp would wrap any other OSError
    """The server doesn't hold the member's identity key. It may be the member's successor."""


class PinnedConnector(aiohttp.TCPConnector):
    """A call names the key that it expects by its `server_hostname`.

    The key is compared here for every call, and not by a hook in the handshake: other packages
    replace the standard TLS library, and call no such hook. A key that can't be read is refused.
    """

    def __init__(self, **options: Any) -> None:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = False
        context.verify_mode = ssl.CERT_NONE  # the server must still hold its certificate's key
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        super().__init__(ssl=context, **options)

    async def connect(self, req: aiohttp.ClientRequest, *args: Any, **kwargs: Any) -> Connection:
        connection = await super().connect(req, *args, **kwargs)
        if req.is_ssl() and req.server_hostname != ANY_KEY:
            tls = connection.transport and connection.transport.get_extra_info("ssl_object")
            name = _name_of(tls.getpeercert(True) or b"") if tls else None
            if not name or name != req.server_hostname:
                connection.close()
                raise WrongKey(1, "the server has another identity key than the member's")
        return connection


@functools.lru_cache(maxsize=1024)
def _name_of(certificate: bytes) -> str | None:
    try:
        key = x509.load_der_x509_certificate(certificate).public_key()
    except (ValueError, UnsupportedAlgorithm, x509.InvalidVersion):
        return None
    return server_name(key.public_bytes_raw()) if isinstance(key, Ed25519PublicKey) else None
