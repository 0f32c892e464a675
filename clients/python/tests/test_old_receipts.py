"""Receipts that signers make on demand."""

import asyncio
from collections.abc import AsyncIterator
from typing import Any
from unittest import mock

from cluster import PAYEE, ClusterCase

from quorate import Client, Result, Signer, Status, Withdrawal
from quorate.receipt import height_of
from quorate.transport import Message, Transport


class OldReceiptsTest(ClusterCase):
    flags = ("--ledger-delay", "0s")

    def test_settled_requests_have_receipts_after_a_restart(self) -> None:
        client, huge = self.client(), 2 * 10**15
        asked = [Withdrawal("paid", PAYEE, 50_000), Withdrawal("refused", PAYEE, huge)]
        settled = client.withdraw(asked)
        for batch in range(7):  # over a MiB, so that signers restart from a later checkpoint
            client.withdraw([Withdrawal(f"{batch}{i:0127}", PAYEE, huge) for i in range(1000)])
        client.close()  # or its stream would come back, perhaps to the mock below
        self.restart()
        client = self.client()
        for results in client.status(["paid", "refused"]), client.withdraw(asked):
            self.assertEqual([r.status for r in results], [Status.CONFIRMED, Status.REFUSED])
            self.assertEqual(results[0].txid, settled[0].txid)
            for r in results:
                client.verifier.check(Result.from_json(r.to_json()))
                self.assertEqual(height_of(r.receipt), 0)
        self.check_that_a_stream_may_not_use_one(client, asked[0], results[0])

    def check_that_a_stream_may_not_use_one(self, client: Client, w: Withdrawal, r: Result) -> None:
        """It has no height, so it could hide any delay."""
        receipts, streams, excused = [{"receipt": r.receipt, "results": [0]}], [], []

        async def call(*_: object) -> None:
            await asyncio.Event().wait()

        async def lines(_: Transport, signer: Signer, m: Message) -> AsyncIterator[Any]:
            yield {"position": 5}
            streams.append(stream := object())  # a signer's later one may find the request settled
            yield {"position": 6, "results": [r.to_json()], "receipts": receipts}
            excused.append(stream)

        client.close()
        with mock.patch.multiple(Transport, call=call, lines=lines), client:
            self.assertEqual(client.withdraw([w]), [r])
            client._engine().read(lambda _: asyncio.sleep(0), 30).result()  # some more turns
        self.assertNotIn(streams[0], excused)
