package rules

import (
	"math"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/invariant"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
)

// limits is what the policy says of one requester.
type limits struct {
	maxAmount, volume bitcoin.Amount
	allow             map[string]bool // by script
}

// A quota is the amounts that count towards one requester's volume limit. They count from their admission.
type quota struct {
	name int
	volume
	// Slice i has the amounts that were admitted after epochs[i], up to epochs[i+1]. So a cancel finds its own.
	epochs []uint64 `state:"shared"` // never changed, only replaced
}

func (b *Book) indexLimits() {
	b.exempt, b.limits = b.scripts(&b.policy.Exempt), nil
	for i, r := range b.policy.Requesters {
		if r.Limits.IsZero() {
			continue
		}
		if b.limits == nil {
			b.limits = map[int]limits{}
		}
		name, _ := b.find(r.Name)
		b.limits[name] = limits{r.Limits.MaxAmount, r.Limits.VolumeLimit, b.scripts(&b.policy.Requesters[i].Limits.Allow)}
	}
}

func (b *Book) limitsOf(requester int) limits { return b.limits[requester-int(b.treasury)<<nameBits] }

// Forbids returns why the policy never allows a requester's withdrawal, or "" if only a volume limit could object.
func (b *Book) Forbids(requester int, w *request.Withdrawal) request.Code {
	p, own := b.policy, b.limitsOf(requester)
	outside := func(allow map[string]bool) bool { return len(allow) > 0 && !allow[string(w.Script)] }
	above := func(most bitcoin.Amount) bool { return most > 0 && w.Amount > most && !b.Exempts(w.Script) }
	switch {
	case b.deny[string(w.Script)] || outside(b.allow) || outside(own.allow):
		return request.CodeAddressDenied
	case b.Unrelayed(w.Script):
		return request.CodeAddressDenied
	case above(p.MaxAmount) || above(own.maxAmount):
		return request.CodeAmountLimit
	case w.Amount < p.MinAmount:
		return request.CodeAmountTooSmall
	}
	return ""
}

// Unrelayed reports whether some nodes never relay a payment to a script, so that its coins would be stuck.
func (b *Book) Unrelayed(script []byte) bool {
	return bitcoin.IsFutureWitness(script) && b.charter.OnBitcoin()
}

// Exempts reports whether no largest amount, volume limit or review applies to what a script is paid.
func (b *Book) Exempts(script []byte) bool { return b.exempt[string(script)] }

// Reviews reports whether a withdrawal must be pending first.
func (b *Book) Reviews(w *request.Withdrawal) bool {
	return b.policy.ReviewAbove > 0 && w.Amount > b.policy.ReviewAbove && !b.Exempts(w.Script)
}

// Quota returns a requester's own volume limit, or 0.
func (b *Book) Quota(requester int) bitcoin.Amount { return b.limitsOf(requester).volume }

func (b *Book) findQuota(requester int) int {
	name := b.place(requester)
	return slices.IndexFunc(b.quotas, func(q quota) bool { return q.name == name })
}

// ExceedsQuota reports whether a withdrawal would take a requester past its own volume limit. With the voters'
// clocks, it counts as [Book.MostRoom] does.
func (b *Book) ExceedsQuota(requester int, script []byte, amount bitcoin.Amount, voters Now) bool {
	room := b.Quota(requester)
	if room == 0 || b.Exempts(script) {
		return false
	}
	if i := b.findQuota(requester); i >= 0 {
		if room -= b.quotas[i].sum; voters.Clocks != nil {
			room += b.doubtful(&b.quotas[i].volume, voters)
		}
	}
	return amount > room
}

// QuotaFreed returns how much more room a requester's own limit has when the clocks read so.
func (b *Book) QuotaFreed(requester int, at Now) (freed bitcoin.Amount) {
	if i := b.findQuota(requester); i >= 0 {
		_, freed = b.expired(&b.quotas[i].volume, at)
	}
	return freed
}

// OldestOfQuota is [Book.OldestVolume] for a requester's own limit.
func (b *Book) OldestOfQuota(requester int) (_ Start, dated bool) {
	if i := b.findQuota(requester); i >= 0 {
		return b.quotas[i].oldest()
	}
	return Start{}, false
}

// UseQuota counts an amount that this epoch admits, and that is not exempt.
func (b *Book) UseQuota(requester int, amount bitcoin.Amount, epoch uint64) {
	if b.Quota(requester) == 0 {
		return
	}
	i := b.findQuota(requester)
	if i < 0 {
		i, b.quotas = len(b.quotas), append(b.quotas, quota{name: b.place(requester), epochs: []uint64{epoch - 1}})
	}
	b.quotas[i].spend(amount, epoch)
}

// ReturnQuota undoes an epoch's [Book.UseQuota], unless the amount has left the window.
func (b *Book) ReturnQuota(requester int, amount bitcoin.Amount, epoch uint64) {
	i := b.findQuota(requester)
	if i < 0 || epoch <= b.quotas[i].epochs[0] {
		return
	}
	q := &b.quotas[i]
	part := q.partOf(epoch)
	invariant.Assert(part != nil && *part >= amount, "a quota has every amount that it counted within the window")
	*part, q.sum = *part-amount, q.sum-amount
}

func (q *quota) partOf(epoch uint64) *bitcoin.Amount {
	if i, _ := slices.BinarySearch(q.epochs, epoch); i < len(q.epochs) {
		return &q.slices[i-1].amount
	}
	if i := slices.IndexFunc(q.undated, func(u undated) bool { return u.epoch >= epoch }); i >= 0 {
		return &q.undated[i].amount
	}
	return nil
}

// advanceQuota is [Book.AdvanceBy] for one requester.
func (b *Book) advanceQuota(q *quota, now Readings) {
	dated := uint64(0)
	for _, u := range q.undated {
		if u.epoch <= now.Committed {
			dated = u.epoch
		}
	}
	if b.date(&q.volume, now); dated != 0 { // all get one time, and so join the last slice
		q.epochs = append(slices.Clone(q.epochs[:len(q.slices)]), dated)
	}
	b.expire(&q.volume, now.All)
	q.epochs = q.epochs[len(q.epochs)-len(q.slices)-1:]
}

func (b *Book) saveQuotas() {
	was := b.quotasPaged
	if b.quotasPaged = len(b.quotas) > 0; !b.quotasPaged {
		if was {
			b.store.Delete(b.quotasKey())
		}
		return
	}
	b.store.Write(b.quotasKey(), func(dst []byte) []byte {
		for i := range b.quotas {
			q := &b.quotas[i]
			dst = q.appendClocks(q.appendUndated(q.append(codec.AppendInt(dst, q.name))))
			for _, epoch := range q.epochs {
				dst = codec.AppendUvarint(dst, epoch)
			}
		}
		return dst
	})
}

func (b *Book) loadQuotas() {
	page := b.store.Find(b.quotasKey())
	if b.quotasPaged = page != nil; page == nil {
		return
	}
	paged.Decode(b.quotasKey(), page, func(r *codec.Reader) {
		for r.Len() > 0 && r.Err() == nil {
			q := quota{name: r.Int(math.MaxInt32)}
			q.read(r)
			q.readUndated(r)
			q.readClocks(r, b.charter.Size())
			for range len(q.slices) + 1 {
				q.epochs = append(q.epochs, r.Uvarint())
			}
			b.quotas = append(b.quotas, q)
		}
	})
}

func (b *Book) quotasKey() paged.Key { return b.key(30) }
