package main

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
)

func TestChangeInAnOldWalletIsCaughtOnlyOnceTheNextHasBegun(t *testing.T) {
	next := []byte("the next wallet's home")
	for _, c := range []struct {
		sent   time.Duration
		change []byte
		broken int
	}{{time.Second, treasuryScript, 0}, {time.Second, next, 0}, {3 * time.Second, next, 0}, {3 * time.Second, treasuryScript, 1}} {
		j, paid := newJudge(terms{}), new(request)
		j.Script, paid.sent = treasuryScript, sighting{at: c.sent, kind: 1}
		j.wallets.add(&entry{Kind: kindCard, Home: next})
		j.wallets.add(&entry{Kind: kindSeated, Return: 2 * time.Second})
		j.trackWallets(&wire.MsgTx{TxOut: []*wire.TxOut{wire.NewTxOut(1000, []byte("a payee")), wire.NewTxOut(500, c.change)}}, []*request{paid})
		if got := j.counts[oldChange]; got != c.broken {
			t.Errorf("a request sent at %v, with change to %q, breaks the rule %d times", c.sent, c.change, got)
		}
	}
}
