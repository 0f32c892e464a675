# A panic ended every group, and could lose its trace

**Found by** an independent tester of the plan. Beside a signer that printed its panic, another logged only "it was ended for a while", and exited.

**Cause.** Nothing recovered a panic. While it unwound, `Signer.run` closed `done`, so the host reaped a signer that had no error, and exited before Go printed anything. One group's panic also ended all the others on its host.

**Fix.** A life's loop, its workers and its opening, which replays epochs, run under `invariant.Contain`. The first panic ends that life. The replica is abandoned, so that closing stores nothing from its memory. The log gets the stack, and the group's error the panic. The goroutines of the links, the notary and the store are not covered: a panic there still ends the process, with its trace.

**Test.** `TestAPanicStopsOnlyItsSignerAndLeavesItsTrace`.
