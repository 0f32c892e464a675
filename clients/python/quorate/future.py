"""A standard `Future` with fewer parts.

Python's collector walks every object of every call in flight, and stops the process meanwhile. A
standard future has eleven, of which eight are its `Condition`. This one has four.
"""

import asyncio
import threading
import time
from _thread import RLock
from concurrent.futures import Future
from contextlib import suppress
from queue import Empty, SimpleQueue
from typing import Any, TypeVar

T = TypeVar("T")

_PENDING = Future[None]()._state
_FIRST_RETRY, _LAST_RETRY = 0.001, 5.0  # seconds


class _Condition(RLock):  # type: ignore[misc]
    """What a future uses of a `threading.Condition`. It makes one only for a thread that waits."""

    __slots__ = ("_real",)

    def __init__(self) -> None:
        self._real: threading.Condition | None = None

    def wait(self, timeout: float | None = None) -> bool:
        self._real = self._real or threading.Condition(self)
        return self._real.wait(timeout)

    def notify_all(self) -> None:
        real, self._real = self._real, None  # it refers back to this lock
        if real:
            real.notify_all()


class _Event:
    """What the standard library's waits use of a `threading.Event`. That takes its lock in Python,
    so an interrupt can leave it held, and `set` then never returns."""

    def __init__(self) -> None:
        self._is_set = False
        self._wakes: SimpleQueue[None] = SimpleQueue()

    def set(self) -> None:
        self._is_set = True
        self._wakes.put(None)

    def clear(self) -> None:
        self._is_set = False

    def wait(self, timeout: float | None = None) -> bool:
        end = time.monotonic() + (timeout or 0)
        with suppress(Empty):
            while not self._is_set:
                self._wakes.get(timeout=None if timeout is None else max(end - time.monotonic(), 0))
        return self._is_set


class _Waiters(list[Any]):
    """Gives each wait an `_Event`. It holds all its futures' locks meanwhile, so none sets it."""

    __slots__ = ()

    def append(self, waiter: Any) -> None:
        if isinstance(waiter.event, threading.Event):
            waiter.event = _Event()
        super().append(waiter)


class LightFuture(Future[T]):
    """It sets the fields that `concurrent.futures.wait` reads, as the standard constructor does."""

    def __init__(self) -> None:
        self._condition = _Condition()  # type: ignore[assignment]
        self._state = _PENDING
        self._result = self._exception = None
        self._waiters = _Waiters()
        self._done_callbacks: list[object] = []

    def cancelled(self) -> bool:
        return self._state.startswith("CANCELLED")

    def finish(self, outcome: T | Exception, retry: float = _FIRST_RETRY) -> None:
        """Comes back later if the lock is held. An interrupt in `concurrent.futures.wait` can leave
        it so for good, and that must not stop the thread of all clients."""
        if not self._condition.acquire(blocking=False):
            again = min(2 * retry, _LAST_RETRY)
            asyncio.get_running_loop().call_later(retry, self.finish, outcome, again)
            return
        try:
            if not self.set_running_or_notify_cancel():
                return
            callbacks, self._done_callbacks = self._done_callbacks, []  # they run without the lock
            if isinstance(outcome, Exception):
                self.set_exception(outcome)
            else:
                self.set_result(outcome)
            self._done_callbacks = callbacks
        finally:
            self._condition.release()
        with suppress(BaseException):  # from a callback, which must not end every client's thread
            self._invoke_callbacks()  # type: ignore[attr-defined]
