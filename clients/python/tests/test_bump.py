from cluster import PAYEE, ClusterCase

from quorate import Status, Withdrawal


class BumpTest(ClusterCase):
    def test_one_that_makes_no_child_says_why_and_uses_up_no_id(self) -> None:
        client, w = self.client(), Withdrawal("slow", PAYEE, 5000)
        self.assertIn("no request", str(client.bump(w.id, 50).error))
        self.assertEqual(client.withdraw([w])[0].status, Status.CONFIRMED)
        self.assertIn("simulated ledger", str(client.bump(w.id, 50).error))
        self.assertEqual(getattr(client.bump(w.id, 0).error, "code", ""), "malformed")
        with self.assertRaisesRegex(ValueError, "a fee rate"):
            client.bump(w.id, -1)
