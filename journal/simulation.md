# The seeded simulation

The promises are about rare interleavings, which real processes reach too slowly and never twice. So the
replica is a state machine, and `internal/lab/sim` runs it from a seed. `docs/testing.md` says what it checks.

## Choices

- **Checks look from outside.** Each request has its own address, so a signed template names its request
  without asking the treasury. The ledger model and the table of quorums share no logic with the product.
- **Liars are real replicas behind a rewriting layer**, sometimes two with one key. They stay in the
  protocol for a whole run, where a scripted liar would fall out of it at the first surprise.
- **A run draws only a few kinds of fault**, and clients hold back while much is open. Before they did, a
  stalled group piled up thousands of requests, and a seed cost 0.5 s. It now costs about 0.4 s.
- **Progress is checked with the spare signers dead or still lying.** That found more than anything else.

## Bugs found

The last two broke a promise, and the rest cost progress.

| bug | found by | fix |
|---|---|---|
| A signer one epoch behind needed a block that those ahead had dropped at their floor. The group stalled for good. | 4 of the first 200 seeds | Keep 64 more rounds |
| After a snapshot, the new state inherited the old stream of the ledger's feed, and on an idle ledger never signed again. | 3 of the first 200 | End the stream |
| Peers that diverged one after another added up, and a sound signer set its disk aside. | 1 of 600 | Dissent ends when its epoch commits |
| Two signers that missed a round lingered for each other, and never made another block. | 1 of 600 | No linger after a missed round |
| A snapshot cost a signer its standing as a witness. Two laggards and two dead then deadlocked five sound signers. | Reading, then 2 of 2,000 | A witness stays one |
| Catch-up patience grew during an outage, so payments resumed 14 s after the heal. | The slowest seeds | It grows only for slow bytes |
| Open slots of liars counted as a stuck order, and stretched rounds towards 2 s. | The slowest seeds | Not while a quorum of slots commits. Two slow seeds went from 28 s and 21 s to under 10 s and 11 s. It is only a partial cure. |
| In a group of four, whoever missed a round began the next, for ever. | 3 of about 10,000 | Join only rounds that have begun |
| Chained payments each sat out a timeout, because 128 templates in a row share a collector and it was a liar. It had been put down to slow rounds. | Seed 8768 of the first 20,000 | A collector that fails three times gets company. With only that change the seed took 28.4 s, just inside the limit. |
| Snapshots were out of date on arrival, with the history after them already gone. | Seed 16298 of the same | More history is kept while a snapshot is pinned |
| A stuck order lingered up to 2 s a round for a dead signer, and kept doubling after the linger was long enough. | 1 of 2,500 | Skip peers not heard for 2 s, and double every other round |
| A liar showed one honest signer a long chain of old blocks. The others then asked every peer in turn for each link, and stood still for 13 s. | The slowest seeds | Ask the authors that built on the block: 15.6 s became 3.8 s |
| A diverged signer counted its own later vote, and streamed `committed` before the others had got there. A read elsewhere then said `received`. | 2 of about 2,450 runs of 3-of-5 | A read waits for every epoch that such a signer could have committed |
| After a restore of the whole group, a forgotten payment was confirmed while signers were looking into it. It left the list of unknown transactions, they took the ledger for clean, and paid again. | Seeds 14937 and 19827 at 0858fa0 | It stays on the list until its entry is accounted for. Replacing the stream opened the same gap, and is closed too. |

The double payment was there during the first 20,000 seeds, which missed it. A clean run of this size doesn't
rule out bugs of that rarity. The third slow seed of that run, 13399, could not be replayed.

Seeds don't survive changes to the code, so they make poor regression tests. The last six bugs have
scripted tests, though the slower doubling has none. The first three bugs are kept
as patches in `experiments/planted`. The linger and witness bugs were caught again when put back (seeds 1161
and 222), but after later changes the witness bug escaped 2,500 seeds, so those are not kept.

## Wrong guesses

- Two planted bugs escaped the first 600 seeds. Voting before recovery is harmless while bad disks stay
  within the tolerated number, so it took a fault that rolls back one disk after another behind a
  partition. Reads that ignore early confirmations showed only once clients asked every signer at that instant.
- The first version expected progress from a 3-of-5 group with two bad disks, and from one whose liars
  kept their stale copies. Both leave fewer sound signers than a quorum, and three seeds in about 10,000
  stalled. A liar now keeps its newer disk. For the bad disks, see the next section.

## Two changes to tests, checked afterwards

