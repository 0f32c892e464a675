"""Awaiting the client's futures from another event loop.

asyncio.wrap_future wakes that loop with a system call for each future, and each call hands the
interpreter's lock over and back. Here all that one receipt settles share a call.
"""

import asyncio
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from typing import TypeVar

from .loop import process

T = TypeVar("T")


async def outcome(future: Future[T]) -> T:
    if not future.done():
        waiter: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        future.add_done_callback(partial(_ended, waiter))
        try:
            await waiter
        except BaseException:
            future.cancel()
            raise
    return future.result()


def _ended(waiter: asyncio.Future[None], _: object) -> None:
    loop = process.loop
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
