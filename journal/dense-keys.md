# Dense keys, and how plan 7's pages get them

[Scattered keys](scattered-keys.md) stopped a group that screened deposits. The options below were weighed by reasoning, and only the chosen ones were built.

## A treasury's numbered pages

| key | one treasury with N pages | T treasuries with one each |
|---|---|---|
| Number above treasury, as in plan 7 | N branches | T/65,536 |
| Treasury above number | N/65,536 | T branches |
| **Tiers** (`paged.Dense`) | log N + N/65,536 | T/16,384 |

The second was the first proposal, and would have moved the bug to groups with many treasuries. In tiers, each treasury has four times the room of the tier before.

## Finding a deposit by its coin

A fixed number of buckets makes each bucket grow without a bound. A trie needs a counter and several reads. **Linear hashing** needs no state, since the number of buckets follows from the count of deposits. A look-up reads one page of about 32 entries. The hash has the charter's tag key in it, so a depositor who lacks the charter can't aim at a bucket. One who has it can fill a bucket, at eight bytes for each real deposit.

## The move

The first epochs of plan 8 copy 1,024 deposits each, and the group stays busy until they are done. Meanwhile reads try the dense key and then the old one, and writes go only to the dense key. No old page changes, so the old parts are dropped whole at the end. Deleting each page would have read its branch from the disk first.

The history of rules is not moved. Each of its pages took a vote, so there are few, and reads find them under either key.

## The manifest, with the same bytes

- New branches join the sorted list once a checkpoint. Each used to move all later ones.
- Past 4,096 branches in memory, unused ones rest at once. Whoever opens a manifest reads each of those apart, which is what made a copy time out.
- A dropped range is three deletions on the disk. It was three for each branch.

Each checkpoint still hashes 32 bytes for every branch, since that digest is attested.

## An upgrade on real processes

Seven signers of 0.7.0 froze 330,000 deposits, and were upgraded one at a time, while another treasury paid twice a second. That is one run, on six cores of a busy machine.

| stage | longest wait of a payment |
|---|---|
| 0.7.0, with 2,000 deposits a second | 6.5 s |
| The upgrade, in which each signer took 6 to 12 s to be ready | 11.9 s |
| The next 15 s, and the 15 s after those | 1.0 s and 0.7 s |
| Plan 8, with 2,000 deposits a second | 0.4 s |

The median was 0.3 s throughout. The wait in the upgrade was not traced. It matches the slowest start, so that call probably went to the signer that was starting. Afterwards three sampled deposits read as before, one was released, and a wiped signer was ready in 1.4 s.
