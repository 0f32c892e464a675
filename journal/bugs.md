# Bugs

Each entry tells of one bug or a few related ones: how it showed, its cause, and what was done. Most are fixed, and [the manual lists those that are open](../docs/known-issues.md). [The decisions](README.md) are listed apart.

## Many treasuries and addresses

- [Each block stopped a group of many treasuries](each-block-cost-the-square.md)
- [Long policies filled the memory](long-policies-filled-the-memory.md)
- [One requester held up the others in three queues](one-requester-held-up-others.md)
- [A paused treasury slowed its key's other treasuries](paused-line-slowed-batches.md)
- [A neighbour's deposits still delay confirmations](deposits-before-confirmations.md)
- [Late deposits waited a day each](late-deposits-waited-a-day.md)
- [Screened deposits stopped the whole group](scattered-keys.md)
- [One requester's held backlog starved the others](endless-reviews.md)
- [Treasuries with many requesters outgrew the memory target](caches-in-bytes.md)

## Backups and room

- [A backup that only seemed to work](backup-unmounted.md)
- [Three losses that began with a guess](operators-mistakes.md)
- [Abandoned and copied backups passed for current](abandoned-backups.md)
- [A backup that 0.5.0 had moved was refused](backup-moved-by-an-earlier-release.md)
- [Backups on sshfs restored as copies, and a move passed for a rename](backups-on-sshfs.md)
- [An emptied bucket went unnoticed](emptied-bucket.md)
- [A restore that forgot an acknowledged request](five-current-backups.md)
- [A fleet's move switched the backup off](fleet-move-backup.md)
- [A start on damaged logs replaced the backup](gaps-spare-the-backup.md)
- [A left backup that hung drew no warning](left-backup-hangs.md)
- [Backups beneath a missing mount](missing-mounts.md)
- [Old records never came over a slow link](old-records-on-a-slow-link.md)
- [A silent bucket took all open files](silent-bucket.md)
- [A signer without its backup couldn't be moved](switched-off-and-moved.md)
- [A bucket that lists in no order](unsorted-listing.md)
- [Old records counted as held before they were synced](unsynced-old-records.md)
- [A large block's books could not be read from the archive](a-large-block-in-the-archive.md)
- [events hung while no archive could be read](events-without-an-archive.md)
- [Backups that were left and never reached again passed for current](marks-of-left-backups.md)
- [A restore by root left a folder that the service couldn't open](restore-as-root.md)
- [A moved key lost the marks of its left backups](one-kind-of-mark.md)
- [One liar held up the restore of a whole group](unproved-objections.md)
- [Three more old backups that passed for current](which-store-is-current.md)
- [The text of a KMS's error locked the only key](an-error-page-locked-a-key.md)
- [A mempool that was still loading passed for whole](a-loading-mempool-passed-for-whole.md)
- [Failed calls about fees dropped the floor to 1](a-failed-call-dropped-the-floor.md)
- [A proxy's page passed for the bucket's answer](a-proxy-answered-for-the-bucket.md)
- [A backup that had lost its state passed for current](a-backup-without-its-state-passed-for-current.md)
- [`backup verify` read a retired identity's backup](verify-read-a-retired-backup.md)
- [`quorate address` believed a stale file, or one signer](address-believed-a-file.md)
- [A signer showed a forged balance while it searched](a-forged-balance-was-shown.md)
- [A rehearsal halted the live group](rehearse-with-new-keys.md)
- [A proxy refused every pack](packs-behind-a-proxy.md)
- [A first backup from a damaged disk had one page mended a second](one-damaged-page-a-try.md)

## Books, control and the gateway

- [The gateway called a rejected request merely cancelled](rejected-seemed-cancelled.md)
- [The audit failed while an old wallet lacked holders](confirmed-coins-seemed-pending.md)
- [Approved, and still unpaid](approved-and-still-unpaid.md)
- [The last false answers](false-answers.md)
- [Four faults beside two fixes](volume-and-dropped-keys.md)
- [A part of a batch had the whole batch's id](a-part-with-the-wholes-id.md)
- [An operator's gateway was narrowed to one treasury](an-operator-narrowed-to-one-treasury.md)
- [A gateway of all treasuries was unhealthy in a sound group](balance-of-all-treasuries.md)
- [One withdrawal made the example's `reconcile` fail for good](example-reconcile-and-home.md)
- [One customer's address stopped the example's payouts](example-took-any-address.md)
- [Lists showed new requests without their time](lists-lacked-received-at.md)
- [A paused treasury held up other rows of a gateway's call](pause-held-up-other-rows.md)
- [Another requester's refusal refunded a paid request](refund-on-anothers-refusal.md)
- [One webhook that was always rejected stopped every treasury's](rejected-webhook-held-up-all.md)
- [Events ended for good when their key gained a role](stream-ended-at-a-new-role.md)
- [Webhooks of all treasuries skipped deposits for good](webhooks-skipped-a-dropped-treasury.md)
- [A gateway's new key skipped deposits](a-new-key-skipped-deposits.md)
- [A treasury that listed the key again waited for the next event](a-relisted-treasury-waited.md)
- [The history of rules omitted and misstated](history-omitted-and-misstated.md)
- [The gateway hung up on a burst of calls](the-gateway-hung-up-on-a-burst.md)
- [Lists and results lacked times in silence](times-on-slow-links.md)
- [A gateway's reads used up its files](a-gateways-reads-and-its-files.md)
- [The audit passed a payment that never reached a deposit address](audit-of-deposit-addresses.md)
- [An answer lacked its times in silence](undated-answers.md)
- [The audit copied the group's own figure](the-audit-copied-the-groups-figure.md)
- [One long rejection stopped every later event](long-rejection-stopped-events.md)
- [The Python client couldn't read a charter that screens](python-lacked-screen-deposits.md)
- [Both clients took a field from one signer](one-signers-field.md)
- [A treasury that had run dry passed health](dry-treasury-passed-health.md)
- [Reviews hid a dry treasury from health](reviews-hid-a-dry-treasury.md)
- [The manual had a back end both refund a withdrawal and pay it](refunded-and-paid.md)
- [The example back end couldn't reconcile after a return](example-after-a-return.md)
- [The Python client gave every busy treasury a lane](python-lanes-without-limit.md)
- [Two of three kinds of webhook failed unseen, came late, or never came](silent-webhooks.md)
- [The list of treasuries hung beside screened deposits](list-hung-beside-screened-deposits.md)
- [The list of screened deposits hung beside releases](list-hung-beside-releases.md)
- [Webhooks about unconfirmed deposits stopped with many treasuries](poll-outlasted-its-time.md)
- [Three alerts missed an outage, or invented one](alerts-that-missed.md)
- [One open post stopped every treasury's webhooks](an-open-post-stopped-the-stream.md)
- [The gateway ignored `wait` for approvals and bumps](the-gateway-ignored-wait.md)
- [Cancelling a list of held requests got most of them paid](cancels-travelled-one-by-one.md)

## Bitcoin

- [A stop left the list of read transactions short](a-stop-left-the-mempools-list-short.md)
- [A signer went blind to a chain of payments](children-before-parents.md)
- [Fewer keys than the threshold halted a group](false-markers.md)
- [On Bitcoin, a second charter on the same keys halted a live group](holder-marks.md)
- [The ledger commands denied what was on the chain](ledger-commands-search.md)
- [Anyone could forge a deposit](lookalike-deposits.md)
- [Lookalikes and groups of 0.5.0](lookalikes-and-old-groups.md)
- [A damaged index missed deposits in silence](misread-entries.md)
- [Halted signers sent a thief's transaction again](resent-theft.md)
- [A payment stayed at one node](signing-for-stragglers.md)
- [An audit accused a sound treasury](spends-of-no-treasury.md)
- [Ids were refused while the nodes were syncing](syncing-nodes.md)
- [A stranger's mempool transactions slowed every payment](a-strangers-mempool.md)
- [ledger deposits --after skipped a deposit on Bitcoin](cursor-of-another-cache.md)
- [Sweeps that no node takes blocked all later ones](dead-sweeps-blocked-the-next.md)
- [A bad bit in the index's manifest hid deposits](index-lost-its-middle.md)
- [A payment from small coins got no child](no-child-from-small-coins.md)
- [`ledger deposits` listed change as deposits](two-searches.md)
- [A payment that was evicted with its child waited until fees fell](evicted-with-its-child.md)
- [On Bitcoin, a founding anew left deposits behind](founding-anew-stranded-deposits.md)
- [A search of Bitcoin grew too little, and too much](how-far-a-search-grows.md)
- [btcd's peers say whether it is syncing](syncing-by-the-peers.md)
- [`ledger deposits` listed change](change-beyond-the-given-addresses.md)
- [Chains that a reorganisation joined got no child](children-after-a-reorganisation.md)
- [Large transactions in the mempool kept signers from their nodes](large-transactions-in-the-mempool.md)
- [A bump that made a child was told that it made none](a-bump-that-made-a-child.md)
- [Small bumps made the group's own child 120 times dearer](small-bumps-and-the-last-bid.md)
- [A batch that was answered in another order stopped the signer](answers-in-any-order.md)
- [Many groups used up a node's connections](shared-connections-to-a-node.md)
- [An output that the nodes called dust locked the funds](the-nodes-dust-limit.md)
- [One request too many for the floor held up all](one-request-too-many.md)
- [Sharers were held below the floor one by one](sharers-below-the-floor.md)
- [Held sharers were released on trial](held-sharers-released-on-trial.md)
- [A child's change was listed as a deposit](a-child-before-its-parent.md)
- [A sweep or a return can't be sped up](change-in-a-sweep.md), which is still open

## Ordering

- [A liar's chain that stays behind](chain-that-stays-behind.md)
- [An author of twins sets the group's pace](habitual-twins.md)
- [One cut link kept a paused group running rounds](idle-rounds-behind-a-cut-link.md)
- [Two stalls behind single seeds](two-stalls.md)
- [An n-of-n group stopped after one old or empty disk](unanimous-groups.md)
- [A step of the wall clock could stop an idle signer's timers](wall-clock-step.md)
- [One liar's large blocks left an honest signer out](chain-for-one-signer.md)
- [A signer keeps an idle group busy](idle-rounds-and-twins.md)
- [A few cut links made rounds 80 times longer](lingering-for-skipped-rounds.md)
- [Nine stalled seeds, and the stalls that liars still cause](nine-stalled-seeds.md)
- [Liars used up the lingers that their attack had made long](lingers-after-an-attack.md)
- [Blocks behind a twin kept two signers out for 256 rounds](stranded-behind-a-twin.md)
- [A signer that built on a hoard was left out](letting-go-of-a-hoard.md)
- [Each twin cost a fetch](passing-twins-on.md)
- [Large late blocks add half a second to rounds](large-late-blocks.md)

## Links between signers

- [Detours filled the bandwidth, and fed on that](detours-filled-the-line.md)
- [A long `peer.via` took quadratic time](quadratic-via.md)

## Signing

- [A backlog of deposits stopped all signing](deposit-backlog.md)
- [A fault in our own derivation of nonces released signatures](own-nonces.md)

## Admission, coins and fees

- [Payments waited for holders that could not sign](asking-the-holders.md)
- [The reserve for a fan-out burnt a payout file's last ids](cushion-burnt-ids.md)
- [A fan-out spent what a batch's last request needed](cushion-refused-batch.md)
- [A batch that began with its largest amounts was paid one at a time](largest-first.md)
- [A payment of many coins took half a minute](many-coins.md)
- [A request whose outputs passed 21 million bitcoin was never paid](more-than-all-bitcoin.md)
- [Of one id twice in a batch, the second was paid](one-id-twice-in-a-batch.md)
- [A payment of very many coins held up later ones](overtaking.md)
- [A request was refused for funds after its top-up had confirmed](refused-after-a-top-up.md)
- [A known id could pass for a new one](stale-filters.md)
- [Final refusals after a confirmed top-up](stale-refusals.md)
- [A stored sum above all bitcoin passed for damage](sums-above-all-bitcoin.md)
- [A backlog that claimed everything was paid one at a time](tight-backlogs.md)
- [A batch overtook an item that waited for coins](a-batch-overtook-a-wait-for-coins.md)
- [A batch was judged out of order](batch-out-of-order.md)
- [A payment passed its bound to make change for the last request](change-for-the-excepted-request.md)
- [A request within its bound got `fee_limit`](counting-real-coins.md)
- [Fan-outs passed the volume limit](fan-outs-past-the-limit.md)
- [The request that must be paid last lost its place](last-request-lost-its-place.md)
- [Three wrong forecasts](wrong-forecasts.md)
- [A batch needed a third look](a-batch-needed-a-third-look.md)
- [A pause raised a request's bound on fees](a-pause-raised-a-bound-on-fees.md)
- [An unfunded request held up its batch for a whole outage](an-unfunded-request-held-up-its-batch.md)
- [Unconfirmed coins counted at their shelf's least value](counting-unconfirmed-coins.md)
- [An estimate passed a list that was paid only in part](estimates-of-lists.md)
- [Two more faults of requests that are held for fees](held-for-fees-twice-more.md)
- [An estimate turned down rows that were then paid](estimates-that-turned-rows-down.md)
- [An id was refused for the funds that its own batch had taken](refused-for-what-overtook-it.md)
- [A copy of a row was refused for what a later row took](a-copy-of-a-row-was-refused.md)
- [Two more refusals that came too soon](two-refusals-too-soon.md)

## The volume limit and clocks

- [An amount that fast clocks had dated stayed in the window](amount-dated-ahead.md)
- [Fan-outs took a treasury past its volume limit](fan-outs-over-the-limit.md)
- [Twice the volume limit left after a crash of the ledger](lost-mempool-volume.md)
- [A backlog over a lowered limit was paid one at a time](lowered-limit-crawl.md)
- [One slow clock held the volume's window shut](slow-clock.md)
- [Clocks that leap one after another](staggered-leaps.md)
- [One stuck template kept all later volume from expiring](stuck-template-volume.md)
- [Twice the volume limit could leave after an outage](volume-after-an-outage.md)
- [Exempt payments were refused too early](exempt-payments-counted-at-their-most.md)
- [Three fast clocks misdated the books](three-fast-clocks.md)
- [The books waited half a minute for a dead signer's clock](dead-signers-clock.md)
- [Mending a clock skipped a review, or stopped it](reviews-by-own-clocks.md)
- [Tied clocks left a request `undecided` for a whole window](tied-clocks-get-an-answer.md)
- [A stopped signer's last reading held back an alarm](alarm-held-by-a-stopped-signer.md)
- [Three slow clocks could still skip a review](reviews-from-a-slow-start.md)
- [Clocks that went back and returned skipped every review](clocks-that-dip.md)
- [One stuck transaction kept others in the volume limit](volume-by-template.md)
- [A payment that filled the volume limit got no child](a-child-past-the-volume-limit.md)
- [A lowered limit left a stuck payment with no child](a-child-under-a-lowered-limit.md)

## Rules, keys and held requests

- [Frozen deposits defeated the vote to close a wallet](frozen-deposits-defeated-a-closing.md)
- [One signer's clock refused an approval for good](approval-by-one-clock.md)
- [A backlog on few coins took a held request's claim](claim-and-cushion.md)
- [Replays could crowd out a member's own pause](crowded-pause.md)
- [A request that only awaited the window lost its funds, and a closed group never handed over](held-request-lost-its-funds.md)
- [Liars could complete a change that had expired](late-approvals.md)
- [A liar could leave a false signature in a signer's chain of eras](false-signature-in-a-known-link.md)
- [An operator's key that the policy also lists saw only its own requests](one-key-in-two-roles.md)
- [A removed key read at a signer that trailed](removed-key-reads.md)
- [A held request was asked for a reserve that it had already spent](reserve-asked-twice.md)
- [A pause waited for two reads](slow-pause.md)
- [A held request's claim on the volume went stale](stale-claim.md)
- [Later requests starved a held one of volume](starved-held-request.md)
- [Limits that went missing by omission](stated-limits.md)
- [A held request slept on after fees fell](asleep-after-fees-fell.md)
- [Exempt payments starved a held request](exempt-fees-starved-a-request.md)
- [A request stayed held after the one ahead was cancelled](held-after-a-cancel.md)
- [Merges starved a request that was held for volume](merges-starved-a-request.md)
- [Treasury 0's pause, taken for the group's](pause-of-treasury-zero.md)
- [A pause that voided no vote](pause-voids-votes.md)
- [A requester approved its own request](self-approval.md)
- [Small late deposits stayed for good](late-deposits-at-a-pace.md)
- [A resume after a close cancelled requests that lacked only time](resume-cancelled-what-needed-time.md)
- [Held requests were looked at only as an epoch began](held-requests-between-reviews.md)
- [A stricter policy can release a request that it didn't count](a-stricter-policy-releases-a-request.md)
- [A closing gave up deposits that the nodes knew of](a-closing-gave-up-known-deposits.md)
- [The group paid its own closed wallet](the-group-paid-its-closed-wallet.md)
- [A payment to a closed wallet left only a sum](a-late-payment-had-no-record.md)
- [A return that nobody could sign kept a wallet open](a-return-kept-a-wallet-open.md)
- [A write-off misjudged held requests](a-write-off-misjudged-held-requests.md)
- [A retired identity still approved payments](a-retired-identity-in-a-policy.md)
- [A newcomer under the leaver's name hid an exposed key](a-namesake-hid-an-exposed-key.md)
- [An approver's card made her a requester](an-approvers-card.md)
- [Voters were shown another wallet than the one that they voted for](a-vote-shown-under-another-committee.md)
- [A listed approver could not reject under a delay](an-approver-could-not-reject.md)
- [Waiting votes outlasted a new wallet](votes-outlasted-a-wallet.md)

## Reads and receipts

- [The clients' checks of a receipt passed a conflict](conflicts-pass-the-check.md)
- [Look-ups of old ids stopped a busy group from paying](costly-reads.md)
- [A read hung beside a dead signer](read-beside-a-dead-signer.md)
- [In format 1, a refusal lost its receipt beside a confirmation](receipt-beside-a-confirmation.md)
- [Look-ups that repeat one id froze the group](repeated-id-waits.md)
- [A batch that was signed for a trial was paid in production](trial-batches.md)
- [Statuses waited for a backlog of deposits](unsure-behind-deposits.md)
- [Regtest groups took each other's signatures](first-regtest-charter.md)
- [The operator's credential for all broke two reads](operators-credential-and-old-signers.md)
- [A former requester got no receipts](a-former-requesters-receipts.md)
- [A new client lost a receipt that came before its name](a-receipt-before-the-name.md)
- [The receipt of a late cancel was "not proved"](receipt-of-a-late-cancel.md)
- [A list with `since` skipped requests that had no time yet](a-list-skipped-undated-requests.md)
- [A stream of everyone's events narrowed in silence](everyones-events-narrowed.md)
- [A stream that was stuck looked idle](idle-or-behind.md)
- [Two reads that left rows out](reads-that-left-rows-out.md)
- [Over 1,024 readers of balances crowded each other out](thousands-of-readers.md)

## The API, fairness and overload

- [Each release asked for the signer's health](each-release-asked-for-health.md)
- [The collector had no room](the-collector-had-no-room.md)
- [HEAD on a stream kept its place for ever](head-on-streams.md)
- [Idle connections and the limit on open files](open-files.md)
- [One liar kept full batches out of a distant group](replays-in-transit.md)
- [Silent connections kept newcomers in the backlog](silent-connections.md)
- [Slow readers took a signer past 1 GiB](slow-readers.md)
- [Every local user could read the admin port](admin-port-closed.md)
- [A bad approval was called unlisted](bad-approval-beside-a-sound-one.md)
- [A cancel waited behind its key's withdrawals](cancel-behind-withdrawals.md)
- [An operator's credential for one treasury read all](credential-for-one-treasury.md)
- [A flood of connections delayed a pause](long-backlog.md)
- [Short header lines exhausted a signer's memory](many-short-headers.md)
- [One key's streams exhausted a signer's memory](memory-of-streams.md)
- [A request that was answered `paused` was paid by the same call](second-look-hid-a-record.md)
- [A full batch never got its turn](turn-of-a-full-batch.md)
- [One key's reads stopped all payments](views-take-turns.md)
- [A removed key saw a later transaction](waiting-submission-outlived-its-key.md)
- [Past 8,192 streams, a key with none was turned away](later-keys-got-no-stream.md)
- [One liar held a requester to a large batch a second](sampling-repeats.md)
- [A flood could turn away every vote to pause](a-vote-from-a-signers-host.md)
- [Over 64 readers of balances crowded each other out](balances-of-many-keys.md)
- [Anyone could call `GET barred`, as fast as the group answered](barred-took-no-charter.md)
- [One key's streams took 830 MiB again](garbage-of-streams.md)
- [Pacing by the CPU that a process really gets did not stop the collapse](pacing-by-the-real-share.md)

## The Go client

- [One ambiguous id held up its whole batch](ambiguous-batch.md)
- [The Go client kept a fast clock's credential after the clock was mended](credential-of-a-fast-clock.md)
- [Go's Events ended with a false, final bad_credential](expiring-streams.md)
- [Clients said overloaded for an outage that was over](false-overloaded.md)
- [After an outage, one liar hid confirmations from Go](hidden-after-outage.md)
- [No client could load the key from keygen](keygen-keys.md)
- [The Go client refused late through a stall](late-refusals.md)
- [A list chased its own end](list-chases-its-end.md)
- [A filtered list hung in a 6-of-7 group](list-in-six-of-seven.md)
- [A list that was slower than the requesters never ended](list-slower-than-arrivals.md)
- [In an overload, the Go client's oldest batch lost its place](oldest-batch-lost-the-race.md)
- [The look-up that once hung for 60 s](one-hung-look-up.md)
- [A call said `paused` of a request that was paid](paused-but-paid.md)
- [Go's Status of a confirmed id hung without a quorum](reads-without-a-quorum.md)
- [The Go client sent a retracted call to the back of its queue](retracted-calls-went-last.md)
- [The Go client sheds calls when a quorum returns in fits](shed-in-fits.md)
- [After an outage, Go's batches left one at a time](slow-drain-after-outage.md)
- [Go's Events delivered nothing on slow links](slow-stream-opening.md)
- [Callers that waited for Submitted used up the process's files](waiting-for-submitted.md)
- [Clients sent what their caller had withdrawn](withdrawn-calls.md)
- [A withheld confirmation was found late among many waiting calls](withheld-in-a-crowd.md)
- [An approval that was called void released a payment](approval-called-void.md)
- [An approval left after its deadline, and was paid](approval-left-after-its-deadline.md)
- [Connections that died silently held up all three connectors](dead-pooled-connections.md)
- [The list of deposits ended after 128](deposits-list-ended-early.md)
- [Estimates and payout files hung in other thresholds](estimates-in-other-thresholds.md)
- [One signer could answer an approval](liar-answered-an-approval.md)
- [Steady reads kept every signer marked down](reads-kept-signers-down.md)
- [A quiet treasury's calls joined an outage's backlog](quiet-calls-after-an-outage.md)
- [Quiet treasuries became busy ones by waiting](quiet-treasuries-became-busy-by-waiting.md)

## The Python client

- [An interrupt in concurrent.futures.wait hung the Python client](interrupted-wait.md)
- [Python could not read a charter with a lone `[policy.requester]`](lone-table-in-python.md)
- [In Python, one undecided withdrawal kept its whole batch from an answer](python-held-batches.md)
- [Python named the wrong cause when a locked key didn't open](python-key-errors.md)
- [Python sorted the charter's members](python-member-order.md)
- [Python's pin turned off under another TLS library](python-pinning.md)
- [Python turned new calls away just after an outage](python-sheds-after-an-outage.md)
- [Python's status dropped the receipt of received](python-status-receipt.md)
- [Python couldn't use the successor of a group of several treasuries](python-and-a-successor-of-many.md)
- [Python signed an approval of its own request](python-approved-its-own.md)
- [Python couldn't open a key with a post-quantum lock](python-post-quantum.md)
- [Python blamed the ledger for a halt](python-blamed-the-ledger.md)
- [One item failed all of Python's approvals](one-item-failed-all-approvals.md)

## Payout files and commands

- [A changed id or another key paid a row twice](repeated-payouts.md)
- [The audit failed a sound treasury](audit-of-a-sound-treasury.md)
- [Ids that a spreadsheet changed were paid twice](changed-ids.md)
- [A row that was commented out was paid again](commented-rows.md)
- [A file that is cut off in its last amount](cut-off-files.md)
- [Exit codes that claimed what was not known](exit-codes.md)
- [Flags that paid, or dropped a payment, by accident](flags.md)
- [An interrupted payout left no result file](interrupted-payouts.md)
- [Euros, pounds and kronor were paid as satoshis](other-currencies.md)
- [A payout file beside a busy neighbour](payout-files-beside-a-neighbour.md)
- [A second tester of the mended payout files](payout-files-reread.md)
- [Rows marked as paid were paid](settled-rows.md)
- [A stray comma paid a date, or a part of an amount](shifted-columns.md)
- [Rows were skipped without a word, and `="007"` was refused](skipped-rows.md)
- [A list with no id in common was passed over](a-list-with-no-id-in-common.md)
- [A checked file lost an id](a-margin-for-the-wrong-inputs.md)
- [A second run erased fees and times](a-rerun-erased-figures.md)
- [The search for a changed id ended at a short page](a-search-that-ended-early.md)
- [`statement --json` was not one object a line](a-statement-that-was-not-lines.md)
- [An interrupted file was paid again by another treasury](an-interrupted-file-at-another-treasury.md)
- [A cancel that was only a vote](cancel-in-two-roles.md)
- [Commands hid a timeout](commands-hid-a-timeout.md)
- [A rerun with fewer rows erased the record of the others](records-that-a-rerun-erased.md)
- [An interrupted run's results were paid again](results-paid-as-a-file.md)
- [Saved results stopped their file, with harmful advice](results-that-a-spreadsheet-saved.md)
- [A large file's own results stopped it](results-that-were-too-large.md)
- [An audit failed a sound group after a long scan](audit-during-a-long-scan.md)
- [list and events widened for a former requester's key](commands-widened-a-former-key.md)
- [A large file timed out during its estimates](estimates-as-progress.md)
- [The audit didn't follow further treasuries' sweeps](further-sweeps-unaudited.md)
- [Results that were set aside were compared badly](kept-results-compared.md)
- [The audit counted a payment as a sweep](payment-as-sweep.md)
- [A file that ran with --results was paid again](results-elsewhere.md)
- [A file of too many rows for review was taken in part](too-many-rows-for-review.md)
- [Two runs of one sender shared a list](two-runs-one-list.md)
- [Two runs that ended together lost one's results](two-runs-ended-together.md)
- [Another requester paid a copy of a paid file](a-copy-of-a-paid-file.md)
- [The commands widened for a requester who also approves](a-key-in-two-roles.md)
- [A suspended run held up a payout file's other runs](a-suspended-run.md)
- [events blamed the signers for its own reader](events-and-a-slow-reader.md)
- [A row that was still on its way counted as never sent](rows-on-their-way.md)
- [A small file was turned away for a row under review](tight-rows-under-review.md)
- [A copy of a paid file was paid again from another treasury](a-copy-at-another-treasury.md)
- [Two requesters paid two copies of a file at once](two-copies-at-once.md)
- [A row that was refused during its run had no time](a-refused-row-lost-its-time.md)
- [A recorded row took the outcome of another request with its id](anothers-row-under-an-own-id.md)
- [A vote to resume read the treasuries one after another](a-resume-read-treasuries-in-turn.md)
- [Three small wrong answers, and two false steps in the manual](small-wrong-answers-and-false-steps.md)
- [A cancel that had lost said "In force"](a-lost-cancel-said-in-force.md)
- [Five commands gave wrong answers](small-wrong-answers-of-commands.md)
- [A late payment lacked its mark until the group had applied it](a-late-payment-lacked-its-mark.md)

## Storage and recovery

- [An emptied line kept a page, and old groups' signers diverged](an-emptied-line-kept-a-page.md)
- [A signer that was not intact ignored how far it had signed](bounds-without-integrity.md)
- [Folders that were there already](durable-names.md)
- [A treasury that took an old name again ran on that name's old folder](renamed-back.md)
- [A new name in the directory moved every signer to an empty folder](renamed-treasury.md)
- [A signer wrote over a ledger node's folder](signer-on-a-ledgers-folder.md)
- [A signer that was started before `init` could never be founded](started-before-init.md)
- [A list spoilt a line of waiting requests](a-list-spoilt-a-line.md)
- [All signers crashed at request 2,097,152](the-horizon-trimmed-the-cache.md)
- [A signer ran on with a failed sync](dropped-syncs.md)
- [A copy from the last second before a crash passed for the original](notched-seals.md)
- [A copy was put back around its tripwire](a-skipped-tripwire.md)
- [An era's end took over 200 syncs in a row](an-eras-end-on-a-slow-disk.md)
- [A copy waited for a state that its peers had dropped](a-copy-waited-for-a-dropped-state.md)

## Damaged disks

- [A bad Bloom filter cost the whole disk](bad-bloom-filter.md)
- [An unreadable sector in a log's mark ended every start](bad-sector-in-the-mark.md)
- [A test of damage leaned on a read that nothing promised](damage-test-premise.md)
- [A salvage deleted whole tables](deleted-tables.md)
- [A kill at the first start left the repeated proof out of the tables](first-proof-after-a-kill.md)
- [After an upgrade from 0.2.0, a lost volume alone cost integrity](first-proof-not-in-the-tables.md)
- [One flipped bit made a folder pass for a later release's](flipped-format.md)
- [One bit in a table stopped any group but a young one](freed-vital-keys.md)
- [Giving up on gaps lost requests, and paid an id twice](giving-up.md)
- [Damage to the last whole state](last-whole-state.md)
- [A long notice with one bad bit kept its signer in recovery](long-notice.md)
- [One zeroed sector of a volume at four signers stopped the group](lost-batches.md)
- [Four signers without their logs' marks stopped the group](lost-log-mark.md)
- [One bit in the state's sync mark cost the whole disk](lost-state-mark.md)
- [A lost volume jammed the signer, and bad pages were found one at a time](lost-volume.md)
- [Three kinds of damage cost integrity for no need](needless-loss-of-integrity.md)
- [Damage that had been repaired counted again at the next fault](old-scars.md)
- [One bit deleted a signer's own keys](one-bit-deletes-a-range.md)
- [One flipped bit stopped five connected signers](second-copies.md)
- [A short volume, or a header with several bad fields, cost the whole disk](short-volume.md)
- [A damaged table makes a signer slow to start](slow-survey.md)
- [The mark's second stamp went stale under 0.3.0](stale-second-stamp.md)
- [A torn batch that outlived one rebuild was damage in the next](torn-batch-after-a-rebuild.md)
- [A sector that returns EIO was a crash loop](unreadable-sector.md)
- [The sync mark trailed after a power loss](unsynced-mark.md)
- [A lost state folder cost the logs too](a-lost-state-folder.md)
- [A panic ended every group, and could lose its trace](a-panic-lost-its-trace.md)
- [Damage in a replay was blamed on the program](damage-in-a-replay.md)
- [A damaged block of the index added seconds to a start](probing-a-bad-block.md)
- [Five signers waited for a block that lay in a backup](blocks-from-the-backup.md)

## Restored groups and wrong ledgers

- [A restored signer never gave way in a quiet group](abandoned-far-apart.md)
- [Newer disks ordered blocks of an abandoned history](another-history.md)
- [A mark from the wrong ledger held up every read](mark-of-another-ledger.md)
- [A notice from the wrong ledger halted its signer on the right one](notice-from-another-ledger.md)
- [Six good signers gave way to one restored signer](restored-and-undone.md)
- [A restored group took an old payment for a new request's](restored-lookalike.md)
- [A sound quorum waits for a third of a payment's signers](too-few-vouchers.md)
- [The note of unchecked templates came back, got lost, or ended too soon](unchecked-note-and-damage.md)
- [A restored group under version 3 confirmed a lookalike](unchecked-templates.md)
- [A restored ledger went unnoticed while the state had no hash of it](unnamed-position.md)
- [Copied folders that went unnoticed](unsealed-copies.md)
- [Long milestones were dropped, or stopped a proxy](long-milestones.md)
- [An emptied disk halted on a milestone that its group had given up](emptied-disk-halted-again.md)
- [Five honest signers pay nothing if two run on copies](five-with-two-copies.md)
- [A halt on the wrong ledger's payment could not be lifted](lifting-a-stray-notice.md)
- [Commands and readers were no witnesses of a rollback](milestones-between-commands.md)
- [The seals' notches made copies of sound folders](room-beyond-the-seal.md)
- [Three kinds of copy got past the seal's room](tripwires.md)
- [A moved group was ready before its pause](a-moved-group-was-ready-before-its-pause.md)

## Succession and salvage

- [A salvaged group could run on beside its successor](ending-a-salvaged-group.md)
- [Disks from before a wallet saw no move of its coins](older-disks-after-a-salvage.md)
- [A successor's balance showed a negative `held`](inherited-held-overflow.md)
- [What the fixes of the salvage, cancels and payout files left open](mended-fixes.md)
- [A pause after the close gave up honest requests for ever](pause-after-the-close.md)
- [A successor could be resumed while its unpaid ids could still be paid](resume-before-the-last-check.md)
- [A chance tag made a salvage refuse true records](salvage-chance-tag.md)
- [A true handover failed its check at a folder that lagged](salvage-check-at-other-folders.md)
- [A salvage left the coins on deposit addresses behind](salvage-deposit-addresses.md)
- [A salvage gave equal payments each other's txids](salvage-equal-payments.md)
- [A successor paid an id again, because the salvaged folder had missed a rename](salvage-forgotten-rename.md)
- [A chance tag stopped a salvage over a shared transaction that the folder knew](salvage-known-shared.md)
- [An unpaid id took the payment of one that the records left out](salvage-omitted-id.md)
- [Salvage could not get its passphrase under systemd](salvage-passphrase.md)
- [A salvage vouched for a policy that it could not know](salvage-policy-unconfirmed.md)
- [A salvage of equal payments in racing batches got advice that led nowhere](salvage-racing-batches.md)
- [A second reading of the salvage](salvage-second-reading.md)
- [The wrong pick among equal ids of a shared transaction got dangerous advice](salvage-shared-contest.md)
- [Sharing out equal payments went past their tags](salvage-shared-out-tags.md)
- [A salvage refused whole records of many equal payments](salvage-shared-search.md)
- [A backup's policy passed for the one in force](salvage-stale-policy.md)
- [With no folder, a ledger that trailed made paid ids look unpaid](salvage-trailing-ledger.md)
- [A salvage gave one requester's payment to another's equal id](salvage-two-requesters.md)
- [After a deep reorganisation, an "unpaid" id was paid](salvage-undone-deposit.md)
- [A salvage paid an id twice, and paid a refused id](salvage-unknown-fates.md)
- [A salvage's successor began with the old group's first policy](salvage-without-a-policy.md)
- [A salvage without records let the successor pay a refused id](salvage-without-records.md)
- [A salvage against the wrong ledger called paid ids unpaid](salvage-wrong-ledger.md)
- [The recovery of funds failed on a checksum](secret-descriptor.md)
- [Funds were swept in a circle](swept-in-a-circle.md)
- [A salvage wrote a handover that nothing could read](vout-beyond-a-share.md)
- [The group's resume left a retired treasury unswept](a-groups-resume-left-a-hold.md)
- [A wrong assignment let a paid id be paid again](assign-against-the-ledger.md)
- [A move refused its own file](move-refused-its-own-file.md)
- [The manual's recipe credited old sweeps again](recipe-credited-old-sweeps.md)
- [Dust stopped a sweep, and returning funds were burnt](rounds-of-sweeps.md)
- [A salvage hid customers' deposits](salvage-hid-deposits.md)
- [A successor that lost its disks couldn't be salvaged](salvage-of-a-lost-successor.md)
- [A salvage called a paid id refused](salvage-refused-a-paid-id.md)
- [A salvage left coins behind, and said that none was left](salvage-unwatched-addresses.md)
- [A retirement stranded its held requests](stranded-by-retirement.md)
- [A sweep left a paused treasury's funds behind](sweep-left-a-paused-treasury.md)
- [A sweep went to a charter that nobody ran](sweep-to-a-draft-charter.md)
- [A sweep to an address with no meaning](sweep-to-undefined-address.md)
- [The seventeenth late deposit stayed](the-seventeenth-late-deposit.md)
- [A wallet's sequence passed for a tag](wallets-sequence-as-a-tag.md)
- [A repeated `treasury create` counted as new at a successor](create-again-at-a-successor.md)
- [An inherited unpaid id could be neither paid nor cancelled](inherited-ids-without-an-end.md)
- [A redirected sweep arrived as new money](redirected-sweep.md)
- [A salvage took copies of folders for originals](salvage-copies-as-originals.md)
- [A late payment left a salvage with its funds split](salvage-late-payment.md)
- [Older originals, older exports and payments to a home](salvage-older-originals-and-homes.md)
- [Steady deposits kept a successor paused](salvage-steady-deposits.md)
- [A stray row gave the successor treasuries that never existed](salvage-stray-treasury.md)
- [Four faults in the fixes to salvages](salvage-third-generation.md)
- [A salvage read a packed name as a number](a-packed-name-as-a-number.md)
- [The check refused a successor's salvage by 0.5.0](check-of-an-older-salvage.md)
- [Dust kept a successor paused](dust-kept-a-successor-paused.md)
- [A full move timed out, and couldn't be repeated](full-move-timed-out.md)
- [Two originals sent each other away](originals-of-two-ages.md)
- [Funds stayed behind a dead successor](past-a-dead-successor.md)
- [Assignments were not checked against older groups' tags](tags-of-unnamed-groups.md)
- [A payment that was mined after a second salvage left its id ambiguous](late-payment-after-a-second-salvage.md)
- [Root's salvage left a folder that the signer couldn't open](roots-salvage-locked-the-signer-out.md)
- [One cheap transaction blocked a whole salvage](a-stuck-transaction-blocked-a-salvage.md)
- [Stolen keys can keep a successor paused](stolen-keys-hold-up-a-resume.md)
- [Three checks could share only a liar with the deciding five](five-original-folders.md)
- [What a stricter salvage stranded](what-a-stricter-salvage-stranded.md)
- [A returned or recovered coin passed for a predecessor's sweep](return-passed-for-a-sweep.md)
- [A salvage had the back end credit a deposit that was sent back](salvage-credited-a-returned-deposit.md)
- [Sweeps went unchecked into another group's closed wallet](sweeps-into-other-groups-closed-wallets.md)
- [A salvage without folders missed a later wallet](salvage-missed-a-later-wallet.md)
- [A successor of release 0.5.0 could run beside its predecessor](old-successor-beside-its-predecessor.md)
- [`fleet place` and `charter create` guessed](two-commands-guessed.md)
- [A late payment in a retired treasury kept the successor paused for good](late-payment-of-a-retired-treasury.md)
- [A succession dropped who rejected a request, and why](rejections-lost-in-a-succession.md)
- [A closed wallet was barred only up to its first million addresses](barred-past-a-million.md)
- [A closing could skip the check of earlier groups' sweeps](closings-that-skipped-the-earlier-groups.md)
- [Voters guessed which addresses another group had closed](asking-the-group-that-closed.md)
- [A successor inherited a retired identity's role](a-successor-inherited-a-retired-identity.md)
- [A move trusted a policy from after the close](screening-dropped-after-the-close.md)
- [A move gave the policy of the close to heirs that lack it](heirs-without-the-policy-of-the-close.md)
- [A successor paid its predecessor's closed wallet](a-successor-paid-its-predecessor.md)
- [A successor seated a retired identity](a-successor-seated-a-retired-identity.md)
- [A retirement ruled out an ended group by stale files](an-ended-group-by-stale-files.md)
- [A salvaged group's later wallet passed for a group that may sweep](a-later-wallet-passed-for-a-group.md)
- [A move funded a retired seat, and a sweep forgot earlier retirements](a-move-funded-a-retired-seat.md)
- [A move mislisted deposits if screening changed after the close](screening-changed-after-the-close.md)
- [Frozen dust and written-off change kept a successor paused](leftovers-kept-a-successor-paused.md)
- [An original folder that had missed a vote could not check a handover](an-older-original-could-not-check.md)
- [The salvage's own list had a frozen deposit to credit](the-salvage-listed-a-frozen-deposit.md)
- [`wallet close` took any objection for plan 7](any-objection-meant-plan-7.md)
- [A salvage made a frozen coin spendable](a-salvage-thawed-a-coin.md)
- [Folders that knew more or less of a deposit, in a salvage's move](folders-that-differ-on-a-deposit.md)
- [A move to a later group listed a deposit that had gone back](a-later-move-listed-a-returned-deposit.md)
- [A release swept another treasury's coin out of the group](a-release-swept-anothers-coin.md)

## Upgrades and releases

- [No documented order kept the clients of a 0.1.0 group working](clients-from-010.md)
- [Too few open files at the first start on a folder of 0.1.0 ended in a panic](panic-after-a-failed-upgrade.md)
- [Keys that 0.1.0 renamed or removed were paid twice](renamed-keys-paid-twice.md)
- [The command of 0.2.0 resumed, and paid a removed key](resume-during-an-upgrade.md)
- [Five upgraded signers refused a resume for as long as they were idle](resume-with-five-up.md)
- [Five signers waited after an upgrade from 0.1.0, and didn't say why](short-front.md)
- [A group that leaves 0.1.0 for two different releases can stall](two-releases-after-010.md)
- [A signer that went back still counted as upgraded](upgraded-word-outlasted-its-run.md)
- [0.3.0 took a state of version 4 for damage](version-4-as-damage.md)
- [The plan's version could change with four signers left](version-after-a-day.md)
- [Three or four upgraded signers let an earlier one pay](wait-for-the-upgrade.md)
- [A waiting cancel stopped the clients of 0.4.0](waiting-cancel-and-old-clients.md)
- [After a death in the switch, the old release started empty](a-death-between-two-renames.md)
- [Folders from before the cut founded a second history](folders-from-before-the-cut.md)
- [Newer folders count as copies after a mistaken cut](newer-folders-after-a-mistaken-cut.md)
- [An old program's vote removed safeguards unseen](old-programs-votes.md)
- [The manual contradicted itself, and had dropped promises](contradictions-in-the-manual.md)
- [A halt in an upgrade outlasted its remedy](halt-outlasted-its-remedy.md)
- [Some reads hung in a half-upgraded group of 6-of-7](reads-in-a-half-upgraded-group.md)
- [An upgrade from 0.1.0 stalled with two signers at the front](vouching-for-a-state.md)
- [A page from plan 6 split a group under plan 7](a-page-from-plan-6.md)

## The ledger

- [After the ledger's restart, chained payments returned at one a second](chains-after-a-restart.md)
- [`faucet` waited for ever at a frozen node](faucet-at-a-frozen-node.md)
- [The faucet minted again under a used id](faucet-id.md)
- [Damage in a ledger node's history](ledger-history-damage.md)
- [A ledger node could not rebuild a damaged index](ledger-index.md)
- [Four leads on the ledger and the audit](ledger-leads.md)
- [Callers could make the ledger node take gigabytes](ledger-memory-of-callers.md)
- [One old flipped bit left a ledger that no release could start](ledger-upgrade-and-damage.md)
- [A converted ledger gave old payments to a retired treasury again](old-payments-given-twice.md)
- [A payment stayed at the wrong node, which then never started](payment-kept-at-the-wrong-node.md)
- [The ledger dropped payments to addresses that it didn't know](payments-to-unknown-addresses.md)
- [Reads used up the ledger's addresses](reads-used-up-addresses.md)
- [The payments that a conversion sends again stopped the node](resent-into-damage.md)
- [A backlog swamped a slow link to the ledger with duplicates](swamped-ledger-link.md)
- [A weak sector made the ledger lose accounts, and say that it had lost nothing](weak-sector.md)
- [A restored ledger node swallowed a payment](a-payment-to-an-old-copy.md)
- [An abandoned founding ended a live group's deposits](abandoned-claims.md)
- [Anyone could replace an address's holder](anyone-replaces-a-holder.md)
- [Three leftover signers took an upgraded group's address](leftover-signers-and-unsigned-notes.md)
- [Every group asked the ledger for its holder every 15 s](holders-polled-for-ever.md)
- [A deposit was claimed before it was shown](claimed-before-it-was-shown.md)

## Health and monitoring

- [The page said things that were not so](false-page.md)
- [A signer of a halted group blamed the quorum](halted-peers.md)
- [A signer without a state didn't say that its group had halted](halted-without-a-state.md)
- [Health passed while the volume limit refused everything](health-and-volume.md)
- [Health judged an idle group's funds by an old fee rate](idle-fee-rate.md)
- [Health said that the ledger had confirmed nothing, when it had](ledger-blamed-unseen.md)
- [Health passed while the ledger confirmed nothing](ledger-confirms-nothing.md)
- [A sound start said `no-quorum` for a moment](no-quorum-at-a-start.md)
- [Health named a signer that was only the slowest](outrun-signer.md)
- [Ready while behind, after a short cut](ready-after-a-short-cut.md)
- [No documented alert fired for dead signers](silent-alerts.md)
- [Health passed while a signer's feed showed no entries](stuck-feed.md)
- [A signer far from the ledger stayed `recovering` under load](trailing-feed.md)
- [The page showed treasury 0 as any other](page-showed-treasury-0.md)
- [Signers were ready in a halted group](ready-in-a-halted-group.md)
- [Health missed stalled treasuries](survey-missed-idle-treasuries.md)
- [Two alerts stayed silent, and one fired falsely](three-misleading-alerts.md)
- [Health called a quick disk slow](a-quick-disk-on-a-full-core.md)
- [Health counted requests as unfunded that lacked only volume](exempt-requests-counted-as-unfunded.md)
- [One rejection was blamed on many transactions](a-rejection-blamed-on-others.md)
- [The page left out money, and offered old addresses](the-page-misled.md)
- [A signer without its wallet key counted as able to sign](a-lost-key-still-counted.md)
- [Some waits showed in neither health nor an alert](waits-that-showed-nowhere.md)

## Set-up, processes and fleets

- [A log that nobody reads](blocked-logs.md)
- [A `fleet move` that failed could not be repeated](failed-move.md)
- [A placed host's admin port had no token](fleet-admin-token.md)
- [`fleet place` and `fleet move` spoilt their folder](fleet-checks-first.md)
- [A spent treasury was founded again while the ledger was down](founded-without-an-answer.md)
- [A signer that moved back ran on the folder that it had left](moved-back-to-an-old-folder.md)
- [A fatal error on a full pipe froze the process](panic-on-a-full-pipe.md)
- [A reload just after a start left the signer dead](reload-at-start.md)
- [A process's second group couldn't be reached with RootCAs, or by curl](second-groups-key.md)
- [Three faults with the files of a set-up](set-up-files.md)
- [`fleet start` failed on a ledger host with no treasury](spare-ledger-host.md)
- [Keys that differ in case replaced each other](toml-key-case.md)
- [A new group took a treasury's name](a-name-with-two-meanings.md)
- [A reload ignored a first certificate](first-certificate.md)
- [A fleet's move revived an ended signer](fleet-move-ended.md)
- [A charter for Bitcoin spoilt a fleet's folder](bitcoin-charter-in-a-fleet.md)
- [Packed names stayed with an abandoned successor](names-of-an-abandoned-successor.md)
- [A fleet's packed names stayed with the closed group](packed-names-after-a-succession.md)
- [A group that was founded anew still misses the earlier charter's deposits](deposits-to-an-earlier-charter.md)
- [A reload waited for a dead KMS](a-reload-waited-for-a-kms.md)
- [Small things, and mismatches with other programs](small-things-and-mismatches.md)
- [A fleet closed a wallet that one of its own groups swept to](a-neighbour-swept-into-a-closed-wallet.md)
- [A closing passed over the groups for which it found no key](a-closing-passed-over-other-groups.md)

## Speed

- [An old group was slow after its start](old-start.md)
- [A flood passed for a backlog](a-flood-passed-for-a-backlog.md)
- [An empty signer's store did upkeep for nothing](filling-a-store.md)

## Testing and measuring

- [Tests with time limits get idle cores in CI](the-outside-check-runs-alone.md)
- [An earlier release's `dev` failed now and then in the upgrade tests](taken-port.md)
- [A stand-in's missing figures made a test of hedging fail](a-stand-in-without-figures.md)
- [A test of the listener timed the processor](a-test-timed-the-processor.md)
- [Tests that could fail now and then](a-timeout-without-its-reason.md)
- [The simulation waited for a cancelled request's payment](owed-after-a-cancel.md)
- [The outside check failed across an upgrade from 0.5.0](the-outside-check-from-050.md)
- [Why the store's tests got slower under the race detector](store-tests-under-the-race-detector.md)
- [A test took a restart for an empty cache](a-restart-fills-the-cache.md)
- [The simulation's own limits failed its seeds](the-small-feed.md)
- [Five seeds in which a fee seemed to pass its bound](five-seeds-whose-fees-seemed-too-high.md)
- [The simulation charged one closing's write-off to the next](two-closings-in-a-row.md)
- [A test read the feed before the collector had run](a-test-read-before-the-collector.md)
- [A script read a fleet's old ports](a-script-read-the-old-ports.md)
- [An earlier client met a test's mock](an-earlier-client-met-the-mock.md)
- [A test's preference for the liars ran out](a-preference-ran-out.md)
- [Tests that raced a short limit](tests-under-pauses.md)
- [An archive's votes expired](an-archives-votes-expired.md)
- [A check that never asked the bucket](a-check-that-never-asked-the-bucket.md)
- [A closed wallet's move had no payer](a-closed-wallets-move-had-no-payer.md)
- [A gateway's bumps overtook its cancels](bumps-overtook-cancels.md)
- [A status with a receipt never said why a request waits](python-never-said-why.md)
- [Open bugs that had no test](open-bugs-that-had-no-test.md)
- [A coin that a move left behind kept the successor paused](a-coin-left-behind-kept-a-successor-paused.md)
- [A held block and an empty disk wait for each other](a-held-block-and-an-empty-disk.md)
- [A newer backup passed for an earlier one](a-newer-backup-passed-for-an-earlier-one.md)
- [An era's end forgot what the process had checked](an-eras-end-forgot-what-was-checked.md)
- [The floor held a request for good](the-floor-held-a-request-for-good.md)
- [An era's end in an outage of the ledger stops new requests](an-eras-end-in-a-ledger-outage.md)
- [The benchmark voted on every treasury](the-benchmark-voted-on-every-treasury.md)
- [A coin that was frozen again was never posted](a-refrozen-coin-was-never-posted.md)
- [A move by operators with no folder thawed a coin](a-move-with-no-folder-thawed-a-coin.md)
- [One waiting row stripped the others of their figures](one-waiting-row-stripped-the-others.md)
