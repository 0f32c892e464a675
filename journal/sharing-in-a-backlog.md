# Sharing transactions only during a backlog

**Problem.** Shared transactions pay about three times as many requests, but payees see each other. An operator may accept that after an outage, and not every day.

**Choice.** With `share_backlog = N`, a treasury's requests share only while more than N of them are admitted and not yet submitted. Held requests don't count. The plan already keeps those totals, so all signers agree, and nothing new is stored.

| other sign of a backlog, on paper | why not |
|---|---|
| The requests that have no template | The plan is quicker than signing, so that line is empty even in an overload. |
| The age of the oldest request | An outage's backlog waits in the clients, and is new to the order. |
| The signers' reports of their signing | It needs a quorum rule against liars, and misses a slow ledger. |
| A switch with no number | A busy treasury always has more under way than a quiet one's worst backlog. |

Admission would keep a slow group below N for ever, so its limit is at least twice N. A `share_wait` is refused beside it, since gathering requests would count as their own backlog.

**Check.** On real processes at 1,000 a second, with a burst of 30,000, `--share-up-to 100 --share-backlog 1000`: the burst's second had 31,027 requests in 1,675 transactions, the next 1,035 in 1,008, and every other second one each. The audit passed.

**Test.** `TestRequestsShareOnlyWhileTheBacklogLasts`. The plan's random tests draw it in changes of policy. The simulation's seeds don't.
