# Limits that went missing by omission

`charter create --network mainnet` without `--policy` made a treasury that one stolen key could empty. A proposal that left out a key lifted that limit, and said so only in a line of its differences.

| option | verdict |
|---|---|
| Default limits | No amount suits every treasury, and a refusal is final for its id |
| A flag such as `--no-limits` | Says nothing of a file that sets one limit and forgets the other |
| A mark in the charter | Changes fingerprints, and what signers must agree on |
| A proposal keeps what it leaves out | The file would no longer be the policy, and the same file would mean different things over time |
| **The file names the key, with 0 for none** | Chosen. It is checked where the file is read, so charters and approvals keep their bytes. |

The rule for proposals holds on every network, so that a trial behaves as production will. The outside checker lifted its volume limit by omission, and now writes the 0.
