# An author of twins sets the group's pace

**Open.** The rule below was built twice, and each time an independent tester made it do harm. It is not in the product: see `experiments/open/habitual-twins.patch`.

**Found by** the simulation: 30 of its 68 failing seeds never fell idle, and nine resumed late.

**Cause.** Signers treated a peer that signs twins in every round as any other.

- **Idle rounds.** Where a signer runs twice, one copy's blocks lose every place to the other's. That copy keeps asking for a round to prove itself, and every peer joins. It takes no lie, only an operator who starts a standby. Most of the 30 seeds turned out to have [another cause](chain-that-stays-behind.md).
- **Slow links.** Each honest block names another twin, so its peers accept it a round trip late. The liars' own blocks complete the quorums meanwhile, the honest signers miss each other, and slots wait for anchors.

**The rule.** An author with twins in eight rounds, at most 16 apart, is *habitual* until 16 rounds show no further one. A signer then:

1. references its blocks only for want of a quorum;
2. runs no round for its blocks in the 2 s after each twin.

**Why it seemed safe.** It changes when a signer proposes, and which accepted blocks it names. Both were always free. What is accepted, stored, decided and sent is the same, so signers of 0.3.0 can't tell. No round waits for anything new.

An old or empty disk signs twins in about three rounds. Several in quick succession could make an honest signer habitual. It is then still used wherever a quorum needs it, and its own calls wait 2 s and 16 rounds. Nobody can prolong that without its key. The second rule lapses by the clock, since an idle group has no rounds to count.

| 211 worlds of `slow_twins_test.go`, for 30 s each | worlds with no epoch for 2.5 s | longest gap, on average | epochs in 30 s |
|---|---|---|---|
| before | 12 | 1.03 s | 332 |
| with the rule | 5 | 0.88 s | 388 |
| with a wait, which was taken out | 1 | 0.67 s | 394 |

The old seeds were replayed on 0.3.0, with the rules switched on only once the storm was over, or the late check began. 29 of the 30 that never fell idle then passed, and eight of the nine late ones were in time.

**Its tests.** `TestASignerThatRunsTwiceKeepsAnIdleGroupOnlySlightlyBusy` has 300 rounds without the fix, and allows 50. `TestSignersBuildOnAnAuthorOfTwinsUnlessItKeepsSigningThem` has the first rule. It and `TestASignerThatRanTwiceIsServedAgainInAnIdleGroup` guard against shunning for good.

**What failed first.** A signer at first also waited up to 500 ms for live peers, if its quorum rested on habitual authors (`experiments/open/wait-for-displaced.patch`). An independent tester ran one signer twice on real processes, with one dead and one 300 ms away: the median payment went from 0.18 s to about 4 s. The group had kept the slow signer's pace, as if the twins' author were dead. Letting one twin bring a lapsed habit back, for 256 rounds, mended one world and broke two others.

**What failed next.** Without that wait, a second tester found two more slowdowns, and no lost data or wrong answer.

- "No round waits for anything new" was false. The shunned blocks make a round count as crowded, and the signer then waits up to 500 ms for parents. On real processes, with two twins and one signer 400 ms away, the median payment took about 1 s, against 0.11 to 0.15 s.
- In the simulation, one liar sent two chains of the largest blocks for 250 rounds, with one signer dead and another slow for a second. A payment took 13.9 s on links of 100 ms and 17.6 s on 130 ms, against 7.4 and 2.0 s. The likely cause is that shunned chains pile up, and are fetched whole once a quorum needs them. That was not traced.

So the rule would trade idle rounds, which cost processor time, for payments that miss their 10 s. A liar that knew it could also stay under it: twins that nobody builds on go unseen, and it takes no twin to begin a round.
