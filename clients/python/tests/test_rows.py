"""Pages are read while their rows change or arrive, and liars change nothing in them."""

import asyncio
import unittest
from collections.abc import Callable
from typing import Any
from unittest.mock import AsyncMock, Mock

from quorate import lists, screening
from quorate.judge import Judge

ROWS = 300
Lie = Callable[[dict[str, Any]], object]
LIES: dict[str, Lie] = {
    "nobody lies": lambda page: None,
    "a false amount": lambda page: page["screened"][200].update(screened_amount=8),
    "a false status": lambda page: page["screened"][200].update(status="released"),
    "a hidden row": lambda page: page["screened"].pop(0),
    "a hidden end": lambda page: page.update(screened=page["screened"][:9], next=9),
    "no further pages": lambda page: page.update(more=False),
}


def status_at(read: int, i: int) -> str:
    return "released" if i < read else "releasing" if i < read + 2 else "frozen"


def backlog_at(read: int) -> dict[str, Any]:
    """A service releases one deposit between any two reads."""
    fixed = {"screened_amount": 7, "address": "a", "address_index": 0, "origin": "outside"}
    rows = [
        {"number": i + 1, "coin": f"c:{i}", "status": status_at(read, i), **fixed}
        for i in range(ROWS)
    ]
    return {"screened": rows, "next": ROWS, "more": True}


def judge_of(answer: Callable[[int], Any], passes: int) -> Judge:
    """Its seven signers answer in turn. `answer` is given the number of the read."""

    async def consult(question: Any, hear: Any, need: Any, _: Any) -> None:
        for read in range(7 * passes):
            await hear(read % 7, question().read(answer(read)))
            if not need():
                return
        raise AssertionError("the page was never agreed")

    group = Mock(vouchers=3, consult=consult)
    group.requester.verifier.quorum, group.requester.verifier.committee.identities = 5, range(7)
    return Judge(group)


class RowsTest(unittest.TestCase):
    def test_screened_deposits_are_listed_while_they_are_released(self) -> None:
        for name, lie in LIES.items():

            def answer(read: int, lie: Lie = lie) -> dict[str, Any]:
                page = backlog_at(read)
                if read % 7 < 2:
                    lie(page)
                return page

            with self.subTest(name):
                judge: Any = judge_of(answer, passes=2)
                judge.balance = AsyncMock(return_value=Mock(screened=2 * ROWS))
                page = asyncio.run(screening.page(judge, 0, 0, ROWS))
                self.assertEqual((len(page.items), page.next, page.more), (ROWS, ROWS, True))
                for i, d in enumerate(page.items):
                    self.assertEqual((d.number, d.screened_amount), (i + 1, 7))
                    self.assertIn(d.status, {status_at(read, i) for read in range(14)})

    def test_uncredited_payments_are_listed_while_they_arrive(self) -> None:
        lies: list[Lie] = [
            lambda page: None,
            lambda page: page["payments"].pop(0),
            lambda page: page["payments"][0].update(uncredited_amount=8),
            lambda page: page.update(payments=[], next=0),
            lambda page: page.update(next=999),
        ]
        fixed = {"uncredited_amount": 7, "address": "a", "address_index": 0, "origin": "outside"}
        for case, lie in enumerate(lies):

            def answer(read: int, lie: Lie = lie) -> dict[str, Any]:
                rows = [{"number": i + 1, "coin": f"c:{i}", **fixed} for i in range(10 + read)]
                page = {"payments": rows, "next": len(rows), "more": False}
                if read % 7 < 2:
                    lie(page)
                return page

            with self.subTest(case):
                page = asyncio.run(lists.uncredited(judge_of(answer, passes=2), 0, 0, 100))
                self.assertIn(page.next, range(10, 24))
                rows = [(u.number, u.uncredited_amount) for u in page.items]
                self.assertEqual(rows, [(i + 1, 7) for i in range(page.next)])
