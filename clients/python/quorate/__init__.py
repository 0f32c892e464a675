"""A client for a Quorate group of signers. Start at `Client.from_directory`."""

from .charter import Charter
from .client import AsyncClient, Client
from .derive import Addresses
from .keys import load_key
from .model import Balance, Error, Rejected, Result, Status, UnknownOutcome, Withdrawal
from .receipt import ConflictingReceipt, UnboundReceipt, Verifier
from .signer import Signer

__all__ = [
    "Addresses",
    "AsyncClient",
    "Balance",
    "Charter",
    "Client",
    "ConflictingReceipt",
    "Error",
    "Rejected",
    "Result",
    "Signer",
    "Status",
    "UnboundReceipt",
    "UnknownOutcome",
    "Verifier",
    "Withdrawal",
    "load_key",
]
