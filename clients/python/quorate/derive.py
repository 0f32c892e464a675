"""Deposit addresses: wsh(multi(m,MARKER/TREASURY/INDEX,keys...)), by BIP 32."""

import functools
import hmac
from hashlib import sha256
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric import ec

from .address import p2wsh_address
from .charter import load_file
from .fingerprint import fingerprint_of

_MAX_TREASURY, _MAX_INDEX, _MAX_KEYS = (1 << 20) - 1, 100_000_000, 20
_PREFIXES = {"mainnet": "bc", "testnet": "tb", "signet": "tb", "regtest": "bcrt"}
_CURVE, _PRIME = ec.SECP256K1(), 2**256 - 2**32 - 977
# BIP 341's point H, whose secret nobody knows.
_MARKER = bytes.fromhex("0250929b74c1a04954b78b4b6035e97a5e078a5a0f28ec96d547bfee9ace803ac0")


class Addresses:
    """Derives a group's addresses from its charter alone, so that no signer can substitute one.

    `fingerprint` is what `quorate charter show` prints. Every value in the file goes into the
    addresses, so without that check an edited file would give ones that the group never watches.
    """

    def __init__(self, charter: str | Path, fingerprint: str) -> None:
        c = load_file(Path(charter))
        if (found := fingerprint_of(c)) != bytes.fromhex(fingerprint):
            raise ValueError(f"{charter}: this client finds another fingerprint, {found.hex()}")
        self._chain_code = sha256(b"quorate marker 1" + found).digest()
        self._keys = sorted(bytes.fromhex(m["wallet"]) for m in c["member"])
        self._prefix, self._threshold = _PREFIXES[c["network"]], int(c["threshold"])

    def address(self, index: int, *, treasury: int = 0) -> str:
        """Returns one of a treasury's deposit addresses, which count from 1, or for 0 its home."""
        if not 0 <= index <= _MAX_INDEX or not 0 <= treasury <= _MAX_TREASURY:
            raise ValueError(f"an index is 0 to {_MAX_INDEX}, and a treasury 0 to {_MAX_TREASURY}")
        keys = self._keys
        if index or treasury:
            marker, _ = _child(*_child(_MARKER, self._chain_code, treasury), index)
            keys = [marker, *keys]
        if len(keys) > _MAX_KEYS:
            raise ValueError(f"a group of {_MAX_KEYS} members has only one address")
        pushes = b"".join(bytes([len(key)]) + key for key in keys)
        script = _number(self._threshold) + pushes + _number(len(keys)) + b"\xae"
        return p2wsh_address(self._prefix, sha256(script).digest())


def _number(n: int) -> bytes:
    return bytes([0x50 + n] if n <= 16 else [1, n])


@functools.lru_cache
def _child(key: bytes, chain_code: bytes, index: int) -> tuple[bytes, bytes]:
    """Returns a child's key and chain code. The library multiplies points, but can't add them."""
    digest = hmac.digest(chain_code, key + index.to_bytes(4), "sha512")
    p = ec.EllipticCurvePublicKey.from_encoded_point(_CURVE, key).public_numbers()
    q = ec.derive_private_key(int.from_bytes(digest[:32]), _CURVE).public_key().public_numbers()
    slope = (q.y - p.y) * pow(q.x - p.x, -1, _PRIME)
    x = (slope * slope - p.x - q.x) % _PRIME
    y = (slope * (p.x - x) - p.y) % _PRIME
    return bytes([2 + y % 2]) + x.to_bytes(32), digest[32:]
