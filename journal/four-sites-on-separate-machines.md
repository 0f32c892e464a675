# Four sites on separate machines

## The questions, written before any machine was borrowed

Every figure across regions comes from one host, where relays stage the distances, seven signers share a disk, and a kill keeps the page cache.

1. Does the gain over release 0.6.0 hold when each signer has its own machine, whose one core also runs its kernel and network?
2. What happens when a whole site loses power under load, and returns?
3. At full size, with 10,000 a second offered and two signers dead, where does each machine's time go?

Nine machines answer those: seven one-core signers, a ledger node and a load host.

4. Do groups and ledger nodes still scale in a line, up to a million treasuries? That takes one, two and four groups, for a few minutes.
