"""The one thread and event loop on which all of a process's clients work.

The thread is a daemon, so no program has to close a client. A forked child starts its own, and
never runs the parent's: that would send the parent's withdrawals and read its answers.
"""

import asyncio
import os
import selectors
import socket
import sys
import threading
import weakref
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from typing import Any, TypeVar

T = TypeVar("T")

# Unlike epoll, poll keeps no state in the kernel that a forked child would share.
if sys.platform == "win32":
    _Poll = selectors.SelectSelector
else:
    _Poll = selectors.PollSelector

_FORK_WAIT = 1.0  # seconds; a callback on the loop may itself be waiting for the thread that forks


class _Selector(_Poll):
    """Holds a lock except while it waits, so a fork can wait until the loop is outside OpenSSL."""

    def __init__(self) -> None:
        super().__init__()
        self.busy = threading.RLock()

    def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
        self.busy.release()
        try:
            return super().select(timeout)
        finally:
            self.busy.acquire()


class Loop(asyncio.SelectorEventLoop):
    def __init__(self) -> None:
        selector = _Selector()
        super().__init__(selector)
        self.busy = selector.busy
        self.sockets: weakref.WeakSet[socket.socket] = weakref.WeakSet()
        #: What has connections open. Only this thread may close them, so nothing else frees it.
        self.residents: set[object] = set()
        #: Other loops' tasks whose calls have ended in this turn. relay.py wakes them.
        self.to_wake: dict[asyncio.AbstractEventLoop, list[asyncio.Future[None]]] = {}
        self.thread = threading.Thread(target=self._serve, name="quorate", daemon=True)

    def _serve(self) -> None:
        with self.busy:
            self.run_forever()

    def open_socket(self, address: tuple[Any, ...]) -> socket.socket:
        sock = socket.socket(*address[:3])
        self.sockets.add(sock)
        return sock

    def run_in_executor(  # type: ignore[override]
        self, executor: Any, func: Callable[..., T], *args: Any
    ) -> asyncio.Future[T]:
        """Looks names up. The standard pool takes no work once the main thread has ended, though
        other threads may still be paying."""
        outcome: Future[T] = Future()

        def work() -> None:
            if outcome.set_running_or_notify_cancel():
                try:
                    outcome.set_result(func(*args))
                except Exception as e:
                    outcome.set_exception(e)

        threading.Thread(target=work, daemon=True).start()
        return asyncio.wrap_future(outcome, loop=self)


class Tasks:
    """Tasks that nobody awaits, and that end together."""

    def __init__(self) -> None:
        self._running: set[asyncio.Task[Any]] = set()

    def start(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = asyncio.create_task(work)
        self._running.add(task)
        task.add_done_callback(self._running.discard)
        return task

    async def stop(self) -> None:
        while self._running:
            for task in self._running:
                task.cancel()
            await asyncio.wait(self._running)


class _Process:
    def __init__(self) -> None:
        self.loop: Loop | None = None
        self.starting = threading.Lock()
        self.inherited: list[Loop] = []  # kept, or their finalizers would complain
        self.forking = threading.local()

    def current(self) -> Loop:
        with self.starting:
            if not self.loop:
                loop = Loop()
                loop.thread.start()
                self.loop = loop
            return self.loop

    def on_loop(self) -> bool:
        return self.loop is not None and threading.get_ident() == self.loop.thread.ident

    def before_fork(self) -> None:
        loop = self.loop
        self.forking.held = loop.busy if loop and loop.busy.acquire(timeout=_FORK_WAIT) else None

    def in_parent(self) -> None:
        if self.forking.held:
            self.forking.held.release()

    def in_child(self) -> None:
        self.starting = threading.Lock()
        if self.loop:
            for sock in list(self.loop.sockets):
                sock.close()  # only this process's copy
            self.inherited.append(self.loop)
            self.loop = None


process = _Process()
if sys.platform != "win32":
    os.register_at_fork(
        before=process.before_fork,
        after_in_parent=process.in_parent,
        after_in_child=process.in_child,
    )
