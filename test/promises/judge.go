package main

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
)

// maxRequests bounds the judge's memory, at about 500 bytes each, against a wild id.
const maxRequests = 20_000_000

// A judge folds a record into a verdict: add checks what one entry can show, and finish the rest.
type judge struct {
	verdict
	terms
	header
	end      *entry
	requests []*request
	heads    []head
	balances []entry
	noRoom   windows
	filled   windows // and the time that signers may take to see that it is over
	minted   int64
	outflow  int64         // payments and fees, by the transactions
	internal []transaction // those that pay only the treasury, without their bytes
	shared   [][]*request  // for each transaction that pays several

	cursors  [len(streamFilters)]uint64
	deposits [len(streamFilters)]map[wire.OutPoint]int64
	lastOf   map[int]uint64 // the last number in each pass through the list
	coins    map[wire.OutPoint]int64
	spent    map[wire.OutPoint]bool

	receipts receiptLog
	events   eventLog
	rules    ruleLog
	restore  restoreLog
	cancel   cancelLog
	health   healthLog
	liars    liarLog
	tenants  tenantLog
	wallets  walletLog

	screening screenLog
	bitcoin   bitcoinLog

	longestOwed time.Duration // from an acknowledgement to the end, outside outages
	currentFrom time.Duration // when the last older program was gone

	tally struct{ calls, unanswered, overloaded, reads, events, transactions, executed, conflicts, invalid, open, futures, refills, faults int }
}

// A head is one reading of the ledger's position.
type head struct {
	call, ret time.Duration
	position  uint64
}

func newJudge(t terms) *judge {
	j := &judge{
		verdict: verdict{map[rule]int{}, map[rule][]string{}, map[string]string{}},
		terms:   t,
		events:  eventLog{fees: map[string]int64{}},
		tenants: tenantLog{claims: map[claimKey]*claim{}},
		wallets: walletLog{changeIn: map[wire.OutPoint]int{}},
		lastOf:  map[int]uint64{},
		coins:   map[wire.OutPoint]int64{},
		spent:   map[wire.OutPoint]bool{},

		screening: screenLog{coins: map[screenKey]*screening{}, sums: map[int]balance{}, ends: map[string]int{}},
		bitcoin:   bitcoinLog{chain: newChain()},
	}
	for i := range j.deposits {
		j.deposits[i] = map[wire.OutPoint]int64{}
	}
	return j
}

func (j *judge) request(n int) *request {
	for len(j.requests) <= n {
		j.requests = append(j.requests, new(request))
	}
	return j.requests[n]
}