- **3-of-5 with two bad disks (34e6361).** Progress is not promised there, since three sound disks are short of
  a quorum of four. But the exemption was too wide. It skipped the progress check and the final audit for every such
  run, and with both put back, all 156 such runs among 20,000 seeds recovered. The group is truly stuck only if fewer
  than three sound signers hold the latest state, because nobody can then vouch for a snapshot. Now only a run that misses
  the limit in that state is excused.
- **The test of every mix of peers (411e901).** It is as strict as before for all mixes but one, and also requires
  an end within a minute. The exception, six silent peers, follows a deliberate change (e551693): the inquiry
  keeps asking. Nothing checked that it then ends once the peers are back, so a new test does.

## The flood of twins

Twins were charged to the peer that delivered them, until their round was dropped. So liars could fill the
budgets of honest peers, and then rounds stopped, and refunds with them. `internal/core/order/flood_test.go` shows each
honest signer its own 1 MiB version of every block of two liars for 3 s, and then silences them.

| flood | epochs during it, before and after the fix | epochs in the next second |
|---|---|---|
| steady | 484, 268 | 251, 128 |
| hoarded, then released | 439, 676 | 0, 228 |
| released in bursts | 293, 662 | 0, 250 |
| released every few rounds | 302, 699 | 0, 250 |

The figures after the fix are from its first commit. A steady flood now costs more, because signers leave
blocks out or wait. `docs/protocol.md` has the rules. In the simulation, the liars of every fourth seed have their
blocks counted at the largest size. Options that were rejected without being built:

- Banning an author of twins stops a group with two dead signers and one old disk.
- A budget that grows during a stall has no bound, since a liar's endless history looks like an honest heavy one.
- An airtight bound seems to need signers to commit to one version of each twin by reliable broadcast. That is a second protocol.

## Making it stronger than its authors

Twenty thousand seeds had missed three ways to stop the group. Each miss had a cause in the simulation.

| miss | cause | change |
|---|---|---|
| An epoch over the record limit | The disk had no limit, and large blocks were only counted as large | Real limits, or a 32nd of all of them |
| State given up for half a copy | Liars lied at random in single messages, and never had a plan | An attitude for each kind of question, drawn once for the run |
| Three holders needed | Progress was checked with the lost disk counted as absent, and a stall of that kind was excused | A vigil during the faults; the excuse is gone |

- **Scale.** At real sizes an ambush is 77 MiB on each of seven disks, twice. A 32nd costs little more than an ordinary
  run. The order's budgets are constants, so padding is weighed up again there.
- **The vigil holds the faults still.** A quorum seldom stays untouched for 5 s in a storm, so watching alone would give
  few verdicts on a stall. Once a watched quorum is slow, half the vigils keep faults from beginning or ending.
- **The ambush waits for its moment.** With allowances, a hoard is linked whole only when the quorum needs it. So the
  liar springs when the honest signers stand still, and not at a random time.
- **Memory is weighed by reflection**, so the product needs no counters that it could get wrong.

### Bugs found

| bug | found by | fix |
|---|---|---|
| One liar showed one signer a full-size chain of skipped rounds. The others fetched it newest first, ran out of budget, and stopped for good. | A stall of 5 s in seed 108, then a longer chain by hand | A stalled signer's budget grows to what the liars' places can hold |
| Two liars had two signers build on a block that only their own uncertified epoch made whole. The group stopped for good. | 1 of 3,200 seeds, where reformed liars did it to themselves. Three earlier seeds looked the same. | A place excuses a missing parent only once its epoch has a certificate |
| Such a chain came at one round trip a block: 11 s for 240 rounds at 20 ms. | The slowest seeds | A fetch brings an unsupported block's history |
| With one signer dead and one liar's blocks large, each round waited 500 ms. | 1 of 800 | No wait for a peer that has missed three rounds |
| A copy waited 2 s for each dead peer, and lost replies doubled the wait. | 1 of 3,200, and a directed test under other random draws | A quarter for an offer; growth only on late replies |
| A signer applied a lost entry from its peers' reports, and didn't halt on the restored ledger. | 1 of 700 | A feed that stands short of the applied position is reopened |
| A liar had a request judged by rules 1 in a new group's first epochs. | 3 of 700 | Requests are passed over while the group leaves those rules |

The first fix has a price. While the rounds stand still, two liars that back each other can each fill a budget of about
1 GiB at the default depth. I looked for a rule by which a signer refuses to build on so much. Every cap failed the same way:
an honest block that links just under it is itself just over it for the next signer.

### Checks that were wrong

