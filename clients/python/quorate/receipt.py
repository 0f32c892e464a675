"""Receipts: proof, in enough signers' signatures, of what one of them says.

docs/receipts.md gives the bytes.
"""

import base64
import functools
import hashlib
import struct
from binascii import b2a_base64
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Self

from .address import Scripts
from .charter import Charter, eras_file, load_group
from .committee import Committee, Reader, check_statement, era_in, seating_in
from .model import Result, Status

_UNBOUND, _BOUND = 1, 2  # formats
_ON_DEMAND = 0  # a height
_OUTCOMES, _CONFIRMATIONS = 0, 1
_HASH, _HEAD, _SIGNATURE = 32, 40, 64
_STATEMENT = 1 + _HASH + 2 * _HEAD + _SIGNATURE
_MAX_LINKS = 1 << 18  # in all that one receipt is split into; a liar can add any number

#: A tree's nodes, by level from the leaves up, and by index.
Levels = list[dict[int, bytes]]

_PATH, _LEAF = struct.Struct(">II"), struct.Struct(">BBQQI")
_NO_TEXT = bytes(4)

#: A leaf's kind, by its chain, the status that it shows, and whether it has a refusal.
_KINDS = {
    (_OUTCOMES, Status.RECEIVED, False): 0,
    (_OUTCOMES, Status.REFUSED, True): 0,
    (_CONFIRMATIONS, Status.CONFIRMED, False): 1,
    (_OUTCOMES, Status.PENDING, False): 2,
}


class UnboundReceipt(ValueError):
    """The members' keys signed a receipt, but nothing shows under which charter: it may be a
    trial's. Release 0.2.0 made only such receipts. `Client.status` gives a new one."""


class ConflictingReceipt(ValueError):
    """A result's error is a conflict, and its receipt holds. That proves the earlier request with
    the id. What was asked for is not paid."""


class RetiredReceipt(ValueError):
    """A receipt holds in its own era, but too few of its signers are still members to include an
    honest one. Retired identities may have made it since. `Client.status` gives a new one."""


def _number(n: int, size: int) -> bytes:
    if not 0 <= n < 256**size:
        raise ValueError("a number is out of range")
    return n.to_bytes(size)


def _counted(items: Sequence[bytes]) -> bytes:
    return _number(len(items), 4) + b"".join(items)


def _text(data: bytes) -> bytes:
    return _number(len(data), 4) + data


def _hash(*parts: bytes) -> bytes:
    return hashlib.sha256(b"".join(parts)).digest()


def _node(left: bytes, right: bytes) -> bytes:
    return hashlib.sha256(b"\x01" + left + right).digest()


def _head(previous: bytes, height: int, digest: bytes) -> bytes:
    """Returns a chain's head, as statements hold it."""
    return _number(height, 8) + _hash(previous, _number(height, 8), digest)


