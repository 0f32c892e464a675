# A confirmation that outlives lost disks

## The problem
A client hears `confirmed` on five attestations, before the order has the entry. A later read is safe because one of those five is in its quorum, and still has its mark. While asking whether a [notice](regions.md) needs the disk, I saw that a signer which loses its disk becomes sound again with a lower mark. An independent reader then played it (`lost_marks_test.go`): with the ledger out of reach, one liar and two disks lost in turn give `submitted` after `confirmed`. So do three disks and no liar. Release 0.1.0 has the same rule. The random seeds had never found it.

| option | verdict |
|---|---|
| Take the mark from the witnesses | A liar's high mark would block that signer's reads for good. |
| Be sound only after a read of one's own | The reader's fix, and it passes the tests. By reasoning it leaves a variant: the forgotten attestations are kept, and completed to five only later. |
| Accept only five attestations of about the same epoch | Closes that too, but changes what every client checks. |
| Doubt the mark only after an empty or visibly old disk | A backup from just before an unwitnessed block is not visibly old. |
| **Doubt it after every start, until the signer has caught up with the ledger** | Chosen. Whatever it attested, the ledger has. |

The price: if three or more signers start during an outage of the ledger, and payments are in flight, statuses can't be read until it is back. The error says so. That is the true state of knowledge, and promise 4 is fixed while availability without a ledger is not. Balances, rules and votes to pause don't wait.
