// Package fleet decides which host runs what, and writes that down as a folder
// from which every host can start by itself.
//
// Start at Plan. ReadHosts and ReadTreasuries feed Plan.Update, which places
// the signers; Plan.Write lays the result out; Start runs one host's share.
// Package local runs the same folder on one machine.
package fleet

import (
	"cmp"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"quorate/internal/base/tomlfile"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/tlsid"
	"quorate/internal/server/config"
)

const (
	version = 1

	// DefaultPort is the first port of a host that names none.
	DefaultPort = 7100
	// PortsPerHost counts a host's ports: peer (or ledger), API and admin.
	PortsPerHost = 3
	// AllOperators stands for their number, whatever it is.
	AllOperators = -1
)

// Role is what a host runs.
type Role string

// The roles. A Load host runs no server: it is listed for the benchmark.
const (
	Signer Role = "signer"
	Ledger Role = "ledger"
	Load   Role = "load"
)

// Plan is a placement. It is an input to the next placement and to the
// benchmark; running signers never read it.
type Plan struct {
	Version int `toml:"version"`
	// Test fleets hold no real money: Write makes all their keys, unencrypted.
	Test bool `toml:"test"`
	// Seed chooses the amounts of a test fleet's opening coins.
	Seed uint64 `toml:"seed"`
	// These go in the policy of a test fleet's treasuries.
	ShareUpTo    int           `toml:"share_up_to,omitempty"`
	ShareWait    time.Duration `toml:"share_wait_ns,omitempty"`
	ShareBacklog int           `toml:"share_backlog,omitempty"`
	Addresses    uint32        `toml:"addresses,omitempty"`
	// VectorSigning is how many of a test fleet's operators use it, in the order of their first hosts, or AllOperators.
	VectorSigning int `toml:"vector_signing,omitempty"`
	// OpenAdmin leaves a test fleet's admin ports without a token. Only a throwaway cluster sets it.
	OpenAdmin bool `toml:"open_admin,omitempty"`
	// Packed is how many treasuries the folder has given a number in some group: see [Plan.Pack].
	Packed int `toml:"packed,omitempty"`
	// TLS encrypts the API and the ledger on loopback too.
	TLS        bool       `toml:"tls"`
	Hosts      []Host     `toml:"hosts,inline,multiline"`
	Treasuries []Treasury `toml:"treasuries,inline,multiline"`
}

// Host is one machine, or one process on a machine.
type Host struct {
	Name     string `toml:"name"`
	Role     Role   `toml:"role"`
	Operator string `toml:"operator,omitempty"`
	Site     string `toml:"site,omitempty"`
	Cores    int    `toml:"cores"`
	Address  string `toml:"address,omitempty"` // what others dial; default Name
	Port     int    `toml:"port,omitempty"`    // the first of PortsPerHost; default DefaultPort
}

// Treasury is one group, what is expected of it, and where it runs.
type Treasury struct {
	Name      string `toml:"name"`
	Load      int    `toml:"load"`  // expected withdrawals a second
	Coins     int    `toml:"coins"` // opening coins to mint, in a test fleet
	Threshold int    `toml:"threshold"`
	Size      int    `toml:"size"`
	// Charter is the path of the group's existing charter, and Operators are its
	// members' names. Both are empty where Write makes the charter.
	Charter   string   `toml:"-"`
	Operators []string `toml:"-"`
	// PackFrom, unless zero, is the first number that the group has free for the list's other treasuries.
	PackFrom int  `toml:"-"`
	opened   bool // that charter names coins, which one ledger node has

	address     string // as that charter has them
	predecessor charter.Predecessor
	funding     funding

	Signers []string `toml:"signers"` // hosts, by member
	Ledger  string   `toml:"ledger"`

	Joining *Joining `toml:"joining,omitempty"`
	// committee is nil while the founders are known to have every seat. It comes from the chain of eras, which all copies
	// of the folder can share, and never from the plan, which only one of them has changed.
	committee *charter.Committee
}

// Open reads the plan of a fleet folder.
func Open(dir string) (*Plan, error) {
	p := &Plan{}
	f, err := tomlfile.Read(planFile(dir), version, p)
	if err != nil {
		return nil, err
	}
	if err := p.check(); err != nil {
		return nil, f.Errorf("treasuries", "%w", err)
	}
	return p, p.settle(dir)
}

// Save writes the plan alone. [Plan.Write] also writes what follows from it.
func (p *Plan) Save(dir string) error { return tomlfile.Write(planFile(dir), *p) }

// Host returns the host with this name, or nil.
func (p *Plan) Host(name string) *Host {
	if i := slices.IndexFunc(p.Hosts, func(h Host) bool { return h.Name == name }); i >= 0 {
		return &p.Hosts[i]
	}
	return nil
}

// Treasury returns the treasury with this name, or nil.
func (p *Plan) Treasury(name string) *Treasury {
	if i := slices.IndexFunc(p.Treasuries, func(t Treasury) bool { return t.Name == name }); i >= 0 {
		return &p.Treasuries[i]
	}
	return nil
}

