# Anyone could replace an address's holder

**Found by** a review of the known bugs. Independent testers of the handover and of the plan found the second and third rows.

| how it showed | cause |
|---|---|
| Any caller of a simulated ledger could replace or erase the note of which charter holds an address. That blocked a sweep, or lifted the guard against a second charter. | `init` has no passphrase, so the swap was unsigned. |
| A successor with deposit addresses could not be founded anew. | Since swaps were unsigned, the node refused them all once it watched addresses. |
| In 2-of-7 with two signers down, no new address was watched. | The node wanted n − m + 1 keys, which is 6. In 6-of-7 that is 2, though four may lie. |

**Fix.** An unsigned call writes only the first note. Each signer that has a history signs a claim when it starts. The node stores those, and follows the charter's `WeakQuorum`, which now also counts for ranges. That is more than may lie, and no more than a quorum or a salvage has. `init --other-group-ended` stores the old holder in the new folder, and a note that members have confirmed yields to claims that name it, or [to a quorum](abandoned-claims.md). The node then stops watching the old charter's addresses.

| option | outcome |
|---|---|
| `init` signs | On paper. It would need the passphrase. |
| One member's signature replaces the holder | On paper. A liar could end the watch on a live group's addresses. |
| Claims last as long as their calls, like votes for ranges | On paper. The first upgraded signers would poll for every group until the third came. |
| The latest claims win | On paper. Three signers of the old charter that restart by mistake would take the address back. |
| Let the new charter have the coins at the old one's addresses | On paper. Their scripts differ, so Bitcoin would refuse the spends. |
| A first note must show the witness script, which strangers lack | On paper. Signers of 0.5.0 don't send it, and their notes must still bar a second charter. |

My first version let the new signers follow the feed while the old addresses were still watched. A payment between `init` and their start would have been credited, and could not have been spent. A follower now names its chain code.

**Cost.** Every operator must give `--other-group-ended`, with this release, and the address changes hands only when the signers start. In 6-of-7 a range takes five keys.

**Still open.** A charter with a coin at a further address can't be replaced, and a stranger who knows one can pay it. Hiding that coin would take a feed, totals and books for each charter. A stranger can also write the first note on an address that nobody has founded. The founding then needs `--other-group-ended`, and its signers end that note for good. If a replaced charter is itself founded again, the signers that had replaced it could do so once more.

**Tests.** `TestACallerWithNoKeyCannotReplaceAHolder`, `TestFewMembersReplaceAFirmHolderOnlyByNamingIt`, `TestAGroupWithDepositAddressesCanBeFoundedAnew`, `TestNoCharterIsShownAnothersDeposits`, `TestAQuorumOfAnyThresholdGetsAddressesWatched`, and `TestOneCharterHoldsAnAddress` with real processes.
