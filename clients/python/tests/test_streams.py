"""A signer that streams confirmations late, or never, must cost a bounded time."""

import asyncio
import time
from collections import OrderedDict
from collections.abc import AsyncIterator, Callable
from contextlib import aclosing
from typing import Any
from unittest import mock

from cluster import PAYEE, ClusterCase

from quorate import Signer, Status, UnknownOutcome, Withdrawal
from quorate.call import Call
from quorate.follower import Follower
from quorate.transport import Message, Transport


class StreamsTest(ClusterCase):
    def lie(self, tell: Callable[[Any], Any]) -> list[Signer]:
        """Makes the first signer to stream change each line. Returns those that have streamed."""
        real, streams = Transport.lines, []

        async def lines(transport: Transport, signer: Signer, m: Message) -> AsyncIterator[Any]:
            streams.append(signer)
            async with aclosing(real(transport, signer, m)) as said:
                async for line in said:
                    yield tell(line) if signer == streams[0] else line

        self.enterContext(mock.patch.object(Transport, "lines", lines))
        self.enterContext(mock.patch("quorate.feed._QUIET", 60))  # so that only a lie moves it
        self.enterContext(mock.patch.multiple("quorate.feed", _LULL=60, _BUSY_LULL=60))
        return streams

    def test_naming_a_withheld_request_afterwards_is_no_excuse(self) -> None:
        paid: list[Any] = []
        client = self.client()
        streams = self.lie(lambda line: {"position": line["position"], "results": paid[-1:]})
        for i in range(6):
            [r] = client.withdraw([Withdrawal(f"late{i}", PAYEE, 50_000)])
            paid.append({"id": r.id})
            if len(streams) > 1:
                break
        self.assertNotEqual(streams[-1], streams[0])

    def test_a_withheld_request_is_looked_up_before_its_deadline(self) -> None:
        client = self.client()
        self.lie(lambda line: {"position": line["position"]})
        client.withdraw([Withdrawal("first", PAYEE, 50_000)])
        client._engine().batcher._book.usual = 1000  # as after a long stall
        [r] = client.withdraw([Withdrawal("hurried", PAYEE, 50_000)], timeout=4)
        self.assertEqual(r.status, Status.CONFIRMED)

    def test_the_oldest_call_is_looked_up_whatever_the_crowd(self) -> None:
        book = mock.Mock(usual=30, calls={}, waiting=OrderedDict())
        for n in range(30):
            crowd = [Withdrawal(f"{n}-{i}", PAYEE, 50_000) for i in range(1000)]
            call = Call(crowd, Status.CONFIRMED, 600, mock.Mock(), None)
            book.calls[call] = 0
            book.waiting.update((item, time.monotonic() - 60) for item in call.items)
        hidden = next(iter(book.waiting))
        book.waiting.move_to_end(hidden)  # it has had its turn
        follower = Follower(mock.MagicMock(), mock.Mock(), book, print)
        self.assertIn(hidden, follower._overdue(64))
        self.assertNotIn(hidden, follower._overdue(64))

    def test_a_call_that_the_stream_does_not_serve_is_polled(self) -> None:
        client = self.client()
        client.withdraw([Withdrawal("warm", PAYEE, 50_000)])
        bad: Any = 50_000.0
        call = [Withdrawal("beside", PAYEE, 50_000), Withdrawal("float", PAYEE, bad)]
        with mock.patch("quorate.follower.Follower._overdue", return_value=[]):
            self.assertEqual(client.withdraw(call, timeout=10)[0].status, Status.CONFIRMED)

    def assert_stuck(self, first: Callable[[int], Any], heartbeat: Any) -> None:
        streams: list[Signer] = []

        async def lines(_: Transport, signer: Signer, __: Message) -> AsyncIterator[Any]:
            streams.append(signer)
            yield first(len(streams))
            while True:
                await asyncio.sleep(0.01)
                yield heartbeat

        with mock.patch.object(Transport, "lines", lines), self.assertRaises(UnknownOutcome):
            next(self.client().events(0, 1))

    def test_events_end_while_signers_cannot_read_old_ones(self) -> None:
        behind = {"cursor": 0, "behind": True}
        self.assert_stuck(lambda _: behind, behind)

    def test_events_end_while_signers_differ_on_the_next(self) -> None:
        deposit = {
            "txid": "00" * 32,
            "index": 0,
            "address": PAYEE,
            "address_index": 0,
            "origin": "outside",
        }
        self.assert_stuck(
            lambda n: {"sequence": 1, "deposit": {**deposit, "amount": n}}, {"cursor": 1}
        )
