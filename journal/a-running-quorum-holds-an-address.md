# Only a running quorum takes an address

The simulated ledger's notes of holders had three rounds of bugs: [one](anyone-replaces-a-holder.md), [two](abandoned-claims.md) and [three](leftover-signers-and-unsigned-notes.md). These were left:

| found by | how it showed | cause |
|---|---|---|
| A review of the code | With a damaged note, another charter's signer got the feed. | The check dropped the read's error, and remembered the pass. |
| An independent tester of upgrades | After a second founding in mid-upgrade, deposits waited for a restart. | A signer that had found its own note never looked again. |
| Our known issues | A replaced group with a payment under way couldn't go back. | It had to account for that payment, and was shown no feed. |
| Our known issues | A stranger could claim an address before its founding. | A first note took only the address. |

## What it must guarantee

1. Set-up refuses an address that another charter holds, unless the operator says that its group has ended. Of racing foundings, one wins.
2. Neither a stranger nor a minority of signers changes what a group sees.
3. No signer is shown another charter's deposit, or refuses an id while its own addresses are unwatched.
4. The address never passes to a group that would halt on a spend, or away from coins that only the holder can spend.
5. A group can be founded anew, and its operators can go back.
6. What 0.5.0 stored holds, in either order of upgrade.

## The mechanism

For 1 and 2, anyone may write the first note, and only a quorum's claims within 10 s replace it. For 3, the feed asks only whose addresses are watched, which is in memory. For 4, the signers judge, since only they can tell whose a spend is: each claims once its group has applied the whole feed. For 5, a charter that is shut out gets the stored entries up to the first further deposit, and never a current feed. For 6, a signer keeps asking an old node until it is upgraded.

A group that holds its address now signs no claim. Firm notes, claims that name a holder, the two thresholds, the fact in the data folder, the counter of changes and the node's scan for spends are gone.

| option | outcome |
|---|---|
| A claim lasts as long as its call | On paper. A host's groups share a few connections. |
| The node compares a claim's position with the last spend | The old way. A group that pays steadily is always behind that. |
| A signer claims whenever it has lost the address | On paper. Two running groups would trade it for ever, and each trade uses up numbers in the address book. |
| Watch every charter's addresses until one is paid | On paper. One late deposit to an abandoned charter would shut out the live one for good. |
| Refuse a note without a witness script | On paper. `init` of 0.5.0 would fail at a new node. |

My first wait for the feed returned an error from the view while the group was behind. That stops a signer, as the test with real processes showed.

**Cost.** A founding anew takes five running signers, where it took three, and up to 2 s more. Each group asks a node of 0.5.0 twice every 15 s.

## What an independent tester then found

| how it showed | outcome |
|---|---|
| I had let a note without the witness script bar no founding, to end the stranger's claim. A second charter then halted a group that 0.5.0 had founded at an upgraded node. | **Undone, so the stranger's claim stays open.** That release's founding makes the same call as the stranger, byte for byte. While it is served, one of the two faults must stay, and the stranger's costs only a flag. |
| Two running quorums traded the address without end, since each winner looked again only after it had lost. | A signer whose claim carries makes no other (`TestASignerWhoseClaimHasCarriedMakesNoOther`). So each trade uses up a signer. |
| A ledger that was restored to before a founding anew shut out the running group, until its signers restarted. | To a signer that looked like a rival's quorum. So the note counts takeovers: a rival raises the count, and a restore lowers it. A signer looks every 15 s, and claims again only at a lower count (`TestASignerClaimsAgainAtARestoredLedger`). That costs each signer one call every 15 s for each group. |
| Four tests had become weaker. Made strict again, one showed that a member's claim for another charter outlived its later claim for the holder. | The later claim withdraws it (`TestAnAbandonedFoundingTakesNoAddressLater`). A payment voids no claim, so one that was made before it counts for up to 10 s. |

## Still open: a coin at a deposit address

No other charter can take the address then. I worked through two ways round that.

- End the account, as for a stray, and deliver the coins anew. The old group would halt on the new feed, and no running group could spend its customers' deposits. Five leftover signers could do that to a live group that has yet to pay, so a refusal would become a loss.
- Hide the coin from the new charter. The feed's hashes, the totals, the books and the audit all count it, so each would need a copy for each charter.

**Tests.** `TestADamagedNoteFavoursNoCharter`, `TestAGroupOfRelease050KeepsItsAddress`, `TestASignerUnderAnothersNoteClaimsOnceTheNodeIsUpgraded`, and with real processes `TestAGroupThatPaysAfterItWasReplacedCanGoBack` and `TestNoAddressPassesToACharterThatWouldHalt`. `TestAGroupWhoseDepositAddressWasPaidCanBeFoundedAnew` is expected to fail.
