# The journal

Each entry records one decision or one bug: the problem, what was tried, and what was chosen. An entry describes the code of its day, and a later one may replace its mechanism. The [manual](../docs/overview.md) describes the present.

This page lists the decisions and measurements. [The bugs have a list of their own](bugs.md).

## Ten to begin with

| entry | the question that it settles |
|---|---|
| [Order first, then plan](order-first.md) | How do seven signers pick the same coins without competing proposals? |
| [Ordering](ordering.md) | How do they agree on an order with no leader? |
| [Which coins pay](coin-selection.md) | How is a coin picked from tens of millions? |
| [Who signs, and who collects](signing-crews.md) | How do five signatures meet without everyone sending everything? |
| [What a client believes](believing-signers.md) | How can a client trust an answer when two signers may lie? |
| [Recovering from one peer](certified-recovery.md) | How does a signer with an old or empty disk catch up? |
| [A backup that is never behind](backup-never-behind.md) | How does a group survive the loss of every disk? |
| [Many treasuries in one plan](many-treasuries-in-one-plan.md) | How does one group serve thousands of treasuries? |
| [Changing a seat](changing-a-seat.md) | How is an operator replaced while payments go on? |
| [The seeded simulation](simulation.md) | How are the promises tested under faults? |

## All decisions, by subject

### The design and the code

