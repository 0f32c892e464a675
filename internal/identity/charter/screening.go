package charter

import (
	"encoding/hex"
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/identity/requestid"
)

// FirstScreeningPlan is the first that heeds [Policy.ScreenDeposits] and [SendBack].
const FirstScreeningPlan = 7

// A change that has to do with screening is *sealed*: its whole binary form travels in an envelope, for the reason in
// amend.go. Every program accepts the same blocks, so a bare one is malformed, and only the plan objects to what a sealed one holds.
const (
	sealedFor     = "screening"
	sealedIDBytes = requestid.Max/2 - 2 // in each id, after the three digits that keep the ids ascending
	// maxSealed is the most bytes of such a change, and maxScreeningPolicy leaves room for the rest of one.
	maxSealed          = MaxSelected * sealedIDBytes
	maxScreeningPolicy = maxSealed - 256
)

// Return is the content of a [SendBack].
type Return struct {
	Coin bitcoin.Outpoint
	To   string
}

func (r Return) append(dst []byte) []byte {
	return codec.AppendBytes(codec.AppendUvarint(append(dst, r.Coin.TxID[:]...), uint64(r.Coin.Index)), r.To)
}

func readReturn(r *codec.Reader) (back Return) {
	r.Fill(back.Coin.TxID[:])
	back.Coin.Index = uint32(r.Uvarint()) // one that is cut short fails the comparison in [Change.unsealed]
	back.To = string(r.Bytes(maxAddressLength))
	return back
}

// Sealed reports whether plan 6 and release 0.6.0 know the change only as its [Change.Envelope].
func (c Change) Sealed() bool {
	screens := func(p *Policy) bool { return p != nil && p.ScreenDeposits }
	return c.Action == SendBack || c.EndsScreening || screens(c.Policy) || c.Creates != nil && slices.ContainsFunc(c.Creates.Policies, screens)
}

func (c Change) seal() Change {
	s := &Selection{Requester: sealedFor}
	for part := range slices.Chunk(c.appendBare(codec.AppendBool(nil, c.EndsScreening)), sealedIDBytes) {
		s.IDs = append(s.IDs, fmt.Sprintf("%03x%x", len(s.IDs), part))
	}
	return Change{Action: Cancel, Version: amendBit, Cancels: s}
}

// unsealed undoes [Change.seal], and returns any other change as it is.
func (c Change) unsealed() Change {
	if c.Action != Cancel || c.Treasury != 0 || c.Version != amendBit || c.Cancels == nil || c.Cancels.Requester != sealedFor {
		return c
	}
	var content []byte
	for _, id := range c.Cancels.IDs {
		part, _ := hex.DecodeString(id[min(3, len(id)):]) // what fails here fails the comparison below
		content = append(content, part...)
	}
	r := codec.NewReader(content)
	ends := r.Bool()
	inner := readBare(r)
	inner.EndsScreening = ends
	if r.Close() != nil || !inner.Sealed() || !slices.Equal(inner.seal().Cancels.IDs, c.Cancels.IDs) {
		return c
	}
	return inner
}

func (c Change) checkSealedSize() error {
	if c.Sealed() && len(c.seal().Cancels.IDs) > MaxSelected {
		return fmt.Errorf("a vote that has to do with screen_deposits holds %d bytes: list fewer addresses or keys, or create fewer treasuries at a time", maxSealed)
	}
	return nil
}

func (p *Policy) checkScreening() error {
	switch {
	case !p.ScreenDeposits:
	case len(p.Approvers) == 0:
		return badKey("screen_deposits", "list an [[approver]], who releases the deposits")
	case len(p.Append(nil)) > maxScreeningPolicy:
		return badKey("screen_deposits", "such a policy takes at most %d bytes: list fewer addresses or keys", maxScreeningPolicy)
	}
	return nil
}
