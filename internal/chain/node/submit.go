package node

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/protocol"
	"quorate/internal/chain/verify"
	"quorate/internal/core/ledger"
)

// spend is a transaction in the mempool.
type spend struct {
	id         bitcoin.TxID
	inputs     []input
	change     []output // and deposits to the group's own addresses
	lastOutput uint32
	raw        []byte // as it will be stored
	fee        bitcoin.Amount
	hops       ledger.Hops
	transfers  []transfer
	due        time.Time
	abandoned  bool // see closed.go
}

// cost estimates the memory that the spend holds, in bytes.
func (s *spend) cost() int64 {
	const perSpend, perCoin, perTransfer = 256, 32, 160
	return int64(len(s.raw) + perSpend + perCoin*(len(s.inputs)+len(s.change)) + perTransfer*len(s.transfers))
}

// candidate is a transaction on its way through submit.
type candidate struct {
	*spend
	tx      *bitcoin.Tx
	result  *ledger.Result
	decided bool
	located int // how many of its first inputs resolve found confirmed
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
	n.recall(a, n.resolve(a, candidates), candidates)
	n.checkSignatures(a, candidates)
	n.placing.RLock()
	defer n.placing.RUnlock()
	if err := n.checkHere(a.script); err != nil { // the directory has changed during the call
		return err
	}
	n.admit(a, candidates)
	return nil
}

// inspect checks what needs no state: form, size and outputs.
func (n *Node) inspect(a *account, c *candidate, raw []byte) {
	tx, err := bitcoin.ParseTx(raw)
	if err == nil {
		err = checkForm(tx)
	}
	if err != nil {
		c.decide(ledger.Rejected, "%v", err)
		return
	}
	// Change doesn't count towards all bitcoin, since earlier releases gave an address more than that.
	// For any other address the check of the fee bounds the whole sum.
	var total, paid bitcoin.Amount
	for i, out := range tx.Outputs {
		if !out.Pays(a.script) {
			paid += out.Amount
		}
		switch total += out.Amount; {
		case out.IsData():
		case !bitcoin.IsStandard(out.Script):
			c.decide(ledger.Rejected, "output %d pays no address", i)
		case out.Amount < bitcoin.Dust(out.Script):
			c.decide(ledger.Rejected, "output %d is dust: %d is below %d", i, out.Amount, bitcoin.Dust(out.Script))
		case paid > bitcoin.MaxAmount || total > maxMinted:
			c.decide(ledger.Rejected, "the outputs add up to more than %d", bitcoin.MaxAmount)
		}
		if c.decided {
			return
		}
	}
	c.tx, c.id, c.fee, c.hops = tx, tx.TxID, -total, ledger.HopsOf(tx.Sequence(0))
	c.inputs, c.change = make([]input, len(tx.Inputs)), n.keptOutputs(a, tx)
	c.lastOutput = uint32(len(tx.Outputs) - 1)
	c.transfers = transfersOf(tx, func(i int) bool { _, kept := c.kept(uint32(i)); return kept })
	if n.KeepWitnesses {
		c.raw = bytes.Clone(raw)
	} else {
		c.raw = tx.AppendUnsigned(make([]byte, 0, tx.VSize))
	}
}

// keptOutputs returns the outputs of tx that pay the account's addresses.
func (n *Node) keptOutputs(a *account, tx *bitcoin.Tx) (kept []output) {
	for i, out := range tx.Outputs {
		var at protocol.Place
		own := out.Pays(a.script)
		if !own && bitcoin.IsP2WSH(out.Script) {
			w, place := n.watcherAt(out.Script)
			at, own = place, w != nil && bytes.Equal(w.script, a.script)
		}
		if own {
			kept = append(kept, output{at: at, index: uint32(i), amount: out.Amount})
		}
	}
	return kept
}

