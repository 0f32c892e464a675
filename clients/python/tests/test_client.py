"""Runs the client against `quorate dev`. $QUORATE is the program."""

import json
import os
import re
import signal
import ssl
import subprocess
import tempfile
import threading
import time
import unittest
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from typing import Any

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from quorate import Client, Rejected, Signer, Status, UnknownOutcome, Withdrawal, load_key

PAYEE = "bcrt1qvys8qctev4jjqen0wgs8zat0wfshgefwljumjc"


class ClusterTest(unittest.TestCase):
    folder: Path
    treasury: str
    pids: list[int]

    @classmethod
    def setUpClass(cls) -> None:
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        command = [os.environ["QUORATE"], "dev", "--dir", str(cls.folder / "dev")]
        dev = cls.enterClassContext(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        cls.addClassCleanup(dev.send_signal, signal.SIGINT)
        assert dev.stdout
        said = ""
        while "ready" not in said:
            line = dev.stdout.readline()
            assert line, f"quorate dev ended early:\n{said}"
            said += line
        cls.treasury = re.findall(r"treasury (\w+)", said)[0]
        cls.pids = [int(pid) for pid in re.findall(r"signer\d+ +pid (\d+)", said)]

    def client(self, key: Ed25519PrivateKey | None = None) -> Client:
        key = key or load_key(self.folder / "dev" / "requester.pem")
        client = Client.from_directory(self.folder / "dev" / "directory.toml", self.treasury, key)
        client._first = 0
        return client

    def liar(self, result: dict[str, Any], tls: ssl.SSLContext | None = None) -> str:
        """Starts a server that gives this one result to any call, and returns its URL."""
        return self.serve(lambda: [json.dumps({"results": [result]}).encode()], tls)

    def serve(
        self, answer: Callable[[], Iterable[bytes]], tls: ssl.SSLContext | None = None
    ) -> str:
        """Starts a server that answers any call in these pieces, and returns its URL."""

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                self.rfile.read(int(self.headers["Content-Length"]))
                self.send_response(200)
                self.end_headers()
                with suppress(OSError):
                    for piece in answer():
                        self.wfile.write(piece)

            def log_message(self, format: str, *args: Any) -> None:
                pass

        server = self.enterContext(HTTPServer(("127.0.0.1", 0), Handler))
        if tls:
            server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        self.addCleanup(server.shutdown)
        return f"{'https' if tls else 'http'}://127.0.0.1:{server.server_port}"

    def test_pays_once(self) -> None:
        client = self.client()
        before = client.balance().balance
        batch = [Withdrawal('a "1"', PAYEE.upper(), 50_000), Withdrawal("a2", PAYEE, 50_000)]
        first = client.withdraw(batch)
        self.assertEqual([r.status for r in first], [Status.CONFIRMED] * 2)
        self.assertNotEqual(first[0].txid, first[1].txid)
        self.assertEqual(client.withdraw(batch), first)
        self.assertEqual(client.status([w.id for w in batch]), first)
        self.assertLess(client.balance().balance, before - 100_000)

    def test_final_errors_disturb_no_other(self) -> None:
        results = self.client().withdraw(
            [
                Withdrawal("b1", PAYEE, 50_000),
                Withdrawal("b1", PAYEE, 60_000),
                Withdrawal("b2", PAYEE, 1),
                Withdrawal("b3", PAYEE, 2_000_000_000_000_000),
            ]
        )
        codes = [r.error and r.error.code for r in results]
        self.assertEqual(codes, [None, "conflict", "invalid_amount", "insufficient_funds"])
        self.assertEqual(results[0].status, Status.CONFIRMED)

    def test_stranger_is_rejected(self) -> None:
        with self.assertRaises(Rejected) as caught:
            self.client(Ed25519PrivateKey.generate()).withdraw([Withdrawal("c", PAYEE, 50_000)])
        self.assertEqual(caught.exception.error.code, "unknown_requester")
        client = self.client(Ed25519PrivateKey.generate())
        client.signers[0] = Signer(self.liar({}), b"")  # which might have taken the batch
        with self.assertRaises(UnknownOutcome):
            client.withdraw([Withdrawal("c", PAYEE, 50_000)])

    def test_frozen_signers(self) -> None:
        client, batch = self.client(), [Withdrawal("d", PAYEE, 50_000)]
        client.patience = 0.5
        for pid in self.pids[:3]:
            os.kill(pid, signal.SIGSTOP)
            self.addCleanup(os.kill, pid, signal.SIGCONT)
        with self.assertRaises(UnknownOutcome):  # four are no quorum
            client.withdraw(batch, timeout=2.5)
        os.kill(self.pids[2], signal.SIGCONT)
        self.assertEqual(client.withdraw(batch)[0].status, Status.CONFIRMED)

    def test_two_liars_are_not_believed(self) -> None:
        refusal = {"code": "insufficient_funds", "message": "no", "final": True}
        lies: list[dict[str, Any]] = [
            {"id": "e1", "status": "refused", "error": refusal},
            {"id": "e2", "status": "received", "address": PAYEE, "amount": 50_000},
        ]
        for lie in lies:
            client = self.client()
            client.signers[:2] = [Signer(self.liar(lie), b"")] * 2
            result = client.withdraw([Withdrawal(lie["id"], PAYEE, 50_000)])[0]
            self.assertEqual(result.status, Status.CONFIRMED)

    def test_no_answer_stops_or_holds_the_client(self) -> None:
        def drip() -> Iterator[bytes]:
            for _ in range(300):
                time.sleep(0.05)
                yield b" "

        endless = b'{"results":[{"id":"f","status":"received","amount":1e999}]}'
        answers: list[Callable[[], Iterable[bytes]]] = [
            lambda: [endless],
            lambda: [b"[" * 1_000_000],
            drip,
        ]
        for answer in answers:
            client = self.client()
            client.signers[0], client.patience = Signer(self.serve(answer), b""), 0.5
            result = client.withdraw([Withdrawal("f", PAYEE, 50_000)], Status.RECEIVED, 10)[0]
            self.assertIsNone(result.error)

    def test_removed_key_does_not_refuse_an_earlier_try(self) -> None:
        removed = {"code": "unknown_requester", "message": "no", "final": True}
        whole = self.serve(lambda: [json.dumps({"error": removed}).encode()])
        item = self.liar({"id": "g", "status": "unknown", "error": removed})
        for url in whole, item:
            client = self.client()
            client.signers = [Signer(self.serve(lambda: []), b"")] + [Signer(url, b"")] * 6
            with self.assertRaises(UnknownOutcome):
                client.withdraw([Withdrawal("g", PAYEE, 50_000)])

    def test_tls_is_pinned(self) -> None:
        key, now, name = Ed25519PrivateKey.generate(), datetime.now(UTC), x509.Name([])
        certificate = x509.CertificateBuilder(name, name, key.public_key(), 1, now, now)
        pem = self.folder / "server.pem"
        pem.write_bytes(
            certificate.sign(key, None).public_bytes(Encoding.PEM)
            + key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
        )
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(pem)
        url = self.liar({}, context)
        pinned = Signer(url, key.public_key().public_bytes_raw())
        self.assertEqual(pinned.call("/", b"{}", {}, 10), {"results": [{}]})
        with self.assertRaisesRegex(ConnectionError, "another identity"):
            Signer(url, bytes(32)).call("/", b"{}", {}, 10)
        with self.assertRaises(ValueError):
            Signer("http://signer.invalid", bytes(32))
