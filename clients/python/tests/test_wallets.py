"""Changes of the wallet in a running group, and the recovery of every wallet's funds by BDK."""

import os
import re
import shutil
import signal
import subprocess
import time
import tomllib
from pathlib import Path

from cluster import ClusterCase
from test_derive import addresses_of, quorate, recover

from quorate import Client, DepositAddress, Rejected, Status, Withdrawal, load_key


class WalletsTest(ClusterCase):
    flags = ("--addresses", "100")

    def key_files(self) -> list[Path]:
        return sorted(k for k in self.folder.glob("dev/hosts/*/*.key") if "wallet" not in k.name)

    def change_wallet(self, rekeyed: range) -> None:
        dev, keys, cards = self.folder / "dev", self.key_files(), []
        for seat in rekeyed:
            cards.append(self.folder / f"{time.monotonic_ns()}.card")
            quorate("members", "rekey", "--dir", dev, "--key", keys[seat], "--card", cards[-1])
            os.kill(self.pids[seat], signal.SIGHUP)
        propose = "members", "propose", "--dir", dev, "--wallet", *cards
        deadline = time.monotonic() + 60
        while True:  # until the signers have loaded their keys
            try:
                quorate(*propose, "--key", keys[0], "--dry-run")
                break
            except subprocess.CalledProcessError:
                self.assertLess(time.monotonic(), deadline)
                time.sleep(0.1)
        for key in keys[:5]:
            said = quorate(*propose, "--key", key)
        self.assertIn("gives the addresses", said)

    def test_clients_follow_and_five_keys_recover_each_wallet(self) -> None:
        own = self.folder / "own"  # nothing but this client writes there
        shutil.copytree(self.folder / "dev" / "charters", own / "charters")
        shutil.copy(self.folder / "dev" / "directory.toml", own)
        key = load_key(self.folder / "dev" / "requester.pem")
        client = self.enterContext(
            Client.from_directory(own / "directory.toml", self.treasury, key)
        )
        [charter] = own.glob("charters/*.toml")
        offline = addresses_of(charter)

        shown = client.deposit_addresses(7)
        for number, rekeyed in enumerate((range(2), range(1, 7)), 1):
            self.change_wallet(rekeyed)
            self.assertRaises(ValueError, offline.address, 7, wallet=number)
            shown += client.deposit_addresses(7)
            theirs = quorate("address", 7, "--dir", self.folder / "dev").strip()
            self.assertEqual(shown[-1], DepositAddress(0, 7, number, theirs))
            self.assertEqual(offline.address(7, wallet=number), theirs)
        addresses = [a.address for a in shown]
        self.assertEqual(addresses, [offline.address(7, wallet=n) for n in range(3)])
        self.assertRaises(ValueError, offline.address, 7, wallet=3)
        with self.assertRaisesRegex(Rejected, "watches 100 addresses"):
            client.deposit_addresses(100, 2)

        paid = client.withdraw([Withdrawal(address, address, 50_000) for address in addresses])
        self.assertEqual([r.status for r in paid], [Status.CONFIRMED] * 3)
        came = set()
        for event in client.events(0, statuses=[]):
            if event.deposit:
                came.add((event.deposit.wallet, event.deposit.address))
            if len(came) == 3:
                break
        self.assertEqual(came, set(enumerate(addresses)))

        funded = [
            offline.address(index, treasury=treasury, wallet=number)
            for number in range(3)
            for treasury in range(2)
            for index in (0, 1, 77)
        ]
        reveal = "charter", "reveal-key", charter, "--count", 2, "--key"
        imports = [re.findall(r"import +(\S+)", quorate(*reveal, k)) for k in self.key_files()[:5]]
        recover(self, imports, funded)

        # This comes last, since it gives all the old coins up.
        dev, all_bitcoin = self.folder / "dev", 21_000_000 * 10**8
        for seat in self.key_files()[:5]:
            quorate("wallet", "close", 1, "--write-off", all_bitcoin, "--dir", dev, "--key", seat)
        deadline = time.monotonic() + 60
        while "wallet 1, closed" not in quorate("members", "show", "--dir", dev, "--key", seat):
            self.assertLess(time.monotonic(), deadline)
        self.assertEqual(client.deposit_addresses(7), shown[-1:])
        with self.assertRaisesRegex(ValueError, "wallet 0 is closed"):
            offline.address(7, wallet=0)
        self.assertEqual(offline.address(7, wallet=2), addresses[-1])

        cursor, directory = client.balance().cursor, (dev / "directory.toml").read_text()
        ledger = tomllib.loads(directory)["treasury"][0]["ledger"]
        quorate("faucet", "--ledger", ledger, "--to", addresses[0], "--amount", 60_000)
        event = next(e for e in client.events(cursor, uncredited=True) if not e.empty)
        [late] = client.uncredited().items
        self.assertEqual((event.uncredited, event.deposit), (late, None))
        self.assertEqual((late.address, late.uncredited_amount), (addresses[0], 60_000))
        self.assertTrue(next(client.events(cursor)).empty)
