# A fleet closed a wallet that one of its own groups swept to

**Found by** an independent tester. One group of a fleet was retired to another's home. `fleet wallet close` closed that wallet, and a later deposit of 7,000,000 satoshis was swept there and not credited. Both audits passed.

**Cause.** A closing read only its own group's sweeps and its predecessors'. The manual said that nothing could check another group's, which is untrue where the same operators run both.

**Fix.** Each voter also reads every other group of its directory in which it has a seat, under the same identity or by its fleet's plan. A command that votes in many groups reads each once.

**Cost.** One group that doesn't answer holds up every closing in its fleet. A closing is never urgent, and passing over that group would take silence for a yes.

**What a second tester found.** The command passed over any group for which it found no key. That [is now refused](a-closing-passed-over-other-groups.md).

**Test.** `close-beside-a-sweep.txtar`.
