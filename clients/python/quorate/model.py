"""What the client sends and returns. Amounts are whole satoshis."""

import dataclasses
from collections.abc import Sequence
from dataclasses import asdict, dataclass
from datetime import UTC, date, datetime
from enum import IntEnum
from typing import Any, Self, TypeVar

T = TypeVar("T")

_MAX_TEXT = 300
_MAX_NUMBER = 2**63 - 1

#: In a read: every treasury that lists the key. It is no treasury's number.
ALL = 2**32 - 1

#: A request's treasury and id. Equal ids in two treasuries are different requests.
Ref = tuple[int, str]


def check_treasury(treasury: int) -> int:
    if type(treasury) is not int or not 0 <= treasury < ALL:
        raise ValueError(f"a treasury is a whole number from 0 to {ALL - 1}, not {treasury!r}")
    return treasury


def take(v: Any, name: str, kind: type[T], absent: T | None = None) -> T:
    """Returns a field of a JSON object. Raises ValueError unless it has exactly this type."""
    found = v.get(name, absent) if isinstance(v, dict) else None
    if type(found) is not kind or (isinstance(found, int) and abs(found) > _MAX_NUMBER):
        raise ValueError(f"the field {name} is missing or wrong")
    return found


def take_time(v: Any, name: str) -> datetime | None:
    """Returns None if the field is absent. Only one spelling of a time passes."""
    if not (text := take(v, name, str, "")):
        return None
    if len(text) != len("2027-01-31T17:00:00Z") or text[-1] != "Z":
        raise ValueError(f"the field {name} is wrong")
    return datetime.fromisoformat(text)


def format_time(moment: date) -> str:
    """A date means its start, in UTC."""
    if not isinstance(moment, datetime):
        return date.isoformat(moment)
    if moment.tzinfo is None:
        raise ValueError("a time needs its zone, such as tzinfo=datetime.UTC")
    return moment.astimezone(UTC).isoformat().replace("+00:00", "Z")


def printable(text: str) -> str:
    """Makes a signer's words fit to show."""
    return "".join(c if c.isprintable() else "?" for c in text[:_MAX_TEXT])


class Status(IntEnum):
    """A request passes from RECEIVED to CONFIRMED, and one under review is PENDING first. Until it
    is COMMITTED, it can become REFUSED."""

    UNKNOWN = 0
    PENDING = -1  # below RECEIVED, whose number programs may have stored
    RECEIVED = 1
    COMMITTED = 2
    SUBMITTED = 3
    CONFIRMED = 4
    REFUSED = 5

    @property
    def final(self) -> bool:
        return self >= Status.CONFIRMED

    @property
    def stage(self) -> float:
        """How far a request has come. Unlike its number, this puts PENDING after UNKNOWN."""
        return 0.5 if self == Status.PENDING else self


_STATUSES = {status.name.lower(): status for status in Status}


@dataclass(frozen=True)
class Withdrawal:
    """One payment. Its id is paid at most once, however often it is sent."""

    id: str
    address: str
    amount: int
    #: The number of the group's treasury that pays it.
    treasury: int = 0


@dataclass(frozen=True)
class Error:
    """An answer other than yes."""

    code: str
    message: str
    field: str = ""
    final: bool = False
    retry_after_ms: int = 0
    #: With `overloaded` and the field `treasury`: the one that is over its share.
    treasury: int = 0

    @classmethod
    def from_json(cls, v: Any) -> Self:
        return cls(
            printable(take(v, "code", str)),
            printable(take(v, "message", str)),
            printable(take(v, "field", str, "")),
            take(v, "final", bool),
            max(0, take(v, "retry_after_ms", int, 0)),
            take(v, "treasury", int, 0),
        )

    @classmethod
    def of_refusal(cls, code: str) -> Self:
        """Explains a refusal or a conflict in the client's words, since no receipt covers any."""
        field, message = _REFUSALS.get(code, ("", "the request was refused"))
        return cls(code, message, field, final=True)

    def __str__(self) -> str:
        return f"{self.field + ': ' if self.field else ''}{self.message} ({self.code})"


