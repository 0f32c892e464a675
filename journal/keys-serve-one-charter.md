# Keys serve one charter, and nobody founds anew

**The problem.** Up to 0.6.0, operators could found a second charter on used keys, with `init --other-group-ended`. The keys make the home address, but the charter makes the deposit addresses. So the new group never saw a payment to one of the old group's. Three expected failures showed it: a deposit that came after the founding, one far past the addresses that `init` searched, and a founding that a single coin blocked. A fourth showed that a stranger could claim an address before its founding, which then needed the same flag.

The mechanism had been mended four times: [one](anyone-replaces-a-holder.md), [two](abandoned-claims.md), [three](leftover-signers-and-unsigned-notes.md) and [four](a-running-quorum-holds-an-address.md). No search can find a deposit that has yet to be made, so no fifth mend could end the loss.

**The rule.** The first charter holds an address for good. The three flags, the search for stranded coins, the members' claims with their clock and counter, the replacement of a watcher, and the partial feed for a replaced group are gone. So is the note that took only an address. A faulty successor is given up or salvaged, and its heir gets new keys.

## Who may write the first note

Claims were also the way out from a wrong note. Without them a stranger's note would bar an address for ever, so this needed more care than a deletion.

| option | outcome |
|---|---|
| Drop only the call that takes no witness script | A review tried it, and it passed the old test. But every requester has the charter, and a first spend shows the script to all. Such a stranger could then have barred an address for good. |
| Refuse every note that no member signed | On paper. `init` of 0.6.0 would fail at an upgraded node. So would the manual's own steps, which leave the passphrase to the service alone. |
| Answer an unsigned founding, and store nothing | On paper. Two such foundings on the same keys would both pass, which 0.6.0 refused. |
| A new call for signed notes, or the old claim as one | On paper. The first needs a fallback for nodes of 0.6.0. With the second, five operators' `init` would take over a live address at such a node. |
| **A signed note replaces an unsigned one, and nothing replaces a signed one** | Chosen. The signature travels in the query, which a node of 0.6.0 ignores. `init` signs if it can unlock the key, and each signer signs at its start. |

I first meant a signed note to forbid the watch on any other charter's addresses. But then one lying member could sign a false note for a group that has none, and keep it from its deposits for ever. A damaged note would do the same, and so would one that 0.5.0 took for a founding that was given up. So a whole quorum can have its addresses watched against a note, as long as no other charter's are. That takes no state and no timer: it is the count in the vote that exists anyway.

## What it costs

- A treasury can't take over a wallet that has spent on the simulated ledger. Its coins must be paid to new keys. On Bitcoin it still can.
- An unsigned founding was at first open to a second charter's signed one. [That was mended](an-unsigned-note-stands.md).
- Five signers of a second charter that 0.6.0 founded can still shut out a group that has never had a deposit address. Release 0.6.0 stopped them once the group had paid. Five keys can spend the treasury anyway.
- A group can't go back to a charter that it replaced. Nor does it get its address back at a ledger that is restored to before its founding anew, if the earlier charter had deposit addresses.

What 0.6.0 stored of its takeovers is still read, and a note is written so that 0.6.0 can read it.

**Tests.** `TestNobodyReplacesAHolder`, `TestAStrangerCannotClaimAnAddressBeforeItsFounding`, `TestItTakesAQuorumToHaveAddressesWatchedAgainstANote` and `TestAGroupThatRelease060FoundedAnewGoesOn`. With real processes, `TestOneCharterHoldsAnAddress`, `TestAMemberCanDisownAStrangersNote` and `TestInitRefusesASecondCharterOnTheSameKeys`.
