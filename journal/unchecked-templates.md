# A restored group under version 3 confirmed a lookalike

**Found by** the fix that [tags transactions](tagged-payments.md), which can't reach versions 1 to 3. It shows on real processes: five signers are upgraded, the group is restored to before a payment, and the ledger is down. A signer of 0.3.0 takes another id with that address and amount, and the group later calls it `confirmed`.

**Cause.** The plan gives the forgotten transaction again, so the ledger seems to hold nothing unknown.

**Fix** (`replica/unchecked.go`). Nothing is signed before the ledger is vetted. So a transaction that was planned after a start, and is on the ledger before anyone has vetted that, was signed in another history. Before version 4, a signer stores where such templates begin. If the ledger shows one, it neither reports nor signs until three peers have vetted the ledger. After 3 s without that, health says `halted` and names the transaction.

The [first fix](restored-lookalike.md) rejected this idea for two reasons:

| objection | now |
|---|---|
| A false halt would be stored | This one is not stored, and ends by itself. |
| In 3-of-5, too few of a template's signers may be in touch | It asked for only two peers there, which [was unsafe](unchecked-note-and-damage.md). Now such a signer waits. |

**Why it is safe.** It only holds back a signer's reports and signatures. No epoch derives anything else, and no message is new. A sound group goes on: an epoch that was decided before a start lies below the round that the signer then matches, and the note is dropped, with a sync, before it signs. So a transaction's own signers never doubt it.

**Wrong guesses.** At first such a group said only `recovering`. Seed 9300020 failed on that, since a restored group must halt or follow the ledger. Counting reads of the order didn't do either: where a few signers have attested the entry and too few report it, no read ends. The first build also trusted the set of vetted peers while stored blocks were still being read. A block that names no run counted as a present one until its author was heard from.

**Tests.** `TestARestoredGroupUnderRules3DoesNotConfirmALookalike`, which was an expected failure, now also has power losses. `TestARestoredGroupDoesNotConfirmALookalikeThatAnEarlierSignerTakes` has the real 0.3.0. Both fail without the fix.

**What is left.** Three reports confirm an entry in every release, so no fix is possible once three signers vouch for it. Those can be earlier signers, liars, or signers that started only after it was planned. `TestARestoredGroupWithThreeEarlierSignersDoesNotConfirmALookalike` is expected to fail. A lookalike in a round that was under way in the backup is not noted either, since a sound group may have signed that.

**Cost.** Two syncs at a start before version 4, unless peers have vetted the ledger already. A restored group that halts so stores no halt, and keeps running rounds. A sound signer can wait beside an old disk, until one more of the transaction's signers is back.
