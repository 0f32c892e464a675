# A closed wallet was barred only up to its first million addresses

**Found by** a reviewer of [the bar](the-group-paid-its-closed-wallet.md).

**How it showed.** A withdrawal to a closed wallet's address was paid if its index lay past the group's first 1,048,576, or if a vote had added that address or its treasury after the closing. A back end of release 0.6.0 gives out just such addresses.

**Cause.** A wallet's list had 4,096 pages however long it was, so it needed a cap. And it was made once.

**Fix.** The list is a hash table that splits one page for each 64 entries, and has no cap. Each vote that adds addresses queues that run. The survey lists about 2,000 in each epoch, and moves the bar each time, so that requests which wait for such an address are held.

| option | a look-up, for 100 million addresses | verdict |
|---|---|---|
| Drop the cap, and keep 4,096 pages | One page of 290 KB | On paper. Each entry would copy that much too. |
| A further 4,096 pages for each million | 96 pages of 3 KB | On paper. It writes least, but each payment to a P2WSH address would pay for it. |
| Linear hashing | One page of about 0.8 KB, where a million had 3 KB | Chosen |
| Hold every P2WSH payment while a run is queued | | On paper. It would close the gap below, and stall ordinary payments for it. |

**Cost.** A group with no closed wallet pays nothing. A closing takes an epoch for each 2,048 addresses, so about 49,000 at the limit, and keeps 12 bytes for each. Its writes are scattered over the whole list. While added addresses are being listed, each woken treasury looks through its waiting requests in every epoch, so add many only without a backlog. Those figures are counted: only a little over a million was run.

**What stays.** A new address is barred once it is listed. That is in the vote's own epoch for up to 2,048, and later for more. No list has an index that no vote has added.

**Tests.** `TestAClosedWalletIsBarredPastItsFirstMillionAddresses`, `TestAddressesThatAreAddedAfterAClosingAreBarredToo` and `TestARepealWhileAddedAddressesAreListedLeavesNoneOutOfTheNextClosing`. The simulation passed 600 seeds, most with votes to close, but none of them splits a page. Seeds that add addresses after a closing came later, from 500,084,100,000 on, with a check that every closed address is barred. Five of the first 30 close a wallet, and all five fail if `listAdded` lists nothing.
