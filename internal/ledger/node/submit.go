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

// spend is a transaction in the mempool. It pins its own record and those of its inputs.
type spend struct {
	record    *record
	inputs    []input
	raw       []byte // as it will be stored
	paid, fee bitcoin.Amount
	transfers []transfer
	due       time.Time
}

type input struct {
	record *record
	coin   *coin
}

// cost estimates the memory that the spend holds, in bytes.
func (s *spend) cost() int64 {
	const perSpend, perRecord = 256, 1024
	return int64(len(s.raw) + perSpend + len(s.inputs)*perRecord)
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
func (n *Node) judge(a *account, candidates []candidate) error {
	for i := range candidates {
		if err := n.resolve(a, &candidates[i]); err != nil {
			return n.fatal(err)
		}
	}
	n.checkSignatures(a, candidates)

	a.mu.Lock()
	before, due := len(a.mempool), time.Now().Add(n.Delay)
	for i := range candidates {
		if c := &candidates[i]; a.admit(c, due) {
			n.mempoolBytes.Add(c.cost())
		} else {
			a.release(c.spend)
		}
	}
	admitted := len(a.mempool) > before
	a.mu.Unlock()
	if admitted {
		n.schedule(a)
	}
	return nil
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
	c.tx, c.fee = tx, -total
	if n.KeepWitnesses {
		c.raw = bytes.Clone(raw)
	} else {
		c.raw = tx.AppendUnsigned(make([]byte, 0, tx.VSize))
	}
}

// resolve finds the coins that the candidate spends, and checks its fee. It then lists the
// candidate's own outputs, not yet accepted, so that a later one in the same call can spend them.
func (n *Node) resolve(a *account, c *candidate) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	own := a.records[c.tx.TxID]
	if own != nil && own.accepted {
		c.decide(ledger.Accepted, "")
		return nil
	}
	c.inputs = make([]input, 0, len(c.tx.Inputs))
	for i := range c.tx.Inputs {
		in := &c.tx.Inputs[i]
		r, err := a.record(n.kv, in.TxID)
		if err != nil {
			return err
		}
		var found *coin
		if r != nil {
			found = r.coin(in.Index)
		}
		if found == nil || found.state != unspent {
			return n.explainMissing(a, c, i)
		}
		a.pin(r)
		c.inputs = append(c.inputs, input{r, found})
		in.Amount = found.amount
		c.fee += found.amount
	}
	if least := MinFeeRate * bitcoin.Amount(c.tx.VSize); c.fee < least || c.fee > bitcoin.MaxAmount {
		c.decide(ledger.Rejected, "the inputs leave a fee of %d, and it must be %d to %d", c.fee, least, bitcoin.MaxAmount)
		return nil
	}
	if n.mempoolBytes.Load() > maxMempoolBytes {
		c.decide(ledger.Rejected, "the mempool is full (%d MiB); there is room again once some of it confirms", maxMempoolBytes>>20)
		return nil
	}
	if c.record = own; own == nil {
		c.record = changeOf(c.tx, a.script)
	}
	a.pin(c.record)
	return nil
}

// explainMissing decides a candidate whose input i is gone. It may have spent that coin itself.
func (n *Node) explainMissing(a *account, c *candidate, i int) error {
	own, err := a.record(n.kv, c.tx.TxID)
	if own != nil && own.accepted {
		c.decide(ledger.Accepted, "")
	} else {
		c.missing(i)
	}
	return err
}

func (c *candidate) missing(i int) {
	in := c.tx.Inputs[i]
	c.decide(ledger.MissingInput, "input %d, %s:%d, does not exist or is already spent", i, in.TxID, in.Index)
}

func changeOf(tx *bitcoin.Tx, script []byte) *record {
	r := &record{id: tx.TxID}
	for i, out := range tx.Outputs {
		if out.Pays(script) {
			r.coins = append(r.coins, coin{index: uint32(i), amount: out.Amount})
		}
	}
	return r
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
		for j, in := range inputs[:len(c.inputs)] {
			if !in.Valid && !c.decided {
				c.decide(ledger.BadSignature, "the signatures of input %d do not satisfy the script", j)
			}
		}
		inputs = inputs[len(c.inputs):]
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

// admit claims the candidate's inputs and puts it in the mempool, if it is still sound. The caller holds a.mu.
func (a *account) admit(c *candidate, due time.Time) bool {
	if c.decided || c.record.accepted {
		return false
	}
	for i, in := range c.inputs {
		if !in.record.accepted || in.coin.state != unspent {
			for _, earlier := range c.inputs[:i] {
				earlier.coin.state = unspent
			}
			c.missing(i)
			return false
		}
		in.coin.state = claimed
	}
	c.record.accepted, c.due = true, due
	a.mempool = append(a.mempool, c.spend)
	return true
}

// release drops a spend's pins. The caller holds a.mu.
func (a *account) release(s *spend) {
	for _, in := range s.inputs {
		a.unpin(in.record)
	}
	if s.record != nil {
		a.unpin(s.record)
	}
}
