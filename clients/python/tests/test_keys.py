"""Key files as `quorate keygen` writes them."""

import os
import subprocess
import tempfile
import tomllib
import unittest
from pathlib import Path
from unittest import mock

import pyrage  # type: ignore[import-untyped]
from known_bug import known_bug

from quorate import load_key

# It locks nothing but this test's keys.
POST_QUANTUM = "AGE-SECRET-KEY-PQ-1PM6PWTJWU74E3FZKH33Y0RT7QAWL73G53L8ZJ2528GEPLAR9Y3WQ6SLGAP"


class KeysTest(unittest.TestCase):
    def check_opens(self, secret: str) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        command = [os.environ["QUORATE"], "keygen", "requester", "--name", "till"]
        with mock.patch.dict(os.environ, QUORATE_PASSPHRASE=secret):
            subprocess.run(command, cwd=folder, check=True, capture_output=True)
            key = load_key(folder / "requester.pem")
            with self.assertRaisesRegex(ValueError, "wrong passphrase"):
                load_key(folder / "requester.pem", b"another passphrase")
        card = tomllib.loads((folder / "till.card").read_text())
        self.assertEqual(key.public_key().public_bytes_raw().hex(), card["requester"]["key"])

    def test_a_key_from_keygen_opens_with_its_secret_alone(self) -> None:
        self.check_opens("a long passphrase")
        self.check_opens(f"# a comment\n{pyrage.x25519.Identity.generate()}")

    def test_a_post_quantum_identity_does_not_spoil_the_one_that_fits(self) -> None:
        self.check_opens(f"{pyrage.x25519.Identity.generate()}\n{POST_QUANTUM}")

    def test_the_error_names_a_post_quantum_identity(self) -> None:
        for secret in POST_QUANTUM, f"{POST_QUANTUM}\n{pyrage.x25519.Identity.generate()}":
            with self.assertRaisesRegex(ValueError, "can't use a post-quantum identity"):
                self.check_opens(secret)

    @known_bug("can't use a post-quantum identity")
    def test_a_key_opens_with_a_post_quantum_identity(self) -> None:
        self.check_opens(POST_QUANTUM)
