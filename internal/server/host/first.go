package host

import (
	"fmt"
	"os"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
	"quorate/internal/server/config"
)

// servedCharter returns a seat's charter, made strict if its key has served another at the same address.
//
// On regtest a client may sign for the address alone, and nothing in such a signature tells two charters apart. So only
// the first may take it. A file beside the key names that one.
func servedCharter(seat config.Seat) *charter.Charter {
	c := seat.Charter
	if c.Network != bitcoin.Regtest {
		return c
	}
	script, own := c.Wallet().Script(), fmt.Sprintf("%x\n", c.Fingerprint())
	path := fmt.Sprintf("%s.FIRST-%x", seat.KeyFile, script[len(script)-8:])
	if first, _ := os.ReadFile(path); len(first) == 0 {
		_ = os.WriteFile(path, []byte(own), 0o600) // test coins are not worth a signer that won't start
	} else if string(first) != own {
		return c.Strict()
	}
	return c
}
