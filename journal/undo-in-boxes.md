# Undo that belongs to the state

**Problem.** A forecast runs an epoch on trial. That took 44 hand-written notes of how to undo a change, and each new field needed more. One that was forgotten would make a signer derive something else than its peers.

| option | verdict |
|---|---|
| Drop forecasts | They [save about 5 ms of 30](fewer-rounds.md). |
| Discard the state after a trial, and load it from its pages | It reloads every template in flight, and the epoch must run twice. |
| Copy the whole state | The cost grows with the number of treasuries. |
| **Boxes that copy themselves when a trial first reaches them** | Reflection finds a type's slices and maps once. A pointer that can't be undone stops the program when the box is made. |

A trial that deposits in ten accounts took 72 µs among ten, and 59 µs among 10,000 (single runs). Epochs with approvals or undecided requests used to abandon their trials, and no longer do.

## What can still go wrong

`Peek` and the tag `shared` skip the copy, for what is large. The compiler can't check them. The id index undoes itself, and three changes to shared slices call `Writable`. A twin that tries, reads, flushes and reopens at random must stay equal to a plain treasury. I planted five wrong uses. The test caught four, and the fifth once its history listed new names.

## Cost

Separate runs of `BenchmarkRequest` varied by half, and I first took the builds for equal. Running them at once on one core gives them the same noise. That showed 10% more for each request without any trial. The boxes were not the cause: an iterator had grown too large to be inlined, and allocated. Earlier, copying each shelf's list of unconfirmed coins helped make copying a tenth of the time with trials, so that list is shared.

CPU for a request, in µs, in five such rounds of a million requests:

| build | plain | with `-foresee` |
|---|---|---|
| Release 0.4.0 | 8.4, 10.2, 9.4, 8.6, 7.8 | |
| With the bound on fees, before the split | 8.7, 10.6, 9.5, 8.9, 8.0 | 11.0, 13.7, 12.1, 11.3, 10.1 |
| With the split, the lines and the boxes | 8.8, 10.7, 9.8, 8.8, 8.3 | 10.2, 13.1, 11.6, 10.5, 9.8 |
