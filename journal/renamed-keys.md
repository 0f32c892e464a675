# One rule for the keys that version 1 renamed

**Problem.** Version 2 looked for a retry under the *retired* names, those that had left the policy by the upgrade, if the batch's key was not in the charter under its present name. That gave three wrong answers:

- A key that was renamed and named back looked untouched, and its retry was paid again.
- Any later key counted as touched, so a new requester could be told `confirmed` with a retired one's record.
- A status read has no key, so it said `unknown` of a request that a retry had just found.

**Cause.** Ids belong to a name, and the past belonged to a key. Under version 3 it belongs to the name: one that is older than version 3 has the retired names behind it, and a later one has nothing.

## What a read may show

A retired name may have been the same back end, or another with the same ids, such as 1, 2, 3. The state can't tell. A retry brings an address and an amount as evidence. A read brings only the id.

| option | what goes wrong |
|---|---|
| The id alone matches, for reads and retries | It needs no state. But an unrelated requester reads `confirmed` for an id that it never sent, sees another's payee, and gets `conflict` for payments that version 2 made. That is the second fault again, and wider. |
| The id alone for reads, the content too for retries | The same false `confirmed`, and the status then goes back to `received` when the requester sends its own. |
| The first, only for names that look renamed | A name that was added under version 2 looks the same, as below. |
| **A retry that matches claims the record** | Until then a read says `unknown`. The client's answer to that is to send the request, which is safe. |

A claim is a small page, and goes in the hash chain. After it the id is the requester's for reads, waits, retries and conflicts alike, through one function. These options were weighed on the tests' histories; only the last was built.

## What can't be mended

Version 2 didn't store how many names there were when it began. With the names `a` (retired), `b` and `c`, either `c` was added later, or version 1 listed it with a key that it had moved from `a`. I first meant to infer the count, as the charter's names plus the retired ones. That fails if version 1 also added a requester, and then pays twice. Version 2 may also have answered `c` with the old record already, and that answer must stand. So a name from under version 2 keeps its past. It gets a wrong answer only for the same id, address and amount as a retired name's request.

A key that only version 1 listed, outside the charter, left no trace. Under a new name it is a new requester.
