"""What enough signers say of the group's health. Asking takes no round."""

import asyncio
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

from .group import Group
from .model import Error, take

# No receipt covers a signer's own words, so these are the client's. The first that holds is given.
_STALLS = {
    "halted": "the group has halted, and needs its operators",
    "no-ledger": "the ledger is down, or the signers can't reach it",
    "no-quorum": "too few signers are in touch to order anything",
    "too-few-signers": "too few signers are able to sign",
    "rejected": "the ledger rejects the group's transactions",
    "paused": "payouts are paused",
    "below-floor": "Bitcoin's nodes take no fee as low as the treasury may pay",
    "no-coins": "the treasury is waiting for coins that it can spend",
}


@dataclass(frozen=True)
class Survey:
    stall: Error | None
    position: int  # of the ledger, which an honest signer has reached


async def survey(group: Group, seconds: float, treasury: int = 0) -> Survey:
    message = group.requester.read("health", treasury=treasury)
    calls = [group.tasks.start(group.call(s, message)) for s in group.router.ranked()]
    done, _ = await asyncio.wait(calls, timeout=seconds)
    causes: Counter[str] = Counter()
    positions = [0] * group.vouchers
    for call in done:
        with suppress(ValueError):
            causes.update(_causes(call.result()))
            positions.append(take(call.result(), "ledger_position", int))
    stalls = (
        Error(cause.replace("-", "_"), text)
        for cause, text in _STALLS.items()
        if causes[cause] >= group.vouchers
    )
    return Survey(next(stalls, None), sorted(positions)[-group.vouchers])


def _causes(health: Any) -> set[str]:
    if take(health, "phase", str, "") == "halted":  # which also ends its reading of the ledger
        return {"halted"}
    causes = {take(stall, "cause", str) for stall in take(health, "stalls", list, [])}
    return causes if take(health, "ledger_connected", bool) else {*causes, "no-ledger"}
