# Some reads hung in a half-upgraded group of 6-of-7

**Found by** an independent tester of the clients.

**Cause.** Such a group's client needs five equal answers. Upgraded signers gave mended answers at once, so with four of them neither release had five. In 5-of-7 one release always has three.

| read | outcome |
|---|---|
| A history of rules, with `first_policy` or `withheld_ids` | **Mended.** Those fields wait for plan 6. |
| A page of names, with `former_names`, which another tester found | **Mended** likewise (`TestFormerNamesWaitForPlan6`). |
| The new command's check for copies of a payout file | Left. Commands come after the signers, and going on without the answer could pay twice. |
| An estimate on which the releases differ | Left. Clients of 0.5.0 get no estimate from such a group at all, and new ones come after the signers. |
| The requests and events of a reader's key that was a requester's | Left. The old answer shows a back end everyone's requests as its own. Waiting is safer than agreeing on that. |

**Cost.** Until plan 6 begins, `rules history` prints what 0.5.0 did.

**Tests.** `TestAHalfUpgradedGroupAgreesOnTheHistoryOfItsRules`. `TestAHalfUpgradedSixOfSevenAnswersTheCheckOfAFile` is expected to fail.
