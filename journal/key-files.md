# Key files that age opens, and a lock with no secret

**Found by** an independent tester of the libraries.

| showed as | cause | fix |
|---|---|---|
| "Wrong passphrase" with a newer identity in front of the right one | Only a file's first identity was tried | All are |
| A key from `age --armor` was refused | It passed for plain PEM | It is read through age's armor |
| `keygen` locked a key with a public recipient | Any other text counted as a passphrase | Recipients and plugins' identities lock nothing. Keys that were locked so still open. |

**Tests.** `TestWhatAgeOpensIsOpened`, `TestAPublicKeyLocksNothing`.
