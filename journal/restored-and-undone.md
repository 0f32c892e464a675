# Six good signers gave way to one restored signer

**Found by** an independent tester of the operators' tools. All seven were restored from backups, halted, and were restarted a few times. Six then got their newer disks back, as the runbook says. All six set those aside and copied the seventh, and a confirmed id was gone.

**Cause.** A restored group runs rounds before it finds out, so there is a second history with every member's signature. Three things trusted it:

- The halt was only in memory, and a halted signer served blocks, history and state.
- `Chain.Contradicted` took old attestations in those blocks for four peers' present word.
- `copyState` took any later checkpoint with a certificate, and kept nothing.

**Fix.** One for each, since a group whose ledger stays down never halts, and the first then does nothing.

- A halt on an unknown spend is stored, once a quorum has derived the state that lacks the spend. A signer that has merely diverged can't store one.
- Dissent counts only from a peer's present run, and only once that run has vetted the ledger. So five restored signers can't talk two newer ones out of their disks either.
- A whole copy is refused if it has fewer requests, templates or confirmations than the signer's last agreed state.

**Ways out.** A halt on a ledger with another history is not stored: the signers' own history is sound, and each start finds the difference again. A stored halt goes with its folder. A faulty ledger connection could cause a false one at every signer, so the file `LIFT_HALT` drops it.

| wrong guess | why |
|---|---|
| Fall silent at the halt | On paper. The first three to halt would keep the other four from finishing the read by which they find out. So a halted signer keeps the company of the runs that it knew. |
| Leave a late starter `recovering` | The simulation showed a signer that starts after the halt waiting for ever. It now says `halted`, and names its peers. |
| Copy only what three peers offer | That is the planted error `current-holders`: a bare quorum stalls. |

**What is left.** The comparison is of counts. A restored group that had forgotten no payment passes the ledger's check, and can admit more requests than it lost.

And a restored signer that never reached the ledger still serves its blocks. The tester's script no longer outgrows the newer disks, since halted signers run no rounds after a restart, so the fault was staged again with the ledger down. In two real runs of four, the six mixed both histories in their next epochs and stalled. They kept the confirmed id. Five of 2,600 further seeds fail likewise, by a stall or by a newer signer that rebuilds from the others.

One attempt failed: drop the blocks of a peer that passes on old ones with other heads, by more authors than may lie (`experiments/open/another-history.patch`). Those five seeds passed and seven others failed, three of them before any restore. They were not traced. [A later one](another-history.md) worked.

**Tests.** The simulation's seeds from 900,000,000,000 on restore a group and put the newer disks back; 400 pass. They find `old-halt-forgotten`, `old-abandoned-dissent` and `old-copy-any-history` in `experiments/planted`, each within 40 seeds. `TestAHaltOnAnUnknownSpendLastsUntilTheOperatorsLiftIt` has real folders.

**Cost.** One sync at a halt, and one page read for a copy. A signer that halts alone leaves the order as its peers restart. A diverged signer doesn't rebuild while fewer than four peers have vetted the ledger.
