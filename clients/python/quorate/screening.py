"""Listing and releasing the deposits that a policy's `screen_deposits` has frozen."""

import asyncio
import re
from typing import Any

from .judge import Judge
from .lists import read_page
from .model import Error, Rejected, UnknownOutcome, Withdrawal
from .records import Page, ScreenedDeposit

_COIN = re.compile("[0-9a-f]{64}:(0|[1-9][0-9]{0,9})")
_POLL = 0.02
_NEVER_FROZEN = Error("not_found", "no deposit with this coin was screened", "coin", final=True)
_UNLISTED = Error("forbidden", "the policy lists no approver with this key", "key", final=True)
_RETURNED = Error("too_late", "the operators have voted to send it back", "coin", final=True)


def check_coin(coin: str) -> str:
    if not _COIN.fullmatch(coin):
        raise ValueError("name a coin as TXID:INDEX, with 64 hex digits in lower case")
    return coin


def _read(v: Any, limit: int = 1) -> Page[ScreenedDeposit]:
    return read_page(v, "screened", ScreenedDeposit.from_json, limit)


async def page(judge: Judge, treasury: int, after: int, limit: int) -> Page[ScreenedDeposit]:
    """While deposits arrive, honest pages are the same only up to one number."""
    until = (await judge.balance(treasury)).screened
    if until <= after:
        return Page((), after, False)
    path = f"screened?after={after}&limit={limit}&until={until}"
    return await judge.agreed_rows(path, treasury, lambda v: _read(v, limit))


async def release(judge: Judge, treasury: int, coin: str, deadline: float) -> ScreenedDeposit:
    found = await _look_up(judge, treasury, coin)
    if found.status == "frozen":
        await _send(judge, treasury, coin, deadline)
    while found.status in ("frozen", "releasing"):  # no receipt covers the answer to it
        await asyncio.sleep(_POLL)
        found = await _look_up(judge, treasury, coin)
    if found.status != "released":
        raise Rejected(_RETURNED)
    return found


async def _look_up(judge: Judge, treasury: int, coin: str) -> ScreenedDeposit:
    found = await judge.agreed(f"screened?coin={coin.replace(':', '%3A')}", treasury, _read)
    if not found.items:
        raise Rejected(_NEVER_FROZEN)
    return found.items[0]


async def _send(judge: Judge, treasury: int, coin: str, deadline: float) -> None:
    """A signed release would count once its key was listed, so an unlisted key signs none."""
    policy = (await judge.agreed_json("rules", treasury))["policy"]
    approvers = policy.get("approvers", []) + policy.get("releasers", [])
    if all(a["key"] != judge.public_key for a in approvers):
        raise Rejected(_UNLISTED)
    item = {"id": coin, "release": True, "treasury": treasury}
    (r,) = await judge.decide([Withdrawal(coin, "", 0, treasury)], [item], deadline)
    if r.error and r.error.code != "releasing":
        raise Rejected(r.error) if r.error.final else UnknownOutcome(str(r.error), r.error)
