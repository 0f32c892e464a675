# Python couldn't open a key with a post-quantum lock

**Found by** an independent review of the documented limits.

**Cause.** pyrage has no such identities.

**Fix.** `hybrid.py` unwraps the file's key with the HPKE of `cryptography`, checks the header, and opens the one chunk. Running `quorate keygen reveal` instead would have needed the program on the back end's host.

**Cost.** Such a key needs a recent `cryptography`. It was tried with 51.

**Tests.** `test_a_key_opens_with_a_post_quantum_identity` and `test_damage_to_a_post_quantum_file_or_identity_is_noticed`.
