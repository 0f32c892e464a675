package main

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
)

// A screening sums up what the record says of one coin in one treasury's list. Its status rises
// as a request's does: from frozen, through decided, to settled.
type screening struct {
	row                   screened // the one that had come furthest
	firstReturn, lastCall [3]sighting
	releases              map[string]sighting // when each approver first sent one
	counted, tooLate      sighting            // what they were told
	notFound              sighting            // the last call that was told of no such coin
	vote                  *entry              // to send it back
	wentBack              string              // in this transaction on the ledger
}

type screenKey struct {
	treasury int
	coin     string
}

// A screenLog is what the judge keeps of a run with --screening.
type screenLog struct {
	coins map[screenKey]*screening
	sums  map[int]balance // by treasury, at the end

	ends  map[string]int // by last status
	raced int            // votes beside a release
}

func (l *screenLog) String() string {
	return fmt.Sprintf("of the screened deposits, %d stayed frozen, %d were released and %d returned, with %d races", l.ends[frozen], l.ends[released], l.ends[returned], l.raced)
}

func (l *screenLog) of(treasury int, coin string) *screening {
	k := screenKey{treasury, coin}
	if l.coins[k] == nil {
		l.coins[k] = &screening{releases: map[string]sighting{}}
	}
	return l.coins[k]
}

// stage is how far a coin has come for good. A return with no transaction yet can still be frozen again.
func (s screened) stage() int {
	switch {
	case s.Status == released, s.Status == returned:
		return 2
	case s.Status == releasing, s.ReturnTxID != "":
		return 1
	}
	return 0
}

func (s screened) isReleased() bool { return s.Status == releasing || s.Status == released }

// fixed is the part of a row that never changes.
func (s screened) fixed() screened {
	s.Status, s.ReleasedBy, s.ReturnTo, s.ReturnTxID = "", "", "", ""
	return s
}

func (s *screening) firstRelease() (first sighting) {
	for _, sent := range s.releases {
		first.keepEarliest(sent)
	}
	return first
}

func (s *screening) first(stage int) (first sighting) {
	for _, heard := range s.firstReturn[stage:] {
		first.keepEarliest(heard)
	}
	return first
}

func (j *judge) isScreened(d deposit) bool {
	return j.Screening && screens(d.Treasury) && d.Origin == "outside"
}

func (j *judge) addScreening(e *entry) {
	switch e.Kind {
	case kindReturn:
		j.screening.of(e.Orders[0].Treasury, e.Orders[0].ID).vote = e
	case kindRelease:
		j.addRelease(e)
	case kindFrozenSum:
		if j.checkEnvelope(e); e.HTTP == http.StatusOK {
			j.screening.sums[e.Sheet.Treasury] = e.Balances[0]
		}
	default:
		j.checkEnvelope(e)
		j.addScreened(e)
	}
}

func (j *judge) addRelease(e *entry) {
	o, heard := e.Orders[0], sight(e, e.Return)
	s, approver := j.screening.of(o.Treasury, o.ID), e.Key == ann || e.Key == bob
	if approver {
		first := s.releases[e.Key]
		first.keepEarliest(sight(e, e.Call))
		s.releases[e.Key] = first
	}
	if approver || e.HTTP != http.StatusForbidden {
		j.checkEnvelope(e)
	}
	if e.HTTP != http.StatusOK {
		return
	}
	var res result
	if len(e.Results) == 1 {
		res = e.Results[0]
	}
	switch code := res.code(); {
	case code == "key_not_listed" && !approver:
	case code == "unavailable":
		j.rules.note(e, code)
	case code == releasing && approver:
		s.counted.keepEarliest(heard)
	case code == "too_late" && approver:
		s.tooLate.keepEarliest(heard)
	case code == "unknown_request" && approver:
		s.notFound.keepLatest(sight(e, e.Call))
	default:
		j.violate(wrongRelease, "%s sent %+v, and got %+v, %+v at %v", e.Key, o, e.Results, res.Error, heard)
	}
}