// checkForm applies Bitcoin's rules on size, input scripts and the lock time. This ledger has no heights
// and keeps no coin's age, so it takes a lock by either as passed.
func checkForm(tx *bitcoin.Tx) error {
	const firstTime = 500_000_000 // a lower lock time is a height
	switch {
	case tx.VSize > bitcoin.MaxVSize:
		return fmt.Errorf("%d vbytes is above the limit of %d", tx.VSize, bitcoin.MaxVSize)
	case len(tx.InputScripts) > 0:
		return fmt.Errorf("input %d has a script, which a P2WSH spend must not", len(tx.InputScripts)-1)
	case len(tx.Sequences) > 0 && tx.LockTime >= firstTime && int64(tx.LockTime) >= time.Now().Unix():
		return fmt.Errorf("it is locked until %s", time.Unix(int64(tx.LockTime), 0).UTC().Format(time.RFC3339))
	}
	return nil
}

// resolve finds what the candidates' inputs are worth, and checks their fees. It returns the head.
func (n *Node) resolve(a *account, candidates []candidate) (head uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	full := n.mempoolBytes.Load() > maxMempoolBytes
	for i := range candidates {
		c := &candidates[i]
		if i%prefetchCount == 0 {
			a.prefetch(candidates[i:min(i+prefetchCount, len(candidates))])
		}
		a.price(c, candidates[:i])
		switch least := MinFeeRate * bitcoin.Amount(c.tx.VSize); {
		case c.decided && a.holds(c.id): // it has taken its inputs itself
			c.decide(ledger.Accepted, "")
		case c.decided:
		case c.fee < least || c.fee > bitcoin.MaxAmount:
			c.decide(ledger.Rejected, "the inputs leave a fee of %d, and it must be %d to %d", c.fee, least, bitcoin.MaxAmount)
		case full:
			c.decide(ledger.Rejected, "the mempool is full (%d MiB); there is room again once some of it confirms", maxMempoolBytes>>20)
		}
	}
	return a.totals.Head
}

// recall accepts the candidates whose inputs are missing because they themselves have confirmed.
// None can have done so after head, since no other call is judging them.
func (n *Node) recall(a *account, head uint64, candidates []candidate) {
	for i := range candidates {
		c := &candidates[i]
		if c.result.Verdict != ledger.MissingInput {
			continue
		}
		if known, err := n.archive.knows(a.number, head, c.id); err != nil {
			c.decide(ledger.Rejected, "it may have confirmed already: %v", n.unreadable(err))
		} else if known {
			c.decide(ledger.Accepted, "")
		}
	}
}

// price fills in the amounts of c's inputs, which may be outputs of earlier candidates.
func (a *account) price(c *candidate, earlier []candidate) {
	for i := range c.tx.Inputs {
		in := &c.tx.Inputs[i]
		found, confirmed, ok := a.locate(&in.Outpoint)
		if !ok || !a.free(found) {
			found, ok = outputOf(earlier, in.Outpoint)
		} else if confirmed && c.located == i {
			c.located++
		}
		if !ok {
			c.missing(i)
			return
		}
		c.inputs[i], in.Amount = found, found.amount
		c.fee += in.Amount
	}
}

// outputOf returns an output of an open candidate, if it stays in the account.
func outputOf(candidates []candidate, o bitcoin.Outpoint) (input, bool) {
	for i := range candidates {
		if c := &candidates[i]; c.id == o.TxID && !c.decided {
			return c.kept(o.Index)
		}
	}
	return input{}, false
}

func (c *candidate) missing(i int) {
	in := c.tx.Inputs[i]
	c.decide(ledger.MissingInput, "input %d, %s:%d, does not exist or is already spent", i, in.TxID, in.Index)
}

