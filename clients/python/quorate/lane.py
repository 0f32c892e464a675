"""A queue of calls, with its own window, pace and room at each signer.

Calls wait in order, and a call's withdrawals stay together and in theirs. Offered more than the
group can pay, the queue would grow until each call used up its time there. So while it is backed
up, a call that would not finish in time is turned away. None is during an outage, whose end nobody
can foresee.
"""

import time
from collections import OrderedDict

from .call import Call, Item

WINDOW = 8192  # withdrawals sent and not yet acknowledged

# In seconds.
_BACKED_UP = 0.05  # the wait of the oldest call in the queue, far beyond any gap between batches
_OUTAGE = 1.0  # without an answer


class Lane:
    def __init__(self) -> None:
        self.queue: OrderedDict[Call, tuple[float, list[Item]]] = OrderedDict()
        self.room = WINDOW
        #: By signer: until when it wants no batch of this lane's.
        self.full_until: dict[int, float] = {}
        self._answered = self._delay = 0.0  # when the last batch ended, and how long they take
        self._resumed = 0.0  # when the last outage ended

    def idle(self) -> bool:
        """Whether it has nothing queued, and nothing sent that is still to be acknowledged."""
        return not self.queue and self.room == WINDOW

    def too_late(self, call: Call, now: float, to_confirm: float, queued: bool) -> bool:
        """A new call must have a quarter of its time to spare, so that few are late in the end."""
        oldest = next(iter(self.queue.values()))[0] if self.queue else now
        waited = now - max(oldest, self._resumed)  # an outage that is over won't hold this one up
        if waited < _BACKED_UP or now - self._answered > _OUTAGE:
            return False
        takes = self._delay + to_confirm
        return (takes if queued else (waited + takes) * 4 / 3) > call.deadline - now

    def measure(self, began: float) -> None:
        """A batch that waited through an outage says nothing of how long the next will take."""
        now = time.monotonic()
        if now - max(self._answered, began) > _OUTAGE:
            self._resumed = now
        if began >= self._resumed:
            self._delay += (now - began - self._delay) / 4
        self._answered = now
