"""Deciding what to believe when there is no receipt."""

from collections.abc import Collection
from dataclasses import replace

from .model import Error, Result, Status

#: The refusals that can follow a status.
_LATE_REFUSALS = {
    (Status.PENDING, "expired"),
    (Status.PENDING, "cancelled"),
    (Status.RECEIVED, "cancelled"),
}


def believed_error(said: Collection[Error], vouchers: int) -> Error | None:
    """Returns an error that enough signers gave, with only such words as they all gave."""
    errors = [replace(e, retry_after_ms=0) for e in said]
    for e in errors:
        if errors.count(e) >= vouchers:
            return e
    for e in errors:
        if sum(_reason(other) == _reason(e) for other in errors) >= vouchers:
            message = "signers agree on the code, and explain it differently"
            return Error(e.code, message, final=e.final)
    return None


def believed_result(said: Collection[Result], vouchers: int) -> Result | None:
    """Returns a result that an honest signer could have given, from each signer's latest word.

    That takes vouchers who say that the request has come at least so far. Unless the status is
    final, as many must say that it has come no further, or liars could show an old one.
    """
    for r in sorted(said, key=lambda r: r.status.stage, reverse=True):
        support = [other for other in said if _supports(other, r)]
        latest = (
            r.status.final
            or sum(other.status.stage <= r.status.stage for other in said) >= vouchers
        )
        if len(support) < vouchers or not latest:
            continue
        if r.status == Status.UNKNOWN:
            return replace(r, error=believed_error([s.error for s in support if s.error], vouchers))
        unvouched = {
            name: getattr(Result, name)
            for name, value in r.figures.items()
            if sum(getattr(other, name) == value for other in support) < vouchers
        }
        reasons = [other.waiting for other in support if other.status == r.status]
        waiting = next((text for text in reasons if reasons.count(text) >= vouchers), "")
        receipts = (s.receipt for s in support if s.status == r.status and s.receipt)
        return replace(r, waiting=waiting, receipt=next(receipts, ""), **unvouched)
    return None


def itemized_result(said: Collection[Result], vouchers: int, panel: int) -> Result | None:
    """Is `believed_result`, with every figure that enough signers gave. While they differ it waits
    for a `panel` of signers, and for enough that lack the rest, or one liar could blank a fee."""
    if not (truth := believed_result(said, vouchers)):
        return None
    if any(r.undated for r in said):  # one will do, since it only has the caller ask again
        truth = replace(truth, undated=True)
    told = [r.figures for r in said if r.status == truth.status]
    for figures in told:
        if told.count(figures) >= vouchers:
            return truth if figures == truth.figures else replace(truth, **figures)
    given = {
        name: value
        for figures in told
        for name, value in figures.items()
        if sum(other.get(name) == value for other in told) >= vouchers
    }
    truth = replace(truth, **given)
    alike = sum(r.figures.keys() <= truth.figures.keys() for r in said if _supports(r, truth))
    return truth if len(said) >= panel and alike >= vouchers else None


def contradicts(r: Result, truth: Result) -> bool:
    """Whether r can't be an earlier or a later state of a recorded request."""
    if Status.UNKNOWN in (r.status, truth.status):
        return truth.status != Status.UNKNOWN and r.error is not None and not r.ambiguous
    return not _supports(r, truth) and not _supports(truth, r)


def _supports(r: Result, other: Result) -> bool:
    """Whether r's signer would agree that the request has come as far as other says."""
    if other.status == Status.UNKNOWN:
        return (r.status, r.id, _reason(r.error)) == (other.status, other.id, _reason(other.error))
    if (other.status, r.refusal) in _LATE_REFUSALS:
        r = replace(r, refusal="")
    same_output = other.status <= Status.RECEIVED or (r.txid, r.vout) == (other.txid, other.vout)
    return r.status.stage >= other.status.stage and same_output and _content(r) == _content(other)


def _content(r: Result) -> tuple[object, ...]:
    return r.ref, r.requester, r.number, r.address, r.amount, r.refusal


def _reason(e: Error | None) -> tuple[str, bool] | None:
    return (e.code, e.final) if e else None