func (j *judge) add(e entry) {
	switch e.Kind {
	case kindHeader:
		j.header = *e.Header
		j.receipts.verifier = newVerifier(j.header)
		j.addKeys([]listedKey{j.Requester})
		if j.Upgrades {
			j.currentFrom = never
		}
		j.noQuorum, j.outages, j.calms = j.noQuorum.since(j.Start), j.outages.since(j.Start), j.calms.since(j.Start)
	case kindSubmit, kindForged, kindStatus, kindList, kindEvents, kindBalance, kindConfirmations, kindFuture:
		j.addCall(&e)
	case kindHistory:
		j.events.histories = append(j.events.histories, e)
	case kindRules:
		j.addKeys(e.Keys)
	case kindBegin, kindLift, kindDrained:
		j.rules.changes = append(j.rules.changes, e)
	case kindRestore, kindUndone:
		j.addRestore(&e)
	case kindHeld, kindReleased, kindCancelled:
		j.addHeld(&e)
	case kindCancel, kindCancelRead, kindCancelEvents:
		j.addCancel(&e)
	case kindTooDear, kindSpiked:
		j.addSpike(&e)
	case kindHealth, kindWell, kindBlame:
		j.addHealth(&e)
	case kindHearsay, kindCommand, kindTwins, kindLies:
		j.addLiars(&e)
	case kindResent, kindRemoved:
		j.addResend(&e)
	case kindOrders, kindLookup:
		j.addOrders(&e)
	case kindAllEvents, kindPaidIn, kindPeriod, kindTrespass, kindCoins, kindBooks:
		j.addBooks(&e)
	case kindScreened, kindRelease, kindReturn, kindFrozenSum:
		j.addScreening(&e)
	case kindOffered, kindBlocks, kindUnconfirmed, kindShown, kindBump, kindCalmBump:
		j.addBitcoin(&e)
	case kindCard, kindSeated:
		j.receipts.lineups.add(&e)
		j.wallets.add(&e)
	case kindClosed:
		j.addClosed(&e)
	case kindAddresses:
		j.wallets.add(&e)
	case kindUpgraded:
		j.currentFrom = e.Call
	case kindHead:
		j.heads = append(j.heads, head{e.Call, e.Return, e.Totals.Head})
	case kindMint:
		j.minted += e.Minted
	case kindTx:
		if j.Addresses != nil {
			j.tenants.books.txs = append(j.tenants.books.txs, e.Tx)
		} else {
			j.addTransaction(e.Tx)
		}
	case kindFault:
		j.tally.faults++
	case kindNoQuorum:
		j.noQuorum = append(j.noQuorum, window{e.Call, e.Return})
	case kindNoRoom:
		j.noRoom = append(j.noRoom, window{e.Call, e.Return})
	case kindFilled:
		j.filled = append(j.filled, window{e.Call, e.Return + j.within})
	case kindOutage:
		j.outages = append(j.outages, window{e.Call, e.Return})
	case kindFailure:
		j.violate(failed, "%.2fs: %s", e.Call.Seconds(), e.Note)
	case kindEnd:
		j.end = &e
	default:
		j.violate(incomplete, "an entry of the unknown kind %q", e.Kind)
	}
}

func (j *judge) finish() *verdict {
	j.outages = append(j.outages, j.noQuorum...)
	j.outages.sort()
	j.checkHeads()
	j.checkRules()
	j.checkHealth()
	if j.Addresses != nil {
		return j.finishTenants()
	}
	j.checkBalances()
	j.checkSharing()
	j.checkFees()
	j.checkCancel()
	j.checkRestore()
	j.checkCalms()
	j.checkLiars()
	if j.end == nil {
		j.violate(incomplete, "the record stops before the ledger's transactions are all in it")
	} else {
		j.checkMoney()
		j.checkEventLog()
		j.checkStatement()
		j.checkVolume()
	}
	var acknowledged, refusals, duringOutage int
	var waits []time.Duration
	for n, r := range j.requests {
		j.checkHistory(n, r)
		j.checkRefusal(n, r)
		j.checkPaused(n, r)
		j.checkNoRoom(j.Tag.id(n), r.sent, r.first(received, refused))
		if j.checkNoQuorum(n, r) {
			duringOutage++
		}
		if j.end != nil && r.sent.seen() {
			j.checkPayment(n, r)
			j.checkReaders(n, r)
			j.checkAnnounced(n, r)
			waits = append(waits, j.checkWait(n, r))
		}
		if r.first(received, confirmed).seen() {
			acknowledged++
		} else if r.firstReturn[refused].seen() {
			refusals++
		}
	}
	if acknowledged == 0 {
		j.violate(incomplete, "no request was acknowledged")
	}
	if j.receipts.announced == 0 {
		j.violate(incomplete, "no confirmation was streamed with a receipt")
	}
	j.describe(acknowledged, refusals, duringOutage, waits)
	return &j.verdict
}

