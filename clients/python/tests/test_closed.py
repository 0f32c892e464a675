"""A group that has closed for good."""

import os
import subprocess

from cluster import PAYEE, ClusterCase

from quorate import Status, UnknownOutcome, Withdrawal


class ClosedTest(ClusterCase):
    def test_a_new_id_comes_back_at_once_and_a_known_one_is_answered(self) -> None:
        client, known = self.client(), Withdrawal("known", PAYEE, 50_000)
        client.withdraw([known], Status.RECEIVED)
        command = [os.environ["QUORATE"], "succession", "close", "--dir", str(self.folder / "dev")]
        for key in sorted(self.folder.rglob("*.key"))[:5]:
            subprocess.run([*command, "--key", key], check=True, capture_output=True)
        with self.assertRaises(UnknownOutcome) as caught:
            client.withdraw([Withdrawal("new", PAYEE, 50_000), known])
        self.assertEqual(getattr(caught.exception.error, "code", None), "closed")
        self.assertEqual(str(caught.exception.__cause__), "the treasury is closed")
        statuses = [r.status for r in caught.exception.results]
        self.assertEqual(statuses, [Status.UNKNOWN, Status.CONFIRMED])
