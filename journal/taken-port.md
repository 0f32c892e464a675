# An earlier release's `dev` failed now and then in the upgrade tests

**Found by** one failed set-up, whose output was lost.

**Cause.** In about 1,500 runs of the three releases' `dev`, nine at a time on a shared machine, two exited with 1. Both times a signer found its first port in use. A launcher checks and claims its ports, but the claim binds only other launchers, and the signer listens some time later. Other programs on that machine used ports in the same range. Which one took these was not seen: the 900 runs that would have named it all passed.

**Fix.** Released programs can't change, so the set-up founds the group again after that one error, up to five times. Any other failure ends the test with all that `dev` said. No fault test is repeated.
