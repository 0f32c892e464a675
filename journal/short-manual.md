# A manual of 24,000 words

**The problem.** The README and `docs/` had 43,700 words. Each fix had added its case to a page, so the protocol's argument and the runbook's steps were hard to find.

**Options.** Tighter sentences were ruled out, since many were already too dense to act on. Splitting pages shortens nothing. So each paragraph was asked who needs it.

| it was | it is now |
|---|---|
| A step, a limit, a format or an invariant | In the manual |
| Also in `--help`, the OpenAPI file, a metric's help, an error or another page | Deleted |
| An exact internal rule, a worked example or an older measurement | At the end of the journal entry that argues for it |

**Result.** 24,200 words. Of the 19,500 that went, about 8,000 moved to the journal. The protocol's page fell from 5,400 to 1,800, the treasury's from 4,400 to 1,100, and the operators' from 5,100 to 2,800.

**What went wrong.** The first pass cut too deep. It lost the result file's columns, the signer's phases and the figures from which the outside check computes the bound on fees. Those are back.

**What it costs.** A journal entry describes the code of its day, so the moved rules will age there. A test holds the metrics' names against the manual, but nothing does that for prose.

## A second cut, to 23,000

The last fixes had brought it to 24,800 words. Repeats gave only part of the cut, so most of it moved:

- Beside their code went the format of receipts, the map of packages, the models' properties and the benchmark's result files. Only someone who works on those parts needs them.
- To the journal went the exact rules for children, for a reader that is level, and for a restore.

The runbook was left whole. Known issues had said which have tests by their place in a list ("only the first two"), which every edit broke. Each line now has its own mark.
