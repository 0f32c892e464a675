# A fleet closed a wallet that one of its own groups swept to

**Found by** an independent tester. One group of a fleet was retired to another's home. `fleet wallet close` closed that wallet, and a later deposit of 7,000,000 satoshis was swept there and not credited. Both audits passed.

**Cause.** A closing read only its own group's sweeps and its predecessors'. The manual said that nothing could check another group's, which is untrue where the same operators run both.

**Fix.** Each voter also reads every other group of its directory in which it has a seat, under the same identity or by its fleet's plan. A command that votes in many groups reads each once.

**Cost.** One group that doesn't answer holds up every closing in its fleet. A closing is never urgent, and passing over that group would take silence for a yes.

**What a second tester found.** With `--directory`, the fleet's plan was looked for in the wrong folder, which is mended. From a copy that has no plan, nothing shows where the voter's other keys are. That is [still open](../docs/known-issues.md#money-that-can-go-uncredited).

**Test.** `close-beside-a-sweep.txtar`.
