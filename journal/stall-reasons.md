# Saying why payments stall

**Problem.** An idle group stayed `ready` with six signers stopped, because "no quorum" meant two seconds of wanting a round, and an idle group wants none. A ledger that rejected everything passed `health`, and filled the collectors' logs. The reasons for waiting were written in four places, none of which knew of the others.

## A lost quorum in an idle group

| option | verdict |
|---|---|
| An empty round every second or two | The only one that finds a hung disk. A read takes about six rounds of 1.2 ms each, so 200 groups would take most of a core. Not built. |
| Probe peers every second, not every 15 | Probes were already the larger part of the idle cost (`many-groups.md`). Not built. |
| Count links, which carry heartbeats for all of a process's groups together | Free, but wrong since blocks are relayed: a signer that hears three peers can have a quorum. |
| **Count links, and test with a read when they leave less than a quorum** | Free while five are linked. The verdict is the same one that a client's call would get. |

A link is silent after 0.8 s, and the read gets 2 s. A signer that passes the test on relays repeats it every 2 s, since links can't tell it of a relayed peer's death.

Stalled signers ask their peers ten times a second. For 200 groups that have all just found that they are stalled, that would be a flood of its own, so a signer with too few links asks once a second. What it waits for is a link, and a link announces itself.

With 200 groups in each of seven processes, on a busy machine, in one run: an idle process took 3.8% of a core, where an earlier build on another day took 2.7%. Three processes were then frozen. All 200 groups said `no-quorum` after 3.0 s, each in one line of the log, and the process took 10% of a core until the others woke. All were ready 2.6 s after that.

## Rejections

My first design had collectors tell their peers, and three such reports be believed. That is hardly needed. After two timeouts every signer collects the slice and submits it, so each has the ledger's words first-hand well within the 2 s. Reports remain for a signer that can't see for itself, and carry no text.

First-hand is not yet safe from a liar. Signatures are checked only after the verdict "bad signature", and a forged one could draw another verdict, say by making the transaction too long for its fee. So a rejection counts only once the signer has verified that transaction's signatures. It does so for the oldest template alone: one check for each retry, and that template's parents are on the ledger, so "missing input" has no innocent meaning.

The Go client shows `waiting` only if three signers give the same words. So a reason holds nothing that differs by signer, such as how long it has lasted or a connection's error.

## What I got wrong

I gave the line of new requests a reason of its own, since a request there was said to wait for a vote. But an acknowledgement is written before the epoch's plan runs, while every new request is in that line, so all of them claimed to be held up. The reason is now given only if the last plan left that line unserved.

## What it doesn't do

Several of these reasons later proved false: see `true-health.md`.

- `/readyz` stays 200 in a stall. A load balancer that dropped the signers would cut off the status reads that explain it.
- A ledger that accepts and never confirms is no stall, because a real chain may take hours.
