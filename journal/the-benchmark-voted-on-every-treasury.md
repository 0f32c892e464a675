# The benchmark voted on every treasury

**Found** in [a run on separate machines](full-size-on-separate-machines.md#what-failed). A second `quorate bench --dir --addresses` on a group of 10,000 treasuries never began.

**Cause.** The benchmark divides the addresses in proportion to the coins. With other coins, thousands of treasuries came out with more than they watched, though the total was the same. Each then needed a vote of five, and a block has room for four approvals. An earlier change had made only the reads quick.

**Fix.** If the group watches enough addresses in all, the coins follow its division of them, and nobody votes.

These are the times until the load began, on a group whose 10,000 treasuries had all paid, with 100,000 addresses. Only the client was far away, at a round trip of 300 ms, and the cores were busy. Each is one run.

| the second run has | before | after |
|---|---|---|
| the same coins | not run | 40 s |
| `--coin-skew 1e6` | stopped after 90 s | 51 s |

**Cost.** Such a run's busiest treasuries may have fewer addresses than in a new group. Asking for more addresses than the group has still takes those votes, and the benchmark now says how many. With twice as many, the old program was stopped after 150 s.

**Test.** `TestAGroupWithEnoughAddressesNeedsNoVotes`.
