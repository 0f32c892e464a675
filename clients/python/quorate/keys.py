"""A requester's key file."""

import base64
import os
import subprocess
import sys
from pathlib import Path

import pyrage  # type: ignore[import-untyped]
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from .address import bech32_bytes

_AGE = b"age-encryption.org/"
_ARMOR = b"-----BEGIN AGE ENCRYPTED FILE-----"
_IDENTITY = "AGE-SECRET-KEY-"
_POST_QUANTUM = _IDENTITY + "PQ-"  # pyrage has no such identities
_PLUGIN = "AGE-PLUGIN-"
_COMMAND_SECONDS = 120


def load_key(path: str | Path, passphrase: bytes | None = None) -> Ed25519PrivateKey:
    """Reads what `quorate keygen requester` wrote, or any PKCS#8 PEM file. For the first, the
    passphrase may be an age identity, also a plugin's. By default it is $QUORATE_PASSPHRASE, or
    else what the shell command in $QUORATE_PASSPHRASE_COMMAND prints."""
    data = Path(path).read_bytes()
    if data.lstrip().startswith(_ARMOR):
        data = data.lstrip()
    if data.startswith((_AGE, _ARMOR)):
        secret = passphrase.decode() if passphrase else _secret_from_environment(path)
        data, passphrase = _decrypt(path, data, secret), None
    key = load_pem_private_key(data, passphrase)
    if not isinstance(key, Ed25519PrivateKey):
        raise ValueError(f"{path} holds no Ed25519 key")
    return key


def _secret_from_environment(path: str | Path) -> str:
    secret = os.environ.get("QUORATE_PASSPHRASE", "")
    command = os.environ.get("QUORATE_PASSPHRASE_COMMAND")
    if secret or not command:
        return secret
    try:
        printed = subprocess.check_output(
            ["/bin/sh", "-c", command], stdin=subprocess.DEVNULL, timeout=_COMMAND_SECONDS
        )
    except subprocess.SubprocessError as error:  # its text quotes the command, which may be secret
        slow = isinstance(error, subprocess.TimeoutExpired)
        raise ValueError(
            f"{path}: the passphrase command {'took too long' if slow else 'failed'}"
        ) from None
    return printed.decode("utf-8-sig").rstrip("\r\n")


class _Unattended:
    """What a plugin may ask of its user. A back end has nobody to answer."""

    def display_message(self, message: str) -> None:
        print(message, file=sys.stderr)

    def confirm(self, message: str, yes: str, no: str | None) -> None:
        return None

    def request_public_string(self, description: str) -> None:
        return None

    def request_passphrase(self, description: str) -> None:
        return None


def _decrypt_by_plugins(path: str | Path, data: bytes, words: list[str]) -> bytes:
    try:
        identities = [pyrage.plugin.Identity.from_str(word) for word in words]
        plugins = [
            pyrage.plugin.IdentityPluginV1(identity.plugin(), [identity], _Unattended())
            for identity in identities
        ]
        return bytes(pyrage.decrypt(data, plugins))
    except (pyrage.DecryptError, pyrage.IdentityError) as error:
        raise ValueError(f"{path}: the age plugin did not open it: {error}") from None


def _decrypt(path: str | Path, data: bytes, secret: str) -> bytes:
    if not secret:
        raise ValueError(f"{path} is encrypted: give its passphrase, or set QUORATE_PASSPHRASE")
    lines = [line for line in secret.split("\n") if not line.lstrip().startswith("#")]
    identities = [word for line in lines for word in line.split() if word.startswith(_IDENTITY)]
    plugins = [word for line in lines for word in line.split() if word.startswith(_PLUGIN)]
    if plugins and not identities and b"\n-> scrypt " not in data:
        return _decrypt_by_plugins(path, data, plugins)
    malformed = ValueError(f"{path}: the age identity is malformed")
    if _IDENTITY in secret and not identities:
        raise malformed
    usable = [word for word in identities if not word.startswith(_POST_QUANTUM)]
    seeds = [bech32_bytes(word.lower()) for word in identities if word not in usable]
    if any(len(seed) != 32 for seed in seeds):
        raise malformed
    if opened := _decrypt_hybrid(path, data, seeds):
        return opened
    try:
        if not identities:
            return bytes(pyrage.passphrase.decrypt(data, secret))
        return bytes(pyrage.decrypt(data, list(map(pyrage.x25519.Identity.from_str, usable))))
    except pyrage.DecryptError as error:
        # pyrage times a short scrypt, and refuses a file that would take about 16 s at that pace.
        if "Excessive work parameter" in str(error):
            raise ValueError(
                f"{path}: the passphrase was not tried: the processor is too busy or slow for the "
                "file's work factor; try again, or lock the key with an X25519 identity"
            ) from None
        raise ValueError(f"{path}: wrong passphrase, or the file is damaged") from None
    except pyrage.IdentityError:
        raise malformed from None


def _decrypt_hybrid(path: str | Path, data: bytes, seeds: list[bytes]) -> bytes | None:
    if data.startswith(_ARMOR):
        try:
            data = base64.b64decode(data.removeprefix(_ARMOR).partition(b"-")[0])
        except ValueError:
            return None
    if not seeds or b"\n-> mlkem768x25519 " not in data.partition(b"\n---")[0]:
        return None
    try:
        from . import hybrid  # only a recent cryptography has what it imports
    except (ImportError, AttributeError):
        raise ValueError(
            f"{path}: a post-quantum identity needs a newer cryptography package, such as 51"
        ) from None
    return hybrid.decrypt(data, seeds)
