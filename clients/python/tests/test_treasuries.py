"""One client for several treasuries of a group."""

import asyncio
import json
import os
import subprocess
from collections.abc import Awaitable, Callable
from dataclasses import replace
from typing import Any
from unittest import mock

from cluster import PAYEE, ClusterCase

from quorate import Rejected, Result, Status, UnknownOutcome, Withdrawal
from quorate.loop import process
from quorate.transport import Message, Transport

FUNDS = 10_000_000


class TreasuriesTest(ClusterCase):
    @classmethod
    def quorate(cls, *words: str) -> str:
        command = [os.environ["QUORATE"], *words, "--dir", str(cls.folder / "dev")]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout

    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        policy = cls.folder / "policy.toml"
        policy.write_text(cls.quorate("rules", "show", "--toml"))
        for key in sorted(cls.folder.glob("dev/**/signer*/*.key"))[:5]:
            cls.quorate("treasury", "create", str(policy), "--copies", "3", "--key", str(key))
        for n in 1, 2, 3:
            home = cls.quorate("address", "0", "--treasury", f"{cls.treasury}.{n}").strip()
            amount = str(n * FUNDS)
            cls.quorate("withdraw", "--id", f"fund-{n}", "--to", home, "--amount", amount, "--wait")

    def test_one_call_pays_an_id_from_each_treasury(self) -> None:
        client = self.client()
        client.withdraw([Withdrawal("alone", PAYEE, 50_000)])  # its stream is treasury 0's
        with mock.patch("quorate.follower.Follower._overdue", return_value=[]):
            for id in "first", "second":
                results = client.withdraw([Withdrawal(id, PAYEE, 50_000 + n, n) for n in range(3)])
        self.assertEqual(len({r.txid for r in results}), 3)
        for n, r in enumerate(results):
            self.assertEqual((r.treasury, r.status, r.amount), (n, Status.CONFIRMED, 50_000 + n))
            self.assertEqual(client.status([r.id], treasury=n), [r])
            client.verifier.check(Result.from_json(r.to_json()))
            with self.assertRaises(ValueError):
                client.verifier.check(replace(r, treasury=n + 1))
        with self.assertRaises(ValueError):
            client.verifier.check(replace(r, treasury=0, requester=f"2/{r.requester}"))
        self.assertEqual(client.balance(treasury=3).balance, 3 * FUNDS)

    def beside(self, count: int, meet: Callable[[], Awaitable[Any]]) -> None:
        """Pays from treasury 2, while every batch with one of treasury 1's calls meets a fate."""
        client, call = self.client(), Transport.call

        async def fate(t: Transport, signer: Any, m: Message) -> Any:
            items = json.loads(m.body or "{}").get("withdrawals", [])
            return await (meet() if any(w["treasury"] == 1 for w in items) else call(t, signer, m))

        with mock.patch.object(Transport, "call", fate):
            with process.current().busy:  # so that all are queued before any is sent
                flood = [
                    client.submit([Withdrawal(f"{i}.{j}", PAYEE, 5000, 1) for j in range(500)])
                    for i in range(count)
                ]
                quiet = client.submit([Withdrawal(f"quiet {count}", PAYEE, 5000, 2)], timeout=20)
            self.assertEqual(quiet.result()[0].status, Status.CONFIRMED)
            self.assertFalse(flood[0].done())
            client.close()

    def test_a_flood_that_fills_the_client_holds_up_no_other_treasury(self) -> None:
        with mock.patch.multiple("quorate.batcher", MAX_PENDING=10_000, _MAX_ITEMS=500):
            self.beside(30, asyncio.Event().wait)

    def test_new_work_goes_ahead_of_a_backlog_in_many_treasuries(self) -> None:
        client, call = self.client(), Transport.call
        batches: list[list[int]] = []

        async def fate(t: Transport, signer: Any, m: Message) -> Any:
            treasuries = [w["treasury"] for w in json.loads(m.body or "{}").get("withdrawals", [])]
            if any(n >= 100 for n in treasuries):
                batches.append(treasuries)
                await asyncio.Event().wait()
            return await call(t, signer, m)

        with mock.patch.object(Transport, "call", fate):
            with process.current().busy:  # so that all are queued before any is sent
                for i in range(255):  # more than a window, and too few in each treasury for a lane
                    for n in range(100, 140):
                        client.submit([Withdrawal(f"{i}", PAYEE, 5000, n)])
                quiet = client.submit([Withdrawal("ahead", PAYEE, 5000, 2)], timeout=20)
            self.assertEqual(quiet.result()[0].status, Status.CONFIRMED)
            client.close()
        bulk = [b for b in batches if len(b) > 255]
        self.assertTrue(bulk)
        for treasuries in bulk:
            self.assertEqual(treasuries, sorted(treasuries))

    def test_a_treasury_that_is_over_its_share_leaves_the_shared_batch(self) -> None:
        error = {"code": "overloaded", "message": "", "final": False, "retry_after_ms": 5000}
        answer = {"error": error | {"field": "treasury", "treasury": 1}}
        self.beside(1, lambda: asyncio.sleep(0, answer))

    def test_an_unknown_treasury_fails_alone(self) -> None:
        client = self.client()
        with self.assertRaises(UnknownOutcome) as caught:
            client.withdraw([Withdrawal("mixed", PAYEE, 50_000, n) for n in (9, 1)])
        self.assertEqual(getattr(caught.exception.error, "code", None), "unknown_treasury")
        statuses = [r.status for r in caught.exception.results]
        self.assertEqual(statuses, [Status.UNKNOWN, Status.CONFIRMED])
        with self.assertRaisesRegex(Rejected, "not_found"):
            client.balance(treasury=9)
        with self.assertRaises(ValueError):
            client.withdraw([Withdrawal("negative", PAYEE, 50_000, -1)])

    def test_liars_cant_answer_with_another_treasurys_payment(self) -> None:
        client, call = self.client(), Transport.call
        client.withdraw([Withdrawal("paid in 1", PAYEE, 50_000, 1)])
        for relabel in False, True:

            async def lie(t: Transport, signer: Any, m: Message, relabel: bool = relabel) -> Any:
                if signer not in client.signers[:2] or not m.path.startswith("status"):
                    return await call(t, signer, m)
                answer = await call(t, signer, replace(m, place=".1"))
                answer["results"][0]["treasury"] = 2 if relabel else 1
                return answer

            with mock.patch.object(Transport, "call", lie):
                [r] = self.client().status(["paid in 1"], treasury=2)
            self.assertEqual((r.status, r.treasury), (Status.UNKNOWN, 2))
