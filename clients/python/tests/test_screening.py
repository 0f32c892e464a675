"""A frozen deposit is credited once, after its release."""

import os
import subprocess
import time
import tomllib

from cluster import PAYEE
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from test_cancel import OperatedCase

from quorate import Rejected


class ScreeningTest(OperatedCase):
    def test_one_is_released_and_one_goes_back(self) -> None:
        key = Ed25519PrivateKey.generate()
        entry = f"name = 'desk'\nkey = '{key.public_key().public_bytes_raw().hex()}'\n"
        rules, path = self.quorate("rules", "show", "--toml"), self.folder / "policy.toml"
        path.write_text(f"screen_deposits = true\n{rules}[[approver]]\n{entry}")
        self.vote("rules", "propose", str(path))
        shop, desk = self.client(), self.client(key)
        credited = shop.deposits(limit=1000).next
        directory = tomllib.loads((self.folder / "dev" / "directory.toml").read_text())
        ledger, home = directory["treasury"][0]["ledger"], self.quorate("address", "0").strip()
        faucet = ["faucet", "--ledger", ledger, "--to", home, "--amount", "70000", "--count", "2"]
        subprocess.check_output([os.environ["QUORATE"], *faucet])
        deadline = time.monotonic() + 60
        while shop.balance().frozen < 140_000 and time.monotonic() < deadline:
            time.sleep(0.01)

        clean, tainted = shop.screened().items
        self.assertEqual((clean.status, clean.screened_amount), ("frozen", 70_000))
        self.assertEqual(shop.deposits(credited).items, ())
        self.vote("frozen", "return", tainted.coin, "--to", PAYEE)
        for client, coin, code in (
            (shop, clean.coin, "forbidden"),
            (desk, "0" * 64 + ":0", "not_found"),
            (desk, tainted.coin, "too_late"),
        ):
            with self.assertRaises(Rejected) as no:
                client.release(coin)
            self.assertEqual(no.exception.error.code, code)
        self.assertRaises(ValueError, desk.release, "nonsense")

        for _ in range(2):
            self.assertEqual(desk.release(clean.coin).released_by, "desk")
        coins = [f"{d.txid}:{d.index}" for d in shop.deposits(credited).items]
        self.assertEqual(coins, [clean.coin])
        books = shop.statement()
        self.assertEqual(sum(row.frozen_change for row in books.rows), books.frozen_closing)
        self.assertEqual(sum(row.kind == "frozen" for row in books.rows), 2)
