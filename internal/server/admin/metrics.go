package admin

import (
	"net/http"
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/truth"
	"quorate/internal/core/replica"
	"quorate/internal/core/treasury"
)

// metric describes one of ours. Each has the label "group", and then its own.
type metric struct {
	desc *prometheus.Desc
	kind prometheus.ValueType
}

func gauge(name, help string, labels ...string) metric {
	return metric{prometheus.NewDesc("quorate_"+name, help, append([]string{"group"}, labels...), nil), prometheus.GaugeValue}
}

func counter(name, help string, labels ...string) metric {
	return metric{gauge(name+"_total", help, labels...).desc, prometheus.CounterValue}
}

var (
	phase            = gauge("phase", "Always 1; the label is the signer's phase.", "phase")
	ready            = gauge("ready", "Whether the signer takes clients' calls, and is level with its group.")
	stalled          = gauge("stalled", "Whether this cause keeps payments from going through.", "cause")
	signing          = gauge("signing", "Whether the signer signs committed templates.")
	ledgerConnected  = gauge("ledger_connected", "Whether the signer is following the ledger.")
	quorum           = gauge("quorum", "Signers that the group needs to make progress.")
	threshold        = gauge("threshold", "Signers that a payment needs.")
	presentWallet    = gauge("wallet", "The number of the wallet that takes change and gives new addresses.")
	closedWallets    = gauge("wallets_closed", "How many of the first wallets are closed.")
	uncredited       = gauge("uncredited_satoshis", "What has been paid to wallets that were closed by then.")
	holders          = gauge("wallet_holders", "Members whose seats hold a key of the wallet, loaded or not.", "wallet")
	exposed          = gauge("wallet_keys_exposed", "Keys of the wallet that former operators have had.", "wallet")
	walletStalled    = gauge("wallet_stalled", "Whether payments do without the wallet's coins, since too few of its holders are at work.", "wallet")
	keyMissing       = gauge("wallet_key_missing", "Whether this signer should have a key of the wallet, and has not loaded it.", "wallet")
	movesBudget      = gauge("moves_daily_budget_satoshis", "The most that moves of old coins may cost in any 24 hours; 0 while they are stopped.")
	movesSpent       = gauge("moves_daily_spent_satoshis", "What moves of old coins have cost in the last 24 hours.")
	movesFees        = counter("moves_fee_satoshis", "What all moves of old coins have cost.")
	movesWait        = gauge("moves_waiting", "Whether the next move of old coins waits for this reason.", "reason")
	movedFunds       = counter("moves_input_satoshis", "The value of the old coins that moves have taken.")
	seatedEra        = gauge("members_since_era", "The era with which the latest known members took their seats; 0 for the founders.")
	round            = gauge("round", "The signer's latest round.")
	epoch            = gauge("epoch", "The latest epoch that the signer has run.")
	queued           = gauge("queued_requests", "Requests at this signer that wait for a block.")
	unsigned         = gauge("unsigned_templates", "Planned templates that the ledger has not shown yet.")
	stageWait        = gauge("stage_wait_seconds", "The recent wait in each stage.", "stage")
	signatures       = counter("signatures", "Inputs that this signer has signed.")
	vectorSigning    = gauge("vector_signing", "Whether vector signing is in use.")
	vectorSignatures = counter("vector_signatures", "Inputs that this signer has signed by vector signing.")
	signingAlarm     = gauge("signing_alarm", "Whether a check of the signer's own signatures has failed.")
	widened          = counter("signing_timeouts", "Times that signing was widened to more signers.")

	syncTime   = gauge("disk_sync_seconds", "How long a round has lately waited for the disk, or waits now if that is longer.")
	diskSlow   = gauge("disk_slow", "Whether the disk is slow, or hangs.")
	ledgerLow  = gauge("ledger_disk_low", "Whether the ledger node's disk is full, nearly so, or would be within a week.")
	damaged    = gauge("damaged_segments", "Segments of the state that are damaged on the disk, and wait for a peer's copy.")
	mended     = counter("repaired_segments", "Damaged segments that are whole again.")
	damagedAt  = gauge("damage_found_time_seconds", "When a damaged log or index was last found in this run, as a Unix time; 0 if none was.")
	scrubbed   = counter("scrubbed_bytes", "Bytes of the state that the scrub has checked.")
	scrubbedAt = gauge("scrub_completed_time_seconds", "When the scrub last finished a pass, as a Unix time; 0 if it never has.")

	peerConnected = gauge("peer_connected", "Whether the member can be reached; 1 for the signer itself.", "peer")
	peerCanSign   = gauge("peer_can_sign", "Whether the member is connected, has loaded a key of every open wallet, and is not recovering, halted or without the ledger.", "peer")
	peerTimely    = gauge("peer_timely", "Whether the member's blocks are making their rounds.", "peer")
	peerTwins     = gauge("peer_twins", "Whether the member has signed two blocks for one round.", "peer")
	peerNeglects  = gauge("peer_neglects", "Whether the member is connected, and overdue with this duty.", "peer", "duty")
	peerLag       = gauge("peer_lag_rounds", "Rounds since the member's latest block.", "peer")
	peerSpeaks    = gauge("peer_plan_version", "The latest rules that the member's program knows.", "peer")
	peerBytes     = counter("peer_bytes", "Bytes of messages exchanged with the member.", "peer", "direction")

	treasuries        = gauge("treasuries", "Treasuries of the group, with the retired ones.")
	pausedTreasuries  = gauge("paused_treasuries", "Treasuries that are paused by their own rules.")
	stalledTreasuries = gauge("stalled_treasuries", "Treasuries after the first that this cause stalls, of those used since the start.", "cause")
	groupFunds        = gauge("group_funds_satoshis", "What all treasuries have available or pending.")
	walletFunds       = gauge("wallet_satoshis", "What all treasuries have available or pending in the wallet.", "wallet")
	heldRequests      = gauge("held_requests", "Admitted requests that are held.")
	frozenDeposits    = gauge("frozen_deposits", "Screened deposits that are neither released nor returned, in all treasuries.")
	oldestFrozen      = gauge("oldest_frozen_time_seconds", "When the oldest of those was frozen, as a Unix time, or 0 if there is none.")
	screenedDeposits  = counter("screened_deposits", "Deposits that were ever frozen, in all treasuries.")

	paused      = gauge("paused", "Whether the operators have paused the group, or treasury 0.")
	groupTime   = gauge("group_time_seconds", "The group's time at its latest epoch, as a Unix time.")
	planVersion = gauge("plan_version", "The rules by which the group plans.")
	position    = gauge("ledger_position", "Ledger entries that the treasury has applied.")
	requests    = counter("requests", "Requests that have reached the status, or passed it.", "status")
	conflicts   = counter("conflicts", "Ids that were used again with other content.")
	waiting     = gauge("waiting_requests", "Admitted requests that have no template yet.")
	inFlight    = gauge("templates_in_flight", "Templates that are not yet confirmed.")
	oldestSent  = gauge("oldest_unconfirmed_time_seconds", "When the oldest of those came to be the oldest at this signer, as a Unix time, or 0 if there is none.")
	coins       = gauge("coins", "Treasury 0's confirmed coins that no template spends.")
	funds       = gauge("funds_satoshis", "Treasury 0's funds.", "kind")
	moved       = counter("moved_satoshis", "Money in and out.", "kind")
	feeRate     = gauge("fee_rate_satoshis_per_vbyte", "Treasury 0's fee rate for new requests.")
)

