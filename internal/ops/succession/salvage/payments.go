package salvage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/audit"
	"quorate/internal/ops/succession"
)

// Payments is every transaction that has spent a group's coins, and which outputs a request has claimed.
// It is all in memory.
type Payments struct {
	Unspent bitcoin.Amount // what the group's address still holds
	// Trusted is an operator's word that this is the right ledger, though it has lost some of its history.
	Trusted bool

	head    uint64
	order   []bitcoin.TxID
	outputs map[bitcoin.TxID][]output
	tagged  map[tagged][]bitcoin.TxID // those that pay one request
	tags    map[bitcoin.TxID]uint32
	own     string          // the group's script
	foreign map[string]bool // the scripts whose payments need no request
}

// tagged is a transaction's tag and its first output. If it pays one request, that tells which.
type tagged struct {
	tag uint32
	content
}

type output struct {
	content
	claimant uint64 // the number of its request, or 0
}

type content = succession.Content

// ReadPayments reads a group's history from the ledger. Payments to the foreign addresses need no request.
// It calls progress with the number of transactions read so far.
func ReadPayments(ctx context.Context, record audit.Record, c *charter.Charter, foreign []string, progress func(read int64)) (*Payments, error) {
	script := c.Wallet().Script()
	p := &Payments{outputs: map[bitcoin.TxID][]output{}, tagged: map[tagged][]bitcoin.TxID{}, tags: map[bitcoin.TxID]uint32{}, own: string(script), foreign: map[string]bool{}}
	for _, address := range foreign {
		script, err := bitcoin.ParseAddress(c.Network, address)
		if err != nil {
			return nil, fmt.Errorf("the foreign address %q: %w", address, err)
		}
		p.foreign[string(script)] = true
	}
	totals, err := record.Totals(ctx, script)
	if err == nil && totals.Mempool > 0 {
		return nil, fmt.Errorf("%d of the group's transactions are unconfirmed; stop its signers, and wait for those", totals.Mempool)
	}
	if err == nil {
		err = record.Transactions(ctx, script, c.Opening.Position, totals.Head, func(t ledger.Transaction) error {
			tx, err := bitcoin.ParseTx(t.Raw)
			if err != nil {
				return fmt.Errorf("transaction at position %d: %w", t.Position, err)
			}
			outputs := make([]output, len(tx.Outputs))
			for i, out := range tx.Outputs {
				if outputs[i].content = (content{Script: p.own, Amount: out.Amount}); !bytes.Equal(out.Script, script) { // change shares one string
					outputs[i].Script = string(out.Script)
				}
			}
			p.order, p.outputs[tx.TxID] = append(p.order, tx.TxID), outputs
			if tx.LockTime != 0 && len(outputs) > 0 {
				p.tags[tx.TxID] = tx.LockTime
				if key := (tagged{tx.LockTime, outputs[0].content}); len(p.payees(tx.TxID)) < 2 {
					p.tagged[key] = append(p.tagged[key], tx.TxID)
				}
			}
			progress(int64(len(p.order)))
			return nil
		})
	}
	if err != nil {
		return nil, fmt.Errorf("reading the ledger: %w", err)
	}
	p.Unspent, p.head = totals.Unspent, totals.Head
	return p, nil
}

// ErrOtherHistory means that the ledger may be the wrong one, by which paid ids would pass for unpaid.
var ErrOtherHistory = errors.New("the ledger lacks some of the group's history")

// cover fails unless the ledger has all that the signer saw there.
func (p *Payments) cover(disk treasury.Remains) error {
	if p.Trusted {
		return nil
	}
	lost := 0
	for number := disk.Charter().Predecessor.Requests + 1; number <= disk.Requests(); number++ {
		r, err := disk.Request(number)
		confirmed, statusErr := disk.Confirmed(number)
		if err := errors.Join(err, statusErr); err != nil {
			return err
		} else if confirmed && !p.holds(r.TxID) {
			lost++
		}
	}
	if lost > 0 || p.head < max(1, disk.Position()) {
		return fmt.Errorf("%w: it ends at position %d, the data folder had read to %d, and %d confirmed payments are missing", ErrOtherHistory, p.head, disk.Position(), lost)
	}
	return nil
}

func (p *Payments) holds(id bitcoin.TxID) bool { return p.outputs[id] != nil }

// claim reports whether r's output pays r, and no other request had it.
func (p *Payments) claim(r *request.Record) bool {
	outputs := p.outputs[r.TxID]
	if int(r.Vout) >= len(outputs) || outputs[r.Vout] != (output{content: succession.ContentOf(r)}) {
		return false
	}
	outputs[r.Vout].claimant = r.Number
	return true
}

func (p *Payments) claimed(at bitcoin.Outpoint) bool {
	return p.outputs[at.TxID][at.Index].claimant != 0
}

// release undoes claim, and returns the output.
func (p *Payments) release(r *request.Record) bitcoin.Outpoint {
	p.outputs[r.TxID][r.Vout].claimant = 0
	return bitcoin.Outpoint{TxID: r.TxID, Index: r.Vout}
}

// latestClaims returns the requests that have the last payments of each content, up to so many, but for those that are sure.
func (p *Payments) latestClaims(most map[content]int, sure map[bitcoin.TxID]bool) (numbers []uint64) {
	for _, id := range slices.Backward(p.order) {
		for _, out := range p.outputs[id] {
			if out.claimant != 0 && !sure[id] && most[out.content] > 0 {
				most[out.content]--
				numbers = append(numbers, out.claimant)
			}
		}
	}
	return numbers
}

// unclaimed yields the outputs that leave the treasury and have no request, in the ledger's order.
func (p *Payments) unclaimed(yield func(bitcoin.Outpoint, content) bool) {
	for _, id := range p.order {
		for i, out := range p.outputs[id] {
			if out.claimant == 0 && out.Script != p.own && !yield(bitcoin.Outpoint{TxID: id, Index: uint32(i)}, out.content) {
				return
			}
		}
	}
}

func (p *Payments) unclaimedByContent() map[content][]bitcoin.Outpoint {
	open := map[content][]bitcoin.Outpoint{}
	for at, c := range p.unclaimed {
		open[c] = append(open[c], at)
	}
	return open
}

// Unexplained is the payments on the ledger that have no id.
type Unexplained []Payment

// Payment is one output.
type Payment struct {
	bitcoin.Outpoint
	bitcoin.Output
}

func (u Unexplained) Error() string {
	return fmt.Sprintf("%d payments on the ledger have no id, so a successor could make them again", len(u))
}

func (p *Payments) allExplained() error {
	var left Unexplained
	for at, c := range p.unclaimed {
		if !p.foreign[c.Script] && c.Amount > 0 { // an output that only carries data is no request's
			left = append(left, Payment{at, bitcoin.Output{Script: []byte(c.Script), Amount: c.Amount}})
		}
	}
	if left == nil {
		return nil
	}
	return left
}
