# Python couldn't use the successor of a group of several treasuries

Found by an independent tester of the clients. Withdrawals got `bad_signature`, reads `bad_credential`, and `Addresses` raised.

**Cause.** Python works the charter's fingerprint out by itself, and left out `predecessor.treasuries`. It passed over any key that it didn't know.

**Fix.** It hashes that key, and refuses a charter with an unknown one, by name. The test is `test_fingerprints_are_the_programs`. It costs nothing.
