"""Changes of members, against stand-ins that speak TLS. test/backup has real signers."""

import base64
import hashlib
import json
import ssl
import struct
import tempfile
import threading
import time
import unittest
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import replace
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import islice
from pathlib import Path
from typing import Any
from unittest import mock

from cluster import PAYEE
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey as Key
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from quorate import (
    Addresses,
    Charter,
    Client,
    Result,
    RetiredReceipt,
    Signer,
    Status,
    UnknownOutcome,
    Verifier,
)
from quorate.charter import load_file
from quorate.fingerprint import fingerprint_of
from quorate.seats import Seats
from quorate.transport import Message, Transport

GROUP, CHARTER = PAYEE, Charter(bytes(range(32)), 7)
VECTOR = Path(__file__).parents[3] / "internal/identity/charter/testdata/seats"


def public(key: Key) -> bytes:
    return key.public_key().public_bytes_raw()


def sha(*parts: bytes) -> bytes:
    return hashlib.sha256(b"".join(parts)).digest()


def signed(key: Key, block: bytes, heads: bytes) -> bytes:
    return key.sign(f"quorate block 2\n{GROUP}\n".encode() + block + heads)


class Members:
    """A committee with its secrets. It writes the bytes as the manual gives them."""

    def __init__(self) -> None:
        self.keys, self.era, self.id = [Key.generate() for _ in range(7)], 0, bytes(32)
        self.chain = b"quorate eras 1\n" + CHARTER.fingerprint

    def replacing(
        self, seat: int, url: str = "", key: Key | None = None, name: bytes = b""
    ) -> "Members":
        after, name = Members(), name or f"after{self.era}".encode()
        after.keys, after.era = list(self.keys), self.era + 1
        after.keys[seat] = key or Key.generate()
        body = b"\x02" + after.era.to_bytes(8) + bytes(80) + bytes([seat, len(name)]) + name
        body += public(after.keys[seat]) + bytes(33) + bytes([0, len(url)]) + url.encode()
        body += bytes(3)
        after.id = sha(b"quorate committee 1\n", CHARTER.fingerprint, self.id, body)
        signatures = (bytes([i]) + signed(self.keys[i], after.id, bytes(80)) for i in range(5))
        after.chain = self.chain + body + b"".join(signatures)
        return after

    def statement(self, seat: int, heads: bytes) -> tuple[bytes, bytes]:
        seating = b"\xff" + self.era.to_bytes(8) + self.id if self.era else b""
        block = sha(preimage := CHARTER.fingerprint + seating)
        return bytes([seat]) + block + heads + signed(self.keys[seat], block, heads), preimage


def proved(signers: Iterable[tuple[Members, int]], verifier: Verifier) -> Result:
    """Returns a request with a receipt that is made on demand."""
    r = Result("a", Status.RECEIVED, requester="shop", number=1, address=PAYEE, amount=5000)
    head = bytes(8) + sha(bytes(40), sha(b"\x01", verifier._leaf(0, r), bytes(32)))
    statements, preimages = zip(
        *(m.statement(s, head + bytes(40)) for m, s in signers), strict=True
    )
    data = b"\x02" + bytes(73) + struct.pack(">6I", 1, 1, 0, 0, 0, len(statements))
    data += b"".join(statements) + b"".join(len(p).to_bytes(4) + p for p in preimages)
    return replace(r, receipt=base64.b64encode(data).decode())


class Post(ThreadingHTTPServer):
    """A signer's server. Its rules and its deposits say whether it lies."""

    def __init__(self, folder: Path, key: Key, members: Callable[[], Members]) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.folder, self.members, self.url = (
            folder,
            members,
            f"https://127.0.0.1:{self.server_port}",
        )
        self.word, self.down, self.ended, self.old = 1000, False, False, False
        self.hold(key)
        threading.Thread(target=self.serve_forever, args=[0.01], daemon=True).start()

    def hold(self, key: Key) -> None:
        now, name, pem = datetime.now(UTC), x509.Name([]), self.folder / "server.pem"
        certificate = x509.CertificateBuilder(name, name, key.public_key(), 1, now, now)
        pem.write_bytes(
            certificate.sign(key, None).public_bytes(Encoding.PEM)
            + key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
        )
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(pem)
        self.context = context

    def finish_request(self, request: Any, address: Any) -> None:
        with suppress(OSError), self.context.wrap_socket(request, server_side=True) as secure:
            if not self.down:
                super().finish_request(secure, address)


