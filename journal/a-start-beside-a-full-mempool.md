# A start beside a full mempool

**Found by** an independent tester. With 150,000 transactions in the mempool, and a node 30 ms away at 100 Mbit/s, a restarted signer read 137 MB before it signed. That took 36 and 52 s.

**Why it read them.** A group that was rolled back may have forgotten a payment that is in the mempool. If it signed before it had looked, it could pay that request again. So the check must stay whole, and only its cost can change.

| option | verdict |
|---|---|
| Sign at once, and read in the background | No. That is the second payment. |
| Sign once three running peers have checked | No. Five signers check their own mempools today, and this would leave one honest one. |
| Ask `gettxspendingprevout` about the group's coins | Not enough. A forgotten payment may spend a coin at an address whose vote was forgotten too, or the change of another unconfirmed one. |
| Ask about every output in the index, watched or not, and then about the outputs of what that finds | Taken. It finds all that reading would. But it grows with the index: 30 million coins would take about 5 GB. So it is used only up to two outputs for each unread transaction, or 20,000. |
| Read on three connections | Taken, for the other cases. |
| Remember which transactions were strangers' | Taken. A txid fixes the scripts that it spends, so the verdict holds for ever, even from an old disk. The file has a checksum, and is never synced. |

On mainnet the index has every stranger's unspent P2WSH output since the starting block. So I expect the last option to matter most there, though the tester's case can't show it: its mempool fills while the signer is down.

## What each gains

Seconds from the start until a payment was submitted, in the tester's set-up. Each is one run on a shared machine.

| case | what helps | seconds | MB read by then |
|---|---|---|---|
| 150,000, in 0.6.0 (the tester's runs) | | 36 and 52 | 137 |
| 150,000, and the node lacks the call | three connections | 15 | 138 |
| 150,000 | asking for spenders | 4 | 23 |
| 400,000 | asking for spenders | 6 | 40 |
| 150,000 read before a kill and 3,000 new, and the node lacks the call | remembering | 3 | 13 |

The list of ids alone has 10 MB for 150,000.

## Traps

- **An answer about spenders expires.** My first sketch marked all other transactions as read. But one may spend a deposit that is not buried yet, and becomes the group's a block later. So they are only *cleared* until the tip or the index moves, and are read at leisure meanwhile.
- **A count is the wrong trigger.** Seventy transactions can have 50 MB. The node is asked once reading has taken a second.
- **Any refusal of `getrawtransaction` passed for "it has left the mempool".** Only code -5 does now, and each transaction must hash to its id.

A mempool that can't be read still stops signing, but the stream now delivers its entries first.

## A large index

A first start, or one after a long stop, still read the whole mempool if the index was large.

A second look found no way to ask `gettxspendingprevout` less, and keep the check whole. Each was weighed on paper.

| ask only about | what it misses |
|---|---|
| The watched coins | A payment of treasury 0 whose only input is at a deposit address that a forgotten vote added. Its request can be paid again from other coins. |
| Those, and the outputs at the next 10,000 addresses | The same, after a larger vote. Until an output is spent, only deriving its address tells it from a stranger's. |
| The outputs of recent blocks | The same: a vote also makes deposits of old payments. |

With 30 million coins, even the watched ones are too many. So no question by outpoint can work, and a third look went to other questions.

| option | verdict |
|---|---|
| Core 29's `getdescriptoractivity`, for each treasury's home | Taken, where the index is too large to ask by outpoint. On Bitcoin every payment has change, so it finds every payment of a known treasury, whatever that spends. The question has 76 bytes for a treasury, and doesn't grow with the index or the mempool. |
| `getmempoolentry` or `gettxout`, to rule transactions out | No. Each answer has about half the bytes of an ordinary transaction, so it would gain a factor of two at most. |
| Take the ids of strangers' transactions from three peers | Not built. It would serve btcd too, but needs a new message of 5 MB, and is of no help when the whole group starts. |

The second look had turned `getdescriptoractivity` down, for three reasons. It misses a forgotten treasury: but that pays nothing until it is made again, which moves the index and withdraws the clearing. Its manual says that it may take minutes: I take that to be for lists of blocks, and we name none, but I could not measure it. And btcd lacks it, which stands. The fake's answer follows Core's own test of the call, and `quorate node check` compares a real node's answer with its mempool.

A spend with no change, such as a thief's or a forgotten sweep, shows at once only if it spends from a home. Otherwise it shows when the cleared transactions have been read, at 200 a poll.

**What remains.** With a large index on btcd, or on Core before 29.0, such a start reads the whole mempool. `TestALargeIndexOnAnOlderNodeReadsLittleOfTheMempool` is its expected failure.

**Tests.** `TestAStreamHasEverySpendBeforeAFullMempoolIsRead` fails without the unwatched outputs, without those of mined spends, and without the recursion; each was tried. Also `TestAnUnreadSpendShowsOnceItsDepositIsBuried`, `TestAMempoolIsReadWholeIfTheNodeTellsNoSpenders`, `TestARestartReadsNoStrangersTransactionAgain` and `TestWithoutItsMempoolAStreamHasEntriesButIsNeverCurrent`.