// LostLines returns the metric of the log's lost lines, which belongs to no group.
func LostLines(count func() uint64) prometheus.Collector {
	opts := prometheus.CounterOpts{Name: "quorate_log_lines_lost_total", Help: "Log lines that standard error did not take."}
	return prometheus.NewCounterFunc(opts, func() float64 { return float64(count()) })
}

func metricsHandler(groups func() []Group, more []prometheus.Collector) http.Handler {
	all, open := collector{groups, true}.handler(more), collector{groups, false}.handler(more)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if anonymous(r) {
			open.ServeHTTP(w, r)
		} else {
			all.ServeHTTP(w, r)
		}
	})
}

func (c collector) handler(more []prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(more...)
	registry.MustRegister(
		c,
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
	)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{
		MaxRequestsInFlight: 4,
		DisableCompression:  true, // it would run on the core that makes rounds
	})
}

// shownMoveWaits leaves out the reasons that mean only that moves are under way, or over.
var shownMoveWaits = []treasury.MoveWait{treasury.MovesPaused, treasury.MovesAwaitEra, treasury.MovesAwaitKeys, treasury.MovesAwaitFees, treasury.MovesAwaitBudget}

// ofMoney are the metrics that tell of the group's funds.
var ofMoney = []metric{groupFunds, walletFunds, funds, moved, movesBudget, movesSpent, movesFees, movedFunds, uncredited}

