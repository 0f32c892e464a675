# Sharing out equal payments went past their tags

**Found by** an independent tester of the fix for [omitted ids](salvage-omitted-id.md).

**How it showed.** The records left out two paid ids, and listed two unpaid ones with the same address and amount. The salvage called those paid, and had them share out the txids. The successor called them `confirmed`, and paid the other two again.

**Cause.** That advice came before the tags were checked, and a txid in the records then overruled a tag. So the command took its own guess for a requester's word.

**Fix.** The tags are checked first, and whatever txids the records have. A wallet's lock time is excused only by `--by-hand TXID`.

**Tests.** `TestUnpaidIDsAreNotAskedToShareOutThePaymentsOfOthers`. `TestAnUnpaidIDTakesNoPaymentThatWasMadeForAnother` expected a txid to stand, and now expects a refusal without that option.

**Cost.** A request that was paid by hand, with a lock time, needs the option.