@dataclass(frozen=True)
class _Receipt:
    chain: int
    height: int
    previous: bytes
    context: bytes
    leaves: int
    indexes: list[int]
    siblings: list[bytes]
    links: list[bytes]
    statements: list[bytes]
    #: Of each statement's block. None in the unbound format.
    preimages: list[bytes] | None = None

    @classmethod
    @functools.lru_cache(maxsize=1)  # its path and its height are looked at next
    def decode(cls, text: str) -> Self:
        r = Reader(base64.b64decode(text, validate=True))
        version = r.number(1)
        if version not in (_UNBOUND, _BOUND):
            raise ValueError("the receipt's format is unknown")
        receipt = cls(
            chain=r.number(1),
            height=r.number(8),
            previous=r.take(_HASH),
            context=r.take(_HASH),
            leaves=r.number(4),
            indexes=[int.from_bytes(index) for index in r.items(4)],
            siblings=r.items(_HASH),
            links=r.items(_HASH),
            statements=r.items(_STATEMENT),
        )
        if version == _BOUND:
            receipt = replace(receipt, preimages=[r.take(r.number(4)) for _ in receipt.statements])
        if r.read(1):
            raise ValueError("the receipt has bytes left over")
        return receipt

    def rebuild(self, shown: Sequence[bytes]) -> Levels:
        """Returns the nodes that follow from the leaves of its facts, up to the root."""
        known = self.indexes
        if not known or known != sorted(set(known)) or known[-1] >= self.leaves:
            raise ValueError("the receipt's indexes are wrong")
        levels = [dict(zip(known, shown, strict=True))]
        unused, width = self.siblings[::-1], self.leaves
        while width > 1:
            nodes, parents = levels[-1], {}
            for index in list(nodes):
                if index ^ 1 >= width:
                    parents[index // 2] = nodes[index]
                elif index // 2 not in parents:
                    if index ^ 1 not in nodes:
                        nodes[index ^ 1] = unused.pop() if unused else _too_few()
                    parents[index // 2] = _node(nodes[index & ~1], nodes[index | 1])
            levels.append(parents)
            width = (width + 1) // 2
        if unused:
            raise ValueError("the receipt has siblings left over")
        return levels

    def _ends(self) -> tuple[bytes, bytes]:
        """Encodes what comes before the path, and after."""
        head = bytes([_BOUND, self.chain]) + _number(self.height, 8) + self.previous + self.context
        tail = _counted(self.links) + _counted(self.statements)
        return head, tail + b"".join(map(_text, self.preimages or ()))

    def milestone(self, root: bytes) -> str:
        """Encodes a receipt with no facts, and with the root as its only sibling."""
        head, tail = self._ends()
        return base64.b64encode(head + bytes(8) + _counted([root]) + tail).decode()

    def singles(self, levels: Levels) -> list[str]:
        """Encodes the receipt of each of its facts alone."""
        paths = {0: b""}  # each node's siblings, from itself up
        for nodes in levels[-2::-1]:
            paths = {i: nodes.get(i ^ 1, b"") + paths[i // 2] for i in nodes}
        head, tail = self._ends()
        head += _number(self.leaves, 4) + _number(1, 4)
        # Base64 goes by threes, so the long tail is encoded once for each way that it can fall.
        tails = [base64.b64encode(tail[i:]).decode() for i in range(3)]
        ends, singles = [tail[:i] for i in range(3)], []
        for index in self.indexes:
            path = paths[index]
            short = -(len(head) + _PATH.size + len(path)) % 3
            own = b"".join((head, _PATH.pack(index, len(path) // _HASH), path, ends[short]))
            singles.append(b2a_base64(own, newline=False).decode() + tails[short])
        return singles


def height_of(text: str) -> int:
    """Returns the height of a receipt's link."""
    return _Receipt.decode(text).height


def _too_few() -> bytes:
    raise ValueError("the receipt has too few siblings")


class Verifier:
    """Checks one group's receipts. It needs no key and no network."""

    def __init__(
        self,
        treasury: str,
        identities: Sequence[bytes],
        threshold: int,
        charter: Charter | None = None,
    ) -> None:
        """`identities` are the founders' identity keys, in the order of the charter's file. Without
        `charter`, every receipt is unbound. If members have changed, call `follow`."""
        self.treasury, self.charter = treasury, charter
        self._scripts = Scripts(treasury)
        n = len(identities)
        self.quorum = max(threshold, (n + 3) // 2)
        #: The fewest signers that include an honest one.
        self.vouchers = min(2 * self.quorum - n, threshold)
        self._latest: tuple[_Receipt, bytes] | None = None
        fingerprint = charter.fingerprint if charter else b""
        #: The latest members that it knows of.
        self.committee = Committee(treasury, fingerprint, self.quorum, tuple(identities))

    @property
    def identities(self) -> list[bytes]:
        """Those of the latest members that it knows of."""
        return list(self.committee.identities)

    def follow(self, chain: bytes) -> None:
        """Takes the content of a file `charter.eras`, or raises ValueError. It never goes back."""
        self.enter(self.committee.follow(chain))

    def enter(self, committee: Committee) -> None:
        if committee is not self.committee:  # signers ignore another committee's milestone
            self.committee, self._latest = committee, None

    @property
    def milestone(self) -> str:
        """The latest proof of an epoch that it has checked, or "". Signers halt on it if
        they have gone back in time."""
        return _Receipt.milestone(*self._latest) if self._latest else ""

    @classmethod
    def from_directory(cls, path: str | Path, treasury: str, name: str | None = None) -> Self:
        """Takes the same arguments as `Client.from_directory`, but for the key."""
        signers, threshold, charter = load_group(path, name)
        verifier = cls(treasury, [s.identity for s in signers], threshold, charter)
        verifier.enter(verifier.committee.follow_file(eras_file(path, name)))
        return verifier

    def check(self, result: Result) -> None:
        """Raises ValueError unless the result's receipt proves its treasury, requester, id, number,
        address, amount and status, with its txid and vout or its reason for refusal. A conflict
        raises `ConflictingReceipt`. It is checked with the keys of its own era, and raises
        `RetiredReceipt` if too many of those have been replaced."""
        if not result.receipt:
            raise ValueError("the result has no receipt")
        if result.error and result.error.code not in ("conflict", result.refusal or "too_late"):
            raise ValueError("the result's error is not its refusal")
        receipt, latest = _Receipt.decode(result.receipt), self.committee
        if (era := era_in((receipt.preimages or [b""])[0])) > latest.era:
            raise ValueError(
                f"the receipt is from after a change of members, in era {era}: put the group's "
                "charter.eras beside the charter, or give its content to Verifier.follow"
            )
        own = latest.at(era)
        self._check_facts(receipt, [result], own)
        signed = {own.identities[statement[0]] for statement in receipt.statements}
        if len(signed.intersection(latest.identities)) < self.vouchers:
            raise RetiredReceipt("too few of the receipt's signers are still members")
        if result.error and result.error.code == "conflict":
            raise ConflictingReceipt("the receipt is of an earlier request with that id")

    def split(self, text: str, results: Sequence[Result]) -> list[str]:
        """Checks the present members' receipt of several results, and returns one for each."""
        receipt = _Receipt.decode(text)
        return receipt.singles(self._check_facts(receipt, results, self.committee))

    def _check_facts(
        self, receipt: _Receipt, results: Sequence[Result], committee: Committee
    ) -> Levels:
        if len(receipt.links) * len(results) > _MAX_LINKS:
            raise ValueError("the receipt has too many links to keep")
        levels = receipt.rebuild([self._leaf(receipt.chain, r) for r in results])
        self._check_root(receipt, levels[-1][0], committee)
        return levels

    def learn(self, milestone: str) -> None:
        """Takes a signer's milestone, if that holds and is later than its own."""
        with suppress(ValueError):
            receipt = _Receipt.decode(milestone)
            [root] = receipt.siblings
            if any(root) and self._is_later(receipt):  # an epoch with no tree is no milestone
                self._check_root(receipt, root, self.committee)

    def _is_later(self, receipt: _Receipt) -> bool:
        latest = self._latest[0].height if self._latest else _ON_DEMAND
        return receipt.chain == _OUTCOMES and receipt.height > latest

    def _check_root(self, receipt: _Receipt, root: bytes, committee: Committee) -> None:
        if any(seating_in(p) != committee.seating for p in receipt.preimages or [b""]):
            raise ValueError("the receipt's signers are not all of the one era that it needs")
        self._check_certificate(receipt, root, committee)
        self._check_charter(receipt)
        if committee is self.committee and self._is_later(receipt):
            self._latest = receipt, root

    def orders(self, text: str, signature: bytes, path: str) -> bool:
        """Whether `path` shows that the epoch of a receipt, which has passed `split`, ordered the
        batch with that signature."""
        try:
            r = Reader(base64.b64decode(path, validate=True))
            batch = replace(_Receipt.decode(text), indexes=[r.number(4)], siblings=r.items(_HASH))
            root = batch.rebuild([_hash(b"\x02", signature)])[-1][0]
            self._check_certificate(batch, root, self.committee)
        except ValueError:
            return False
        return True

    def _leaf(self, chain: int, r: Result) -> bytes:
        kind = _KINDS.get((chain, r.status, bool(r.refusal)))
        if kind is None or (chain == _OUTCOMES and (r.txid or r.vout)):
            raise ValueError(f"this receipt can't show that a request is {r.status.name}")
        if chain == _OUTCOMES:
            last = _text(r.refusal.encode()) if r.refusal else _NO_TEXT
        elif (txid := bytes.fromhex(r.txid)).hex() == r.txid:
            last = txid[::-1] + _number(r.vout, 4)
        else:
            raise ValueError("the txid is not in plain lower-case hex")
        if "/" in r.requester:  # it would pass for a request of the treasury before the slash
            raise ValueError("no requester's name has a slash")
        qualified = f"{r.treasury}/{r.requester}" if r.treasury else r.requester
        name, id = qualified.encode(), r.id.encode()
        script = b"" if r.refusal and r.barred else self._scripts[r.address]
        try:
            head = _LEAF.pack(0, kind, r.number, r.amount, len(name))
        except struct.error:
            raise ValueError("a number is out of range") from None
        parts = head, name, len(id).to_bytes(4), id, len(script).to_bytes(4), script, last
        return hashlib.sha256(b"".join(parts)).digest()

    def _check_charter(self, receipt: _Receipt) -> None:
        if receipt.preimages is None:
            raise UnboundReceipt("the receipt's format doesn't say under which charter it was made")
        if not self.charter:
            raise UnboundReceipt("the verifier was given no charter")
        for statement, preimage in zip(receipt.statements, receipt.preimages, strict=True):
            if _hash(preimage) != statement[1 : 1 + _HASH]:
                raise ValueError(f"member {statement[0]} signed another block")
            if preimage[:_HASH] != self.charter.fingerprint:
                raise ValueError(f"member {statement[0]} signed it under another charter")

    def _check_certificate(self, receipt: _Receipt, root: bytes, committee: Committee) -> None:
        members = {statement[0] for statement in receipt.statements}
        ordered = receipt.height == _ON_DEMAND and receipt.preimages is not None
        needed = self.quorum if receipt.chain == _CONFIRMATIONS and not ordered else self.vouchers
        if not needed <= len(members) == len(receipt.statements):
            raise ValueError(f"the receipt needs one signature each from {needed} members")
        if max(members) >= len(committee.identities):
            raise ValueError("the receipt is signed by no member")
        heads = [_head(receipt.previous, receipt.height, _node(root, receipt.context))]
        for digest in receipt.links:
            heads.append(_head(heads[-1][8:], receipt.height + len(heads), digest))
        start = 1 + _HASH + receipt.chain * _HEAD
        for statement in receipt.statements:
            if statement[start : start + _HEAD] not in heads:
                raise ValueError(f"member {statement[0]} signed something else")
            check_statement(committee.identities[statement[0]], self.treasury, statement)
