"""The calls of the client."""

import json
import secrets
import time
from collections.abc import Callable, Hashable, Sequence
from dataclasses import asdict, replace
from pathlib import Path
from typing import Any, Self, TypeVar

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from .ballot import believed_result, contradicts
from .charter import Charter, load_group
from .group import Group, Question
from .model import Balance, Error, Rejected, Result, Status, UnknownOutcome, Withdrawal, take
from .receipt import Verifier
from .signer import Signer
from .testimony import Testimony, conflicts

T = TypeVar("T", bound=Hashable)

_HOLD = 1.0  # seconds for which a signer holds a call that waits for a status
_FIRST_RETRY, _LAST_RETRY = 0.05, 1.0  # seconds, after "not now"
_CREDENTIAL_LIFE = 12 * 3600


def load_key(path: str | Path, passphrase: bytes | None = None) -> Ed25519PrivateKey:
    """Reads a requester's key from a PKCS#8 PEM file."""
    key = load_pem_private_key(Path(path).read_bytes(), passphrase)
    if not isinstance(key, Ed25519PrivateKey):
        raise ValueError(f"{path} holds no Ed25519 key")
    return key


class Client:
    """Talks to one group. Calls block, and try one signer after another until `timeout`.

    It believes an answer only with a receipt, or from enough signers to include an honest one.
    """

    def __init__(
        self,
        treasury: str,
        signers: Sequence[Signer],
        threshold: int,
        key: Ed25519PrivateKey,
        patience: float = 2.0,
        charter: Charter | None = None,
    ) -> None:
        """`signers` are all the charter's members, in the order of their names. `patience` is the
        seconds given to each. Without `charter` no receipt can be checked, so every answer takes
        several signers."""
        self.treasury = treasury
        self.verifier = Verifier(treasury, [s.identity for s in signers], threshold, charter)
        self._audience = charter.audience(treasury) if charter else treasury
        self.vouchers = self.verifier.vouchers
        self._group = Group(treasury, signers, self.vouchers, patience)
        self.signers = self._group.signers
        self._key = key
        self._public = key.public_key().public_bytes_raw().hex()
        self._name = ""

    @property
    def patience(self) -> float:
        return self._group.patience

    @patience.setter
    def patience(self, seconds: float) -> None:
        self._group.patience = seconds

    @classmethod
    def from_directory(
        cls, path: str | Path, treasury: str, key: Ed25519PrivateKey, name: str | None = None
    ) -> Self:
        """Reads a directory file and a charter. `treasury` is the treasury's address, and `name`
        picks its entry if the file has several."""
        signers, threshold, charter = load_group(path, name)
        return cls(treasury, signers, threshold, key, charter=charter)

    def withdraw(
        self,
        withdrawals: Sequence[Withdrawal],
        until: Status = Status.CONFIRMED,
        timeout: float = 60,
    ) -> list[Result]:
        """Submits up to 1,000 withdrawals, and returns once each has reached `until` or has a
        final `error`. It is safe to repeat. While payouts are paused it keeps trying."""
        if not Status.RECEIVED <= until <= Status.CONFIRMED:
            raise ValueError("until must be from RECEIVED to CONFIRMED")
        deadline = time.monotonic() + timeout
        fresh: set[str] = set()
        results = self._submit(withdrawals, fresh, deadline)
        try:
            self._finish(withdrawals, results, until, fresh, deadline)
            self._freshen(withdrawals, results, fresh, deadline)
        except (Rejected, UnknownOutcome) as e:
            reason = next((r.error for r in results if r.error and not r.error.final), None)
            if isinstance(e, UnknownOutcome):
                reason = e.error or reason
            unknown = UnknownOutcome(f"not all are settled: {reason or e}", reason)
            unknown.results = results
            raise unknown from e
        return results

    def status(self, ids: Sequence[str], timeout: float = 60) -> list[Result]:
        """Returns a result for each of up to 1,000 ids."""
        return self._status(ids, Status.UNKNOWN, time.monotonic() + timeout)

    def balance(self, timeout: float = 60) -> Balance:
        """Returns the treasury's money, as of a moment during the call."""
        deadline = time.monotonic() + timeout
        while True:
            present = self._present(deadline)
            if isinstance(present, Balance):
                return present
            # Signers soon forget an epoch's figures, so after a while it takes a later one.
            soon = min(deadline, time.monotonic() + self.vouchers * self.patience)
            try:
                return self._agreed(f"balance?epoch={present}", Balance.from_json, soon)
            except UnknownOutcome:
                if soon == deadline:
                    raise

    def _finish(
        self,
        asked: Sequence[Withdrawal],
        results: list[Result],
        until: Status,
        fresh: set[str],
        deadline: float,
    ) -> None:
        """Moves results on, and sends again what the group has not recorded."""
        wait = _FIRST_RETRY
        while True:
            behind = [i for i, r in enumerate(results) if not r.error and r.status < until]
            if behind:
                latest = self._status([results[i].id for i in behind], until, deadline)
                for i, r in zip(behind, latest, strict=True):
                    results[i] = _answer(r, asked[i])
            unsent = [i for i, r in enumerate(results) if _unrecorded(r)]
            closed = next((r.error for r in results if r.error and r.error.code == "closed"), None)
            if closed and not behind:
                raise UnknownOutcome("the group is closed", closed)
            if unsent and not closed:
                time.sleep(max(0, min(wait, deadline - time.monotonic())))
                wait = min(2 * wait, _LAST_RETRY)
                latest = self._submit([asked[i] for i in unsent], fresh, deadline)
                for i, r in zip(unsent, latest, strict=True):
                    results[i] = r
            elif not behind:
                return

    def _freshen(
        self,
        asked: Sequence[Withdrawal],
        results: list[Result],
        fresh: set[str],
        deadline: float,
    ) -> None:
        """Reads the status where it rests on a receipt that may be older than the call."""
        acknowledged = [i for i, r in enumerate(results) if r.receipt and not r.status.final]
        old = [i for i in acknowledged if results[i].receipt not in fresh]
        if not old:
            return
        present = self._status([results[i].id for i in old], Status.UNKNOWN, deadline)
        for i, r in zip(old, present, strict=True):
            if r.status > Status.RECEIVED:
                results[i] = _answer(r, asked[i])

    def _submit(
        self, withdrawals: Sequence[Withdrawal], fresh: set[str], deadline: float
    ) -> list[Result]:
        """Adds to `fresh` the receipts that are younger than this call. The salt makes the batch
        one that no earlier epoch can have ordered."""
        salt = bytes(b" \t\n\r"[byte % 4] for byte in secrets.token_bytes(64))
        body = json.dumps({"withdrawals": [asdict(w) for w in withdrawals]}).encode() + salt
        signature = self._sign("withdrawals", body)
        headers = {"Quorate-Key": self._public, "Quorate-Signature": signature}
        question = Question("withdrawals?receipts=true", headers, body)

        def read(v: Any) -> Testimony:
            t = Testimony.of_submission(v, withdrawals, bytes.fromhex(signature), self.verifier)
            fresh.update(t.fresh)
            return t

        results = self._believe(question, read, Status.RECEIVED, deadline)
        return [_answer(r, w) for r, w in zip(results, withdrawals, strict=True)]

    def _status(self, ids: Sequence[str], wait: Status, deadline: float) -> list[Result]:
        body = json.dumps({"ids": list(ids)}).encode()
        question = Question("status?receipts=true", self._credential(), body)
        if wait != Status.UNKNOWN:
            query = f"&wait={wait.name.lower()}&timeout_ms={_HOLD * 1000:.0f}"
            question = replace(question, path=question.path + query, hold=_HOLD)

        def read(v: Any) -> Testimony:
            return Testimony.of_status(v, ids, self.verifier)

        # A receipt shows that a status was reached, and not that it is the latest.
        return self._believe(question, read, Status.CONFIRMED, deadline)

    def _believe(
        self,
        question: Question,
        read: Callable[[Any], Testimony],
        provable: Status,
        deadline: float,
    ) -> list[Result]:
        """Asks until each result has a receipt for `provable` or more, or enough signers' word."""
        believed: dict[int, Result] = {}
        said: dict[int, dict[int, Result]] = {}
        answers = self._group.answers(question, read, deadline)
        while True:
            signer, testimony = next(answers)
            if testimony.faulty:
                self._group.demote(signer)
            for i, r in enumerate(testimony.results):
                if i in believed:
                    continue
                words = said.setdefault(i, {})
                proved = r.receipt and r.status >= provable and self._is_own(r, deadline)
                words[signer] = replace(r, receipt="")
                truth = r if proved else believed_result(words.values(), self.vouchers)
                if truth:
                    believed[i] = truth
                    for dissenter in (s for s, word in words.items() if contradicts(word, truth)):
                        self._group.demote(dissenter)
            if len(believed) == len(testimony.results):
                return [believed[i] for i in range(len(believed))]

    def _is_own(self, r: Result, deadline: float) -> bool:
        """Another requester may have used the same id. A key's name never changes."""
        if not self._name:
            try:
                self._name = self._agreed("requester", lambda v: take(v, "name", str), deadline)
            except Rejected:
                return False  # the key is not listed now, which the next signer will say
        return r.requester == self._name

    def _agreed(self, path: str, read: Callable[[Any], T], deadline: float) -> T:
        said: dict[int, T] = {}
        answers = self._group.answers(Question(path, self._credential()), read, deadline)
        while True:
            signer, said[signer] = next(answers)
            if list(said.values()).count(said[signer]) >= self.vouchers:
                return said[signer]

    def _present(self, deadline: float) -> Balance | int:
        """Returns the balance if enough signers give the same. Otherwise it returns an epoch that
        one honest signer was at or below, and one at or above."""

        def read(v: Any) -> tuple[Balance, int]:
            return Balance.from_json(v), take(v, "epoch", int)

        said: dict[int, Balance] = {}
        epochs: dict[int, list[int]] = {}
        answers = self._group.answers(Question("balance", self._credential()), read, deadline)
        while True:
            signer, (said[signer], epoch) = next(answers)
            if list(said.values()).count(said[signer]) >= self.vouchers:
                return said[signer]
            epochs.setdefault(signer, []).append(epoch)
            if len(epochs) >= self.vouchers:
                middle = sorted(map(min, epochs.values()))[self.vouchers - 1]
                if sum(max(seen) >= middle for seen in epochs.values()) >= self.vouchers:
                    return middle

    def _credential(self) -> dict[str, str]:
        expires = str(int(time.time()) + _CREDENTIAL_LIFE)
        signature = self._sign("read", expires.encode())
        return {"Authorization": f"Bearer {self._public}.{expires}.{signature}"}

    def _sign(self, purpose: str, text: bytes) -> str:
        return self._key.sign(f"quorate {purpose} v1\n{self._audience}\n".encode() + text).hex()


def _answer(r: Result, w: Withdrawal) -> Result:
    """Returns r as the answer to w. The client finds a conflict by itself."""
    return replace(r, error=Error.of_refusal("conflict")) if conflicts(r, w) else r


def _unrecorded(r: Result) -> bool:
    return r.status == Status.UNKNOWN and not (r.error and r.error.final)
