"""Events, lists, and control over one payment."""

import asyncio
import itertools
import json
import os
import subprocess
from collections.abc import AsyncIterator, Callable, Iterable
from contextlib import aclosing
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from typing import Any
from unittest import mock

from cluster import PAYEE, ClusterCase
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from quorate import (
    ALL,
    AsyncClient,
    Event,
    Rejected,
    Result,
    Signer,
    Status,
    UnknownOutcome,
    Withdrawal,
    load_key,
)
from quorate.transport import Message, Transport

LARGE = 2_000_000


def outcomes(results: Iterable[Result]) -> str:
    return " ".join(r.status.name + (f":{r.error.code}" if r.error else "") for r in results)


def until(cursor: int, events: Iterable[Event]) -> list[Event]:
    found = []
    for e in events:
        found += [] if e.empty or e.cursor > cursor else [e]
        if e.cursor >= cursor:
            break
    return found


class BooksTest(ClusterCase):
    flags = ("--addresses", "5", "--ledger-delay", "0s")

    def quorate(self, *words: str) -> str:
        command = [os.environ["QUORATE"], *words, "--dir", str(self.folder / "dev")]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout

    def deposit(self, id: str) -> tuple[int, list[Result], int]:
        """Pays three deposits. Returns the cursors before and after."""
        client, address = self.client(), self.quorate("address", "4").strip()
        before = client.balance().cursor
        paid = client.withdraw([Withdrawal(f"{id}{i}", address, 70_000) for i in range(3)])
        seen = (e for e in client.events(before, statuses=[]) if e.deposit)
        self.assertEqual(len(list(itertools.islice(seen, 3))), 3)
        return before, paid, client.balance().cursor

    def test_events_and_lists_tell_the_same(self) -> None:
        client, (before, paid, end) = self.client(), self.deposit("same")
        events = until(end, client.events(before, treasury=ALL, statuses=[Status.CONFIRMED]))
        self.assertCountEqual([e.request for e in events if e.request], paid)
        deposits = [e.deposit for e in events if e.deposit]
        self.assertEqual({(d.txid, d.address_index) for d in deposits}, {(r.txid, 4) for r in paid})
        listed = client.deposits()
        self.assertEqual((listed.items[-3:], listed.more), (tuple(deposits), False))
        page = client.deposits(listed.next - 3, 2)
        self.assertEqual((page.items, page.more), (tuple(deposits[:2]), True))
        first = client.requests(paid[0].number - 1, 2, status=Status.CONFIRMED)
        rest = client.requests(first.next)
        self.assertEqual(([*first.items, *rest.items], first.more, rest.more), (paid, True, False))
        self.assertEqual([t.addresses for t in client.treasuries().items], [5])
        self.assertEqual(client.rules()["policy"]["addresses"], 5)
        with self.assertRaisesRegex(Rejected, "cursor_ahead"):
            next(client.events(10**9))

        async def resume() -> Event:
            dev = self.folder / "dev"
            key = load_key(dev / "requester.pem")
            async with AsyncClient.from_directory(dev / "directory.toml", self.treasury, key) as c:
                self.assertEqual(await c.deposits(), listed)
                async with aclosing(c.events(events[0].cursor, statuses=[Status.CONFIRMED])) as es:
                    return await anext(e async for e in es if not e.empty)

        self.assertEqual(asyncio.run(resume()), events[1])

    def test_a_statement_has_every_fee(self) -> None:
        client, (before, paid, end) = self.client(), self.deposit("fee")
        ids, real = [r.id for r in paid], Transport.call
        truth = client.status(ids)
        self.assertEqual([len(r.figures) for r in truth], [3] * 3)
        client.verifier.check(
            stored := Result.from_json(json.loads(json.dumps(truth[0].to_json())))
        )
        self.assertEqual(stored.figures, truth[0].figures)
        yesterday = datetime.now(UTC) - timedelta(days=1)
        statement = client.statement(yesterday, after=before, until=end)
        events = until(end, client.events(before, transactions=True))
        fees = {e.transaction.txid: e.transaction.fee for e in events if e.transaction}
        self.assertEqual(statement.opening - statement.closing, sum(fees.values()))
        self.assertEqual([fees[r.txid] for r in truth], [r.fee for r in truth])
        self.assertEqual(client.statement(end=yesterday).rows, ())
        self.assertRaises(ValueError, client.statement, datetime.now())
        self.assertEqual(client.statement(end=yesterday.date()).rows, ())
        for lie in {"fee": 1}, {"fee": 0, "received_at": "", "confirmed_at": ""}:

            async def call(t: Transport, s: Signer, m: Message, lie: Any = lie) -> Any:
                v = await real(t, s, m)
                if s not in client.signers[:2] or "results" not in v:
                    return await asyncio.sleep(0.01, v)
                return v | {"results": [r | lie for r in v["results"]]}

            with mock.patch.object(Transport, "call", call):
                newest = self.client().requests(limit=2, newest=True, since=yesterday)
                older = self.client().requests(newest.next, 1, newest=True)
                for got in self.client().status(ids), (newest.items + older.items)[::-1]:
                    self.assertEqual([(r, r.figures) for r in got], [(r, r.figures) for r in truth])
        self.assertEqual(client.requests(newest=True).items[::-1], client.requests().items)

    def test_two_signers_can_neither_make_an_event_nor_hide_one(self) -> None:
        (before, _, end), real = self.deposit("lied"), Transport.lines
        truth = until(end, self.client().events(before))
        lies: dict[str, Callable[[Any], list[Any]]] = {
            "larger": lambda v: [v | {"deposit": v["deposit"] | {"amount": 10**8}}],
            "hidden": lambda _: [],
            "twice": lambda v: [v, v | {"sequence": v["sequence"] + 1}],
            "skipped": lambda _: [{"cursor": 10**9}],
            "refused": lambda _: [{"error": {"code": "forbidden", "message": "", "final": True}}],
            "garbled": lambda v: [[v]],
            "frozen": lambda _: [None],
        }
        for name, lie in lies.items():
            client = self.client()

            async def lines(
                t: Transport, s: Signer, m: Message, lie: Any = lie, liars: Any = client.signers[:2]
            ) -> AsyncIterator[Any]:
                async with aclosing(real(t, s, m)) as said:
                    async for line in said:
                        for told in lie(line) if s in liars and "deposit" in line else [line]:
                            yield told or await asyncio.Event().wait()

            with self.subTest(name), mock.patch.object(Transport, "lines", lines):
                self.assertEqual(until(end, client.events(before, 20)), truth)

    def test_two_signers_cannot_change_a_list(self) -> None:
        self.deposit("listed")
        real, honest = Transport.call, self.client()
        truth = honest.deposits(), honest.requests()
        lies: dict[str, Callable[[list[Any]], list[Any]]] = {
            "larger": lambda items: [i | {"amount": 10**8} for i in items],
            "first hidden": lambda items: items[1:],
            "last hidden": lambda items: items[:-1],
            "empty": lambda _: [],
            "longer": lambda items: [*items, items[-1] | {"index": 9, "number": 999}],
        }
        for name, lie in lies.items():

            async def call(t: Transport, s: Signer, m: Message, lie: Any = lie) -> Any:
                v = await real(t, s, m)
                if s not in honest.signers[:2]:
                    return await asyncio.sleep(0.01, v)
                field = "deposits" if "deposits" in v else "results"
                told = lie(v[field])
                return v | {field: told, "next": told[-1].get("number", len(told)) if told else 0}

            with self.subTest(name), mock.patch.object(Transport, "call", call):
                self.assertEqual(self.client().deposits().items, truth[0].items)
                self.assertEqual(self.client().requests(), truth[1])

    def test_control_over_one_payment(self) -> None:
        client, policy = self.client(), self.folder / "policy.toml"
        with self.assertRaisesRegex(UnknownOutcome, "short_of_funds"):
            client.withdraw([Withdrawal("short", PAYEE, 10**15)], timeout=20, retry_if_short=True)
        self.assertEqual(outcomes(client.status(["short"])), "UNKNOWN")
        approver = Ed25519PrivateKey.generate()
        policy.write_text(
            f"review_above = {LARGE - 1}\napprovals = 1\n{self.quorate('rules', 'show', '--toml')}"
            f"[[approver]]\nname = 'risk'\nkey = '{approver.public_key().public_bytes_raw().hex()}'"
        )
        for key in sorted(self.folder.glob("dev/**/signer*/*.key"))[:5]:
            self.quorate("rules", "propose", str(policy), "--key", str(key))
        self.assertEqual([len(c["voters"]) for c in client.rules_history().items], [5])
        good, mistake = (Withdrawal(id, PAYEE, LARGE) for id in ("good", "mistake"))
        self.assertGreater(client.estimate([good])[0].fee, 0)
        pending = client.withdraw([good, mistake], Status.PENDING)
        self.assertEqual(outcomes(pending + client.status(["good"])), "PENDING PENDING PENDING")
        self.assertEqual(len(client.requests(status=Status.PENDING).items), 2)
        waiting = client.submit([good, mistake])
        other = self.client(approver).approve("test", [replace(good, amount=LARGE + 1)])
        self.assertEqual(outcomes(other), "PENDING:conflict")
        self.client(approver).approve("test", [good])
        cancelled = client.cancel(["mistake", "late"])
        self.assertEqual(outcomes(waiting.result()), "CONFIRMED REFUSED:cancelled")
        self.assertEqual(client.withdraw([Withdrawal("late", PAYEE, 5000)]), cancelled[1:])
        self.assertEqual(outcomes(client.cancel(["good"])), "CONFIRMED:too_late")
        for r in pending + cancelled:
            client.verifier.check(r)
        self.assertRaises(
            ValueError, client.verifier.check, replace(pending[0], status=Status.RECEIVED)
        )
        self.assertRaises(ValueError, client.cancel, "late")
