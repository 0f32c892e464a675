# The cut asks whether the group was ever restored

**Problem.** A group that was restored under 0.3.0 could plan a forgotten transaction again for [another request](restored-lookalike.md). If it was upgraded before its ledger came back, the new program found that transaction confirmed, and called the unpaid request `confirmed` (`TestALookalikeThat030PlannedIsNotConfirmedByTheUpgrade`). Release 0.4.0 had noted such doubts, but 0.3.0 left nothing.

| option | verdict |
|---|---|
| Ask the ledger whether the transaction is older than its template | A signer can't tell that from a payment that its peers signed while it was away. |
| Delete the cut, and send users through 0.6.0 | The bug would stay in the release that they must pass through. |
| Ask for the operator's word in every upgrade from 0.3.0 | It stops groups that have nothing in flight, and so nothing to get wrong. |
| Ask only while an untagged payment is in flight | Chosen. |

The word goes in `LIFT_HALT`, which already carries the operator's other words into the cut, and works under systemd without a change to the unit.

My first design asked only while the signer was on its draft, which keeps the way back to the old release. That has a hole: the last old blocks are decided after the draft is left, and can plan the lookalike then. So a signer also notes at the cut whether such a payment is in flight, and then signs the converted state only with the word. Both the note and the word are facts of the disk. In the state's pages they would have changed what signers attest.

**Cost.** One command for each operator of a group that upgrades from 0.3.0 or earlier under load.

**Tests.** The one above, `TestAnUntaggedPaymentInFlightCrossesTheCutOnTheOperatorsWord`, and in the simulation `TestNoEraBeginsOverAnUntaggedPaymentWithoutTheOperatorsWord`.
