# A reload waited for a dead KMS

**Found by** a tester, with an age plugin that stopped answering. A reload with no new key had not ended after 130 s, and the signer then ignored SIGTERM.

**Cause.** Once a signer had a wallet key's file, each reload opened all its key files again. A passphrase was remembered, but a plugin is asked for every file. It had no time limit, and ran in the goroutine that also handles the stop.

**Fix.** A lock remembers the files that it has opened, by their hash. A plugin has two minutes, as a command has. The host stops waiting for either when it is told to stop, also at its start.

**Cost.** age can't end a plugin, so one that timed out runs until it answers or the signer exits.

**Tests.** `test/cli/reload-under-plugin.txtar` and `TestASilentPluginIsGivenUp`.
