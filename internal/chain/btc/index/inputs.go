package index

import (
	"bytes"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2"

	"quorate/internal/base/bitcoin"
)

// inputKind says what an input spends.
type inputKind uint8

const (
	unknown       inputKind = iota // nothing that the index has
	strangers                      // an unclaimed output
	unwatchedCoin                  // one that the group's keys unlock. A reader that lacks some ranges still finds every spend.
	watchedCoin
)

// lookUp returns what an input spends. The node has checked the input, so if that is a P2WSH output, its witness ends
// with the script.
func (g group) lookUp(from pebble.Reader, in *wire.TxIn) (Coin, inputKind, error) {
	c := heldCoin{Coin: Coin{Outpoint: OutpointOf(in)}}
	if len(in.Witness) == 0 {
		return c.Coin, unknown, nil
	}
	if found, err := get(from, coinKey(c.Outpoint), c.read); found || err != nil {
		return c.Coin, watchedCoin, err
	}
	switch found, err := get(from, unclaimedKey(scriptIn(in), c.Outpoint), c.readValue); {
	case !found || err != nil:
		return c.Coin, unknown, err
	case unlocks(in, g.script):
		return c.Coin, unwatchedCoin, nil
	}
	return c.Coin, strangers, nil
}

func scriptIn(in *wire.TxIn) scriptID { return idOf(bitcoin.P2WSH(in.Witness[len(in.Witness)-1])) }

// unlocks reports whether a witness is that of any address of the group whose charter has a script.
func unlocks(in *wire.TxIn, group []byte) bool {
	if len(in.Witness) == 0 {
		return false
	}
	script := in.Witness[len(in.Witness)-1]
	return bytes.Equal(bitcoin.P2WSH(script), group) || bytes.Equal(bitcoin.GroupScript(script), group)
}