func (j *judge) addScreened(e *entry) {
	for _, row := range e.Sheet.Screened {
		s, heard := j.screening.of(e.Sheet.Treasury, row.Coin), sight(e, e.Return)
		before, goesBack := s.row, row.Status == returning || row.Status == returned
		if before.Coin == "" || row.stage() >= before.stage() {
			s.row = row
		}
		s.firstReturn[row.stage()].keepEarliest(heard)
		s.lastCall[row.stage()].keepLatest(sight(e, e.Call))
		switch {
		case !goesBack && !row.isReleased() && row.Status != frozen,
			row.isReleased() != (row.ReleasedBy != ""), goesBack != (row.ReturnTo != ""), row.Status == returned && row.ReturnTxID == "":
			j.violate(wrongScreened, "%+v at %v", row, heard)
		case before.Coin == "":
		case row.fixed() != before.fixed(),
			min(row.stage(), before.stage()) > 0 && (row.ReleasedBy != before.ReleasedBy || row.ReturnTo != before.ReturnTo || row.ReturnTxID != before.ReturnTxID):
			j.violate(wrongScreened, "%+v is %+v at %v", before, row, heard)
		}
	}
}

// freeze books a deposit that must be screened, and reports whether it was released in the end.
func (r *replay) freeze(d deposit) bool {
	r.frozen[d.coin()] = d
	r.moves[booked{d.Treasury, movement{Kind: frozen, TxID: d.TxID, Vout: d.Index, Amount: d.Amount, FrozenChange: d.Amount}}]++
	return r.screening.of(d.Treasury, d.coin()).row.Status == released
}

// applyFrozen checks a transaction's screened coins, and books it if it spends one that was never released.
func (r *replay) applyFrozen(tx *wire.MsgTx, position uint64) (booksIt bool) {
	for _, in := range tx.TxIn {
		d, wasFrozen := r.frozen[in.PreviousOutPoint.String()]
		if !wasFrozen || isFunding(d.Amount) {
			continue
		}
		s := r.screening.of(d.Treasury, d.coin())
		if s.row.Status == released {
			if sent := s.firstRelease(); r.hadBy(position, sent.at) {
				r.violate(frozenSpent, "%s spent %s before its release was sent, at %v", tx.TxID(), d.coin(), sent)
			}
			continue
		}
		if s.vote == nil || len(tx.TxIn) != 1 || len(tx.TxOut) != 1 || !slices.Equal(tx.TxOut[0].PkScript, scriptOf(s.vote.Orders[0].Address)) {
			r.violate(frozenSpent, "%s spends %s, which is %s, and is no return that the operators voted for", tx.TxID(), d.coin(), s.row.Status)
			return false
		}
		_, fee := r.take(tx)
		if s.wentBack = tx.TxID(); fee <= 0 || fee > maxReturnFee || r.hadBy(position, s.vote.Call) {
			r.violate(wrongReturn, "%s returns %s for a fee of %d, at position %d; the vote began at %v", tx.TxID(), d.coin(), fee, position, s.vote.Call)
		}
		r.moves[booked{d.Treasury, movement{Kind: "return", TxID: tx.TxID(), Amount: d.Amount - fee, Fee: fee, FrozenChange: -d.Amount}}]++
		return true
	}
	return false
}

// maxReturnFee pays for one input and one output, under 300 vbytes, at the simulated ledger's 2 satoshis a vbyte.
const maxReturnFee = 600

// hadBy reports whether a reading had shown the ledger at a position before a moment.
func (j *judge) hadBy(position uint64, moment time.Duration) bool {
	return slices.ContainsFunc(j.heads, func(h head) bool { return h.ret < moment && h.position >= position })
}

// checkScreening holds the lists of screened deposits against the ledger, and against what approvers and operators did.
func (r *replay) checkScreening() {
	want, listed := map[screened]int{}, map[screened]int{}
	sums := make([]balance, len(r.Addresses))
	for coin, d := range r.frozen {
		want[screened{Coin: coin, Amount: d.Amount, Treasury: d.Treasury, Address: d.Address, AddressIndex: d.AddressIndex, Wallet: d.Wallet, Origin: d.Origin}]++
		sums[d.Treasury].Screened++
	}
	for _, d := range r.coins {
		if r.staysFrozen(d) {
			sums[d.Treasury].Frozen += d.Amount
			sums[d.Treasury].FrozenCoins++
		} else {
			sums[d.Treasury].Balance += d.Amount
		}
	}
	numbers := make([]uint64, len(r.Addresses))
	for _, page := range r.tenants.books.pages {
		for _, row := range page.Screened {
			if numbers[page.Treasury]++; row.Number != numbers[page.Treasury] {
				r.violate(wrongScreened, "%+v is in place %d of treasury %d's list", row, numbers[page.Treasury], page.Treasury)
			}
			row.Number, row.FrozenAt = 0, time.Time{}
			listed[row.fixed()]++
		}
	}
	compare(r.judge, wrongScreened, "the lists of screened deposits", listed, want)
	for treasury, sum := range sums {
		b := r.screening.sums[treasury]
		if got := (balance{Balance: b.Balance, Frozen: b.Frozen, FrozenCoins: b.FrozenCoins, Screened: b.Screened}); got != sum {
			r.violate(wrongBalance, "treasury %d ends with %+v, and the ledger with %+v", treasury, got, sum)
		}
	}
	for k, s := range r.screening.coins {
		if s.row.Coin == "" && (s.counted.seen() || s.tooLate.seen()) {
			r.violate(wrongRelease, "%v was never frozen, yet a release counted at %v, or was too late at %v", k, s.counted, s.tooLate)
		} else if s.row.Coin != "" && !isFunding(s.row.Amount) {
			r.screening.ends[s.row.Status]++
			r.checkRelease(s)
			r.checkReturn(s)
		}
	}
	r.checkCredits()
}