- [Order first, then plan](order-first.md)
- [The layout, and the parts of the two large types](layout.md)
- [The group became a package of its own](group-package.md)
- [Splitting the plan's state](group-account-wallet.md)
- [One life for a request](one-life-for-a-request.md)
- [What an operator has to trust](operator-trust.md)
- [A manual of 24,000 words](short-manual.md)
- [Undo that belongs to the state](undo-in-boxes.md)
- [A border around the plan](the-plans-border.md)
- [An era names its committee](committee.md)
- [A running group ends its era](ending-an-era.md)
- [Changing a seat](changing-a-seat.md)
- [Hosting a change of members](hosting-a-change-of-members.md)
- [Following a change of members from outside](following-a-change-of-members.md)
- [Changing wallets](changing-wallets.md)
- [Watching several wallets](watching-several-wallets.md)
- [Wallets, for operators and back ends](wallets-for-operators-and-back-ends.md)
- [Closing a wallet](closing-a-wallet.md)
- [Moving old coins](moving-old-coins.md)

### Many treasuries and addresses

- [Many treasuries in one plan](many-treasuries-in-one-plan.md)
- [Serving many treasuries from one signer](serving-many-treasuries.md)
- [Watching ten million addresses on one feed](watching-ranges.md)
- [Checkpoints are written in steps](checkpoints-in-steps.md)
- [Sweeps that go round a circle](circular-sweeps.md)
- [Cold accounts](cold-accounts.md)
- [The first quiet timing of many treasuries](first-timing-of-many-treasuries.md)
- [Several treasuries in the seeded simulation](many-in-the-simulation.md)
- [Addresses come from a library by default](markers-by-the-library.md)
- [One Go client for many treasuries](one-client-many-treasuries.md)
- [Addresses in other wallets](outside-wallets.md)
- [Rounds that only many treasuries paid](pledges.md)
- [Tills and trays: coins for 10,000 treasuries](tills-and-trays.md)
- [Votes in a group of many treasuries](treasuries-in-votes.md)
- [Dense keys, and how plan 7's pages get them](dense-keys.md)
- [A million of each thing](bounds.md)

### Backups and room

- [A backup that is never behind](backup-never-behind.md)
- [Room on the disk](room-on-the-disk.md)
- [Old records leave the disk, and a copy omits them](archive.md)
- [What the backup costs, and what its tests found](backup-costs.md)
- [The horizon: the plan never reads an old record](horizon.md)
- [A level pool](level-pool.md)
- [Old ids, tested from outside](old-ids-tested.md)
- [Cases that no signer can tell from a sound one](what-no-signer-can-tell.md)
- [A backup is the witness, and a command makes its folder](a-backup-is-the-witness.md)
- [No restore without a word](no-restore-without-a-word.md)
- [A start goes on from the backup's last checkpoint](bridge-to-the-last-checkpoint.md)
- [What real buckets do, and SeaweedFS doesn't](real-buckets.md)
- [A backup is compared by content](a-backup-is-compared-by-content.md)

### Books, control and the gateway

- [Books: fees, times and statements](books.md)
- [Control over one payment](control-over-one-payment.md)
- [A gateway for any language](gateway.md)
- [A statement shows what its key may read](a-statement-follows-the-role.md)
- [Webhooks and events behind proxies](webhooks-behind-proxies.md)
- [An approver says no](saying-no.md)
- [Showing deposits before they count](money-on-its-way.md)
- [Speeding up one payment](bumping-one-payment.md)
- [Screening deposits](screening-deposits.md)
- [Webhooks take turns](webhooks-take-turns.md)
- [Auditing coins while they move](auditing-coins-while-they-move.md)
- [Whatever the signers accept, every client can read](largest-answers.md)

### Bitcoin

- [One feed from seven Bitcoin nodes](bitcoin-feed.md)
- [A plan that nodes relay, and stuck payments](bitcoin-plan.md)
- [An agreed height in place of ticks, and two more finds on Bitcoin](bitcoin-horizon.md)
- [A founding anew no longer guesses where to search](founding-anew-reads-the-old-folder.md)
- [A signer halts on a forged deposit](a-forged-deposit-halts.md)
- [A start beside a full mempool](a-start-beside-a-full-mempool.md)
- [Calls to a node are bounded by bytes and by silence](calls-to-a-node.md)
- [What Bitcoin Core documents, and a check that operators can run](core-as-documented.md)
- [No estimate is not a rate of 1](no-estimate.md)
- [Waiting below the floor](waiting-below-the-floor.md)

### Ordering

- [Ordering](ordering.md)
- [Fewer rounds for a request](fewer-rounds.md)
- [Floods of twins and orphans](floods.md)
- [Vouched history, and the fast commit: built twice, and shelved](vouched-history.md)
- [When a block may do without a parent](excused-parents.md)
- [Refusing blocks that convict their author: tried, and left out](shunning-own-twins.md)
- [Attempts at three things that liars can still do](three-stalls-that-stay.md)
- [Distant signers keep step as a cohort](cohorts.md)

### Links between signers

- [Links between signers](peer-links.md)
- [Going around cut links](cut-links.md)
- [Three regions in 350 ms](regions.md)
- [Promise 5 on slow links](slow-links.md)
- [Going around a link that stalls](stalled-links.md)

### Signing

- [Who signs, and who collects](signing-crews.md)
- [Signing: the library in batches, and eight lanes](vector-signing.md)
- [Cheaper nonces](cheaper-nonces.md)
- [Evidence for constant time](constant-time.md)
- [The lanes with only AVX2](lanes-with-avx2.md)
- [A review of signing](signing-review.md)

### Admission, coins and fees

- [Which coins pay](coin-selection.md)
- [A bound on each request's fees](bound-on-fees.md)
- [One transaction for many requests](shared-transactions.md)
- [Refusing only on fresh knowledge](second-look.md)
- [Telling a new id from 50 million old ones](id-index.md)
- [The tag has a key, and is no lock time](keyed-tag.md)
- [A second look at the bound on fees, and at cancelling](second-look-at-fees-and-cancels.md)
- [Sharing transactions only during a backlog](sharing-in-a-backlog.md)
- [A transaction names its requests](tagged-payments.md)
- [Held requests were judged by another rule than new ones](one-rule-of-admission.md)

### The volume limit and clocks

- [What may leave the treasury](volume-and-fees.md)
- [Wrong clocks shut the volume's window, or opened it](own-clocks.md)
- [Waits go by uptime, not by the time of day](steady-clocks.md)
- [A reboot gains no time](a-reboot-gains-no-time.md)
- [An entry of the ledger waits for five clocks](entries-wait-for-five-clocks.md)
- [A frozen host backs no refusal](frozen-hosts.md)
- [Three wrong clocks among the first five](three-wrong-clocks-of-five.md)
- [No refusal rests on a clock](no-refusal-rests-on-a-clock.md)

### Rules, keys and held requests

- [Holding the requests of a stolen key](held-requests.md)
- [A hold ends only by a vote that says so](cancelling-held-requests.md)
- [Every signature names the charter](every-signature-names-the-charter.md)
- [Requests behind held ones](requests-behind-held-ones.md)
- [Three small rules of plan 7](three-small-rules-of-plan-7.md)
- [Where a wallet's closing point lies](one-closing-point.md)

### Reads and receipts

- [Lookups without rounds](read-index.md)
- [Telling the client before the order does](early-confirmation.md)
- [Receipts](receipts.md)
- [Receipts on demand](receipts-on-demand.md)
- [What a client believes](believing-signers.md)
- [Fresh acknowledgements, and stored results](fresh-acknowledgements.md)
- [A confirmation that outlives lost disks](lost-marks.md)
- [Tying signatures to the charter](receipts-and-charters.md)
- [Why the charter still confirms a guessed id](guessed-ids-stay-testable.md)

### The API, fairness and overload

- [What a requester signs, and what the API costs a signer](signed-bodies.md)
- [Overload](overload.md)
- [Sharing capacity](fair-shares.md)
- [Is the slow backlog after an outage wasted work?](backlog-after-an-outage.md)
- [Quiet treasuries beside a flood](beside-a-flood.md)
- [Sharing the API's room](fair-room.md)
- [Inputs that cost far more than their size](input-bounds.md)
- [Tuning numbers and timings](tuning-numbers.md)
- [Calling a key unknown](unknown-keys.md)
- [What slows an overloaded group, beside signing](overload-beside-signing.md)
- [New regtest groups demand the charter's name](strict-regtest-groups.md)
- [New work goes ahead of a backlog](new-work-ahead-of-a-backlog.md)
- [What a call and a group take on in an outage](calls-through-an-outage.md)

### The Go client

- [Keeping failures out of the client's tail](client-tail.md)

### The Python client

- [A Python client for a web back end](python-client.md)
- [The Python client: floods, events and a new status](python-lanes-and-lists.md)

### Payout files and commands

- [The payer states what a payout file leaves open](stated-payout-files.md)
- [Paying a file once, after a spreadsheet has saved it](payout-files.md)
- [Knowing that a whole file will be admitted](dry-run.md)
- [Why a requester can still confirm a guess at another's request](repeats-confirm-a-guess.md)
- [A payout file names its payer](a-file-names-its-payer.md)
- [Ids that a spreadsheet rewrites](ids-that-a-spreadsheet-rewrites.md)

### Storage and recovery

- [A signer's own facts go in a superblock](superblock.md)
- [Folders are found by their owner, and never changed in place](folders-by-owner.md)
- [Writing each byte once](volumes.md)
- [Recovering from one peer](certified-recovery.md)
- [Paying comes first](background.md)
- [Copying from all peers, at the pace of the link](copying-from-all.md)
- [A disk failure stops one group, not the process](disk-failures.md)
- [The disk leaves the loop](disk-off-the-loop.md)
- [Recovery speed, and what limited several cores](recovery-speed.md)
- [Storage on one core](storage-tuning.md)

### Damaged disks

- [Repair a damaged page, and keep the disk](repair.md)
- [Gaps in the log of blocks](log-gaps.md)
- [Stalls in which no copy is left](no-copy-left.md)
- [A mistake of the program cost every signer its disk](who-is-to-blame.md)

### Restored groups and wrong ledgers

- [Restoring is an explicit act](explicit-restoring.md)
- [Noticing that the ledger has another history](ledger-history.md)
- [Two cases of a restored group that no signer can tell apart](lone-newer-disk.md)
- [What a restart during an outage of the ledger stops](waiting-for-the-ledger.md)
- [Rolled-back disk images went on as if whole](milestones.md)
- [A vote to pause that names no version](a-vote-that-names-no-version.md)
- [The state keeps a mark of each epoch's tree](a-trail-in-the-state.md)

### Succession and salvage

- [Replacing a group without paying twice](succession.md)
- [A salvage proves, or says that it can't](salvage-without-guessing.md)
- [Handing over a group that has halted](salvage.md)
- [One charter holds an address](one-charter-an-address.md)
- [Following the runbook through several successors](runbook-walk.md)
- [Succession with many treasuries](succession-of-many-treasuries.md)
- [A group of several treasuries couldn't be salvaged](salvage-of-many-treasuries.md)
- [A salvage rested on checks that nothing enforced](signed-checks.md)
- [What a wrong `succession assign` can still do](assign-on-the-operators-word.md)
- [A salvaged group is ended by the ledger](a-salvage-needs-a-move.md)
- [Only a tag assigns a payment](only-a-tag-assigns.md)
- [A vote can add an id that a salvage lacked](adopted-ids.md)
- [What a transaction is, and whose money it brings](what-a-transaction-is.md)

### Upgrades and releases

- [Upgrading by a cut](the-cut.md)
- [What an era changes in signed bytes](eras.md)
- [Old signers no longer take part](one-wire-format.md)
- [One live plan, and the way into it](plan-5-and-its-conversion.md)
- [Changing the plan without planning an epoch twice](plan-versions.md)
- [The changelog up to 0.4.0, in full](releases.md)
- [One rule for the keys that version 1 renamed](renamed-keys.md)
- [Testing the cut from the outside](testing-the-cut.md)
- [Freezing plan 5](freezing-plan-5.md)
- [Two wrong answers of the cut, and an attempt at each](two-attempts-at-the-cut.md)
- [Freezing plan 6](freezing-plan-6.md)
- [The cut asks whether the group was ever restored](the-cut-asks-about-restores.md)
- [Freezing plan 7](freezing-plan-7.md)

### The ledger

- [The ledger's interface, and its follower](ledger-interface.md)
- [How the ledger stores coins, and survives a backlog](ledger-node.md)
- [What the ledger costs a signer, and a request](ledger-feed.md)
- [A ledger whose memory and restart don't grow with history](ledger-memory.md)
- [Checking signatures in the ledger](ledger-signatures.md)
- [Parsing any transaction](parsing-any-transaction.md)
- [One bad bit cost the simulated ledger confirmed data](a-second-copy-of-the-ledger.md)
- [Only a running quorum takes an address](a-running-quorum-holds-an-address.md)
- [Keys serve one charter, and nobody founds anew](keys-serve-one-charter.md)

### Health and monitoring

- [Saying why payments stall](stall-reasons.md)
- [Making health true](true-health.md)
- [How health is judged](how-health-is-judged.md)

### Set-up, processes and fleets

- [Key files that age opens, and a lock with no secret](key-files.md)
- [Many groups in one process](many-groups.md)
- [One layout for dev, bench and fleets](fleet-layout.md)
- [Groups that fill a host lengthen their rounds](crowded-host.md)
- [Packing a fleet's treasuries onto groups](fleet-packing.md)
- [A passphrase is the text that its file shows](passphrase-as-shown.md)
- [A fleet's names follow the funds, and get no used number](names-follow-the-funds.md)
- [An unsigned note keeps a second charter out](an-unsigned-note-stands.md)
- [Set-up in three commands](set-up-in-three-commands.md)
- [Keys under a KMS](keys-under-a-kms.md)

### Speed

- [The baseline](baseline.md)
- [Spending one core: rounds, threads and compactions](one-core.md)
- [What a request costs](request-cost.md)
- [The fixed cost of a round](round-cost.md)
- [A hundred days old](age.md)
- [Scaling out](scale.md)
- [Back from an outage](back-from-an-outage.md)
- [A block leaves before the turn](block-before-the-turn.md)
- [Brief reports](brief-reports.md)
- [What the mends of 0.3.0 cost in speed](cost-of-the-mends.md)
- [What the split and plan 5 cost](cost-of-the-split.md)
- [A full core](full-core.md)
- [A signer's CPU at 2,000 requests a second](light-load.md)
- [More for each core](more-for-each-core.md)
- [Many treasuries on separate machines](on-separate-machines.md)
- [Four sites on separate machines](four-sites-on-separate-machines.md)
- [The other half of a request](other-half.md)
- [The pace, and what makes the tail](pace-and-tail.md)
- [Measurements of the plan, with one treasury](plan-measurements.md)
- [Every call, timed at 10,000 and at 10 million requests](reads-timed.md)
- [One call for each withdrawal](single-calls.md)
- [Spending spare CPU on the wait](spare-cpu.md)
- [A review of the changes for speed](speed-review.md)
- [The wait just after two signers fail](through-failures.md)
- [Timing many treasuries again](timing-many-treasuries-again.md)
- [What the fixes since 0.5.0 cost](what-the-fixes-cost.md)
- [A round waits for one fsync](one-sync-deep.md)
- [A payment may spend an output that is only planned](spending-planned-outputs.md)
- [Saving accounts later, and fetching them in groups](accounts-in-groups.md)
- [The plan leaves the loop](plan-off-the-loop.md)
- [What makes the tail at one site](the-tail-on-one-site.md)
- [What stops the wait from reaching its floor](what-stops-the-wait.md)
- [Ten minutes at ten thousand a second](ten-minutes-at-ten-thousand.md)
- [Cheaper rounds, saves and accounts at full load](overloaded-rounds.md)
- [What was left in a backlog, an old group and vector signing](backlogs-and-old-groups.md)
- [A burst at an idle treasury takes one coin for each request](one-coin-in-a-burst.md)
- [The tail at full size, against release 0.7.0](the-tail-at-full-size.md)
- [Even upkeep, and a return that ends](even-upkeep.md)
- [A crash under load](a-crash-under-load.md)
- [Restarts in turn, across four sites](restarts-in-turn.md)
- [Why a small deficit made a long wait](a-backlog-goes-oldest-first.md)
- [The plan at full load](the-plan-at-full-load.md)
- [Around the signature](around-the-signature.md)
- [Full size on separate machines](full-size-on-separate-machines.md)

### Earlier figures

- [Earlier figures](earlier-figures.md)
- [The figures at 0.4.0](figures-at-0.4.0.md)
- [The simulated ledger's figures at 0.4.0](ledger-figures-0.4.0.md)
- [The plan's figures under version 4](plan-figures-of-version-4.md)
- Plots of the wait [against load](wait-load.svg) and [through a failure](wait-failure.svg)
- [The figures at 0.7.0](figures-at-0.7.0.md)

### Testing and measuring

- [The seeded simulation](simulation.md)
- [Exhaustive models](models.md)
- [An independent check of the promises](independent-check.md)
- [A benchmark that stays out of its own figures](benchmark.md)
- [Ten thousand new seeds](ten-thousand-seeds.md)
- [The outside check of many treasuries, books and disks](checking-many-treasuries.md)
- [Two checks that seemed wrong, and the simulation's exemptions](checks-and-exemptions.md)
- [Closing the known issues that had no test](closing-known-issues.md)
- [A second reading of the tools' tests](ledger-tests-reread.md)
- [The load's host as the limit](load-host.md)
- [Keeping `make test` to a few minutes](test-time.md)
- [Three failing seeds, and checks that were too weak](three-seeds-and-weak-checks.md)
- [Where the manual had only been reworded](stronger-statements.md)
- [Which of the added limits are bugs](limits-or-bugs.md)
- [Four more seeds, with known causes](four-more-seeds.md)
- [Fourteen failing seeds](fourteen-seeds.md)
- [Two slow cases that had no test](late-looks-and-returns.md)
- [Clients' records after the last fix](the-closing-check.md)
- [The outside check of screening, returns, bumps and unconfirmed deposits](checking-screening-and-bumps.md)
- [Checks that were loosened, read again](loosened-checks.md)
- [The last outside check](the-last-outside-check.md)
- [The soak](the-soak.md)
- [10,012 seeds after the last fix](the-last-ten-thousand-seeds.md)
- [Seeds after plan 7](seeds-after-plan-7.md)
- [Running the checks side by side](checks-side-by-side.md)
- [Staging distance and slow disks without root](layouts.md)
- [Two thousand seeds with wallets and screening](seeds-with-wallets-and-screening.md)
- [Seeds that change members](seeds-that-change-members.md)
- [Seeds under plan 8](seeds-under-plan-8.md)
- [Moves and closings, tested from the manual alone](tested-from-the-manual.md)
