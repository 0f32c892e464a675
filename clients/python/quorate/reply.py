"""Where a call's outcome goes.

A `Future` takes its lock in Python, so an interrupt can leave that lock held, and the client's
thread would then wait for it for ever. So a thread that blocks is given a `Waiter`, which the
client's thread never waits for. It is also fewer objects for the collector to walk.
"""

import threading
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


class Waiter(Generic[T]):
    __slots__ = ("_cancelled", "_failure", "_pending", "_result")

    _result: T

    def __init__(self) -> None:
        self._cancelled = False
        self._failure: BaseException | None = None
        self._pending = threading.Lock()
        self._pending.acquire()

    def result(self) -> T:
        self._pending.acquire()
        if self._failure:
            raise self._failure
        return self._result

    def cancel(self) -> None:
        self._cancelled = True

    def cancelled(self) -> bool:
        return self._cancelled

    def set_running_or_notify_cancel(self) -> bool:
        return not self._cancelled

    def set_result(self, result: T) -> None:
        self._result = result
        self._pending.release()

    def set_exception(self, failure: BaseException) -> None:
        self._failure = failure
        self._pending.release()

    def copy(self, done: Future[T]) -> None:
        try:
            self.set_result(done.result())
        except Exception as e:
            self.set_exception(e)
