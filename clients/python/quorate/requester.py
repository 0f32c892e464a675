"""Who the client is, and the messages that it signs."""

import random
import secrets
import time
from collections.abc import Callable, Iterable

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .model import ALL
from .receipt import Verifier
from .seats import Seats
from .transport import Message

_CREDENTIAL_LIFE, _CREDENTIAL_USE = 12 * 3600, 60  # seconds
_WHITE_SPACE = b" \t\n\r" * 64


class Requester:
    """What a client keeps through a fork or a close: all but its connections and calls."""

    def __init__(
        self,
        verifier: Verifier,
        seats: Seats,
        key: Ed25519PrivateKey,
        patience: float,
        roll_call: int | None = None,
    ) -> None:
        self.verifier, self.seats, self.patience = verifier, seats, patience
        self.signers, size = seats.signers, len(seats.signers)
        self.roll_call = verifier.quorum if roll_call is None else roll_call
        if not 0 < self.roll_call <= size:
            raise ValueError(f"the roll call can't need {roll_call} of {size} members")
        self.order = random.SystemRandom().sample(range(size), size)
        self.names: dict[int, str] = {}  # by treasury, once enough signers have given them
        charter, treasury = verifier.charter, verifier.treasury
        if charter is None:
            raise ValueError(
                "signers take no call that doesn't name the charter: use from_directory, or give "
                "charter=Charter(fingerprint, plan_version), as 'quorate charter show' prints them"
            )
        self._audience, self._tag = charter.audience(treasury), charter.tag()
        self._key, self.public = key, key.public_key().public_bytes_raw().hex()
        self._credentials: dict[bool, tuple[int, str]] = {}
        self._group = f"{treasury}/{charter.fingerprint.hex()}"

    def read(self, path: str, body: bytes | None = None, treasury: int = 0) -> Message:
        place = ".all" if treasury == ALL else f".{treasury}" if treasury else ""
        headers = {"Authorization": self._credential(for_all=treasury != 0)}
        return Message(path, headers, body, place=place)

    def _credential(self, for_all: bool) -> str:
        now = int(time.time())
        signed, credential = self._credentials.get(for_all, (0, ""))
        if abs(now - signed) > _CREDENTIAL_USE:
            expires = str(now + _CREDENTIAL_LIFE)
            audience = f"{self._group}/all" if for_all else self._group
            signature = self._sign("read", audience, expires.encode()).hex()
            credential = f"Bearer {self.public}.{expires}.{signature}"
            self._credentials[for_all] = now, credential
        return credential

    def batch(self, items: Iterable[str], withdrawn: Callable[[], bool]) -> tuple[Message, bytes]:
        """Returns a batch of withdrawals that are in JSON, and its signature. The salt makes it one
        that no earlier epoch can have ordered."""
        salt = secrets.token_bytes(64).translate(_WHITE_SPACE)
        body = ('{"withdrawals":[' + ",".join(items) + "]}").encode() + salt + self._tag
        signature = self._sign("withdrawals", self._audience, body)
        headers = {"Quorate-Key": self.public, "Quorate-Signature": signature.hex()}
        return Message("withdrawals?receipts=true", headers, body, withdrawn), signature

    def _sign(self, purpose: str, audience: str, text: bytes) -> bytes:
        return self._key.sign(f"quorate {purpose} v1\n{audience}\n".encode() + text)
