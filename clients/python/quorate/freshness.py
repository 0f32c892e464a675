"""Telling a fresh acknowledgement from an old one that a liar repeats.

A receipt for RECEIVED stays sound for ever. It is the present status only if the epoch that it
names had not been committed when the call began. A status moves on only after a quorum has planned
that epoch, and two quorums share an honest signer. So it is enough that a quorum, asked during the
call, names an earlier one. Asking takes no round of the group, and goes out beside the batch.
"""

import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import suppress
from typing import Any

from .group import Group, Question
from .model import take


def _epoch(health: Any) -> int | None:
    """A signer that is not ready may have been further before a restart."""
    return take(health, "epoch", int) if take(health, "ready", bool) else None


class EpochPoll:
    """Asks every signer at once which epoch it is at."""

    def __init__(self, group: Group, quorum: int, headers: dict[str, str], deadline: float) -> None:
        self._quorum, self._began = quorum, time.monotonic()
        self._patience, self._end = group.patience, 0.0
        question, pool = Question("health", headers), ThreadPoolExecutor(len(group.signers))
        self._answers = [
            pool.submit(group.ask_once, signer, question, _epoch, deadline)
            for signer in range(len(group.signers))
        ]
        pool.shutdown(wait=False)

    def precedes(self, epoch: int) -> bool:
        """Whether the poll began before this epoch was committed. The last answers get as long
        again as the batch has taken, which is about what a read of the status costs."""
        now = time.monotonic()
        self._end = self._end or now + min(now - self._began, self._patience)
        earlier = 0
        with suppress(TimeoutError):
            for answer in as_completed(self._answers, max(0, self._end - now)):
                said = answer.result()
                earlier += said is not None and said < epoch
                if earlier == self._quorum:
                    return True
        return False
