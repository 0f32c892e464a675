package main

import (
	"crypto/ed25519"
	"fmt"
	"net/http"
	"slices"
)

// aftermath plays the acts that follow the load of a local run, in a calm group whose upgrade is over.
func (f *faults) aftermath() error {
	f.recorded = f.book.size()
	if f.liars { // the other acts lose disks
		f.kill(f.random.Perm(signers))
		f.repair()
		f.readAllAges(true)
		f.rec.add(entry{Kind: kindLies, Count: f.cluster.lies.Load()})
		return f.err
	}
	for _, act := range []func(){f.stopMoves, f.idleResends, f.oldReceipts, f.stolenKey, f.feeSpike, f.movedGroup, f.closedWallets, f.rottenDisks} {
		if act(); f.err != nil {
			return f.err
		}
	}
	return f.restoreLedger()
}

// oldReceipts restarts every signer, two with empty disks, and asks each for receipts of every age.
func (f *faults) oldReceipts() {
	f.restartAll()
	f.readAllAges(true)
}

// rottenDisks damages five disks and empties a sixth. All must then know every request as before.
func (f *faults) rottenDisks() {
	s := f.random.Perm(signers)
	f.kill(s)
	f.flipBits(s[:5])
	f.wipe(s[5:6])
	f.repair()
	f.readAllAges(false)
}

func (f *faults) readAllAges(owed bool) {
	for signer := range f.api.signers {
		var items []item
		for range 200 {
			items = append(items, item{N: f.random.IntN(f.recorded)})
		}
		f.await(fmt.Sprintf("signer %d gives no status", signer), func() bool {
			_, ok := f.exchange(f.ctx, entry{Kind: kindStatus, Signer: signer, Items: items, Owed: owed}, "status?receipts=true", f.tag.ids(items), nil)
			return ok
		})
	}
}

func (f *faults) restartAll() {
	all := f.random.Perm(signers)
	f.kill(all)
	f.wipe(all[:2])
	f.repair()
}

// stolenKey follows the runbook while a thief's requests wait for a template: pause, remove the key,
// resume. They must stay unpaid, also across restarts, until the key is listed again. Those that
// were cancelled must stay so even then.
func (f *faults) stolenKey() {
	o, before := f.operators(), f.idleBalance()
	public, key, _ := ed25519.GenerateKey(nil) // the system's source never fails
	stolen := []listedKey{{f.api.listed.Name, fmt.Sprintf("%x", public)}}
	var thief, doomed, honest []item
	for range 5 {
		thief, honest = append(thief, item{N: f.book.reserve()}), append(honest, item{N: f.book.reserve()})
		doomed = append(doomed, item{N: f.book.reserve()})
	}
	_, honestOne := quorums(f.api.threshold, signers)

	o.enact(o.quorum(), "rules", "propose", o.write(policy{Requester: stolen, ShareUpTo: 500, ShareWait: "1h"}))
	f.send(thief, key, received)
	admitted := f.send(doomed, key, received)
	f.send(honest, f.api.requester, received)
	o.enact(honestOne, "pause")
	o.enact(o.quorum(), "rules", "propose", o.write(policy{}))
	o.enact(o.quorum(), "resume")
	f.send(honest, f.api.requester, confirmed)
	if len(admitted) == 0 {
		return
	}
	f.cancel(o, doomed, admitted[0].Number)
	f.restartAll()
	from := f.witness(entry{Kind: kindHeld, Items: thief}, before.Position)

	o.enact(o.quorum(), "rules", "propose", o.write(policy{Requester: stolen}), "--release-held", fmt.Sprint(len(thief)))
	f.await("the held requests are not paid", func() bool {
		_, ans, _ := f.api.call(f.ctx, f.anySigner(), "status?wait=confirmed", f.tag.ids(thief), nil)
		return all(ans.Results, confirmed)
	})
	f.witness(entry{Kind: kindReleased, Items: thief}, from)
	f.resendCancelled(doomed, key, before.Cursor)
	f.witness(entry{Kind: kindCancelled, Items: doomed}, before.Position)
	f.resendUnderRemovedKey(o, thief, key)
}

// operators returns some who act outside the record.
func (f *faults) operators() *operators {
	o := &operators{session: f.session, ctx: f.ctx}
	o.version = o.awaitRules(0).Version
	return o
}

// send has items reach a status outside the record, and returns their results.
func (f *faults) send(items []item, key ed25519.PrivateKey, want status) (results []result) {
	body := f.tag.body(items)
	f.await(fmt.Sprint("some requests after the load are not ", want), func() bool {
		_, ans, _ := f.api.call(f.ctx, f.anySigner(), "withdrawals", body, f.api.sign(key, "withdrawals", body))
		results = ans.Results
		return all(results, want)
	})
	return results
}

func all(results []result, want status) bool {
	return len(results) > 0 && !slices.ContainsFunc(results, func(r result) bool { return r.Status != want.String() })
}

func (f *faults) head() uint64 {
	var t totals
	f.await("the ledger gives no totals", func() (ok bool) { t, ok = f.totals(); return ok })
	return t.Head
}

// witness records what every signer says of e's items and of its balance, and the ledger's
// transactions after a position. It returns the position up to which it read those.
func (f *faults) witness(e entry, after uint64) uint64 {
	for signer := range signers {
		for path, body := range map[string][]byte{"status": f.tag.ids(e.Items), "balance": nil} {
			f.await(fmt.Sprintf("signer %d gives no %s", signer, path), func() bool {
				code, ans, err := f.api.call(f.ctx, signer, path, body, nil)
				if err != nil || code != http.StatusOK {
					return false
				}
				if e.Results = append(e.Results, ans.Results...); body == nil {
					e.Balances = append(e.Balances, ans.balance)
				}
				return true
			})
		}
	}
	upTo := f.head()
	f.must(f.ledger.transactions(f.ctx, after, upTo, func(tx transaction) { e.Txs = append(e.Txs, tx) }))
	if e.Return = f.rec.now(); f.err == nil {
		f.rec.add(e)
	}
	return upTo
}
