# Damage in a replay was blamed on the program

**Found by** the simulation, in seeds 10 and 700000000010, just after [the new rule for faults](who-is-to-blame.md).

**Cause.** An epoch that meets a damaged page has no outcome, so it also differs from the stored one. The old error for that was known to follow from damage, and left the first error standing. The new one replaced it, and stopped a signer that a repair would have mended.

**Fix.** A mismatch counts only if the epoch met no error.

**Test.** Those two seeds.
