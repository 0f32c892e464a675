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

The last two broke a promise, and the rest cost progress.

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
| Chained payments each sat out a timeout, because 128 templates in a row share a collector and it was a liar. It had been put down to slow rounds. | Seed 8768 of the first 20,000 | A collector that fails three times gets company. With only that change the seed took 28.4 s, just inside the limit. |
| Snapshots were out of date on arrival, with the history after them already gone. | Seed 16298 of the same | More history is kept while a snapshot is pinned |
| A stuck order lingered up to 2 s a round for a dead signer, and kept doubling after the linger was long enough. | 1 of 2,500 | Skip peers not heard for 2 s, and double every other round |
| A liar showed one honest signer a long chain of old blocks. The others then asked every peer in turn for each link, and stood still for 13 s. | The slowest seeds | Ask the authors that built on the block: 15.6 s became 3.8 s |
| A diverged signer counted its own later vote, and streamed `committed` before the others had got there. A read elsewhere then said `received`. | 2 of about 2,450 runs of 3-of-5 | A read waits for every epoch that such a signer could have committed |
| After a restore of the whole group, a forgotten payment was confirmed while signers were looking into it. It left the list of unknown transactions, they took the ledger for clean, and paid again. | Seeds 14937 and 19827 at 0858fa0 | It stays on the list until its entry is accounted for. Replacing the stream opened the same gap, and is closed too. |

The double payment was there during the first 20,000 seeds, which missed it. A clean run of this size doesn't
rule out bugs of that rarity. The third slow seed of that run, 13399, could not be replayed.

Seeds don't survive changes to the code, so they make poor regression tests. The last six bugs have
scripted tests, though the slower doubling has none. The first three bugs are kept
as patches in `experiments/planted`. The linger and witness bugs were caught again when put back (seeds 1161
and 222), but after later changes the witness bug escaped 2,500 seeds, so those are not kept.

## Wrong guesses

- Two planted bugs escaped the first 600 seeds. Voting before recovery is harmless while bad disks stay
  within the tolerated number, so it took a fault that rolls back one disk after another behind a
  partition. Reads that ignore early confirmations showed only once clients asked every signer at that instant.
- The first version expected progress from a 3-of-5 group with two bad disks, and from one whose liars
  kept their stale copies. Both leave fewer sound signers than a quorum, and three seeds in about 10,000
  stalled. A liar now keeps its newer disk. For the bad disks, see the next section.

## Two changes to tests, checked afterwards

- **3-of-5 with two bad disks (34e6361).** Progress is not promised there, since three sound disks are short of
  a quorum of four. But the exemption was too wide. It skipped the progress check and the final audit for every such
  run, and with both put back, all 156 such runs among 20,000 seeds recovered. The group is truly stuck only if fewer
  than three sound signers hold the latest state, because nobody can then vouch for a snapshot. Now only a run that misses
  the limit in that state is excused.
- **The test of every mix of peers (411e901).** It is as strict as before for all mixes but one, and also requires
  an end within a minute. The exception, six silent peers, follows a deliberate change (e551693): the inquiry
  keeps asking. Nothing checked that it then ends once the peers are back, so a new test does.

## The flood of twins

Twins were charged to the peer that delivered them, until their round was dropped. So liars could fill the
budgets of honest peers, and then rounds stopped, and refunds with them. `internal/order/flood_test.go` shows each
honest signer its own 1 MiB version of every block of two liars for 3 s, and then silences them.

| flood | epochs during it, before and after the fix | epochs in the next second |
|---|---|---|
| steady | 484, 268 | 251, 128 |
| hoarded, then released | 439, 676 | 0, 228 |
| released in bursts | 293, 662 | 0, 250 |
| released every few rounds | 302, 699 | 0, 250 |

The figures after the fix are from its first commit. A steady flood now costs more, because signers leave
blocks out or wait. `docs/protocol.md` has the rules. In the simulation, the liars of every fourth seed have their
blocks counted at the largest size. Options that were rejected without being built:

