"""Where a call's outcome goes.

A `Future` waits in Python, so an interrupt can leave its lock held, and the client's
thread would then wait for it for ever. So a thread that blocks is given a `Waiter`, which the
client's thread never waits for. A `Future` is also more work for the collector.
"""

import threading
from abc import ABC, abstractmethod
from concurrent.futures import Future
from typing import Generic, Protocol, TypeVar

T = TypeVar("T")
Taken = TypeVar("Taken", contravariant=True)


class Reply(Protocol[Taken]):
    """The part of a `Future` that the client's thread uses."""

    def cancelled(self) -> bool: ...
    def set_running_or_notify_cancel(self) -> bool: ...
    def set_result(self, result: Taken, /) -> None: ...
    def set_exception(self, failure: BaseException, /) -> None: ...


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

    def set_running_or_notify_cancel(self) -> bool:
        return not self._cancelled

    def set_result(self, result: T) -> None:
        self._result = result
        self._wake()

    def set_exception(self, failure: BaseException) -> None:
        self._failure = failure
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
            self.set_result(done.result())
        except Exception as e:
            self.set_exception(e)

    def _wake(self) -> None:
        self._pending.release()