- A bait whose made-up parents fall into settled places is whole, so it may bring its twin to the disk. The check now
  counts only twins that no stored bait needs.
- A checkpoint made during a replay keeps the blocks from before it, until the next checkpoint.
- A read can wait for the ledger: one signer's mark covers an entry that the rest can't read. So a vigil needs the ledger.
- A liar that merely stopped lying left its false answer standing. Reform now takes a restart.
- An intake limit of 10 became one request a round once room was dealt out by rounds. It is now 120, about one burst.

### Wrong guesses

- I expected the new vigil to find the three holders at once. It missed in 400, 500 and 900 seeds, also after I added
  shifts and a harsher ending. A laggard within 80 rounds simply fetches blocks, and few faults last longer. It took runs
  in which signers stay away for a whole storm. So that fault was added knowing the bug.
- The unbounded epoch was caught by seed 58, and after my fixes by none of about 1,000. A hoard must be near its longest,
  and I had drawn its length evenly. With two in three at the longest, seed 507 catches it.
- One seed seemed to catch it earlier, but failed without the patch too. Run a catching seed on the clean source.

### A request that stays undecided

One seed of 3-of-4 left a request `undecided` for volume for over 30 s. One signer was dead, and the other clocks were
2, 6 and 118 s slow, after jumps of hours. By the slowest the amounts were seconds old, and by the other two the window had passed.

The same blocks arise if the window has truly passed and the slowest is a liar, where a refusal is wrong for ever. They
also arise if no time has passed and two clocks jumped, where admitting doubles the limit. So when clocks jump, no rule decides
safely. The check now allows this wait only for volume and only while honest clocks differ. It then mends them, and demands the
usual 30 s.

A steady offset could be decided. Each slice would keep every voter's clock, and each member would be compared only with
itself. By my reading that settles this seed, in which two of the three clocks were steady. It is not built: it changes the
stored volume and the golden histories, and leaves the jumps. Until then a slow clock in a bare quorum delays requests at the
edge of the limit by its error.

## The seeds that were left open

| seed | cause | fix |
|---|---|---|
| 101248, 102149 at b3ff81c | Whole chunks counted as progress, so no copy began. In the first, one peer had the history and gave 120 epochs a second. In the second, liars gave one padded epoch a round trip, no faster than the group made them. | If a peer lacks the history and a second doesn't halve the gap, a copy races the replay. The laggards are ready after 1.2 s and 1.7 s. |
| 102183 at b3ff81c | At 3-of-5, two liars' true votes commit an epoch that only two signers attest. | A batch's answer waits for its certificate, and the signer probes for it. |
| 101248 again | A request that waited for the clocks was ordered again at once, which made those 4,000 epochs. | Looks after the second are 500 ms apart. One call took 330 epochs, and now takes 18. |
| 300009 at d05da54 | Two of five diverged, so the order ran on with no certificate. The laggard waited for history that only its own attestation could certify. | It fetches blocks across any gap that no peer offers. |
| 300543 at d05da54 | After many lost queries, one late reply raised a peer's patience to 16 s. The next query was lost too. | Each late reply doubles it once. That wait became 4.9 s, which is just inside the limit. |

- **A wrong guess.** 120 epochs a second is also what six peers give if each rests 250 ms, so honest chunks seemed to count as
  failures. A line for each chunk showed one peer that never rested, with one to five epochs in each 12 ms.
- **A seed can pass by luck.** With the first fix, 101248 took another course before the laggard came back. It proved
  something only once the fix was switched on at that moment.
- **Why not always race?** Where every peer has the history, the replay goes at an honest peer's pace, and a copy would take
  half the link. That was reasoned and not measured. The lap doubles after each copy, since a large state leaves a gap of its own.
- **Withheld attestations** hold an answer only where the liars are needed for the quorum, and there silence would do as much.
  An honest quorum always makes a certificate. The directed test passes without the probe too, so nothing tests that line.
- Two directed tests first passed without their fix. In one the laggard's first fetch closed the gap before it knew of it.

## The loosened checks, tried again

Each was put back as it had been, or given a planted error.

| check | finding | now |
|---|---|---|
| Any item may be left open | A false `paused` in every seventh epoch passed 16 of 16 seeds | The rules must give a reason, and 13 of them fail. `undecided` for funds is bounded only by the 30 s. |
| State compared at the last checkpoint | A count that only a block's author keeps passed 2 of 32 | Heads and the final bytes are compared, and none passes |
| Time for a liar's old blocks | No seed of 3,500 needed it, since chains come at once | Gone |
| Intake limits of 120 and 240 | With 10 and 60, 3 of 3,500 fail, each with about 200 requests open and one let in a round | Kept. Calls are still turned away in 35 of 200 seeds, against 50. |
| Twins; pruning | Storing unwanted twins fails 4 of 40 seeds, and keeping 100 more rounds 2 of 12 | Kept |