func (j *judge) describe(acknowledged, refusals, duringOutage int, waits []time.Duration) {
	slices.Sort(waits)
	if len(waits) == 0 {
		waits = []time.Duration{0}
	}
	t := j.tally
	j.evidence = map[string]string{
		"1": fmt.Sprintf("%d requests, %d transactions, %d of them shared and %d run by the script engine", len(j.requests), t.transactions, len(j.shared), t.executed),
		"2": fmt.Sprintf("%d coins spent; %v", len(j.spent), &j.wallets),
		"3": fmt.Sprintf("%d acknowledged", acknowledged),
		"4": fmt.Sprintf("%d statuses read, %d events, %d readings of the ledger%v", t.reads, t.events, len(j.heads), j.restore),
		"5": fmt.Sprintf("%d sent in %d windows without a quorum; waits outside outages: median %.2fs, longest %.2fs (%.2fs once acknowledged), limit %v",
			duringOutage, len(j.noQuorum), waits[len(waits)/2].Seconds(), waits[len(waits)-1].Seconds(), j.longestOwed.Seconds(), j.within),
		"api": fmt.Sprintf("%d refusals, %d open answers, %d conflicts, %d bad items, %d refills paid, %d future cursors, %d balances (%d exact against the events), %d rows of the statement",
			refusals, t.open, t.conflicts, t.invalid, t.refills, t.futures, len(j.balances), j.events.exact, j.tenants.books.rows),
		"receipts": fmt.Sprintf("%d receipts, %d of them bound to the charter and %d to their batch; %d fresh answers, %d streamed confirmations, %d old requests; %d changes of seats",
			j.receipts.count, j.receipts.bound, j.receipts.batches, j.receipts.fresh, j.receipts.announced, j.receipts.old, len(j.receipts.lineups.byEra)-1-j.wallets.changes()),
		"health": j.health.String(),
		"rules":  j.rules.String(),
		"run":    fmt.Sprintf("%d calls, %d of them failed, %d as overloaded; %d steps of faults%v", t.calls, t.unanswered, t.overloaded, t.faults, j.liars),
	}
}

// checkHistory checks that all that was said about a request could be true of one register.
func (j *judge) checkHistory(n int, r *request) {
	known := r.first(received, refused)
	if known.seen() && (!r.wasSent(r.form) || r.sent.after(known)) {
		j.violate(neverSent, "%s is known in form %d at %v, first sent at %v", j.Tag.id(n), r.form, known, r.sent)
	}
	j.checkRising(j.Tag.id(n), r, known)
	if no := r.firstReturn[refused]; no.seen() && (r.payments > 0 || r.first(received, confirmed).seen()) {
		j.violate(refusedYetDue, "%s was refused at %v, acknowledged at %v and paid %d times", j.Tag.id(n), no, r.first(received, confirmed), r.payments)
	}
}

// checkRising checks that no call got an earlier status than one that had been returned.
func (j *judge) checkRising(id any, r *request, known sighting) {
	if r.lastCall[unknown].after(known) {
		j.violate(forgotten, "%s was known by %v, and unknown to a call begun at %v", id, known, r.lastCall[unknown])
	}
	for low := received; low < confirmed; low++ {
		for high := low + 1; high <= confirmed; high++ {
			if r.lastCall[low].after(r.firstReturn[high]) {
				j.violate(wentBack, "%s was %v by %v, and %v to a call begun at %v", id, high, r.firstReturn[high], low, r.lastCall[low])
			}
		}
	}
	if r.calledNew.after(known) {
		j.violate(wrongRetry, "%s was known by %v, and no retry to a call begun at %v", id, known, r.calledNew)
	}
}

// checkRefusal checks that a request was refused for a true reason, or else could be paid.
func (j *judge) checkRefusal(n int, r *request) {
	no := r.firstReturn[refused]
	earlierPlan := j.currentFrom > 0 && r.sent.at < j.currentFrom+j.within // which refused for a window that was full
	switch {
	case !no.seen() && r.form != unpayable,
		r.refusal == "insufficient_funds" && r.form == unpayable,
		r.refusal == "volume_limit" && (r.form == unpayable || earlierPlan) && j.rules.maybe[limited].touch(window{r.sent.at, no.at}):
	case r.refusal == "insufficient_funds" && r.form == refilled:
		j.violate(staleRefusal, "%s was sent at %v, after the ledger confirmed its money, and refused at %v", j.Tag.id(n), r.sent, no)
	default:
		j.violate(wrongRefusal, "%s, for %d satoshis, was refused: %v %s", j.Tag.id(n), item{n, r.form}.amount(), no, r.refusal)
	}
}

