# A release swept another treasury's coin out of the group

**Found by** an independent tester. After a salvage in doubt, treasury 1's frozen deposit moved to treasury 0, which had been retired to an outside address. The manual said to release it and pay it on. The release swept it to that address.

**Cause.** Such coins go to treasury 0, since only its policy is sure to screen. Nothing asked whether it still kept what it was given.

**Fix.** `frozen release` refuses a predecessor's coin in a treasury 0 that sweeps, until the approver names the address. Its error says to retire that treasury again, to the coin's own. Those steps were run on real processes.

| other option | why not |
|---|---|
| The move refuses, or leaves the coin behind | On paper. Old operators have no key at the successor, so they can't see a later retirement, nor any without a folder. And a coin that stays needs five revealed keys. |
| The plan refuses the release | On paper. It can't tell treasury 0's own funds from another's, and a release has no field for consent. |

**Still open.** A release through the API is not checked.

**A second tester** followed those steps after a salvage, where treasury 0 begins paused. The released coin waited, and went outside once the operators had put the old address back and resumed. The command now refuses while treasury 0 is paused.

**Tests.** The end of `screening.txtar`. `TestABareReleaseSweepsNoMovedCoinOutOfARetiredTreasury0` is expected to fail.
