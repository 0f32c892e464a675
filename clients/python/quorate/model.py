"""What the client sends and returns. Amounts are whole satoshis."""

from dataclasses import dataclass
from enum import IntEnum
from typing import Any, Self


class Status(IntEnum):
    """A request is either REFUSED, or passes from RECEIVED to CONFIRMED."""

    UNKNOWN = 0
    RECEIVED = 1
    COMMITTED = 2
    SUBMITTED = 3
    CONFIRMED = 4
    REFUSED = 5


@dataclass(frozen=True)
class Withdrawal:
    """One payment. Its id is paid at most once, however often it is sent."""

    id: str
    address: str
    amount: int


@dataclass(frozen=True)
class Error:
    """A signer's answer other than yes."""

    code: str
    message: str
    field: str = ""
    final: bool = False
    retry_after_ms: int = 0

    @classmethod
    def from_json(cls, v: dict[str, Any]) -> Self:
        return cls(
            str(v["code"]),
            str(v["message"]),
            str(v.get("field", "")),
            v["final"] is True,
            int(v.get("retry_after_ms", 0)),
        )

    def __str__(self) -> str:
        return f"{self.field + ': ' if self.field else ''}{self.message} ({self.code})"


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

    @classmethod
    def from_json(cls, v: dict[str, Any]) -> Self:
        return cls(
            str(v["id"]),
            Status[str(v["status"]).upper()],
            str(v.get("address", "")),
            int(v.get("amount", 0)),
            str(v.get("txid", "")),
            str(v.get("waiting", "")),
            Error.from_json(v["error"]) if "error" in v else None,
        )


@dataclass(frozen=True)
class Balance:
    """The treasury's money. `spendable` is the most that one new request could take."""

    balance: int
    spendable: int
    coins: int


class Rejected(Exception):
    """Enough signers refused this whole call. It says nothing of earlier ones."""

    def __init__(self, error: Error) -> None:
        super().__init__(str(error))
        self.error = error


class UnknownOutcome(Exception):
    """Withdrawals may still be paid. Send them again under the same ids, never under new ones."""
