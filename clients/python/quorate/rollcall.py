"""Finding out whether the client's era is the present one, and following the group to a later.

A client that has missed a change of members still trusts the leaver, who with two liars would make
three. So it believes nothing unless a quorum has said, within the last minute, that it knows of no
later era. Every answer over a member's pinned connection says so, unless its header names one. So a
busy client asks nothing extra. Otherwise it calls the roll beside its first question.
"""

import asyncio
import base64
import time
from collections import defaultdict
from contextlib import suppress

from .committee import Committee
from .loop import Tasks
from .model import take
from .pinning import WrongKey
from .requester import Requester
from .signer import Signer
from .transport import BROKEN, Stamp, Transport, stamp

# In seconds.
_LIFE, _RENEW = 60.0, 30.0  # of an answer, and its age from which the member is asked again
_RETRY = 0.1  # before one that failed is asked again, and before strangers are
_PATIENCE = 5.0


class EraEnded(ConnectionError):
    """Stands in for an answer that is void, since the members have changed."""

    def __init__(self) -> None:
        super().__init__("the group's members have changed")


class RollCall:
    def __init__(self, requester: Requester, transport: Transport, tasks: Tasks) -> None:
        self._seats, self._verifier = requester.seats, requester.verifier
        self._needs, self._transport, self._tasks = requester.roll_call, transport, tasks
        self._heard: dict[Signer, Stamp] = {}  # when the latest call began whose answer counts
        self._ask_at: dict[Signer, float] = {}
        self._fetching: dict[Signer, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._short: float | None = None  # since when too few answers are fresh
        self._read_at = 0.0  # when the file of eras may next be read for want of answers
        self._news = asyncio.Event()
        self._waited = -1.0  # when an answer last had to
        transport.on_era = self._hear_era

    def tend(self) -> bool:
        """Asks whoever is due, and returns whether the present members may be believed now."""
        due = self._silent(_RENEW)
        if self._enough(due):
            self._short = None
            return True
        now = time.monotonic()
        self._short = self._short or now
        if now - self._short >= _RETRY:  # all the members that it knows may have been replaced
            due += [Signer(url, b"") for url in self._seats.strangers()]
            if self._read_at <= now:
                self._read_at = now + _RETRY
                self._tasks.start(self._read_file())
        for signer in due:
            if self._ask_at.get(signer, 0) <= now:
                self._ask_at[signer] = now + 2 * _PATIENCE
                self._tasks.start(self._ask(signer))
        return self._enough(self._silent(_LIFE))

    async def vouch(self, era: Committee) -> None:
        """Returns once a committee may be believed, or raises `EraEnded`."""
        while era is self._verifier.committee:
            if self.tend():
                return
            self._waited = time.monotonic()
            self._news.clear()
            with suppress(TimeoutError):
                async with asyncio.timeout(_RETRY):
                    await self._news.wait()
        raise EraEnded

    def problem(self, since: float) -> str:
        """Says for people why answers have had to wait, or returns ""."""
        if self._waited < since or self._enough(silent := self._silent(_LIFE)):
            return ""
        lacking = ", ".join(s.url or "a member whose address is not known" for s in silent)
        return (
            f"; the roll call needs {self._needs} members, and lacks {lacking}"
            " (a client that can't reach so many must lower roll_call)"
        )

    def _silent(self, seconds: float) -> list[Signer]:
        """Goes by both clocks, since the monotonic one stands still in a suspended machine."""
        steady, wall = stamp()
        return [
            s
            for s in self._seats.signers
            if not (at := self._heard.get(s)) or max(steady - at[0], wall - at[1]) >= seconds
        ]

    def _enough(self, silent: list[Signer]) -> bool:
        return len(self._seats.signers) - len(silent) >= self._needs

    def _count(self, signer: Signer, began: Stamp) -> None:
        self._heard[signer] = max(self._heard.get(signer, began), began)
        self._news.set()

    async def _hear_era(self, signer: Signer, named: int | None, began: Stamp | None) -> None:
        """A signer that names a later era must prove it. None stands for a wrong key in TLS."""
        known = self._verifier.committee
        if named is not None and named <= known.era:
            if began:
                self._count(signer, began)
            return
        async with self._fetching[signer]:  # calls that find it out together make one fetch
            if known is self._verifier.committee:
                await self._level(signer if named else Signer(signer.url, b""))
        if known is not self._verifier.committee:
            raise EraEnded
        if named:
            raise ValueError(f"it names era {named}, and doesn't prove it")

    async def _read_file(self) -> None:
        """Is a task, so that the era never changes inside `tend`."""
        self._seats.read_file()

    async def _ask(self, signer: Signer) -> None:
        began = stamp()
        with suppress(*BROKEN):
            async with asyncio.timeout(_PATIENCE):
                try:
                    if await self._level(signer):
                        self._count(signer, began)
                except WrongKey:
                    await self._hear_era(signer, None, None)
        self._ask_at[signer] = time.monotonic() + _RETRY

    async def _level(self, signer: Signer) -> bool:
        """Returns whether a server knows of no later era, and otherwise follows it."""
        known = self._verifier.committee.era
        v, ended = await self._transport.eras(signer, known)
        if isinstance(v, dict) and "error" in v:
            # Release 0.6.0 lacks the call, and knows only the founders.
            return take(v["error"], "code", str) == "not_found"
        if take(v, "era", int) <= known:
            return not ended  # or it may have endorsed other members
        self._seats.follow(base64.b64decode(take(v, "chain", str), validate=True))
        self._news.set()
        return False
