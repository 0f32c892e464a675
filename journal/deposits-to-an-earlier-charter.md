# A group that was founded anew still misses the earlier charter's deposits

**The problem.** No group can be [founded anew](keys-serve-one-charter.md) any more. One that release 0.6.0 founded so sees no payment to the earlier charter's deposit addresses. It had no test, and nobody had tried the manual's advice.

**Why it is still open.** These designs were worked through on paper, and none was built.

| option | what stands in the way |
|---|---|
| Signers watch the earlier addresses by themselves | Those follow from the earlier charter's fingerprint. The new charter and the state don't have it, and the founding replaced the holder's mark that did. Signers must report equal entries, so none can go by a file that only some have kept. |
| A vote names the earlier fingerprint, and its addresses become a further wallet | It would remove the cause. But wallets differ by their keys and share their markers, and these addresses have the same keys and other markers. The index tells a spend's wallet by its keys, and both clients derive from one chain code. So it takes a new vote, a new kind of place in coins and the ledger's entries, and a change to both clients. |
| A spend from there halts nobody, so that no succession is needed | The halt is how signers learn that their keys are in other hands, or that they were salvaged. Without the earlier fingerprint, such a spend looks like one from an address of their own that they don't watch. |

The second is possible, and is the one to build if such a group turns up with many deposits.

**What was done.** The advice was tried on btcd, with a group that release 0.6.0 founded anew and this release runs. `ledger deposits` lists the coin. After a succession, five revealed keys spend it to the customer's new address, where it is credited as a deposit from outside. The successor pays on, and its audit passes. The spend halts the old group, which then sweeps nothing more. The manual had not said that, nor where to send the coin. It now has [the steps](../docs/upgrading.md#deposits-to-an-earlier-charter).

**Tests.** `TestADepositToTheEarlierCharterIsRecoveredByTheManualsSteps`. `TestADepositToTheEarlierCharterCountsAfterAFoundingAnew` is expected to fail.
