package treasury

import (
	"crypto/ed25519"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/invariant"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/wallet"
	"quorate/internal/identity/charter"
)

// Under a policy with screen_deposits, a coin from outside is frozen. An approver releases it, or a quorum sends it back.
//
// Invariants:
//
//  1. A frozen coin is not in the pool, so nothing that picks coins needs to know of it: no payment, child, merge or sweep.
//  2. Only its release makes it a [Deposit], with an event and a place in the totals. So a back end that knows nothing of
//     screening credits each released coin once, and no other.
//  3. A return spends that one coin, has no change, and takes its fee from the coin. It is in neither the totals nor the volume.
//  4. No policy ends screening while a coin is frozen, so that keeps its approver. A successor inherits that. Only a salvage's
//     late move is frozen under a policy that doesn't screen, and may need a vote for an approver.
//
// A release's own epoch may have only the time from before an idle spell. So it takes effect once that epoch is committed.

// maxReleasing is how many releases may wait for that.
const maxReleasing = 2 * request.MaxBatch

var (
	errNoReleaser     = request.Errorf(request.CodeKeyNotListed, "key", "the policy in force lists no approver with this key")
	errNeverFrozen    = request.Errorf(request.CodeUnknownRequest, "id", "the treasury has screened no deposit with this coin, so nothing was released")
	errTooManyRelease = request.Errorf(request.CodeUndecided, "", "the treasury has too many releases at once; send it again")
)

// screening is zero, and is not stored, until a treasury has frozen a coin.
type screening struct {
	count     uint64  // of the deposits that were ever frozen
	apart     Holding // those that the ledger has, and that are not released
	leaving   Holding // the part of that which returns in flight spend
	releasing []release
	returning []uint64 // the numbers of those whose returns have no template yet
}

type release struct{ number, epoch uint64 }

func (h *Holding) add(amount bitcoin.Amount, sign int) {
	h.Coins += uint64(sign)
	h.Amount += bitcoin.Amount(sign) * amount
}

// freeze takes a coin that the ledger has confirmed.
func (a *account) freeze(c bitcoin.Coin, from ledger.Origin) {
	a.noteMovement()
	a.hasScreened = true
	a.screening.count++
	a.screening.apart.add(c.Amount, +1)
	a.wallets.countFrozen(&c, +1)
	invariant.Assert(a.screening.count < 1<<screenedBits, "a screened deposit's number fits its keys")
	a.addScreened(&Screened{Deposit: Deposit{c, a.number, from, a.books.now}, Number: a.screening.count})
	a.events.add(freezing, uint64(a.number)<<screenedBits|a.screening.count, 1)
}

// releaser is [account.sender] for a release.
func (a *account) releaser(key ed25519.PublicKey) sender {
	p := a.rules.Policy()
	if _, may := a.agreed.committee.Approver(p, key); !may || len(p.Approvers) == 0 {
		return sender{err: errNoReleaser}
	}
	return sender{account: a}
}

// release counts an approver's word. It works in a pause too, as deposits do.
func (a *account) release(key ed25519.PublicKey, id string) *request.Error {
	coin, _ := request.ParseCoin("id", id) // the parser has checked it
	s, found := a.findScreened(coin)
	switch {
	case !found:
		return errNeverFrozen
	case s.Fate >= Returning:
		return request.ErrReturned
	case s.Fate != Frozen:
		return request.ErrReleasing
	case len(a.screening.releasing) >= maxReleasing:
		return errTooManyRelease
	}
	s.Fate = Releasing
	s.ReleasedBy, _ = a.agreed.committee.Approver(a.rules.Policy(), key)
	a.setScreened(&s)
	a.screening.releasing = append(a.screening.releasing, release{s.Number, a.agreed.epoch})
	a.agreed.note(noteReleased, uint64(a.number), s.Number)
	return request.ErrReleasing
}

// creditReleased makes deposits of the releases whose epochs are committed, and reports whether there were any.
func (a *account) creditReleased() (credited bool) {
	for due := &a.screening.releasing; len(*due) > 0 && (*due)[0].epoch <= a.agreed.committed().Epoch; *due = (*due)[1:] {
		s := a.getScreened((*due)[0].number)
		s.Fate, credited = Released, true
		s.From = a.originOf(DepositRun{From: s.From}, s.Coin) // an earlier plan may have frozen it
		a.setScreened(&s)
		a.deposit(s.Coin, s.From) // first, since it notes what was frozen before it
		a.screening.apart.add(s.Amount, -1)
		a.wallets.countFrozen(&s.Coin, -1) // the deposit has counted it again
	}
	return credited
}

