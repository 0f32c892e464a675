# Assignments were not checked against older groups' tags

**Found by** our own list of limits.

**How it showed.** By the code, `succession assign` took the operators' word for a tagged payment in any successor that 0.5.0 had founded, and for one of a group before that. A wrong word lets a paid id be paid again.

**Cause.** It asked only the groups that the present charter names. [An earlier entry](assign-on-the-operators-word.md) says that no others can be found, but every charter names its own predecessor.

**Fix.** It follows those names through the directory, and refuses unless some group's ledger has the payment.

**Cost.** Such a successor's directory must now list the earlier groups too.

**Test.** `TestForebearsAreFoundThoughEachCharterNamesOnlyOne`.
