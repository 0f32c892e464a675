# Two checks that seemed wrong, and the simulation's exemptions

An independent tester of the order traced 18 failing seeds to two checks, and proposed others. This is the second reading of those, and of everything that the simulation excuses.

## Held requests were owed within 5 s
**The check was wrong.** A held request is not to be paid until the rules allow it. In seven seeds of 0.3.0, nothing else was owed.

The proposed check took the signers' word for that. It would have passed a request that is held for no reason, and one that stays held for volume after a window of a second has passed, as [a slow clock](slow-clock.md) once made it. So `rightlyHeld` also wants, from the simulation's own books:

- a pause that met the request without its key;
- a policy that lacks the key, forbids the amount, or has a volume window longer than the 5 s.

Reads keep their 5 s, and the time for a payment counts from the release. All seven seeds pass on 0.3.0 with this check, each by that path.

## Health was read after 20 s
The manual gave a collector a minute to forget missed signatures, so the proposed check waited that long. But a sound peer was named for that minute, and an alert on it is false. **The check stays as it was**: the fault was the product's, and is [mended](outrun-signer.md).

## A refused resume failed the run
Fresh seeds showed a third mistake. Under rules 2 a signer refuses a resume that would pay a removed key's request, and the check allowed no final error. It now allows that one, if the signer's rules are below 3, and it is paused with requests waiting and a key removed. Seeds 6300270, 6300603 and 6300732 then play on, and pass.

## What is still excused
| exemption | why it stays |
|---|---|
| The 5 s become 50 hops on slow links | A read and a payment take a dozen rounds, and each a hop or more. |
| Copying is deducted | Its time grows with the state, and with chunks as small as 2 KiB. The 30 s still bound it. |
| No verdict while messages are lost, or the ledger is slow | The promise is for signers that can talk, and a ledger that answers. Both end before the 30 s begin. |
| No verdict with two unsound members | Three intact signers are too few to level two. That is a stated limit. |
| No verdict if two members lack lost blocks | They would have to sign rounds twice, which [paid an id twice](giving-up.md). One such member is not excused, though it waits too. |
| Pages and blocks are struck only where a peer has them | Otherwise no copy is left, and waiting is right. |
| Nothing is owed in a pause, nor what a closed group holds | The operators decided so. A hold must have had its pause. |
| One accepted transaction counts as paying | A backlog may take longer than 5 s. The 30 s cover all of it. |
| The 30 s start again after a volume window | A window of a minute is longer than they are. It must release something. |
| Liars are reformed if the quorum needs them | Five honest signers are the promise's premise. |
| Intake limits of 120 and 240, once 10 and 60 | Room is still dealt out by rounds, so 10 is one request a round. Not tried again. |
| Admitted requests claim funds until a pause; a fee rate is the latest word | These were the checker's mistakes, and follow the documented rules. |
| A queue of a minute, in the test of a flood against an empty wallet | It is the test's premise. With the default, the quiet requester is served and 3,350 are refused in a second, where 1,500 are wanted. But only 600 queue, too few to outlast a second look. |

Three went with their causes: the wait for wrong clocks to be mended, counting a signer that gives up on gaps as a fault, and [lost certificates](last-whole-state.md). Without the first, about one seed in 1,500 fails on [a tie between clocks](own-clocks.md#the-seed). That is a known issue, so the check doesn't excuse it. The rest of the list had been tightened before. No other cause has been mended, so nothing more came out.

## The outside check's exemptions

| exemption | now |
|---|---|
| After a repair, health could go on showing `no-coins` | Gone, with [tight backlogs](tight-backlogs.md) |
| Under `go test`, a signer could be falsely `ready` for 10 s | 3 s, as for the command. The most in eight runs on four contended cores was 0.6 s. |
| No run under `go test` had a spell without a quorum. Nobody had meant that: its seed draws none in 25 s. | `TestPromisesHoldWithoutAQuorum` has one of 4.4 s, and fails if nothing was sent in it. |
| Under `go test`, a pause has 10 s, where the command has 1 | Stays. It includes starting three commands while other tests have the processors. The slowest in those runs took 0.45 s. |
| Outages and pauses are taken off the 10 s | Stays: the promise is for a quorum that may pay. |
| So is a flood's queue, for up to a minute | Stays. Draining is [a matter of capacity](backlog-after-an-outage.md), and a known issue. |
| `no-funds` is helped by a payment, after ten real refusals | Stays. That stall is meant to last until a request can be paid. |
| A settled resend needn't be answered without a quorum | Stays. A signer that is cut off can't know that the key is still listed. |
| An upgrade's last three signers get no faults | Stays. A version of the plan still begins without a signer that stays away. `test/upgrade` plays that. |
| Bits flip only once all run the present program | Stays. The check doesn't know which release it upgrades from, and the older ones give up their disks. |
| Liars run the true program, and local runs lose no power | Limits of the tool |

The simulation's list above was read again, and no further cause is mended. Three of its tests could hide a broken promise behind the failure or the pass that they expected, and no longer can: those of held requests, idle rounds and slow twins.
