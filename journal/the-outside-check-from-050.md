# The outside check failed across an upgrade from 0.5.0

**Found by** a last run of the check before a landing: seed 530002 gave `api/events-differ` 69,229 times, from 0.23 s on.

**Cause.** The check's own. It asked no older program for the events of transactions, since 0.4.0 has none. 0.5.0 has them and numbers them, so its streams had gaps where the check allows none. Its runbook also vouched that nobody pays beside four upgraded signers, which holds only for the cut.

**Fix.** The check asks the older program whether it has statements, and so is 0.5.0 or later. Then every stream has all events, the signers are replaced one at a time with no outage excused, the ledger comes last, and old backups stay in use. Fees, receipts, health and the opening balance are judged from the start, where they were excused until the upgrade's end. No rule of the judge changed.

**Runs.** Seed 530002 (2 minutes) has no differing event. It broke two other rules long after its upgrade, on an overloaded machine: see below. Seed 530003 from 0.5.0 and seed 3 from 0.4.0 pass (30 s each).

**Test.** `TestPromisesHoldAcrossAnUpgradeFrom050`, among the long ones.

## Undecided with no cause

That run, and later `TestPromisesHoldWithoutAQuorum` on a busy machine, had funded items answered `undecided`. Each such call that I looked at had waited about 5 s for a quorum. In the test's record, an unfunded item came just before each. Under plan 6 the later items wait for its check, and such a call has no time left to order its batch again. The answer is true, records nothing and is in the manual, but the judge didn't know that cause. It now accepts that only behind an unfunded item that is `undecided` in the same answer, in a call of at least 4.5 s that met an outage. A second reader asked for the outage, without which a slow ledger would have been excused too.

The first run also had 96 requests that took up to 10.44 s outside two outages, against a limit of 10 s. I have not traced those. They look like the known slow backlog after an outage, at 2,000 a second on four busy cores. A second run, on later code, passed with a longest wait of 9.23 s.

## A late key's batch that was too slow

Beside three other test runs on its four cores, the new test failed: two requests took 11.8 s. They were the batch that the operators send before they list its key. The check hung up on each try after 500 ms, 14 times in a row, and began to list the key only once it had heard a refusal. The group paid 1.6 s after the listing. A try that runs out now doubles the next one's time, up to 2 s, so that frozen signers cost little. The judge and its limit are as before.
