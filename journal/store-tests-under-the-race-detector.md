# Why the store's tests got slower under the race detector

They took 176 s at release 0.5.0, and later over 400 s. Both versions were run side by side, on four cores of a busy virtual machine.

| tests | CPU seconds at 0.5.0 | later |
|---|---|---|
| `TestAConversionIsAllOrNothing` | 74 | 127 |
| Three that upgrade folders of formats 1 and 2 | 86 | 117 |
| `TestAReadThatFailsOnceWithEIOLosesNothing` | 124 | 91 |

**One cause.** A disk is now [replaced file by file](a-death-between-two-renames.md). The conversion's test crashes at every write, and has 686 of those in place of 500. It runs them in turn, and is the package's longest test.

**The rest is probably load.** That test took 105 s with few others running, and 302 s within the package, which took 528 s. The last row shows how noisy the figures are. With the two whole packages side by side, neither ended within 440 s.

Nothing was changed: the extra writes are the ones that the test is for.
