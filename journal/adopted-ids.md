# A vote can add an id that a salvage lacked

**The problem.** If the requesters' records lacked a paid id at a salvage, the successor inherited its payment as unassigned. The tag proved the id later, but an assignment names a request by its number, and that id had none. It stayed `ambiguous` for good, and so did every other withdrawal of that address and amount.

| option | verdict |
|---|---|
| Drop the payment | The id could then be paid again. |
| Note the id beside the payment, with no record | Every read, the handover and the salvage would need a second place to look for ids. |
| Reserve numbers among the inherited ones | The charter fixes their count, and existing successors have none spare. |
| **Give the id the next number, as a confirmed record with no template** | Chosen. One index finds it, and the next handover carries it like any other. |

The price is that a number no longer tells whether an earlier group paid a request. I found five readers that relied on that: the plan's status, the audit, the check whether a successor has paid, and the salvage's writer and checker. A record now says `adopted`. A folder from before the vote can't vouch for a handover that has the id. That is deliberate: otherwise a lying salvager could give any unassigned payment to an invented id, and the true one would be paid again.

A new form of change would make a block valid at some signers and not at others during an upgrade. So an adoption is spelled in ordinary entries whose numbers no request has, which plan 6 passes over.

**Tests.** `TestAProvenIDThatTheSalvagesRecordsLackedCanBeAssigned` goes on to a third group. `TestAnAdoptionChangesNoOutcome` has the entries that must do nothing, and `test/cli/uninherited.txtar` ends in an audit.