Reading the fixes found three more faults, each with a directed test.

- A restart closed every settled place, also by a checkpoint under rules 1 without a certificate. Two liars could then stop five signers for good.
- One false offer of history kept a laggard from fetching blocks. It now takes an offer that an honest peer must share.
- After an outage of the ledger, 55,000 requests of one flood shut out a quiet requester for 12 s. A 64th of the limit is now always open to each.

## Open

- The rules against floods are not proved, and `docs/protocol.md` names the schedules that they don't cover.
- Liars can still stretch the linger. That may be why seed 311869 at ff3d41c fails, but it is not diagnosed. It fails
  at 10ecf0d too. Its first 14 rounds decide nothing, and the next 16 take 5 s.
- Seed 1378 never falls idle, also at 10ecf0d. No signer's treasury is busy, and one liar runs twice. It is not diagnosed.
- Three planted bugs are caught only by their packages' tests. One of those, trusting one chunk, was caught
  by the seeds in the old core. Liars damage chunks at random, and don't forge consistent ones.
- A copy asks one peer at a time. After three late replies, one lost query can still cost it 16 s.
- With one honest signer dead or too late to be ordered, two liars can hold the treasury's time still.

## A linger that outlived its cause
Seed 311869 at commit ff3d41c: two signers were down, so every quorum needed both liars, whose twins kept the order stuck. The linger doubled up to its 2 s, and then the rounds stopped. When the two came back 17 s later, the others still lingered for the liars, and two rounds took 2.4 s. A quorum that comes over 4 s after the last now starts the linger afresh. Five connected honest signers never take that long, so liars can't use it to keep the linger short. The seed takes the same course until the return, and the two are ready after 2.6 s, not 4.0.

## Three seeds past the 30 s
A sweep at fe0bb68 found three histories with requests open 30 s after the faults. I expected the [two stalls](two-stalls.md), but
fe0bb68 already has both mends. Each has another cause, and each ends once that is taken away. **None is mended**, and the check is
unchanged, so the first two seeds still fail at c634dd2. The third plays differently there and passes, but its cause remains.
The first and the third were mended later: see [tight backlogs](tight-backlogs.md) and [a slow clock](slow-clock.md).

| seed | cause | needs liars | what ends it |
|---|---|---|---|
| 3002969, 5-of-7 | The backlog claims all the funds, so coins can't be split | Only to pass the 30 s | Time: all is paid after 38.1 s |
| 3005018, 7-of-10 | Lost blocks are whole only at signers that stay down | No | Two of those return: 0.4 s |
| 3015898, 3-of-4 | A slow clock in a bare quorum keeps a request held | No | The clocks are mended, or the fourth signer returns: 0.1 s |

### A backlog that claims all the funds
Nothing stands still. The pool is two coins, and 164 admitted requests claim all but about 100 satoshis of its 118 million. A fan-out
is paid from the slack, and the smallest costs about 2,000. Each payment frees 154. So the first ten payments go one or two at a
time, each waiting for the change of the one before, and the stock then grows only as they pay for it. The last 20 go that way
again, since the coin that is left is too small to split. On its 26 ms links, the liars leave about 6 epochs a second.
If they turn honest when the faults end, there are 13, and the 141 requests that are then admitted are paid within 14 s.

The directed test has one coin, 160 requests and no signers:

| satoshis to spare | epochs | with one more input's cost in each reserve |
|---|---|---|
| 0 | 107 | 63 |
| 10,000 | 37 | 32 |
| 100,000 | 27 | 28 |
| 1,000,000 | 27 | 27 |

The larger reserve is half a mend. The seed passes with it, in 18.8 s, but partly because 29 more requests are refused. It also changes
what version 3 admits, and every figure that rests on the reserve, so I left it out. Spending change that is only planned would remove
the wait itself. That is not built: a planned output has no txid until its epoch ends, and is not on the ledger when its child is signed.

### Blocks that only absent signers hold
The storm made 267 gaps in the logs, each of blocks that two other signers held then. At its end one disk was emptied, and signers 1, 3
and 5 were kept down. Five of the seven blocks of round 11 were then only at signer 3, and the three of round 12 only at signer 1. The six
running signers with gaps all needed round 11, and three of them also their own block of round 12. With signer 3 alone back, four are intact,
which is too few. With signer 1 alone back nothing is paid either.