#: Answers that record nothing, and that a prompt retry would only get again.
NOT_RETRIED = {
    "closed": "the treasury is closed",
    "ambiguous": "an id is ambiguous",
    "fee_limit": "a withdrawal's fees would be above the policy's bound",
    "short_of_funds": "the treasury lacks the funds for now",
    "short_of_volume": "the volume limit has no room for now",
    "key_not_listed": "a treasury's policy doesn't list the key",
    "unknown_treasury": "the group has no such treasury",
}

_REFUSALS = {
    "insufficient_funds": ("amount", "the treasury can't pay this after the requests before it"),
    "amount_limit": ("amount", "the amount is above the policy's largest withdrawal"),
    "amount_too_small": ("amount", "the amount is below the policy's smallest withdrawal"),
    "volume_limit": ("amount", "the amount and its fees would exceed the rolling volume limit"),
    "address_denied": ("address", "the policy doesn't allow payments to this address"),
    "cancelled": ("", "the request was cancelled or rejected before it had a transaction"),
    "expired": ("", "the request was pending when its time ran out or its treasury was closed"),
    "too_late": ("id", "the request has its transaction, and can't be cancelled"),
    "conflict": ("id", "the id is already used with another address or amount, which stands"),
}


_FIGURES = "fee", "received_at", "confirmed_at", "rejections"


@dataclass(frozen=True)
class Rejection:
    """One approver's no to a request."""

    by: str
    reason: str


def _take_rejections(v: Any) -> tuple[Rejection, ...]:
    told = take(v, "rejections", list, [])
    return tuple(Rejection(take(no, "by", str), take(no, "reason", str)) for no in told)


def _status_and_error(v: Any) -> tuple[Status, Error | None]:
    status = _STATUSES.get(take(v, "status", str))
    if status is None:
        raise ValueError("the status is unheard of")
    return status, Error.from_json(v["error"]) if "error" in v else None


