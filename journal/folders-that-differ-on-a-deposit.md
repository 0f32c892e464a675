# Folders that knew more or less of a deposit, in a salvage's move

**Found by** reading, before the code was released. Each case was then staged on the plan's own folders. An independent tester also showed the first on btcd.

## A late move that no folder had recorded passed for cleared

A successor's treasury that began with `screen_deposits` freezes its predecessor's moves under any later policy. But its own salvage judged an unrecorded coin by the last policy alone. So a coin that came after the signers had died was mixed with the treasury's funds, and would have arrived spendable.

**Fix.** The salvage asks what the plan would: whether the treasury began with the setting, and the coin may be a move.

**Test.** `TestALateMoveThatNoFolderRecordsIsUnclearedWhereItWouldHaveBeenFrozen`.

## Operators refused each other's move

One who takes a coin for uncleared [sends it to treasury 0](a-salvage-thawed-a-coin.md) if its own heir won't freeze it, and refuses to mix it. One who knew it to be cleared refused that route. So neither could begin a move that the other would sign. That happened between a copied folder and originals after a succession, and between originals of which only some had seen a release.

**Cause.** The manual has the operator who knows least begin. That works only if the others accept its caution, and for this route they didn't.

**Fix.** Any deposit that is not the treasury's own may take that route, if the successor's charter screens. The list of an operator who knows better calls it `cleared`, and names its treasury. Trusting a copy as much as an original was weighed instead. It would have left the second case, and three copies could then hide a vote for screening.

**Cost.** The first operator can have cleared deposits moved singly to treasury 0, where they are frozen and listed. After a salvage in doubt it already could.

**Tests.** `TestOriginalsThatDifferOnAReleaseAgreeOnAMove` and `TestACopyAndOriginalsAgreeOnTheMoveOfALateDepositAfterASuccession`.