// Groups names the treasuries that have a signer on a host, though it may still wait for its seat.
func (p *Plan) Groups(host string) []string {
	var names []string
	for _, t := range p.Treasuries {
		if slices.Contains(t.Signers, host) || t.Joining != nil && t.Joining.Host == host {
			names = append(names, t.Name)
		}
	}
	return names
}

// check holds the rule that every placement obeys: a group's signers are on
// signer hosts of different operators, and so on different hosts.
func (p *Plan) check() error {
	for _, t := range p.Treasuries {
		if h := p.Host(t.Ledger); h == nil || h.Role != Ledger {
			return fmt.Errorf("treasury %s is on ledger host %q, which must stay listed as one", t.Name, t.Ledger)
		}
		if len(t.Signers) != t.Size {
			return fmt.Errorf("treasury %s has %d signers, not %d", t.Name, len(t.Signers), t.Size)
		}
		if err := p.checkChange(t); err != nil {
			return fmt.Errorf("treasury %s: %w", t.Name, err)
		}
		operators := map[string]bool{}
		for _, name := range t.Signers {
			h := p.Host(name)
			if h == nil || h.Role != Signer {
				return fmt.Errorf("treasury %s has a signer on %q, which is not listed as a signer host; move the signer first", t.Name, name)
			}
			if operators[h.Operator] {
				return fmt.Errorf("treasury %s would have two signers with operator %s", t.Name, h.Operator)
			}
			operators[h.Operator] = true
		}
	}
	return nil
}

func (p *Plan) checkChange(t Treasury) error {
	if j := t.Joining; j != nil {
		if h := p.Host(j.Host); h == nil || h.Role != Signer || j.Seat < 0 || j.Seat >= t.Size {
			return fmt.Errorf("a signer on %q waits for seat %d, so that host must stay listed; if it has the seat by now, run 'quorate members save'", j.Host, j.Seat)
		}
	}
	return nil
}

// Endpoint is where signers reach the host: its peer port, or its ledger.
func (h Host) Endpoint() string { return h.reach(0) }

// siteKey is the same for every spelling of a site. Two that passed for two sites would hide that one outage stops a group.
func (h Host) siteKey() string { return strings.Join(strings.Fields(strings.ToLower(h.Site)), " ") }

// AdminAddress is a signer host's admin listener, which stays on loopback.
func (h Host) AdminAddress() string { return net.JoinHostPort("127.0.0.1", h.port(2)) }

func (h Host) loopback() bool { return tlsid.IsLoopback(h.Endpoint()) }

func (h Host) port(offset int) string { return strconv.Itoa(cmp.Or(h.Port, DefaultPort) + offset) }

func (h Host) reach(offset int) string {
	return net.JoinHostPort(cmp.Or(h.Address, h.Name), h.port(offset))
}

func (h Host) listen(offset int) string {
	if h.loopback() {
		return h.reach(offset)
	}
	return net.JoinHostPort("0.0.0.0", h.port(offset))
}

// Encrypts reports whether the API or ledger on h uses TLS.
func (p *Plan) Encrypts(h Host) bool { return p.TLS || !h.loopback() }

func planFile(dir string) string { return filepath.Join(dir, "fleet.toml") }

// HostFolder holds one host's configuration and keys.
func HostFolder(dir, host string) string { return filepath.Join(dir, "hosts", host) }

// ConfigFile is a signer host's configuration.
func ConfigFile(dir, host string) string { return filepath.Join(HostFolder(dir, host), "signer.toml") }

// DataFolder is where a host keeps its data, unless it is started with another.
func DataFolder(dir, host string) string { return filepath.Join(HostFolder(dir, host), "data") }

// KeyFile holds the keys of a seat's present member.
func (t *Treasury) KeyFile(dir string, seat int) string {
	return t.keyFileOn(dir, t.Signers[seat], seat)
}

func (t *Treasury) keyFileOn(dir, host string, seat int) string {
	if c := t.committee; c != nil && !c.Card(seat).Identity.Equal(c.At(0).Card(seat).Identity) {
		return filepath.Join(HostFolder(dir, host), config.LaterKeyName(t.Name, c.Card(seat).Identity))
	}
	return KeyFile(dir, host, t.Name)
}

// KeyFile holds a host's keys for one treasury, if those are a founder's.
func KeyFile(dir, host, treasury string) string {
	return filepath.Join(HostFolder(dir, host), treasury+".key")
}

// TokenFile holds the token of a signer host's admin port.
func TokenFile(dir, host string) string { return filepath.Join(HostFolder(dir, host), "admin.token") }

// LedgerKeyFile holds a ledger host's TLS key.
func LedgerKeyFile(dir, host string) string {
	return filepath.Join(HostFolder(dir, host), "ledger.pem")
}

// CharterFile is a treasury's charter.
func CharterFile(dir, treasury string) string {
	return filepath.Join(dir, "charters", treasury+".toml")
}