@dataclass(frozen=True)
class Result:
    """What is known of a request. With a conflict, it describes the first use of the id."""

    id: str
    status: Status
    address: str = ""
    amount: int = 0
    txid: str = ""
    waiting: str = ""
    error: Error | None = None
    requester: str = ""
    number: int = 0
    #: The code with which the request was refused, if it was.
    refusal: str = ""
    #: The signers' proof of this result, if they gave one. `Verifier.check` checks it.
    receipt: str = dataclasses.field(default="", compare=False, repr=False)
    #: With `txid`: which of its outputs pays the request.
    vout: int = 0
    treasury: int = 0
    #: Its share of its transaction's fee. No receipt covers this or the times, so `withdraw` leaves
    #: them out. `status`, lists and events have them.
    fee: int = dataclasses.field(default=0, compare=False)
    received_at: datetime | None = dataclasses.field(default=None, compare=False)
    confirmed_at: datetime | None = dataclasses.field(default=None, compare=False)
    #: Whether `status` lacks figures that asking again will give.
    undated: bool = dataclasses.field(default=False, compare=False)
    #: Who cancelled it in its review, and why. They come as the fee does.
    rejections: tuple[Rejection, ...] = dataclasses.field(default=(), compare=False)

    @property
    def figures(self) -> dict[str, Any]:
        """Those of the fee, the times and the rejections that are known."""
        return {name: value for name in _FIGURES if (value := getattr(self, name))}

    @property
    def ref(self) -> Ref:
        return self.treasury, self.id

    @property
    def barred(self) -> bool:
        """Whether the id was cancelled before any withdrawal used it. That answers every one."""
        return self.refusal == "cancelled" and not self.address and not self.amount

    @property
    def ambiguous(self) -> bool:
        """Whether a read could not tell if the id is this requester's. Sending it settles that."""
        return not self.status and self.error is not None and self.error.code == "ambiguous"

    @classmethod
    def from_json(cls, v: Any) -> Self:
        """Reads a result that either client or the command line stored. It checks no receipt."""
        status, error = _status_and_error(v)
        refusal = take(v, "refusal", str, "")
        if status == Status.REFUSED and error and error.code != "conflict":
            refusal = refusal or error.code
        return cls(
            take(v, "id", str),
            status,
            take(v, "address", str, ""),
            take(v, "amount", int, 0),
            take(v, "txid", str, ""),
            take(v, "waiting", str, ""),
            error or (Error.of_refusal(refusal) if refusal else None),
            take(v, "requester", str, ""),
            take(v, "number", int, 0),
            refusal,
            take(v, "receipt", str, ""),
            take(v, "vout", int, 0),
            take(v, "treasury", int, 0),
            take(v, "fee", int, 0),
            take_time(v, "received_at"),
            take_time(v, "confirmed_at"),
            take(v, "undated", bool, False),
            _take_rejections(v),
        )

    @classmethod
    def from_signer(cls, v: Any, itemized: bool = True) -> Self:
        """Keeps only the fields that the status gives a meaning to. It drops a conflict, which the
        client finds by itself, and a receipt, which comes apart from the results."""
        id, (status, error) = take(v, "id", str), _status_and_error(v)
        treasury = take(v, "treasury", int, 0)
        if status == Status.UNKNOWN:
            return cls(id, status, error=error, treasury=treasury)
        refusal = ""
        if status == Status.REFUSED:
            refusal = take(v, "refusal", str, "") or (error.code if error else "")
        planned = Status.COMMITTED <= status <= Status.CONFIRMED
        return cls(
            id,
            status,
            take(v, "address", str, "" if refusal == "cancelled" else None),
            take(v, "amount", int, 0 if refusal == "cancelled" else None),
            take(v, "txid", str) if planned else "",
            "" if status.final else take(v, "waiting", str, ""),
            Error.of_refusal(refusal) if refusal else None,
            take(v, "requester", str),
            take(v, "number", int),
            refusal,
            vout=take(v, "vout", int, 0) if planned else 0,
            treasury=treasury,
            fee=take(v, "fee", int, 0) if itemized and planned else 0,
            received_at=take_time(v, "received_at") if itemized else None,
            confirmed_at=take_time(v, "confirmed_at")
            if itemized and status == Status.CONFIRMED
            else None,
            undated=itemized and take(v, "undated", bool, False),
            rejections=_take_rejections(v) if itemized and refusal else (),
        )

    def to_json(self) -> dict[str, Any]:
        """Returns the form that `from_json` and `quorate receipt` read."""
        v = {**asdict(self), "status": self.status.name.lower()}
        v["rejections"] = list(v["rejections"])
        v |= {name: format_time(t) for name, t in v.items() if isinstance(t, datetime)}
        return {name: value for name, value in v.items() if value or name == "id"}


@dataclass(frozen=True)
class Balance:
    """The treasury's money. `spendable` is the most that one new request could take."""

    balance: int
    spendable: int
    coins: int
    #: The figures count exactly the events up to here.
    cursor: int = 0
    #: In deposits that are neither released nor gone back. It is in no other figure.
    frozen: int = 0
    #: How many deposits were ever frozen.
    screened: int = 0

    @classmethod
    def from_json(cls, v: Any) -> Self:
        always = (take(v, name, int) for name in ("balance", "spendable", "coins", "cursor"))
        return cls(*always, *(take(v, name, int, 0) for name in ("frozen", "screened")))


class Rejected(Exception):
    """Enough signers refused this whole call. It says nothing of earlier ones."""

    def __init__(self, error: Error) -> None:
        super().__init__(str(error))
        self.error = error


class UnknownOutcome(Exception):
    """Withdrawals may still be paid. Send them again under the same ids, never under new ones."""

    def __init__(self, message: str, error: Error | None = None) -> None:
        super().__init__(message)
        #: The reason that enough signers gave, such as `paused` or `key_not_listed`.
        self.error = error
        #: From `withdraw`, or `status` with an ambiguous id: how far each is known to have come.
        self.results: Sequence[Result] = ()
