# The operator's credential for all broke two reads

**Found by** independent testers of the fix in credential-for-one-treasury.md. `health` said `no-answer` of signers of 0.2.0. And a program that followed 0.5.0's API listed one treasury where it had listed all, with no sign.

**Cause.** Signers from before many treasuries know no `/all`. The list was narrowed where other reads were refused. The clients of 0.5.0 list at `ADDRESS.all`, and were not affected.

**Fix.** An operator's client repeats a call with its first treasury's credential if the other is refused. The narrowed list is `forbidden`.

**Cost.** Two calls for each read of an old signer.

**Tests.** `TestAnOperatorReadsASignerThatKnowsNoCredentialForAll` and `TestAnOperatorsCredentialForOneTreasuryReadsNoOther`.