// checkPayment compares what the signers said with what the ledger holds at the end.
func (j *judge) checkPayment(n int, r *request) {
	if r.payments == 0 {
		if acknowledged := r.first(received, confirmed); acknowledged.seen() {
			j.violate(requestLost, "%s was acknowledged at %v", j.Tag.id(n), acknowledged)
		}
	} else if r.described && r.form != r.paidForm {
		j.violate(twoContents, "%s was paid in form %d, and described in form %d", j.Tag.id(n), r.paidForm, r.form)
	}
	j.checkOnLedger(j.Tag.id(n), r)
}

func (j *judge) checkOnLedger(id any, r *request) {
	// A template that lost a coin to another can never reach the ledger.
	if r.txid != "" && r.txid != r.paidTxID {
		j.violate(templateLost, "%s was committed as %s, and the ledger has %q", id, r.txid, r.paidTxID)
	} else if r.txid != "" && r.vout != r.paidVout {
		j.violate(wrongVout, "%s was committed as output %d of %s, and is output %d", id, r.vout, r.txid, r.paidVout)
	}
	if heard := r.firstReturn[confirmed]; heard.seen() {
		i := sort.Search(len(j.heads), func(i int) bool { return j.heads[i].call > heard.at })
		if r.payments == 0 || i < len(j.heads) && j.heads[i].position < r.paidAt {
			j.violate(confirmedEarly, "%s was confirmed by %v, but the ledger's next reading lacks it (position %d)", id, heard, r.paidAt)
		}
	}
}

// checkNoQuorum reports whether a request was first sent without a quorum. Then nothing may come
// of it until one is back. Older requests prove nothing: their votes may have been cast in time.
func (j *judge) checkNoQuorum(n int, r *request) bool {
	for _, w := range j.noQuorum {
		if !r.sent.seen() || r.sent.at < w.from || r.sent.at > w.to {
			continue
		}
		if known := r.first(received, refused); known.seen() && known.at < w.to {
			j.violate(withoutQuorum, "%s was sent at %v and known by %v, with no quorum from %v to %v", j.Tag.id(n), r.sent, known, w.from, w.to)
		}
		i := sort.Search(len(j.heads), func(i int) bool { return j.heads[i].ret >= w.to })
		if r.payments > 0 && i > 0 && j.heads[i-1].position >= r.paidAt {
			j.violate(withoutQuorum, "%s was sent at %v and on the ledger by %v, with no quorum from %v to %v", j.Tag.id(n), r.sent, j.heads[i-1].ret, w.from, w.to)
		}
		return true
	}
	return false
}

// checkNoRoom checks that full disks recorded no new id.
func (j *judge) checkNoRoom(id any, sent, known sighting) {
	if sent.seen() && known.seen() && j.noRoom.cover(window{sent.at, known.at}) {
		j.violate(withoutRoom, "%v was sent at %v and known by %v, while the disks were full", id, sent, known)
	}
}

// checkWait returns the time from the first send to the final answer, less the outages and pauses, and less a
// volume limit that the request was told to wait for.
func (j *judge) checkWait(n int, r *request) time.Duration {
	done := r.first(confirmed, refused)
	if !done.seen() {
		j.violate(tooSlow, "%s was sent at %v, and never finished", j.Tag.id(n), r.sent)
		return j.rules.excused.outside(r.sent.at, j.end.Return)
	}
	excused := j.rules.excused
	if r.wasShort {
		excused = j.rules.limitExcused
	}
	wait := excused.outside(r.sent.at, done.at)
	j.longestOwed = max(j.longestOwed, j.rules.excused.outside(r.first(received, refused).at, done.at))
	if wait > j.within {
		j.violate(tooSlow, "%s took %.2fs outside outages: sent %v, known %v, committed %v, finished %v",
			j.Tag.id(n), wait.Seconds(), r.sent, r.first(received, refused), r.first(committed, confirmed), done)
	}
	return wait
}

// checkHeads relies on the readings being made one after another.
func (j *judge) checkHeads() {
	slices.SortFunc(j.heads, func(a, b head) int { return cmp.Compare(a.call, b.call) })
	for i := 1; i < len(j.heads); i++ {
		if before, h := j.heads[i-1], j.heads[i]; h.position < before.position {
			j.violate(ledgerWentBack, "from position %d at %v to %d at %v", before.position, before.ret, h.position, h.call)
		}
	}
}
