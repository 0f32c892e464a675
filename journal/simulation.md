# The seeded simulation

The promises are about rare interleavings, which real processes reach too slowly and never twice. So the
replica is a state machine, and `internal/sim` runs it from a seed. `docs/testing.md` says what it checks.

## Choices

- **Checks look from outside.** Each request has its own address, so a signed template names its request
  without asking the treasury. The ledger model and the table of quorums share no logic with the product.
- **Liars are real replicas behind a rewriting layer**, sometimes two with one key. They stay in the
  protocol for a whole run, where a scripted liar would fall out of it at the first surprise.
- **A run draws only a few kinds of fault**, and clients hold back while much is open. Before they did, a
  stalled group piled up thousands of requests, and a seed cost 0.5 s. It now costs about 0.4 s.
- **Progress is checked with the spare signers dead or still lying.** That found more than anything else.

## Bugs found

None broke promises 1 to 4.

| bug | found by | fix |
|---|---|---|
| A signer one epoch behind needed a block that those ahead had dropped at their floor. The group stalled for good. | 4 of the first 200 seeds | Keep 64 more rounds |
| After a snapshot, the new state inherited the old stream of the ledger's feed, and on an idle ledger never signed again. | 3 of the first 200 | End the stream |
| Peers that diverged one after another added up, and a sound signer set its disk aside. | 1 of 600 | Dissent ends when its epoch commits |
| Two signers that missed a round lingered for each other, and never made another block. | 1 of 600 | No linger after a missed round |
| A snapshot cost a signer its standing as a witness. Two laggards and two dead then deadlocked five sound signers. | Reading, then 2 of 2,000 | A witness stays one |
| Catch-up patience grew during an outage, so payments resumed 14 s after the heal. | The slowest seeds | It grows only for slow bytes |
| Open slots of liars counted as a stuck order, and stretched rounds towards 2 s. | The slowest seeds | Not while a quorum of slots commits. Two slow seeds went from 28 s and 21 s to under 10 s and 11 s. It is only a partial cure. |
| In a group of four, whoever missed a round began the next, for ever. | 3 of about 10,000 | Join only rounds that have begun |

Seeds don't survive changes to the code, so they make poor regression tests. The first three bugs are kept
as patches in `experiments/planted`. The linger and witness bugs were caught again when put back (seeds 1161
and 222), but after later changes the witness bug escaped 2,500 seeds, so those are not kept.

## Wrong guesses

- Two planted bugs escaped the first 600 seeds. Voting before recovery is harmless while bad disks stay
  within the tolerated number, so it took a fault that rolls back one disk after another behind a
  partition. Reads that ignore early confirmations showed only once clients asked every signer at that instant.
- The first version expected progress from a 3-of-5 group with two bad disks, and from one whose liars
  kept their stale copies. Both leave fewer sound signers than a quorum, and three seeds in about 10,000
  stalled. Progress is no longer required with two bad disks of five (181 of 20,000 runs), and a liar now
  keeps its newer disk.

## Open

- Three of 20,000 seeds miss the progress limit, as `docs/testing.md` lists. Liars can still lengthen the
  linger, and history must outlast the download of a snapshot.
- Twins that honest peers relay are charged to those peers until their round is dropped. Once the budgets
  are full, rounds stop, and so do refunds. This was found by reading; with the budget cut to 256 KiB, one
  seed in 200 stalled. The cure is to cap the unordered bytes of one author that a signer will reference.
- A peer's `FetchSince` and its wishes for snapshots cost the server much, and are barely rate-limited.

## What 20,000 seeds injected

The rare paths that they reached are in `docs/testing.md`.

| path | times | seeds |
|---|---|---|
| fault: burst | 54683 | 3292 |
| fault: clean stop | 45471 | 3341 |
| fault: crash | 46319 | 3420 |
| fault: diverged state | 53924 | 3309 |
| fault: empty disk | 60752 | 3388 |
| fault: failed fsync | 41598 | 3391 |
| fault: failed read or write | 43506 | 3389 |
| fault: ledger down | 44304 | 3276 |
| fault: ledger slow or flaky | 40050 | 3402 |
| fault: lossy network | 65367 | 3430 |
| fault: old disk | 52889 | 3341 |
| fault: old disks, one after another, behind a partition | 61300 | 3315 |
| fault: one-way cuts | 60199 | 3361 |
| fault: partition | 68698 | 3395 |
| fault: pause | 57248 | 3430 |
| fault: power loss | 46100 | 3265 |
| fault: power loss inside a disk operation | 44787 | 3386 |
| fault: rule change | 44981 | 3403 |
| fault: signer stays down | 10426 | 6670 |
| fault: signers cut off | 57868 | 3359 |
| fault: slow signers | 51028 | 3309 |
| fault: too many bad disks to expect progress | 181 | 181 |
| fault: whole group restored | 1688 | 1688 |
| fault: withheld, to stay within the model | 205931 | 8572 |
| fault: wrong clock | 45569 | 3324 |
| group: 2-of-3 | 2505 | 2505 |
| group: 3-of-4 | 5015 | 5015 |
| group: 3-of-5 | 2456 | 2456 |
| group: 5-of-7 | 7488 | 7488 |
| group: 7-of-10 | 2536 | 2536 |
| liar: bad signature | 1688811 | 2680 |
| liar: damaged or oversized message | 1500549 | 3069 |
| liar: fake or sparing references | 592057 | 2813 |
| liar: false catch-up answer | 4347 | 877 |
| liar: false clock, fee and backlog | 667923 | 2901 |
| liar: false ledger mark | 580199 | 2184 |
| liar: false ledger report | 658350 | 2917 |
| liar: false standing | 3038433 | 3024 |
| liar: false vote | 672811 | 2843 |
| liar: forged request or approval | 71421 | 2698 |
| liar: message refused | 1540344 | 4589 |
| liar: second copy | 7200 | 4580 |
| liar: selective sending | 4248105 | 2755 |
| liar: twin blocks | 502208 | 2898 |
| liar: withholding as collector | 8477 | 1296 |
| network: even | 4913 | 4913 |
| network: regions | 5069 | 5069 |
| network: ring | 5061 | 5061 |
| network: uneven | 4957 | 4957 |
| status: confirmed ahead of the order | 1748171 | 19806 |
| status: conflict | 202736 | 15093 |
| status: read | 1962767 | 18968 |
| status: refused, amount_limit | 19177 | 1240 |
| status: refused, insufficient_funds | 244104 | 8416 |
| status: refused, volume_limit | 33419 | 757 |
| turned away: halted | 25 | 23 |
| turned away: no_quorum | 557737 | 7628 |
| turned away: overloaded | 53540 | 4852 |
| turned away: recovering | 1121278 | 20000 |
| turned away: timeout | 136202 | 4186 |
| turned away: unavailable | 249687 | 8018 |
