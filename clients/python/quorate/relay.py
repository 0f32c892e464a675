"""Awaiting withdrawals from another event loop.

asyncio.wrap_future wakes that loop with a system call for each future, and each call hands the
interpreter's lock over and back. Here all that one receipt settles share a call.
"""

import asyncio
from contextlib import suppress
from typing import TypeVar

from .loop import process
from .reply import Slot

T = TypeVar("T")


class Relay(Slot[T]):
    __slots__ = ("_waiter",)

    def __init__(self) -> None:
        super().__init__()
        self._waiter: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    async def result(self) -> T:
        try:
            await self._waiter
        except BaseException:
            self.cancel()
            raise
        return self._take()

    def _wake(self) -> None:
        loop, waiter = process.loop, self._waiter
        if loop and process.on_loop():
            if not loop.to_wake:
                loop.call_soon(_flush, loop.to_wake)
            loop.to_wake.setdefault(waiter.get_loop(), []).append(waiter)
        else:
            _flush({waiter.get_loop(): [waiter]})


def _flush(to_wake: dict[asyncio.AbstractEventLoop, list[asyncio.Future[None]]]) -> None:
    while to_wake:
        loop, waiters = to_wake.popitem()
        with suppress(RuntimeError):  # that loop has closed
            loop.call_soon_threadsafe(_wake, waiters)


def _wake(waiters: list[asyncio.Future[None]]) -> None:
    for waiter in waiters:
        if not waiter.done():
            waiter.set_result(None)
