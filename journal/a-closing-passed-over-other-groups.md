# A closing passed over the groups for which it found no key

**Found by** an independent tester, before the code was released. An operator with another identity in each group ran `wallet close` from a copy of its fleet's directory. The vote counted, though another group swept to that wallet.

**Cause.** [The check of neighbours](a-neighbour-swept-into-a-closed-wallet.md) took a key that it couldn't find for a seat that the voter didn't have. Two earlier fixes each looked for the fleet's plan in one more place, and left that guess as it was.

**Fix.** Every other group of the directory is read, or the vote is refused until the voter names it with `--no-seat` or `--ended`. A group that can be read is read even if `--no-seat` names it. The plan is looked for only in `--dir`, since missing it now costs an error and no money.

**Cost.** An operator with no seat in some of its fleet's groups must name them, and the error gives the list. The plan could show that it has no seat there, but not that any other voter has one.

**Tests.** `close-beside-a-sweep.txtar`, in which one operator now has two identities, so that the search for its other key runs. `retire-to-another-group.txtar` has the voters who approve by digest.
