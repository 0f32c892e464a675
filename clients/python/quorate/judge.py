"""What to believe: an answer with a receipt, or from enough signers to include an honest one."""

import asyncio
import json
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import replace
from itertools import zip_longest
from typing import Any, TypeVar
from urllib.parse import quote

from .ballot import believed_result, contradicts, itemized_result
from .group import Group, Question
from .model import ALL, Balance, Ref, Rejected, Result, Status, UnknownOutcome, Withdrawal, take
from .records import Page
from .rows import Rows
from .testimony import Testimony

T = TypeVar("T")
Merged = TypeVar("Merged")

_NAMES_PAGE = 1024  # treasuries
_FIGURES_WAIT = 2.0  # seconds; a receipt stands even if too few signers are left to vouch for those
_ONLY_FIRST = -1  # the page that has treasury 0 alone

#: Signers' latest words on one request.
Ballot = dict[int, Result]


class Judge:
    """Its calls go on until they have an answer, so callers give them a timeout."""

    def __init__(self, group: Group) -> None:
        self._group, self._requester, self.vouchers = group, group.requester, group.vouchers
        #: How many are heard when they differ. A group goes on with only a quorum, so never more.
        self.panel = min(2 * self.vouchers - 1, group.requester.verifier.quorum)
        self.size = len(group.requester.verifier.committee.identities)
        self.public_key = group.requester.public
        self._learning: dict[int, asyncio.Task[None]] = {}  # by page

    def weigh(
        self, ballot: Ballot, signer: int, r: Result, only_final: bool, whose: str = ""
    ) -> Result | None:
        """Returns the truth, if r has a receipt or completes the ballot."""
        truth: Result | None = r
        if not self.proves(r, whose) or (only_final and not r.status.final):
            ballot[signer] = r if self.proves(r, whose) else replace(r, receipt="")
            truth = believed_result(ballot.values(), self.vouchers)
        for other, word in ballot.items():
            if truth and contradicts(word, truth):
                self._group.router.lied(other)
        return truth

    def need(self, ballot: Ballot) -> int:
        """Returns how many more signers to ask. One with a receipt is enough."""
        return max(1, self.vouchers - len(ballot)) if ballot else 1

    def proves(self, r: Result, whose: str = "") -> bool:
        """Another requester than `whose` may have used the same id. That is the key's own name,
        which never changes, unless it is given."""
        return bool(r.receipt) and r.requester == (whose or self._requester.names.get(r.treasury))

    async def examine(self, signer: int, testimony: Testimony) -> None:
        """Comes before an answer's results are weighed."""
        if testimony.faulty:
            self._group.router.lied(signer)
        for learning in self.learn_names(r.treasury for r in testimony.results if r.receipt):
            await asyncio.shield(learning)

    def learn_names(self, treasuries: Iterable[int]) -> list[asyncio.Task[None]]:
        """The question takes no round, so if it goes out beside a batch, it is answered first."""
        unknown = (n for n in set(treasuries) if n not in self._requester.names)
        pages = {n // _NAMES_PAGE if n else _ONLY_FIRST for n in unknown}
        for page in pages:
            if page not in self._learning or self._learning[page].done():
                self._learning[page] = self._group.tasks.start(self._learn_names(page))
        return [self._learning[page] for page in pages]

    async def named(self, name: str, treasuries: set[int]) -> set[int]:
        """Returns those of the treasuries in which the key is known to have a name."""
        for learning in self.learn_names(treasuries):
            await asyncio.shield(learning)
        return {n for n in treasuries if self._requester.names.get(n) == name}

    async def status(self, refs: Sequence[Ref]) -> list[Result]:
        """Is `look_up` for callers, who might take an ambiguous id for one that was never sent."""
        return settled(await self.itemized(await self.look_up(refs)))

    async def itemized(self, results: list[Result], whose: str = "") -> list[Result]:
        """Adds what no receipt covers to results of one treasury, if the signers soon tell it."""
        if any(r.status for r in results):
            try:
                async with asyncio.timeout(_FIGURES_WAIT):
                    later = await self._itemize([r.ref for r in results], whose)
            except (TimeoutError, Rejected):
                later = [replace(r, undated=True) for r in results]
            results = [_with_figures(r, now) for r, now in zip(results, later, strict=True)]
        return results

    async def _itemize(self, refs: Sequence[Ref], whose: str) -> list[Result]:
        """Asks one treasury for no receipts, so that signers wait for the fees and the times."""

        def read(v: Any) -> list[Result]:
            return Testimony.of_status(
                {"results": take(v, "results", list)}, refs, self._requester.verifier
            ).results

        def merge(said: list[list[list[Result]]]) -> list[Result] | None:
            words = zip(*(answers[-1] for answers in said), strict=True)
            believed = [r for w in words if (r := itemized_result(w, self.vouchers, self.panel))]
            return believed if len(believed) == len(refs) else None

        body = json.dumps({"ids": [id for _, id in refs]}).encode()
        path = "status" + (f"?requester={quote(whose, safe='')}" if whose else "")
        return await self.merged(path, refs[0][0], read, merge, body)

    async def look_up(self, refs: Sequence[Ref], whose: str = "") -> list[Result]:
        """Another requester's ids must all be of one treasury."""
        treasuries = [treasury for treasury, _ in refs]
        body: dict[str, object] = {"ids": [id for _, id in refs]}
        at = treasuries[0] if refs else 0
        if len(set(treasuries)) > 1:
            body["treasuries"], at = treasuries, ALL
        path = "status?receipts=true" + (f"&requester={quote(whose, safe='')}" if whose else "")
        message = self._requester.read(path, json.dumps(body).encode(), at)
        verifier = self._requester.verifier
        question = Question(message, lambda v: Testimony.of_status(v, refs, verifier))
        return await self._believe(question, len(refs), whose)

    async def decide(
        self, asked: Sequence[Withdrawal], items: Sequence[object], deadline: float, whose: str = ""
    ) -> list[Result]:
        """Sends a batch whose items cancel or review those requests. It believes the answers as it
        would statuses. Tries outlive the call, so one that is still connecting is held back."""
        ended = False

        def withdrawn() -> bool:
            return ended or time.monotonic() >= deadline

        message, signature = self._requester.batch(map(json.dumps, items), withdrawn)
        verifier = self._requester.verifier
        question = Question(
            message, lambda v: Testimony.of_submission(v, asked, signature, verifier, new=False)
        )
        try:
            return await self._believe(question, len(asked), whose)
        finally:
            ended = True

    async def merged(
        self,
        path: str,
        treasury: int,
        read: Callable[[Any], T],
        merge: Callable[[list[list[T]]], Merged | None],
        body: bytes | None = None,
    ) -> Merged:
        """Asks until `merge` finds something in each signer's first and latest answers. The latest
        alone may never agree, since each is ahead of the one before."""
        said: dict[int, list[T]] = {}
        found: list[Merged] = []

        async def hear(signer: int, answer: T) -> None:
            said[signer] = [*said.get(signer, [])[:1], answer]
            if (outcome := merge(list(said.values()))) is not None:
                found.append(outcome)

        question = Question(self._requester.read(path, body, treasury), read)
        await self._group.consult(
            lambda: question,
            hear,
            lambda: 0 if found else max(1, self.vouchers - len(said)),
            said.clear,
        )
        return found[0]

    async def _believe(self, question: Question[Testimony], count: int, whose: str) -> list[Result]:
        ballots: dict[int, Ballot] = {i: {} for i in range(count)}
        believed: dict[int, Result] = {}
        heard = False  # the signers are to say what is wrong with an empty list

        async def hear(signer: int, testimony: Testimony) -> None:
            nonlocal heard
            await self.examine(signer, testimony)
            heard = True
            for i, ballot in list(ballots.items()):
                # A receipt shows that a status was reached, and not that it is the latest.
                r = testimony.results[i]
                if truth := self.weigh(ballot, signer, r, only_final=True, whose=whose):
                    believed[i] = truth
                    del ballots[i]

        def need() -> int:
            return max(map(self.need, ballots.values()), default=int(not heard))

        def forget() -> None:
            for ballot in ballots.values():
                ballot.clear()

        await self._group.consult(lambda: question, hear, need, forget)
        return [believed[i] for i in range(count)]

    async def balance(self, treasury: int) -> Balance:
        while not isinstance(present := await self._present(treasury), Balance):
            # Signers soon forget an epoch's figures, so after a while it takes a later one.
            with suppress(TimeoutError, UnknownOutcome):
                began = time.monotonic()
                async with asyncio.timeout(self.vouchers * self._requester.patience):
                    return await self.agreed(
                        f"balance?epoch={present}", treasury, Balance.from_json
                    )
            await asyncio.sleep(began + self._requester.patience - time.monotonic())
        return present

    async def _learn_names(self, page: int) -> None:
        with suppress(Rejected, UnknownOutcome, TimeoutError):  # other calls will say why
            async with asyncio.timeout(self.vouchers * self._requester.patience):
                if page == _ONLY_FIRST:
                    names = await self.agreed("requester", 0, _only_name)
                else:
                    names = await self.agreed(f"requester?page={page}", ALL, _names)
                numbered = enumerate(names, max(page, 0) * _NAMES_PAGE)
                self._requester.names.update((n, name) for n, name in numbered if name)

    async def agreed_json(self, path: str, treasury: int) -> Any:
        """Answers are compared as text, since 1, 1.0 and True are equal in Python."""
        return json.loads(await self.agreed(path, treasury, json.dumps))

    async def agreed(self, path: str, treasury: int, read: Callable[[Any], T]) -> T:
        said: dict[int, T] = {}

        async def hear(signer: int, answer: T) -> None:
            said[signer] = answer

        question = Question(self._requester.read(path, treasury=treasury), read)
        await self._group.consult(lambda: question, hear, lambda: self._lacking(said), said.clear)
        return _commonest(said)

    async def agreed_rows(
        self, path: str, treasury: int, read: Callable[[Any], Page[T]]
    ) -> Page[T]:
        """Is `agreed` for a page whose rows change meanwhile."""
        rows: Rows[T] = Rows(self.vouchers)

        async def hear(signer: int, page: Page[T]) -> None:
            rows.hear(signer, page)

        question = Question(self._requester.read(path, treasury=treasury), read)
        await self._group.consult(lambda: question, hear, rows.need, rows.forget)
        assert rows.agreed is not None
        return rows.agreed

    async def _present(self, treasury: int) -> Balance | int:
        """Returns the balance if enough signers give the same. Otherwise it returns an epoch that
        one honest signer was at or below, and one at or above."""
        said: dict[int, Balance] = {}
        epochs: dict[int, list[int]] = {}
        found: list[Balance | int] = []

        async def hear(signer: int, answer: tuple[Balance, int]) -> None:
            said[signer], epoch = answer
            epochs.setdefault(signer, []).append(epoch)
            if not self._lacking(said):
                found.append(said[signer])
            elif len(epochs) >= self.vouchers:
                middle = sorted(map(min, epochs.values()))[self.vouchers - 1]
                if sum(max(seen) >= middle for seen in epochs.values()) >= self.vouchers:
                    found.append(middle)

        def forget() -> None:
            said.clear()
            epochs.clear()

        question = Question(
            self._requester.read("balance", treasury=treasury),
            lambda v: (Balance.from_json(v), take(v, "epoch", int)),
        )
        await self._group.consult(
            lambda: question,
            hear,
            lambda: 0 if found else max(1, self.vouchers - len(said)),
            forget,
        )
        return found[0]

    def _lacking(self, said: dict[int, T]) -> int:
        """Returns how many more signers must give the commonest answer."""
        agreeing = list(said.values()).count(_commonest(said)) if said else 0
        return max(0, self.vouchers - agreeing)


def settled(results: list[Result]) -> list[Result]:
    """Raises `UnknownOutcome`, with all the results, if one has an error that is not final."""
    for r in results:
        if r.error and not r.error.final:
            unsettled = UnknownOutcome(f"{r.id!r}: {r.error}", r.error)
            unsettled.results = results
            raise unsettled
    return results


def _with_figures(r: Result, later: Result) -> Result:
    """Takes those that r's status gives a meaning to."""
    confirmed_at = later.confirmed_at if r.status == Status.CONFIRMED else None
    fee, received_at = later.fee if r.txid else 0, later.received_at if r.status else None
    lacks = not received_at or (r.status == Status.CONFIRMED and not confirmed_at)
    undated = later.undated and bool(r.status) and lacks
    r = replace(r, rejections=later.rejections) if r.refusal else r
    r = replace(r, waiting=later.waiting) if later.status == r.status else r
    return replace(r, fee=fee, received_at=received_at, confirmed_at=confirmed_at, undated=undated)


def _only_name(v: Any) -> tuple[str, ...]:
    return (take(v, "name", str) or take(v, "former", str, ""),)


def _names(v: Any) -> tuple[str, ...]:
    lists = [take(v, field, list, []) for field in ("names", "former_names")]
    if any(len(names) > _NAMES_PAGE or any(type(n) is not str for n in names) for names in lists):
        raise ValueError("the field names is wrong")
    return tuple(name or former for name, former in zip_longest(*lists, fillvalue=""))


def _commonest(said: dict[int, T]) -> T:
    return max(said.values(), key=list(said.values()).count)
