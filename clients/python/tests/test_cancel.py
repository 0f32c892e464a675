"""Requests that the operators cancel, and those whose fees would be too high."""

import json
import os
import re
import subprocess
import unittest
from dataclasses import replace

from cluster import PAYEE, ClusterCase
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from quorate import Result, Status, UnknownOutcome, Withdrawal
from quorate.ballot import contradicts


class OperatedCase(ClusterCase):
    def quorate(self, *args: str) -> str:
        command = [os.environ["QUORATE"], *args, "--dir", str(self.folder / "dev")]
        return subprocess.check_output(command, text=True)

    def vote(self, *args: str) -> None:
        for key in sorted(self.folder.rglob("*.key"))[:5]:
            self.quorate(*args, "--key", str(key))

    def adopt(self, settings: str, name: str, key: str) -> None:
        path = self.folder / "policy.toml"
        path.write_text(f"version = 1\n{settings}\n[[requester]]\nname = '{name}'\nkey = '{key}'\n")
        self.vote("rules", "propose", str(path))

    def listed(self) -> tuple[str, str]:
        first = json.loads(self.quorate("rules", "show", "--json"))["policy"]["requesters"][0]
        return first["name"], first["key"]


class CancelTest(OperatedCase):
    def test_a_call_that_waits_ends_with_the_refusal(self) -> None:
        client, loot, (name, key) = self.client(), Withdrawal("loot", PAYEE, 50_000), self.listed()
        spare = self.folder / "spare"
        command = [os.environ["QUORATE"], "keygen", "requester", "--name", name, "--dir", spare]
        passphrase = {**os.environ, "QUORATE_PASSPHRASE": "a passphrase for a test"}
        subprocess.check_output(list(map(str, command)), env=passphrase)
        other = re.findall("[0-9a-f]{64}", (spare / f"{name}.card").read_text())[0]
        self.adopt("share_up_to = 10\nshare_wait = '1h'", name, key)
        client.withdraw([loot], Status.RECEIVED)
        self.vote("pause")
        self.adopt("", name, other)
        self.adopt(f"deny = ['{PAYEE}']", name, key)
        waiting = client.submit([loot])
        self.vote("cancel", "--held")
        (r,) = waiting.result()
        self.assertEqual((r.status, r.refusal), (Status.REFUSED, "cancelled"))
        self.assertTrue(r.receipt)


class FeeLimitTest(OperatedCase):
    def test_it_comes_back_at_once(self) -> None:
        client = self.client()
        self.adopt("max_fee_percent = 0.01\nmin_fee_rate = 500", *self.listed())
        with self.assertRaises(UnknownOutcome) as caught:
            client.withdraw([Withdrawal("all", PAYEE, client.balance().spendable)])
        self.assertEqual(getattr(caught.exception.error, "code", None), "fee_limit")
        self.assertIn("above the policy's bound", str(caught.exception.__cause__))


class BallotTest(unittest.TestCase):
    def test_only_a_cancel_follows_an_acknowledgement(self) -> None:
        received = Result("a", Status.RECEIVED, PAYEE, 50_000)
        for refusal, lied in ("cancelled", False), ("amount_limit", True):
            refused = replace(received, status=Status.REFUSED, refusal=refusal)
            self.assertEqual(contradicts(received, refused), lied)


class LateCancelTest(OperatedCase):
    def test_its_receipt_holds_and_a_former_requester_gets_one(self) -> None:
        client, (_, key) = self.client(), self.listed()
        client.withdraw([Withdrawal("paid", PAYEE, 50_000)])
        [late] = client.cancel(["paid"])
        self.assertEqual(late.error and late.error.code, "too_late")
        client.verifier.check(late)

        other = Ed25519PrivateKey.generate().public_key().public_bytes_raw().hex()
        self.adopt(f"[[reader]]\nname = 'audit'\nkey = '{key}'", "desk", other)
        client.verifier.check(self.client().status(["paid"])[0])
