# No client could load the key from keygen

**Found by** an independent tester of the documented steps, and again by one of the clients.

**Cause.** `keygen requester` encrypts with age. Python and openssl read only PEM, and Go's loader was internal. Every test used the plain key of `quorate dev`.

**Fix.** Go exports `LoadKey`. Python's `load_key` reads age, through `pyrage`. The curl recipe calls `quorate keygen reveal`, and keeps the key in a variable. A step that converts the file with `age --decrypt` needs no code, but would leave every requester's key on a disk in the clear.

**Left.** `pyrage` 1.4.0, its latest release, knows no post-quantum identities: its `tagpq` only encrypts. `pq-age` has a recipient type of its own, with ML-KEM-1024, and not age's. The error now names the cause. It used to say only that the identity must be sound X25519, and came even if the secret also held the X25519 identity that fitted.

**Tests.** `TestAnEncryptedKeyLoads`, `TestCurlRecipe`, and Python's `test_keys.py`.
