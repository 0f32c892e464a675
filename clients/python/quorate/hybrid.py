"""Key files that age has locked for a post-quantum identity, which pyrage doesn't know."""

import base64
import hashlib
import hmac
import re
from collections.abc import Sequence
from contextlib import suppress
from itertools import product

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hashes, hpke
from cryptography.hazmat.primitives.asymmetric.mlkem import MLKEM768PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

_SUITE = hpke.Suite(hpke.KEM.MLKEM768_X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.CHACHA20_POLY1305)
_LABEL = b"age-encryption.org/mlkem768x25519"
_FILE = re.compile(rb"(age-encryption\.org/v1\n.*?\n---) (\S{43})\n(.{16})(.*)", re.DOTALL)
_STANZA = re.compile(rb"^-> mlkem768x25519 (\S+)\n(\S+)$", re.MULTILINE)
_ONLY_CHUNK = bytes(11) + b"\1"  # its nonce; a key is far shorter than a chunk's 64 KiB


def decrypt(data: bytes, seeds: Sequence[bytes]) -> bytes | None:
    """Returns None if the file is damaged, or is for none of the identities with these seeds."""
    if not (parts := _FILE.fullmatch(data)):
        return None
    header, mac, nonce, chunk = parts.groups()
    for (share, wrapped), seed in product(_STANZA.findall(header), seeds):
        with suppress(InvalidTag, ValueError):
            key = _SUITE.decrypt(_decoded(share) + _decoded(wrapped), _identity(seed), _LABEL)
            own_mac = hmac.digest(_derived(key, b"", b"header"), header, "sha256")
            if hmac.compare_digest(own_mac, _decoded(mac)):
                cipher = ChaCha20Poly1305(_derived(key, nonce, b"payload"))
                return cipher.decrypt(_ONLY_CHUNK, chunk, None)
    return None


def _identity(seed: bytes) -> hpke.MLKEM768X25519PrivateKey:
    both = hashlib.shake_256(seed).digest(96)
    return hpke.MLKEM768X25519PrivateKey(
        MLKEM768PrivateKey.from_seed_bytes(both[:64]),
        X25519PrivateKey.from_private_bytes(both[64:]),
    )


def _derived(key: bytes, salt: bytes, purpose: bytes) -> bytes:
    return HKDF(hashes.SHA256(), 32, salt, purpose).derive(key)


def _decoded(text: bytes) -> bytes:
    return base64.b64decode(text + b"=" * (-len(text) % 4), validate=True)
