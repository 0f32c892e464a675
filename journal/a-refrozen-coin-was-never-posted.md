# A coin that was frozen again was never posted

**Found by** an independent tester. A return was voted in a pause, while the gateway was down. The gateway then passed over the row, which said `returning`. Fees outgrew the coin, so it was frozen again, and no webhook ever named it.

**Cause.** The gateway reads each row once, and took `returning` for an end.

**Fix.** It also posts a row whose return has no transaction yet. A service could always get a post just before such a vote.

**Test.** The end of `TestEachDepositThatIsStillFrozenIsPostedOnceItsTreasurysEarlierOnesAre`.
