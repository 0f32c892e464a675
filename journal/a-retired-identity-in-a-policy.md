# A retired identity still approved payments

**Found by** a tester, on real processes.

**How it showed.** A policy listed two operators' identities as its approvers. One operator was replaced. His old key then read the pending requests, and approved 20,000,000 satoshis, which were paid.

**Cause.** A policy's lists go by the key alone, and a change of seats edits no policy.

**Fix.** Under plan 8 the plan passes over every batch that a retired identity signs, and no longer counts its earlier approvals or rejections of a pending request. The API turns that key away under any plan. Refusing policies that list an identity would have left the existing ones open, and refusing the replacement would need a visit to every treasury.

**What that missed.** A second tester showed two more ways. The retired key's own pending and waiting requests were still paid, and a successor, which knows no retired identities, inherited the entry. Those requests are now held, as a removed key's are. A handover, a salvage and `rules show --toml` put a key that nobody holds in the entry's place. Leaving the entry out was no option, since a policy with no approver lets every operator approve.

**Cost.** A policy that needed that approver lets requests expire until it is changed.

**Tests.** `TestARetiredRequestersRequestsAreHeldAndNoSuccessorListsItsKey`, `TestARetiredIdentityHasNoRoleInAPolicy`, `TestARetiredIdentityIsTurnedAwayThoughThePolicyListsIt`.
