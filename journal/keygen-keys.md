# No client could load the key from keygen

**Found by** an independent tester of the documented steps, and again by one of the clients.

**Cause.** `keygen requester` encrypts with age. Python and openssl read only PEM, and Go's loader was internal. Every test used the plain key of `quorate dev`.

**Fix.** Go exports `LoadKey`. Python's `load_key` reads age, through `pyrage`. The curl recipe calls `quorate keygen reveal`, and keeps the key in a variable. A step that converts the file with `age --decrypt` needs no code, but would leave every requester's key on a disk in the clear.

**Left.** `pyrage` knows no post-quantum identities. Python says so for a key that is locked with one.

**Tests.** `TestAnEncryptedKeyLoads`, `TestCurlRecipe`, and Python's `test_a_key_from_keygen_opens_with_its_secret_alone`.
