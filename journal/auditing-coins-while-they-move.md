# Auditing coins while they move

**The problem.** The audit reads the ledger up to one position, and a treasury's figures are of some other moment. On Bitcoin the command has its own index, so even its positions are not the signers'.

| option | why not |
|---|---|
| Cut the ledger at the position in the treasury's balance | It works only on the simulated ledger. |
| Cut it at the balance's height | The group knows that a block is buried a little before it applies it. |
| Read again until nothing has moved | A busy group always moves. |
| Have the signers list their spendable coins | It is a new call, which the releases that lost coins lack. |
| Match each row of the whole statement | It reads every request twice, and the books of an older group begin late. |

None of these was built.

**What was chosen.** The audit notes the group's cursor before it chooses the position. Later it reads the statement from that cursor on, and undoes each row whose coin or transaction the ledger has only after that position. That goes by names, so it works on both ledgers. A late payment to a closed wallet has no row, but the group takes those in order, so it has given up the first few.

Figures that then differ mean a loss, or a group that is behind. The simulated ledger's position tells which. On Bitcoin the difference must stand still for `--timeout`, with the group at the height and level with its nodes. Otherwise the audit has no verdict.

Coins are sorted into parts on disk, as requests are, so memory holds only those of closed wallets.

**Tried.** Audits ran one after another on a 3-of-4 group with three treasuries, while it paid, took deposits in an old and a new wallet, and closed the old one. On the simulated ledger all 52 passed. On Bitcoin 19 passed, and the one that spanned the closing had no verdict, as before.

**Costs and limits.**
- The audit reads the feed too, and asks each treasury for its balance and a page of its statement. By the size of its records, it needs about 130 more bytes of temporary files for each transaction.
- Spendable, in-flight, frozen and written-off coins are matched by each treasury's sums. Only uncredited ones are matched one by one.
- While an old wallet is open, the group may have written off more than its closed wallets hold, since a cancelled closing does that. The total is still checked exactly.
- A group that is behind the ledger, and doesn't catch up, used to pass.
