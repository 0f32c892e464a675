# A hold ends only by a vote that says so

## The problem

After a theft, an operator edited an old policy file, which listed the stolen key. The fifth approval paid the thief's held request, and nothing had mentioned it. Emptying a deny list did the same. Nothing could end a held request, so the runbook had to say "never list the key again".

## A policy states what it releases

| option | verdict |
|---|---|
| A warning in the command | Approvals can be signed elsewhere, or ahead for a later version. |
| A flag in the change | It consents to any number. |
| The exact list, or its hash | A deposit can release one during the vote, and void it. |
| **Their number and sum, as upper bounds** | Chosen. |

Bounds are enough because requests become held only when a change takes effect, and that voids all approvals. So the set can only shrink during a vote.

A request counts if the new policy permits it and the old did not, even if it then lacks funds: the next deposit would pay it with no vote. One that is permitted already counts only if the policy could give it room. So the urgent removal of another key needs no flag.

The first version simply skipped a policy that understated. But only one change can be due at a time, so replays of its five approvals could have kept others out. It now raises the version and does nothing else.

## Cancelling

A cancel names all held requests, one requester's, or ids. Numbers were the first idea, but approvers can't read them, and an unknown id has none. A requester's own cancel will need that.

The record keeps its admission, and only its place changes. Writing a refusal there would have rewritten the past: the event of its admission is read from the record.

Three things assumed that `refused` never follows `received`:

- A signer proved a recent outcome from the chain, which has the admission. A cancel is now proved on demand.
- Both clients took signers on either side of a cancel for liars.
- Waiting calls heard only of later steps towards payment.

A request that a close has given up can't be cancelled, since a closed group has exactly one handover. Nor can an inherited one, which a salvaged group may have paid.

## A case that was staged anew

A closed group advised a resume that did nothing, for a request whose key was removed twice. Setting that up lists the key again, which now needs `--release-held 1`. With that flag, the status advises a cancel, and the cancel frees the export. `TestAHandoverCarriesCancelsAndNeverChanges` has a cancel that frees a handover.

## Typed changes

A close travelled as a resume, and a sweep as a policy. Each now has its own first byte. A pause, a resume and a plain policy keep their bytes and digests.
