"""Reading one signer's results, and checking their receipts."""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from typing import Any, Self

from .address import spell
from .model import Rejected, Result, Status, Withdrawal, take
from .receipt import Verifier

_MISFIT = "the answer doesn't fit the question"


def conflicts(r: Result, w: Withdrawal) -> bool:
    """Whether r is about another request under the withdrawal's id."""
    return r.status != Status.UNKNOWN and (r.address, r.amount) != (spell(w.address), w.amount)


@dataclass
class Testimony:
    """One signer's results. Those with a `receipt` are true of the requester that they name."""

    results: list[Result]
    #: A receipt was false, missing or unbound. The results still stand as one signer's word.
    faulty: bool = False
    #: The receipts whose epoch ordered the batch that this answers.
    fresh: set[str] = field(default_factory=set)

    @classmethod
    def of_submission(
        cls, v: Any, asked: Sequence[Withdrawal], signature: bytes, verifier: Verifier
    ) -> Self:
        t = cls._read(v, len(asked), verifier, signature)
        for sent, r, w in zip(v["results"], t.results, asked, strict=True):
            if r.status != Status.UNKNOWN:
                fits = r.id == w.id
                t.faulty |= not (r.receipt or sent.get("retry") or conflicts(r, w))
            elif r.error and r.error.code in ("key_not_listed", "unknown_requester"):
                # It is about the whole batch, which can be paid once the key is listed.
                raise Rejected(replace(r.error, code="key_not_listed", final=False))
            else:
                fits = r.id in (w.id, "") and r.error is not None
            if not fits:
                raise ValueError(_MISFIT)
        return t

    @classmethod
    def of_status(cls, v: Any, ids: Sequence[str], verifier: Verifier) -> Self:
        t = cls._read(v, len(ids), verifier)
        for r, asked in zip(t.results, ids, strict=True):
            if r.id != asked or (r.status == Status.REFUSED) != (r.error is not None):
                raise ValueError(_MISFIT)
            t.faulty |= r.status.final and not r.receipt
        return t

    @classmethod
    def _read(cls, v: Any, count: int, verifier: Verifier, signature: bytes = b"") -> Self:
        sent = take(v, "results", list)
        if len(sent) != count:
            raise ValueError(_MISFIT)
        t = cls([Result.from_signer(r) for r in sent])
        try:
            t._prove(take(v, "receipts", list, []), verifier, signature)
        except ValueError:
            t.faulty = True
        return t

    def _prove(self, receipts: list[Any], verifier: Verifier, signature: bytes) -> None:
        unproved, proved = dict(enumerate(self.results)), {}
        for sent in receipts:
            indexes = take(sent, "results", list)
            covered = [unproved.pop(i) for i in indexes if type(i) is int and i in unproved]
            singles = verifier.split(take(sent, "receipt", str), covered)
            path = take(sent, "batch", str, "")
            if path and verifier.orders(sent["receipt"], signature, path):
                self.fresh.update(singles)
            for r, receipt in zip(covered, singles, strict=True):
                proved[r.id] = replace(r, waiting="", receipt=receipt)
        # A request that is in the batch twice is in a receipt once.
        self.results = [proved.get(r.id, r) if r.status else r for r in self.results]
