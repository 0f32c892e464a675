# A successor inherited a retired identity's role

**Found by** a reviewer of [the first fix](a-retired-identity-in-a-policy.md).

**How it showed.** A successor's policy listed an identity that the old group had retired, and the key counted there. That took a close under plan 7, a policy file from before the change, or a salvage from a folder that had missed it.

**Cause.** Only the plan took such keys out, as it wrote a bequest. Nothing looked at what the successor began with.

**Fix.** The last people who know of the retirement check the successor.

- `succession export` takes the key out whichever plan wrote the bequest. `succession sweep` compares the successor with that export, and reads its charter's policy too. So no funds go to one that lists the key.
- After a salvage, the signed checks bring the latest chain of eras. The first resume reads every inherited policy, and refuses while one lists such a key. So do a close and a creation before it. A vote for another policy is the way out.

| option | verdict |
|---|---|
| The charter names the retired identities, and the successor's plan voids them | On paper. It changes the charter in both clients and the handover's format. And an old handover or an old folder is just what lacks them. |

**Cost.** A successor that was founded from such a handover of 0.7.0, and has no funds yet, must be founded again. After a salvage of a group that had changed a seat, each voter reads one policy for each treasury.

**What stays.** If every checker of a salvage in doubt has missed the change, nothing shows it. A successor that 0.7.0 has funded or resumed keeps its policies. The manual says to read them.

**A second way, within one group.** A wake held a retired key's waiting requests only if the policy still listed that key. A key that was dropped first, outside a pause, had its requests paid. The wake no longer asks the policy.

**Tests.** `TestNoFundsGoToASuccessorThatListsARetiredIdentity`, `TestEachPolicyOfASalvagesSuccessorIsSearchedForRetiredIdentities`, `after-changes.txtar` and `TestARetiredKeysRequestIsHeldThoughThePolicyHadDroppedTheKey`.
