# A retirement stranded its held requests

**Found by** independent testers of the plan, of recorded histories and of handovers.

**How it showed.** A request waited only for volume when its treasury was retired. It stayed `received` for ever, and every cancel was `too_late`, so the back end could never refund it. An id that came after the vote couldn't be cancelled either.

**Cause.** A retirement used the code of a close, which gives held requests up and records no new id, so that a handover stays final. The resume after a close did the same.

**Fix,** in plan 6.

- A retirement or a close cancels the held requests, and the vote on one treasury lists them. That happens before any handover exists, so no request needs giving up.
- A retired treasury among others bars unknown ids until its group closes.
- After the switch, a group that holds any request wakes its treasuries, 256 in an epoch, and cancels what plan 5 stranded. It refuses a close until that is done.
- A group of one may have exported a handover after its retirement. There they are cancelled only on request.

The first idea was the code `expired`. But the manual has that follow only `pending`, and the Go client takes it after `received` for a contradiction.

**Still open.** What a close under plan 5, or a salvage, handed over as unpaid stays `received` in both groups.

**Tests.** `stranded_test.go`. `TestAllFeaturesAtOnce` no longer excuses a retired treasury, or a group that closed under plan 6.
