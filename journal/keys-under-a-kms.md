# Keys under a KMS

**Problem.** Security reviews ask that no secret for a key file lies on the signer's disk. A passphrase could come through a pipe, but only once, so a reload couldn't open a new key. An age plugin's identity was refused.

| option | verdict |
|---|---|
| Link each cloud's SDK | Three large dependencies beside the keys, none of which could be tested here. |
| A command that prints the whole key file | The file would no longer open with `age`, and writing a key would need a second command. |
| **A command that prints the file's secret** | Every KMS has a client that can. Files, `keygen` and the Python client stay as they are. |
| **age plugins**, through age's own package | Tokens and TPMs with no code of ours. |

## A key that can be locked, but not opened

With a passphrase, whoever locks a file can open it. That is not so here. A KMS may grant only encryption, and a command may print a fresh token each time. `keygen` would then hand out a card for a key that is already lost. So the lock fetches its secret a second time, and opens the sealed bytes, before anything is written (`TestABadCommandLocksNothing`, `TestAPluginGuardsAKey`).

## Rewrapping

The first draft took the new secret from the usual sources. With `$QUORATE_PASSPHRASE` set and no flag, it would have locked each file with its old secret, and reported success. A new lock now passes over the environment.

All files are locked anew in memory before the first is replaced. A file that only the new secret opens counts as done, so a run that was cut short is finished by the same command.

Early releases took a plugin's identity for a passphrase. The file's header now decides between scrypt and identities, so those files still open.

**Not tried:** a real KMS or token. The tests' plugin speaks the real protocol.
