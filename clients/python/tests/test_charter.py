"""What ties a receipt to one charter."""

import json
import os
import subprocess
import tomllib
from base64 import b64decode, b64encode
from contextlib import aclosing
from dataclasses import replace
from http.client import HTTPConnection
from typing import Any
from unittest import mock
from urllib.parse import urlsplit

from cluster import PAYEE, ClusterCase

from quorate import Charter, Client, Signer, Status, UnboundReceipt, Verifier, Withdrawal
from quorate.charter import load_group
from quorate.fingerprint import fingerprint_of
from quorate.receipt import _Receipt
from quorate.requester import Requester
from quorate.transport import Message, Transport

FULL_POLICY = f"""[policy]
max_amount = 5_000_000_000
min_amount = 1000
volume_limit = 9_000_000_000
volume_window = '36h30m'
min_fee_rate = 2
max_fee_rate = 900
max_fee_percent = 0.29
child_fee_budget = 0
max_coins = 40_000_000
merge_fee_rate = 5
share_up_to = 200
addresses = 10_000_000
share_wait = '1.25s'
allow = ['{PAYEE}']
deny = ['mipcBbFg9gMiCh81Kj8tqqdgoZub1ZJRfn']
review_above = 70_000
approvals = 1
expiry = '90m'
if_short = 'retry'
exempt = ['{PAYEE}']
approver = [{{name = 'ann', key = '{"58" + "66" * 31}'}}]
"""
PREDECESSOR = f"""
[predecessor]
address = '{PAYEE}'
requests = 300
digest = '{"ab" * 32}'
"""
BITCOIN = f"""
[bitcoin]
start_height = 800_000
start_hash = '{bytes(range(32)).hex()}'
confirmations = 3
cluster_count = 64
cluster_vsize = 101_000
"""


