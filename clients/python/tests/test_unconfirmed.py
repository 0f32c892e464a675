"""Unconfirmed deposits are only the word of signers' nodes, so two liars must change nothing."""

from dataclasses import asdict, replace
from typing import Any
from unittest import mock

from cluster import PAYEE, ClusterCase

from quorate import ALL, MinedPayment, Signer, Unconfirmed, UnconfirmedDeposit
from quorate.transport import Message, Transport

TRUE = UnconfirmedDeposit("a" * 64, 0, 1000, PAYEE, 7, "outside", 2)
HONEST = Unconfirmed(6, (TRUE,), (MinedPayment("b" * 64, 3),))
NOTHING = Unconfirmed(6, (), ())
call = Transport.call


class UnconfirmedTest(ClusterCase):
    def believed(self, *said: Unconfirmed | None) -> Unconfirmed:
        """Has the signers answer so, in the order in which they are first asked."""
        ranks: dict[str, int] = {}

        async def answer(transport: Transport, s: Signer, m: Message) -> Any:
            if not m.path.startswith("unconfirmed"):
                return await call(transport, s, m)
            if not (told := said[ranks.setdefault(s.url, len(ranks))]):
                raise ConnectionError
            return {k: list(v) if isinstance(v, tuple) else v for k, v in asdict(told).items()}

        with mock.patch.object(Transport, "call", answer):
            return self.client().unconfirmed()

    def test_the_simulated_ledger_has_none(self) -> None:
        for treasury in 0, ALL:
            self.assertEqual(self.client().unconfirmed(treasury=treasury), Unconfirmed(0, (), ()))

    def test_two_liars_change_nothing(self) -> None:
        forged = replace(TRUE, expected_amount=9000)
        for lie in (
            NOTHING,
            Unconfirmed(1, (replace(TRUE, confirmations=5), forged, forged), (), 5000),
            Unconfirmed(9, (replace(TRUE, dropped=True),), (MinedPayment("b" * 64, 1),) * 3),
        ):
            self.assertEqual(self.believed(lie, lie, *[HONEST] * 3, None, None), HONEST)
        self.assertEqual(HONEST.confirmations("b" * 64), 3)

    def test_the_last_signers_decide_a_tie(self) -> None:
        self.assertEqual(self.believed(*[NOTHING] * 4, *[HONEST] * 3), HONEST)
        self.assertEqual(self.believed(*[NOTHING] * 5, *[HONEST] * 2), NOTHING)
