# Payments waited for holders that could not sign

**Found by** independent testers of changes of members, on real processes. After one lost key and two absences, 38 of 60 payments waited out the outage. With two holders' Bitcoin node down, five of five did (`seats/09`).

**Cause.** The plan took a member for a holder at work unless it had made no block in eight epochs. An idle group runs no epochs, and a signer with no node or no key file makes blocks like any other.

**Fix,** in plan 8 (`holdersAnswer`, `treasury/holders.go`). Signers say which keys they lack, and whether they follow the ledger. While an old wallet with coins lacks a holder, an epoch plans only if it has blocks of five holders that can sign. Otherwise it asks, and waits for five of their votes. Absences only decide when to stop waiting and pay from other coins.

The word is an approval that its member puts in its own block, inside the envelope that amendments use. Every program reads that as a cancel for a version that never comes. It is sent only when the order has it wrong, and only in a group with several wallets.

**Weighed, and not built.**

| idea | why not |
|---|---|
| Five holders' blocks in the request's epoch | An idle group's last blocks are ordered only after its rest, so they can be a dead signer's. The first work after a rest therefore always asks. |
| Go by the blocks' clocks | Wrong clocks would stop payments. |
| Treat the wallet as stalled until the holders have answered | Each request would set old coins aside and put them back, and none would share a transaction. |
| Ask whenever any treasury is woken | Treasuries that wait for something else get a turn in each epoch, and the question makes more epochs. Such turns now wait for an epoch that has the holders' blocks. |
| Read the backlog that blocks report for choosing signing sets | It names no wallet, and stays as it is in an outage of the ledger. |

**Cost.** None with one wallet, or while all have every key, beyond a signer's word when it loses or regains its ledger in a group with several wallets. Otherwise a payment in a quiet group takes about three rounds more, whichever coins it gets. That figure is counted, and not timed. A busy group plans in every epoch that has five holders' blocks.

**A slip that review found.** A request that only just keeps its bound on fees is admitted by counting the very coins that it would take, if it gets its template in the same epoch. The question broke that: deposits that came meanwhile were taken first, and one request paid 9,072 satoshis where its bound was 9,000. While a wallet with coins lacks a holder, such a request now gets `fee_limit`, as it does during a stall (`TestARequestThatWaitsForTheHoldersKeepsItsBoundOnFees`).

**What stays.** A holder can fail between its word and its signature, and a liar can give its word and not sign. A bump is answered at once, so its child goes only by the words and the absences.

**Tests.** Those in `treasury/holders_test.go`, two of which also run plan 7 and see it spend the old coin, and `TestNoPaymentWaitsForTheHoldersThatAnIdleGroupHasLost`. `seats/08` and `seats/09` pass.
