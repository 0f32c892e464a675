package peer

import (
	"net/netip"
	"testing"
)

func TestHostsAreThoseOfTheLinks(t *testing.T) {
	t.Parallel()
	x, y, loopback := newHost(t), newHost(t), netip.MustParseAddr("127.0.0.1")
	talk(t, x.join(t, treasury(0), 0, y.Addr()), y.join(t, treasury(0), 1, x.Addr()), "a")
	eventually(t, "both ends count", func() bool { return x.Hosts().Has(loopback) && y.Hosts().Has(loopback) })
	check(t, y.Close())
	eventually(t, "the host is forgotten", func() bool { return !x.Hosts().Has(loopback) })
}
