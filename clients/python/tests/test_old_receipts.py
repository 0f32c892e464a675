"""Receipts that signers make on demand."""

from cluster import PAYEE, ClusterCase

from quorate import Result, Status, Withdrawal
from quorate.receipt import height_of


class OldReceiptsTest(ClusterCase):
    flags = ("--ledger-delay", "0s")

    def test_settled_requests_have_receipts_after_a_restart(self) -> None:
        client, huge = self.client(), 2 * 10**15
        asked = [Withdrawal("paid", PAYEE, 50_000), Withdrawal("refused", PAYEE, huge)]
        settled = client.withdraw(asked)
        for batch in range(7):  # over a MiB, so that signers restart from a later checkpoint
            client.withdraw([Withdrawal(f"{batch}{i:0127}", PAYEE, huge) for i in range(1000)])
        self.restart()
        client = self.client()
        for results in client.status(["paid", "refused"]), client.withdraw(asked):
            self.assertEqual([r.status for r in results], [Status.CONFIRMED, Status.REFUSED])
            self.assertEqual(results[0].txid, settled[0].txid)
            for r in results:
                client.verifier.check(Result.from_json(r.to_json()))
                self.assertEqual(height_of(r.receipt), 0)
