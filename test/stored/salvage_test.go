package stored

import (
	"bytes"
	"path/filepath"
	"slices"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/handover"
	"quorate/test/rig"
)

// The group is dead, and never runs this release. Signer 0 is near the front, and the last may be far behind.
func TestAFolderOfEachReleaseCanBeSalvaged(t *testing.T) {
	t.Parallel()
	eachArchive(t, rig.Releases, func(g *rig.Group) {
		g.StartLedger(rig.Present, 0)
		var onLedger []string
		for address, outputs := range g.Payments() {
			if len(address) != len(g.Charter().Address()) { // no payee has a script, as the group and the senders of deposits do
				onLedger = append(onLedger, slices.Repeat([]string{address}, len(outputs))...)
			}
		}
		slices.Sort(onLedger)
		for _, member := range []int{0, len(g.All) - 1} {
			if handed := paymentsIn(g, salvage(g, member)); len(handed) == 0 || !slices.Equal(handed, onLedger) {
				g.T.Errorf("signer %d hands over %d payments, which are not the ledger's %d", member, len(handed), len(onLedger))
			}
		}
	})
}

// salvage returns the handover of a signer's folder, made with empty records.
func salvage(g *rig.Group, member int) []byte {
	file, none := filepath.Join(g.T.TempDir(), "handover"), g.Write("id,address,amount\n")
	args := []string{"succession", "salvage", "--config", filepath.Join(g.Data(member), "..", "signer.toml"), file}
	args = append(args, "--requests", "thief="+none, "--screened", "no") // a later policy may have listed it
	for _, r := range g.Charter().Policy.Requesters {
		args = append(args, "--requests", r.Name+"="+none)
	}
	g.Do(rig.Present, args...)
	return []byte(g.Read(file))
}

// paymentsIn returns the sorted addresses of a handover's confirmed requests and unassigned payments.
func paymentsIn(g *rig.Group, file []byte) (addresses []string) {
	in, err := handover.NewReader(bytes.NewReader(file))
	g.Must(err)
	for _, p := range in.Unassigned {
		addresses = append(addresses, bitcoin.FormatAddress(bitcoin.Regtest, []byte(p.Script)))
	}
	_, err = in.Each(func(r *request.Record) error {
		if r.Status == request.Confirmed {
			addresses = append(addresses, bitcoin.FormatAddress(bitcoin.Regtest, r.Script))
		}
		return nil
	})
	if g.Must(err); len(addresses) == len(in.Unassigned) {
		g.T.Error("the folder confirms no request")
	}
	slices.Sort(addresses)
	return addresses
}