To go on without those blocks, a signer would have to sign a round twice, so waiting is right. The history is outside the conditions for
[damage](../docs/protocol.md#damage), which now say that the holder must be in touch. The 5 s check knows that (`blocksWholeAmong`), and
`leaveAQuorum` doesn't. It should keep such holders up, which would change what seeds play. I didn't try emptying the stuck disks.

### A held request under a slow clock
One request of 3,741 satoshis was held, its key was listed again, and 197,936 of the limit's 200,000 were used. The window is 4 s. With one
signer down the group's time takes all three other clocks, and one was over two hours slow. So the time stayed at 3.38 s, and the window never
passed. This is [the request that stays undecided](#a-request-that-stays-undecided) in another form, and has the same reason not to be
mended: two clocks can't be trusted to open the limit. `awaitsClocks` excuses only requests that are not admitted yet.

## Eleven seeds of 28,000
These failed at c634dd2, and again at 56fdc9e. None is mended. [The speedup](spare-cpu.md#does-it-slow-recovery) was suspected, and is not why any quorum was late. To see how each ends, I lifted its check in a scratch copy. All but 3113306 then pass every other check.

### Liars that fill skipped rounds
Five have liars that had just filled their skipped rounds with the largest blocks, on links of about 40 ms. The limit there is 5 to 6 s. These are real delays, of the kind in [floods](floods.md#what-two-budgets-take-one-must-hold).

| seed | group | resumed after | where the time went |
|---|---|---|---|
| 3102806 | 5-of-7 | 13.0 s | Both liars run twice, and filled about 115 rounds from each copy. Signer 1 built on a chain that signers 0 and 2 had no room for: each refused about 220 blocks. The others went on and paid, so the rounds were not stuck, and the budgets didn't grow. Signer 1's blocks stayed unordered, and it answered no read. |
| 3115077 | 5-of-7 | 8.9 s | No budget was full. After a restart, five rounds in a row waited 500 ms for a lighter quorum. Then epochs came in bursts, up to 11 rounds late, and one round took 1.2 s. |
| 3108301 | 5-of-7 | 7.0 s | No budget was full. One round took 2 s as a fifth signer returned, single signers waited 500 ms up to five times, and epochs came up to eight rounds late. |
| 3116503 | 3-of-4 | 5.9 s | Two restarted signers made no block for about 3 s, just after 46 rounds were filled. |
| 3114223 | 7-of-10 | 5.3 s | Two of three liars had each filled 64 rounds. One honest signer's blocks went unordered, though no budget was full. |

Only the first has a single cause. More room while one honest signer is left out would need a sign of that which liars can't give, so it is no small change.

### Damage that never stops
Pages go on going bad while the 5 s run. A signer that meets one drops its state, mends it, and recovers as after a restart.

| seed | group | bad pages during the check | suspensions |
|---|---|---|---|
| 3119306 | 5-of-7, two liars | 97 in 5.4 s | 26, at the five of the quorum. Each of them is ready at times, and payments go on. |
| 3105418 | 2-of-3 | 1,207 in 12 s | 227. Nothing is ordered until the damage stops, and all are ready 0.2 s later. |

### Checks that ask too much
- **3106807 (3-of-4).** The only two open requests are held, and wait for room under a volume limit with a window of a minute. They are paid once that has passed. `settle` knows of that wait, but the 5 s check counts them as owed. It should leave out what is held for volume.
- **3116608 and 3113093.** The misses were real: one signer was paused for 1.5 s and missed over 50 batches, and the other lied until the end. The group then fell idle, so no share cleared them. A collector forgets such a run after a minute, as `docs/monitoring.md` says, and the check looks after 20 s. With 45 s more, both pass. Both also pass without the speedup, which gives them another course.

### Two lost certificates and an empty disk
In 3113306 (2-of-3), the certificates of signers 1 and 2 went bad within 0.1 s, and then signer 0's disk was emptied. Signer 2 has a whole state at epoch 184, and makes no new certificate from its logs, so it offers nothing. Signer 1 is at epoch 158, and can't load that for a damaged segment which signer 2's later state doesn't mend. Nobody else can attest epoch 184, so the group stays stopped. To go on, the two would have to take one signer's word for a state. The 5 s check excludes this (`wholeAmong`), and the storm and `scrubAll` don't.

## A hundred thousand seeds

At commit 427d80c, 68 of 100,800 fresh seeds failed, and none of them on promises 1 to 4. They were [traced later](#what-became-of-the-68). A star marks 5-of-7. The slowest to resume was 4074755, which the check stopped after 18 s.

| check | seeds |
|---|---|
| open after 30 s | 4001744\*, 4005034, 4013744, 4016072, 4051618, 4052708\*, 4081530, 4090170\*, 4110394\*, 4113194, 4116557 |
| health | 4002952, 4017087, 4022676\*, 4024251, 4031511\*, 4032317\*, 4042101, 4055325, 4072782, 4110212, 4121192 |
| slow to resume | 4003380\*, 4015113, 4033327\*, 4046676\*, 4047045, 4061728\*, 4066831, 4074755, 4082416, 4084490, 4085587, 4100026, 4114125, 4120975, 4123589 |
| cap on events | 4004778, 4007142, 4014762, 4022946\*, 4025538, 4026670\*, 4033962\*, 4035882\*, 4036742, 4043958, 4046852\*, 4054110, 4054478, 4063266\*, 4066294, 4073934, 4084706\*, 4085597, 4090286, 4102698, 4104886, 4105106\*, 4106887, 4111446\*, 4115279, 4115481, 4116722, 1000000100878, 1000000102762\*, 1000000103102\* |
| damage left | 4093594 |

Sweeps of one or two thousand seeds had passed again and again, at a rate of failure of one in 1,500. The seeds that were traced in two sweeps of 20,000 and 28,000 just before were liars, stated limits, or checks that are too strict; see above.

## Three thousand seeds after the mends of 0.3.0

Seeds 5,100,000 to 5,102,999, on the code of 7816608: none broke promises 1 to 4, and two failed. Both were kept as expected failures for a while.

- 5102691 (2-of-3) has wrong clocks, and requests that are answered `undecided` until the 30 s are over. It looks like what is left of the slow clock's bug. It was not traced further.
- 5100697 still names a peer for signatures when the check looks, as the eleven under "health" above did.

## What became of the 68

Each was traced on 0.3.0. An independent tester of the order traced those without liars, and I took over its causes, replaying only the held requests. The rest I traced myself.

All 68 were played again on c28d450, with [one mend to health](ready-after-a-short-cut.md#a-signer-that-hears-nobody): **59 pass, and the nine in bold fail.** Most histories have shifted, so a pass says little, and each row also has a test of its cause.

| seeds | cause | now | test |
|---|---|---|---|
| 4033327, 4046676, 4061728, 4084490, 4114125, 4123589 | Only held requests were owed | [The check's mistake](checks-and-exemptions.md) | They pass on 0.3.0 with the new check |
| 4013744, 4016072, 4051618, 4052708, 4081530 | A backlog claimed all the funds | [Mended](tight-backlogs.md) | `TestABacklogThatClaimsAllTheFundsIsPaidAsQuickly` |
| 4001744 | Or all the volume | Likewise | `TestABacklogThatClaimsAllTheVolumeIsPaidAsQuickly` |
| 4116557 | A slow clock kept a request held | [Mended](slow-clock.md) | `TestOneSlowClockInABareQuorumDoesNotKeepARequestHeld` |
| 4093594 | An empty disk, a damaged state, and a whole one without its certificate | [Mended](last-whole-state.md) where only certificates are lost | `TestAStateIsCopiedThoughEveryCertificateKeepsGoingBad` |
| 4002952, 4017087, 4022676, 4024251, 4031511, 4032317, 4042101, 4055325, 4072782, 4110212, 4121192 | Missed signatures were remembered in an idle group | [Mended](outrun-signer.md) | `TestAPeerWhoseSharesWereLostIsClearedInAnIdleGroup` |
| 4110394 | Three logs with gaps, and two emptied disks | [No disk has round 230](no-copy-left.md), so waiting is right | `TestSevenSignersWaitForRoundsThatNoDiskHolds` |
| 4005034, 4090170, **4113194** | Lost blocks that only absent signers hold. On 0.3.0 the last gave up on them, and then stuck. | Open. Giving up [paid twice](giving-up.md), and second copies made it [rarer](second-copies.md). | `TestFiveSignersPayThoughOneHasLostItsLastBlock`† |
| 4004778, 4014762, 4022946, 4025538, 4026670, 4033962, **4035882**, 4036742, 4043958, 4054110, 4054478, **4063266**, 4066294, 4084706, 4090286, **4102698**, 4104886, 4105106, 4116722, 1000000100878, 1000000102762, 1000000103102 | Idle rounds, which end once the liars' blocks are small: a [chain that stays behind](chain-that-stays-behind.md) | Open. [Two rules](habitual-twins.md) were tried, and did harm. | `TestALiarCannotKeepAnIdleGroupRunningRounds`† |
| **4007142**, 4073934, 4085597, 4106887, 4111446, 4115279, 4115481 | Idle rounds, which end only once the liars stop rewriting their messages too | Likewise | The same† |
| 4046852 | Idle rounds, which end only once the second copies stop as well | Likewise | The same† |
| **4003380**, 4015113, **4047045**, **4066831**, 4082416, **4085587**, 4100026, 4120975 | Twins in every round, all but one on slow links. With the liars stopped as the check begins, each resumes within 3.1 s. | Open. The same two rules were tried, and [the vouched rule](vouched-history.md). | `TestTwinsOnSlowAndUnevenLinksStopTheEpochsOnlyBriefly`† |
| 4074755 | The same, with three liars and hops of up to 360 ms. Payments went on, but four of seven answered no read in 30 s. | Likewise | The same† |

† Expected to fail, and among the README's known issues.

The nine still fail for their row's cause:

- 4113194 pays within a second of its absent signer's return.
- The four slow ones have twins in every round, on links of 30 to 40 ms. They resume after 7.6 to 13.6 s, and after 1.5 to 3.8 s with the liars stopped.
- 4035882, 4063266 and 4102698 fall idle once the liars' blocks are small. 4007142 doesn't, as before.

The earlier [liars that fill skipped rounds](#liars-that-fill-skipped-rounds) had no test. `TestASignerThatBuiltOnAHoardIsNotLeftOut` now plays the first of them with one liar, and is expected to fail: the signer is back after 22 s. It passes if the blocks are small. No mend was tried, since it would be a fourth round of budgets.

## Eleven thousand fresh seeds

They ran on five successive states of the code, from afc7758 on. All but the first 3,500 had a draft of the [rules against habitual authors of twins](habitual-twins.md), which were then dropped, and 500 were restores or closes. None broke promises 1 to 4, and twelve failed.

| seeds | cause | now |
|---|---|---|
| 6300270, 6300603, 6300732 | A resume was rightly refused | [The check's mistake](checks-and-exemptions.md#a-refused-resume-failed-the-run) |
| 6500969 | An amount that fast clocks had dated | [Mended](amount-dated-ahead.md) |
| 6000954, 6002515, 6101206, 6200813, 6201319, 6400134, 6500023, 6500130 | Requests stayed `undecided` among wrong clocks, with a window of a minute. All was paid within 1.2 s of mending the clocks. | Taken for [the tie](own-clocks.md#the-seed), which is open. I didn't rule out the row above. |

## Ten thousand seeds on one commit

They ran on 18ff35b: 9,000 from 9,100,000, 500 from 900,000,100,000 and 500 from 1,000,000,300,000. None broke promises 1 to 4.

Each of the 16 that failed was replayed on c28d450, where it fails at the same instant. A scratch copy then printed its state, and took one cause away at a time. **None is mended.**

| seeds | liars | cause | what ends it |
|---|---|---|---|
| 9101650, 9104576, 9104734, 9106298, 9107294 | no | [The tie between clocks](own-clocks.md#the-seed), in a bare quorum. Three of five, two of four or two of three clocks had leapt ahead by more than the window, which is a minute. The limit had under 4,000 satoshis left. | The window truly passes, 5 to 30 s after the check |
| 9105293 | one | The same. The liar's clock didn't count, and three of the five others had leapt. | The same, after 25 s |
| 9103456 | one | The same in 2-of-3: the liar's clock, and one that had leapt | The same, after 12 s |
| 1000000300234 | no | Blocks of rounds 12 and 13 were lost to damage, and whole only at the two signers that stay down. With either one back, three still wait for round 13. | Both return: all are ready within a second |
| 9102663, 9107596 | three | Twins from liars that run twice, on links of 40 ms. A round takes about 0.3 to 0.4 s, and epochs come up to eight rounds late. | Time: 8.5 and 7.6 s. With the liars stopped it is 2.3 and 1.7 s. |
| 9107058 | three | An honest signer built on [a chain that stays behind](chain-that-stays-behind.md), and answered no ordered read in 30 s. Payments went on. | The liars' blocks become small: under a second |
| 9105186, 9106770, 9107210 | one or two | Idle rounds, for a liar whose own chain stays behind | Its blocks become small. Stopping its second copy changes nothing. |
| 9100539, 9102573 | two | Idle rounds. Every block of a liar is rewritten on its way out, so its replica never sees its own ordered, and keeps asking. | The liars stop lying and running twice |

The five without a liar that wait for clocks need most of the running clocks to leap within one window, with every spare signer down. So I didn't count them as ordinary faults. In 1000000300234 the only way on is to sign rounds twice.

Open requests are about seven times as frequent as in the hundred thousand seeds. The check then mended the clocks before it gave its verdict, and no longer does.

For comparison, these paths were reached in the hundred thousand:

| path | times | seeds |
|---|---|---|
| epoch ordered | 23,883,239 | 100,628 |
| epoch replayed | 3,599,726 | 37,359 |
| state copied | 139,661 | 41,748 |
| half a budget held in a flood | 8,503 | 3,832 |
| bad signature found | 276,776 | 9,800 |

## The last ten thousand

They ran on 9de16bd, with 9,000 from 14,000,000, 500 from 900,000,600,000 and 500 from 1,000,000,700,000. None broke promises 1 to 4. Nor did 8,600 others on the way there.

| commit | seeds | open requests, all last told that the group had yet to check the time | idle rounds, with liars |
|---|---|---|---|
| 913d3ae | 4,000 | 11000109, 11000737, 11000994, 11002595, 1000000400320 | |
| 1e707e6 | 1,600 | 12000537 | 12000603 |
| b064bc9 | 3,000 | 13001595 | 13000891, 13001373, 13002229 |
| 9de16bd | 10,000 | 14000459, 14001108, 14003092, 14006190, 14006933, 14007681 | 14000866, 1000000700350 |

One more, 11000318, was slow to resume beside liars' twins on slow links.

I sorted these by their signs, as [the tie between clocks](own-clocks.md#the-seed) and [a liar that keeps an idle group busy](chain-that-stays-behind.md). Unlike the sixteen above, they were not replayed with one cause taken away, so another cause may hide among them.

## After the cut

8,300 seeds ran on 84c0a1c: 8,000 from 9,100,000, and 300 that upgrade, from 800,000,010,000. The first range had also run on 18ff35b. None broke promises 1 to 4. Each of the 21 that failed was replayed in a scratch copy, which waited longer or stopped the liars. **None is mended.**

| seeds | signs | in the replay |
|---|---|---|
| 9100406, 9100680, 9100911, 9101473, 9103750, 9104667, 9104734, 9105519, 9105689, 9106125, 9107367 | [The tie between clocks](own-clocks.md#the-seed) | All is final 11 to 31 s after the check. |
| 9100509, 9106755 | Liars that run twice, on links of 34 to 40 ms | Without them the quorum resumes in 1.5 and 2.3 s. |
| 9100114, 9102182, 9103138, 9104870, 9106398, 9106770, 800000010050 | Rounds until the cap on events | Without the liars, 6 to 45 rounds follow in 5 s. Then there are none, except in the last seed, whose next storm begins. |
| 9107978 | No liars, and six of seven are up. Two with damaged logs wait for blocks of round 242, and two more are no witnesses. One of those lost its disk just after the damage. | It is still stopped 60 s later. |

9107978 looks like the limit of lost last rounds. I did not confirm that every copy was gone, nor try the seventh signer.

Mending the clocks is no sure cure for the tie. In four seeds it took 0.7 s, 0.8 s, 28.9 s and over 30 s. The likely reason is that a slow clock leaps ahead when it is mended.

### Two seeds that upgrade

Both failed on 640c1d60, and were replayed there. Both need liars, and stall long after the cut.

**800000002131** is the known idle group that liars keep busy. Six rounds follow once they are stopped. Neither small blocks nor stopping their second copies is enough.

**800000001754** is a new form of that, since it outlasts the lying. Signer 0 had linked four blocks of 787 kB by one liar, which were never ordered. They stayed on that author's allowance of 2 MiB, so it linked no later block of either liar, though both now ran the real program. The group ran a round each second, and fell silent after about 71 s. All requests were final. With the allowance switched off, or the two stopped, it falls silent within two rounds.

It has no test. I tried to strand such blocks behind a place that a twin wins. But the allowance itself kept the twin out, or left room for small blocks. No rule was added, since [the last ones](habitual-twins.md) slowed honest groups.

## Planted bugs before the features of plan 5

| bugs | last run on | result with 300 seeds |
|---|---|---|
| 34 in the order, storage, recovery, signing, reads and the check of the ledger | 8d058eb | The seeds catch 26, and directed tests the other 8. |
| 14 in the plan and in closing a group | e38abdc | The first 150 catch 10, and scenarios the other 4. |
| 6 more in the plan | c28d450 or 321016b | None was missed. |
