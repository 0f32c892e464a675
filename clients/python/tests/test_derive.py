"""Addresses, and the recovery of their funds by BDK, which shares no code with this project."""

import json
import os
import re
import subprocess
import unittest
from pathlib import Path

import bdkpython as bdk  # type: ignore[import-untyped]
from cluster import PAYEE, ClusterCase

from quorate import Addresses

SHARED = Path(__file__).parents[3] / "client" / "testdata"
REGTEST, EXTERNAL = bdk.Network.REGTEST, bdk.KeychainKind.EXTERNAL
AMOUNT = 100_000


def quorate(*args: object) -> str:
    return subprocess.check_output([os.environ["QUORATE"], *map(str, args)], text=True)


def addresses_of(charter: Path) -> Addresses:
    shown = json.loads(quorate("charter", "show", charter, "--json"))
    return Addresses(charter, shown["fingerprint"])


def wallet(descriptor: str) -> bdk.Wallet:
    parsed = bdk.Descriptor(descriptor, bdk.NetworkKind.TEST)
    return bdk.Wallet.create_single(parsed, REGTEST, bdk.Persister.new_in_memory())


def script(address: str) -> bdk.Script:
    return bdk.Address(address, REGTEST).script_pubkey()


def paying(addresses: list[str]) -> bdk.Transaction:
    outputs = [AMOUNT.to_bytes(8, "little") + b"\x22" + script(a).to_bytes() for a in addresses]
    version, one_input = (2).to_bytes(4, "little"), b"\x01" * 37 + bytes(5)
    return bdk.Transaction(
        b"".join([version, one_input, bytes([len(outputs)]), *outputs, bytes(4)])
    )


def recover(test: unittest.TestCase, imports: list[list[str]], funded: list[str]) -> None:
    """Five operators' descriptors must spend a coin at each funded address, and four must not."""
    spent: list[int] = []
    for descriptors in zip(*imports, strict=True):
        wallets = [wallet(descriptor) for descriptor in descriptors]
        for w in wallets:
            w.reveal_addresses_to(EXTERNAL, 100)
            w.apply_unconfirmed_txs([bdk.UnconfirmedTx(tx=paying(funded), last_seen=1)])
        psbt = bdk.TxBuilder().drain_wallet().drain_to(script(PAYEE)).finish(wallets[0])
        test.assertEqual([w.sign(psbt) for w in wallets], [False] * 4 + [True])
        spent += [i.previous_output.vout for i in psbt.extract_tx().input()]
    test.assertEqual(sorted(spent), list(range(len(funded))))


class VectorTest(unittest.TestCase):
    def test_addresses_are_those_of_the_go_client_and_of_the_descriptors(self) -> None:
        charter = SHARED / "charter.toml"
        addresses = addresses_of(charter)
        for line in (SHARED / "addresses.txt").read_text().splitlines():
            treasury, index, want = line.split()
            if want == "none":
                with self.assertRaises(ValueError):
                    addresses.address(int(index), wallet=0, treasury=int(treasury))
                continue
            self.assertEqual(addresses.address(int(index), wallet=0, treasury=int(treasury)), want)
            descriptors = quorate("charter", "descriptors", charter, "--treasury", treasury).split()
            theirs = wallet(descriptors[0 if index == "0" else -1])
            self.assertEqual(str(theirs.peek_address(EXTERNAL, int(index)).address), want)

    def test_no_wallet_is_assumed(self) -> None:
        self.assertRaisesRegex(
            TypeError, "wallet", addresses_of(SHARED / "charter.toml").address, 1
        )

    def test_another_charter_gives_no_addresses(self) -> None:
        with self.assertRaisesRegex(ValueError, "another fingerprint"):
            Addresses(SHARED / "charter.toml", "00" * 32)


class RecoveryTest(ClusterCase):
    def test_five_wallets_recover_all_funds_and_four_do_not(self) -> None:
        [charter] = self.folder.glob("dev/charters/*.toml")
        addresses = addresses_of(charter)
        funded = [addresses.address(i, wallet=0, treasury=t) for t in range(3) for i in (0, 1, 77)]
        imports = [
            re.findall(
                r"import +(\S+)",
                quorate("charter", "reveal-key", charter, "--count", 3, "--key", key),
            )
            for key in sorted(self.folder.rglob("*.key"))
        ]
        self.assertEqual(len(imports), 7)
        for operators in imports[:5], imports[2:]:
            recover(self, operators, funded)
