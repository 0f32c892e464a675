package local

import "testing"

func TestClaimedPortsAreNotGivenOutAgain(t *testing.T) {
	first, claim, err := claimPorts(0)
	must(t, err)
	second, other, err := claimPorts(first)
	must(t, err)
	must(t, claim.Close())
	must(t, other.Close())
	if second == first {
		t.Errorf("port %d was claimed twice, because nothing listened on it yet", first)
	}
}
