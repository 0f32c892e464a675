# Around the signature

**The problem.** Five one-core signers should pay 1.1 times as much as release 0.7.0 at full load, with a goal of 1.5. This entry covers all but the plan and the store. Its changes take 7% from a request's cost. **The goal of 1.5 is out of reach** while libsecp256k1 makes every signature.

```sh
quorate bench --answers=false --treasuries 10000 --skew 10000 --coin-skew 1e6 --total-coins 3000000 --addresses 1000000 \
  --signer-cores 1 --rate 22000 --duration 15s --backup --layout one-site --dead nearest
```

All figures are from a busy Intel Xeon virtual machine with IFMA, with the data in memory. One signature took the library from 19 to 38 µs there, and nearly the same build paid from 12,400 to 19,400 a second. So rates can't show a gain of 2%. Each part's cost is therefore its `perf` samples over those of libsecp256k1, from 8 s of all five signers. Every run that finished passed its audit.

## Where the time goes

These are µs a request, scaled so that the release's library takes 20, as it does on an idle core. "Before" is the mean of 8c0cb01c and of 7dde61c9, which signs alike. "After" is the mean of two runs of 00d41464 with the larger table, which is taken as 4% quicker. It has none of the later changes to the plan.

| | before | after | limit |
|---|---|---|---|
| libsecp256k1 | 20.0 | 19.2 | 18.9 |
| nonces | 2.2 | 1.3 | 0.9 |
| markers | 3.8 | 2.2 | 2.2 |
| signature hashes | 0.8 | 0.8 | 0.5 |
| the plan | 9.8 | 9.4 | |
| saving accounts, the store and the backup | 4.1 | 3.8 | |
| the ledger's feed and the follower | 2.6 | 2.2 | |
| the cosigner, assembling and submitting | 1.7 | 1.4 | |
| links, decoding and Ed25519 | 1.7 | 1.6 | |
| the API | 1.1 | 0.9 | |
| the rest of the loop, health and the survey | 2.1 | 2.1 | |
| garbage and the scheduler | 1.6 | 1.3 | |
| all below the signature hashes | 24.7 | 22.7 | 8 |
| **all** | **51.5** | **46.2** | **30.5** |

