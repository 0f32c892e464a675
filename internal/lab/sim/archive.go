package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/core/backup"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/group"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter/chartertest"
)

// In a thousand million seeds from each of these, the horizon is a few requests back. The group begins just short of a
// full segment of records, so the run's first requests leave the disk while its clients still retry and read them.
const (
	firstAged, firstAgedBacked, firstAgedMany = 690_000_000_000, 780_000_000_000, 795_000_000_000

	segmentRecords = 4096
)

func (w *world) aged() bool {
	return slices.Contains([]uint64{firstAged, firstAgedBacked, firstAgedMany}, w.Seed/1e9*1e9)
}

// found is [replica.Found], with a past if the seed has one.
func (w *world) found(disk store.Disk, coins treasury.Coins) error {
	if w.numbersHigh() {
		return group.Found(disk, func(state store.KV) error {
			must(treasury.Found(state, w.group.Charter, coins, nil))
			must(treasury.Skip(state, w.group.Charter, highNumbers))
			return treasury.Age(state, w.group.Charter, 1, 0) // a restore shows the last request
		})
	}
	if !w.aged() {
		return replica.Found(disk, w.group.Charter, coins, nil)
	}
	return group.Found(disk, func(state store.KV) error {
		must(treasury.Found(state, w.group.Charter, coins, nil))
		return treasury.Age(state, w.group.Charter, segmentRecords-pick[uint64](w, 3, 10, 30), pick[uint64](w, 1, 8))
	})
}

func isAbsent(err error) bool {
	_, ok := errors.AsType[*checkpoint.Absent](err)
	return ok
}

// askOld sends one of the ids with which the group began, and reads another. Neither may seem new.
func (w *world) askOld(n *node, answered func()) {
	sent, read := fmt.Sprint("aged-", 1+w.rng.IntN(4000)), fmt.Sprint("aged-", 1+w.rng.IntN(4000))
	var body request.Body
	body.Add(sent, bitcoin.FormatAddress(bitcoin.Regtest, addressOf(sent)), 1000)
	batch, honest := w.signBody(w.group.Requester, body.Bytes()), n.liar == nil
	n.call(func(p *process, now time.Time) {
		p.replica.Submit(now, batch, func(answers []request.Answer, err error) {
			if err != nil || answers[0].Err != nil || !honest {
				return
			}
			if w.count("archive: old id answered"); !answers[0].Conflict || answers[0].Refusal != request.CodeAmountLimit {
				w.fail("promise 1: %v takes the old id %s for %+v", n, sent, answers[0])
			}
		})
		p.replica.Lookup(now, request.Refs(chartertest.RequesterName, read), func(records []request.Record, err error) {
			if err != nil || !honest {
				return
			}
			if answered(); records[0].Refusal != request.CodeAmountLimit || records[0].Amount != 1000 {
				w.fail("promise 4: %v says that the old id %s is %+v", n, read, records[0])
			}
		})
	})
}

// harmArchive loses or changes an object of an archive, if two other honest signers have it sound.
func (w *world) harmArchive() {
	n := w.anyMember()
	for _, s := range n.absences() {
		if name := fmt.Sprintf("archive/%x", s.Hash); n.archives(s) && len(w.nodesWhere(func(o *node) bool { return o.liar == nil && o.archives(s) })) > 2 &&
			(n.vault.harmed || len(w.harmedVaults()) < w.size-w.quorum) {
			w.count("fault: archive harmed")
			if n.vault.harmed = true; w.oneIn(2) {
				delete(n.vault.Objects, name)
				continue
			}
			for at := 1; at < int(s.Size); at += 997 {
				n.vault.Flip(name, at)
			}
		}
	}
}

func (n *node) absences() (absent []checkpoint.Segment) {
	_ = checkpoint.Absences(n.disk.Healed().State, func() {}, func(s checkpoint.Segment) { absent = append(absent, s) }) // a damaged disk shows none
	return absent
}

func (n *node) archives(s checkpoint.Segment) bool {
	if n.vault == nil {
		return false
	}
	data := n.vault.Objects[fmt.Sprintf("archive/%x", s.Hash)]
	return len(data) > 0 && s.Matches(data[1:])
}

// auditRecalled audits every request by way of a client's read, since the final audit can't see absent records.
func (w *world) auditRecalled(n *node) {
	asked, refs := w.clients.requests, []request.Ref(nil)
	for _, r := range asked {
		refs = append(refs, r.ref())
	}
	var records []request.Record
	read := func() bool {
		if len(records) == len(refs) {
			return true
		}
		n.call(func(p *process, now time.Time) {
			p.replica.Lookup(now, refs, func(got []request.Record, err error) {
				if n.answers(err) {
					records = got
				}
			})
		})
		return false
	}
	if !w.retryUntil(read) {
		w.fail("archive: %v doesn't answer for the run's requests\n%s", n, w.describe())
	}
	for i, record := range records {
		w.auditRecord(n, asked[i], record)
		w.told(n, record, asked[i].status)
	}
}

// checkArchives checks that every signer answers for old ids, and comes to hold all old records itself.
func (w *world) checkArchives() {
	honest := w.nodesWhere(func(n *node) bool { return n.liar == nil })
	for _, n := range honest {
		answered := false
		if !w.retryUntil(func() bool { w.askOld(n, func() { answered = true }); return answered }) {
			w.fail("archive: %v doesn't answer for an old id\n%s", n, w.describe())
		}
		w.auditRecalled(n)
	}
	w.awaitVaults()
	w.fallSilent()
	for _, n := range honest {
		for _, s := range n.absences() {
			if w.count("archive: segment absent at the end"); !n.archives(s) && (n.vault == nil || !n.vault.harmed) {
				w.fail("archive: %v is healthy, and has segment %x nowhere", n, s.ID)
			}
		}
		if n.vault == nil || n.vault.harmed {
			continue
		}
		if _, err := backup.Verify(context.Background(), backup.Place{Store: n.vault, Committee: n.seated, Member: n.member}, true); err != nil {
			w.fail("archive: the backup of %v: %v", n, err)
		}
	}
}
