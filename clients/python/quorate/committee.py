"""Who holds a group's seats, the keys of its wallets, and the chain of eras that proves it.

internal/core/receipt/README.md gives the bytes.
"""

import functools
import hashlib
import io
import os
import tempfile
from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

_HEADER, _MAX_CHAIN = b"quorate eras 1\n", 40 << 10
_LINK_FORMAT, _NO_SEAT, _MAX_WALLETS = 2, 255, 16
_WALLET_BEGINS, _WALLETS_CLOSE = 1, 2
_FOR_SIGNERS = 32 + 8 + 32 + 8  # the state with which the era begins
_IDENTITY, _WALLET, _SIGNATURE, _NO_HEADS = 32, 33, 64, bytes(80)
_LATER = b"\xff"  # follows the fingerprint in the preimages of every committee but the founders'

_public_key = functools.lru_cache(maxsize=1024)(Ed25519PublicKey.from_public_bytes)


@functools.lru_cache(maxsize=1024)  # receipts of one round share their statements
def check_statement(key: bytes, treasury: str, statement: bytes) -> None:
    """Checks the signature that ends a statement, which begins with its member."""
    message = f"quorate block 2\n{treasury}\n".encode() + statement[1:-_SIGNATURE]
    try:
        _public_key(key).verify(statement[-_SIGNATURE:], message)
    except InvalidSignature:
        raise ValueError(f"the signature of member {statement[0]} is false") from None


class Reader(io.BytesIO):
    def take(self, size: int) -> bytes:
        data = self.read(size)
        if len(data) != size:
            raise ValueError("the proof is cut short")
        return data

    def number(self, size: int) -> int:
        return int.from_bytes(self.take(size))

    def items(self, size: int) -> list[bytes]:
        data = self.take(self.number(4) * size)
        return [data[i : i + size] for i in range(0, len(data), size)]


@dataclass(frozen=True)
class Link:
    """One change of keys, as a quorum of the members before has signed it."""

    era: int
    #: The seat that has a new identity. If it is None, the next three fields are empty.
    seat: int | None
    name: str
    identity: bytes
    url: str  # a hint, which may be empty
    #: The seats that have new cards, each with the wallet key on it.
    wallet_keys: tuple[tuple[int, bytes], ...]
    #: The wallet keys on all cards then make the next wallet.
    new_wallet: bool
    #: The wallets below this number close, unless it is 0.
    closes: int
    body: bytes
    signatures: tuple[bytes, ...]  # each after its member's seat

    @classmethod
    def read(cls, r: Reader, quorum: int) -> "Link":
        start = r.tell()
        if r.number(1) != _LINK_FORMAT:
            raise ValueError("the chain of eras has a format that this client doesn't know")
        era, _, seat = r.number(8), r.take(_FOR_SIGNERS), r.number(1)
        name = identity = url = b""
        keys = []
        if seat != _NO_SEAT:
            name, identity = r.take(r.number(1)), r.take(_IDENTITY)
            keys.append((seat, r.take(_WALLET)))
            _, url, _ = r.take(r.number(1)), r.take(r.number(1)), r.take(1)
        for _ in range(r.number(1)):
            keys.append((r.number(1), r.take(_WALLET)))
            r.take(1)  # the oldest wallet that it holds
        wallets, closes = r.number(1), 0
        if wallets == _WALLETS_CLOSE:
            closes, _ = r.number(1), r.take(8)  # and from where in the ledger
        body = r.getvalue()[start : r.tell()]
        signatures = tuple(r.take(1 + _SIGNATURE) for _ in range(quorum))
        newcomer = None if seat == _NO_SEAT else seat, name.decode(), identity, url.decode()
        return cls(era, *newcomer, tuple(keys), wallets == _WALLET_BEGINS, closes, body, signatures)