// checkSignatures verifies every input of every open candidate, as one batch.
func (n *Node) checkSignatures(a *account, candidates []candidate) {
	inputs, wallets := make([]verify.Input, 0, len(candidates)), make([]int, 0, len(candidates))
	txs, scripts := make([]*bitcoin.Tx, 0, len(candidates)), make([][]byte, 0, len(candidates))
	for i := range candidates {
		c := &candidates[i]
		if c.decided {
			continue
		}
		witness, err := n.readWitness(a, c)
		if err != nil {
			c.decide(ledger.BadSignature, "%v", err)
			continue
		}
		txs, scripts = append(txs, c.tx), append(scripts, witness.Scripts...)
		each := len(witness.Signatures) / len(c.inputs)
		for j, in := range c.inputs {
			inputs, wallets = append(inputs, verify.Input{Signatures: witness.Signatures[j*each:][:each]}), append(wallets, in.at.Wallet())
		}
	}
	if len(inputs) == 0 {
		return
	}
	for i, hash := range bitcoin.SigHashesUnder(txs, func(input int) []byte { return scripts[input] }) {
		inputs[i].Hash = hash
	}
	a.verify(inputs, wallets)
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

// verify checks each input against the keys of the wallet that its coin lies in.
func (a *account) verify(inputs []verify.Input, wallets []int) {
	oldest, newest := slices.Min(wallets), slices.Max(wallets)
	if oldest == newest {
		a.wallets[oldest].Load().Verify(inputs)
		return
	}
	var own [bitcoin.MaxWallets][]verify.Input
	for i, wallet := range wallets {
		own[wallet] = append(own[wallet], inputs[i])
	}
	for wallet := range own {
		if own[wallet] != nil {
			a.wallets[wallet].Load().Verify(own[wallet])
		}
	}
	for i, wallet := range wallets {
		inputs[i], own[wallet] = own[wallet][0], own[wallet][1:]
	}
}

// readWitness returns c's witness if each script is that of its coin's address. The account then has the wallets of those.
//
// Any script but the account's own is known by its tag, which saves deriving it. Its signatures cover it, and are checked
// against its wallet's keys. So only those who can spend the coin anyway could pass off another.
func (n *Node) readWitness(a *account, c *candidate) (bitcoin.Witness, error) {
	witness, err := c.tx.Witness()
	if err != nil {
		return witness, err
	}
	for i, script := range witness.Scripts {
		var (
			w    *watcher
			fits bool
		)
		at := c.inputs[i].at
		known := a.wallets[at.Wallet()].Load()
		if at == (protocol.Place{}) {
			fits = known != nil && bytes.Equal(script, known.Script()) || bytes.Equal(bitcoin.P2WSH(script), a.script)
		} else {
			w, _ = n.addresses.watcherOf(a.script)
			fits = n.addresses.resembles(bitcoin.P2WSH(script), w, at)
		}
		if !fits {
			return witness, fmt.Errorf("input %d: the witness script is not this address's", i)
		} else if known != nil {
			continue
		}
		if w != nil {
			script = w.deriver.Load().Witnesses()[at.Wallet()]
		}
		if known, err = n.tables.NewWallet(script); err != nil {
			return witness, err
		}
		a.wallets[at.Wallet()].CompareAndSwap(nil, known)
	}
	return witness, nil
}

// admit puts the candidates that are still sound in the mempool.
func (n *Node) admit(a *account, candidates []candidate) {
	open := n.addresses.openOf(a.script)
	a.mu.Lock()
	defer a.mu.Unlock()
	now, before, chained := time.Now(), len(a.mempool), false
	for i := range candidates {
		c := &candidates[i]
		if c.decided || a.holds(c.id) {
			continue
		}
		confirmed := a.take(c)
		if c.decided {
			continue
		}
		a.pending[c.id] = c.spend
		c.abandoned = c.liesBelow(open)
		if c.abandoned {
			a.abandoned++
		}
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
	allConfirmed = true
	for i := range c.inputs {
		ok := true
		if in := &c.tx.Inputs[i]; i >= c.located {
			at, confirmed, found := a.locate(&in.Outpoint)
			c.inputs[i], ok, allConfirmed = at, found && at.amount == in.Amount && at.at == c.inputs[i].at, allConfirmed && confirmed
		}
		if !ok || !a.free(c.inputs[i]) {
			for _, earlier := range c.inputs[:i] {
				a.setTaken(earlier, false)
			}
			c.missing(i)
			return false
		}
		a.setTaken(c.inputs[i], true)
	}
	return allConfirmed
}
