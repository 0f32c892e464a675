# A gateway's new key skipped deposits

**Found by** an independent tester of the clients. Release 0.5.0 has it too.

**How it showed.** During a rotation, a new treasury listed only the next key, and got a deposit. A gateway for `NAME.all` was then restarted with that key. It never posted the deposit, and its health was good.

**Cause.** A treasury that the cursor has never seen began at the cursor. That is right under one key, since signers end a stream as soon as the key's listings change. But the cursor did not say under whose listings it had moved.

**Fix.** It names the key, and the event at which the back end began. Under another key, each unseen treasury begins there.

**Two wrong guesses,** both shown by a tester of the change. A file of 0.5.0 doesn't say where it began. Taking 0 posted deposits from before `--webhook-after`. Taking its cursor skipped a deposit when a rotation spanned the upgrade. It now takes that flag. If the flag is gone, a back end gets repeats, or the gateway stops at events that an earlier release dropped (`TestACursorOf050GoesBackToItsFirstEventForAnUnseenTreasury`).

**Elsewhere.** The clients leave their cursors to the caller. The manual now says that one for all treasuries holds only for its key.

**Cost.** If there is such a treasury, the gateway reads its events again from the beginning, and the other treasuries' new webhooks wait for that.

**Test.** `TestATreasuryThatListedOnlyTheNextKeyLosesNoWebhook`.
