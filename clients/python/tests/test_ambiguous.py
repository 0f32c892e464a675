"""An id that release 0.1.0 recorded under a retired name."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any
from unittest import mock

from cluster import PAYEE, ClusterCase

from quorate import Signer, Status, UnknownOutcome, Withdrawal
from quorate.transport import Message, Transport

ERROR = {"code": "ambiguous", "message": "send it again", "field": "id", "final": False}


@contextmanager
def ambiguous(signers: list[Signer]) -> Iterator[None]:
    """These signers call the id "old" ambiguous until it has been sent."""
    real = Transport.call

    async def call(transport: Transport, signer: Signer, m: Message) -> Any:
        answer = await real(transport, signer, m)
        for r in answer.get("results", ()) if signer in signers else ():
            if r == {"id": "old", "status": "unknown"}:
                r["error"] = ERROR
        return answer

    with mock.patch.object(Transport, "call", call):
        yield


class AmbiguousTest(ClusterCase):
    def test_it_takes_three_signers_and_ends_with_a_retry(self) -> None:
        client = self.client()
        with ambiguous(client.signers[:2]):
            self.assertIsNone(client.status(["old"])[0].error)
        with ambiguous(client.signers):
            with self.assertRaisesRegex(UnknownOutcome, "send it again") as caught:
                client.status(["never sent", "old"], timeout=20)
            self.assertEqual([r.ambiguous for r in caught.exception.results], [False, True])
            client.withdraw([Withdrawal("old", PAYEE, 50_000)])
            self.assertEqual(client.status(["old"])[0].status, Status.CONFIRMED)

    def test_an_ambiguous_withdrawal_is_not_sent_again_with_the_others(self) -> None:
        real = Transport.call

        async def screen(transport: Transport, signer: Signer, m: Message) -> Any:
            if not m.body or b'"screened"' not in m.body:
                return await real(transport, signer, m)
            beside = {**ERROR, "code": "undecided"}
            errors = {"beside": beside, "screened": ERROR}
            sent = [(id, e) for id, e in errors.items() if f'"{id}"'.encode() in m.body]
            return {"results": [{"id": id, "status": "unknown", "error": e} for id, e in sent]}

        both = [Withdrawal(id, PAYEE, 50_000) for id in ("beside", "screened")]
        with (
            mock.patch.object(Transport, "call", screen),
            self.assertRaises(UnknownOutcome) as caught,
        ):
            self.client().withdraw(both, timeout=20)
        beside, screened = caught.exception.results
        self.assertEqual((beside.status, screened.ambiguous), (Status.CONFIRMED, True))
