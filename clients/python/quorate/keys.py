"""A requester's key file."""

import base64
import os
from pathlib import Path

import pyrage  # type: ignore[import-untyped]
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from .address import bech32_bytes

_AGE = b"age-encryption.org/"
_ARMOR = b"-----BEGIN AGE ENCRYPTED FILE-----"
_IDENTITY = "AGE-SECRET-KEY-"
_POST_QUANTUM = _IDENTITY + "PQ-"  # pyrage has no such identities


def load_key(path: str | Path, passphrase: bytes | None = None) -> Ed25519PrivateKey:
    """Reads what `quorate keygen requester` wrote, or any PKCS#8 PEM file. For the first, the
    passphrase may be an age identity, and is $QUORATE_PASSPHRASE by default."""
    data = Path(path).read_bytes()
    if data.lstrip().startswith(_ARMOR):
        data = data.lstrip()
    if data.startswith((_AGE, _ARMOR)):
        secret = passphrase.decode() if passphrase else os.environ.get("QUORATE_PASSPHRASE", "")
        data, passphrase = _decrypt(path, data, secret), None
    key = load_pem_private_key(data, passphrase)
    if not isinstance(key, Ed25519PrivateKey):
        raise ValueError(f"{path} holds no Ed25519 key")
    return key


def _decrypt(path: str | Path, data: bytes, secret: str) -> bytes:
    if not secret:
        raise ValueError(f"{path} is encrypted: give its passphrase, or set QUORATE_PASSPHRASE")
    lines = [line for line in secret.split("\n") if not line.lstrip().startswith("#")]
    identities = [word for line in lines for word in line.split() if word.startswith(_IDENTITY)]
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
