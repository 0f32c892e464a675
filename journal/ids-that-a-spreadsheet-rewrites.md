# Ids that a spreadsheet rewrites

**Problem.** A file paid `007`. A spreadsheet saved it as `7`. The command found that only in the file's results, or by a search of recent requests and likely spellings. No bounded search finds every original.

**Choice.** A file pays no new id that a spreadsheet would rewrite. The search stays, for ids that were paid in other ways.

| test for such an id | result |
|---|---|
| The ids that exports mark with an apostrophe | It takes in every number of 12 digits or more, and `#1001`. |
| `sheet.MayBeValue` | It lists what is known to be safe, so it takes in `T1001`, `out-7`, `VEN-1001` and `#1001`. By calculation it also takes about 7 UUIDs in a million: those whose only letter is `e`. |
| That, and the shape of a number, date, time or formula (`sheet.Rewrites`) | Chosen. |

The narrow test is enough because a second payment needs both spellings to be accepted. Nearly all that a spreadsheet writes is refused. The exception is a plain whole number, so the test must be wide only for what turns into one. For that reason `-NxYz`, which becomes `#NAME?`, passes. My first version refused it, and an old test of such ids failed.

**An id that may have been sent must pass.** The error says to add a prefix, and doing that to a row on its way would pay it again. So known ids, ambiguous ids and those in the list of the sender's interrupted run are accepted as they are.

**The two marks differ.** `'007` stays accepted: results are written so, and must be payable. `="007"` is refused for a new id, since a spreadsheet saves it as a bare `007`. No spreadsheet was run for this; the behaviour is that which the earlier tests of likeness record.
