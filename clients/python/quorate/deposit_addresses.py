"""Deposit addresses that the group is known to credit, in its present wallet."""

import asyncio

from .derive import Wallet
from .judge import Judge
from .model import Error, Rejected
from .receipt import Verifier
from .records import DepositAddress

_MOST = 1000


def indexes(first: int, count: int) -> range:
    if type(first) is not int or type(count) is not int or first < 1 or not 1 <= count <= _MOST:
        raise ValueError(f"give an index from 1 up, and a count from 1 to {_MOST}")
    return range(first, first + count)


async def ask(
    verifier: Verifier, threshold: int, treasury: int, wanted: range, judge: Judge
) -> list[DepositAddress]:
    rules = await judge.agreed_json("rules", treasury)
    if rules.get("closed"):
        raise Rejected(Error("closed", "the treasury is closed for good", final=True))
    if wanted[-1] > (watched := rules["policy"].get("addresses", 0)):
        said = f"the group watches {watched} addresses of this treasury"
        raise Rejected(Error("not_found", said, "index"))
    committee = verifier.committee  # after the read, which has brought it up to date
    assert verifier.charter, "a client has one"
    wallet = Wallet.of(committee, threshold, verifier.charter, committee.wallet)
    found = []
    for index in wanted:
        address = wallet.address(treasury, index)
        found.append(DepositAddress(treasury, index, committee.wallet, address))
        await asyncio.sleep(0)  # each takes about a millisecond, and withdrawals share the thread
    return found
