# The other half of a request

**Problem.** With vector signing, one-core machines stopped at about 21,000 requests a second, and ECDSA was a seventh of the process. Decoding, the plan, checkpoints, receipts and the API were about half. The aim was to halve that. **It fell by about a third.** Nothing that is derived, stored or sent has changed, so there is one code path for every version of the plan.

## Method

`quorate bench --rate 20000 --duration 14s --coins 1000000 --vector-signing --signer-cores 1`, with `perf record -e cpu-clock -g` on all seven signers for 7 s. A sample counts for the part that is on its stack, with its page faults and system calls. The disk, Ed25519 and the cosigner are left out.

The machine (32 cores, Zen 5) was busy, with a load of 35 to 65, and other work emptied its caches. That is much like a small virtual machine. Like runs differed by a fifth, so the builds ran in turn, three times each. ECDSA's code is the same in all four, and shows how slow the machine was.

## Roofline

Computed for one input, an id of 32 characters, and 2.2 deposits in runs that share a txid.

| SHA-256 blocks a request | | |
|---|---|---|
| signature hash | 13 | independent of each other |
| two leaves and two nodes | 9 | likewise |
| pages of the state | 6 | likewise |
| txid; the id's hash | 4; 1 | likewise |
| blocks' payloads, the transcript, reports, ledger entries | 6.5 | one long message each |

At 45 ns a block, and 70 ns more for each of 12 calls, that was 2.6 µs. In lanes it is about 1 µs. The requester's signature adds 0.2 µs of SHA-512. A request also writes about 1.3 KB of new memory, and is visited in eight steps over a second, each of which finds it out of the cache. At 100 ns a miss that is 2 to 3 µs, unless the misses overlap. So about 4 µs can't be avoided on such a machine.

## Each step

Medians in µs a request. Each column adds its commits to the one before, with no other change.

| | before | decoding and trees (59e83be) | the plan (552d661, 87e2121) | buffers (2c0a9ae) |
|---|---|---|---|---|
| decoding blocks | 2.23 | 1.38 | 1.40 | 1.22 |
| plan | 5.85 | 6.26 | 5.54 | 4.93 |
| checkpoints | 2.02 | 2.47 | 1.57 | 1.50 |
| outcomes' trees | 0.77 | 0.74 | 0.30 | 0.26 |
| follower | 1.44 | 1.52 | 1.35 | 1.05 |
| signature hashes | 0.80 | 0.47 | 0.47 | 0.44 |
| the ledger's feed | 0.97 | 1.07 | 0.98 | 0.75 |
| API | 1.24 | 1.12 | 1.13 | 0.93 |
| **sum, in each run** | 15.7, 14.9, 15.7 | 15.2, 13.5, 15.5 | 13.2, 10.8, 12.7 | 12.1, 10.3, 11.0 |
| ECDSA, in each run | 5.5, 4.7, 4.6 | 5.5, 5.3, 5.7 | 6.1, 5.1, 5.5 | 5.8, 5.3, 4.6 |
| **sum over ECDSA** | 3.21 | 2.72 | 2.17 | 2.08 |

- **Sixteen lanes of SHA-256** (7305944). I found no library for it: one Go module's lanes take only 64-byte messages, and another's sit behind a channel. The kernel's generator is 220 lines, and the tests compare it with `crypto/sha256` at every length and count. A wrong hash would make a signer diverge, or sign what the ledger rejects.

  | ns a hash, of so many bytes | 32 | 65 | 137 | 400 | 4,096 |
  |---|---|---|---|---|---|
  | `crypto/sha256`, with the SHA instructions | 117 | 190 | 199 | 405 | 2,935 |
  | the same, 16 hashes in turn | 110 | 152 | 207 | 362 | 2,606 |
  | lanes | 28 | 56 | 77 | 174 | 1,269 |

- **Usual bodies skip the JSON decoder.** With base58 in four words in place of `math/big`, and bech32 two characters at a step, an item takes 313 ns against 1,030, and a batch of 200 takes 4 allocations against 602. The short reader accepts or says nothing, and the decoder judges everything else. A test tries every change of one byte against both.
- **Queues keep their pages encoded.** Each of some 200 shelves had two decoded pages of 3 KB.
- **A page is copied once between the plan and the disk**, not three times. The checkpoint takes the slice over, so a page of records is now copied before it changes again.
- **Txids wait for the end of the epoch**, and are hashed together. No planned output can be spent sooner.
- **Flights are found by counting** back from the newest page. The map took 0.4 µs.
- **Buffers are borrowed** for answers, signed bodies and ledger entries. A fact that a generic function took by pointer had escaped to the heap, at 0.1 µs.
- **Fewer flights are touched** (e610660), in a later series. Applying entries went from 1.04 to 0.81 µs, and the index of txids from 0.30 to 0.17. Admission, which it leaves alone, went from 1.20 to 1.09, so the gain is about 0.25.
- **History's buffer** (7a583a4) was freed after one small sync, and grown again by quarters. Its page faults were 1% of a real machine. The cure was not measured alone.

## Without AVX-512

On a quiet machine with the SHA instructions only, so with the library's signatures and no lanes. It is the first column's build against the last one's, in turn, with 500,000 coins.

| | before | after |
|---|---|---|
| confirmed a second, with 80,000 offered | 26,600; 27,729; 27,951 | 29,757; 29,486; 31,255 |
| seven signers' cores at 20,000 a second | 5.44, 5.07, 5.18 | 4.95, 5.10, 4.59 |
| the load's cores | 0.58, 0.53, 0.54 | 0.51, 0.52, 0.48 |

## The ledger and the load

At 20,000 a second on the busy machine, the ledger node takes 0.85 to 0.97 cores, and the load 0.6 to 0.7. So 50,000 should take 2.4 and 1.8, which was not run. Without IFMA the ledger takes 1.4 cores for 20,000, and four would be nearly full.

The ledger's signature hashes went from 1.35 to 0.58 µs in lanes. The client rebuilds a receipt's tree in lanes, with no map. Its largest part is now JSON, at 3.6 of 26 µs, and its one serial part, the stream of confirmations, takes 5.3. Neither limits anything, so both stay.

## What failed, or was not worth it

- **Reading all shelves into the cache before an epoch** (`experiments/variants/prefetch-shelves.patch`). Signers with and without it ran in the same group. The plan took 3.24 against 3.28 µs, and 3.50 against 3.66. I had expected 0.3, and it costs a light epoch more than that.
- **Hashing in turn where there are no lanes** gained a tenth or less: see the table above.
- **One full report and six digests** was not built. Checking the six copies now takes 0.2 µs. Three signers must send the full one so that two may be dead, which saves four sevenths at most, and it needs a new payload, a stored tally that holds a liar's bytes, and a retry for carriers that have lost the ledger. It is worth another look if deposits stop sharing txids, as on a real chain: reports would then be five times the bodies.
- **Reading a run of deposits a word at a time** took that check only from 0.22 to 0.19 µs.
- **A wrong guess:** that hashing was most of what could go. With it gone, nothing in the plan takes over 0.4 µs, and most of each part is waiting for memory.

## What is left

| µs a request | | a way to cut it |
|---|---|---|
| the plan's shelves | 1.6 | Keep the lists of unconfirmed outputs only while payments need them. |
| finding that an id is new | 0.7 | Keep bits of the hash in the table's slots. |
| checkpoints | 1.4 | Much is the 200 shelves' last pages, which each flush writes again. |
| RFC 6979's nonces, in ECDSA | 0.9 | The lanes, if they wiped their memory. |
| the stream of confirmations | 1.6, at one signer | Spread it, or leave out what the client knows. |
