# The history of rules omitted and misstated

**Found by** an independent tester of the books.

**A first change showed no differences.** A created treasury lifted a denied address and removed a requester, and no history named either. The command knew only treasury 0's first policy.

Version 1 of a history now brings the first policy. A signer finds it in the vote that created the treasury, so this holds for plan 5's histories too. A successor's further treasuries have no such vote. Plan 6 stores their inherited policy when it is first replaced. If plan 5 replaced it, only the handover file has it, and the history shows the whole new policy as before.

**A cancel of one id read as a cancel of all.** Signers blank another requester's ids, and no ids means every held request. The answer now says how many are withheld, and the command prints the digest that was voted for.

**Cost.** A history's first page takes a binary search of the group's.

**Tests.** `test/cli/first-policy.txtar`, `test/cli/others-cancel.txtar` and `TestATreasurysFirstPolicyIsKnownAfterItsChanges`.
