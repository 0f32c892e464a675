package index

import (
	"errors"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/core/ledger"
)

func TestWhatIsMissingBelowTheHeadIsDamage(t *testing.T) {
	c := new(chain)
	s := newSigner(t, c)
	c.mine(new(wire.TxOut))
	s.finish()
	must(t, errors.Join(s.db.Delete(entryKey(1), nil), s.db.Delete(blockKey(0), nil)))
	_, entryErr := s.Entries(s.order, 0, 1)
	if _, blockErr := s.BlockAt(0); !errors.Is(entryErr, ErrDamaged) || !errors.Is(blockErr, ErrDamaged) {
		t.Errorf("got %v and %v", entryErr, blockErr)
	}
}

func TestOnlyAnAddressThatWasSpentFromOutgrowsAnIndex(t *testing.T) {
	c := new(chain)
	s := newSigner(t, c)
	s.order.Unpaced = true
	funding := c.tx(nil, pay(Owner{1, 5}, 9000))
	spend := c.tx([]wire.OutPoint{{Hash: funding.TxHash()}}, new(wire.TxOut))
	spend.TxIn[0].Witness[0] = witnessOf(Owner{1, 5})
	c.mine(new(wire.TxOut), funding, spend)
	s.finish()
	s.order.Add(ledger.Range{Addresses: 9}, ledger.Range{Treasury: 1, Addresses: 4})
	s.finish()
	s.order.Add(ledger.Range{Treasury: 1, Addresses: 5})
	if _, err := s.Step(s.order, s.buried, nil); !errors.Is(err, ErrOutgrown) {
		t.Errorf("got %v", err)
	}
}