type collector struct {
	groups func() []Group
	money  bool // it shows balances and totals, whose changes give away each payment's amount
}

// Describe sends nothing, which lets the set of series change with the groups.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	for _, s := range survey(c.groups()) {
		emit := func(m metric, value float64, labels ...string) {
			if !c.money && slices.Contains(ofMoney, m) {
				return
			}
			out <- prometheus.MustNewConstMetric(m.desc, m.kind, value, append([]string{s.Name}, labels...)...)
		}
		emit(phase, 1, s.Phase)
		emit(ready, truth.Value(s.Ready))
		if s.Signer != nil {
			collectSigner(s, emit)
		}
		if s.HasTreasury() {
			collectTreasury(s, emit)
		}
	}
}

func collectSigner(s status, emit func(metric, float64, ...string)) {
	for _, cause := range replica.Causes {
		emit(stalled, truth.Value(slices.ContainsFunc(s.Stalls, func(st replica.Stall) bool { return st.Cause == cause })), string(cause))
	}
	emit(signing, truth.Value(s.Signing))
	emit(ledgerConnected, truth.Value(s.LedgerConnected))
	emit(quorum, float64(s.Signer.Charter().Quorum()))
	emit(threshold, float64(s.Signer.Charter().Threshold))
	committee := s.Signer.Committee()
	emit(presentWallet, float64(committee.Wallet().Number()))
	emit(closedWallets, float64(committee.Open()))
	emit(uncredited, float64(s.Overview.Closed.Uncredited.Amount))
	for _, w := range s.Wallets()[committee.Open():] {
		number := strconv.Itoa(w.Number)
		emit(holders, float64(w.Holders), number)
		emit(exposed, float64(w.Exposed), number)
		emit(walletStalled, truth.Value(w.Stalled), number)
		emit(keyMissing, truth.Value(slices.Contains(s.MissingWallets, w.Number)), number)
		if w.Funds != nil {
			emit(walletFunds, float64(w.Funds.Amount), number)
		} else if s.HasTreasury() && w.Present && w.Number == 0 { // the plan counts by wallet only once there are several
			emit(walletFunds, float64(s.Funds()), number)
		}
	}
	moves := s.Overview.Moves
	emit(movesBudget, float64(moves.Budget.Daily))
	emit(movesSpent, float64(moves.Spent))
	emit(movesFees, float64(moves.Fees))
	emit(movedFunds, float64(moves.Moved.Amount))
	for _, why := range shownMoveWaits {
		emit(movesWait, truth.Value(moves.Waits == why), string(why))
	}
	emit(seatedEra, float64(committee.Era()))
	emit(round, float64(s.Round))
	emit(epoch, float64(s.Epoch))
	emit(queued, float64(s.Queued))
	emit(unsigned, float64(s.Unsigned))
	emit(signatures, float64(s.Signatures))
	emit(vectorSigning, truth.Value(s.VectorSigning))
	emit(vectorSignatures, float64(s.VectorSignatures))
	emit(signingAlarm, truth.Value(s.SigningAlarm != ""))
	emit(widened, float64(s.Widened))
	emit(syncTime, max(s.Syncs.Usual, s.Syncs.Present).Seconds())
	emit(diskSlow, truth.Value(s.Syncs.Warning() != ""))
	emit(ledgerLow, truth.Value(s.LedgerLow))
	emit(damaged, float64(s.Disk.Damaged))
	emit(mended, float64(s.Disk.Mended))
	emit(damagedAt, float64(s.DamagedAt))
	emit(scrubbed, float64(s.Disk.Scrubbed))
	emit(scrubbedAt, float64(max(s.Disk.ScrubbedAt.Unix(), 0)))
	for stage, wait := range s.Waits {
		emit(stageWait, wait.Seconds(), stage)
	}
	for _, p := range s.Peers {
		emit(peerConnected, truth.Value(p.Connected), p.Name)
		emit(peerCanSign, truth.Value(p.Connected && !p.Unable && !p.Keyless), p.Name)
		emit(peerTimely, truth.Value(p.Timely), p.Name)
		emit(peerTwins, truth.Value(p.Twins), p.Name)
		for _, duty := range replica.Duties {
			emit(peerNeglects, truth.Value(slices.Contains(p.Neglects, duty)), p.Name, string(duty))
		}
		emit(peerLag, float64(p.Lag), p.Name)
		emit(peerBytes, float64(p.Sent), p.Name, "sent")
		emit(peerBytes, float64(p.Received), p.Name, "received")
	}
}