func (r *replay) staysFrozen(d deposit) bool {
	_, wasFrozen := r.frozen[d.coin()]
	return wasFrozen && r.screening.of(d.Treasury, d.coin()).row.Status != released
}

// checkRelease checks that a coin's status only rose, and that it was released exactly if an approver's release counted.
func (j *judge) checkRelease(s *screening) {
	for stage, asked := range s.lastCall[:2] {
		if further := s.first(stage + 1); asked.after(further) {
			j.violate(wrongScreened, "%+v had come further by %v than a call begun at %v showed", s.row, further, asked)
		}
	}
	if s.lastCall[0].after(s.counted) || s.notFound.after(s.first(0)) {
		j.violate(wrongRelease, "%+v was listed by %v and not found at %v; a release had counted by %v, and it was frozen at %v", s.row, s.first(0), s.notFound, s.counted, s.lastCall[0])
	}
	if s.row.isReleased() && !s.first(1).after(s.releases[s.row.ReleasedBy]) || s.counted.seen() && !s.row.isReleased() {
		j.violate(wrongRelease, "%+v was decided by %v; releases were sent at %v, and one counted at %v", s.row, s.first(1), s.releases, s.counted)
	}
	if sent, settled := s.firstRelease(), s.first(2); sent.seen() && s.vote == nil && (!settled.seen() || j.outages.outside(sent.at, settled.at) > j.within) {
		j.violate(tooSlow, "%+v had its release sent at %v, and was settled at %v", s.row, sent, settled)
	}
}

// checkReturn checks that a coin went back exactly if the operators' vote stood, and as the list says.
func (j *judge) checkReturn(s *screening) {
	if s.row.Status == releasing || s.row.Status == returning || s.row.ReturnTxID != s.wentBack {
		j.violate(wrongReturn, "%+v at the end, and the ledger returns it in %q", s.row, s.wentBack)
	}
	if s.tooLate.seen() && (s.vote == nil || s.tooLate.at < s.vote.Call) {
		j.violate(wrongRelease, "%+v was too late to release at %v, before any vote", s.row, s.tooLate)
	}
	if s.vote == nil {
		return
	}
	raced := s.firstRelease().seen() && s.firstRelease().at < s.vote.Return
	if raced {
		j.screening.raced++
	}
	switch calm := !j.outages.touch(window{s.vote.Call, s.vote.Return}); {
	case s.row.Status == returned && s.row.ReturnTo != s.vote.Orders[0].Address,
		s.row.Status != returned && calm && (!raced || s.tooLate.seen()):
		j.violate(wrongReturn, "%+v at the end; the operators voted for %s from %v to %v %s", s.row, s.vote.Orders[0].Address, s.vote.Call, s.vote.Return, s.vote.Note)
	case s.row.Status == returned && j.outages.outside(s.vote.Return, s.first(2).at) > j.within:
		j.violate(tooSlow, "%+v was voted for by %v, and returned at %v", s.row, s.vote.Return, s.first(2))
	}
}

// checkCredits checks that no back end heard of a screened deposit before an approver sent its release.
func (r *replay) checkCredits() {
	for _, e := range r.tenants.books.streamed {
		for _, d := range e.Deposits {
			if sent := r.screening.of(d.Treasury, d.coin()).firstRelease(); r.isScreened(d) && !isFunding(d.Amount) && (!sent.seen() || sent.at > e.Return) {
				r.violate(wrongRelease, "%+v was credited by %v, and its release sent at %v", d, e.Return, sent)
			}
		}
	}
}
