# Vouched history, and the fast commit: built twice, and shelved

**Neither is in the product.** It still orders by the *deep* rule, with the [budgets](floods.md), and its [caveats about stalls](../docs/protocol.md#what-may-go-wrong) stand.

The code is `experiments/open/vouched-history.patch`, on commit e6ae855. The first attempt is that file as of commit 4bdb293. This entry describes the patch, and names its files: there, epochs from version 3 of the plan on are ordered by the new rules, and earlier ones keep the deep rule.

**Why it stays out.** Each fresh reader has broken it, the last with one liar and in minutes. It still misses the 5 s. And groups that are upgrading need the deep rule whole, so the budgets can't be deleted either: it would add a rule, where the aim was to replace one. Once version 3 is released without it, it needs a version of its own.

The aim was that five connected honest signers resume within 5 s of any attack by two liars, in under 1 GiB. The first attempt was shelved: an independent reading found no fork, but four attacks, and three more faults were left after those were mended. A rule of the order can't be taken back once groups have stored epochs under it. [The second attempt](#the-second-attempt) mended the three, and found others. So did [a third reader](#a-third-reader), and the aim is [not met yet](#still-open).

## The problem
Two liars can stall five connected honest signers with thousands of twins. [Three rounds of budgets](floods.md) were each broken by the next reader. The cause is that accepting a block takes its whole history, whose size the liars choose. A budget only moves the limit, and two liars always have twice the room of one honest signer.

## Options
| option | verdict |
|---|---|
| One reference for each author | Two liars still double a tree every round. That stalled 0.2.0 for over 90 s, and is `doubling_test.go`. |
| Exclude whoever equivocates | An old disk makes honest twins, and re-admission needs an epoch, which may need that signer. Not built. |
| Certificates for blocks, or alerts about forks | More messages without faults, or whole chains to fetch. Not built. |
| Headers alone, and order all direct parents | An earlier prototype. An attack stored 137 payloads a round. |
| **Follow only what three parents reference** | Built. One of the three is honest, so a place has at most five such blocks. |

The first statement of the rule had a fork. A header was excused once its place was closed, but the parents of every slot lie in closed places, so a signer that had just joined ordered 69 blocks where its peers ordered 70. `models/vouch.pml` catches that when it is planted, and so does the same excuse an epoch early.

## The fast commit
The earlier design let an anchor count a block's supporters across its whole history. That doesn't fit: the history is no longer there, and a block that three support may be on one honest disk, against promise 3.

But a block that all seven support is vouched for by *every* block two rounds on, since five parents include three honest ones. So the anchor commits what **all** its parents vouch for. Those are a quorum, and the honest ones hold the block. The direct skip then needs five authors of that round who vouch for nothing there. That is easier to meet than the earlier design's five who each reference five non-supporters, and the anchor needn't look for it. With "any parent" in place of "all" the model finds two verdicts, and so it does at 3-of-5.

Three things elsewhere rested on "decided means that a quorum signed two rounds on".

| where | how it showed | mend |
|---|---|---|
| Settling after a lost disk waited for the epoch two rounds past the level. | `forget.pml` with an epoch decided a round sooner: too many equivocators in a round. The simulation had not shown it. | Three rounds |
| A read took blocks from two rounds after its epoch for later than itself, because a quorum supports the slot. A slot that its anchor commits without a certificate may have one honest supporter. | By reading. No model covers reads. The games now check it. | Three rounds, after such a verdict only |
| The read index, which came later, took a signer's last round less two for the last epoch that it can have helped to decide. | By reading | Less one, if that block supports every slot. Otherwise a group with a signer down would run a round for each read. |

A signer that misses the seventh supporter decides a round after its peers, finds its transactions in the ledger already, and was named for its missing signatures for a minute (3 seeds in 900). It is now named only while that goes on.

A lone request takes four rounds in place of five with all up, and five with two dead, as before.

### Timings
Separate one-core machines at 2,000/s, on an early version of the patch, before the second reader's mends. Two runs of each, in turn.

| ms | with the patch | without |
|---|---|---|
| Three regions, with round trips of 80 ms: p50 / p99 | 278 / 317, 282 / 330 | 336 / 381, 326 / 368 |
| One site, with busy hosts: p99 | 146, 123 | 107, 154 |

Across regions it saves about 50 ms. On one site no gain showed, since [few epochs had all seven on time](pace-and-tail.md#measuring-under-drift).

## The upgrade
0.2.0 and new signers must order together for days, so the deep rule stays, exactly, for the epochs before version 3.

| question | answer |
|---|---|
| Anchors reach across the line | An epoch is decided wholly by its own rule. The evidence (support, certificates) means the same under both, so it is kept, and only the verdicts are dropped. Keeping those forks: the deep rule skips at once a slot that the new one commits. |
| Blocks that were accepted before the line | They stay. No place from the round before the line on was closed yet, so none of the headers that matter was excused. Accepting by the deep rule for one epoch more is the fork above. |
| When may a block do without its history? | Once the last deep epoch is certified. Before that a laggard must decide it from blocks, and could accept nothing built on less. |
| Wait for that certificate before deciding on? | My first design. At 3-of-5 two signers can hold it and two not, and then neither pair can certify anything (on paper). So decisions change at once, and only acceptance waits. |
| Format 1 has no header | Such a block is refused from 256 rounds past the line, and always in a new group. |
| A block that leaves no fallback anchor (6-of-7 allows them) | Refused under both rules, so none is there at the line. Honest signers make none without twins. |

I expected the line to be the hard part, and the only fault found there was after a restart: stored parents count as complete under the new rule while the certificate may be lost, and a block on them was accepted by the deep rule without what it vouches for. That was found by reading, and is a test.

To check the deep rule, the order of 0.2.0 restored the logs of 60 games against liars: the same 2,101 blocks in 465 epochs, 605 of them from places with twins.

The deep rule first kept one flat limit of 64 MiB for each author. That stalled three of the five floods in `flood_test.go` for good, unseen because the test had moved to the new rule. A block now takes the room of any signer that needs it (two of five still stalled), and twins in closed places give way (none). The test runs under both rules. That was [not enough](#the-deep-rule-beside-020).

## The prototype's open points
| point | now |
|---|---|
| Punctual twins that nobody vouches for: 402 MiB | An author's punctual blocks are refused too, once 24 MiB of its decided rounds are unordered: 97 MiB for both liars. Undecided rounds don't count, or a stuck order would refuse every honest block. |
| The hoard test needed 72 MiB | It passes at 56, with late blocks refused from 16 MiB in place of 48. |
| Games healed in up to 5.02 s, and 6.2 s at 7-of-10 | The linger was 2 s, and each liar cost one of those by falling silent in turn. It no longer doubles once five slots of the last round have five supporters. The slowest of 24 games went from 4.5 s to 2.7 s at 5-of-7, and is 4.1 s at 7-of-10. |
| An author's late block can follow its later ones | Left. The plan has allowed for that since version 2. Settling a place when a later block of its author is ordered would prevent it, but loses every block that misses its slot. Not built. |
| Vouched blocks could wait without limit at a signer far behind | Beyond 64 rounds they count as unvouched. |
| Restored blocks after a lost replay; asking for a header alone; scanning all wants | A stored block is examined again at the signer's own epoch. The first try asks for the block if its place is empty, and later ones for the header. Waiting blocks are scanned once for each epoch. |

## A twin for each signer
One seed in 1,200 broke promise 5 under the deep rule, at 3-of-4 on slow links, with no flood at all (20288, at commit 4d4fd1f). On 35e9c75 the test of it gets 60 epochs, and wants 150. The liar sent each signer another twin in every round. Each honest block then named a parent that its peers had to fetch, so it came a round trip after the liar's, the honest signers missed each other, and every slot waited for anchors. Vouching alone doesn't mend that, since the header must still be fetched: 36 epochs in 200 hops. A signer now leaves out the blocks of recent equivocators while it has a quorum without them, and names them late: 191 epochs. An old disk makes twins in up to three rounds, so it does that only from the fourth: 150 epochs. Twins are also noticed from headers, which the prototype missed.

## A second reader
No fork, lost block or stale read was found, by reading or in harsher games: made-up parents, heavy blocks, a floor of 8, and restarts that take history before the log. Four attacks worked against five connected honest signers. They are in `siege_test.go`.

| attack | before | mend | after |
|---|---|---|---|
| One honest signer is 40 ms away. The liars sign no twins, and support every slot but the anchor. So five slots have five supporters, and the linger never doubles. | No epoch in 1,609 rounds | It doubles over such rounds too, counted apart | 541 epochs in 568 rounds |
| An idle group had gone 500 ms without a quorum, so it took any twin. | 1,035 MiB | The time counts from a refusal, which also begins the round | 60 MiB |
| Twins in places that are ordered nine rounds late stayed down to the floor. | 927 MiB | They are shed by their epoch | 96 MiB |
| A twin that too few hold kept rounds running down to the floor, at leisure. | 3 seeds in 3,000 never fell silent | After 18 epochs only its author runs rounds for it, and promptly | Those pass |

With the first mend the slowest of 24 games heals in 4.5 s, over all thresholds.

## Receipts
A receipt carries what each signed block's hash is the hash of, to show the charter. That held all the block's references. Under the new rule a block is hashed in two steps, so the preimage is 65 bytes, and clients need no change. History still calls such a block format 2, so that 0.2.0 can replay up to the epoch where it says to upgrade.

## The second attempt
### Twins that the quorum needs
With a third signer down, every round needs a liar's block, so a signer must take one. The liars leave another twin at each signer, none is ordered, and each stayed down to the floor. Blocks that vouch for them bring all four signers' worth to one.

| option | verdict |
|---|---|
| A ceiling on what is taken | A stall again. |
| A lower floor | A signer that is 200 ms slow loses its blocks. |
| Stop naming a block after so many rounds | It also gives up on an honest signer's burst after a partition. Not built. |
| **Stop naming an author's oldest blocks, past the 24 MiB from which its new ones are refused** | Built. What no honest signer names can't be vouched for, so it is dropped once the horizon has passed the last reference. |

| `release_test.go`, 300 rounds | without release | with it, restarts included |
|---|---|---|
| A twin for each signer | 580 MiB | 108 MiB |
| And all brought to one | 2,224 MiB | 204 MiB |

A restart can't work out what to drop, since what vouches for a block comes later in the log. Reading the log twice would keep a block from its first record to its last use, which liars can put 200 rounds apart. So a release is a record in the log, and a restart drops the block there. The horizon also stood still during a restart, so nothing since the checkpoint was shed. It now moves as it did.

### Rounds that are never decided
Found while bounding the above. The same liars can shun every anchor. Then rounds run at full pace, none is decided, and the limits didn't count undecided rounds: 4 MiB a round, without end. The budgets had put that on the disk.

No limit on the number of such rounds is safe, since the next one may be the one that decides. So only their weight is limited. A signer leaves its blocks empty over 18 rounds past the horizon, and its peers can therefore refuse full ones there. The attack stops at 72 MiB. Empty rounds slow to four a second.

**Wrong guess:** counting from the last epoch that five had attested, which spares storing a certificate. Two liars and three near signers ran the rounds 19 ahead of two far ones, and nobody ever filled a block again. The count is from the signer's own horizon, it stores that certificate if a quorum trails, and a signer with under 2 MiB uncertified always fills.

### The deep rule beside 0.2.0
Running the simulation's directed tests with the vouched rule switched off showed what the first attempt had lost.

| test | cause | mend |
|---|---|---|
| Small twins | 32 KiB for each block | A quarter of that while the rounds stand still, and a sixteenth whenever an honest signer is among the backers. It pays in 3.9 s, and 0.2.0's budgets in 4.3 s. With the sixteenth only in a stall, a restarted signer filled its budgets first: 5.9 s. |
| A hoard that a signer of 0.2.0 has built on (new) | No room for 180 MiB, and a round trip for each link: 10.8 s | One block in each place beyond the budgets, without its decoded form. A fetch brings the chain's next 64 again. |
| Twins' rate onto the disk | An author's budget was freed as soon as its places closed | Only after 16 epochs, or in a stall |
| A block without room was fetched again at once | Left out | Put back |

Keeping 0.2.0's orderer whole, beside the new one, would have been exact. But decisions and acceptance change at different epochs, so the two would have had to share a DAG. Stowing, the shelves and the allowance stayed out at first. That was wrong: [a third reader](#a-third-reader) showed that two of them are needed.

### The stall on slow links
The seed had not been kept. A world of bare orderers didn't show it (a longest gap of 1.4 s in 200 worlds). Whole replicas did, with the liars near everybody and the honest signers up to 100 ms apart: `slow_twins_test.go`. The liars' blocks complete each quorum at once, so the round time and the linger shrink to nothing, and the honest signers miss each other until the linger has doubled several times.

A signer whose quorum rests on suspects now waits up to 500 ms for the other live peers. In 121 worlds the longest gap between epochs fell from 4.15 to 2.4 s, and the epochs in 30 s from 367 to 326. That was before one more change: it doesn't wait in a round that it or the peer has skipped, which had cost a test on fast links half its epochs.

### The limits that had been loosened
| limit | now |
|---|---|
| A twin for each signer leaves 150 epochs | Put back. The run has exactly 150. |
| Unvouched twins take 96 MiB | Put back. The run holds 66. |
| The deep rule holds 64 twins of a megabyte (then 128) | 96: two liars' budgets of 48 MiB, as in 0.2.0. The first limit counted only the author's. |

### Gaps in the log
The simulation found two faults where the rule meets [gaps](log-gaps.md).

| seed | fault | mend |
|---|---|---|
| 1034 | A signer with a gap waits for a quorum in the round before its highest block. A liar's block is now accepted on headers, where that round has no quorum. Three such signers waited for ever. | A block whose round has yet to begin is stored under the round before. |
| 1000000000890 | A release was first recorded as the block's bare header. After a gap a header can follow its block for another reason, so a restart dropped a block that it needed. | A release has a tag of its own. |

### A checker's mistake
Two seeds in about 3,000 failed the check of fee rates. It took a signer's last *ordered* block for its latest word, while the plan passes over a late block that follows a later one. The check now does too, and both histories pass unchanged.

### Two failures that were the tests'
| failure | first guess | cause | mend |
|---|---|---|---|
| Seed 1000000004840 (2-of-3) refused a request for funds that the ledger had. | The fast commit outruns the wait for the ledger's views. | The treasury knew every deposit, 197,839,794. It owed 99,847,202 to an earlier request, which was never paid since the group later held it and closed. The check allowed only for requests that were paid in the end. | It also allows for an admitted one, until the first pause that can hold it. |
| With CPU to spare the group ran 332 rounds against 242, and the test wanted half as many again. | The pace is lost. | Rounds were as short as before the fast commit: a median of 1.7 ms against 1.6, and 4.1 without the speedup. But a payment takes about six rounds in place of eight, and the group is silent until the next. | The test compares the third quartile of the rounds' lengths, with the same workload and ratio. |

## A third reader
Six faults in a few minutes, two of which took only one liar. None was a fork. The tests are in `formats_test.go`, `own_chains_test.go` and `review_test.go`.

| rule | attack | before | mend |
|---|---|---|---|
| deep | One compact block. Upgraded signers build on it, and 0.2.0 can't read it. | A mixed group stops for good. | It is refused until the last deep epoch is certified. |
| vouched | A block of format 1 is released, soon after the line. | No signer can start again. | Its header has the header's tag, so the log no longer gives it back as a block either. |
| deep | Two liars keep rounds undecided, with a signer down. | 1 GiB in 154 s | Stowing is back. |
| deep | Two liars show each of five connected signers its own chain of 85 MiB. | A stall for good | The allowance is back. |
| vouched | Undecided rounds are filled late, with a signer down. | 1,152 MiB in 143 s | Late blocks that outrun are refused too. |
| both | Liars hold back one signer for a while, and go on once the network is sound. Each block of theirs comes just before the linger ends. | Up to 12 s, as before this rule | None |

With stowing and the allowance, the deep rule again takes any complete block in a vacant place, and refunds it at once. `oversized-epoch` needed both to pay. So of the old machinery only the shelves are gone, until the deep rule itself can go.

## Timings of the whole rule
Nine separate machines, with one core for each signer. This is the branch before the third reader's mends, beside commit b5926a4: three runs of each, in turn, of 12 s at 2,000/s and 10 s at 20,000/s. All 24 passed their checks.

| load | figure | with the rule | without |
|---|---|---|---|
| 2,000/s | p50, ms | 43, 45, 42 | 47, 48, 43 |
| | p99, ms | 87, 95, 93 | 90, 93, 82 |
| 2,000/s, two dead | p50, ms | 49, 59, 62 | 54, 62, 56 |
| | p99, ms | 83, 112, 106 | 126, 120, 114 |
| 20,000/s | confirmed a second | 18,431, 18,746, 18,617 | 18,432, 18,105, 19,395 |
| 20,000/s, two dead | confirmed a second | 11,420, 11,329, 12,539 | 11,240, 11,649, 11,689 |

No loss shows. With all up the p50 is 1 to 4 ms lower in each pair, which is within the spread between runs. At 20,000/s seven signers were barely overloaded.

## Still open
- `TestLiarsThatGoOnAfterOwningTheNetworkCostUnderFiveSeconds` fails, at 12 s. So the aim of 5 s is not met. The games missed it, since their liars fall silent.
- Under the deep rule the setup of `TestTheCertificateThatExcusedAParentSurvivesARestart` fails. A twin counts once a waiting block needs it, so the peers decide the epoch themselves, and nobody is left behind. The rest of that test passes without the setup's check.
- The deep rule's budgets are not those of 0.2.0: in a stall they have less room for twins, and nothing is kept for laggards once its place has been closed for 16 epochs.
- While a group needs a liar in every quorum, empty undecided rounds pile up at four a second, and a signer that returns must sign a block in each. That is outside promise 5 while it lasts, but a long attack makes the return slow.
- The blocks after a gap wait in memory, whatever their size.
- Liars can keep an idle group running rounds, since any signer may begin one. A rare seed passes the simulation's cap on events that way.
- The 20,000 simulated histories have not been run on the final code, nor have all the planted bugs.
- Nobody else has read the mends after the third reader. No directed test takes a stowed block across the line.
