package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"quorate/internal/bitcoin"
	"quorate/internal/ledger"
	"quorate/internal/ledger/verify"
)

// spend is a transaction in the mempool.
type spend struct {
	id        bitcoin.TxID
	inputs    []uint32 // the numbers of its coins
	raw       []byte   // as it will be stored
	paid, fee bitcoin.Amount
	transfers []transfer
	due       time.Time
}

// cost estimates the memory that the spend holds, in bytes.
func (s *spend) cost() int64 {
	const perSpend = 256
	return int64(len(s.raw) + perSpend + 4*len(s.inputs))
}

// candidate is a transaction on its way through submit.
type candidate struct {
	*spend
	tx      *bitcoin.Tx
	result  *ledger.Result
	decided bool
}

func (c *candidate) decide(verdict ledger.Verdict, format string, args ...any) {
	c.decided, *c.result = true, ledger.Result{Verdict: verdict, Reason: fmt.Sprintf(format, args...)}
}

// submit judges transactions in order, a turn's worth at a time.
func (n *Node) submit(ctx context.Context, a *account, txs [][]byte) ([]ledger.Result, error) {
	results := make([]ledger.Result, len(txs))
	var candidates []candidate
	for next := 0; next < len(txs); candidates = candidates[:0] {
		for size := 0; next < len(txs) && size < turnBytes; next++ {
			c := candidate{spend: new(spend), result: &results[next]}
			if n.inspect(a, &c, txs[next]); !c.decided {
				candidates = append(candidates, c)
			}
			size += len(txs[next])
		}
		if err := n.judgeInTurn(ctx, a, candidates); err != nil {
			return nil, err
		}
	}
	return results, nil
}

// judge decides candidates that have passed inspection. The account is unlocked while their
// signatures are checked, so admit looks again at whatever another call could have changed.
func (n *Node) judge(a *account, candidates []candidate) {
	n.resolve(a, candidates)
	n.checkSignatures(a, candidates)
	n.admit(a, candidates)
}

// inspect checks what needs no state: form, size and outputs.
func (n *Node) inspect(a *account, c *candidate, raw []byte) {
	tx, err := bitcoin.ParseTx(raw)
	if err != nil {
		c.decide(ledger.Rejected, "%v", err)
		return
	}
	if tx.VSize > bitcoin.MaxVSize {
		c.decide(ledger.Rejected, "%d vbytes is above the limit of %d", tx.VSize, bitcoin.MaxVSize)
		return
	}
	var total bitcoin.Amount
	for i, out := range tx.Outputs {
		switch total += out.Amount; {
		case !bitcoin.IsStandard(out.Script):
			c.decide(ledger.Rejected, "output %d pays no address", i)
		case out.Amount < bitcoin.Dust(out.Script):
			c.decide(ledger.Rejected, "output %d is dust: %d is below %d", i, out.Amount, bitcoin.Dust(out.Script))
		case total > bitcoin.MaxAmount:
			c.decide(ledger.Rejected, "the outputs add up to more than %d", bitcoin.MaxAmount)
		case !out.Pays(a.script):
			c.paid += out.Amount
			if n.isTreasury(out.Script) {
				c.transfers = addTransfer(c.transfers, tx, i)
			}
		}
		if c.decided {
			return
		}
	}
	c.tx, c.id, c.fee = tx, tx.TxID, -total
	if n.KeepWitnesses {
		c.raw = bytes.Clone(raw)
	} else {
		c.raw = tx.AppendUnsigned(make([]byte, 0, tx.VSize))
	}
}

// resolve finds what the candidates' inputs are worth, and checks their fees.
func (n *Node) resolve(a *account, candidates []candidate) {
	a.mu.Lock()
	defer a.mu.Unlock()
	full := n.mempoolBytes.Load() > maxMempoolBytes
	for i := range candidates {
		c := &candidates[i]
		if _, known := a.coins.records[c.id]; known {
			c.decide(ledger.Accepted, "")
			continue
		}
		a.price(c, candidates[:i])
		switch least := MinFeeRate * bitcoin.Amount(c.tx.VSize); {
		case c.decided:
		case c.fee < least || c.fee > bitcoin.MaxAmount:
			c.decide(ledger.Rejected, "the inputs leave a fee of %d, and it must be %d to %d", c.fee, least, bitcoin.MaxAmount)
		case full:
			c.decide(ledger.Rejected, "the mempool is full (%d MiB); there is room again once some of it confirms", maxMempoolBytes>>20)
		case a.coins.full():
			c.decide(ledger.Rejected, historyFull)
		}
	}
}

