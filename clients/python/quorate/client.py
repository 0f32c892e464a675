"""The calls of the client, for threads and for asyncio. Both only hand them to an `Engine`."""

import asyncio
import time
import weakref
from collections.abc import (
    AsyncGenerator,
    Awaitable,
    Callable,
    Collection,
    Coroutine,
    Generator,
    Mapping,
    Sequence,
)
from concurrent.futures import Future
from datetime import date
from functools import partial, wraps
from pathlib import Path
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from . import control, deposit_addresses, lists, screening
from .call import Call
from .charter import Charter, eras_file, load_group, load_urls
from .engine import Engine
from .future import LightFuture
from .judge import Judge
from .loop import Loop, process
from .model import ALL, Balance, Result, Status, Withdrawal, check_treasury, format_time
from .receipt import Verifier
from .records import (
    Deposit,
    DepositAddress,
    Estimate,
    Event,
    Page,
    ScreenedDeposit,
    Statement,
    Treasury,
    UncreditedPayment,
)
from .relay import Relay
from .reply import Reply, Waiter
from .requester import Requester
from .seats import Seats
from .signer import Signer
from .unconfirmed import Unconfirmed, read_unconfirmed

T = TypeVar("T")
P = ParamSpec("P")

#: A question for the client's thread, and its timeout.
_Read = tuple[Callable[[Judge], Awaitable[T]], float]