// objectionToScreening is [Treasury.objection] for what has to do with screening. It comes first, since nothing has checked a sealed change.
func (t *Treasury) objectionToScreening(change charter.Change, a *account) *request.Error {
	no := func(format string, args ...any) *request.Error {
		return request.Errorf(request.CodeInvalidApproval, "change", format, args...)
	}
	if change.Sealed() {
		if !t.group().has(depositsScreened) {
			return no("the group screens deposits only from plan 7 on; upgrade its signers")
		}
		if err := t.charter.CheckChange(change); err != nil {
			return no("%.200v", err)
		}
	}
	ends := change.Action == charter.SetPolicy && a.rules.Policy().ScreenDeposits && !change.Policy.ScreenDeposits
	switch {
	case ends && !change.EndsScreening:
		return no("this policy removes screen_deposits, which an earlier release's program doesn't show; propose it again with the signers' release")
	case ends && a.screening.apart.Coins > 0:
		return no("screen_deposits must stay while %d deposits are frozen; release them or send them back first", a.screening.apart.Coins)
	case change.Action != charter.SendBack:
		return nil
	}
	script, _ := bitcoin.ParseAddress(t.charter.Network, change.Returns.To) // the change has passed its check
	switch s, found := a.findScreened(change.Returns.Coin); {
	case !found:
		return no("the treasury has screened no deposit with this coin")
	case s.Fate != Frozen:
		return no("that coin is not frozen: it is %v", s.Fate)
	case a.wallet.Owns(script):
		return no("a coin can't be sent back to its treasury's own address; release it instead")
	case a.barsReturnTo(script):
		return no("that address is in a wallet that is closed or closing, so the coin would be lost")
	case a.stallsReturn(&s):
		return no("too few of the signers that hold wallet %d are at work to sign a return; bring them back, or release the coin instead", s.Wallet())
	case a.rules.Unrelayed(script) || wallet.TooSmall(1, wallet.OutputSize(len(script))):
		return no("Bitcoin's nodes don't relay a payment to that kind of address")
	case a.returnable(s.Amount, script, a.wantedRate()) == 0:
		return no("the coin is too small to pay for its own return, at %d satoshis a vbyte", a.wantedRate())
	}
	return nil
}

func (a *account) barsReturnTo(script []byte) bool {
	return a.agreed.has(closedAreBarred) && a.bars(script)
}

// stallsReturn reports whether a coin's return might never be signed. Its template would keep the wallet open for good.
func (a *account) stallsReturn(s *Screened) bool {
	return a.agreed.has(returnsNeedHolders) && s.Wallet() < a.wallets.signable
}

// returnable returns what a coin leaves after the fee of its return, or 0 if that is dust.
func (a *account) returnable(amount bitcoin.Amount, script []byte, rate bitcoin.Amount) bitcoin.Amount {
	left := amount - a.wallet.Price(rate).Fee - rate*(a.wallet.Frame+wallet.OutputSize(len(script)))
	if left < a.wallet.DustOf(script) {
		return 0
	}
	return left
}

// sendBack enacts a vote that has met no objection.
func (a *account) sendBack(back charter.Return) {
	s, _ := a.findScreened(back.Coin)
	s.Fate = Returning
	s.ReturnTo, _ = bitcoin.ParseAddress(a.charter.Network, back.To)
	a.setScreened(&s)
	a.screening.returning = append(a.screening.returning, s.Number)
}

// planReturns gives the voted returns their templates. After a pause the fee may have outgrown a coin, its wallet may
// have stalled, or its address may have become the treasury's or been barred. That coin is frozen again.
func (a *account) planReturns(p *pass) {
	for due := &a.screening.returning; len(*due) > 0 && a.mayGoOn(p); *due = (*due)[1:] {
		s := a.getScreened((*due)[0])
		left := a.returnable(s.Amount, s.ReturnTo, a.rate)
		astray := a.wallet.Owns(s.ReturnTo) || isHomeIn(p.coming, a.number, s.ReturnTo) || a.barsReturnTo(s.ReturnTo)
		if left == 0 || astray || a.stallsReturn(&s) {
			s.Fate, s.ReturnTo = Frozen, nil
		} else {
			s.template = a.addReturn(&s, left) + 1
		}
		a.setScreened(&s)
	}
}

// addReturn is [account.addTemplate] for a return. It bears a mark, by which a salvage knows that it paid no request.
func (a *account) addReturn(s *Screened, left bitcoin.Amount) (template uint64) {
	f, n, _ := a.draft(kindReturn, a.rate, nil, []bitcoin.Coin{s.Coin}, s.ReturnTo, []bitcoin.Amount{left})
	f.Sequence = a.returnMark()
	a.screening.leaving.add(s.Amount, +1)
	a.wallets.countFrozen(&s.Coin, -1)
	return n
}

// bookReturn follows a return that the ledger has confirmed.
func (a *account) bookReturn(f *flight) {
	s, found := a.findScreened(f.Inputs[0].Outpoint)
	invariant.Assert(found && s.Fate == Returning, "a return spends a coin that was voted back")
	s.Fate, s.ReturnTxID = Returned, f.txid
	a.setScreened(&s)
	a.screening.apart.add(s.Amount, -1)
	a.screening.leaving.add(s.Amount, -1)
}

func (s *screening) append(dst []byte) []byte {
	dst = appendNumbers(dst, s.count, s.apart.Coins, uint64(s.apart.Amount), s.leaving.Coins, uint64(s.leaving.Amount), uint64(len(s.releasing)))
	for _, r := range s.releasing {
		dst = appendNumbers(dst, r.number, r.epoch)
	}
	return appendNumbers(codec.AppendInt(dst, len(s.returning)), s.returning...)
}

func (s *screening) read(r *codec.Reader) {
	s.count, s.apart, s.leaving = r.Uvarint(), Holding{r.Uvarint(), bitcoin.ReadSum(r)}, Holding{r.Uvarint(), bitcoin.ReadSum(r)}
	s.releasing = readList(r, maxReleasing, 2, func(r *codec.Reader) release { return release{r.Uvarint(), r.Uvarint()} })
	s.returning = readList(r, r.Len(), 1, (*codec.Reader).Uvarint)
}
