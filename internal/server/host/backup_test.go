package host

import (
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/objects"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/identity/directory"
	"quorate/internal/server/config"
)

func TestOnlyARegtestGroupsBackupIsATrials(t *testing.T) {
	seat := config.Seat{Treasury: new(directory.Treasury)}
	for _, network := range []bitcoin.Network{bitcoin.Regtest, bitcoin.Testnet, bitcoin.Signet, bitcoin.Mainnet} {
		open := func(_ string, trial bool) objects.Store {
			if trial != (network == bitcoin.Regtest) {
				t.Errorf("on %s trial is %v", network, trial)
			}
			return nil
		}
		c := *chartertest.New(2, 3).Charter
		c.Network, seat.Charter = network, &c
		BackupPlace(&config.Config{Backup: config.Backup{Open: open}}, seat, 0)
	}
}
