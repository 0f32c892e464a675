# A reload ignored a first certificate

An independent tester of the runbooks saw `reloaded`, while the port stayed plain.

**Cause.** A port chooses TLS once.

**Fix.** Such a reload is refused, and says why. Switching a live port would cut off the clients that know it as plain.

**Cost.** It takes a restart.

**Test.** `TestAReloadThatWouldTurnTLSOnIsRefused`.