The first limits are the best times of benchmarks, for 1.02 inputs. That of the markers is just their present cost, and the 8 is [the earlier estimate](ten-minutes-at-ten-thousand.md#where-the-time-goes). Rows that no change touched moved by up to a fifth, so only about 3.7 of the 5.3 µs are due to the changes below. The signers computed for 93 to 100% of the time, and about 4% was in the kernel. The run is in overload, so its waits show only the backlog.

## Each change by itself

Where it names no unit, a figure is a part's cost with the library as 100. A whole request was about 258, and the last column is computed from that.

| change | before | after | of a request |
|---|---|---|---|
| **The default derives nonces in lanes** | 10.6, 11.7 | 5.2, 5.5, 5.5, 5.3, 5.9, 6.0 | 2.1% |
| **libsecp256k1 gets its own default table**, of 86 KiB and not 22. The figure is its whole time over that of its inversions, in turn. | 4.86, 4.82, 4.83 | 4.52, 4.67, 4.56 | 1.2 to 2.7% |
| **Markers come from a table of 26 rows**, in variable time: µs a marker | 6.7, 6.6 | 6.2, 5.9 | 0.7% |
| the same without AVX-512 | 13.8, 13.0 | 9.9, 10.1 | |
| **Their SHA-512 is in lanes:** µs a marker | 5.7, 5.9 | 4.0, 4.2 | 1.9% |
| the same without AVX-512 | 8.0, 9.8 | 7.3, 8.2 | |
| **A marker is remembered until it is assembled**, in 65,536 slots and not 8,192: % of a signer to derive it again | 0.74 | 0.29, with the wider table | 0.4% |
| **The cosigner takes a shown template's id from the plan:** % of a signer | 0.58, 0.51 | none | 0.5% |

A marker's times are medians for batches of 64, with the caches flushed before each. The builds shared one core, which gives all the same noise. In a signer, all markers' work fell from 18.2 and 19.8 to 10.8 and 10.3.

The cosigner had hashed every template that the ledger showed while any other waited for its parent. In a backlog one always does.

## Against the release

These are three pairs in turn, of 8c0cb01c and fa384563. The latter also has the first changes to the plan and the store.

| | release | now | ratios |
|---|---|---|---|
| confirmed a second | 12,476; 13,665; 10,967 | 13,988; 11,350; 12,224 | 1.12, 0.83, 1.11 |
| a request's cost, with the release's library as 100 | 261; 248; 256 | 239; 221; 228 | 1.09, 1.12, 1.13 |

In the second pair the cores slowed: a signature took the newer build about a third longer (computed). The second row removes such drift, and takes the larger table as 4% quicker. Only a quiet machine can confirm the rate.

## What the changes cost

- **This project's SHA-256 now sees the key at all seven operators,** if they have AVX2. The careful mix of four in seven covers only the curve code, and no setting avoids the hash. The guards against faults are [those of vector signing](cheaper-nonces.md#vector-signing-each-nonce-twice-in-lanes): two derivations in different lanes, and one by the library in each batch, which here has at most 32. Against a side channel there are only [the tests of constant time](constant-time.md). Nobody outside has audited the kernel. In return, dcrd no longer leaves those nonces in freed memory. To undo it, have `byDefault` call `deriveByDcrd`.
- **An input's tweak is checked only by a sample**, one of each batch, as its signature hash is. A wrong one gives a transaction that the ledger refuses. Deposit addresses still use the standard library's SHA-512.
- **The larger table needs `make`.** go-ethereum's module compiles the library, and only `CGO_CFLAGS` reaches it.
- **Memory.** The markers' table takes 0.8 MB, and their cache 4 MB, for a whole process.

## What failed, and wrong guesses

| try | result |
|---|---|
| Other flags for the library, in 14 builds that took turns | Medians against 38.0 µs: `-O3` 37.7, its assembly 38.2, `-mbmi2` 37.9, x86-64-v3 36.7 and v4 34.7. The last two don't run everywhere, and their best times were at most 2% better. |
| The larger table, [rejected before](cheaper-nonces.md) | It had gained 3% then too, which passed for noise. The inversions don't use the table, so they are a ruler within the same profile. |
| The table of 26 rows, [rejected once](backlogs-and-old-groups.md) | That trial had IFMA, where it gains a tenth at most. With AVX2 an addition is dear, and it gains a quarter. Of 22 rows: another 2 to 6%, for a table over three times as large. |
| Saving each treasury's HMAC states, so that a marker hashes two blocks and not four (95c3ca70) | 5.1 and 5.4 µs a marker, where the lanes give 4.0 and 4.2, and 400 bytes a treasury. It was taken out again. |
| A serial number for each group in the shared cache of markers | Equal committees then differed, and the plan's tests of twins failed. The chain code is the key now. |
| More patience for a batch that the signer itself has yet to sign (`experiments/variants/patient-batches.patch`) | In deep overload batches time out though all five are well, and further collectors send them too. It took submissions from 1.30 for each input to 1.04, and shares down by a sixth. That was under 1% of a signer, in one run each, and it would delay the answer to a lying collector. |
| Unneeded signatures, and checks by collectors | There are none. Each of the five made the same number, one for each input, and a collector verifies only after the ledger objects. |

## What stands in the way

- **The library is two fifths of a request.** For 1.5 times the release's rate, all else would have to fall from 31.5 µs to 15. It is at 27.
- **The rest is flat.** Outside the plan, signing and the markers, no function of the loop takes over 0.4% by itself. Allocating is 3% in all, and with dcrd's gone no site has over 0.12%.
- **The inversions are a fifth of the library.** Sharing the scalar's would save about 4% of a request, but the ECDSA equation would then be our code, and verifying it costs about half of the gain (computed). [It stays rejected](cheaper-nonces.md).
- **The library's check of the markers** is now a quarter of their cost.
