"""A standard `Future` with fewer parts.

Python's collector walks every object of every call in flight, and stops the process meanwhile. A
standard future has eleven, of which eight are its `Condition`. This one has four.
"""

import threading
from _thread import RLock
from concurrent.futures import Future
from typing import TypeVar

T = TypeVar("T")

_PENDING = Future[None]()._state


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


class LightFuture(Future[T]):
    """It sets the fields that `concurrent.futures.wait` reads, as the standard constructor does."""

    def __init__(self) -> None:
        self._condition = _Condition()  # type: ignore[assignment]
        self._state = _PENDING
        self._result = self._exception = None
        self._waiters = []
        self._done_callbacks: list[object] = []