class Handler(BaseHTTPRequestHandler):
    server: Post

    def log_message(self, *_: Any) -> None:
        pass

    def do_GET(self) -> None:
        post, members, (path, _, query) = (
            self.server,
            self.server.members(),
            self.path.partition("?"),
        )
        lacking = post.old and path.endswith("/eras")
        self.send_response(404 if lacking else 200)
        if members.era:
            self.send_header("Quorate-Era", str(members.era))
        if post.ended:
            self.send_header("Quorate-Era-Ended", "true")
        self.end_headers()
        if lacking:
            self.say({"error": {"code": "not_found", "message": "no such path", "final": True}})
        elif path.endswith("/eras"):
            self.say({"era": members.era, "chain": base64.b64encode(members.chain).decode()})
        elif path.endswith("/rules"):
            self.say({"word": post.word})
        else:
            self.stream(int(query.split("&")[0].removeprefix("after=")), members)

    def stream(self, number: int, members: Members) -> None:
        while self.server.members() is members:
            number += 1
            deposit = {
                "txid": f"{number:064x}",
                "index": 0,
                "address": PAYEE,
                "address_index": 0,
                "origin": "outside",
                "amount": self.server.word,
            }
            self.say({"sequence": number, "deposit": deposit})
            time.sleep(0.005)

    def say(self, v: Any) -> None:
        self.wfile.write(json.dumps(v).encode() + b"\n")


