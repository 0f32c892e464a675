"""Which signer to ask, and how long to wait before asking another."""

import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field

# In seconds.
_FIRST_GUESS = 0.04  # at the time that a call takes
_MEMORY = 5.0  # a signer that was slow or failed gets another chance after this
_SHUNNED = 60.0  # and one that lied, after this
_SLACK = 0.015

# Hedges: so many can go at once, and under lasting overload one for every ten calls.
_HEDGES, _HEDGES_PER_CALL = 32.0, 0.1


@dataclass
class _Record:
    delay: float = _FIRST_GUESS
    measured: float = 0
    last_until: float = 0  # it is the last choice until then
    open: list[float] = field(default_factory=list)  # when each open call began, oldest first


class Router:
    def __init__(self, order: Sequence[int], vouchers: int) -> None:
        """`order` breaks ties."""
        self._order, self._vouchers = order, vouchers
        self._records = [_Record() for _ in order]
        self._hedges = _HEDGES

    def ranked(self) -> list[int]:
        """Returns all signers, best first. An open call's age shows a freeze before any answer."""
        now, usual = time.monotonic(), self._usual()

        def cost(signer: int) -> tuple[float, float]:
            r = self._records[signer]
            delay = r.delay if now - r.measured < _MEMORY else min(r.delay, usual)
            if r.open:
                delay = max(delay, now - r.open[0]) * (1 + len(r.open))
            return max(r.last_until, now), delay

        return sorted(self._order, key=cost)

    def hedge_after(self) -> float:
        return 1.5 * self._usual() + _SLACK

    def may_hedge(self) -> bool:
        allowed = self._hedges >= 1
        self._hedges -= allowed
        return allowed

    @contextmanager
    def calling(self, signer: int) -> Iterator[float]:
        """Counts a call as open, and gives the time at which it began."""
        began, calls = time.monotonic(), self._records[signer].open
        self._hedges = min(self._hedges + _HEDGES_PER_CALL, _HEDGES)
        calls.append(began)
        try:
            yield began
        finally:
            calls.remove(began)

    def answered(self, signer: int, began: float) -> None:
        r, now = self._records[signer], time.monotonic()
        r.delay += (now - began - r.delay) / (4 if now - r.measured < _MEMORY else 1)
        r.measured = now

    def failed(self, signer: int, seconds: float = _MEMORY) -> None:
        r = self._records[signer]
        r.last_until = max(r.last_until, time.monotonic() + seconds)

    def lied(self, signer: int) -> None:
        self.failed(signer, _SHUNNED)

    def _usual(self) -> float:
        """Liars can make this neither quicker than an honest signer, nor slower than all."""
        return sorted(r.delay for r in self._records)[self._vouchers - 1]
