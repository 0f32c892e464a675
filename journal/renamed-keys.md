# One rule for the keys that version 1 renamed

**Problem.** Version 2 looked for a retry under the *retired* names, those that had left the policy by the upgrade, if the batch's key was not in the charter under its present name. That gave three wrong answers:

- A key that was renamed and named back looked untouched, and its retry was paid again.
- Any later key counted as touched, so a new requester could be told `confirmed` with a retired one's record.
- A status read said `unknown` of a request that 0.1.0 had called `confirmed`, and that a retry would find.

**Cause.** Ids belong to a name, and the past belonged to a key. Under version 3 it belongs to the name: one that is older than version 3 has the retired names behind it, and a later one has nothing. One search, `searchPast`, sorts an old record into the requester's own, possibly its own, or another's. Reads and submissions both use it.

## What the state can tell

| source | what it shows |
|---|---|
| The charter | Each founding key's first name. That name's old ids are certainly the key's. |
| The read's credential | Nothing more. From version 2 on a key has one name, and the charter's evidence is filed under that. |
| A record | A name, and under versions 1 and 2 no key. |
| The list of names | Which there were, and in what order they first came. |
| Old policies, approvals and batches | Nothing. They are dropped. |
| The count of changes | If it is 1, the whole history. But a back end that got a new name and a new key in one change is still the same back end, and version 2 may have answered it with the old record. |

So "renamed to `interim` and back" and "another requester `interim` came and went" can't be told apart. In the first, `unknown` is false. In the second, `confirmed` is, and ids such as 1, 2, 3 make that likely. A submission brings an address and an amount as evidence. A read brings only the id.

## What a read shows then

| option | what goes wrong |
|---|---|
| The record, and the id alone matches for retries too | An unrelated requester reads `confirmed` for an id that it never sent, sees another's payee, and gets `conflict` for its own payment. |
| The record, but retries must match in content | The same false `confirmed`, and the status goes back to `received` when the requester sends its own. |
| `unknown`, until a matching retry claims the record | I built this first, reasoning that a client answers `unknown` by resending. But the status still went back across the upgrade, and a back end may answer it with a new id. |
| **`ambiguous`, until a submission settles it** | The caller must handle one more error. |

A matching retry *claims* the record: a small page, which goes in the hash chain. Other content is a new request under the reader's own name. Either way the next read is certain.

Reads change no state, so they follow version 3's rule under versions 1 and 2 as well. Otherwise the status would pass through `unknown` for the days of an upgrade. Version 2 still pays the retry of a key that was named back, so until version 3 the message says to wait.

## How it is said

These were weighed by reading both releases' clients. Only the last was built, and `test/upgrade` runs all three command lines against it.

| form | with the clients of 0.1.0 and 0.2.0 |
|---|---|
| `unknown` with a new field | They drop the field, and show the false answer. |
| A new status, or `unknown` with an error | They take it for a lie and go on asking. In Go, the look-ups behind `Withdraw` have no deadline. |
| The call fails with a new code | Go's decide by the code whether an error is final, so they go on asking too. |
| **The call fails as `forbidden`, unless a header asks for the error in the id's own result** | They stop at once, and show the message. Their payout files read every id first, so a file with such a row needs the new program, or the row sent alone. |

A query parameter would not do, since signers of 0.2.0 refuse unknown ones. The new clients ask for the error by id, because payout files and confirmations must go on. They still fail the caller's `Status`, with the results attached: a program that only compares the status with `unknown` would otherwise miss it.

## What can't be mended

Version 2 didn't store how many names there were when it began. With the names `a` (retired), `b` and `c`, either `c` was added later, or version 1 listed it with a key that it had moved from `a`. I first meant to infer the count, as the charter's names plus the retired ones. That fails if version 1 also added a requester, and then pays twice. Version 2 may also have answered `c` with the old record already, and that answer must stand. So a name from under version 2 keeps its past. It gets a wrong answer only for the same id, address and amount as a retired name's request.

A name that is still listed keeps its ids to itself, unless the charter shows that a key left it. Counting those as possibly another's would cover any move of a key, but would merge equal payments of two live requesters in every group from 0.1.0 that has two.

A key that only version 1 listed, outside the charter, left no trace. Under a name that is first listed under version 3, it is a new requester.
