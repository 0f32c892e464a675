"""Cancelling and approving single requests."""

from collections.abc import Sequence
from dataclasses import replace

from .judge import Judge, settled
from .model import Error, Result, Status, Withdrawal
from .testimony import conflicts


async def cancel(judge: Judge, treasury: int, ids: Sequence[str]) -> list[Result]:
    items = [{"id": id, "cancel": True, "treasury": treasury} for id in ids]
    results = await judge.decide([Withdrawal(id, "", 0, treasury) for id in ids], items)
    late, in_time = Error.of_refusal("too_late"), (Status.UNKNOWN, Status.REFUSED)
    return settled([r if r.status in in_time else replace(r, error=late) for r in results])


async def approve(judge: Judge, requester: str, asked: Sequence[Withdrawal]) -> list[Result]:
    results = await judge.decide(asked, [vars(w) | {"approve": requester} for w in asked])
    pairs, conflict = zip(results, asked, strict=True), Error.of_refusal("conflict")
    return settled([replace(r, error=conflict) if conflicts(r, w) else r for r, w in pairs])
