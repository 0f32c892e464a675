# Ready while behind, after a short cut

**Found by** the work on [true health](true-health.md), which left it open.

**Cause.** An idle signer doubted itself only after 0.8 s of silent links and a further second without an epoch. If the cut healed sooner, old messages moved its order. In the test it was `ready` at epoch 16 of 262.

**Fix.** If its links return while its test of the quorum is still open, it is not ready until the group has ordered a new block of its. `TestASignerThatWasCutOffWhileIdleIsNotReady` now also has cuts of 1 and 1.5 s, and fails without that.

**What failed.** Doubting as soon as the links fall silent. A signer that has a quorum through relays then left `ready`, and one without a quorum asked its peers half as often again. Two tests caught it.

**What is left.** During a cut a signer is `ready` for up to 2 s, and after a cut under 0.8 s or a freeze under 1 s it is so while it reads what it missed. Nothing tells it of those, short of a timer or a round for each idle group. Its answers are not stale, since each goes through a quorum.

**Cost.** One more read after such a cut.

## A signer that hears nobody

**Cause.** Once its links fell silent, an idle signer gave relays a second to bring it an epoch. It did so even with no link left to carry one.

**Fix.** It is then `no-quorum` at once. That spares the signer with a quorum through relays, which the first attempt had caught. It changes what is reported, and not which calls are taken. `TestASignerThatHearsNobodyIsNotReady` fails without it.

On real processes, with the other six frozen in an idle group, `/readyz` failed after 1.64 to 1.77 s on 0.3.0, and now does after 0.62 to 0.85 s (five times each). It was back within 0.2 s of the thaw in both.

**What can't be mended that way.** A cut under 0.8 s looks like the gap between heartbeats, which are 0.3 s apart, and one lost packet. A signer that still hears one peer may have a quorum through it, and finds out only by waiting for an epoch. `TestASignerIsNotReadyWhileItIsCutOff` stays expected to fail. Being `ready` for up to 64 old epochs after such a cut is unchanged too.

## Asking, in place of guessing

Both mends above shortened the time for which a cut-off signer said `ready`, and neither could end it: they guessed from silence. Now `Signer.Health` says `ready` only after a poll of the read index that began after the question. `/readyz`, the page, the metrics and `GET health` all use it.

| option | outcome |
|---|---|
| A read through the order (`View`) | Every scrape would run rounds in every idle group of a host. |
| A look-up of no ids | It needs the ledger's marks to be sure, so a sound signer would leave `ready` while the ledger is down. It also runs rounds while a request is held. |
| **A poll that needs only the epochs** | Chosen: twelve small messages, and no round. If the answers don't come it goes through the order, so a signer with a quorum through relays stays ready. |

The price is that a cut-off signer takes up to 1.5 s to say no. A signer that can't get level within that time, however well linked, says `catching-up`.

`TestASignerIsNotReadyFromTheMomentThatItIsCutOff` runs real signers, and failed before for a lone signer and for one among four. The simulation's test read the replica's own report, which still can't know of a fresh cut. It now asks as `Health` does, and also checks that this costs no round.
