"""Many callers on one client: what they share, and what they must not."""

import asyncio
import json
import os
import signal
import threading
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from concurrent.futures import Future
from typing import Any
from unittest import mock

from cluster import PAYEE, ClusterCase

from quorate import AsyncClient, Rejected, Signer, Status, UnknownOutcome, Withdrawal, load_key
from quorate.call import Call
from quorate.lane import Lane
from quorate.loop import process
from quorate.transport import Message, Transport


def one(id: str, amount: Any = 50_000) -> list[Withdrawal]:
    return [Withdrawal(id, PAYEE, amount)]


class CallersTest(ClusterCase):
    def watch(self, before: Callable[[], Awaitable[object]] | None = None) -> list[list[str]]:
        """Returns the ids of each batch that is sent from now on, and delays each by `before`."""
        batches, real = [], Transport.call

        async def call(transport: Transport, signer: Signer, m: Message) -> Any:
            if m.body and m.path.startswith("withdrawals"):
                batches.append([w["id"] for w in json.loads(m.body)["withdrawals"]])
                await (before() if before else asyncio.sleep(0))
            return await real(transport, signer, m)

        self.enterContext(mock.patch.object(Transport, "call", call))
        return batches

    def hold_the_loop(self) -> Callable[[], None]:
        """Lets calls gather until the result is called."""
        held, released = threading.Event(), threading.Event()

        def hold() -> None:
            held.set()
            released.wait()

        self.addCleanup(released.set)
        process.current().call_soon_threadsafe(hold)
        held.wait()
        return released.set

    def code(self, future: Future[Any]) -> str | None:
        e = future.exception()
        assert isinstance(e, UnknownOutcome | Rejected), e
        return e.error.code if e.error else None

    def test_calls_share_a_batch_and_each_has_its_own_receipt(self) -> None:
        client, batches = self.client(), self.watch()
        release = self.hold_the_loop()
        futures = [client.submit(one(f"m{i}")) for i in range(200)]
        release()
        for i, future in enumerate(futures):
            [r] = future.result()
            self.assertEqual((r.id, r.status), (f"m{i}", Status.CONFIRMED))
            client.verifier.check(r)
        self.assertEqual(len(batches[0]), 200)

    def test_a_bad_call_disturbs_no_other(self) -> None:
        client, release = self.client(), self.hold_the_loop()
        calls = [
            one("twin"),
            one("twin", 60_000),  # in the same batch, since batches may overtake each other
            one("nan", float("nan")),
            one("x" * 300_000),
            one("twin"),
            one("float", 50_000.0),
            [],
            one("same") * 1001,
            one("\ud800"),
            one("last"),
        ]
        futures = [client.submit(call) for call in calls]
        release()
        codes = [
            f"!{self.code(f)}" if f.exception() else getattr(f.result()[0].error, "code", "")
            for f in futures
        ]
        want = ",conflict,!malformed,!too_large,,invalid_amount,!malformed,!too_large,invalid_id,"
        self.assertEqual(",".join(codes), want)
        self.assertTrue(all(isinstance(f.exception(), Rejected | None) for f in futures))
        self.assertEqual(futures[0].result(), futures[4].result())

    def test_odd_text_and_numbers_spoil_no_shared_batch(self) -> None:
        client, batches, release = self.client(), self.watch(), self.hold_the_loop()
        texts = "", "\0", "é", "\u2028", "x" * 129, "x" * 5000, "\ud800", "\U0001f600"
        calls = [one(id) for id in texts]
        calls += [[Withdrawal(f"to{i}", to, 50_000)] for i, to in enumerate(texts)]
        calls += [one(f"sum{n}", n) for n in (0, -1, 2**63, 2**64 + 50_000)]
        futures = [client.submit(call) for call in [*calls, one('<"\\&>')]]
        release()
        codes = [getattr(f.result()[0].error, "code", "") for f in futures]
        want = ["invalid_id"] * 8 + ["invalid_address"] * 8 + ["invalid_amount"] * 4
        self.assertEqual((codes, len(batches[0])), ([*want, ""], len(futures)))

    def test_a_deadline_of_minus_infinity_has_passed(self) -> None:
        future = self.client().submit(one("never"), timeout=float("-inf"))
        self.assertIsInstance(future.exception(10), UnknownOutcome)

    def test_a_call_interrupted_as_it_is_handed_over_is_not_sent(self) -> None:
        client, batches = self.client(), self.watch()
        interrupt = mock.patch.object(
            process.current(), "call_soon_threadsafe", side_effect=KeyboardInterrupt
        )
        with interrupt, self.assertRaises(KeyboardInterrupt):
            client.withdraw(one("interrupted"))
        client.withdraw(one("next"))
        self.assertEqual({id for batch in batches for id in batch}, {"next"})

    def test_each_status_can_be_waited_for(self) -> None:
        client = self.client()
        for until in Status.RECEIVED, Status.COMMITTED, Status.SUBMITTED, Status.CONFIRMED:
            [r] = client.withdraw(one(f"until-{until}"), until)
            self.assertTrue(until <= r.status <= Status.CONFIRMED)

    def test_what_has_expired_or_is_cancelled_is_not_sent(self) -> None:
        client, batches, release = self.client(), self.watch(), self.hold_the_loop()
        expired, cancelled = client.submit(one("expired"), timeout=0), client.submit(one("gone"))
        wanted = client.submit(one("wanted"))
        cancelled.cancel()
        release()
        wanted.result()
        self.assertIsInstance(expired.exception(), UnknownOutcome)
        self.assertEqual({id for batch in batches for id in batch}, {"wanted"})

    def test_what_expires_while_connecting_is_not_sent(self) -> None:
        client, release = self.client(), self.hold_the_loop()
        brief, patient = client.submit(one("brief"), timeout=0.5), client.submit(one("patient"))

        async def connect() -> None:
            while not brief.done():
                await asyncio.sleep(0.01)

        batches = self.watch(connect)
        release()
        self.assertEqual(patient.result()[0].status, Status.CONFIRMED)
        self.assertEqual(batches[-1], ["patient"])
        self.assertEqual(client.status(["brief"])[0].status, Status.UNKNOWN)

    def test_what_is_cancelled_while_connecting_is_not_sent(self) -> None:
        client, release = self.client(), self.hold_the_loop()
        dropped, kept = client.submit(one("dropped")), client.submit(one("kept"))

        async def connect() -> None:
            dropped.cancel()

        batches = self.watch(connect)
        release()
        self.assertEqual(kept.result()[0].status, Status.CONFIRMED)
        self.assertEqual((batches[0], batches[-1]), (["dropped", "kept"], ["kept"]))
        self.assertEqual(client.status(["dropped"])[0].status, Status.UNKNOWN)

    def test_a_future_whose_lock_is_left_held_stops_no_other_call(self) -> None:
        client, release = self.client(), self.hold_the_loop()
        stuck = client.submit(one("stuck"))
        with stuck._condition:  # as an interrupt in concurrent.futures.wait leaves it
            release()
            other = client.submit(one("other"))
            self.assertEqual(other.result(20)[0].status, Status.CONFIRMED)
        self.assertEqual(stuck.result(20)[0].status, Status.CONFIRMED)

    def test_no_call_is_turned_away_for_an_outage_that_is_over(self) -> None:
        client = self.client()
        client.withdraw(one("first"))
        batcher, release = client._engine().batcher, self.hold_the_loop()
        batcher._book.usual, batcher._own[0] = 1e9, batcher._shared
        batcher._shared._answered -= 1000
        batcher._shared.measure(time.monotonic() - 1000)
        batches = self.watch(lambda: asyncio.sleep(0.1))
        with mock.patch.object(batcher._shared, "room", 1):  # so the second queues behind the first
            futures = [client.submit(one(f"after-{i}") * 1000, timeout=30) for i in range(2)]
            release()
            self.assertEqual([f.result()[0].status for f in futures], [Status.CONFIRMED] * 2)
        self.assertGreaterEqual(len(batches), 2)

    def test_an_outage_is_not_taken_for_the_wait_in_the_queue(self) -> None:
        lane, now = Lane(), time.monotonic()
        old, new = (Call(one(id), Status.RECEIVED, 60, mock.Mock(), None) for id in "ab")
        lane.queue[old] = now - 50, old.items
        lane._answered = now - 50
        lane.measure(now - 50)
        self.assertFalse(lane.too_late(new, time.monotonic() + 0.5, 0, queued=False))
        lane._resumed = now - 50
        self.assertTrue(lane.too_late(new, time.monotonic() + 0.5, 0, queued=False))

    def test_a_batch_that_every_signer_holds_for_a_while_is_answered(self) -> None:
        client = self.client()
        client.patience = 0.5
        self.watch(lambda: asyncio.sleep(1))
        self.assertIsNone(client.withdraw(one("kept-waiting"), timeout=20)[0].error)

    def test_a_full_client_turns_calls_away(self) -> None:
        client, release = self.client(), self.hold_the_loop()
        with mock.patch("quorate.batcher.MAX_PENDING", 3):
            futures = [client.submit(one(f"f{i}") * 2) for i in range(4)]
            self.assertTrue(futures[3].done())
            release()
            self.assertEqual([self.code(f) for f in futures[1:]], ["overloaded"] * 3)
            self.assertEqual(futures[0].result()[0].status, Status.CONFIRMED)
            self.assertIsNone(client.withdraw(one("f1"))[0].error)

    def test_behind_a_long_queue_a_call_with_little_time_is_turned_away(self) -> None:
        client = self.client()
        client.withdraw(one("warm"))
        batcher, batches = client._engine().batcher, self.watch()
        batcher._shared.room = 0
        patient = client.submit(one("queued"), timeout=1000)
        with mock.patch.multiple("quorate.lane", _BACKED_UP=0, _OUTAGE=1000):
            batcher._shared._delay = 100
            self.assertEqual(self.code(client.submit(one("hasty"), timeout=50)), "overloaded")
            batcher._shared.room = 1
            self.assertEqual(patient.result()[0].status, Status.CONFIRMED)
        self.assertNotIn(["hasty"], batches)

    def test_calls_that_expire_behind_a_patient_one_leave_the_queue(self) -> None:
        client = self.client()
        batcher = client._engine().batcher
        batcher._shared.room = 0
        client.submit(one("front"), timeout=float("inf"))
        for future in [client.submit(one(f"behind{i}"), timeout=0.05) for i in range(5)]:
            self.assertIsInstance(future.exception(), UnknownOutcome)
        self.assertEqual(len(batcher._shared.queue), 1)

    def test_asyncio_on_one_loop_after_another(self) -> None:
        dev = self.folder / "dev"
        key = load_key(dev / "requester.pem")
        client = AsyncClient.from_directory(dev / "directory.toml", self.treasury, key)

        async def pay() -> None:
            async with client:
                paid = await asyncio.gather(*(client.withdraw(one(f"a{i}")) for i in range(20)))
                self.assertEqual(Counter(r.status for [r] in paid), {Status.CONFIRMED: 20})
                self.assertEqual(await client.status(["a7"]), paid[7])
                self.assertGreater((await client.balance()).coins, 0)

        asyncio.run(pay())
        asyncio.run(pay())

    def test_a_cancelled_task_sends_nothing_and_a_failure_is_raised(self) -> None:
        dev, batches, release = self.folder / "dev", self.watch(), self.hold_the_loop()
        key = load_key(dev / "requester.pem")

        async def pay() -> None:
            client = AsyncClient.from_directory(dev / "directory.toml", self.treasury, key)
            gone = asyncio.create_task(client.withdraw(one("cancelled-task")))
            await asyncio.sleep(0)
            gone.cancel()
            await asyncio.wait([gone])
            release()
            async with client:
                await client.withdraw(one("kept-task"))
                with self.assertRaises(Rejected):  # on the caller's thread
                    await client.withdraw([])
                with self.assertRaises(UnknownOutcome):
                    await client.withdraw(one("late-task"), timeout=0)

        asyncio.run(pay())
        self.assertEqual({id for batch in batches for id in batch}, {"kept-task"})

    def test_closing_ends_calls_and_a_callback_cannot_block(self) -> None:
        client, failures = self.client(), []

        def block(_: object) -> None:
            with self.assertRaises(RuntimeError) as caught:
                client.balance()
            failures.append(caught.exception)

        self.watch(asyncio.Event().wait)
        future = client.submit(one("closing"))
        future.add_done_callback(block)
        client.close()
        self.assertIn("the client was closed", str(future.exception()))
        self.assertEqual(len(failures), 1)

    def test_a_call_does_not_wait_out_frozen_signers(self) -> None:
        client = self.client()
        client.patience = 600
        client.withdraw(one("before"))
        for pid in self.pids[:2]:  # the first choices, for the stream too
            os.kill(pid, signal.SIGSTOP)
            self.addCleanup(os.kill, pid, signal.SIGCONT)
        for user in client, self.client():
            user.patience = 600
            self.assertEqual(user.withdraw(one(f"frozen{id(user)}"))[0].status, Status.CONFIRMED)
            self.assertGreater(user.balance().coins, 0)


class LedgerDownTest(ClusterCase):
    def test_the_error_says_so(self) -> None:
        client = self.client()
        client.withdraw(one("before"))
        os.kill(self.ledger_pid, signal.SIGSTOP)
        self.addCleanup(os.kill, self.ledger_pid, signal.SIGCONT)
        give_up = time.monotonic() + 30  # signers take some seconds to say so
        while True:
            with self.assertRaises(UnknownOutcome) as caught:
                client.withdraw(one("stuck"), timeout=2)
            if caught.exception.error or time.monotonic() > give_up:
                break
        self.assertIn("the ledger is down", str(caught.exception))
        self.assertEqual(getattr(caught.exception.error, "code", None), "no_ledger")
        self.assertGreaterEqual(caught.exception.results[0].status, Status.RECEIVED)
