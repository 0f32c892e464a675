# A group that was founded anew still misses the earlier charter's deposits

**The problem.** No group can be [founded anew](keys-serve-one-charter.md) any more. One that release 0.6.0 founded so sees no payment to the earlier charter's deposit addresses. It had no test, and nobody had tried the manual's advice.

**Why it is still open.** These designs were worked through on paper, and none was built.

| option | what stands in the way |
|---|---|
| Signers watch the earlier addresses by themselves | Those follow from the earlier charter's fingerprint. The new charter and the state don't have it, and the founding replaced the holder's mark that did. Signers must report equal entries, so none can go by a file that only some have kept. |
| A vote names the earlier fingerprint, and its addresses become a further wallet | It would remove the cause. But wallets differ by their keys and share their markers, and these addresses have the same keys and other markers. The index tells a spend's wallet by its keys, and both clients derive from one chain code. So it takes a new vote, a new kind of place in coins and the ledger's entries, and a change to both clients. |
| A spend from there halts nobody, so that no succession is needed | The halt is how signers learn that their keys are in other hands, or that they were salvaged. Without the earlier fingerprint, such a spend looks like one from an address of their own that they don't watch. |

The second is possible, and is the one to build if such a group turns up with many deposits.

**The first advice** was to list the coins with `ledger deposits` under the earlier charter, and to spend them after a succession. That was tried on btcd, with a group that release 0.6.0 founded anew and this release runs. It passed, though the spend halted the old group.

## A second attempt

It took the harm apart: the coin is unseen, spending it halts the group, and nobody credits it.

**Unseen: the advice was wrong.** Its test had listed the coins before the group paid anything. After one payment from a deposit address, the listing failed with "the search has reached its bound", with or without `--addresses`. The two charters share one address, so the group's change looked like that of an address beyond the search, and widened it for ever. So no command could show the coins of a group in real use. `ledger stranded EARLIER_CHARTER` now does. It searches as a salvage does, leaves out the shared address and what is spent, and fails while a coin is left. A tester found that it ignored `--treasury`, and so could miss a coin past treasury 20. It now searches that far past the one that is named.

**The halt needs no change to the signers.** The index tells an unwatched coin's wallet by its keys, and passes over a spend that takes only closed wallets' coins. The earlier charter has wallet 0's keys. So once that wallet is closed, the same spend halts nobody, and the running group credits it as a deposit from outside. That replaces the succession. It is better than the third design above, which would have weakened the halt for every group.

**Nobody credits it: still open.** The second design was again left unbuilt. It changes what the chain of eras says of a wallet, and released clients check that chain. Nor can `audit` look by itself, for the reason in the first row.

**Cost.** The operators need the earlier charter's file, and every customer gets a new address, as after a succession.

**Tests.** `TestADepositToTheEarlierCharterIsRecoveredByTheManualsSteps` now pays first, and follows the new steps. `TestADepositToTheEarlierCharterCountsAfterAFoundingAnew` is expected to fail.
