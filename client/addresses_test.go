package client_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"quorate/client"
	"quorate/internal/identity/charter"
)

// The Python client's tests hold that client, and BDK, to the same file. Money lies on such addresses, so it never changes.
func TestAddressesAreFixed(t *testing.T) {
	c, err := charter.Load("testdata/charter.toml")
	if err != nil {
		t.Fatal(err)
	}
	vectors, err := os.ReadFile("testdata/addresses.txt")
	if err != nil || len(vectors) == 0 {
		t.Fatal(err)
	}
	addresses, err := client.AddressesIn(c.Founding(), 0)
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(vectors)) {
		var treasury, index uint32
		var want string
		if _, err := fmt.Sscan(line, &treasury, &index, &want); err != nil {
			t.Fatal(err)
		}
		if got, err := addresses.Address(treasury, index); got != want && (want != "none" || err == nil) {
			t.Errorf("address %d of treasury %d is %q, not %s: %v", index, treasury, got, want, err)
		}
	}
}
