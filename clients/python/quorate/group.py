"""Asking one signer after another, and steering around the bad ones."""

import http.client
import random
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, TypeVar

from .ballot import believed_error
from .model import Error, Rejected, UnknownOutcome, printable
from .signer import Signer

T = TypeVar("T")

_REST = 0.2  # seconds before a signer is asked the same thing again
_MAX_REST = 5.0

# Every honest signer would give these for a batch, though they are not final.
_ABOUT_THE_CALL = ("key_not_listed", "bad_signature", "malformed", "not_found")

# What a broken connection, or an answer of any wrong shape, can raise.
_BROKEN = (OSError, http.client.HTTPException, ValueError, RecursionError)


@dataclass(frozen=True)
class Question:
    """An HTTP call that any signer can be sent, any number of times."""

    path: str
    headers: dict[str, str]
    body: bytes | None = None
    hold: float = 0  # seconds for which a signer may keep the call on purpose


class Group:
    """A treasury's signers. Those that failed, lied or were slow least lately are asked first."""

    def __init__(
        self, treasury: str, signers: Sequence[Signer], vouchers: int, patience: float
    ) -> None:
        self.treasury, self.signers = treasury, list(signers)
        self.vouchers, self.patience = vouchers, patience
        self._demoted = [-random.random() for _ in signers]

    def demote(self, signer: int) -> None:
        self._demoted[signer] = time.monotonic()

    def answers(
        self, question: Question, read: Callable[[Any], T], deadline: float
    ) -> Iterator[tuple[int, T]]:
        """Yields signers' answers until the deadline, or until enough make the same objection.

        `read` raises ValueError at an answer that doesn't fit, or Rejected with an objection.
        """
        objections: dict[int, Error] = {}
        resting = [0.0] * len(self.signers)
        problem = "none: too few signers agreed"
        for signer in self._turns(resting, deadline):
            try:
                answer = self._ask(signer, question, read, deadline)
            except Rejected as no:
                problem = f"at {self.signers[signer].url}: {no}"
                resting[signer] += min(no.error.retry_after_ms / 1000, _MAX_REST)
                objections[signer] = no.error
                self._raise_if_agreed(objections)
            except _BROKEN as e:
                problem = f"at {self.signers[signer].url}: {printable(str(e))}"
            else:
                yield signer, answer
                continue
            self.demote(signer)
        raise UnknownOutcome(f"time ran out; the last problem was {problem}")

    def _turns(self, resting: list[float], deadline: float) -> Iterator[int]:
        while time.monotonic() < deadline:
            for signer in sorted(range(len(self.signers)), key=self._demoted.__getitem__):
                now = time.monotonic()
                if resting[signer] <= now < deadline:
                    resting[signer] = now + _REST
                    yield signer
            time.sleep(max(0, min(*resting, deadline) - time.monotonic()))

    def _ask(self, signer: int, q: Question, read: Callable[[Any], T], deadline: float) -> T:
        path = f"/v1/treasuries/{self.treasury}/{q.path}"
        headers = {**q.headers, "Content-Type": "application/json"}
        began = time.monotonic()
        timeout = min(self.patience + q.hold, deadline - began)
        v = self.signers[signer].call(path, q.body, headers, timeout)
        if time.monotonic() - began > self.patience / 4:
            self.demote(signer)
        if isinstance(v, dict) and "error" in v:
            raise Rejected(Error.from_json(v["error"]))
        return read(v)

    def _raise_if_agreed(self, objections: dict[int, Error]) -> None:
        # A signer that is overloaded or out of touch says nothing of the others.
        lasting = [e for e in objections.values() if e.final or e.code in _ABOUT_THE_CALL]
        error = believed_error(lasting, self.vouchers)
        if error and error.final:
            raise Rejected(error)
        if error:
            raise UnknownOutcome(f"the batch may yet be paid, but: {error}", error)
