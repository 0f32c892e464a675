// Package directory reads and writes the static, public file that says where
// each treasury's signers and ledger can be reached.
//
// Addresses live here and not in the charter, so a signer can move without
// changing who the group is. The file needs no trust beyond the charters and
// ledger keys that it names: every link is checked against those keys.
// Start at Load.
package directory

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"regexp"
	"strconv"
	"strings"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

// The files of a cluster folder that a client needs.
const (
	FileName      = "directory.toml"
	RequesterFile = "requester.pem"
)

// Directory lists treasuries, in the file's order.
type Directory struct {
	Treasuries []*Treasury

	folder string // that it was loaded from
}

// Treasury is one group: who it is and where it is.
type Treasury struct {
	Name        string
	Charter     *charter.Charter
	CharterFile string // absolute, or relative to the directory file
	Ledger      Endpoint
	Signers     []Signer // by seat of [Treasury.Committee]; zero where no address is known
	// Listed has the file's entries by name. Those may be of past members, and of future ones.
	Listed map[string]Signer
	// ErasFile is where the chain of eras lies, or would. It is empty unless the directory was loaded.
	ErasFile string
	// ErasErr says why that file was passed over: see [LoadDespiteEras].
	ErasErr error

	committee *charter.Committee // nil for the founders
}

// Endpoint is a ledger node.
type Endpoint struct {
	Address string            // host:port
	Key     ed25519.PublicKey // pins the node's TLS key; nil means no TLS, on loopback only
}

// Signer is where one member listens.
type Signer struct {
	Peer string // host:port, for the other signers
	API  string // base URL, for clients; http only on loopback
}

// Find returns the treasury with this name or address. An empty string is
// enough when the directory has only one.
func (d *Directory) Find(nameOrAddress string) (*Treasury, error) {
	if nameOrAddress == "" && len(d.Treasuries) == 1 {
		return d.Treasuries[0], nil
	}
	for _, t := range d.Treasuries {
		if t.Name == nameOrAddress || strings.EqualFold(t.Charter.Address(), nameOrAddress) {
			return t, nil
		}
	}
	if nameOrAddress == "" {
		return nil, fmt.Errorf("name a treasury: the directory has %s", d.names())
	}
	return nil, fmt.Errorf("no treasury %q: the directory has %s", nameOrAddress, d.names())
}

// Resolve is [Directory.Find] for a name that may end in ".N", which means treasury N of that group, or in ".all".
// A group's own name may end so too, unless it then has both meanings. One in [PackedFile] comes last.
func (d *Directory) Resolve(name string) (*Treasury, uint32, error) {
	t, err := d.Find(name)
	dot := strings.LastIndexByte(name, '.')
	if err == nil {
		if group, ok := GroupOf(name); ok {
			if other, noGroup := d.Find(group); noGroup == nil {
				return nil, 0, fmt.Errorf("%q is both a group and a treasury of %s; write %s for the group, or %s%s for the treasury",
					name, group, t.Charter.Address(), other.Charter.Address(), name[dot:])
			}
		}
		return t, 0, nil
	}
	t, noGroup := d.Find(name[:max(dot, 0)])
	if dot < 0 || noGroup != nil {
		return d.findPacked(name, err)
	}
	number, ok := request.ParseTreasury(name[dot+1:])
	if !ok || number >= charter.MaxTreasuries && number != request.All {
		return nil, 0, fmt.Errorf("no treasury %q: those of %s are numbered from 0 to at most %d", name, t.Name, charter.MaxTreasuries-1)
	}
	return t, number, nil
}

// GroupOf returns the group's part of a name that ends in ".N" or ".all".
func GroupOf(name string) (group string, ok bool) {
	dot := strings.LastIndexByte(name, '.')
	if _, ok = request.ParseTreasury(name[dot+1:]); !ok || dot <= 0 {
		return "", false
	}
	return name[:dot], true
}

func (d *Directory) names() string {
	const shown = 5
	var names []string
	for _, t := range d.Treasuries[:min(shown, len(d.Treasuries))] {
		names = append(names, t.Name)
	}
	if more := len(d.Treasuries) - shown; more > 0 {
		names = append(names, fmt.Sprintf("and %d more", more))
	}
	return strings.Join(names, ", ")
}

// Peers returns the signers' peer endpoints, by member.
func (t *Treasury) Peers() []string {
	peers := make([]string, len(t.Signers))
	for i, s := range t.Signers {
		peers[i] = s.Peer
	}
	return peers
}

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// CheckName refuses a name that is not safe as a file name or in a URL.
func CheckName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%q is not a name: use 1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit", name)
	}
	return nil
}

// CheckAddress refuses anything but host:port.
func CheckAddress(address string) error {
	if address == "" {
		return errors.New("missing: want host:port")
	}
	host, port, err := net.SplitHostPort(address)
	if err != nil || host == "" {
		return fmt.Errorf("%q is not host:port", address)
	}
	if n, err := strconv.ParseUint(port, 10, 16); err != nil || n == 0 {
		return fmt.Errorf("%q has no port from 1 to 65535", address)
	}
	return nil
}