func collectTreasury(s status, emit func(metric, float64, ...string)) {
	t, all := s.Summary, s.Overview
	emit(treasuries, float64(all.Treasuries))
	emit(pausedTreasuries, float64(all.Paused))
	for _, cause := range replica.LackCauses {
		count := 0
		if i := slices.IndexFunc(s.Lacks, func(l replica.Lack) bool { return l.Cause == cause }); i >= 0 {
			count = s.Lacks[i].Count
		}
		emit(stalledTreasuries, float64(count), string(cause))
	}
	emit(groupFunds, float64(s.Funds()))
	emit(heldRequests, float64(all.Held))
	emit(frozenDeposits, float64(all.Frozen))
	emit(oldestFrozen, float64(max(s.FrozenSince.Unix(), 0)))
	emit(oldestSent, float64(max(s.UnconfirmedSince.Unix(), 0)))
	emit(screenedDeposits, float64(all.Screened))
	emit(paused, truth.Value(s.Paused))
	emit(groupTime, float64(max(t.Time.UnixMilli(), 0))/1000)
	emit(planVersion, float64(t.Version))
	for _, p := range s.Peers {
		emit(peerSpeaks, float64(p.Speaks), p.Name)
	}
	emit(position, float64(t.Position))
	for i, n := range passed(all.Totals) {
		emit(requests, float64(n), stages[i].Ends.String())
	}
	emit(requests, float64(all.Totals.Refused), "refused")
	emit(conflicts, float64(all.Totals.Conflicts))
	emit(waiting, float64(all.Waiting))
	emit(inFlight, float64(all.InFlight))
	emit(coins, float64(t.Coins))
	emit(feeRate, float64(t.FeeRate))
	for kind, amount := range map[string]bitcoin.Amount{
		"balance": t.Balance, "available": t.Available, "pending": t.Pending, "owed": t.Owed, "held": t.Held, "spendable": t.Spendable,
	} {
		emit(funds, float64(amount), kind)
	}
	emit(moved, float64(all.Totals.Deposited), "deposited")
	emit(moved, float64(all.Totals.Paid), "paid")
	emit(moved, float64(all.Totals.Fees), "fees")
	emit(moved, float64(all.Totals.WrittenOff), "written_off")
}
