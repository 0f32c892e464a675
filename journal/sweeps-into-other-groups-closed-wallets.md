# Sweeps went unchecked into another group's closed wallet

**Found by** two testers, on real processes.

**How it showed.** `succession sweep` passed in silence if it had no directory of the successor, or no answer in 3 s. `treasury retire --to` looked only at the voter's own group. Both sent all funds to a wallet that credits nothing.

**Cause.** No answer was taken for a yes.

**Fix.** Every sweep and move needs a quorum of the successor to answer the roll call. A retirement to a P2WSH address asks every other group in the directory, and searches the wallets that each has closed.

| option | verdict |
|---|---|
| Don't ask before a salvage's first move, since no successor resumes before it | `--keys-destroyed` lets one, and keys can turn up again. |
| Take the simulated ledger's count of wallets | It may have been down or restored, and Bitcoin has none. |
| Ask only a group in whose known wallets the address lies | A stale file lacks a wallet that has since begun and closed. |

**Cost.** A successor must run before it gets funds, and a retirement needs the directory's groups to answer, or `--ended`. The search is bounded, since a voter can't read another group's counts: the manual gives the bounds.

**Tests.** `destination_test.go`, `test/cli/retire-to-another-group.txtar` and `test/cli/succession.txtar`.