- Banning an author of twins stops a group with two dead signers and one old disk.
- A budget that grows during a stall has no bound, since a liar's endless history looks like an honest heavy one.
- An airtight bound seems to need signers to commit to one version of each twin by reliable broadcast. That is a second protocol.

## Open

- The rules against floods are not proved, and `docs/protocol.md` names the schedules that they don't cover.
- Liars can still stretch the linger, and the slowest seed takes 20 s of its 30.
- With one honest signer dead or too late to be ordered, two liars can hold the treasury's time still.

## What 20,000 seeds injected

These are the seeds at e8edbd7. The rare paths that they reached are in `docs/testing.md`.

| path | times | seeds |
|---|---|---|
| fault: burst | 56563 | 3299 |
| fault: clean stop | 47777 | 3362 |
| fault: crash | 48513 | 3422 |
| fault: diverged state | 57560 | 3303 |
| fault: empty disk | 64410 | 3418 |
| fault: failed fsync | 43633 | 3416 |
| fault: failed read or write | 45165 | 3422 |
| fault: ledger down | 45713 | 3310 |
| fault: ledger slow or flaky | 41128 | 3403 |
| fault: lossy network | 66045 | 3445 |
| fault: old disk | 56796 | 3366 |
| fault: old disks, one after another, behind a partition | 64632 | 3361 |
| fault: one-way cuts | 62157 | 3412 |
| fault: partition | 72503 | 3413 |
| fault: pause | 59615 | 3444 |
| fault: power loss | 48474 | 3308 |
| fault: power loss inside a disk operation | 46522 | 3403 |
| fault: rule change | 47290 | 3418 |
| fault: signer stays down | 10426 | 6669 |
| fault: signers cut off | 61853 | 3399 |
| fault: slow signers | 54646 | 3344 |
| fault: whole group restored | 1688 | 1688 |
| fault: withheld, to stay within the model | 218023 | 8699 |
| fault: wrong clock | 47230 | 3353 |
| group: 2-of-3 | 2505 | 2505 |
| group: 3-of-4 | 5015 | 5015 |
| group: 3-of-5 | 2456 | 2456 |
| group: 5-of-7 | 7488 | 7488 |
| group: 7-of-10 | 2536 | 2536 |
| liar: bad signature | 1739525 | 2717 |
| liar: damaged or oversized message | 1474011 | 3066 |
| liar: fake or sparing references | 619016 | 2813 |
| liar: false catch-up answer | 3977 | 744 |
| liar: false clock, fee and backlog | 695079 | 2903 |
| liar: false ledger mark | 594933 | 2184 |
| liar: false ledger report | 697652 | 2923 |
| liar: false standing | 3042408 | 3023 |
| liar: false vote | 704126 | 2849 |
| liar: forged request or approval | 74299 | 2710 |
| liar: largest blocks | 2309 | 2309 |
| liar: message refused | 1492818 | 4608 |
| liar: second copy | 7200 | 4580 |
| liar: selective sending | 4553945 | 2755 |
| liar: twin blocks | 531012 | 2899 |
| liar: withholding as collector | 9116 | 1405 |
| network: even | 4913 | 4913 |
| network: regions | 5069 | 5069 |
| network: ring | 5061 | 5061 |
| network: uneven | 4957 | 4957 |
| status: confirmed ahead of the order | 1831702 | 19789 |
| status: conflict | 210135 | 15310 |
| status: read | 2101453 | 18966 |
| status: refused, amount_limit | 20856 | 1337 |
| status: refused, insufficient_funds | 248084 | 8596 |
| status: refused, volume_limit | 40157 | 823 |
| turned away: halted | 18 | 18 |
| turned away: no_quorum | 520924 | 7437 |
| turned away: overloaded | 55249 | 4932 |
| turned away: recovering | 1183122 | 20000 |
| turned away: timeout | 150410 | 4239 |
| turned away: unavailable | 269695 | 8149 |
