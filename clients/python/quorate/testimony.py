"""Reading one signer's results, and checking their receipts."""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from typing import Any, Self

from .address import spell
from .model import Ref, Rejected, Result, Status, Withdrawal, take
from .receipt import Verifier

_MISFIT = "the answer doesn't fit the question"
_UNREAD = ("unknown_requester", "not_found")  # for one id of a look-up in several treasuries


def conflicts(r: Result, w: Withdrawal) -> bool:
    """Whether r is about another request under the withdrawal's id."""
    to = spell(w.address) if isinstance(w.address, str) else None
    return r.status != Status.UNKNOWN and (r.address, r.amount) != (to, w.amount) and not r.barred


@dataclass
class Testimony:
    """One signer's results. Those with a `receipt` are true of the requester that they name."""

    results: list[Result]
    #: A receipt was false, missing or unbound. The results still stand as one signer's word.
    faulty: bool = False
    #: The requests whose receipt's epoch ordered the batch that this answers.
    fresh: set[Ref] = field(default_factory=set)

    @classmethod
    def of_submission(
        cls,
        v: Any,
        asked: Sequence[Withdrawal],
        signature: bytes,
        verifier: Verifier,
        new: bool = True,
    ) -> Self:
        """A signer owes a receipt for each item that makes a `new` request."""
        t = cls._read(v, len(asked), verifier, signature)
        spans = any(w.treasury for w in asked)
        for sent, r, w in zip(v["results"], t.results, asked, strict=True):
            if r.status != Status.UNKNOWN:
                fits = r.id == w.id
                t.faulty |= new and not (r.receipt or sent.get("retry") or conflicts(r, w))
            elif not spans and r.error and r.error.code in ("key_not_listed", "unknown_requester"):
                # It is about the whole batch, which can be paid once the key is listed.
                raise Rejected(replace(r.error, code="key_not_listed", final=False))
            else:
                fits = r.id in (w.id, "") and r.error is not None
            if not fits or r.treasury != w.treasury:
                raise ValueError(_MISFIT)
        return t

    @classmethod
    def of_status(cls, v: Any, refs: Sequence[Ref], verifier: Verifier) -> Self:
        t = cls._read(v, len(refs), verifier)
        spans = len({treasury for treasury, _ in refs}) > 1
        for r, asked in zip(t.results, refs, strict=True):
            unread = spans and not r.status and r.error is not None and r.error.code in _UNREAD
            if r.ref != asked or (r.status == Status.REFUSED or r.ambiguous or unread) != bool(
                r.error
            ):
                raise ValueError(_MISFIT)
            t.faulty |= r.status.final and not r.receipt
        return t

    @classmethod
    def _read(cls, v: Any, count: int, verifier: Verifier, signature: bytes = b"") -> Self:
        sent = take(v, "results", list)
        if len(sent) != count:
            raise ValueError(_MISFIT)
        t = cls([Result.from_signer(r, itemized="receipts" not in v) for r in sent])
        try:
            t._prove(take(v, "receipts", list, []), verifier, signature)
        except ValueError:
            t.faulty = True
        return t

    def _prove(self, receipts: list[Any], verifier: Verifier, signature: bytes) -> None:
        unproved = dict(enumerate(self.results))
        proofs: dict[Ref, tuple[Result, str, bool]] = {}
        for sent in receipts:
            indexes = take(sent, "results", list)
            covered = [unproved.pop(i) for i in indexes if type(i) is int and i in unproved]
            singles = verifier.split(take(sent, "receipt", str), covered)
            path = take(sent, "batch", str, "")
            fresh = bool(path) and verifier.orders(sent["receipt"], signature, path)
            for r, receipt in zip(covered, singles, strict=True):
                proofs[r.ref] = r, receipt, fresh
        for r, receipt, fresh in proofs.values():
            # Nobody else has seen r yet, and a copy would cost as much as reading it did.
            object.__setattr__(r, "receipt", receipt)
            object.__setattr__(r, "waiting", "")
            if fresh:
                self.fresh.add(r.ref)
        for i, r in enumerate(self.results):
            # A request that is in the batch twice is in a receipt once.
            if not r.receipt and r.status and r.ref in proofs:
                self.results[i] = proofs[r.ref][0]
