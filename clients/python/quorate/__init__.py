"""A client for a Quorate group of signers. Start at `Client.from_directory`."""

from .charter import Charter
from .client import AsyncClient, Client
from .derive import Addresses
from .keys import load_key
from .model import (
    ALL,
    Balance,
    Error,
    Rejected,
    Rejection,
    Result,
    Status,
    UnknownOutcome,
    Withdrawal,
)
from .receipt import ConflictingReceipt, RetiredReceipt, UnboundReceipt, Verifier
from .records import (
    Deposit,
    DepositAddress,
    Estimate,
    Event,
    Page,
    Row,
    ScreenedDeposit,
    Statement,
    Transaction,
    Treasury,
    UncreditedPayment,
)
from .signer import Signer
from .unconfirmed import MinedPayment, Unconfirmed, UnconfirmedDeposit

__all__ = [
    "ALL",
    "Addresses",
    "AsyncClient",
    "Balance",
    "Charter",
    "Client",
    "ConflictingReceipt",
    "Deposit",
    "DepositAddress",
    "Error",
    "Estimate",
    "Event",
    "MinedPayment",
    "Page",
    "Rejected",
    "Rejection",
    "Result",
    "RetiredReceipt",
    "Row",
    "ScreenedDeposit",
    "Signer",
    "Statement",
    "Status",
    "Transaction",
    "Treasury",
    "UnboundReceipt",
    "Unconfirmed",
    "UnconfirmedDeposit",
    "UncreditedPayment",
    "UnknownOutcome",
    "Verifier",
    "Withdrawal",
    "load_key",
]
