package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// lineups are the members' identities after each change of a seat or of the wallet. The run makes one change at a time, and records its
// card before any vote.
type lineups struct {
	byEra    map[uint64][][]byte // by the era in which they took their seats; the founders' is 0
	latest   uint64
	proposed [][]byte // nil unless a vote is under way, whose era is not known yet
}

func newLineups(founders [][]byte) *lineups { return &lineups{byEra: map[uint64][][]byte{0: founders}} }

func (l *lineups) add(e *entry) {
	if e.Kind == kindSeated {
		l.of(e.Cursor)
		return
	}
	l.proposed = slices.Clone(l.byEra[l.latest])
	if e.Identity != nil { // a new wallet keeps them all
		l.proposed[e.Signer] = e.Identity
	}
}

// of returns nil for an era in which no members took their seats.
func (l *lineups) of(era uint64) [][]byte {
	if era > l.latest && l.proposed != nil {
		l.byEra[era], l.latest, l.proposed = l.proposed, era, nil
	}
	return l.byEra[era]
}

// signersOf returns the members that a receipt names, after the charter's fingerprint in each statement's preimage.
func (l *lineups) signersOf(r receipt) ([][]byte, error) {
	const tag, eraAt, end = 0xff, len(hash{}) + 1, 2*len(hash{}) + 1 + 8
	var first []byte
	var era uint64
	for i, preimage := range r.blocks {
		var named []byte
		if len(preimage) >= end && preimage[eraAt-1] == tag {
			named, era = preimage[eraAt:end], binary.BigEndian.Uint64(preimage[eraAt:])
		}
		if i == 0 {
			first = named
		} else if !bytes.Equal(named, first) {
			return nil, errors.New("its statements are of different members' eras")
		}
	}
	members := l.of(era)
	if members == nil {
		return nil, fmt.Errorf("it names members since era %d, in which no seat changed", era)
	}
	return members, nil
}
