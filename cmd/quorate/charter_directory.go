package main

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
)

var errWhichLedger = usageError("say where the group pays: give --start-block for Bitcoin, or --simulated-ledger")

func (f charterFlags) directoryFile() string {
	return filepath.Join(filepath.Dir(f.out), directory.FileName)
}

// list returns the directory with the new group in it, or nil if the cards have no addresses. It writes nothing.
func (f charterFlags) list(c *charter.Charter, cards []charter.Card) (*directory.Directory, error) {
	listed := map[string]directory.Signer{}
	var unlisted string
	for _, card := range cards {
		switch m := card.Member; {
		case m == nil:
		case m.Hints == charter.Hints{}:
			unlisted = m.Name
		default:
			listed[m.Name] = directory.Signer{Peer: m.Peer, API: m.API}
		}
	}
	if len(listed) == 0 {
		return nil, nil
	}
	if unlisted != "" {
		return nil, fmt.Errorf("%s's card has no addresses for the directory; %[1]s makes another with 'quorate keygen signer --from %s --peer … --api …'", unlisted, signerKeyFile)
	}
	pin, err := ledgerKeyFlag(f.ledgerKey)
	if err != nil {
		return nil, err
	}
	ledger := directory.Endpoint{Address: cmp.Or(f.simulated, f.ledger), Key: pin}
	if ledger.Address == "" && !c.OnBitcoin() {
		return nil, errWhichLedger
	}
	d := new(directory.Directory)
	if exists(f.directoryFile()) {
		if d, err = directory.Load(f.directoryFile()); err != nil {
			return nil, err
		}
	}
	if err := d.Add(&directory.Treasury{Name: f.name, Charter: c, CharterFile: filepath.Base(f.out), Ledger: ledger, Listed: listed}); err != nil {
		return nil, fmt.Errorf("nothing was written, since %s can't list the group: %w", f.directoryFile(), err)
	}
	return d, nil
}

func (f charterFlags) saveListing(d *directory.Directory) error {
	if err := d.Save(f.directoryFile()); err != nil {
		return err
	}
	fmt.Fprintf(stdout, "\nWrote %s and %s. Send both to every operator and requester. Announce the fingerprint where all\n"+
		"operators see the same message. Each then runs 'quorate setup --fingerprint FINGERPRINT'.\n", f.out, f.directoryFile())
	return nil
}

// checkPredecessor refuses a successor on another kind of ledger, which no sweep could reach. A handover doesn't say
// which kind its group had, so it asks the directories at hand. Failing that, the kind must be named.
func (f charterFlags) checkPredecessor(c *charter.Charter) error {
	if !c.IsSuccessor() {
		return nil
	}
	for _, folder := range []string{filepath.Dir(f.handover), filepath.Dir(f.out), "."} {
		d, err := directory.LoadDespiteEras(filepath.Join(folder, directory.FileName))
		if err != nil {
			continue
		}
		i := slices.IndexFunc(d.Treasuries, func(t *directory.Treasury) bool { return t.Charter.Address() == c.Predecessor.Address })
		switch {
		case i < 0:
		case d.Treasuries[i].Charter.OnBitcoin() == c.OnBitcoin():
			return nil
		case c.OnBitcoin():
			return usageError("the predecessor is on the simulated ledger, so leave --start-block out")
		default:
			return usageError("the predecessor is on Bitcoin, so give --start-block, with a block from before the sweep")
		}
	}
	if !c.OnBitcoin() && f.simulated+f.ledger == "" {
		return errWhichLedger
	}
	return nil
}
