# Three leftover signers took an upgraded group's address

**Found by** an independent tester of [the signed claims](anyone-replaces-a-holder.md), before their release. A group had been founded anew under 0.5.0, and had paid. After the upgrade, three folders of its first founding ran for 4 s. The live group lost its feed, and no restart brought it back.

**Cause.** The node looked for spends only under a firm note or watched addresses, and 0.5.0 left neither. Any other note yielded to three claims, or to three votes for addresses. The node also guessed whose a spend was from when the note had become firm, and so held the live group's own payments against it.

**Fix.** One check precedes both steps that shut other charters out: a firm note, and a watch under another's note. The group must account for every spend. A claim says how far its group knows the feed. That is the opening at first. If the node refuses, the signer waits for a quorum and gives the position that its group has applied, which never passes another's spend. Every note now takes a quorum, or claims that name it.

| option | outcome |
|---|---|
| Check only claims against another's note | On paper. Under 0.5.0 an abandoned founding kept the note. Its signers could make that firm, and shut out the group that pays. |
| Trust only the opening | On paper. That group could never get the note, and so no deposit addresses. |
| Claim again when the node is upgraded | Not needed under the group's own note, which is now as hard to take as a firm one. Wrongly left out under another's: see below. |

**Cost.** The note of a group that paid under 0.5.0 stays unsigned. Unless it has deposit addresses, stray signers get its feed, as under 0.5.0.

**A claim that never came.** An independent tester upgraded the signers and then the node, under an abandoned founding's note. Deposits to further addresses didn't arrive until another restart: the node wanted claims first, and the signers had given up on the old node. A signer that finds another's note at a node of 0.5.0 now warns once, and claims until the node is upgraded. That costs such a signer two calls every 2 s (`TestASignerUnderAnothersNoteClaimsOnceTheNodeIsUpgraded`).

**Still open.** A replaced group can't go back if a payment of its own reaches the ledger after the last entry that it applied. With no feed, it can't recognize the payment. It would have to show the node its templates.

**Tests.** `TestNoAddressPassesToACharterThatWouldHalt`, `TestAnUnsignedNoteYieldsToNoFewStraySigners`, `TestAGroupThatPaidUnderAnothersNoteKeepsItsFeed`, and `TestAGroupThatHasPaidGetsItsAddressBack` with real processes. `TestAGroupThatPaysAfterItWasReplacedCanGoBack` is expected to fail.
