# A restored signer never gave way in a quiet group

**Found by** an independent tester of [the rule for foreign blocks](another-history.md). The restored signer stayed `no-quorum` if its history was hundreds of epochs longer, and `catching-up` if it was that much shorter. With two others stopped, five ran and nothing was paid. Release 0.3.0 does the same.

**Cause.** A block shows as foreign only to a signer that holds the round before. So far apart, it holds none of its peers' latest.

**Fix** (`replica/abandoned.go`). A signer in doubt polls its peers each second. The answers are the present word of sound signers, and say who has vetted the ledger. No message is new.

| the signer is | it gives way if |
|---|---|
| behind | Four vetted peers have served history that doesn't follow from its head. |
| ahead, and stalled | Five vetted peers had no part in its last epoch, and have reported entries of the ledger that it hasn't applied. |

The last condition protects the one newer disk among restored ones that had forgotten no payment. My first rule lacked it: foreign blocks of old rounds were enough. Those no longer count.

| idea | why not |
|---|---|
| Compare heads at the lower epoch, as the tester proposed | The one ahead keeps links for 30 s. |
| Give way only on an unknown spend | After a restart that signer never settles, and so never reads the ledger. |

**Tests.** `TestNewerDisksOrderNothingFromAnAbandonedHistory` now has leads from −340 to 300 epochs, and those two fail without the fix. `TestANewerDiskThatIsAheadKeepsItsDataAmongRestoredOnes` fails without the condition on the ledger. The tester's script passes in both directions, with and without a restart, once each.

**What is left.** A signer that is ahead, and level with the ledger, waits until the group passes it or the ledger moves. A newer disk gives way to five restored ones that fit the ledger, once they are further in either. Its data is set aside, and kept.

**Cost.** One poll a second from a signer in doubt.
