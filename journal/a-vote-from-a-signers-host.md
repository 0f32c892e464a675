# A flood could turn away every vote to pause

It was what remained of [the long backlog](long-backlog.md). An operator's address was favoured only if it had proved a key since the signer started. A thief with a requester's key could wash it out of that list, or flood from addresses that are favoured too.

| option | verdict |
|---|---|
| A local socket for votes | On paper. The command reads from three signers and delivers to three, so its own is not enough. |
| Keep the favoured addresses on the disk | On paper. It helps neither a first call nor against the thief. |
| Treat members' hosts as known at once | On paper. Strangers behind a proxy on such a host would displace requesters. |
| A proof in the first packet | On paper. It needs new clients, and a signature check for each connection of a flood. |
| **Reserve places for members' hosts** | Chosen. |

**Fix.** Both ends of each link between signers are such hosts, for as long as it is up. Each has four of the strangers' places, which it gets at once and which no newcomer can take. Together they have at most a quarter.

**What remains.** A first call from any other address can't be told from the flood. The kernel's backlog is still shared, so the command may need several tries, which it makes by itself.

**Tests.** `TestNoFloodTakesThePlacesOfAMembersHost` and `TestHostsAreThoseOfTheLinks`.

## With TLS the places were of little use

**Found by** a trial on real processes. Five signers ran on four cores of a busy machine. Three each had 9,000 connections from 4,000 addresses, which sent half a call or a TLS hello, and were made again when dropped. The table counts first calls that were answered, of 30.

| from | plain | TLS | TLS, mended |
|---|---|---|---|
| a signer's host | 30 | 7 | 30 |
| another new address | 10 | 4 | 3 |

**Cause.** A connection kept its place, and then waited among the flood for a turn to shake hands. The newest go first there.

**Fix.** Such a connection waits for no turn. Each host has only four.

Three votes to pause then took 0.9 to 1.3 s each, against 0.2 to 0.5 s without TLS.

**Test.** `TestAFloodOfHandshakesPushesOutNoneFromAMembersHost`.
