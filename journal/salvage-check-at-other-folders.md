# A true handover failed its check at a folder that lagged

**Found by** an independent tester of the operator's tools.

| showed as | cause | fix |
|---|---|---|
| A folder of 0.1.0, one request behind, said that the handover had other requesters or keys | Those are stored with the number of the last request of version 1. A folder still under that version put in its own last, and the bytes were compared. | Such a folder takes any number from its own last to the handover's. One that saw version 1 end still wants the very number. |
| An id in `--unpaid` that the salvaged folder had paid failed at folders that missed it | Only the folder's own template could show that the requester's books trailed | The transaction's tag shows it too |
| A folder ahead of the salvaged one said only that a request differs | Forgotten ids are numbered in the records' order, so the count of requests hid that the folder was newer | The error says to salvage the folder that has more |

**What still fails, on purpose.** Without a tag, a folder that missed the payment sees the same as if the id had [taken an omitted one's](salvage-omitted-id.md). And books that call a paid id unpaid, but not its unpaid equal, may have the two mixed up. A first version of the fix let a tag pass those too, and an earlier test caught it. Both errors now name the way out: once a later folder passes, the id leaves `--unpaid`.

**Tests.** `check_test.go` in `salvage`. The three rows were also run on real processes, before and after.

**Cost.** One hash for each transaction that paid such an id.
