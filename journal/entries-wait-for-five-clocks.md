# An entry of the ledger waits for five clocks

**The problem.** Three reports apply an entry, and the books go by the third-highest clock. If those reports were the only blocks after an idle spell, [one slow clock among them](three-fast-clocks.md) dated the entry before the spell. A probe showed a deposit an hour early, in a period that a statement might have been printed for.

| option | verdict |
|---|---|
| Check the time when a reporter's clock is far from the books' | Reasoned only. It is one more detector, and misses clocks that stood still. |
| Apply the entry at once, and date it when its epoch is committed, as a request is | Reasoned only. The times are stored in pages that are written once, as the entry is applied. And every confirmation would need a round of votes. |
| Apply each entry only after such votes | Reasoned only. Reads wait for entries, so all would be slower. |
| **Apply it once five have reported it, or else have voted after it** | Built. A report is as good a proof of a fresh clock as a vote is. |

Signers read the ledger at about the same time, so the first way is the usual one. The votes are for signers that are late or lack their ledger: three readers still suffice, as before. One call for votes covers all entries that are vouched for by then.

**Cost.** An entry that only three or four have reported waits for the fifth report, or for about three rounds of votes.

**What remains.** Five fresh clocks bear two wrong ones. With three wrong among the first five, an entry can be misdated as a request can.

**Tests.** `TestSlowReportersDateNoDepositBeforeAnIdleSpell`, which fails under the old rule, and `TestAnEntryThatAQuorumReportsNeedsNoVotes`. Two tests that fed the plan three reports and nothing else now feed it five.
