# A move mislisted deposits if screening changed after the close

**Found by** a reviewer of [the earlier fix](salvage-credited-a-returned-deposit.md).

**How it showed.** If a treasury began to screen after its group's close, a later deposit was listed as uncleared, and arrived spendable. If it stopped, a move past the successor listed a deposit to credit, and no list explained the coin that arrived frozen.

**Cause.** One flag for each treasury answered two questions: whether the old group would have cleared a deposit, and whether the new one freezes it.

**Fix.** An uncleared coin goes to a treasury that is known to have begun with screening: its own, or else treasury 0. If there is none, it stays behind, and the other coins move. The move's file has each coin's route. A move past the successor lists the cleared coins of every treasury, since no old folder shows a later group's policies.

| option | verdict |
|---|---|
| Go by the policy of the close alone | On paper. The lists would be true, but the deposit would escape the screening that the operators had voted for. |
| Refuse the whole move | That was the rule for treasury 0. One deposit then held back all funds from a successor that can't be founded again. |

**Cost.** A coin that stays behind takes five old keys and ordinary wallets. A tester met that at a successor which had switched screening on by a vote. The old operators can't read that vote, so the command now only says what to do.

**Tests.** `TestAnUnclearedCoinMovesOnlyToATreasuryThatIsSureToFreezeIt` and `TestAMovePastTheSuccessorListsAllThatALaterGroupMayFreeze`.