class MembersTest(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.founders = self.present = Members()
        self.posts = [self.post(key) for key in self.founders.keys]
        self.signers = [
            Signer(p.url, public(k)) for p, k in zip(self.posts, self.founders.keys, strict=True)
        ]

    def post(self, key: Key) -> Post:
        post = Post(self.folder, key, lambda: self.present)
        self.addCleanup(post.server_close)
        self.addCleanup(post.shutdown)
        return post

    def client(self, **options: Any) -> Client:
        client = Client(GROUP, self.signers, 5, Key.generate(), charter=CHARTER, **options)
        return self.enterContext(client)

    def change(self, seat: int) -> None:
        self.present = self.present.replacing(seat)
        self.posts[seat].hold(self.present.keys[seat])

    def conspire(self) -> None:
        """The leaver of seat 0 and two liars deny the change, and the others are out of reach."""
        key = Key.generate()
        self.present = self.present.replacing(0, self.post(key).url, key)
        for post in self.posts[:3]:
            post.members, post.word = lambda: self.founders, 666
        for post in self.posts[3:]:
            post.down = True

    def assert_waits_for_the_roll(self, ask: Callable[[float], object]) -> None:
        """Asks until a signer's answer has come, and been held back."""
        for _ in range(60):
            with self.assertRaises(UnknownOutcome) as caught:
                ask(0.7)
            if "roll call needs 5" in str(caught.exception):
                return
        self.fail(caught.exception)

    def test_no_call_fails_and_no_event_is_lost_while_all_seven_are_replaced(self) -> None:
        client = self.client()
        events, cursors = client.events(0), []
        for seat in range(7):
            self.change(seat)
            self.assertEqual(client.rules(), {"word": 1000})
            self.assertEqual(client.verifier.committee.era, seat + 1)
            cursors += [e.cursor for e in islice((e for e in events if not e.empty), 20)]
        self.assertEqual(cursors, list(range(1, 141)))

    def test_one_that_knows_none_of_the_keys_catches_up_and_keeps_the_proof(self) -> None:
        for seat in range(7):
            self.change(seat)
        file = self.folder / "charter.eras"
        self.client(eras_file=self.folder / "missing" / "charter.eras").rules()
        self.client(eras_file=file).rules()
        self.assertEqual(file.read_bytes(), self.present.chain)
        self.assertEqual(self.client(eras_file=file).verifier.committee.era, 7)
        file.write_bytes(self.present.chain[:-1])
        self.assertRaisesRegex(ValueError, "charter.eras", self.client, eras_file=file)

    def test_newcomers_are_found_by_their_cards_or_by_name(self) -> None:
        listed = {}
        for seat, old in enumerate(self.posts):
            url = self.post(key := Key.generate()).url
            if seat < 3:
                listed[f"after{seat}"] = url
            self.present = self.present.replacing(seat, "" if seat < 3 else url, key)
            old.down = True
        self.assertEqual(self.client(listing=lambda: listed).rules(), {"word": 1000})

    def test_a_newcomer_keeps_its_address_when_it_rotates(self) -> None:
        hals, plain = "http://127.0.0.1:1", "http://127.0.0.1:2"
        verifier = Verifier(GROUP, [s.identity for s in self.signers], 5, CHARTER)
        seats = Seats(verifier, [replace(s, url=plain) for s in self.signers])
        self.present = self.present.replacing(0, hals, name=b"hal").replacing(0, name=b"hal")
        seats.follow(self.present.chain)
        self.assertEqual(seats.signers[0].url, hals)
        seats.follow(self.present.replacing(0, name=b"ida").chain)
        self.assertEqual(seats.signers[0].url, "")

    def test_a_running_one_that_reaches_nobody_takes_a_new_file(self) -> None:
        client = self.client(eras_file=(file := self.folder / "charter.eras"))
        for seat, old in enumerate(self.posts):
            self.present = self.present.replacing(seat, self.post(key := Key.generate()).url, key)
            old.down = True
        file.write_bytes(self.present.chain)
        self.assertEqual(client.rules(), {"word": 1000})

    def test_a_leaver_and_two_liars_deceive_nobody(self) -> None:
        self.conspire()
        self.assert_waits_for_the_roll(self.client().rules)
        self.assert_waits_for_the_roll(lambda timeout: next(self.client().events(0, timeout)))
        self.assertEqual(self.client(roll_call=3).rules(), {"word": 666})  # the price of that
        (file := self.folder / "charter.eras").write_bytes(self.present.chain)
        self.assertRaises(UnknownOutcome, self.client(roll_call=1, eras_file=file).rules, 0.7)

    def test_what_liars_said_before_the_roll_call_is_void(self) -> None:
        self.conspire()
        client = self.client()
        events = client.events(0)

        def go_on() -> None:
            for post in self.posts:
                post.down = False

        threading.Timer(0.7, go_on).start()
        deposit = next(e.deposit for e in events if e.deposit)
        self.assertEqual((deposit.amount, client.rules()), (1000, {"word": 1000}))

    def test_a_vote_of_the_leaver_is_forgotten(self) -> None:
        self.conspire()
        self.posts[2].down = True
        client, call, heard = self.client(roll_call=1), Transport.call, set[str]()

        async def watch(transport: Transport, signer: Signer, m: Message) -> Any:
            v = await call(transport, signer, m)
            heard.add(signer.url)
            if len(heard) == 2:  # the third liar must own up to the change
                self.posts[2].members, self.posts[2].down = lambda: self.present, False
            elif len(heard) == 4:  # it has answered, and so has the newcomer
                for post in self.posts:
                    post.down = False
            return v

        with mock.patch.object(Transport, "call", watch):
            self.assertEqual(client.rules(), {"word": 1000})

    def test_signers_whose_era_has_ended_do_not_answer_the_roll(self) -> None:
        for post in self.posts[4:]:
            post.ended = True
        self.assert_waits_for_the_roll(self.client().rules)

    def test_signers_without_the_call_answer_the_roll(self) -> None:
        for post in self.posts:
            post.old, post.down = True, post in self.posts[5:]
        self.assertEqual(self.client().rules(), {"word": 1000})

    def test_the_roll_is_called_again_after_a_suspension(self) -> None:
        client = self.client()
        client.rules()
        self.conspire()
        with mock.patch("quorate.rollcall.stamp", lambda: (time.monotonic(), time.time() + 60)):
            self.assert_waits_for_the_roll(client.rules)

    def test_false_chains_move_nobody(self) -> None:
        self.change(0)
        client, later = self.client(), self.present.replacing(1)
        fork = self.founders.replacing(1).replacing(2)
        reused = self.present.replacing(1, key=self.founders.keys[0])
        for chain in fork.chain, reused.chain, later.chain[:-1] + b"x", self.founders.chain, b"":
            later.chain = chain
            client.rules()
            for post in self.posts[5:]:
                post.members = lambda: later
            with suppress(ValueError):
                client.verifier.follow(chain)
            client.close()
            client.rules()
            self.assertEqual(client.verifier.committee.id, self.present.id)

    def test_kept_receipts_are_checked_under_their_own_era(self) -> None:
        verifier, first = self.client().verifier, self.founders
        second = first.replacing(0)
        by_leaver = proved(((first, s) for s in (0, 1, 2)), verifier)
        by_stayers = proved(((first, s) for s in (1, 2, 3)), verifier)
        later = proved(((second, s) for s in (0, 1, 2)), verifier)
        verifier.check(by_leaver)
        self.assertRaisesRegex(ValueError, "after a change of members", verifier.check, later)
        verifier.follow(second.chain)
        verifier.check(later)
        verifier.check(by_stayers)
        self.assertRaises(RetiredReceipt, verifier.check, by_leaver)
        self.assertRaisesRegex(ValueError, "era", verifier.split, by_stayers.receipt, [by_stayers])
        for eras in (first, second, second), (second, second, first):
            mixed = proved(zip(eras, (1, 2, 3), strict=True), verifier)
            self.assertRaisesRegex(ValueError, "not all of the one era", verifier.check, mixed)

    def test_it_reads_the_chain_that_signers_write(self) -> None:
        charter = load_file(VECTOR / "charter.toml")
        fingerprint, chain = fingerprint_of(charter), (VECTOR / "charter.eras").read_bytes()
        address = Addresses(VECTOR / "charter.toml", fingerprint.hex()).address(0, wallet=0)
        identities = [bytes.fromhex(m["identity"]) for m in charter["member"]]
        founders = Verifier(address, identities, 5, Charter(fingerprint, 1)).committee
        last = founders.follow(chain)
        self.assertEqual((last.id.hex()[:16], last.chain()), ("2005c8f674825d43", chain))
        for i in range(len(chain)):
            with self.assertRaises(ValueError, msg=f"byte {i}"):
                founders.follow(chain[:i] + bytes([chain[i] ^ 1]) + chain[i + 1 :])
