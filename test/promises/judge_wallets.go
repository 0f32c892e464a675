package main

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
)

// A walletLog has the group's wallets after the founders'. The run records each one's home before any vote for it.
type walletLog struct {
	later    []laterWallet
	changeIn map[wire.OutPoint]int // the wallet of each unspent coin of change, unless that is the founders'
	spends   int                   // transactions with an input in a later wallet

	moved, writtenOff int64 // if the old wallets were closed
}

// changes counts the links in the chain of eras that are about wallets.
func (l *walletLog) changes() int { return len(l.later) + int(min(l.writtenOff, 1)) }

type laterWallet struct {
	home      []byte
	began     time.Duration // by then
	addresses [][]string    // by treasury and index, in a run with many
}

func (l *walletLog) add(e *entry) {
	switch last := len(l.later) - 1; {
	case e.Kind == kindAddresses:
		l.later[e.Count-1].addresses = e.Addresses
	case e.Kind == kindCard && e.Home != nil:
		l.later = append(l.later, laterWallet{home: e.Home, began: never})
	case e.Kind == kindSeated && last >= 0:
		l.later[last].began = min(l.later[last].began, e.Return)
	}
}

func (l *walletLog) String() string {
	text := fmt.Sprintf("%d new wallets, and %d transactions that spend from them", len(l.later), l.spends)
	if l.writtenOff > 0 {
		text += fmt.Sprintf("; the old ones closed with %d satoshis moved, and %d written off", l.moved, l.writtenOff)
	}
	return text
}

// walletOf returns the wallet of which a script is treasury 0's home.
func (j *judge) walletOf(script []byte) (wallet int, home bool) {
	i := slices.IndexFunc(j.wallets.later, func(w laterWallet) bool { return bytes.Equal(w.home, script) })
	return i + 1, i >= 0 || bytes.Equal(script, j.Script)
}

func (j *judge) isHome(out *wire.TxOut) bool {
	_, home := j.walletOf(out.PkScript)
	return home
}

// checkChangeWallet holds that a request which was first sent after a wallet had begun leaves no change in an earlier one.
func (j *judge) checkChangeWallet(id string, sent sighting, wallet int) {
	if next := j.wallets.later[wallet:]; len(next) > 0 && sent.seen() && sent.at > next[0].began {
		j.violate(oldChange, "%s pays a request that was sent at %v, and has change in wallet %d; the next had begun by %v", id, sent, wallet, next[0].began)
	}
}

// trackWallets notes where a transaction's change lies, and returns the script of each coin that it spends.
func (j *judge) trackWallets(tx *wire.MsgTx, paid []*request) (scripts [][]byte) {
	l, later := &j.wallets, false
	for _, in := range tx.TxIn {
		script := j.Script
		if wallet := l.changeIn[in.PreviousOutPoint]; wallet > 0 {
			script, later = l.later[wallet-1].home, true
		}
		scripts = append(scripts, script)
		delete(l.changeIn, in.PreviousOutPoint)
	}
	if later {
		l.spends++
	}
	for i, out := range tx.TxOut {
		wallet, home := j.walletOf(out.PkScript)
		if wallet > 0 {
			l.changeIn[wire.OutPoint{Hash: tx.TxHash(), Index: uint32(i)}] = wallet
		}
		for _, r := range paid {
			if home && len(l.later) > 0 {
				j.checkChangeWallet(tx.TxID(), r.sent, wallet)
			}
		}
	}
	return scripts
}