class _Base:
    def __init__(
        self,
        treasury: str,
        signers: Sequence[Signer],
        threshold: int,
        key: Ed25519PrivateKey,
        patience: float = 2.0,
        charter: Charter | None = None,
        *,
        roll_call: int | None = None,
        eras_file: str | Path | None = None,
        listing: Callable[[], Mapping[str, str]] = dict,
    ) -> None:
        """`signers` are all the charter's members, in the order of its file. `patience` is the
        most seconds given to each, and a batch gets five more. Another is asked as soon as one is
        late. `charter` is required, since every signature names it.

        It follows changes of members by itself. It keeps their proof in `eras_file`, and `listing`
        gives newcomers' URLs by name. It believes nothing until `roll_call` members, by default a
        quorum, have said within a minute that the members haven't changed. Lower that only for a
        client that can't reach so many: if it misses a change, as many retired or dishonest
        members can deceive it.
        """
        self.treasury, self._threshold = treasury, threshold
        self.verifier = Verifier(treasury, [s.identity for s in signers], threshold, charter)
        self.vouchers = self.verifier.vouchers
        seats = Seats(self.verifier, signers, Path(eras_file) if eras_file else None, listing)
        self._requester = Requester(self.verifier, seats, key, patience, roll_call)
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
        cls,
        path: str | Path,
        treasury: str,
        key: Ed25519PrivateKey,
        name: str | None = None,
        *,
        roll_call: int | None = None,
    ) -> Self:
        """Reads a directory file and a charter. `treasury` is the group's address, and `name`
        picks its entry if the file has several."""
        signers, threshold, charter = load_group(path, name)
        path = Path(path).absolute()  # it is read again at each change of members
        return cls(
            treasury,
            signers,
            threshold,
            key,
            charter=charter,
            roll_call=roll_call,
            eras_file=eras_file(path, name),
            listing=partial(load_urls, path, name),
        )

    def _engine(self) -> Engine:
        loop = process.loop or process.current()
        engine = self._engines.get(loop)
        return engine or self._engines.setdefault(loop, Engine(loop, self._requester))

    def _offer(
        self,
        withdrawals: Sequence[Withdrawal],
        until: Status,
        timeout: float,
        retry_if_short: bool,
        reply: Reply[list[Result]],
    ) -> None:
        self._engine().batcher.offer(Call(withdrawals, until, timeout, reply, self, retry_if_short))

    # Both clients have the calls below, without the underscore.

    def _status(
        self, ids: Sequence[str], timeout: float = 60, *, treasury: int = 0
    ) -> _Read[list[Result]]:
        """Returns a result for each of up to 1,000 ids. If one is `ambiguous`, it raises
        `UnknownOutcome` with all the results."""
        refs = [(check_treasury(treasury), id) for id in _ids(ids)]
        return lambda judge: judge.status(refs), timeout

    def _balance(self, timeout: float = 60, *, treasury: int = 0) -> _Read[Balance]:
        """Returns the treasury's money, as of a moment during the call."""
        check_treasury(treasury)
        return lambda judge: judge.balance(treasury), timeout

    def _cancel(
        self, ids: Sequence[str], timeout: float = 60, *, treasury: int = 0
    ) -> _Read[list[Result]]:
        """Returns a result for each id: REFUSED if it will never be paid, even if it was never
        sent. One that has its transaction has the error `too_late`."""
        asked = check_treasury(treasury), _ids(ids), time.monotonic() + timeout
        return lambda judge: control.cancel(judge, *asked), timeout

    def _bump(
        self, id: str, fee_rate: int, timeout: float = 60, *, treasury: int = 0
    ) -> _Read[Result]:
        """Has a child speed up a payment on Bitcoin. Unless the result has an error, they pay
        `fee_rate` satoshis a vbyte together. `not_bumped` says why there is no child."""
        rate = _whole(fee_rate, "a fee rate")
        asked = check_treasury(treasury), id, rate, time.monotonic() + timeout
        return lambda judge: control.bump(judge, *asked), timeout

    def _approve(
        self, requester: str, withdrawals: Sequence[Withdrawal], timeout: float = 60
    ) -> _Read[list[Result]]:
        """Consents to a requester's pending requests, with an approver's key. One with other
        content has the error `conflict`. One that has not come has `not_found`, and nothing is
        signed for it. After `UnknownOutcome`, an approval may still count."""
        asked = list(withdrawals)
        for w in asked:
            check_treasury(w.treasury)
        deadline = time.monotonic() + timeout
        return lambda judge: control.approve(judge, requester, asked, deadline), timeout

    def _reject(
        self, requester: str, withdrawals: Sequence[Withdrawal], reason: str, timeout: float = 60
    ) -> _Read[list[Result]]:
        """Is like `approve`, but says no. A result that is REFUSED will never be paid. One that is
        still PENDING needs more operators' rejections. Any later one has the error `too_late`."""
        asked, why = list(withdrawals), control.check_reason(reason)
        for w in asked:
            check_treasury(w.treasury)
        deadline = time.monotonic() + timeout
        return lambda judge: control.reject(judge, requester, asked, why, deadline), timeout

    def _estimate(
        self, withdrawals: Sequence[Withdrawal], timeout: float = 60
    ) -> _Read[list[Estimate]]:
        """Returns what each of one treasury's withdrawals would cost now. It sends none."""
        asked = list(withdrawals)
        if len({check_treasury(w.treasury) for w in asked}) != 1:
            raise ValueError("give some withdrawals, all of one treasury")
        return lambda judge: lists.estimate(judge, asked), timeout

    def _requests(
        self,
        after: int = 0,
        limit: int = 100,
        timeout: float = 60,
        *,
        treasury: int = 0,
        status: Status | None = None,
        since: date | None = None,
        newest: bool = False,
        requester: str = "",
    ) -> _Read[Page[Result]]:
        """Returns a page of requests. `after` is the `next` of the page before. A key that may
        read everyone's can name a `requester`, or "*" for all, here and in `events`. `since`
        keeps the requests that have no time, unless they are known to be earlier."""
        asked = check_treasury(treasury), _whole(after), _whole(limit)
        listing = lists.Listing(*asked, status, since, newest, requester)
        return listing.ask, timeout

    def _deposits(
        self, after: int = 0, limit: int = 100, timeout: float = 60, *, treasury: int = 0
    ) -> _Read[Page[Deposit]]:
        """Returns a page of deposits, oldest first. `after` is the `next` of the page before."""
        asked = check_treasury(treasury), _whole(after), _whole(limit)
        return lambda judge: lists.deposits(judge, *asked), timeout

    def _screened(
        self, after: int = 0, limit: int = 100, timeout: float = 60, *, treasury: int = 0
    ) -> _Read[Page[ScreenedDeposit]]:
        """Returns a page of the deposits that were ever frozen, oldest first. Never credit them."""
        asked = check_treasury(treasury), _whole(after), _whole(limit)
        return lambda judge: screening.page(judge, *asked), timeout

    def _uncredited(
        self, after: int = 0, limit: int = 100, timeout: float = 60, *, treasury: int = 0
    ) -> _Read[Page[UncreditedPayment]]:
        """Returns a page of the payments to closed wallets, oldest first. They are no deposits."""
        where = treasury if treasury == ALL else check_treasury(treasury)
        asked = where, _whole(after), _whole(limit)
        return lambda judge: lists.uncredited(judge, *asked), timeout

    def _release(
        self, coin: str, timeout: float = 60, *, treasury: int = 0
    ) -> _Read[ScreenedDeposit]:
        """Lets the frozen deposit `TXID:INDEX` into the funds, with an approver's key. It returns
        once that is credited. `Rejected` has `too_late` if the operators are sending it back.
        After `UnknownOutcome`, the release may still count."""
        asked = check_treasury(treasury), screening.check_coin(coin), time.monotonic() + timeout
        return lambda judge: screening.release(judge, *asked), timeout

    def _deposit_addresses(
        self, first: int, count: int = 1, timeout: float = 60, *, treasury: int = 0
    ) -> _Read[list[DepositAddress]]:
        """Returns up to 1,000 deposit addresses from an index on, which count from 1. They are in
        the wallet that is the present one during the call, so ask each time that you show one.
        It raises `Rejected` unless the treasury is open, and the group watches them all."""
        asked = check_treasury(treasury), deposit_addresses.indexes(first, count)
        return partial(deposit_addresses.ask, self.verifier, self._threshold, *asked), timeout

    def _unconfirmed(self, timeout: float = 60, *, treasury: int = 0) -> _Read[Unconfirmed]:
        """Lists the deposits and payments on Bitcoin that are not deep enough to count. Never
        credit them: any can be undone. `treasury` may be ALL."""
        if treasury != ALL:
            check_treasury(treasury)
        return lambda judge: read_unconfirmed(judge, treasury), timeout

    def _treasuries(
        self, start: int = 0, limit: int = 100, timeout: float = 60
    ) -> _Read[Page[Treasury]]:
        """Returns a page of the treasuries that list the key, from a number on."""
        asked = _whole(start), _whole(limit)
        return lambda judge: lists.treasuries(judge, *asked), timeout

    def _rules(self, timeout: float = 60, *, treasury: int = 0) -> _Read[dict[str, Any]]:
        """Returns the policy, and whether payouts are paused, as the API's JSON."""
        check_treasury(treasury)
        return lambda judge: judge.agreed_json("rules", treasury), timeout

    def _rules_history(
        self, after: int = 0, limit: int = 100, timeout: float = 60, *, treasury: int = 0
    ) -> _Read[Page[dict[str, Any]]]:
        """Returns a page of the changes of rules after a version, each as the API's JSON."""
        check_treasury(treasury)
        path = f"rules/history?after={_whole(after)}&limit={_whole(limit)}"

        async def ask(judge: Judge) -> Page[dict[str, Any]]:
            v = await judge.agreed_json(path, treasury)
            return Page(tuple(v["changes"]), v["next"], v["more"])

        return ask, timeout

    def _statement(
        self,
        start: date | None = None,
        end: date | None = None,
        after: int = 0,
        timeout: float = 60,
        *,
        treasury: int = 0,
        until: int = 0,
    ) -> _Read[Statement]:
        """Returns a page of the movements from `start` to just before `end`. `after` and `until`
        are the `next` and `until` of the page before."""
        check_treasury(treasury)
        path = f"statement?after={_whole(after)}"
        path += "".join(f"&{k}={format_time(t)}" for k, t in (("from", start), ("to", end)) if t)

        async def ask(judge: Judge) -> Statement:
            # Up to one cursor, honest signers have the same rows.
            cursor = _whole(until) or (await judge.balance(treasury)).cursor
            return await judge.agreed(f"{path}&until={cursor}", treasury, Statement.from_json)

        return ask, timeout


