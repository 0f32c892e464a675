# Rolled-back disk images went on as if whole

**Found by** a review of the stated limits. With three or more images put back, a group said `ready` without its last requests, refusals and votes. It did so even beside a newer disk, and for a client that held a receipt.

**Cause.** An image keeps its birthmarks, and only a payment leaves a trace on the ledger. Nobody looked at the certificates that peers and clients hold.

**Fix.** A *milestone* is the certificate of an epoch that recorded a request or, under plan 6, changed rules. Each signer keeps its latest in the superblock, and shows it to peers that don't attest it. Clients keep theirs in memory, and show it once a second to each signer that they call. A signer halts, and passes the milestone on, if:

- its own epoch of that number has another tree; or
- an epoch up to that number orders a block that it signed after it saw the milestone.

One of a milestone's three signers is honest, so with one history neither can happen. Neither rests on a clock or on a peer's word.

| option | verdict |
|---|---|
| Any certified epoch as evidence | Images that ran idle, and were replaced by the newer disks, would halt those for nothing. |
| Halt on a milestone beyond a `ready` signer | A ready signer may trail. It runs rounds instead, until it reaches the epoch or the second proof holds. |
| Compare with the chain's links, or the history | Links last 30 s, and a unanimous group spares its history. The signer keeps 16 bytes for each of the first 16,384 trees after a start. |
| Skip peers that have attested the milestone | Tried, and the lone newer disk stayed silent: its stored blocks attest for them. Only a present status counts. |
| Halt as soon as a proof holds | Tried. In seed 26 a signer that alone had gone wrong stored the halt, and kept it with a sound state. It now only stops answering, until five have attested its own epoch too. |
| A spend for each change of rules | Not built. It costs a fee, fails in an empty treasury, and misses refusals. |

Two further rules keep a second history from spreading:

- An empty disk copies no state beyond the epoch that three peers have reached. It can still follow a lone peer whose abandoned history is the shorter one.
- A block is dropped if the signer holds three of its parents as twins. Made-up references can't do that. [An earlier try](another-history.md) stalled, before foreign blocks counted as twins.

**Cost.** About 3 KB each way and three signature checks, a second, for each client and signer. A call waits three rounds if its signer trails the client's milestone. Whoever holds a milestone from a second founding or a rehearsal with the same keys and charter can halt the real group, until its operators lift that.

**What remains.** With no witness, the images are byte for byte the disks of a group that lost power when they were taken. That group must go on, so no rule can stop this one. The same holds until a witness first calls. [Commands are witnesses too](milestones-between-commands.md). A witness also comes too late once the images have passed its epoch and then restarted, or passed it with over 16,384 trees.

**Tests.** Those in `sim/milestones_test.go`, `test/backup/images_test.go`, `receipt/milestone_test.go` and `test_milestones.py`. `TestASignerThatCatchesUpDoesNotFollowARolledBackImage` and `TestALiarWithARolledBackImagesBlocksSplitsNoNewerDisks` were expected to fail.
