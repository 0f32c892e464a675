package main

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/pelletier/go-toml/v2"
)

// A group is what a test fleet's folder says about one treasury.
type group struct {
	name, address string
	charterFile   string
	script        []byte
	threshold     int
	audience      string // what a signature names
	planVersion   int
	members       [][]byte  // their identity keys, by name
	cards         []member  // the same, with the wallet key on each one's latest card
	listed        listedKey // the requester, as the charter has it
	operators     []string  // their key files
	signers       []endpoint
	ledger        endpoint
	requester     ed25519.PrivateKey
	faucet        ed25519.PrivateKey // nil on loopback
}

type endpoint struct {
	address string
	key     ed25519.PublicKey
}

// hexKey is a public key in a TOML file.
type hexKey []byte

func (k *hexKey) UnmarshalText(text []byte) (err error) {
	*k, err = hex.DecodeString(string(text))
	return err
}

type directoryEntry struct {
	Name, Charter, Ledger string
	LedgerKey             hexKey `toml:"ledger_key"`
	Signers               []struct{ Member, API string }
}

type member struct {
	Name             string
	Identity, Wallet hexKey
}

type charter struct {
	Threshold   int
	PlanVersion int `toml:"plan_version"`
	Member      []member
	Policy      struct{ Requester []listedKey }
}

func readGroup(dir, name string) (*group, error) {
	var directory struct{ Treasury []directoryEntry }
	if err := readTOML(filepath.Join(dir, "directory.toml"), &directory); err != nil {
		return nil, err
	}
	i := slices.IndexFunc(directory.Treasury, func(t directoryEntry) bool { return name == "" || t.Name == name })
	if i < 0 {
		return nil, fmt.Errorf("the directory has no treasury %q", name)
	}
	listed := directory.Treasury[i]
	var c charter
	file := listed.Charter
	if !filepath.IsAbs(file) {
		file = filepath.Join(dir, file)
	}
	if err := readTOML(file, &c); err != nil {
		return nil, err
	}
	if len(c.Policy.Requester) != 1 {
		return nil, fmt.Errorf("%s must list one requester, as a test fleet's charters do", listed.Charter)
	}
	g := &group{name: listed.Name, charterFile: file, threshold: c.Threshold, planVersion: c.PlanVersion, listed: c.Policy.Requester[0], ledger: endpoint{listed.Ledger, []byte(listed.LedgerKey)}}
	slices.SortFunc(c.Member, func(a, b member) int { return strings.Compare(a.Name, b.Name) })
	g.cards = slices.Clone(c.Member)
	for _, m := range c.Member {
		g.members = append(g.members, m.Identity)
	}
	for _, s := range listed.Signers {
		for _, m := range c.Member {
			if m.Name == s.Member {
				g.signers = append(g.signers, endpoint{s.API, []byte(m.Identity)})
			}
		}
	}
	if len(g.signers) == 0 {
		return nil, fmt.Errorf("the directory lists no member of %s", listed.Charter)
	}
	var err error
	if g.address, g.script, err = c.address(); err != nil {
		return nil, err
	}
	if g.requester, err = readKey(filepath.Join(dir, "requester.pem")); err != nil {
		return nil, err
	}
	if g.operators, err = filepath.Glob(filepath.Join(dir, "hosts", "*", g.name+".key")); err != nil {
		return nil, err
	}
	if g.ledger.key != nil {
		g.faucet, err = findLedgerKey(dir, g.ledger.key)
	}
	return g, err
}

// fingerprint asks the program for the charter's, as its operators do.
func (g *group) fingerprint(ctx context.Context, program string) ([]byte, error) {
	out, err := exec.CommandContext(ctx, program, "charter", "show", "--json", g.charterFile).Output()
	if err != nil {
		return nil, fmt.Errorf("quorate charter show: %w", err)
	}
	var shown struct{ Fingerprint hexKey }
	err = json.Unmarshal(out, &shown)
	return shown.Fingerprint, err
}

// quorums returns how many of n members make a quorum, and how many must include an honest one.
func quorums(threshold, n int) (quorum, honest int) {
	quorum = max(threshold, (n+3)/2)
	return quorum, min(2*quorum-n, threshold)
}

// address works out the charter's wsh(sortedmulti(...)) address, and the script that pays it.
func (c charter) address() (string, []byte, error) {
	var keys [][]byte
	for _, m := range c.Member {
		keys = append(keys, m.Wallet)
	}
	slices.SortFunc(keys, slices.Compare)
	b := txscript.NewScriptBuilder().AddInt64(int64(c.Threshold))
	for _, key := range keys {
		b.AddData(key)
	}
	multisig, err := b.AddInt64(int64(len(keys))).AddOp(txscript.OP_CHECKMULTISIG).Script()
	if err != nil {
		return "", nil, err
	}
	hash := sha256.Sum256(multisig)
	treasury, err := address.NewAddressWitnessScriptHash(hash[:], &chaincfg.RegressionNetParams)
	if err != nil {
		return "", nil, err
	}
	script, err := txscript.PayToAddrScript(treasury)
	return treasury.EncodeAddress(), script, err
}

// findLedgerKey finds a ledger node's own key, which opens its faucet.
func findLedgerKey(dir string, public ed25519.PublicKey) (ed25519.PrivateKey, error) {
	paths, err := filepath.Glob(filepath.Join(dir, "hosts", "*", "ledger.pem"))
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		key, err := readKey(path)
		if err != nil || public.Equal(key.Public()) {
			return key, err
		}
	}
	return nil, fmt.Errorf("no hosts/*/ledger.pem in %s matches the treasury's ledger_key", dir)
}

func readTOML(path string, into any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := toml.Unmarshal(text, into); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func readKey(path string) (ed25519.PrivateKey, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(text); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, ok := parsed.(ed25519.PrivateKey); ok {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%s is not an unencrypted Ed25519 key", path)
}

func (g *group) setAudience(fingerprint []byte) {
	if g.audience = g.address; g.planVersion >= 3 {
		g.audience = fmt.Sprintf("%s/%x", g.address, fingerprint)
	}
}
