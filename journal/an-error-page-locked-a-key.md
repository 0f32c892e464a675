# The text of a KMS's error locked the only key

**Found by** a tester, who gave `key rewrap` a command with `curl -s` while the KMS refused the call. The command printed the error and exited with 0. Afterwards only that public text opened `signer.key`. `keygen` did the same.

**Cause.** The lock demanded only that a command print the same twice, which an error does.

**Fix.** What a command prints locks a key only if it is an age identity, which has a checksum. A passphrase file that is a pipe counts as a command. One exception keeps `members rekey` working for operators whose command prints a passphrase: a text that has just opened an existing key may lock a further one. `key rewrap` has no such exception for its new secret. Opening is unchanged.

We rejected guessing which texts look like errors, since no list of them ends. A passphrase in the environment or in an ordinary file can still come from a failed call, and nothing shows that.

**Also.** A killed `key rewrap` left a hidden draft of the key, which later runs neither locked anew nor deleted. Each run now deletes the drafts of its files.

**Tests.** `TestABadCommandLocksNothing`, `TestAnErrorInAPipeLocksNothing`, `TestACommandsPassphraseOpensItsKeyAndThenLocksAnother` and `TestRewrapDeletesTheDraftOfAKilledRun`.
