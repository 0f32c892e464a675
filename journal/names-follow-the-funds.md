# A fleet's names follow the funds, and get no used number

**Problem.** A packed name could lead to the wrong treasury in two ways. `place` moved names to any listed successor, so one that was given up kept them until somebody marked it `abandoned` (`TestPackedNamesDoNotLeadToASuccessorThatNeverRan`). And `place` counted numbers from its own files, so a treasury that was created outside the list was given to the next new name, along with its deposits.

**Cause.** Both defaults guessed. [The earlier entry](names-of-an-abandoned-successor.md) chose the first guess because whoever forgets a mark would leave the names with the closed group.

**Choice.** Names follow only a successor that is marked `funded`. The two mistakes are not alike. A name that stays with the closed group gets `closed` for withdrawals, and its deposits are swept to the successor. A name that leads to a given-up group collects deposits at keys that nobody keeps. `place` also prints a note until the cell is filled.

The column has three states, since lists from 0.6.0 have names on successors and no mark. To read blank as `no` would send those names back to a closed group in silence, so there `place` refuses. A group with any listed successor gets no new names: it can't create their treasuries.

For the numbers, `place` asks each open group that it placed earlier for its count.

| option | verdict |
|---|---|
| Pass over a group that doesn't answer | One that is down looks like one that was never founded. So that takes `--unfounded`. |
| Ask the ledger which treasuries it watches | A restored node may lack some. The group is the only authority. |
| Ask with the requester's key | I tried that first. The group's own rules take an operator's key, and a requester's list leaves out the treasuries that it can't read. |

**Cost.** Adding packed rows now needs the groups running and an operator's key. A group that is placed for the first time can't be asked, so its `pack_from` is still the operators' word.

**Tests.** `heirs_test.go`, and `test/cli/packed.txtar`, where the benchmark creates treasuries behind the list's back.
