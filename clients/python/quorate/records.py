"""What lists and events hold. Amounts are whole satoshis."""

from dataclasses import MISSING, Field, dataclass, fields
from datetime import datetime
from typing import Any, Generic, Self, TypeVar, cast

from .model import Result, take, take_time

T = TypeVar("T")


@dataclass(frozen=True)
class _Record:
    @classmethod
    def from_json(cls, v: Any) -> Self:
        """Raises ValueError if a field is wrong, or is missing and has no default."""
        return cls(*(_read(v, f) for f in fields(cls)))


def _read(v: Any, f: Field[Any]) -> object:
    if f.type == datetime | None:
        return take_time(v, f.name)
    return take(v, f.name, cast(type, f.type), None if f.default is MISSING else f.default)


@dataclass(frozen=True)
class Deposit(_Record):
    """A confirmed coin that was paid to a treasury. Its `txid` and `index` name it."""

    txid: str
    index: int
    amount: int
    address: str
    address_index: int
    #: `outside`, or `itself` or `predecessor` if the money was the treasury's already.
    origin: str
    treasury: int = 0
    confirmed_at: datetime | None = None
    #: The number of the wallet that `address` is in.
    wallet: int = 0


@dataclass(frozen=True)
class UncreditedPayment(_Record):
    """One to an address of a closed wallet. It is no `Deposit`: the treasury never gets it."""

    number: int
    #: `TXID:INDEX`
    coin: str
    uncredited_amount: int
    address: str
    address_index: int
    origin: str
    treasury: int = 0
    wallet: int = 0
    recorded_at: datetime | None = None


@dataclass(frozen=True)
class ScreenedDeposit(_Record):
    """One that was frozen. Never credit it: once it is released, it comes as a `Deposit`."""

    number: int
    #: `TXID:INDEX`
    coin: str
    #: `frozen`, `releasing`, `released`, `returning` or `returned`.
    status: str
    screened_amount: int
    address: str
    address_index: int
    origin: str
    treasury: int = 0
    wallet: int = 0
    frozen_at: datetime | None = None
    released_by: str = ""
    return_to: str = ""
    return_txid: str = ""


@dataclass(frozen=True)
class DepositAddress:
    """Where one customer pays a treasury. Each wallet has another address for the same index."""

    treasury: int
    address_index: int
    wallet: int
    address: str


@dataclass(frozen=True)
class Transaction(_Record):
    """One of a treasury's own, once it is confirmed."""

    txid: str
    #: Such as `payment` or `fan_out`.
    kind: str
    #: How many it pays.
    requests: int
    #: What left the treasury, besides the fee.
    amount: int
    fee: int
    treasury: int = 0
    confirmed_at: datetime | None = None
    #: Of a child: the txid whose fee it raises.
    speeds_up: str = ""


@dataclass(frozen=True)
class Row(_Record):
    """A deposit, a paid request, or a transaction that pays no request."""

    sequence: int
    #: `deposit`, `frozen`, or the kind of its transaction.
    kind: str
    txid: str
    vout: int
    amount: int
    fee: int
    #: What it adds to the balance.
    change: int
    #: After it.
    balance: int
    requester: str = ""
    id: str = ""
    address: str = ""
    address_index: int = 0
    origin: str = ""
    received_at: datetime | None = None
    confirmed_at: datetime | None = None
    #: Of a deposit.
    wallet: int = 0
    #: Of a child: the txid whose fee it raises.
    speeds_up: str = ""
    #: What it adds to the sum of frozen deposits, and that sum after it.
    frozen_change: int = 0
    frozen: int = 0


@dataclass(frozen=True)
class Statement:
    """A page of movements, from one sum of the treasury's confirmed coins to another."""

    opening: int
    closing: int
    next: int
    until: int
    more: bool
    #: This is the last page, and the period can gain no more rows.
    final: bool
    #: If the period starts before the books do: the time of `opening`.
    began: datetime | None
    rows: tuple[Row, ...]
    #: The sums of frozen deposits, which are in no balance.
    frozen_opening: int = 0
    frozen_closing: int = 0

    @classmethod
    def from_json(cls, v: Any) -> Self:
        opening, closing, next, until = (
            take(v, name, int) for name in ("opening", "closing", "next", "until")
        )
        rows = tuple(map(Row.from_json, take(v, "rows", list)))
        more, final = take(v, "more", bool), take(v, "final", bool)
        frozen = (take(v, name, int, 0) for name in ("frozen_opening", "frozen_closing"))
        return cls(opening, closing, next, until, more, final, take_time(v, "began"), rows, *frozen)


@dataclass(frozen=True)
class Treasury(_Record):
    treasury: int
    paused: bool
    closed: bool
    #: How many deposit addresses the group watches.
    addresses: int
    balance: int
    #: The name that the client's key has there.
    requester: str = ""


@dataclass(frozen=True)
class Estimate(_Record):
    """What a withdrawal is expected to cost. It promises nothing."""

    fee: int
    #: The bound that its fees would get.
    limit: int
    #: False if it would be answered with `fee_limit`, or has a refusal.
    allowed: bool
    #: The funds don't cover it.
    short: bool = False
    #: Why the policy forbids its address or amount. It then has no fee.
    refusal: str = ""
    #: The answer may be the opposite if it is judged after earlier ones are paid.
    tight: bool = False
    #: Even in one batch, it is judged only after a review or a wait for coins.
    waits: bool = False


@dataclass(frozen=True)
class Page(Generic[T]):
    """Part of a list. Go on from `next` while there is `more`, even after an empty page."""

    items: tuple[T, ...]
    next: int
    more: bool


@dataclass(frozen=True)
class Event:
    """A request's new status, a deposit or a transaction. An empty one only moves the cursor."""

    #: Every event up to here has been given. Only an empty event repeats one.
    cursor: int
    request: Result | None = None
    deposit: Deposit | None = None
    transaction: Transaction | None = None
    uncredited: UncreditedPayment | None = None

    @property
    def empty(self) -> bool:
        return not (self.request or self.deposit or self.transaction or self.uncredited)

    def same(self, other: Self) -> bool:
        """Unlike ==, this compares every field of a request."""
        a, b = self.request, other.request
        return self == other and not (a and b and vars(a) != vars(b))

    @classmethod
    def from_signer(cls, v: Any, after: int) -> Self:
        """Reads the line of a stream that follows a cursor."""
        if isinstance(v, dict) and "cursor" in v:
            return cls(max(take(v, "cursor", int), after))
        if (sequence := take(v, "sequence", int)) <= after:
            raise ValueError("the events are out of order")
        if "deposit" in v:
            return cls(sequence, deposit=Deposit.from_json(v["deposit"]))
        if "uncredited" in v:
            return cls(sequence, uncredited=UncreditedPayment.from_json(v["uncredited"]))
        if "transaction" in v:
            return cls(sequence, transaction=Transaction.from_json(v["transaction"]))
        return cls(sequence, request=Result.from_signer(v.get("request")))
