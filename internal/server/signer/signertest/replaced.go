package signertest

import (
	"log/slog"
	"testing"

	"quorate/internal/base/store"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/group"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// StartReplaced is [Start] for a group that gave one seat to a newcomer before its first epoch. The test plays that seat.
func StartReplaced(t *testing.T, seat int, name string) *Group {
	founders := Founders()
	return start(t, func(g *Group, member int) {
		options := g.storeOptions(member)
		must(0, must(store.Open(g.Dirs[member], options)).Renew(options, func(disk store.Disk) error {
			g.Group = replaced(founders, must(checkpoint.Open(disk.State)).Summary(), seat, name)
			return group.Join(disk, g.Committee)
		}))
	}, seat)
}

func replaced(g *chartertest.Group, founded checkpoint.Summary, seat int, name string) *chartertest.Group {
	link := charter.Transition{Era: 1, Previous: g.Charter.Fingerprint(), State: charter.State(founded), Seat: seat}
	return g.Seating(link, name, g.Heir(seat, name))
}

func (g *Group) storeOptions(member int) store.Options {
	return store.Options{
		Log: slog.New(slog.DiscardHandler), Checked: checkpoint.Checked,
		Owner: store.Owner{Kind: store.Signer, Charter: g.Charter.Fingerprint(), Member: uint8(member + 1)},
	}
}