@dataclass(frozen=True, eq=False)
class Committee:
    """A group's members from one change to the next. It never changes."""

    treasury: str
    fingerprint: bytes
    quorum: int
    identities: tuple[bytes, ...]
    id: bytes = bytes(32)
    #: Both are None for the founders.
    link: Link | None = None
    previous: "Committee | None" = None
    #: The number of the present wallet. The founders' is 0.
    wallet: int = 0
    #: The wallets below this number are closed, so no payment to them is credited.
    open: int = 0

    @property
    def era(self) -> int:
        """The one with which it took its seats, which is 0 for the founders."""
        return self.link.era if self.link else 0

    @property
    def seating(self) -> bytes:
        """What names it in a statement's preimage, after the fingerprint."""
        return _LATER + self.era.to_bytes(8) + self.id if self.link else b""

    def at(self, era: int) -> "Committee":
        """Returns the committee that held the seats in an era, as far as this one knows."""
        found = self
        while found.previous and found.era > era:
            found = found.previous
        return found

    def name_in(self, seat: int) -> str | None:
        """Returns the name of a seat's holder, unless that is a founder."""
        if not (self.link and self.previous):
            return None
        return self.link.name if self.link.seat == seat else self.previous.name_in(seat)

    def wallet_keys(self, founders: Sequence[bytes], wallet: int) -> list[bytes]:
        """Returns the keys of one of its wallets by seat, from those of wallet 0."""
        if not 0 <= wallet <= self.wallet:
            raise ValueError(f"there is no wallet {wallet}: the chain leads to {self.wallet}")
        began = self
        while began.previous and began.previous.wallet >= wallet:
            began = began.previous
        return began._carded(founders)

    def _carded(self, founders: Sequence[bytes]) -> list[bytes]:
        """Returns the wallet key on each seat's card."""
        if not (self.link and self.previous):
            return list(founders)
        changed = dict(self.link.wallet_keys)
        return [changed.get(seat, key) for seat, key in enumerate(self.previous._carded(founders))]

    def chain(self) -> bytes:
        if not (self.link and self.previous):
            return _HEADER + self.fingerprint
        return self.previous.chain() + self.link.body + b"".join(self.link.signatures)

    def follow(self, chain: bytes) -> "Committee":
        """Checks a chain link by link, and returns its last committee. It never goes back: for a
        chain that ends here or before, it returns itself."""
        start = _HEADER + self.fingerprint
        if not chain.startswith(start) or len(chain) > _MAX_CHAIN:
            raise ValueError("it is no chain of eras of this charter; delete it if it is another's")
        r, last = Reader(chain[len(start) :]), self.at(0)
        while r.tell() < len(chain) - len(start):
            link = Link.read(r, self.quorum)
            known = self.at(link.era)
            same = known.previous is last and known.link and known.link.body == link.body
            last = known if same else last._next(link)
        if self.at(last.era) is last:
            return self
        if last.at(self.era) is not self:
            raise ValueError("the group's members have signed two different chains of eras")
        return last

    def follow_file(self, path: Path) -> "Committee":
        """Is `follow` for a file, which need not exist."""
        try:
            return self.follow(path.read_bytes())
        except FileNotFoundError:
            return self
        except ValueError as e:
            raise ValueError(f"{path}: {e}") from None

    def save(self, path: Path) -> None:
        """Replaces only an earlier chain of the same group."""
        if self.follow_file(path) is not self:
            return
        handle, temporary = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}")
        try:
            with open(handle, "wb") as file:
                file.write(self.chain())
                file.flush()
                os.fsync(handle)
            os.chmod(temporary, 0o644)
            os.replace(temporary, path)
        finally:
            Path(temporary).unlink(missing_ok=True)

    def _next(self, link: Link) -> "Committee":
        seats = [signed[0] for signed in link.signatures]
        if link.era <= self.era or seats != sorted(set(seats)):
            raise ValueError(f"the certificate of era {link.era} is out of order")
        if max(*seats, *(seat for seat, _ in link.wallet_keys), 0) >= len(self.identities):
            raise ValueError(f"the certificate of era {link.era} names no member")
        if self._has_had(link.identity):
            raise ValueError(f"the certificate of era {link.era} reuses an identity")
        named = b"quorate committee 1\n" + self.fingerprint + self.id + link.body
        id = hashlib.sha256(named).digest()
        for signed in link.signatures:
            statement = signed[:1] + id + _NO_HEADS + signed[1:]
            check_statement(self.identities[signed[0]], self.treasury, statement)
        if (wallet := self.wallet + link.new_wallet) == _MAX_WALLETS:
            raise ValueError(f"the certificate of era {link.era} begins one wallet too many")
        identities = tuple(
            link.identity if seat == link.seat else key for seat, key in enumerate(self.identities)
        )
        seated = replace(self, identities=identities, id=id, link=link, previous=self)
        return replace(seated, wallet=wallet, open=max(self.open, link.closes))

    def _has_had(self, identity: bytes) -> bool:
        return identity in self.identities or bool(
            self.previous and self.previous._has_had(identity)
        )


def seating_in(preimage: bytes) -> bytes:
    """Returns what a statement's preimage has for `Committee.seating`. It checks nothing."""
    seating = preimage[32 : 32 + 1 + 8 + 32]
    return seating if seating.startswith(_LATER) and len(seating) == 1 + 8 + 32 else b""


def era_in(preimage: bytes) -> int:
    return int.from_bytes(seating_in(preimage)[1:9])
