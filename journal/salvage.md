# Handing over a group that has halted

**Problem.** [Succession](succession.md) needs five working signers. For a halted group the runbook said to work out by hand which ids were paid, and to send the new group only the others. So any back end that replayed its queue was paid twice, which is the fault that succession had just mended for healthy groups.

A group ends this way for four reasons, and they differ in what is left:

| cause | the disks | the ledger |
|---|---|---|
| The keys were used elsewhere | know every id | has payments that were for no request |
| The ledger has another history | know every id, and call some confirmed that aren't | lacks payments |
| Too few disks are left | may each be behind | is whole |
| All disks went back in time | have forgotten ids that were paid | has those payments, with no ids |

## Options

Only the chosen one was built. The others were set aside by argument.

| option | why not, or why |
|---|---|
| Halted signers serve their list, and three must agree | Reads need a quorum and a ledger, so it takes a second read path. Three restored disks agree on a list that lacks paid ids. |
| The latest certified checkpoint | It trails the payments by up to 512 epochs, and has the same hole. |
| The successor holds any request with the address and amount of an unexplained payment | It needs no requester's help. But it puts a second index in the plan for ever, and holds honest repeats of a regular payment. |
| **One stopped signer's folder, judged by the ledger** | It covers all four causes with no change to the plan, the protocol or the file's format. |

The rule is that every payment on the ledger must have an id in the file, or go to an address that the operator names as foreign. A disk that is behind, restored or empty then fails the same test, and needs no case of its own. The requesters' records fill the gap. No vote is needed on outcomes, since the ledger shows them; only the ids rest on the disks, so the other operators run `check` against theirs.

## What is uncertain

- A request that the ledger has not paid is handed over as `received`, which a successor never pays. Paying it would be safe only once its coins are spent, and a signed transaction can be anywhere until then. That includes a request that was `confirmed` on a ledger that lost it: its status goes back, since the other answer is false.
- The ledger shows no ids. Forgotten requests with one address and amount take its payments in turn, so the txids may be swapped among them.
- At first any such requests that were left over were handed over as unpaid, on the argument that the payee's total is right once they are sent under new ids. That fails in an ordinary case: an id is refused, and the same payment is made under the next. The refused id was then called `confirmed`, and the paid one listed for sending again. Leaving the unpaid ones out is no better, since a replayed queue would pay the refused id. So more requests than payments is an error, until `--unpaid` names the surplus.
- A forgotten request to the treasury's own address can't be told from change. It is never paid, since the successor would send real money to the old keys.
- A forgotten request that matches no payment is left out, so the successor pays it when it comes again. A forgotten refusal is lost in the same way, unless `--unpaid` lists it. The last `check`, after the funds have moved, catches a payment that landed meanwhile.
- A request that the disk knows without a template explains a payment only if a requester's file lists it too. Otherwise it could stand in for a forgotten id with the same content, and nobody would be asked.

A misspelt requester's name would file the ids under a name that nobody uses, and explain the payments all the same. So an unknown name is refused, unless `--new-requester` repeats it.

At first a folder with no state counted as one with no requests. So `check` passed after one flipped bit in a volume, or with a mistyped path, and its operator seemed to have vouched for the ids. Going without a folder now takes `--without-data`.

## Not done

`check` can't tell a forgotten id from an invented one, so the runbook has the requesters read theirs back. The ledger's transactions are all held in memory, unlike in `audit`, which spills them. Neither that nor the speed was measured.

## The outcomes, and the check before a resume

| at the successor, an old id | is |
|---|---|
| whose payment the folder or a [tag](../docs/treasury.md#tags) proves | `confirmed` |
| whose refusal the folder has | `refused` |
| that has the address and amount of a payment with no proof | [`ambiguous`](../docs/salvage.md#payments-with-no-id) |
| that the folder or the records have, otherwise | `received`, and never paid. Once step 5 has passed, send those that are still owed under new ids. |
| that neither has, otherwise | new |

`salvage`, `move` and `check` hold all the old group's transactions in memory.

Until a [successor](../docs/succession.md) has paid a request, `resume`, `succession close` and `treasury retire` also hold its handover against the ledger. They refuse if the old group may have paid a request since, or has enough left to pay an unpaid one. A payment that was assigned as foreign can look like that, and so can an old group that never had funds, or a theft from one that made no tagged payment. `--unpaid-is-final` skips that. Give it only if the old group was closed by a vote, if `succession check` has exited with 0, or if the successor has paid before and the ledger is out of reach.
