"""The calls of the client, for threads and for asyncio. Both only hand them to an `Engine`."""

import asyncio
import weakref
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from functools import partial
from pathlib import Path
from typing import Self, TypeVar

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .call import Call
from .charter import Charter, load_group
from .engine import Engine
from .future import LightFuture
from .loop import Loop, process
from .model import Balance, Result, Status, Withdrawal, check_treasury
from .receipt import Verifier
from .relay import Relay
from .reply import Reply, Waiter
from .requester import Requester
from .signer import Signer

T = TypeVar("T")


class _Base:
    def __init__(
        self,
        treasury: str,
        signers: Sequence[Signer],
        threshold: int,
        key: Ed25519PrivateKey,
        patience: float = 2.0,
        charter: Charter | None = None,
    ) -> None:
        """`signers` are all the charter's members, in the order of its file. `patience` is the
        most seconds given to each, and a batch gets five more. Another is asked as soon as one is
        late. Without `charter` no receipt can be checked, so every answer takes several signers.
        """
        self.treasury = treasury
        self.verifier = Verifier(treasury, [s.identity for s in signers], threshold, charter)
        self.vouchers = self.verifier.vouchers
        self._requester = Requester(self.verifier, signers, key, patience)
        self.signers = self._requester.signers
        self._engines: dict[Loop, Engine] = {}  # a forked child has another loop
        weakref.finalize(self, _close, self._engines).atexit = False

    @property
    def patience(self) -> float:
        return self._requester.patience

    @patience.setter
    def patience(self, seconds: float) -> None:
        self._requester.patience = seconds

    @classmethod
    def from_directory(
        cls, path: str | Path, treasury: str, key: Ed25519PrivateKey, name: str | None = None
    ) -> Self:
        """Reads a directory file and a charter. `treasury` is the group's address, and `name`
        picks its entry if the file has several."""
        signers, threshold, charter = load_group(path, name)
        return cls(treasury, signers, threshold, key, charter=charter)

    def _engine(self) -> Engine:
        loop = process.loop or process.current()
        engine = self._engines.get(loop)
        return engine or self._engines.setdefault(loop, Engine(loop, self._requester))

    def _offer(
        self,
        withdrawals: Sequence[Withdrawal],
        until: Status,
        timeout: float,
        reply: Reply[list[Result]],
    ) -> None:
        self._engine().batcher.offer(Call(withdrawals, until, timeout, reply, self))

    def _status(self, ids: list[str], timeout: float, treasury: int) -> Future[list[Result]]:
        refs = [(check_treasury(treasury), id) for id in ids]
        return self._engine().read(lambda judge: judge.status(refs), timeout)

    def _balance(self, timeout: float, treasury: int) -> Future[Balance]:
        check_treasury(treasury)
        return self._engine().read(lambda judge: judge.balance(treasury), timeout)


class Client(_Base):
    """Talks to one group. Share one between threads: it batches across callers and treasuries.

    It believes an answer only with a receipt, or from enough signers to include an honest one.
    It needn't be closed, and works in a forked child.
    """

    def withdraw(
        self,
        withdrawals: Sequence[Withdrawal],
        until: Status = Status.CONFIRMED,
        timeout: float = 60,
    ) -> list[Result]:
        """Submits up to 1,000 withdrawals, and returns once each has reached `until` or has a
        final `error`. It is safe to repeat. While payouts are paused it keeps trying."""
        return _wait(partial(self._offer, withdrawals, until, timeout))

    def submit(
        self,
        withdrawals: Sequence[Withdrawal],
        until: Status = Status.CONFIRMED,
        timeout: float = 60,
    ) -> Future[list[Result]]:
        """Does what `withdraw` does, without blocking. The future's callbacks run on the client's
        thread, so they must not block. Cancelling it takes back nothing that has been sent."""
        future: LightFuture[list[Result]] = LightFuture()
        self._offer(withdrawals, until, timeout, future)
        return future

    def status(self, ids: Sequence[str], timeout: float = 60, *, treasury: int = 0) -> list[Result]:
        """Returns a result for each of up to 1,000 ids. If one is `ambiguous`, it raises
        `UnknownOutcome` with all the results."""
        return _run(partial(self._status, list(ids), timeout, treasury))

    def balance(self, timeout: float = 60, *, treasury: int = 0) -> Balance:
        """Returns the treasury's money, as of a moment during the call."""
        return _run(partial(self._balance, timeout, treasury))

    def close(self) -> None:
        """Closes the connections, and ends the calls in progress with `UnknownOutcome`. A later
        call opens new ones."""
        _check_thread()
        if process.loop and (engine := self._engines.pop(process.loop, None)):
            _run(engine.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class AsyncClient(_Base):
    """`Client` for asyncio. It belongs to no one event loop."""

    async def withdraw(
        self,
        withdrawals: Sequence[Withdrawal],
        until: Status = Status.CONFIRMED,
        timeout: float = 60,
    ) -> list[Result]:
        relay: Relay[list[Result]] = Relay()
        self._offer(withdrawals, until, timeout, relay)
        return await relay.result()

    async def status(
        self, ids: Sequence[str], timeout: float = 60, *, treasury: int = 0
    ) -> list[Result]:
        return await asyncio.wrap_future(self._status(list(ids), timeout, treasury))

    async def balance(self, timeout: float = 60, *, treasury: int = 0) -> Balance:
        return await asyncio.wrap_future(self._balance(timeout, treasury))

    async def close(self) -> None:
        await asyncio.shield(asyncio.wrap_future(_close(self._engines)))

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()


def _check_thread() -> None:
    if process.on_loop():
        raise RuntimeError("a future's callback can't wait for the client: use submit")


def _wait(start: Callable[[Waiter[T]], object]) -> T:
    _check_thread()
    waiter: Waiter[T] = Waiter()
    try:
        start(waiter)
        return waiter.result()
    except BaseException:
        waiter.cancel()  # the caller was interrupted, so no withdrawal is sent for it any more
        raise


def _run(start: Callable[[], Future[T]]) -> T:
    """Waits for a future that only the client's thread touches."""

    def begin(waiter: Waiter[T]) -> None:
        try:
            start().add_done_callback(waiter.copy)
        except Exception as e:
            waiter.finish(e)

    return _wait(lambda waiter: process.current().call_soon_threadsafe(begin, waiter))


def _close(engines: dict[Loop, Engine]) -> Future[None]:
    if process.loop and (engine := engines.pop(process.loop, None)):
        return engine.close()
    done: Future[None] = Future()
    done.set_result(None)
    return done