def _blocking(
    prepare: Callable[Concatenate[_Base, P], _Read[T]],
) -> Callable[Concatenate[_Base, P], T]:
    @wraps(prepare)
    def call(self: _Base, /, *args: P.args, **kwargs: P.kwargs) -> T:
        read = prepare(self, *args, **kwargs)
        return _run(lambda: self._engine().read(*read))

    return call


def _awaited(
    prepare: Callable[Concatenate[_Base, P], _Read[T]],
) -> Callable[Concatenate[_Base, P], Coroutine[Any, Any, T]]:
    @wraps(prepare)
    async def call(self: _Base, /, *args: P.args, **kwargs: P.kwargs) -> T:
        return await asyncio.wrap_future(self._engine().read(*prepare(self, *args, **kwargs)))

    return call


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
        *,
        retry_if_short: bool = False,
    ) -> list[Result]:
        """Submits up to 1,000 withdrawals, and returns once each has reached `until` or has a
        final `error`. It is safe to repeat. While payouts are paused it keeps trying.

        With `retry_if_short`, a lack of funds uses up no id, and raises `UnknownOutcome`."""
        return _wait(partial(self._offer, withdrawals, until, timeout, retry_if_short))

    def submit(
        self,
        withdrawals: Sequence[Withdrawal],
        until: Status = Status.CONFIRMED,
        timeout: float = 60,
        *,
        retry_if_short: bool = False,
    ) -> Future[list[Result]]:
        """Does what `withdraw` does, without blocking. The future's callbacks run on the client's
        thread, so they must not block. Cancelling it takes back nothing that has been sent."""
        future: LightFuture[list[Result]] = LightFuture()
        self._offer(withdrawals, until, timeout, retry_if_short, future)
        return future

    status = _blocking(_Base._status)
    balance = _blocking(_Base._balance)
    cancel = _blocking(_Base._cancel)
    bump = _blocking(_Base._bump)
    screened = _blocking(_Base._screened)
    uncredited = _blocking(_Base._uncredited)
    release = _blocking(_Base._release)
    approve = _blocking(_Base._approve)
    reject = _blocking(_Base._reject)
    estimate = _blocking(_Base._estimate)
    requests = _blocking(_Base._requests)
    deposits = _blocking(_Base._deposits)
    deposit_addresses = _blocking(_Base._deposit_addresses)
    unconfirmed = _blocking(_Base._unconfirmed)
    treasuries = _blocking(_Base._treasuries)
    rules = _blocking(_Base._rules)
    rules_history = _blocking(_Base._rules_history)
    statement = _blocking(_Base._statement)

    def events(
        self,
        after: int,
        timeout: float = 60,
        *,
        treasury: int = 0,
        statuses: Collection[Status] | None = None,
        deposits: bool = True,
        transactions: bool = False,
        uncredited: bool = False,
        without: Collection[int] = (),
        requester: str = "",
    ) -> Generator[Event, None, None]:
        """Yields every event after a cursor, once and in order, without end. 0 is the beginning,
        and `treasury` may be `ALL`. Empty events come about ten times a second while nothing
        happens. It raises `UnknownOutcome` if the signers agree on nothing for `timeout`.
        With `ALL`, a treasury that has dropped the key ends it, unless that is in `without`.
        Without a `requester` it has the key's own requests, so a reader must give "*"."""
        engine = self._engine()
        stream = _stream(treasury, statuses, deposits, transactions, uncredited, without, requester)
        with engine.events(*stream, _whole(after)) as matcher:
            while True:
                yield from _run(partial(engine.run, matcher.next, timeout))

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
        *,
        retry_if_short: bool = False,
    ) -> list[Result]:
        relay: Relay[list[Result]] = Relay()
        self._offer(withdrawals, until, timeout, retry_if_short, relay)
        return await relay.result()

    status = _awaited(_Base._status)
    balance = _awaited(_Base._balance)
    cancel = _awaited(_Base._cancel)
    bump = _awaited(_Base._bump)
    screened = _awaited(_Base._screened)
    uncredited = _awaited(_Base._uncredited)
    release = _awaited(_Base._release)
    approve = _awaited(_Base._approve)
    reject = _awaited(_Base._reject)
    estimate = _awaited(_Base._estimate)
    requests = _awaited(_Base._requests)
    deposits = _awaited(_Base._deposits)
    deposit_addresses = _awaited(_Base._deposit_addresses)
    unconfirmed = _awaited(_Base._unconfirmed)
    treasuries = _awaited(_Base._treasuries)
    rules = _awaited(_Base._rules)
    rules_history = _awaited(_Base._rules_history)
    statement = _awaited(_Base._statement)

    async def events(
        self,
        after: int,
        timeout: float = 60,
        *,
        treasury: int = 0,
        statuses: Collection[Status] | None = None,
        deposits: bool = True,
        transactions: bool = False,
        uncredited: bool = False,
        without: Collection[int] = (),
        requester: str = "",
    ) -> AsyncGenerator[Event, None]:
        engine = self._engine()
        stream = _stream(treasury, statuses, deposits, transactions, uncredited, without, requester)
        with engine.events(*stream, _whole(after)) as matcher:
            while True:
                for event in await asyncio.wrap_future(engine.run(matcher.next, timeout)):
                    yield event

    async def close(self) -> None:
        await asyncio.shield(asyncio.wrap_future(_close(self._engines)))

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()


