# Addresses come from a library by default

## The problem

The project's own curve code is off by default for signing, since nobody has audited it. But it still derived deposit addresses in bulk, on every machine with AVX2. I had reasoned that it sees no secret there, and that each result is checked to lie on the curve.

That misses the other danger. A wrong table entry gives a point that is on the curve too. A signer on Bitcoin would then watch the wrong script and miss a deposit, and the list of deposits would name an address that nobody can spend from.

## Options

`go test ./internal/base/bitcoin -bench Derive`, one run each on a busy machine, in µs an address:

| | alone | in fours | in 256s |
|---|---|---|---|
| our lanes | 31 | 8.7 | 3.0 |
| gnark-crypto's additions, over a table of multiples | 33 | 23.6 | 15.8 |

| option | why not |
|---|---|
| Keep the lanes, and have the library check a weighted sum of each batch. | It is one more piece of unaudited algebra, which would guard the first. Not built. |
| A wider table for the library. | Ten bits save 6 of 32 additions, and every command would build a table three times as large. Not built. |
| **The library by default, and the lanes with `vector_signing`.** | Chosen. |

The simulated ledger and the benchmark keep the lanes, as they guard no money. So a default run also checks one way against the other. The signing alarm turns the lanes off for addresses too.

## The cost

Each input at a deposit address costs a default signer about 13 µs more on the busy machine. At 2,000 a second that computes to about 2% of a core. At full load it is a real loss, which the figures for many treasuries include.

## Inputs take the lanes after all

Among 10,000 treasuries, deriving the markers of inputs took an eighth of a signer at full load. The danger above doesn't apply to them: an input's script is never an address that somebody pays, and a wrong one only gives a transaction that the ledger refuses. But all seven signers would make the same mistake, and that payment would then be stuck.

| option | verdict |
|---|---|
| The lanes, with a sample by the library and a second try after a refusal | Not built. A signer keeps its own signature, so the second try would need new paths through the signing. |
| A cache of every address | Not built. Most addresses are spent from once. |
| Affine additions on the library's field, with a shared inversion | Not built. About 7 µs (computed), and the formulas would be ours anyway. |
| **The lanes, and the library checks a signed sum of each batch** | Chosen. It takes one addition a marker and one derivation a batch. It catches any one wrong marker, and the same error in all. A batch that fails is derived by the library. |

It replaces the check that each point is on the curve, also for vector signing's addresses. `BenchmarkDerive`, one run, in µs a marker:

| | alone | in fours | in 16s | in 256s |
|---|---|---|---|---|
| the library | 28 | 16.1 | 13.7 | 12.8 |
| the lanes, checked | as above | 10.4 | 5.3 | 3.9 |

In a profile at full load, markers then took 4% of a signer.
