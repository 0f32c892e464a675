# The Python client couldn't read a charter that screens

**Found by** a tester, at the successor of a salvaged group, whose charter must have `screen_deposits`.

**How it showed.** `Client.from_directory` raised "this client doesn't know the charter's policy.screen_deposits".

**Cause.** Python has its own copy of the fingerprint, and its test listed the settings by hand.

**Fix.** It hashes the setting. Its test now reads [charters with every field](largest-answers.md).

**Test.** `test_charters_have_the_programs_fingerprints`.
