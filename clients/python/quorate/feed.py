"""The one stream of confirmations that all of a client's calls share.

Each confirmation comes with a receipt, so a liar can only keep some back. follower.py finds those.
"""

import asyncio
import time
from collections.abc import Callable
from contextlib import aclosing
from typing import Any

from .book import Book
from .group import Group, raise_objection
from .judge import Judge
from .model import ALL, Ref, Rejected, Result, Status, take
from .receipt import height_of
from .rollcall import EraEnded
from .testimony import Testimony
from .transport import BROKEN

# In seconds. A healthy signer sends a position every 100 ms.
_BUSY_LULL, _LULL = 0.03, 0.11  # silences after which it is pinged
_QUIET = 0.25  # one after which it is left, though it answers pings
_REST = 0.25  # once all have failed
_MISS = 2.0  # for the stream to bring a confirmation that a look-up has found

_LOST_CURSOR = ("cursor_expired", "cursor_ahead")


class Feed:
    def __init__(
        self, group: Group, judge: Judge, book: Book, confirm: Callable[[list[Result]], None]
    ) -> None:
        self._group, self._judge, self._book, self._confirm = group, judge, book, confirm
        #: Names the present unbroken run of confirmations, which goes on from signer to signer.
        #: It is 0 while there is none.
        self.run = 0
        self.on_run: Callable[[], None] = lambda: None
        self._runs = self._position = 0
        self._heard, self._busy = 0.0, False
        self._missed: tuple[Ref, float] | None = None
        self._lagging = False
        #: The treasury that is followed: 0, until a call names another, and from then on `ALL`.
        self.scope = 0
        self._task: asyncio.Task[None] | None = None

    def widen(self) -> None:
        """Follows all treasuries. That begins a new run, since the present one lacks theirs."""
        if self.scope != ALL:
            self.scope = ALL
            if self._task:
                self.stop()
                self.start()

    def start(self) -> None:
        self._task = self._task or self._group.tasks.start(self._follow())

    def stop(self) -> None:
        if self._task:
            self._task.cancel()
        self._task, self.run = None, 0

    def should_be_at(self, position: int) -> None:
        """Takes a position that an honest signer had reached a while ago."""
        self._lagging = self._position < position

    def missed(self, ref: Ref) -> None:
        self._missed = self._missed or (ref, time.monotonic())

    async def _follow(self) -> None:
        while True:
            untried = set(self._group.router.ranked())
            while untried:
                signer = next(s for s in self._group.router.ranked() if s in untried)
                untried.remove(signer)
                await self._listen(signer)
            await asyncio.sleep(_REST)

    async def _listen(self, signer: int) -> None:
        """Returns when the signer's stream is no more use."""
        self._heard = time.monotonic() + self._group.router.hedge_after()  # time to connect
        self._busy = self._lagging = False
        reader = self._group.tasks.start(self._read(signer))
        try:
            while not reader.done() and await self._healthy(signer):
                lull = _BUSY_LULL if self._busy else _LULL
                wait = min(self._heard + lull - time.monotonic(), _BUSY_LULL)
                await asyncio.wait([reader], timeout=wait if wait > 0 else _BUSY_LULL)
        finally:
            reader.cancel()

    async def _healthy(self, signer: int) -> bool:
        router, now, heard = self._group.router, time.monotonic(), self._heard
        if not self._book.calls:
            return True
        if self._missed and now - self._missed[1] > _MISS:
            router.lied(signer)
            self.run, self._missed = 0, None
            return False
        alive = not self._lagging and now - heard < max(_QUIET, 2 * router.hedge_after())
        if alive and now - heard >= (_BUSY_LULL if self._busy else _LULL):
            ping = self._group.call(
                signer, self._group.requester.read("requester", treasury=self.scope)
            )
            done, _ = await asyncio.wait(
                [self._group.tasks.start(ping)], timeout=router.hedge_after()
            )
            alive = bool(done) or self._heard != heard
        if not alive:
            router.failed(signer)
        return alive

    async def _read(self, signer: int) -> None:
        requester, router = self._group.requester, self._group.router
        path = f"confirmations?after={self._position}" if self.run else "confirmations"
        scope = self.scope
        m = requester.read(path, treasury=scope)
        try:
            async with aclosing(self._group.lines(signer, m)) as lines:
                async for line in lines:
                    await self._take(signer, line, scope)
                    await asyncio.sleep(0)  # a backlog of lines must not hold up other work
        except Rejected as no:
            self.run = 0 if no.error.code in _LOST_CURSOR else self.run
        except EraEnded:
            pass
        except (ValueError, RecursionError):
            router.lied(signer)
            self.run = 0
        except BROKEN:
            router.failed(signer)

    async def _take(self, signer: int, line: Any, scope: int) -> None:
        raise_objection(line)
        position, sent = take(line, "position", int), take(line, "results", list, [])
        refs = [(take(r, "treasury", int, 0), take(r, "id", str)) for r in sent]
        missed = self._missed and self._missed[0] in refs
        if missed or not self._book.by_ref.keys().isdisjoint(refs):  # the rest are others'
            await self._check(signer, line, refs)
        if scope != self.scope:  # its cancellation is on its way, and it must not begin a run
            return
        now = time.monotonic()
        self._heard, self._busy = now, bool(sent) and now - self._heard < 2 * _BUSY_LULL
        self._position = max(self._position if self.run else 0, position)
        if not self.run:
            self.run = self._runs = self._runs + 1
            self._missed = None
            self.on_run()

    async def _check(self, signer: int, line: Any, refs: list[Ref]) -> None:
        t = Testimony.of_status(line, refs, self._group.requester.verifier)
        if any(r.status != Status.CONFIRMED for r in t.results) or t.faulty:
            raise ValueError("the stream has a confirmation without proof")
        await self._judge.examine(
            signer, Testimony([r for r in t.results if r.ref in self._book.by_ref])
        )
        self._confirm(t.results)
        heights = (height_of(take(r, "receipt", str)) for r in line["receipts"])
        if self.run and any(height <= self._position for height in heights):
            # Otherwise it could hold them back for as long as it liked, and not seem to lag. That
            # goes for a receipt made on demand too, whose height is 0.
            raise ValueError("the stream brought a confirmation after the position that covers it")
        if self._missed and self._missed[0] in (r.ref for r in t.results if self._judge.proves(r)):
            self._missed = None
