"""Cancelling, reviewing and speeding up single requests."""

import asyncio
import re
from collections.abc import Sequence
from dataclasses import replace

from .judge import Judge, settled
from .model import Error, Ref, Rejected, Result, Status, Withdrawal
from .testimony import conflicts

_LOOK_UPS = 16  # at once
_ID = re.compile("[ -~]{1,128}")  # any other is no request's, and would fail a whole look-up
_MAX_REASON = 256
_REASON = re.compile(
    r"[^\x00-\x1f\x7f-\x9f\u061c\u200e\u200f\u2028-\u202e\u2066-\u2069\ud800-\udfff\ufffd]+"
)
_REVIEW_OVER = Error(
    "too_late", "the request is not pending, so can't be rejected", "id", final=True
)
_MINED = Error("too_late", "its transaction is in a block already", "id", final=True)
_UNSIGNED = Error(
    "not_found", "that requester has no request with this id, so nothing was signed", final=True
)
_INVALID = Error("invalid_id", "an id is 1 to 128 printable ASCII characters", "id", final=True)
_NO_TREASURY = Error("unknown_treasury", "the group has no such treasury", "treasury", final=False)
_OWN = Error("forbidden", "a requester can't approve or reject its own request", final=True)
#: These depend on the group's state, so they are not final for an approval that has been signed.
_UNCOUNTED = {"not_found": "unknown_request", "forbidden": "key_not_listed"}
_MAY_COUNT = "the item was not counted, but is signed, so it may still count later"


async def cancel(judge: Judge, treasury: int, ids: Sequence[str], deadline: float) -> list[Result]:
    items = [{"id": id, "cancel": True, "treasury": treasury} for id in ids]
    results = await judge.decide([Withdrawal(id, "", 0, treasury) for id in ids], items, deadline)
    late, in_time = Error.of_refusal("too_late"), (Status.UNKNOWN, Status.REFUSED)
    return settled([r if r.status in in_time else replace(r, error=late) for r in results])


async def bump(judge: Judge, treasury: int, id: str, fee_rate: int, deadline: float) -> Result:
    item = {"id": id, "bump": fee_rate, "treasury": treasury}
    (r,) = await judge.decide([Withdrawal(id, "", 0, treasury)], [item], deadline)
    if r.status == Status.CONFIRMED:
        return replace(r, error=_MINED)
    return r if r.error and r.error.code == "not_bumped" else settled([r])[0]


async def approve(
    judge: Judge, requester: str, asked: Sequence[Withdrawal], deadline: float
) -> list[Result]:
    return settled(await _review(judge, requester, asked, {"approve": requester}, deadline))


async def reject(
    judge: Judge, requester: str, asked: Sequence[Withdrawal], reason: str, deadline: float
) -> list[Result]:
    verdict = {"reject": requester, "reason": reason}
    results = await _review(judge, requester, asked, verdict, deadline)
    for treasury in {r.treasury for r in results if r.refusal}:
        refused = {i: r for i, r in enumerate(results) if r.refusal and r.treasury == treasury}
        itemized = await judge.itemized(list(refused.values()), requester)
        for i, r in zip(refused, itemized, strict=True):
            results[i] = r
    admitted = Status.RECEIVED, Status.COMMITTED, Status.SUBMITTED, Status.CONFIRMED
    return settled(
        [replace(r, error=r.error or _REVIEW_OVER) if r.status in admitted else r for r in results]
    )


def check_reason(reason: str) -> str:
    if not _REASON.fullmatch(reason) or not reason.strip(" ") or len(reason.encode()) > _MAX_REASON:
        raise ValueError(f"a reason is one line of text, of 1 to {_MAX_REASON} bytes in UTF-8")
    return reason


async def _review(
    judge: Judge,
    requester: str,
    asked: Sequence[Withdrawal],
    verdict: dict[str, str],
    deadline: float,
) -> list[Result]:
    """A signed verdict can't be taken back, so it signs none for a request that has not come."""
    absent = await _absent(judge, requester, asked)
    own = await judge.named(requester, {w.treasury for w in asked})
    signed = [w for w in asked if (w.treasury, w.id) not in absent and w.treasury not in own]
    items = [vars(w) | verdict for w in signed]
    answers = iter(await judge.decide(signed, items, deadline, requester) if signed else ())

    def result(w: Withdrawal) -> Result:
        if w.treasury in own:
            return Result(w.id, Status.UNKNOWN, treasury=w.treasury, error=_OWN)
        if (w.treasury, w.id) in absent:
            return Result(w.id, Status.UNKNOWN, treasury=w.treasury, error=absent[w.treasury, w.id])
        r = next(answers)
        if conflicts(r, w):
            return replace(r, error=Error.of_refusal("conflict"))
        if not r.status and r.error and r.error.code in _UNCOUNTED:
            return replace(r, error=Error(_UNCOUNTED[r.error.code], _MAY_COUNT, final=False))
        return r

    return [result(w) for w in asked]


async def _absent(judge: Judge, requester: str, asked: Sequence[Withdrawal]) -> dict[Ref, Error]:
    """Says why each request that can't be seen gets no approval."""
    by_treasury: dict[int, list[Ref]] = {}
    for w in asked:
        by_treasury.setdefault(w.treasury, []).append((w.treasury, w.id))
    turns = asyncio.Semaphore(_LOOK_UPS)

    async def look_up(refs: list[Ref]) -> dict[Ref, Error]:
        sound = [ref for ref in refs if isinstance(ref[1], str) and _ID.fullmatch(ref[1])]
        invalid = dict.fromkeys(set(refs).difference(sound), _INVALID)
        try:
            async with turns:
                found = await judge.look_up(sound, requester) if sound else []
        except Rejected as no:  # which says nothing of the other treasuries
            error = _NO_TREASURY if no.error.code == "not_found" else no.error
            return invalid | dict.fromkeys(sound, error)
        return invalid | {r.ref: _UNSIGNED for r in found if not r.status and not r.error}

    tasks = [asyncio.create_task(look_up(refs)) for refs in by_treasury.values()]
    try:
        return {ref: e for part in await asyncio.gather(*tasks) for ref, e in part.items()}
    finally:
        for task in tasks:
            task.cancel()
