"""Key files as `quorate keygen` writes them."""

import os
import subprocess
import tempfile
import tomllib
import unittest
from pathlib import Path
from unittest import mock

import pyrage  # type: ignore[import-untyped]

from quorate import load_key


class KeysTest(unittest.TestCase):
    def test_a_key_from_keygen_opens_with_its_secret_alone(self) -> None:
        identity = f"# a comment\n{pyrage.x25519.Identity.generate()}"
        for secret in "a long passphrase", identity:
            folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
            command = [os.environ["QUORATE"], "keygen", "requester", "--name", "till"]
            with mock.patch.dict(os.environ, QUORATE_PASSPHRASE=secret):
                subprocess.run(command, cwd=folder, check=True, capture_output=True)
                key = load_key(folder / "requester.pem")
                with self.assertRaisesRegex(ValueError, "wrong passphrase"):
                    load_key(folder / "requester.pem", b"another passphrase")
            card = tomllib.loads((folder / "till.card").read_text())
            self.assertEqual(key.public_key().public_bytes_raw().hex(), card["requester"]["key"])
