"""A cluster for tests, from `quorate dev`. $QUORATE is the program."""

import os
import re
import signal
import subprocess
import tempfile
import unittest
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from quorate import Client, load_key

PAYEE = "bcrt1qvys8qctev4jjqen0wgs8zat0wfshgefwljumjc"


class ClusterCase(unittest.TestCase):
    folder: Path
    treasury: str
    pids: list[int]
    ledger_pid: int
    dev: subprocess.Popen[str]
    flags: tuple[str, ...] = ()

    @classmethod
    def setUpClass(cls) -> None:
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.start()

    @classmethod
    def restart(cls) -> None:
        cls.dev.send_signal(signal.SIGINT)
        cls.dev.communicate()
        cls.start()

    @classmethod
    def start(cls) -> None:
        command = [os.environ["QUORATE"], "dev", "--dir", str(cls.folder / "dev"), *cls.flags]
        dev = cls.enterClassContext(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        cls.addClassCleanup(dev.send_signal, signal.SIGINT)
        cls.dev = dev
        assert dev.stdout
        said = ""
        while "ready" not in said:
            line = dev.stdout.readline()
            assert line, f"quorate dev ended early:\n{said}"
            said += line
        cls.treasury = re.findall(r"treasury (\w+)", said)[0]
        cls.ledger_pid = int(re.findall(r"ledger\d* +pid (\d+)", said)[0])
        cls.pids = [int(pid) for pid in re.findall(r"signer\d+ +pid (\d+)", said)]

    def client(self, key: Ed25519PrivateKey | None = None) -> Client:
        key = key or load_key(self.folder / "dev" / "requester.pem")
        client = Client.from_directory(self.folder / "dev" / "directory.toml", self.treasury, key)
        client._requester.order.sort()  # so that it asks them in order
        self.addCleanup(client.close)
        return client
