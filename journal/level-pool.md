# A level pool

**Problem.** An exchange gets more deposits than it makes payments, and a payment usually takes one coin and leaves one. So coins pile up: 73 of the 191 live bytes that each request adds, in the study of age. They can't go to an archive, since the plan needs them.

**Built.** With `max_coins` and `merge_fee_rate` in its policy, a treasury merges its smallest coins, up to 64 at a time.

| question | options | chosen |
|---|---|---|
| How does a merge leave requests their reserve and their bound on fees? | Prove the guard's invariant across a merge; or merge only while no request waits | The second. The invariant is about waiting requests, so there is nothing to prove. A treasury that keeps up ends most epochs with none waiting. |
| How much signing may it take? | A number for each epoch; or a few unsubmitted merges in the whole group | The second. It needs no constant that depends on the machine, slows down by itself under load, and puts at most 256 signatures ahead of a payment. |
| And of the volume limit? | All the headroom; or none; or down to half the limit | Half. Fees count toward the limit, so the first would have merges refuse payments for good, and the second would let money leave uncounted. |
| Which coins count? | All; or those that pay for their own merge | The second. Otherwise a stranger's dust above the level would make every good coin merge into one. |
| What about fan-outs, which make coins? | A least `max_coins` of 8,192; or a level that rises with the payments in flight | The second, since most of 10,000 treasuries are small. With a level of 5 under ten payments an epoch, a test holds the fees within 2%. |
| Is it on in a new charter? | The study proposed 40 million. | No. Clients of 0.4.0 would refuse such a charter's unknown key, and no one count suits both one large treasury and 10,000 small ones. |

A merge that only reached the level would be followed by another after each deposit. So it takes 64 coins, or goes down to half the level.

**A wrong guess.** I took one merge at a time to be enough for 2,000 requests a second. The benchmark's load brings about 1.6 deposits for each request, which takes 50 merges a second. With the policy patched into `bench --duration 20s`, in one run each on a busy machine:

| unsubmitted merges | merges made | p99, ms |
|---|---|---|
| 1 | 720 | 56 |
| **4** | 988 | 75 |

A run without merging had a p99 of 237 ms in the same minutes, so the waits say only that the aim of 100 can be met. A level pool at that load costs 1.5 more signed inputs for each request. Near a group's capacity the merges fall behind.

**Checked** by 300 random histories against the plan's model, with restarts, liars, limits and leaping rates, and in the simulation's seeds of many treasuries.
