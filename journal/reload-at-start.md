# A reload just after a start left the signer dead

**Found by** an independent tester who read the code against its libraries, at 36f56d3.

**How it showed.** SIGHUP in the first 20 to 80 ms ended the process in 15 of 15 starts. systemd counts that as a clean exit, which `Restart=on-failure` doesn't restart.

**Cause.** No Go program can take a signal before its runtime has started.

**Fix.** The unit has `RestartForceExitStatus=SIGHUP`.

**Test.** `TestTheUnitOutlivesAnEarlyReload` reads the unit. The tester's case, which plays systemd's part, passes. No real systemd ran.

**Cost.** Such a start takes 5 s longer.