class CharterTest(ClusterCase):
    def test_fingerprints_are_the_programs(self) -> None:
        directory = tomllib.loads((self.folder / "dev" / "directory.toml").read_text())
        charter = self.folder / "dev" / directory["treasury"][0]["charter"]
        head, _, policy = charter.read_text().partition("[policy]")
        requesters = "[[policy.requester]]" + policy.partition("[[policy.requester]]")[2]
        terse = "\n".join(x for x in head.splitlines() if not x.startswith(("depth", "plan_")))
        whole = charter.read_text()
        limits = f"max_amount = 7000\nvolume_limit = 9000\nallow = ['{PAYEE}']\n"
        limited = requesters.replace("name =", limits + "name =")
        full, successor = head + FULL_POLICY + limited, whole + PREDECESSOR
        lone = head + "[policy.requester]" + requesters.split("[[policy.requester]]")[1]
        on_bitcoin = whole.partition("[opening]")[0] + BITCOIN
        backlog = full.replace("share_wait = '1.25s'", "share_backlog = 300")
        short = f"{terse}\n{requesters}"
        of_many = successor + "treasuries = 300\nsalvage = 'in-doubt'\nunproven = 1\n"
        of_many += f"earlier = '{tomllib.loads(successor)['predecessor']['address']}'\n"
        with self.assertRaisesRegex(ValueError, r"predecessor\.later"):
            fingerprint_of(tomllib.loads(successor + "later = 1\n"))
        for text in whole, full, short, successor, of_many, lone, on_bitcoin, backlog:
            path = self.folder / "other.toml"
            path.write_text(text)
            command = [os.environ["QUORATE"], "charter", "show", str(path), "--json"]
            shown = json.loads(subprocess.check_output(command))["fingerprint"]
            self.assertEqual(fingerprint_of(tomllib.loads(text)).hex(), shown.replace(" ", ""))

    def test_an_edited_file_is_read_as_the_program_reads_it(self) -> None:
        listing = (self.folder / "dev" / "directory.toml").read_text()
        name = tomllib.loads(listing)["treasury"][0]["charter"]
        members, _, policy = (self.folder / "dev" / name).read_text().partition("[policy]")
        head, *tables = members.split("[[member]]")
        text = "[[Member]]".join([head, *reversed(tables)]) + "[policy]" + policy
        directory, charter = self.folder / "edited-directory.toml", self.folder / "edited.toml"
        directory.write_text(listing.replace(name, charter.name), "utf-8-sig")
        charter.write_text(text, "utf-8-sig")
        signers, _, identity = load_group(directory, None)
        command = [os.environ["QUORATE"], "charter", "show", str(charter), "--json"]
        shown = json.loads(subprocess.check_output(command))
        self.assertEqual(identity.fingerprint.hex(), shown["fingerprint"].replace(" ", ""))
        self.assertEqual(signers, self.client().signers[::-1])
        charter.write_text(text.replace("deny =", "Deny = []\ndeny ="))
        with self.assertRaisesRegex(ValueError, "differ only in case"):
            load_group(directory, None)

    def test_a_receipt_proves_nothing_under_another_charter(self) -> None:
        client = self.client()
        [paid] = client.withdraw([Withdrawal("trial", PAYEE, 50_000)])
        own = client.verifier
        own.check(paid)
        other = Verifier(own.treasury, own.identities, own.quorum, Charter(bytes(32), 3))
        with self.assertRaisesRegex(ValueError, "another charter"):
            other.check(paid)
        with self.assertRaises(UnboundReceipt):
            Verifier(own.treasury, own.identities, own.quorum).check(paid)

    def test_what_is_signed_for_a_trial_is_refused(self) -> None:
        client = self.client()
        own = client.verifier
        assert own.charter
        for charter, why in {
            Charter(bytes(32), 3): "doesn't match",
            Charter(bytes(32), 2): "signed for another charter",
        }.items():
            trial = Verifier(own.treasury, own.identities, own.quorum, charter)
            item = json.dumps({"id": "replayed", "address": PAYEE, "amount": 50_000})
            m, _ = Requester(trial, client._requester.seats, client._requester._key, 1).batch(
                [item], bool
            )
            signer = HTTPConnection(urlsplit(client.signers[0].url).netloc)
            self.addCleanup(signer.close)
            signer.request("POST", f"/v1/treasuries/{own.treasury}/{m.path}", m.body, m.headers)
            self.assertIn(why, signer.getresponse().read().decode())
        self.assertEqual(client.status(["replayed"])[0].status, Status.UNKNOWN)

    def test_a_client_needs_the_charter(self) -> None:
        client = self.client()
        own, key = client.verifier, client._requester._key
        with self.assertRaisesRegex(ValueError, "from_directory"):
            Client(own.treasury, client.signers, own.quorum, key)

    def test_the_one_credential_names_even_an_early_charter(self) -> None:
        client = self.client()
        own, key = client.verifier, client._requester._key
        early = Verifier(own.treasury, own.identities, own.quorum, Charter(bytes(32), 2))
        headers = Requester(early, client._requester.seats, key, 1).read("balance").headers
        self.assertEqual(list(headers), ["Authorization"])
        _, expires, signature = headers["Authorization"].split(".")
        signed = f"quorate read v1\n{own.treasury}/{bytes(32).hex()}\n{expires}"
        key.public_key().verify(bytes.fromhex(signature), signed.encode())

    def test_receipts_that_name_no_charter_are_believed_only_together(self) -> None:
        client, call, lines = self.client(), Transport.call, Transport.lines
        asked: list[Any] = []

        def unbind(answer: Any) -> Any:
            for sent in answer.get("receipts", []):
                names = sum(4 + len(p) for p in _Receipt.decode(sent["receipt"]).preimages or ())
                sent["receipt"] = b64encode(
                    bytes([1]) + b64decode(sent["receipt"])[1:-names]
                ).decode()
            return answer

        async def old(transport: Transport, s: Signer, m: Message) -> Any:
            answer = unbind(await call(transport, s, m))
            asked.extend([answer] if m.path.startswith("withdrawals") else [])
            return answer

        async def old_lines(transport: Transport, s: Signer, m: Message) -> Any:
            async with aclosing(lines(transport, s, m)) as stream:
                async for line in stream:
                    yield unbind(line)

        with mock.patch.multiple(Transport, call=old, lines=old_lines):
            [paid] = client.withdraw([Withdrawal("old", PAYEE, 50_000)])
        self.assertEqual((paid.status, paid.receipt), (Status.CONFIRMED, ""))
        self.assertGreaterEqual(len(asked), client.vouchers)
        received = replace(paid, status=Status.RECEIVED, txid="")
        with self.assertRaises(UnboundReceipt):
            client.verifier.check(replace(received, receipt=asked[0]["receipts"][0]["receipt"]))
