# An abandoned founding ended a live group's deposits

**Found by** an independent tester of [the signed claims](anyone-replaces-a-holder.md), before their release. Two signers of a second founding started, and the operators went back to the first charter, which paid. Later a third started its leftover folder. The node stopped watching the live group's addresses, whose deposits then never arrived. Health passed, and a covered withdrawal was refused.

| cause | fix |
|---|---|
| A claim for the firm holder left that key's older claim standing. | Every claim replaces the key's last. |
| The node gave the address to a charter that `init` would by then have refused. | A claim has its opening's position, and is refused if the address has spent since. |
| The replaced group kept its feed, and could settle. | Both fail while another charter is the firm holder, so health says `no-ledger`, and nothing is refused for funds. |
| There was no way back. | A quorum's claims need not name the holder, if that has spent nothing since it took over. Payments that came meanwhile are collected. |

I had treated the note as advice for set-up, though it now decided which addresses are watched.

**Cost.** A group that is founded anew has no ledger until three of its signers have started. Five old signers that restart by mistake take the address from one that has yet to spend, until its signers restart.

**Tests.** `TestAnAbandonedFoundingTakesNoAddressLater` and `TestAReplacedGroupRefusesNothingAndAQuorumCanGoBackToIt`.
