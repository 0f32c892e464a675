"""Where a call's outcome goes.

A `Future` waits in Python, so an interrupt can leave its lock held, and it then never ends. So a
thread that blocks is given a `Waiter`. A `Future` is also more work for the collector.
"""

import threading
from abc import ABC, abstractmethod
from concurrent.futures import Future
from typing import Generic, Protocol, TypeVar

T = TypeVar("T")
Taken = TypeVar("Taken", contravariant=True)


class Reply(Protocol[Taken]):
    """What the client's thread uses. Neither method waits for a lock."""

    def cancelled(self) -> bool: ...
    def finish(self, outcome: Taken | Exception, /) -> None: ...


class Slot(ABC, Generic[T]):
    """A reply for the one caller that waits for it."""

    __slots__ = ("_cancelled", "_failure", "_result")

    _result: T

    def __init__(self) -> None:
        self._cancelled = False
        self._failure: BaseException | None = None

    def cancel(self) -> None:
        self._cancelled = True

    def cancelled(self) -> bool:
        return self._cancelled

    def finish(self, outcome: T | Exception) -> None:
        if isinstance(outcome, Exception):
            self._failure = outcome
        else:
            self._result = outcome
        self._wake()

    def _take(self) -> T:
        if self._failure:
            raise self._failure
        return self._result

    @abstractmethod
    def _wake(self) -> None: ...


class Waiter(Slot[T]):
    __slots__ = ("_pending",)

    def __init__(self) -> None:
        super().__init__()
        self._pending = threading.Lock()
        self._pending.acquire()

    def result(self) -> T:
        self._pending.acquire()
        return self._take()

    def copy(self, done: Future[T]) -> None:
        try:
            self.finish(done.result())
        except Exception as e:
            self.finish(e)

    def _wake(self) -> None:
        self._pending.release()
