package signer

import (
	"cmp"
	"errors"
	"fmt"

	"quorate/internal/base/store"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/group"
	"quorate/internal/identity/charter"
)

var (
	// ErrRebuilt means that a signer has recovered on its present disk. An earlier one lacks what it has signed since.
	ErrRebuilt = errors.New("the signer has taken part in its group with its present disk, so no earlier one may come back")
	// ErrNothingAside means that no disk with which the signer took part has been set aside.
	ErrNothingAside = errors.New("no disk with a history has been set aside there")
)

// Reinstate gives a stopped signer back the last disk with which it took part in its group, and returns where that lay.
func Reinstate(dir string, c *charter.Charter) (from string, err error) {
	options := store.Options{Owner: owner(c, 0), Checked: checkpoint.Checked}
	var latest reach
	err = store.ReadAside(dir, options, func(path string, disk store.Disk) error {
		r, err := reachOf(disk)
		switch {
		case err != nil || !group.TookPart(disk):
		case from == "" || r.compare(latest) > 0:
			from, latest = path, r
		case r == latest:
			err = fmt.Errorf("it reaches just as far as %s; move the one away that the log shows was set aside first", from)
		}
		return err
	})
	if err != nil {
		return "", err
	} else if from == "" {
		return "", fmt.Errorf("%s: %w", dir, ErrNothingAside)
	}
	options.Accept = func(present store.Disk) error {
		if group.TookPart(present) {
			return ErrRebuilt
		}
		return nil
	}
	return from, store.TakeBack(dir, options, from)
}

// reach orders one signer's disks: it takes part with a new one only once that has passed all that it signed before.
type reach struct{ era, round uint64 }

func (r reach) compare(other reach) int {
	return cmp.Or(cmp.Compare(r.era, other.era), cmp.Compare(r.round, other.round))
}

func reachOf(disk store.Disk) (reach, error) {
	era, eraErr := group.DecodeEra(disk.Facts.Get(store.Era))
	r := reach{era: era.Number}
	err := disk.Blocks.Read(0, func(round uint64, _ []byte) bool {
		r.round = max(r.round, round)
		return true
	})
	return r, errors.Join(eraErr, err)
}