// price fills in the amounts of c's inputs, which may be outputs of earlier candidates.
func (a *account) price(c *candidate, earlier []candidate) {
	for i := range c.tx.Inputs {
		in := &c.tx.Inputs[i]
		if number, _, found := a.spendable(in.Outpoint); found {
			in.Amount = a.coins.coin(number).amount()
		} else if out := outputOf(earlier, in.Outpoint); out.Pays(a.script) {
			in.Amount = out.Amount
		} else {
			c.missing(i)
			return
		}
		c.fee += in.Amount
	}
}

// outputOf returns an output of an open candidate, or a zero one.
func outputOf(candidates []candidate, o bitcoin.Outpoint) bitcoin.Output {
	for i := range candidates {
		if c := &candidates[i]; c.id == o.TxID && !c.decided && uint64(o.Index) < uint64(len(c.tx.Outputs)) {
			return c.tx.Outputs[o.Index]
		}
	}
	return bitcoin.Output{}
}

func (c *candidate) missing(i int) {
	in := c.tx.Inputs[i]
	c.decide(ledger.MissingInput, "input %d, %s:%d, does not exist or is already spent", i, in.TxID, in.Index)
}

// checkSignatures verifies every input of every open candidate, as one batch.
func (n *Node) checkSignatures(a *account, candidates []candidate) {
	inputs := make([]verify.Input, 0, len(candidates))
	var hashes [][32]byte
	for i := range candidates {
		c := &candidates[i]
		if c.decided {
			continue
		}
		witness, err := n.readWitness(a, c.tx)
		if err != nil {
			c.decide(ledger.BadSignature, "%v", err)
			continue
		}
		hashes = c.tx.SigHashes(hashes[:0], witness.Script)
		m := len(witness.Signatures) / len(hashes)
		for j, hash := range hashes {
			inputs = append(inputs, verify.Input{Hash: hash, Signatures: witness.Signatures[j*m:][:m]})
		}
	}
	if len(inputs) == 0 {
		return
	}
	a.wallet.Load().Verify(inputs)
	for i := range candidates {
		c := &candidates[i]
		if c.decided {
			continue
		}
		for j, in := range inputs[:len(c.tx.Inputs)] {
			if !in.Valid && !c.decided {
				c.decide(ledger.BadSignature, "the signatures of input %d do not satisfy the script", j)
			}
		}
		inputs = inputs[len(c.tx.Inputs):]
	}
}

// readWitness returns tx's witness if its script is the account's. The account's wallet is then set.
func (n *Node) readWitness(a *account, tx *bitcoin.Tx) (bitcoin.Witness, error) {
	witness, err := tx.Witness()
	if err != nil {
		return witness, err
	}
	if wallet := a.wallet.Load(); wallet != nil && bytes.Equal(witness.Script, wallet.Script()) {
		return witness, nil
	}
	if !bytes.Equal(bitcoin.P2WSH(witness.Script), a.script) {
		return witness, errors.New("the witness script is not this address's")
	}
	wallet, err := n.tables.NewWallet(witness.Script)
	a.wallet.CompareAndSwap(nil, wallet)
	return witness, err
}

// admit puts the candidates that are still sound in the mempool.
func (n *Node) admit(a *account, candidates []candidate) {
	a.mu.Lock()
	defer a.mu.Unlock()
	var change []bitcoin.Coin
	now, before, chained := time.Now(), len(a.mempool), false
	for i := range candidates {
		c := &candidates[i]
		if _, known := a.coins.records[c.id]; known || c.decided {
			continue
		}
		confirmed := a.take(c)
		if c.decided {
			continue
		}
		change = appendChange(change[:0], c.tx, a.script)
		a.coins.add(c.id, record{}, change)
		c.due, chained = now.Add(n.Delay), chained || !confirmed
		a.mempool = append(a.mempool, c.spend)
		n.mempoolBytes.Add(c.cost())
	}
	if len(a.mempool) == before {
		return
	}
	if a.tip.spends == before { // otherwise the writer knows of an earlier spend
		n.schedule(a)
	}
	n.announce(a, now, chained)
}

// take claims all of c's inputs, or none and decides it. It reports whether they are all confirmed.
func (a *account) take(c *candidate) (allConfirmed bool) {
	c.inputs, allConfirmed = make([]uint32, 0, len(c.tx.Inputs)), true
	for i, in := range c.tx.Inputs {
		number, confirmed, found := a.spendable(in.Outpoint)
		if !found || a.coins.coin(number).amount() != in.Amount {
			for _, earlier := range c.inputs {
				a.coins.taken.Clear(uint(earlier))
			}
			c.missing(i)
			return false
		}
		a.coins.taken.Set(uint(number))
		c.inputs, allConfirmed = append(c.inputs, number), allConfirmed && confirmed
	}
	return allConfirmed
}
