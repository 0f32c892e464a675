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
