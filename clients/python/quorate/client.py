"""Signing, failover, and deciding which answers to believe."""

import http.client
import json
import random
import time
import tomllib
from collections.abc import Callable, Hashable, Iterator, Sequence
from dataclasses import asdict
from pathlib import Path
from typing import Any, Self, TypeVar

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from .model import Balance, Error, Rejected, Result, Status, UnknownOutcome, Withdrawal
from .signer import Signer

T = TypeVar("T")

_HOLD = 1.0  # seconds for which a signer holds a call that waits for a status
_REST = 0.2  # seconds before a signer is asked the same thing again
_MAX_REST = 5.0
_CREDENTIAL_LIFE = 12 * 3600

# What a broken connection, or an answer of any wrong shape, can raise.
_BROKEN = (
    OSError,
    http.client.HTTPException,
    ValueError,
    LookupError,
    TypeError,
    OverflowError,
    RecursionError,
)


def load_key(path: str | Path, passphrase: bytes | None = None) -> Ed25519PrivateKey:
    """Reads a requester's key from a PKCS#8 PEM file."""
    key = load_pem_private_key(Path(path).read_bytes(), passphrase)
    if not isinstance(key, Ed25519PrivateKey):
        raise ValueError(f"{path} holds no Ed25519 key")
    return key


class Client:
    """Talks to one group. Calls block, and try one signer after another until `timeout`."""

    def __init__(
        self,
        treasury: str,
        signers: Sequence[Signer],
        threshold: int,
        key: Ed25519PrivateKey,
        patience: float = 2.0,
    ) -> None:
        """`signers` are all the charter's members. `patience` is the seconds given to each."""
        self.treasury, self.signers, self.patience = treasury, list(signers), patience
        self._key = key
        self._public = key.public_key().public_bytes_raw().hex()
        self._first = random.randrange(len(signers))  # moves to whoever answered last
        n = len(signers)
        quorum = max(threshold, (n + 3) // 2)
        #: The fewest signers that include an honest one.
        self.vouchers = min(2 * quorum - n, threshold)

    @classmethod
    def from_directory(
        cls, path: str | Path, treasury: str, key: Ed25519PrivateKey, name: str | None = None
    ) -> Self:
        """Reads a directory file and a charter. `treasury` is the treasury's address, and `name`
        picks its entry if the file has several."""
        entries = [t for t in _load(Path(path))["treasury"] if name in (None, t["name"])]
        if len(entries) != 1:
            raise ValueError(f"{path}: {len(entries)} treasuries match the name {name!r}")
        charter = _load(Path(path).parent / entries[0]["charter"])
        urls = {s["member"]: s["api"] for s in entries[0]["signers"]}
        signers = [Signer(urls[m["name"]], bytes.fromhex(m["identity"])) for m in charter["member"]]
        return cls(treasury, signers, charter["threshold"], key)

    def withdraw(
        self,
        withdrawals: Sequence[Withdrawal],
        until: Status = Status.CONFIRMED,
        timeout: float = 60,
    ) -> list[Result]:
        """Submits up to 1,000 withdrawals, and returns once each has reached `until` or has a
        final `error`. It is safe to repeat."""
        if not Status.RECEIVED <= until <= Status.CONFIRMED:
            raise ValueError("until must be from RECEIVED to CONFIRMED")
        deadline = time.monotonic() + timeout
        results = self._submit(withdrawals, deadline)
        wait = f"?wait={until.name.lower()}&timeout_ms={_HOLD * 1000:.0f}"
        try:
            while behind := [i for i, r in enumerate(results) if not r.error and r.status < until]:
                latest = self._status([results[i].id for i in behind], wait, deadline)
                if all(_accepts(r, withdrawals[i]) for i, r in zip(behind, latest, strict=True)):
                    for i, r in zip(behind, latest, strict=True):
                        results[i] = r
                else:  # one of the two signers lied
                    results = self._submit(withdrawals, deadline)
        except Rejected as e:
            raise UnknownOutcome(f"acknowledged, but can't be followed: {e}") from e
        return results

    def status(self, ids: Sequence[str], timeout: float = 60) -> list[Result]:
        """Returns a result for each of up to 1,000 ids."""
        return self._status(ids, "", time.monotonic() + timeout)

    def balance(self, timeout: float = 60) -> Balance:
        """Returns the treasury's money."""

        def read(v: Any) -> Balance:
            return Balance(int(v["balance"]), int(v["spendable"]), int(v["coins"]))

        deadline = time.monotonic() + timeout
        return next(self._answers("balance", None, self._credential(), read, deadline))[1]

    def _submit(self, withdrawals: Sequence[Withdrawal], deadline: float) -> list[Result]:
        body = json.dumps({"withdrawals": [asdict(w) for w in withdrawals]}).encode()
        signature = self._sign("withdrawals", body)
        headers = {"Quorate-Key": self._public, "Quorate-Signature": signature}

        def read(v: Any) -> list[Result]:
            results = [Result.from_json(r) for r in v["results"]]
            for r, w in zip(results, withdrawals, strict=True):
                if r.error and r.error.code == "unknown_requester":
                    raise Rejected(r.error)  # it is about the whole batch
                if not (r.error.final if r.error else _accepts(r, w)):
                    raise ValueError("the answer doesn't fit the question")
            return results

        return self._believe(self._answers("withdrawals", body, headers, read, deadline))

    def _status(self, ids: Sequence[str], query: str, deadline: float) -> list[Result]:
        def read(v: Any) -> list[Result]:
            results = [Result.from_json(r) for r in v["results"]]
            for r, asked in zip(results, ids, strict=True):
                if r.id != asked or (r.status == Status.REFUSED) != (r.error is not None):
                    raise ValueError("the answer doesn't fit the question")
            return results

        body = json.dumps({"ids": list(ids)}).encode()
        # A different signer each time, so that none can vouch for its own false acknowledgement.
        self._first += 1
        answers = self._answers("status" + query, body, self._credential(), read, deadline)
        return self._believe(answers)

    def _believe(self, answers: Iterator[tuple[int, list[Result]]]) -> list[Result]:
        """An undisputed yes is believed at once. A false no could make the caller pay again under
        a new id, so after any no it takes `vouchers` signers to settle that item either way."""
        believed: dict[int, Result] = {}
        said: dict[int, dict[int, Hashable]] = {}
        while True:
            signer, results = next(answers)
            for i, r in enumerate(results):
                refused = r.status == Status.REFUSED  # with a conflict, the first request
                verdict = (r.error.code, r.address, r.amount, refused) if r.error else None
                if verdict or i in said:
                    said.setdefault(i, {})[signer] = verdict
                    if list(said[i].values()).count(verdict) < self.vouchers:
                        continue
                believed.setdefault(i, r)
            if len(believed) == len(results):
                return [believed[i] for i in range(len(results))]

    def _answers(
        self,
        path: str,
        body: bytes | None,
        headers: dict[str, str],
        read: Callable[[Any], T],
        deadline: float,
    ) -> Iterator[tuple[int, T]]:
        """Sends the same call to each signer in turn, and yields their answers."""
        path = f"/v1/treasuries/{self.treasury}/{path}"
        headers = {**headers, "Content-Type": "application/json"}
        patience = self.patience + (_HOLD if "wait=" in path else 0)
        noes: dict[int, str] = {}
        resting: dict[int, float] = {}
        unsure = 0  # tries that got no final error, and so may have been ordered
        problem, signer = "none: the requests are still on their way", self._first - 1
        while (now := time.monotonic()) < deadline:
            signer = (signer + 1) % len(self.signers)
            if resting.get(signer, now) > now:
                time.sleep(_REST / len(self.signers))
                continue
            resting[signer] = now + _REST
            unsure += 1
            try:
                v = self.signers[signer].call(path, body, headers, min(patience, deadline - now))
                answer = Error.from_json(v["error"]) if "error" in v else read(v)
            except Rejected as e:
                answer = e.error
            except _BROKEN as e:
                problem = f"{self.signers[signer].url}: {e}"
                continue
            if not isinstance(answer, Error):
                self._first = signer
                yield signer, answer
                continue
            problem = f"{self.signers[signer].url}: {answer}"
            resting[signer] = (
                time.monotonic() + min(answer.retry_after_ms / 1000, _MAX_REST) + _REST
            )
            if answer.final:
                unsure -= 1
                noes[signer] = answer.code
                if list(noes.values()).count(answer.code) < self.vouchers:
                    continue
                if unsure and path.endswith("/withdrawals"):  # a key can be removed between tries
                    raise UnknownOutcome(f"an earlier try may stand, but now: {answer}")
                raise Rejected(answer)
        raise UnknownOutcome(f"time ran out; the last problem was {problem}")

    def _credential(self) -> dict[str, str]:
        expires = str(int(time.time()) + _CREDENTIAL_LIFE)
        signature = self._sign("read", expires.encode())
        return {"Authorization": f"Bearer {self._public}.{expires}.{signature}"}

    def _sign(self, purpose: str, text: bytes) -> str:
        return self._key.sign(f"quorate {purpose} v1\n{self.treasury}\n".encode() + text).hex()


def _accepts(r: Result, w: Withdrawal) -> bool:
    """Whether r says yes to exactly this withdrawal. Signers write bech32 in lower case."""
    bech32 = w.address.startswith(("BC1", "TB1", "BCRT1"))
    address = w.address.lower() if bech32 else w.address
    live = Status.RECEIVED <= r.status <= Status.CONFIRMED
    return live and not r.error and (r.id, r.address, r.amount) == (w.id, address, w.amount)


def _load(path: Path) -> dict[str, Any]:
    v = tomllib.loads(path.read_text())
    if v.get("version") != 1:
        raise ValueError(f"{path}: this client reads only version 1")
    return v
