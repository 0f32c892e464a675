package btc

import (
	"bytes"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/base/bitcoin"
)

// Expect implements [ledger.Preparing].
func (n *Node) Expect(wallet string) {
	n.note(func(w *wishes) { w.expected = wallet })
}

// prepareWallet takes one step towards the expected wallet, and reports whether there are more. It comes when the index
// has nothing else to do, so that the wallet is the next and no block waits.
func (p *poller) prepareWallet(w wishes, v *view) (more bool, _ error) {
	if w.expected == "" || !p.index.Head().Watches(w.order) {
		return false, nil
	}
	ready, err := p.index.Prepare(w.expected)
	if ready {
		v.prepared = w.expected
	}
	return !ready, err
}

// keyring has a key of each of the group's wallets. It only grows, and earlier copies stay as they are.
type keyring []bitcoin.PublicKey

// with adds a key for each wallet that has none of them.
func (k keyring) with(wallets ...string) keyring {
	for _, witness := range wallets {
		if witness == "" || k.inScript([]byte(witness)) {
			continue
		}
		if _, keys, ok := bitcoin.ParseMultisig([]byte(witness)); ok {
			k = append(slices.Clip(k), keys[0])
		}
	}
	return k
}

func (k keyring) inScript(script []byte) bool {
	return slices.ContainsFunc(k, func(key bitcoin.PublicKey) bool { return bytes.Contains(script, key[:]) })
}

// inWitness reports whether a transaction is a candidate.
func (k keyring) inWitness(tx *wire.MsgTx) bool {
	return slices.ContainsFunc(tx.TxIn, func(in *wire.TxIn) bool { return len(in.Witness) > 0 && k.inScript(in.Witness[len(in.Witness)-1]) })
}

// rekey looks for the spends of more wallets from now on. What was found to be no candidate must then be read again.
func (u *unburied) rekey(keys keyring) {
	if len(keys) == len(u.keys) {
		return
	}
	m := &u.mempool
	u.keys, u.blocks, m.suspects, m.cleared = keys, nil, nil, nil
	for id := range m.has {
		if u.candidates[id] == nil {
			delete(m.has, id)
		}
	}
	m.doubt()
}

// closeBelow ignores the spends and arrivals of some wallets from now on. A closure begins with the first block that was
// not buried, so it covers whatever is not buried now.
func (u *unburied) closeBelow(open int) {
	if open != u.open {
		u.open, u.arrivals.changed = open, true
		u.withdrawVerdicts()
	}
}

// wallets returns those that may have spent, after the charter's.
func (w wishes) wallets() []string { return append(w.order.Wallets(), w.expected) }
