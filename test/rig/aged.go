package rig

import (
	"errors"
	"testing"

	"quorate/internal/base/store"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/local"
)

// FoundWithHorizon is [Found] for a group whose records are old after so many later requests.
func FoundWithHorizon(t *testing.T, recent uint64) *Group {
	options := local.Options{Binary: Present.Program(t), Founded: func(c *charter.Charter, folders []string) (err error) {
		for _, folder := range folders {
			err = errors.Join(err, shortenHorizon(folder, c, recent))
		}
		return err
	}}
	g := newGroup(t)
	cluster, err := local.Start(g.Ctx, g.Dir, options)
	g.Must(err)
	g.Must(cluster.Stop())
	g.adopt()
	g.StartLedger(Present, Delay)
	g.Start(Present, g.All...)
	g.AwaitReady(g.All...)
	return g
}

func shortenHorizon(dir string, c *charter.Charter, recent uint64) (err error) {
	cache := store.NewCache(8<<20, 1)
	defer cache.Close()
	folder, err := store.Open(dir, store.Options{Cache: cache})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, folder.Close()) }()
	pages, err := checkpoint.Open(folder.State)
	if err == nil {
		err = treasury.Age(pages, c, 0, recent)
	}
	if err != nil {
		return err
	}
	pages.Seal()
	return pages.Commit(1, nil, new(store.Batch))
}
