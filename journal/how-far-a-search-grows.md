# A search of Bitcoin grew too little, and too much

| found by | how it showed | cause | fix |
|---|---|---|---|
| An independent tester of the Bitcoin back end | `ledger deposits` listed change as a deposit, and lacked the coin behind it. | Only a deposit near the search's end widened it. | In the `ledger` commands, so does the change of a spend from an unsearched address. Only the group's keys can make one. |
| An independent tester of the operator's tools | Twelve coins of dust kept a salvage searching for over 120 s. | Each doubled the search, up to 100 million addresses. | It grows by at most a million, and 10,000 for each coin found. That salvage took 10.5 s. |

| other option | why not |
|---|---|
| Leave the change out | The list would still lack the true deposit, and a payment between treasuries looks the same. |
| Follow change in a salvage too | Built first. It ended the refusal that makes operators state their counts, and an existing test failed. |
| Never double | A million addresses would take a hundred passes, and a pass may scan the chain again. |
| Ignore small deposits | The same ladder costs little more with larger ones. |

**Cost.** The `ledger` commands read the group's spends once more in each pass. At the bound they fail, unless `--addresses` was given. A salvage warns. My first version stopped in silence, and an independent tester used dust to hide 27 of 40 deposits.

**Tests.** `TestTheChangeOfAnUnsearchedCoinIsListedAsNoDeposit` and `TestDustCannotWidenASearchWithoutEnd`, on btcd.

## More addresses hid treasuries

An independent tester listed the deposits of 30 treasuries, and got 21 with `--addresses 40000`. Each further treasury's addresses counted as growth, and with that flag the bound gave no error. Now a pass that adds treasuries may grow by three times the flag's count for each coin, and fails if that is too little. So dust buys more work under that flag, but still can't double it (`TestMoreAddressesHideNoTreasuryFromASearch`).
