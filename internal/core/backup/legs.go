package backup

import (
	"bytes"

	"quorate/internal/base/store"
)

// A Leg is a part of a backup's log that is of an earlier era than its last entry. There is one while a run that has
// bridged from that era has yet to save its own checkpoint.
type Leg struct {
	Era     []byte // the value of [store.Era]
	History []Epoch
}

// Cross takes a disk whose state is of the first leg's era through each leg to its end, and into the era last. It
// leaves the logs alone.
type Cross func(disk store.Disk, legs []Leg, last []byte) error

// legSorter takes the entries in order. It puts the records of the last era in a disk's logs, and keeps the history of
// any earlier one. The blocks of those are of no more use.
type legSorter struct {
	last []byte // the era of the last entry
	logs [logCount]store.Log
	legs []Leg
	held []*entry // since the last whole one; only that names the era
}

func (s *legSorter) take(e *entry) error {
	s.held = append(s.held, e)
	if !e.whole() {
		return nil
	}
	era, add := e.facts[store.Era], s.addToLog
	if !bytes.Equal(era, s.last) {
		if len(s.legs) == 0 || !bytes.Equal(era, s.legs[len(s.legs)-1].Era) {
			s.legs = append(s.legs, Leg{Era: era})
		}
		add = s.addToLeg
	}
	for _, held := range s.held {
		if err := held.each(add); err != nil {
			return err
		}
	}
	s.held = nil
	return nil
}

func (s *legSorter) addToLog(log int, key uint64, record []byte) error {
	return s.logs[log].Append(key, record)
}

func (s *legSorter) addToLeg(log int, key uint64, record []byte) error {
	if leg := &s.legs[len(s.legs)-1]; log == historyLog {
		leg.History = append(leg.History, Epoch{key, record})
	}
	return nil
}
