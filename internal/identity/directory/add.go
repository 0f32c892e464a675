package directory

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"

	"quorate/internal/identity/tlsid"
)

// Add lists a new group, whose founders' addresses are in its Listed. It refuses what [Load] would, and one address for two signers.
func (d *Directory) Add(t *Treasury) error {
	if err := CheckName(t.Name); err != nil {
		return err
	}
	if slices.ContainsFunc(d.Treasuries, func(other *Treasury) bool { return other.Name == t.Name }) {
		return fmt.Errorf("it has a group called %q already; give the new one another name", t.Name)
	}
	if other, err := d.Find(t.Charter.Address()); err == nil {
		return fmt.Errorf("%q has the same address; each group needs new keys", other.Name)
	}
	if !t.Charter.OnBitcoin() {
		if err := CheckAddress(t.Ledger.Address); err != nil {
			return fmt.Errorf("the ledger: %w", err)
		} else if t.Ledger.Key == nil && !tlsid.IsLoopback(t.Ledger.Address) {
			return errors.New("a ledger beyond loopback needs its key")
		}
	}
	entries := t.entries()
	if _, err := byName(entries); err != nil {
		return err
	}
	owners := map[string]string{}
	for _, e := range entries {
		for _, address := range []string{e.Peer, HostOf(e.API)} {
			if other, taken := owners[address]; taken {
				return fmt.Errorf("%s and %s both listen at %s", other, e.Member, address)
			}
			owners[address] = e.Member
		}
	}
	d.Treasuries = append(d.Treasuries, t.Under(t.Committee()))
	return nil
}

// HostOf returns the host:port of a URL that [CheckURL] accepts.
func HostOf(api string) string {
	u, _ := url.Parse(api)
	return net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), map[string]string{"http": "80", "https": "443"}[u.Scheme]))
}
