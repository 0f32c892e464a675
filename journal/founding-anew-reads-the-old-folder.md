# A founding anew no longer guesses where to search

**Found by** independent testers of the operator's tools, who got past [the search](founding-anew-stranded-deposits.md) three times.

**How it showed.** On Bitcoin, `init --other-group-ended` passed though the earlier charter had a coin beyond a fixed index, or an unconfirmed one. After release 0.5.0, a plain `init` didn't notice that there had been a group.

**Cause.** Votes set how many addresses there are, and only the data folders have those. The index has only confirmed blocks. Release 0.5.0 wrote no mark of the holder.

**Fix.**

- `init` reads the counts from the earlier group's data folder, and refuses without an original one. Five signers ordered each vote, so at most two operators can pass with a folder that lacks it. The stand-in charter is gone, and so is its wrong starting block.
- It also reads the mempool and the blocks above the charter's depth.
- With no mark, a plain `init` looks for another charter's index that watches the address. Release 0.5.0 left one in the user's cache, and one among the data.

| option | outcome |
|---|---|
| Search further | A group can have a million treasuries of 100 million addresses. |
| The signer keeps the counts in its mark | No help after 0.5.0, and a write for each vote. |
| Refuse if the earlier policy had any deposit address | On paper. It alone covers later deposits, but funds that were moved to a successor with a wrong handover could then leave only with wallets. |
| The new charter names the old one's chain code | On paper. It removes the cause, and would let a paid group be founded anew. But every client derives addresses from the fingerprint, and the simulated ledger tells charters apart by that code. The new group would also need the old one's votes before it could read the feed. |
| Search only what the folder has | An address can be given out before its vote, so the old numbers stay as a floor. |

My first look into an old index used the present key space. Release 0.5.0 has another, so the test now runs that release.

**Cost.** Operators must keep the old folder, and `init` unlocks the key to read it. One without it starts empty. A draft charter's index makes a plain `init` refuse, until that is deleted.

**Still open.** A deposit that reaches an old address after the founding is unseen (`TestADepositToTheEarlierCharterCountsAfterAFoundingAnew`). The manual said that wallets could spend it. I tried that on btcd, and **it halted the new group,** whose keys those are. The manual now says so. A founding anew over a paid address stays refused, since passing it would lose the coin.

**Tests.** All of `test/bitcoin/anew_test.go`.

## What an independent tester then found

**A later starting block** hid the earlier group's coins at its home, and its payments, so a paid id was paid again. `init` had both charters, and didn't compare their blocks. It now refuses (`TestAFoundingAnewStartsAtNoLaterBlock`).

**A successor that starts after its funds** missed those too, as when wallets have moved them from a thief, and then refused requests for good. `move` and `resume` now fail unless the successor's ledger has each transaction that moved the predecessor's coins to its home. `move` does so while the successor can still be founded anew. `close` doesn't, so that no group is left with no way out. That costs another pass over the old history, and a scan for the successor (`TestNoSuccessorGoesOnThatStartsAfterItsFunds`). Nothing can show other payers' coins from before the starting block, since a node may have pruned those blocks.

**A coin far past every vote** is still missed. No group has counted it, but a later vote could have (`TestInitLeavesNoDepositFarPastEveryVoteBehind`). No search covers all 10^14 addresses.
