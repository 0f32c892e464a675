# Waits go by uptime, not by the time of day

**Found by** independent testers, on real processes, in a fourth round of finds in this mechanism. Each is a step of the wall clock that passed for time, or hid it:

| clocks | result |
|---|---|
| All went back a day in a busy group, and rose 7 hours. | An hour's delay ended after 15 s. Release 0.5.0 kept it. |
| Three were slow and four slightly fast, and all were mended. | The same. |
| Three were slow and were mended, with two signers down. | 160,000 left under a limit of 100,000. |
| All were set back in an idle group. | A review stayed pending. |
| Three of five running ones leapt. | No verdict for a window. |

**Cause.** A block said only what time it was. [No rule](staggered-leaps.md) can tell a step from an idle spell by that, so [each](reviews-by-own-clocks.md) [fix](clocks-that-dip.md) was a guess.

**Fix,** in plan 6. A block also has its host's uptime (`CLOCK_BOOTTIME`) and a hash of the boot's id. The plan sums each member's gains into a steady clock. A wait starts from all members' last readings once its cause is committed, and ends when a quorum has each gained its length. `treasury/steady.go` has the argument. Reviews and the volume share `rules.Start`, and `stopwatch.go` is gone. A signer stores nothing for it, so restarts and empty disks don't matter.

Each member has its own deadline. That replaces an alarm on the fifth clock, its rechecks, and the rounds that waited for a dead signer's reading to lapse.

The steady clocks begin at the last wall clocks of plan 5, so its reviews and amounts run on with no conversion.

## Options

All but the built one were only reasoned through, except the first encoding.

| option | verdict |
|---|---|
| One steady time for the group | Members' clocks must then be pulled together. A liar in a bare quorum makes that lose time for good, and the refusals that follow are false. |
| Count each member from its first block after the start | If two signers return and two others leave, the wait begins again, with right clocks. |
| **Count the absent from their last block** | Built. They finish early, but any quorum has an honest voter. |
| End a wait at three members, since steady clocks don't leap | Three reboots with wrong clocks would skip it. |
| Count nothing for a reboot | A group that is off overnight would lack its next day's volume. |
| Cap a reboot's gain by the group's time | One slow clock in a bare quorum would lose whole idle spells. |
| A new field in the block | A liar could make blocks that only upgraded signers accept. |
| Encode it as an ignored report, in 34 bytes | Tried. A copy over 2 Mbit/s under load was not ready after 20.8 s, where it took 16.5. One world of slow twins failed too. |
| **As an ignored span, in about 13 bytes** | Built. That copy takes 15.3 s. |

**A wrong guess.** I first let a liar's clock stop at a ceiling. It then ended no wait after it was honest again: seeds 4930018, 4930048 and 450004930005 (`TestAClockThatHasLiedCanCountAgain`).

## What remains

Only the wall clock spans a reboot, from the member's last block to its first new one. A signer makes a block when its clock is set by over 5 s, so earlier steps stay out of that.

My first version kept such a gain for good, so five hosts that booted fast one after another skipped a wait, where release 0.5.0 didn't. The plan now keeps each member's last 64 reboots, and takes off them whatever its wall clock is set back by later (`TestHostsThatBootWithFastClocksInTurnShortenNoWait`). That only subtracts, so the argument stands. A wait that spans a reboot can be longer by such a step.

Five hosts that are fast at once after a reboot look like time passing, and nothing can tell. Three suffice if two signers were long away at the start, which release 0.5.0 bore (`TestThreeHostsThatBootFastShortenNoReviewThatTwoSignersMissed`, expected to fail). Untried: count reboots only as far as the group's wall time has also moved since the start. That needs a third deadline for each member.

A clock that is behind after a reboot loses up to the time since the last block, and a frozen virtual machine loses its pause if its uptime stops.

An independent tester of this change found three bugs in it, on real processes:

| how it showed | cause | fix |
|---|---|---|
| Three hosts booted slow and were mended. A request within the limit was refused for good. | They had lost the idle spell, and still backed the refusal. | A step ahead after a reboot counts against refusals, but ends no wait (`TestHostsThatBootedWithSlowClocksBackNoRefusal`). The request gets `short_of_volume`, where release 0.5.0 pays. Giving the time back would let a mended clock skip a wait again. |
| With one slow clock in a bare quorum, estimates ignored the limit. | Reads took the idle spell to begin at the group's time, which stood still. | They go by the leading clocks (`TestASlowClockInABareQuorumMisleadsNoRead`). |
| A clock that was slow at the upgrade held up an older review, though it was mended. | Plan 5's docket has one time for all, which that steady clock had yet to reach. | The plan keeps the clocks as of the upgrade, and credits those that trailed the quorum (`TestAClockThatIsSlowAtTheUpgradeHoldsUpNoReview`). |

**Cost.** 13 bytes a block. Once a steady clock is over a second from the time of day, which mending no longer undoes, each pending request and each slice of volume stores about 42 bytes more. So do those that begin while a signer is down. A signer that was away for over a window before a payment backs no refusal for it.

## Tests

`TestEveryReviewTakesItsTrueTimeWhateverTheClocksDo` and `TestEveryWindowTakesItsTrueTimeWhateverTheClocksDo` mix steps, reboots, absences and liars in five thresholds. No wait ends early, and with an honest quorum none is 3 s late, beyond what a clock was set back by after a reboot. Each passed 1,000 seeds. Seven expected failures are plain tests now.

The simulation allows no error in a wait, except under earlier plans and in the third of its seeds where every restart is a reboot.

On real processes, a delay of 30 s took 30.1 to 30.2 s, and the volume's window held, when all clocks went a day back or two hours ahead, across a restart, an upgrade from 0.5.0, a swap of signers, and a reboot of all. A time namespace stood in for the reboot. With all clocks set ahead during it, the delay took 7 s.
