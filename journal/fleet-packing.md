# Packing a fleet's treasuries onto groups

**Problem.** `fleet place` gave each row of its list a group, so a million treasuries meant seven million keys.

| question | options | chosen |
|---|---|---|
| Which rows are packed? | Every row without a charter; or only if some group has a `pack_from` | The second. A forgotten charter must stay an error, and a list of 0.4.0 must keep its meaning. Only a test list of over 1,000 rows changes. |
| Where do the names go? | In `directory.toml`; or in a file beside it | Beside it. Every signer and ledger node parses the directory, and a million rows take 32 MB. Only a look-up of such a name reads them. |
| Who gives out numbers? | The groups, when asked; or the list | The list, since placing works offline. The price is that a treasury which was created outside the list must be skipped by hand. |
| What does an idle treasury weigh? | Nothing; or a fifth of a withdrawal a second | The second. With nothing, all idle ones go to one group. |

**Measured**, once each, on six shared cores. The list had a million rows with 2.5 million withdrawals a second in all, and there were 1,000 hosts.

| step | result |
|---|---|
| First placement, with 875 keys | 19 s; 125 groups, with loads of 20,110 to 20,111 |
| Placing the same list again | 11 s |
| `quorate address` for the last name | 0.28 s, against 0.13 by its number |
| `fleet up` of a million on four groups and four ledger nodes | Ready after 335 s; 111 MB of disk at one signer, and at most 514 MiB of memory in any process |

**What failed.** The benchmark on that fleet timed out while it funded the treasuries, and a withdrawal after it found no quorum. The 32 processes shared six cores, and the machine's load average was 98. So that run shows nothing about payments at this size, either way.
