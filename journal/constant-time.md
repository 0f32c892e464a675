# Evidence for constant time

**Problem.** Vector signing verifies all that it signs, so what remains is a side channel that every operator who uses it would share. The only evidence was a timing test on a busy machine. valgrind, which libsecp256k1 uses for this, can't run AVX-512.

## 1. The kernels' instructions

`gentest.CheckConstantTime` reads the committed assembly in every `make test`. Secrets enter a kernel only from memory. So it is enough that nothing but arguments and constants reaches a general register or the flags, and that no mask or vector decides which memory is touched. Only listed instructions may appear, so a new one fails until someone has thought about it. It is itself tested on ten leaking instructions.

## 2. Stepping through the compiled code

That test says nothing of the Go around the kernels, where the compiler may turn a mask into a branch. `TestStepsDoNotDependOnSecrets` runs its own program as a child, one instruction at a time. It records each instruction's place, and the registers from which that forms addresses. Secrets of all zeros, of all ones and at random must give the same record.

| instructions in a turn, for nine signatures | AVX-512 | AVX2 | differences |
|---|---|---|---|
| `Comb.Multiply` | 185,740 | 807,113 | none |
| deriving the nonces, and comparing their copies | 90,677 | 264,277 | none |

It finds a planted branch and a planted look-up. It leaves out libsecp256k1's scalar arithmetic, which has that library's own test, and dcrd's nonces, whose allocations move from turn to turn.

Three things got in the way:

- Go's monitor thread asks a slow goroutine to yield, which changes its path. So the child stops all its threads, and only the first is stepped.
- A step takes 40 to 120 µs on this virtual machine, where I had expected 5. So the test takes minutes, and runs only with `-steps`.
- The child once died of SIGHUP, which a stopped process gets when its group loses its shell. It now has its own group.

## 3. Timing

Welch's t, the worst over several cuts of 200,000 timings of each subject. Over 4.5 would show a leak.

| | AVX-512 | AVX2 |
|---|---|---|
| the comb, with no blinding | 1.2 | 1.5 |
| nonces in lanes | 1.6 | 1.2 |
| nonces by dcrd | 0.9 | 0.8 |
| from the nonces and the key to s | 1.0 | 1.2 |
| a planted branch on 64 bits | 293 | 34 |

**This is one busy AMD machine.** Quiet Intel and AMD machines would show smaller leaks, and none was at hand.

## 4. A new blind for every batch

Up to 511 nonces used to share a blind, and it stayed in memory between batches. Now each batch draws one and wipes it. That costs one multiplication by the library, or 0.12 µs a signature in 128s. In small batches it weighs more, so the least batch for the lanes rose from 4 to 8.

## What none of this covers

Leaks through power, frequency or speculation, and a processor whose multiplier takes a time that depends on its operands. It is no audit, so vector signing stays off by default.

## Before a release

Run the slower tests on quiet Intel and AMD machines, with and without `GODEBUG=cpu.avx512f=off`:

```sh
go test ./internal/crypto/ecdsa -v -timeout 1h -run 'Steps|Timing' -steps -timings 2000000
go test ./internal/crypto/ecdsa -run AreTheLibrarys -signatures 2500000   # against libsecp256k1
go test ./internal/crypto/lanes -rounds 10000                             # extreme limbs
```
