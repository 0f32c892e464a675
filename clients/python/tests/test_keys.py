"""Key files as `quorate keygen` writes them."""

import base64
import os
import subprocess
import tempfile
import textwrap
import tomllib
import unittest
from pathlib import Path
from unittest import mock

import pyrage  # type: ignore[import-untyped]

from quorate import load_key

# It locks nothing but this test's keys.
POST_QUANTUM = "AGE-SECRET-KEY-PQ-1PM6PWTJWU74E3FZKH33Y0RT7QAWL73G53L8ZJ2528GEPLAR9Y3WQ6SLGAP"

# An age plugin that "wraps" a file's key by leaving it as it is.
CLEAR_IDENTITY = "AGE-PLUGIN-CLEAR-1QYK0WVGP"
CLEAR_PLUGIN = """#!/bin/sh
while read -r line && [ "$line" != "-> done" ]; do
    case $line in "-> wrap-file-key" | "-> recipient-stanza 0 clear") read -r key ;; esac
done
case $1 in
*recipient-v1) echo "-> recipient-stanza 0 clear" ;;
*) echo "-> file-key 0" ;;
esac
echo "$key"
while read -r line && [ "$line" != "-> ok" ]; do :; done
printf '%s\\n\\n' "-> done"
cat >/dev/null
"""


def armor(path: Path) -> Path:
    body = textwrap.fill(base64.b64encode(path.read_bytes()).decode(), 64)
    path.write_text(
        f"-----BEGIN AGE ENCRYPTED FILE-----\n{body}\n-----END AGE ENCRYPTED FILE-----\n"
    )
    return path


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

    def test_a_command_gives_the_secret(self) -> None:
        secret = str(pyrage.x25519.Identity.generate())
        path = self.locked(secret)
        want = load_key(path, secret.encode()).private_bytes_raw()
        self.enterContext(mock.patch.dict(os.environ, QUORATE_PASSPHRASE=""))
        with mock.patch.dict(os.environ, QUORATE_PASSPHRASE_COMMAND=f"echo {secret}"):
            self.assertEqual(load_key(path).private_bytes_raw(), want)
        with (
            mock.patch.dict(os.environ, QUORATE_PASSPHRASE_COMMAND=f"echo {secret}; false"),
            self.assertRaisesRegex(ValueError, r"requester.pem: the passphrase command failed$"),
        ):
            load_key(path)

    def test_a_plugin_opens_a_key(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        plugin = folder / "age-plugin-clear"
        plugin.write_text(CLEAR_PLUGIN)
        plugin.chmod(0o700)
        self.enterContext(mock.patch.dict(os.environ, PATH=f"{folder}:{os.environ['PATH']}"))
        self.check_opens(f"# from the plugin\n{CLEAR_IDENTITY}")
        path = self.locked(CLEAR_IDENTITY)
        plugin.unlink()
        self.check_error(path, CLEAR_IDENTITY, "the age plugin did not open it")

    def test_a_post_quantum_identity_does_not_spoil_the_one_that_fits(self) -> None:
        self.check_opens(f"{pyrage.x25519.Identity.generate()}\n{POST_QUANTUM}")

    def test_damage_to_a_post_quantum_file_or_identity_is_noticed(self) -> None:
        path = self.locked(POST_QUANTUM)
        self.check_error(path, POST_QUANTUM[:-1], "the age identity is malformed")
        data = path.read_bytes()
        for at in 60, data.index(b"\n---") + 9, len(data) - 1:
            path.write_bytes(data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :])
            self.check_error(path, POST_QUANTUM, "the file is damaged")

    def locked(self, secret: str) -> Path:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        command = [os.environ["QUORATE"], "keygen", "requester", "--name", "till"]
        env = os.environ | {"QUORATE_PASSPHRASE": secret}
        subprocess.run(command, cwd=folder, env=env, check=True, capture_output=True)
        return folder / "requester.pem"

    def check_error(self, path: Path, secret: str, error: str) -> None:
        with self.subTest(error), self.assertRaisesRegex(ValueError, error):
            load_key(path, secret.encode())

    def test_too_much_work_is_not_called_a_wrong_passphrase(self) -> None:
        path = self.locked("a long passphrase")
        # pyrage refuses this work factor as it does the usual one on a starved processor.
        path.write_bytes(path.read_bytes().replace(b" 18\n", b" 60\n", 1))
        self.check_error(path, "a long passphrase", "the passphrase was not tried")

    def test_a_comment_holds_no_identity(self) -> None:
        right, wrong = (str(pyrage.x25519.Identity.generate()) for _ in range(2))
        path = self.locked(right)
        self.check_error(path, f"# {right}\n{wrong}", "wrong passphrase")
        self.check_error(path, f"# {right}", "the age identity is malformed")
        self.check_opens(f"# keep the AGE-SECRET-KEY-1 line safe\r\n{right}\r\n")

    def test_a_post_quantum_identity_is_blamed_only_if_the_file_is_for_one(self) -> None:
        right, wrong = (str(pyrage.x25519.Identity.generate()) for _ in range(2))
        path = self.locked(right)
        self.check_error(path, POST_QUANTUM, "wrong passphrase")
        self.check_error(path, f"{POST_QUANTUM}\n{wrong}", "wrong passphrase")
        path.write_bytes(path.read_bytes()[:-1])
        self.check_error(path, f"{POST_QUANTUM}\n{right}", "the file is damaged")

    def test_an_armored_file_is_read_like_a_binary_one(self) -> None:
        identity = str(pyrage.x25519.Identity.generate())
        path = armor(self.locked(identity))
        load_key(path, identity.encode())
        path.write_bytes(b"\n" + path.read_bytes())
        load_key(path, identity.encode())
        self.check_error(path, POST_QUANTUM, "wrong passphrase")
        path.write_bytes(path.read_bytes()[:101])
        self.check_error(path, identity, "the file is damaged")
        load_key(armor(self.locked(POST_QUANTUM)), POST_QUANTUM.encode())

    def test_a_key_opens_with_a_post_quantum_identity(self) -> None:
        self.check_opens(POST_QUANTUM)
        self.check_opens(f"{POST_QUANTUM}\n{pyrage.x25519.Identity.generate()}")
