# Another requester paid a copy of a paid file

It was a known issue. A copy, a hard link or a pipe has no results beside it, and ids belong to a requester, so the group paid every row again.

| option | verdict |
|---|---|
| A mark on the file, or a record in the user's home | On paper. Neither reaches another clerk's machine. |
| Search the statement | On paper. It shows only the amounts of others' payments, and only confirmed ones. |
| Test the ids against the ledger's tags | On paper. It needs the ledger, and misses waiting and shared payments. |
| Refuse in the plan | On paper. Two back ends may rightly use one id. |
| **Ask the signers** | Chosen. |

**Fix.** `POST repeats` looks each id up under the treasury's other names, past and present, and says which have the same address and amount and were not refused. `withdraw --file` counts those as repeats. Nothing is stored, and a call makes at most 1,000 look-ups.

**Cost.** One more read for each 1,000 new rows, times the number of other requesters. A requester who knows the address and amount of another's payment in its own treasury can test guesses at the id. It learns no name or status.

**The first version** read one page after another, and showed no progress meanwhile. An independent tester timed a sound file out with 200 past requesters, and overfilled a body with 1,000 long ids. A call now has 500 rows, eight run at once, and each counts as progress (`TestRepeatsOfTheLongestIDsAreFoundAmongManyRequesters`).

**What remains.** Two runs of different copies that both check before either sends. A copy that is paid from another treasury, which no key of this one may read. A copy whose ids were changed too. Signers of 0.5.0 can't answer, and the command then goes on as it did.

**Tests.** `test/cli/another-requester.txtar` and `TestRepeatsShowOnlyAWholeMatchInTheCallersTreasury`.
