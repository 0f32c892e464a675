# Making health true

**Problem.** Release 0.2.0's health was false in five ways. Each is now a test in `internal/lab/sim/health_test.go`, `duties_test.go` or `internal/server/signer/stall_test.go`.

| on 0.2.0 | cause |
|---|---|
| `too-few-signers` while all seven paid | A signer told its peers of its trouble only when that changed. The probe that would have corrected it is put off by every epoch. |
| `no-ledger` and `too-few-signers` in turn under overload | "The oldest template is 2 s old" counted as stuck. In a long queue each one is, first without its signatures and then with them. |
| `ready`, 724 epochs behind in the test | "Behind" rested on standings. A signer that makes progress asks for none. |
| An empty treasury passed | No cause covered it. |
| A hung loop gave the phase `ready`, and no peer named it | The last answer was served again. Heartbeats come from the links' goroutines, not from the loop. |

No message could change, since 0.2.0 drops what it doesn't know, and an upgrade takes days. So everything below uses what 0.2.0 already sends, and judges its signers too. Options without figures were rejected on paper.

## A lost word

| option | verdict |
|---|---|
| Put the trouble in blocks | A signer in trouble often makes none, nor does an idle group. It also changes their format. |
| The sender repeats for a while after each change | 0.2.0 doesn't, and any while can be lost. |
| **The troubled repeat, the hearer asks again, and a word expires** | Asking mends a lost "I am well", also from 0.2.0. Repeating mends a lost "I am not". Expiry covers a peer that can't be asked. Nothing is sent while all are well. |

The set of peers that missed the last test of the quorum could go stale in the same way. It is now derived from their latest blocks.

## Overload

I first blamed the ledger's feed: a signer that drops its stream for want of room called itself `ledgerless` while it opened the next. That was wrong of it, and is mended, but the logs of a real overload showed only the other cause.

Damping the log would have hidden the flapping and left the falsehood. One signer said `no-ledger` for 89 s of a run that confirmed 4,300 a second. So a stall now needs the group's own count of payments on the ledger to stand still for 2 s. One transaction that is held up for 30 s still shows while others pass.

`quorate bench --rate 40000 --duration 12s --coins 100000`, two clusters at once on eight cores of a busy machine. They confirmed 3,900 to 5,300 a second. Lines in the seven logs:

| | `no-ledger` | `too-few-signers` | a peer named |
|---|---|---|---|
| 0.2.0, one run | 32 | 32 | |
| First version, one run | 1 | 0 | 195 |
| With the rule for overload below, two runs | 0 | 0 | 0 |

Those runs still logged `no-coins` once or twice at each signer, and so it now needs the same standstill. Starved signers logged `unresponsive` five times in the three runs, which was true.

A last run of the final code, alone on four cores, confirmed 3,500 a second and logged no `no-coins` and no name. Each signer logged `too-few-signers` once, in a run whose longest pause in payments was 2.8 s. Its reason called all seven `recovering`, which is the only word that 0.2.0's message has for a signer that has the ledger and can't sign yet.

## Being behind

After a cut, TCP delivers what was missed in order. The signer runs epochs at full speed, and nothing that it has read says that there is more. An answer to a question would queue behind the rest.

| option | verdict |
|---|---|
| Compare blocks' clocks with its own | A wrong clock would make it unready. |
| The epochs that three peers' blocks attest | Right when messages were lost, and blind to a queue. Kept as one half. |
| **Its own blocks must be ordered** | Peers order them where they are. So old epochs hold none of them, and after a lost quorum the signer waits for a new one. If the group is idle it runs a read. |

With two real signers cut off for 3 s at 1,000 a second, both said `catching-up` from the heal, for 130 and 160 ms.

This changes only what is reported. Such a signer still takes calls, which go through the order and are safe. Refusing them would add rounds to every return of a quorum. For its first 2 s a cut-off signer still says `ready`.

## Frozen or cut off while idle

The first mend for a freeze looked for a missed alarm. An idle signer sets none for 15 s, so it missed nothing. `TestASignerThatFrozeWhileIdleGivesNoStaleAnswer` stops a real process for 1.5 s while the others pay. On waking it was `ready` in its health, its metrics and `/readyz`, and its stream of events sent the old cursor as a sign of being in step. The balance, the rules, lists and statuses were never stale, since they go through the order.

| option | verdict |
|---|---|
| Every signer wakes each second | A timer and a turn for each idle group. Rejected on paper. |
| Every call for health runs a read | A scrape would make each idle group run rounds. Rejected on paper. |
| **A gap in the peer network's ticks, or a long turn of the loop** | The process ticks every 100 ms in any case. The loop looks at the last tick's time before it takes any event, so it doesn't matter which goroutine wakes first. |

That replaces the missed alarm, and the threshold fell from 2 s to 1 s, where a loop is already `unresponsive`. Each such freeze costs each group one read. A leap of the wall clock counts too, since the monotonic one stops in a suspended machine; that was not tried on one. Bare cursors now need `ready`.

A silent cut had the same hole. Links count as silent after 0.8 s, and the test of the quorum then had 2 s. If the cut healed sooner, old messages moved the order: in the simulation a signer was `ready` at epoch 14 of 506. With too few links, one second without an epoch is now enough. Requiring every signer's own block to be ordered within 2 s would cover shorter cuts too, but would call a slow, healthy group `catching-up`, and was not built.

What is left: after a freeze of under 1 s, or an idle cut of under 1.8 s, a signer is `ready` while it reads up to 64 old epochs.

## Funds

One refusal is a mistyped amount, and must not fail `health` for a day. So the cause is a treasury that can't pay the least amount, or ten refusals in a row of which it still can't pay the smallest. Both are read from the state, so signers agree, a restart forgets nothing, and a deposit ends it. A group that was never asked passes, since operators check `health` before they fund it.

## Duties

Each duty is a number that the peer must raise to where the group was 5 s ago. So a peer that trails a busy group by a little is never named, and one payment is enough to name a frozen one.

The hard part is clearing a peer in an idle group. A restarted signer's last blocks have nothing from the ledger, and a thawed one may have missed the last rounds. Its word can't clear it, or a signer that answers and does nothing else would pass. Its word only earns it one read, in whose rounds it can deliver. Repeating that read would keep an idle group awake for ever.

Reports can't be counted directly. Three make an entry take effect, and a signer that is further from the ledger rightly sends none. A block's fee rate shows that its author has a stream.

Signatures are the weakest. Shares go only to a collector, which at light load is one signer for 128 templates, and the slowest signer often finds the work done. So a run of 16 misses counts, and only that collector can tell. A hung signing pool is seen by all, through the backlog in its blocks.

My first version passed the simulation, and then named healthy peers 195 times in a real overload: the same mistake as 0.2.0's, of taking late for absent. Signatures are now not judged while signing takes the observer over 500 ms. The price is that a peer whose signing hangs during an overload is named only after it.

Every seed now ends by checking that no stall or name is left over.

## False names that later seeds found
| seed | cause | mend |
|---|---|---|
| 2271 | A signer that doubts a collector collects too. Its peers can't know that, and it missed all their shares. | Only a slice's first collector counts misses. |
| 9344 | A peer missed slices while it was down, and came back so level that no block of its showed it. | Misses are forgiven while a peer is unlinked, or says that it is in trouble. |
| 2355 | A peer's one chance went on the rounds of its own recovery, before it read the ledger. | Further chances, at doubling intervals. Having the peer make a block once it reads the ledger would not have cleared 0.2.0. |
| 1000738 | A liar's block of a far round stood as its latest for good. | Only accepted blocks count. |
