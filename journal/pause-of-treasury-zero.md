# Treasury 0's pause, taken for the group's

**Found by** an independent tester of the plan.

**How it showed.** A group of one was paused, and a treasury that was created meanwhile paid at once. In a group of several, a plain `resume` that was run twice also lifted treasury 0's own pause.

**Cause.** The commands use treasury 0's book for the group while there is no other treasury. Nothing carried its pause over, and `resume` fell back on that book whenever the group wasn't paused.

**Fix.** Under plan 6, the first creation during such a pause pauses the group. With several treasuries, a plain `resume` means only the group, and names the treasuries that stay paused.

Treasury 0 keeps its own pause too. Moving it would have let the group's resume pass by the checks that a successor's first resume makes. Refusing the creation would have made operators resume in order to create.

**Cost.** Two resumes after such a creation. A script that resumed treasury 0 of several must name it.

**Tests.** `TestATreasuryThatIsCreatedInTheOnlyOnesPauseIsPaused` and `test/cli/treasuries.txtar`.
