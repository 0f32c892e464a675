# The group paid its own closed wallet

**Found by** two testers and a reviewer. A request to the treasury's old home was admitted before a closing and paid after it. Requests to another treasury's old home or to an old deposit address were paid at any time. A retired treasury swept there if the vote had skipped the command's check, and a predecessor always did.

**Cause.** The destination was judged only at admission, and only against the treasury's own homes. Sweeps were checked in the voter's command, and a predecessor's by nobody. Returns had their own copy of the code that makes a template.

**Fix.** A survey lists the closing wallets' addresses, and `account.bars` judges by that list: at admission, when a treasury is first woken after the list has changed, for a vote to retire or to return, and before each sweep and return. Every template is made by `account.draft`, which asserts it. The closing waits while a sweep or a template in flight leads there. A successor's voters must read the sweeps of each earlier group, or name it with `--ended`. The first fix asked only the predecessor, and a tester then lost a deposit through the group before that.

**Tests.** `TestTheGroupNeverPaysItsOwnClosedWallet`, `TestAnUpgradeBarsTheWalletsThatWereClosedBefore`, `TestNoWalletClosesWhileASweepLeadsToIt`, `TestAClosingWaitsForAPaymentInFlightToItsWallet`, `TestNoFrozenCoinIsSentBackToAClosedWallet`, `TestEveryEarlierGroupMaySweepUnlessItWasSalvaged` and `close-wallet-of-successor.txtar`. The simulation's ledger fails any transaction that pays a closed wallet.
