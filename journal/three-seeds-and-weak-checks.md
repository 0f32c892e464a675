# Three failing seeds, and checks that were too weak

## The seeds

**450000000050: a liar keeps an idle group busy.** No request is open, and no honest signer has work. The liar's blocks are seldom ordered, so it asks for more rounds, 140 a second, until the run's cap on events. Stopping its second copy changes nothing, so twins are not needed to keep it going. Once both copies stop, the group falls silent after 14 rounds. This is the known issue of `TestALiarCannotKeepAnIdleGroupRunningRounds`, and the seed still fails.

**450000000560: the run's own limit is too small.** It lets a signer keep 2 of the ledger's entries, where the program keeps 4,096. On its links of 40 ms the order then applies 1.7 entries a second, while the ledger adds one. The lag of 21 entries at the end of the faults takes 28 s to go, and nothing stands still meanwhile.

| entries kept, for the whole run | all is paid after the faults in |
|---|---|
| 2 | over 30 s |
| 4 | 24 s |
| 4,096 | 7.2 s |

The limit stays, since it is what reaches the skimming of entries, so the seed still fails. A failure's text now mentions that limit.

**780000000003 at bf4f7d52: the check asked the impossible.** A harmed backup lost a block that no peer's restored disk had, and passed for current. Nothing that is left can show that loss, or was built on that block. The check now opens each peer's restored disk, and excuses a harmed backup only if none has a later block. With that change alone, the seed passes every other check at that commit. `backup-objection-ignored` is still caught by this check.

**500077000008, a new one: the simulated salvage lacked two of the program's guards.** A disk from before the creation of further treasuries was salvaged into a file that no successor could read. The program refuses that by the ledger's books, and takes no requester of a further treasury. The simulation now does the same.

**600004605015, another: the check knew only of holds by a pause.** A request passed its review and was held, and the operators then cancelled all that was held. The manual allows both. The check now accepts that cancel for a reviewed request that an honest signer was seen to hold.

## A second reading of those three checks

Each change was right, and each check then excused more than its reason covers.

| check | what it also accepted | now |
|---|---|---|
| A harmed backup passes for current | One that was behind through a lapse, before any harm. Peers record a lapse even if they keep no block. | That is excused only if a second backup, which may have held the record, was harmed too. Lapses are sampled before each harm and each older copy. |
| `cancel --held` takes a reviewed request | One that was held once and has been released, or is another treasury's | It must be treasury 0's, and held in the last state that had it open, under the rules that a cancel named. |
| A salvage is refused for several treasuries | A refusal in any run that was to have several, even before they existed. A success although the ledger watched one without coins. | It must be refused exactly if the disk or the ledger knows of a further treasury. |

122 seeds of those three kinds pass. None had a harmed backup that had also lapsed, so a scratch copy forced that: 401 restores passed, and 70 reached the new condition. With `backup-lapse-ignored` planted, one of the 401 failed, but not by that condition. So none of the added conditions has yet been seen to catch a bug.

## Three more seeds that miss promise 5

Each was replayed in a scratch copy: without liars, on shifted random draws, and with one thing changed in the midst of the failing run.

**2600002 needs its liars.** It fails at 5471245e, and has played differently since. Three liars of ten, with twin blocks and false marks, hold the group to about three epochs a second. Payments go on, but 77 requests are open after 30 s. If the liars turn honest when the other faults end, all is paid in 23 s, and in 18 s if they are stopped. Ten runs without liars took 2.7 to 6.5 s. It stays under the known stalls by Byzantine signers.

**450004605010 and 450004605020 need no liars, but they need the run's limit of 2 entries**, like 450000000560. My first guess was the liars, since each seed passed ten times without them. Thirty more runs of each showed otherwise. The simulated miners add up to 107 entries a second, and the order then applies 4 or 13. Reads rightly wait for that backlog, and nothing stands still.

| | 450004605010 | 450004605020 |
|---|---|---|
| Entries behind | 39 at the verdict | 355 soon after the faults |
| The same run, given the program's 4,096 in the midst of the wait | answers after 2.6 s of the 5 allowed | paid in 1.6 s of the 30 |
| Failures without liars, at 2 entries | 2 of 40 | 1 of 40 |
| Failures without liars, at 4,096 | 0 of 30 | 0 of 30 |

Those three failures also pass once the limit is raised during the wait. No setting lowers it in the program, so a rule for this would serve only the simulation. Raising the run's limit, or allowing time for the backlog, would weaken a failing test. Both seeds still fail.

## Weak checks

| check | what it missed | now |
|---|---|---|
| The treasury's model | A merge above `merge_fee_rate` | It checks a merge's rate, fee and outputs. That alone missed the planted error, since no history's rate reached the bound. They now also run with a bound of 5. |
| A child's fee | `max_fee_rate` | It is checked in every seed. The new range has a cap just above the spike. |
| The index of paid requests | Forgetting the wrong run of a page | Each request is looked up. |
| The seeds | `share_backlog`, and false brief reports | The million from 77,000,000 has both. Of 180 seeds, only the salvage above failed. |

The seeds check that nothing shares below a backlog that no run reaches. They don't check the exact threshold.

`TestAnEarlierSignersEmptyListIsNoAnswer` was rightly deleted. Its function served only signers of 0.3.0, and `test/cli/two-roles.txtar` covers what remains.

## Planted bugs

Three patches no longer applied, and seven applied only with loose context. Those were renewed, and three added. These ran on f4eee1f3; the other patches apply, and were not run again.

| bug | caught by seed |
|---|---|
| `trust-one-report` | 11 |
| `handover-before-plan`, `closed-holds-waiting` | 1000000000011 |
| `sync-checkpoint-early` | 600000000000 |
| `index-hides-attested`, `old-cursor-behind` | 0 |
| `shared-first-vout` | 3 |
| `old-backdating` | 45 |
| `old-fees-outside-limit` | 12 |
| `shared-outside-limit` | 35 |
| `backup-objection-ignored`, unchanged | 700000000080 |
| `brief-any-whole`, new | 77000013 |
| `shared-without-backlog`, new | 77000012 |
| `child-above-cap`, new | 450077000000 |

`backup-lapse-ignored` and `backup-lapse-unrecorded` were renewed later, and the tests of `group` catch both. 150 seeds missed the first, and none were tried on the second.

## The Spin models

The commit rule's code has changed only in how it asserts since the models last did. Levelling and settling moved to `group`, with the same quorum and the same two rounds. A copied folder now counts as nobody's intact peer, which only removes steps that `forget.pml` allows. No model covers backups or the archive.
