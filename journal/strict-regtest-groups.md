# New regtest groups demand the charter's name

It was what remained of [the first regtest charter](first-regtest-charter.md): on copied keys, two groups both took a signature for their address alone.

**No signer can mend that by itself.** Each of the two sees just what a sole group sees. If a sole group takes the address, both do.

**Fix.** A charter of plan 6 takes only its own name, at the API and in blocks, as on every other network. It needs no `FIRST-` file. This option had been turned down because nobody seemed to gain. But the simulated ledger is a regtest too, and a trial now shows that a client is too old for production.

**Cost.** Clients of 0.2.0 or earlier, and a Python client with no charter, don't work with a group that this release founds. Existing groups serve them as before, and so keep the hole.

**Tests.** `TestACredentialHoldsInOnlyOneOfTwoRegtestGroups`. `TestACredentialHoldsInOnlyOneOfTwoOldRegtestGroups` is expected to fail.
