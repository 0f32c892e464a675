# The lanes with only AVX2

**Problem.** Vector signing did nothing without AVX-512 IFMA, which Zen 2, Zen 3 and older Intel servers lack. There every short hash also went through `crypto/sha256` alone.

All figures are from a busy Zen 5 virtual machine with `GODEBUG=cpu.avx512f=off`. **Nothing was run on a processor that really lacks AVX-512.**

## The same numbers, other kernels

AVX2 multiplies 32 bits by 32. The usual design is a second field with ten limbs of 26 bits, with its own bounds, formulas and tests. We kept the five limbs of 52 bits in memory instead. A product cuts each in two, adds up 19 columns, and joins them again. Cutting and joining take about a seventh of its instructions (counted roughly).

In return the six kernels have the very contracts of the IFMA ones. The addition, the comb, the table and every test of bounds are shared, and the tests passed at the first run.

| option | why not |
|---|---|
| products by floating-point FMA | It needs fewer instructions, but we would have to trust floating point to take constant time. |
| adding a nonce's terms in affine pairs | 6 products for 10, but each level needs an inversion of 270. One level saves about 15% of the products, or 1.5% of a signer (computed), for a second formula. |

| µs a signature, in 128s, at the first percentile | hash | nonce | k·G | s | check | all |
|---|---|---|---|---|---|---|
| AVX-512 IFMA | 0.29 | 0.68 | 1.09 | 0.27 | 0.90 | 3.2 |
| AVX2 | 0.50 | 1.38 | 3.87 | 0.25 | 0.83 | 6.8 |
| the default | | | | | | 20.4 |

**A wrong guess.** I expected 2.5 µs for k·G, at 6 ns a product. A product takes about 9.

**The ledger gains nothing.** A 5-of-7 input took 46 to 70 µs in these lanes, and 41 to 54 by the portable verifier, which adds affine points. So it uses the lanes only with IFMA.

## Two hashes at a time

One message leaves the SHA unit waiting, since each round needs the last, and `crypto/sha256` adds a call's overhead to each short one. `sumPair` interleaves two messages of as many blocks. Eight lanes of AVX2 take about 40 ns a block, against 31 for this.

| ns a hash, of so many bytes | 32 | 65 | 137 | 400 | 4,096 |
|---|---|---|---|---|---|
| `crypto/sha256` | 95 | 172 | 220 | 396 | 3,353 |
| pairs | 48 | 83 | 115 | 239 | 2,003 |

A signature hash fell from 1.01 to 0.50 µs. Transaction ids, receipts and checkpoints use the same code, with the default settings too.
