"""Deposit addresses: wsh(multi(m,MARKER/TREASURY/INDEX,keys...)), by BIP 32."""

import functools
import hmac
import threading
from collections.abc import Sequence
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric import ec

from .address import p2wsh_address
from .charter import Charter, charter_of, load_file
from .committee import Committee
from .receipt import Verifier

_MAX_TREASURY, _MAX_INDEX, _MAX_KEYS = (1 << 20) - 1, 100_000_000, 20
_PREFIXES = {"mainnet": "bc", "testnet": "tb", "signet": "tb", "regtest": "bcrt"}
_CURVE, _PRIME = ec.SECP256K1(), 2**256 - 2**32 - 977
# BIP 341's point H, whose secret nobody knows.
_MARKER = bytes.fromhex("0250929b74c1a04954b78b4b6035e97a5e078a5a0f28ec96d547bfee9ace803ac0")


class Wallet:
    """Derives the addresses of one of a group's wallets."""

    def __init__(
        self, prefix: str, threshold: int, charter: Charter, keys: Sequence[bytes]
    ) -> None:
        self._prefix, self._threshold, self._keys = prefix, threshold, sorted(keys)
        self._chain_code = sha256(b"quorate marker 1" + charter.fingerprint).digest()

    @classmethod
    def of(cls, committee: Committee, threshold: int, charter: Charter, number: int) -> "Wallet":
        prefix = committee.treasury.rpartition("1")[0]
        founders = cls(prefix, threshold, charter, charter.wallet_keys)
        if founders.address(0, 0) != committee.treasury:
            raise ValueError("addresses need the charter's own wallet keys: use from_directory")
        return cls(prefix, threshold, charter, committee.wallet_keys(charter.wallet_keys, number))

    def address(self, treasury: int, index: int) -> str:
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


class Addresses:
    """Derives a group's addresses from its charter and the chain of eras beside that, and asks no
    signer. It notices when the chain's file changes, which a `Client` from the same directory
    keeps up to date. A program that can reach the group should use `Client.deposit_addresses`.

    `fingerprint` is what `quorate charter show` prints. Every value in the file goes into the
    addresses, so without that check an edited file would give ones that the group never watches.
    """

    def __init__(self, charter: str | Path, fingerprint: str) -> None:
        c = load_file(Path(charter))
        self._charter, self._threshold = charter_of(c), int(c["threshold"])
        if (found := self._charter.fingerprint) != bytes.fromhex(fingerprint):
            raise ValueError(f"{charter}: this client finds another fingerprint, {found.hex()}")
        keys = self._charter.wallet_keys
        group = Wallet(_PREFIXES[c["network"]], self._threshold, self._charter, keys).address(0, 0)
        identities = [bytes.fromhex(m["identity"]) for m in c["member"]]
        self._committee = Verifier(group, identities, self._threshold, self._charter).committee
        self._file = Path(charter).absolute().with_suffix(".eras")
        self._stamp: tuple[int, ...] = ()
        self._wallets: dict[int, Wallet] = {}
        self._lock = threading.Lock()
        self._follow()

    def address(self, index: int, *, wallet: int, treasury: int = 0) -> str:
        """Returns one of a treasury's deposit addresses, which count from 1, or for 0 its home.

        `wallet` is the number that `quorate members show` calls the present one, or an old one.
        The founders' is 0. It has no default, since the file may have missed that wallet's closing.
        """
        committee = self._follow()
        if 0 <= wallet < committee.open:
            raise ValueError(f"wallet {wallet} is closed, so a payment to it is not credited")
        if wallet not in self._wallets:
            self._wallets[wallet] = Wallet.of(committee, self._threshold, self._charter, wallet)
        return self._wallets[wallet].address(treasury, index)

    def _follow(self) -> Committee:
        with self._lock, suppress(FileNotFoundError):
            file = self._file.stat()
            if (stamp := (file.st_ino, file.st_size, file.st_mtime_ns)) != self._stamp:
                self._committee = self._committee.follow_file(self._file)
                self._stamp = stamp
        return self._committee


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
