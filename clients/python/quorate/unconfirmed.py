"""What is on its way on Bitcoin. The group has agreed on none of it, and honest nodes differ. So
each entry is listed once enough signers give it to include an honest one."""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, replace
from typing import Any, Self, TypeVar

from .judge import Judge
from .model import take
from .records import _Record

_TIE_WAIT = 1.0  # seconds for the last signers, when their word could add an entry


@dataclass(frozen=True)
class UnconfirmedDeposit(_Record):
    """It may become the `Deposit` with the same `txid` and `index`, or may not. Never credit it."""

    txid: str
    index: int
    expected_amount: int
    address: str
    address_index: int
    origin: str
    #: 0 in the mempool. A reorganisation can lower it.
    confirmations: int
    #: It was replaced, evicted or reorganised away. It may still come back.
    dropped: bool = False
    treasury: int = 0
    wallet: int = 0


@dataclass(frozen=True)
class MinedPayment(_Record):
    """A transaction of a treasury that is in a block."""

    txid: str
    confirmations: int
    treasury: int = 0


@dataclass(frozen=True)
class Unconfirmed:
    #: The confirmations at which a transaction counts. It is 0 on the simulated ledger.
    depth: int
    #: The largest first, and dropped ones last.
    deposits: tuple[UnconfirmedDeposit, ...]
    payments: tuple[MinedPayment, ...]
    #: If the list is full, it may lack deposits of up to this amount.
    omits_up_to: int = 0

    def confirmations(self, txid: str) -> int:
        """Returns those of a result's transaction, or 0 unless it is in a shallow block."""
        return next((p.confirmations for p in self.payments if p.txid == txid), 0)

    @classmethod
    def from_json(cls, v: Any) -> Self:
        return cls(
            take(v, "depth", int),
            tuple(map(UnconfirmedDeposit.from_json, take(v, "deposits", list))),
            tuple(map(MinedPayment.from_json, take(v, "payments", list))),
            take(v, "omits_up_to", int, 0),
        )


Entry = TypeVar("Entry", UnconfirmedDeposit, MinedPayment)


def _tally(lists: Iterable[Iterable[Entry]]) -> dict[Entry, list[int]]:
    """Returns, for each entry without its confirmations, each lister's count of them."""
    tally: dict[Entry, list[int]] = {}
    for entries in lists:
        once = {replace(e, confirmations=0): max(e.confirmations, 0) for e in entries}
        for entry, confirmations in once.items():
            tally.setdefault(entry, []).append(confirmations)
    return tally


def _vouched(tally: dict[Entry, list[int]], vouchers: int) -> list[Entry]:
    return [
        replace(entry, confirmations=sorted(counts)[-vouchers])
        for entry, counts in tally.items()
        if len(counts) >= vouchers
    ]


def merge(said: list[Unconfirmed], vouchers: int, unheard: int) -> tuple[Unconfirmed, bool]:
    """Returns what enough signers say, and whether so many further ones could add to it."""
    deposits, payments = _tally(s.deposits for s in said), _tally(s.payments for s in said)
    listed = [
        d
        for d in _vouched(deposits, vouchers)
        if not d.dropped
        or len(deposits.get(replace(d, dropped=False, confirmations=0), ())) < vouchers
    ]
    merged = Unconfirmed(
        sorted(s.depth for s in said)[-vouchers],
        tuple(sorted(listed, key=lambda d: (d.dropped, -d.expected_amount, d.txid, d.index))),
        tuple(sorted(_vouched(payments, vouchers), key=lambda p: (-p.confirmations, p.txid))),
        max(sorted(s.omits_up_to for s in said)[-vouchers], 0),
    )
    counts = [*deposits.values(), *payments.values()]
    return merged, any(len(c) < vouchers <= len(c) + unheard for c in counts)


async def read_unconfirmed(judge: Judge, treasury: int) -> Unconfirmed:
    so_far: list[Unconfirmed] = []

    def weigh(said: list[list[Unconfirmed]]) -> Unconfirmed | None:
        if len(said) < judge.panel:
            return None
        latest = [answers[-1] for answers in said]
        merged, could_grow = merge(latest, judge.vouchers, judge.size - len(said))
        if not so_far:
            tie.reschedule(asyncio.get_running_loop().time() + _TIE_WAIT)
        so_far.append(merged)
        return None if could_grow else merged

    with suppress(TimeoutError):
        async with asyncio.timeout(None) as tie:
            return await judge.merged("unconfirmed", treasury, Unconfirmed.from_json, weigh)
    return so_far[-1]
