package main

import (
	"errors"
	"fmt"
	"sync"
	"time"
)

// restoreLedger is the last act of a local run, since it halts the group for good: the ledger goes
// back to a copy from before some confirmed payments. The seed says whether the signers are down
// meanwhile, and whether the ledger passes its old position before they reach it.
func (f *faults) restoreLedger() error {
	down, overtakes := f.seed%2 == 0, f.seed%4 < 2
	all := f.random.Perm(signers)
	f.backUp(theLedger)
	settled := f.idleBalance()
	items, first := f.payMore()
	before := f.head()
	if down {
		f.kill(all)
	}
	f.restore(theLedger)
	f.split(all, theLedger)
	f.start(theLedger)
	round := 0
	f.await("the restored ledger doesn't move", func() bool {
		t, ok := f.totals()
		if round++; ok && overtakes {
			return f.ledger.mint(f.ctx, fmt.Sprint("after the restore ", round), 1, depositAmount) == nil && t.Head > before
		}
		return ok
	})
	f.heal()
	if f.err != nil {
		return f.err
	}
	f.rec.add(entry{Kind: kindRestore, Call: f.rec.now(), Items: items, Restarted: down})
	f.start(all)
	var askers sync.WaitGroup
	for _, signer := range all {
		askers.Go(func() { f.askUndone(signer, items, first, settled) })
	}
	askers.Wait()
	return errors.Join(f.err, f.ctx.Err())
}

func (f *faults) idleBalance() (settled balance) {
	f.await("the group is not idle", func() bool {
		b, _, err := f.idle(f.ctx, f.anySigner())
		settled = b
		return err == nil
	})
	return settled
}

func (f *faults) totals() (totals, bool) {
	t, err := f.ledger.totals(f.ctx)
	return t, err == nil
}

// payMore has new requests confirmed, outside the record, and returns the first one's number too.
func (f *faults) payMore() (items []item, first uint64) {
	for range 10 {
		items = append(items, item{N: f.book.reserve()})
	}
	if results := f.send(items, f.api.requester, confirmed); len(results) > 0 {
		first = results[0].Number
	}
	return items, first
}

// askUndone asks a signer in every way that can show a status, until well after it has halted.
func (f *faults) askUndone(signer int, items []item, first uint64, settled balance) {
	body := f.tag.body(items)
	ask := func(path string, body []byte, sealed *seal) (halted bool) {
		e := entry{Kind: kindUndone, Signer: signer, Call: f.rec.now()}
		code, ans, _ := f.api.call(f.ctx, signer, path, body, sealed)
		e.Return, e.HTTP, e.Results, e.Error = f.rec.now(), code, ans.Results, ans.Error
		f.rec.add(e)
		return e.Error != nil && e.Error.Code == "halted"
	}
	for rounds, end := 0, f.rec.now()+f.terms.within+time.Second; rounds < 20 && f.rec.now() < end && sleep(f.ctx, 20*time.Millisecond); {
		if ask("status?receipts=true", f.tag.ids(items), nil) {
			rounds++
		}
		ask("withdrawals", body, f.api.sign(f.api.requester, "withdrawals", body))
		ask(listPath(first-1), nil, nil)
		if rounds > 0 {
			f.visit(f.ctx, entry{Kind: kindUndone, Signer: signer}, fmt.Sprint("events?after=", settled.Cursor), readEvents, func(entry) {})
			f.visit(f.ctx, entry{Kind: kindUndone, Signer: signer}, fmt.Sprint("confirmations?after=", settled.Position), readLine, func(entry) {})
		}
	}
}
