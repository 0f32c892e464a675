"""What a client shows the signers of how far their group had got."""

from base64 import b64decode
from unittest import mock

import aiohttp
from cluster import PAYEE, ClusterCase

from quorate import Withdrawal
from quorate.receipt import _Receipt, height_of


class MilestoneTest(ClusterCase):
    def test_a_call_shows_the_epoch_of_the_last_refusal(self) -> None:
        client = self.client()
        [refused] = client.withdraw([Withdrawal("too-large", PAYEE, 10**15)])
        text = client.verifier.milestone
        milestone = _Receipt.decode(text)
        self.assertEqual(milestone.height, height_of(refused.receipt))
        self.assertEqual(b64decode(text)[74:86], (1).to_bytes(12))  # no facts, and one sibling
        client.verifier._check_certificate(
            milestone, milestone.siblings[0], client.verifier.committee
        )
        request = aiohttp.ClientSession.request
        with (
            mock.patch("quorate.transport._SHOW_EVERY", 0),
            mock.patch.object(aiohttp.ClientSession, "request", autospec=True) as spy,
        ):
            spy.side_effect = request
            client.withdraw([Withdrawal("after", PAYEE, 50_000)])
        shown = [call.kwargs["headers"].get("Quorate-Milestone") for call in spy.call_args_list]
        self.assertIn(text, shown)

    def test_a_client_that_only_reads_learns_one(self) -> None:
        writer, reader = self.client(), self.client()
        [refused] = writer.withdraw([Withdrawal("far-too-large", PAYEE, 10**15)])
        writer.balance()  # its rounds bring every signer the attestations
        reader.balance()
        self.assertEqual(height_of(reader.verifier.milestone), height_of(refused.receipt))
