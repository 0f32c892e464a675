"""A client's connections and calls in one process. All the logic runs here, on the shared loop."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import Future
from contextlib import contextmanager
from typing import TypeVar

from .batcher import Batcher
from .events import Matcher
from .group import Group
from .judge import Judge
from .loop import Loop, Tasks
from .model import UnknownOutcome
from .requester import Requester
from .transport import Transport

T = TypeVar("T")

_CLOSED = "the client was closed"
_MAX_READS = 64  # at once; the others wait for their turn, within their timeouts


class Engine:
    """Any thread may call its methods."""

    def __init__(self, loop: Loop, requester: Requester) -> None:
        self.loop, self._tasks = loop, Tasks()
        self._transport = Transport(loop, requester.verifier.treasury, requester.verifier)
        self._group = Group(requester, self._transport, self._tasks)
        self._judge = Judge(self._group)
        self._reads = asyncio.Semaphore(_MAX_READS)
        self._closed = False
        self.batcher = Batcher(loop, self._group, self._judge)

    def read(self, ask: Callable[[Judge], Awaitable[T]], timeout: float) -> Future[T]:
        async def in_turn() -> T:
            async with self._reads:
                return await ask(self._judge)

        return self.run(in_turn, timeout)

    @contextmanager
    def events(self, treasury: int, query: str, after: int) -> Iterator[Matcher]:
        matcher = Matcher(self._group, treasury, query, after)
        try:
            yield matcher
        finally:
            self.loop.call_soon_threadsafe(matcher.close)

    def run(self, work: Callable[[], Awaitable[T]], timeout: float) -> Future[T]:
        began = time.monotonic()

        async def timed() -> T:
            try:
                async with asyncio.timeout_at(began + timeout):
                    return await work()
            except TimeoutError:
                raise UnknownOutcome("time ran out" + self._group.problem(began)) from None

        async def until_closed() -> T:
            try:
                if not self._closed:
                    return await self._tasks.start(timed())
            except asyncio.CancelledError:
                if not self._closed:
                    raise
            raise UnknownOutcome(_CLOSED)

        return asyncio.run_coroutine_threadsafe(until_closed(), self.loop)

    def close(self) -> Future[None]:
        return asyncio.run_coroutine_threadsafe(self._close(), self.loop)

    async def _close(self) -> None:
        self._closed = True
        self.batcher.close(UnknownOutcome(_CLOSED))
        await self._tasks.stop()
        await self._transport.close()
