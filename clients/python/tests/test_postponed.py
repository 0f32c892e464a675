import asyncio
from typing import Any
from unittest import mock

from cluster import PAYEE, ClusterCase

from quorate import Status, UnknownOutcome, Withdrawal
from quorate.signer import Signer
from quorate.transport import Message, Transport

PAUSED = {"code": "paused", "message": "paused", "final": False}


class PostponedTest(ClusterCase):
    def outcome(self, timeout: float) -> UnknownOutcome:
        """Signers answer the first batch with `paused`, and no other."""
        real, first = Transport.call, list[bytes | None]()

        async def call(transport: Transport, signer: Signer, m: Message) -> Any:
            if not m.path.startswith("withdrawals"):
                return await real(transport, signer, m)
            first.append(m.body)
            if m.body != first[0]:
                await asyncio.Event().wait()
            return {"results": [{"id": "a", "status": "unknown", "error": PAUSED}]}

        client = self.client()
        with mock.patch.object(Transport, "call", call), self.assertRaises(UnknownOutcome) as e:
            client.withdraw([Withdrawal("a", PAYEE, 50_000)], timeout=timeout)
        return e.exception

    def test_a_pause_is_not_the_reason_once_a_resend_goes_unanswered(self) -> None:
        unknown = self.outcome(4)
        self.assertNotEqual(getattr(unknown.error, "code", None), "paused")
        self.assertEqual([(r.status, r.error) for r in unknown.results], [(Status.UNKNOWN, None)])

    def test_a_resend_on_its_way_leaves_the_outcome_unknown(self) -> None:
        unknown = self.outcome(1.9)
        self.assertEqual(getattr(unknown.error, "code", None), "paused")
        self.assertIn("the outcome is unknown", str(unknown))
