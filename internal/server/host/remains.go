package host

import (
	"errors"

	"quorate/internal/core/treasury"
	"quorate/internal/identity/keys"
	"quorate/internal/server/config"
	"quorate/internal/server/signer"
)

// ReadRemains is [signer.ReadRemains] for a seat's [Folder]. One that a fleet's move left behind counts as a copy.
func ReadRemains(c *config.Config, seat config.Seat, k *keys.Signer, folder string, read func(treasury.Remains) error) error {
	err := signer.ReadRemains(signer.Config{
		Committee: seat.Committee(), Keys: k, Dir: folder, Accept: noteMoves(folder, seat), Backup: backupOf(c),
	}, read)
	return errors.Join(err, handToOwner(c.Data, folder))
}