def _ids(ids: Sequence[str]) -> list[str]:
    if isinstance(ids, str):  # each of its characters would be an id
        raise ValueError("give a list of ids, and not one string")
    return list(ids)


def _whole(n: int, what: str = "a cursor or a limit") -> int:
    if type(n) is not int or n < 0:
        raise ValueError(f"{what} is a whole number, not {n!r}")
    return n


def _stream(
    treasury: int,
    statuses: Collection[Status] | None,
    deposits: bool,
    transactions: bool,
    uncredited: bool,
    without: Collection[int],
    requester: str,
) -> tuple[int, str]:
    """Returns the treasury and the query of a stream of events."""
    query = f"numbered=true&deposits={'true' if deposits else 'false'}"
    query += "&transactions=true" if transactions else ""
    query += "&uncredited=true" if uncredited else ""
    query += "&without=" + ",".join(f"{n:d}" for n in without) if without else ""
    query += lists.whose(requester)
    if statuses is not None:
        query += "&status=" + (",".join(Status(s).name.lower() for s in statuses) or "none")
    return treasury if treasury == ALL else check_treasury(treasury), query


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
    started: list[Future[T]] = []

    def begin(waiter: Waiter[T]) -> None:
        try:
            started.append(future := start())
            future.add_done_callback(started.remove)  # or the caller's thread would free it
            future.add_done_callback(waiter.copy)
        except Exception as e:
            waiter.finish(e)

    def stop() -> None:
        for future in started.copy():
            future.cancel()

    try:
        return _wait(lambda waiter: process.current().call_soon_threadsafe(begin, waiter))
    except BaseException:  # an interrupted caller's cancel or approval must not be sent later
        process.current().call_soon_threadsafe(stop)
        raise


def _close(engines: dict[Loop, Engine]) -> Future[None]:
    if process.loop and (engine := engines.pop(process.loop, None)):
        return engine.close()
    done: Future[None] = Future()
    done.set_result(None)
    return done
