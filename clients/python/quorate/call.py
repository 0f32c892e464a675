"""One caller's withdrawals, from the call to its answer."""

import json
import math
import statistics
import time
from collections.abc import Sequence
from dataclasses import replace

from .model import Error, Result, Status, UnknownOutcome, Withdrawal, check_treasury
from .reply import Reply
from .testimony import conflicts

_FIRST_RETRY, _LAST_RETRY = 0.025, 1.0  # seconds
_REASON_LIFE = 2.0  # seconds into a resend that has no answer

_json = json.JSONEncoder().encode


class Item:
    """A withdrawal, and how far it is known to have come."""

    __slots__ = ("asked", "call", "open", "ref", "resent", "result", "rumoured", "since", "text")

    def __init__(self, call: "Call", asked: Withdrawal, retry_if_short: bool) -> None:
        self.call, self.asked, self.open = call, asked, True
        amount = asked.amount if type(asked.amount) is int else _json(asked.amount)
        self.ref = check_treasury(asked.treasury), asked.id
        end = f'{amount},"treasury":{asked.treasury}' if asked.treasury else amount
        if retry_if_short:
            end = f'{end},"if_short":"retry"'
        self.text = f'{{"id":{_json(asked.id)},"address":{_json(asked.address)},"amount":{end}}}'
        self.result: Result | None = None
        self.resent: float | None = None  # when it was sent again, until that is answered
        self.rumoured = False  # a stream has called it confirmed, without proof
        self.since = 0.0  # when it was acknowledged

    def learn(self, r: Result) -> None:
        """Takes r as the answer. The client finds a conflict by itself."""
        conflict = conflicts(r, self.asked)
        self.result = replace(r, error=Error.of_refusal("conflict")) if conflict else r
        self.resent = None

    def doubt_reason(self, now: float) -> None:
        """A resend may have been admitted. But one is often on its way in a lasting pause too, so
        the reason for it stands, with that doubt, until the answer is overdue."""
        if self.resent is None or not self.result or not (e := self.result.error):
            return
        doubt = f"{e.message}; it has been sent again since that answer, so the outcome is unknown"
        overdue = now - self.resent > _REASON_LIFE
        self.result = replace(self.result, error=None if overdue else replace(e, message=doubt))


class Call:
    """It is made on the caller's thread, and from then on belongs to the loop's."""

    def __init__(
        self,
        withdrawals: Sequence[Withdrawal],
        until: Status,
        timeout: float,
        reply: Reply[list[Result]],
        client: object,
        retry_if_short: bool = False,
    ) -> None:
        if not until or not Status.PENDING <= until <= Status.CONFIRMED:
            raise ValueError("until must be from PENDING to CONFIRMED")
        if math.isnan(timeout):
            raise ValueError("timeout must be a number")
        self.until, self.began = until, time.monotonic()
        self.deadline = self.began + max(timeout, 0)
        self.items = [Item(self, w, retry_if_short) for w in withdrawals]
        self.open = len(self.items)
        treasuries = [item.asked.treasury for item in self.items] or [0]
        #: The one that has most of its withdrawals, and with which it queues.
        self.treasury = treasuries[0] if self.open <= 1 else statistics.mode(treasuries)
        #: It can share a batch, since none of it can make signers refuse the batch as a whole.
        self.plain = all(map(_plain, self.items))
        self.reply = reply
        self.ended = self.sent = self._failed = False
        self._pause = _FIRST_RETRY
        self._client = client  # which closes once nothing refers to it

    def withdrawn(self, now: float) -> bool:
        """Whether the caller has given up, or has been told that the call failed."""
        return self._failed or now >= self.deadline or self.reply.cancelled()

    def wanted(self, now: float) -> bool:
        return not self.ended and not self.withdrawn(now)

    def pause(self) -> float:
        """Returns the seconds to wait before asking again, which grow."""
        pause, self._pause = self._pause, min(2 * self._pause, _LAST_RETRY)
        return pause

    def results(self) -> list[Result]:
        return [
            item.result or Result(item.asked.id, Status.UNKNOWN, treasury=item.asked.treasury)
            for item in self.items
        ]

    def reason(self) -> Error | None:
        """Returns the signers' reason for recording nothing, such as `paused`."""
        errors = (item.result.error for item in self.items if item.result)
        return next((e for e in errors if e and not e.final), None)

    def unknown(self, cause: Exception, stall: Error | None = None) -> UnknownOutcome:
        now = time.monotonic()
        for item in self.items:
            item.doubt_reason(now)
        given = cause.error if isinstance(cause, UnknownOutcome) else None
        reason = given or self.reason() or stall
        unknown = UnknownOutcome(f"not all are settled: {reason or cause}", reason)
        unknown.results, unknown.__cause__ = self.results(), cause
        return unknown

    def answer(self, failure: Exception | None) -> None:
        self._client, self._failed = None, failure is not None
        self.reply.finish(failure or self.results())


def _plain(item: Item) -> bool:
    w = item.asked
    return isinstance(w.id, str) and isinstance(w.address, str) and type(w.amount) is int
