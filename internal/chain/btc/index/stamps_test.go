package index

import (
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/core/ledger"
)

// harms returns some ways to damage a file's content. Nil stands for its removal.
func harms(content []byte) map[string][]byte {
	all := map[string][]byte{"removed": nil}
	for at := len(content) - 5; at >= 0; at -= len(content)/12 + 1 {
		flipped := slices.Clone(content)
		flipped[at] ^= 1
		all[fmt.Sprint("cut at ", at)], all[fmt.Sprint("flipped at ", at)] = content[:at], flipped
	}
	return all
}

// The signer's first run leaves a table with treasury 0's addresses, and its second a log with treasury 1's.
func TestAnIndexThatLostStepsBelowItsHeadMissesNoDeposit(t *testing.T) {
	c, files := new(chain), vfs.NewMem()
	ix, err := Open(files, "/index", testCharter)
	must(t, err)
	sound := &signer{Index: ix, t: t, chain: c}
	var outputs []*wire.TxOut
	for treasury := range uint32(2) {
		must(t, sound.Reopen())
		sound.order.Add(ledger.Range{Treasury: treasury, Addresses: 2, From: sound.order.Horizon})
		c.mine(new(wire.TxOut))
		sound.finish()
		outputs = append(outputs, pay(Owner{treasury, 1}, 9000))
	}
	must(t, sound.Close())
	c.mine(new(wire.TxOut), c.tx(nil, outputs...))
	want := newSigner(t, c)
	want.order = sound.order
	want.finish()

	names, err := files.List("/index")
	must(t, err)
	for _, name := range names {
		if !strings.Contains(strings.ToLower(name), "manifest") && !strings.HasSuffix(name, ".log") {
			continue // a table has checksums
		}
		file, err := files.Open("/index/" + name)
		must(t, err)
		content, err := io.ReadAll(file)
		must(t, errors.Join(err, file.Close()))
		for harm, left := range harms(content) {
			damaged := vfs.NewMem()
			_, err := vfs.Clone(files, damaged, "/index", "/index")
			must(t, errors.Join(err, damaged.Remove("/index/"+name)))
			if left != nil {
				file, err := damaged.Create("/index/"+name, vfs.WriteCategoryUnspecified)
				must(t, err)
				_, err = file.Write(slices.Clone(left))
				must(t, errors.Join(err, file.Close()))
			}
			ix, err := Open(damaged, "/index", testCharter)
			must(t, err)
			s := &signer{Index: ix, t: t, chain: c, order: sound.order, feed: slices.Clone(sound.feed)}
			if s.finish(); !reflect.DeepEqual(s.feed, want.feed) {
				t.Errorf("with %s %s, it finds %d of %d deposits", name, harm, len(s.deposits()), len(outputs))
			}
			must(t, s.Close())
		}
	}
}
