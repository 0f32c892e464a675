"""A client for a Quorate group of signers. Start at `Client.from_directory`."""

from .client import Client, load_key
from .model import Balance, Error, Rejected, Result, Status, UnknownOutcome, Withdrawal
from .receipt import Verifier
from .signer import Signer

__all__ = [
    "Balance",
    "Client",
    "Error",
    "Rejected",
    "Result",
    "Signer",
    "Status",
    "UnknownOutcome",
    "Verifier",
    "Withdrawal",
    "load_key",
]
