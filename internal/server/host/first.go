package host

import (
	"log/slog"

	"quorate/internal/identity/charter"
	"quorate/internal/server/config"
)

// servedCharter returns a seat's charter, made strict if its key has served another at the same address.
//
// In an earlier release's regtest group a client may sign for the address alone, and nothing in such a signature tells two charters apart. So only
// the first may take it. A [mark] names that one.
func servedCharter(data string, seat config.Seat, log *slog.Logger) *charter.Charter {
	c := seat.Charter
	if !c.TakesAddress() {
		return c
	}
	mark := marks{data, seat}.ofAddress(firstAt)
	first, err := mark.other(c.Fingerprint())
	if first != c.Fingerprint() {
		return c.Strict()
	} else if err == nil {
		err = mark.name(first)
	}
	if err != nil {
		log.Warn("the key's first charter can't be noted, so clients must name the charter", "treasury", seat.Name, "error", err)
		return c.Strict()
	}
	return c
}
