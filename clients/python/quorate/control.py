"""Cancelling and approving single requests."""

import asyncio
import re
from collections.abc import Sequence
from dataclasses import replace

from .judge import Judge, settled
from .model import Error, Ref, Result, Status, Withdrawal
from .testimony import conflicts

_LOOK_UPS = 16  # at once
_ID = re.compile("[ -~]{1,128}")  # any other is no request's, and would fail a whole look-up
_UNSIGNED = Error(
    "not_found", "that requester has no request with this id, so no approval was signed", final=True
)
_OWN = Error("forbidden", "a requester can't approve its own request", final=True)
#: These depend on the group's state, so they are not final for an approval that has been signed.
_UNCOUNTED = {"not_found": "unknown_request", "forbidden": "key_not_listed"}
_MAY_COUNT = "the approval was not counted, but is signed, so it may still count later"


async def cancel(judge: Judge, treasury: int, ids: Sequence[str], deadline: float) -> list[Result]:
    items = [{"id": id, "cancel": True, "treasury": treasury} for id in ids]
    results = await judge.decide([Withdrawal(id, "", 0, treasury) for id in ids], items, deadline)
    late, in_time = Error.of_refusal("too_late"), (Status.UNKNOWN, Status.REFUSED)
    return settled([r if r.status in in_time else replace(r, error=late) for r in results])


async def approve(
    judge: Judge, requester: str, asked: Sequence[Withdrawal], deadline: float
) -> list[Result]:
    """A signed approval can't be taken back, so it signs none for a request that has not come."""
    absent = await _absent(judge, requester, asked)
    own = await judge.named(requester, {w.treasury for w in asked})
    signed = [w for w in asked if (w.treasury, w.id) not in absent and w.treasury not in own]
    items = [vars(w) | {"approve": requester} for w in signed]
    answers = iter(await judge.decide(signed, items, deadline, requester) if signed else ())

    def result(w: Withdrawal) -> Result:
        if w.treasury in own:
            return Result(w.id, Status.UNKNOWN, treasury=w.treasury, error=_OWN)
        if (w.treasury, w.id) in absent:
            return Result(w.id, Status.UNKNOWN, treasury=w.treasury, error=_UNSIGNED)
        r = next(answers)
        if conflicts(r, w):
            return replace(r, error=Error.of_refusal("conflict"))
        if not r.status and r.error and r.error.code in _UNCOUNTED:
            return replace(r, error=Error(_UNCOUNTED[r.error.code], _MAY_COUNT, final=False))
        return r

    return settled([result(w) for w in asked])


async def _absent(judge: Judge, requester: str, asked: Sequence[Withdrawal]) -> set[Ref]:
    by_treasury: dict[int, list[Ref]] = {}
    for w in asked:
        by_treasury.setdefault(w.treasury, []).append((w.treasury, w.id))
    turns = asyncio.Semaphore(_LOOK_UPS)

    async def known(refs: list[Ref]) -> list[Ref]:
        refs = [ref for ref in refs if isinstance(ref[1], str) and _ID.fullmatch(ref[1])]
        async with turns:
            found = await judge.look_up(refs, requester) if refs else []
        return [r.ref for r in found if r.status or r.error]

    tasks = [asyncio.create_task(known(refs)) for refs in by_treasury.values()]
    try:
        return {(w.treasury, w.id) for w in asked}.difference(*await asyncio.gather(*tasks))
    finally:
        for task in tasks:
            task.cancel()
