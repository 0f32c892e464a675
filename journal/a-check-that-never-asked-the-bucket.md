# A check that never asked the bucket

**Found by** a tester who followed the manual: `setup` and `config check` passed with a bucket that was out of reach, and with a key file for it that every user could read. Only `health` showed the first, once the signer ran.

**Cause.** Both commands only parsed the settings.

**Fix.** Both list an empty prefix of the bucket, and fail if they can't. That shows the endpoint, the bucket and the key, and not the right to write, which the signer tests at its start. `setup --rejoin` skips it, so that a bucket's outage doesn't keep a lost host from being replaced. A readable key draws only a warning, since containers mount secrets that way where there is no other user.

**Test.** `TestAConfigurationFailsItsCheckWhileItsBucketRefusesTheKey`.
