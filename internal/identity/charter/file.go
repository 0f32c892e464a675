package charter

import (
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"github.com/pelletier/go-toml/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/tomlfile"
)

// fileVersion is the version of charter, card and policy files.
const fileVersion = 1

type charterFile struct {
	Version   int           `toml:"version" comment:"A Quorate charter. It is public. Changing any value makes it another group's."`
	Network   string        `toml:"network"`
	Threshold int           `toml:"threshold"`
	Depth     uint64        `toml:"depth"`
	Plan      int           `toml:"plan_version,omitempty"`
	Members   []memberTable `toml:"member"`
	Policy    policyTable   `toml:"policy"`
	Opening   *openingTable `toml:"opening,omitempty"`
	Bitcoin   *chainTable   `toml:"bitcoin,omitempty"`

	Predecessor *predecessorTable `toml:"predecessor,omitempty"`
}

type memberTable struct {
	Name     nameText `toml:"name"`
	Identity hex32    `toml:"identity"`
	Wallet   hex33    `toml:"wallet"`
}

type requesterTable struct {
	Name nameText `toml:"name"`
	Key  hex32    `toml:"key"`
}

type openingTable struct {
	Position uint64 `toml:"position"`
	Digest   hex32  `toml:"digest"`
}

type predecessorTable struct {
	Address  string `toml:"address"`
	Requests uint64 `toml:"requests"`
	Digest   hex32  `toml:"digest"`

	Treasuries uint32  `toml:"treasuries,omitempty"`
	Salvage    Salvage `toml:"salvage,omitempty"`
	Earlier    string  `toml:"earlier,omitempty"`
	Unproven   uint64  `toml:"unproven,omitempty"`
}

type policyTable struct {
	MaxAmount    int64          `toml:"max_amount" comment:"The largest withdrawal, in satoshis. 0: no limit."`
	MinAmount    int64          `toml:"min_amount,omitempty" comment:"The smallest withdrawal, in satoshis."`
	VolumeLimit  int64          `toml:"volume_limit" comment:"The most satoshis, fees included, that leave within any volume_window, such as '24h'. 0: no limit."`
	VolumeWindow durationText   `toml:"volume_window"`
	MinFeeRate   int64          `toml:"min_fee_rate" comment:"Bounds of the fee rate, in satoshis a vbyte."`
	MaxFeeRate   int64          `toml:"max_fee_rate"`
	MaxFee       *float64       `toml:"max_fee_percent,omitempty" comment:"The most that a request's fees may be of its amount, if that is more than a payment with four inputs costs."`
	ChildBudget  *int64         `toml:"child_fee_budget,omitempty" comment:"On Bitcoin, the most satoshis that speeding up stuck payments may cost in any 144 blocks."`
	ShareUpTo    int            `toml:"share_up_to,omitempty" comment:"The most requests that one transaction pays, and how long they wait for it to fill."`
	ShareWait    *durationText  `toml:"share_wait,omitempty"`
	ShareBacklog int            `toml:"share_backlog,omitempty" comment:"Requests share only while more than so many are not yet submitted."`
	Addresses    int64          `toml:"addresses,omitempty" comment:"How many deposit addresses are watched. It can only grow."`
	Screen       bool           `toml:"screen_deposits,omitempty" comment:"A deposit from outside is frozen, until an approver releases it."`
	Allow        []string       `toml:"allow,multiline" comment:"Unless empty, the only addresses that may be paid."`
	Deny         []string       `toml:"deny,multiline" comment:"Addresses that are never paid."`
	Requesters   []limitedTable `toml:"requester,omitempty"`
	Level
	controlsTable
	Readers []requesterTable `toml:"reader,omitempty"`
}

type policyFile struct {
	Version int `toml:"version"`
	policyTable
}

// addressesTable says where a founder's signer will listen. It goes into the directory, and not into the charter.
type addressesTable struct {
	Peer string `toml:"peer"`
	API  string `toml:"api"`
}

type cardFile struct {
	Version   int             `toml:"version" comment:"A Quorate card. It is public."`
	Member    *memberTable    `toml:"member,omitempty"`
	Requester *requesterTable `toml:"requester,omitempty"`
	Consent   *consentTable   `toml:"consent,omitempty"`
	Addresses addressesTable  `toml:"addresses,omitempty"`
}

type consentTable struct {
	Peer     string `toml:"peer,omitempty"`
	API      string `toml:"api,omitempty"`
	Identity hex64  `toml:"identity" comment:"The signatures of the member's two keys, on this card for one charter."`
	Wallet   hex64  `toml:"wallet"`

	Older []olderKeyTable `toml:"older,omitempty" comment:"The seat's keys in earlier wallets, which have signed the card too."`
}

type olderKeyTable struct {
	Key       hex33 `toml:"key"`
	Signature hex64 `toml:"signature"`
}

// Load reads and checks the charter file at path.
func Load(path string) (*Charter, error) {
	var f charterFile
	file, err := tomlfile.Read(path, fileVersion, &f)
	if err != nil {
		return nil, err
	}
	c := Charter{Network: bitcoin.Network(f.Network), Threshold: f.Threshold, Depth: f.Depth, PlanVersion: f.Plan, Policy: f.Policy.policy()}
	for _, m := range f.Members {
		c.Members = append(c.Members, m.member())
	}
	if f.Opening != nil {
		c.Opening = Opening{f.Opening.Position, f.Opening.Digest}
	}
	if p := f.Predecessor; p != nil {
		c.Predecessor = Predecessor{p.Address, p.Requests, p.Digest, p.Treasuries, p.Salvage, p.Earlier, p.Unproven}
	}
	if b := f.Bitcoin; b != nil {
		if c.Chain = (Chain{b.StartHeight, b.StartHash, b.Confirmations, b.ClusterCount, b.ClusterVSize}); !c.OnBitcoin() {
			return nil, file.Errorf("bitcoin", "want start_height, start_hash and confirmations")
		}
	}
	checked, err := New(c)
	return checked, locate(file, err)
}

// locate gives an objection the line of its key.
func locate(file *tomlfile.File, err error) error {
	if bad, ok := errors.AsType[*keyError](err); ok {
		return file.Errorf(bad.key, "%w", bad.err)
	}
	return err
}

// keyError is an objection to the value under one key of a charter or policy file.
type keyError struct {
	key string
	err error
}

func badKey(key, format string, args ...any) error {
	return &keyError{key, fmt.Errorf(format, args...)}
}

func (e *keyError) Error() string { return e.key + ": " + e.err.Error() }
func (e *keyError) Unwrap() error { return e.err }

// Save writes the charter to path.
func (c *Charter) Save(path string) error {
	f := charterFile{Version: fileVersion, Network: string(c.Network), Threshold: c.Threshold, Depth: c.Depth, Policy: c.Policy.table()}
	for _, m := range c.Members {
		f.Members = append(f.Members, m.table())
	}
	if c.PlanVersion > 1 { // release 0.1.0 refuses the key
		f.Plan = c.PlanVersion
	}
	if c.Opening != (Opening{}) {
		f.Opening = &openingTable{c.Opening.Position, c.Opening.Digest}
	}
	if b := c.Chain; c.OnBitcoin() {
		f.Bitcoin = &chainTable{b.StartHeight, b.StartHash, b.Confirmations, b.ClusterCount, b.ClusterVSize}
	}
	if p := c.Predecessor; c.IsSuccessor() {
		f.Predecessor = &predecessorTable{p.Address, p.Requests, p.Digest, p.Treasuries, p.Salvage, p.Earlier, p.Unproven}
	}
	return tomlfile.Write(path, f)
}

// TOML returns the policy as a file that [LoadPolicy] reads.
func (p *Policy) TOML() ([]byte, error) {
	t := p.table()
	t.MaxFee = new(p.FeeBound().Percent()) // also the default, since the file is for editing
	return toml.Marshal(policyFile{fileVersion, t})
}

// Card is what a member or a requester publishes. Exactly one field is set.
type Card struct {
	Member    *Member
	Requester *Requester
	Consent   *Consent // only on the card of a member that joins a running group: see [Charter.Consent]
}

// LoadCard reads the card file at path.
func LoadCard(path string) (Card, error) {
	var f cardFile
	if _, err := tomlfile.Read(path, fileVersion, &f); err != nil {
		return Card{}, err
	}
	switch {
	case (f.Member == nil) == (f.Requester == nil):
		return Card{}, fmt.Errorf("%s: a card has either a [member] or a [requester] table", path)
	case f.Member != nil && f.Consent != nil:
		m := f.Member.member()
		m.Hints = Hints{f.Consent.Peer, f.Consent.API}
		consent := &Consent{Identity: f.Consent.Identity, Wallet: bitcoin.Signature(f.Consent.Wallet)}
		for _, older := range f.Consent.Older {
			consent.Older = append(consent.Older, OlderKey{bitcoin.PublicKey(older.Key), bitcoin.Signature(older.Signature)})
		}
		return Card{Member: &m, Consent: consent}, nil
	case f.Member != nil:
		m := f.Member.member()
		m.Hints = Hints(f.Addresses)
		return Card{Member: &m}, nil
	}
	return Card{Requester: new(f.Requester.requester())}, nil
}

// Save writes the card to path.
func (c Card) Save(path string) error {
	f := cardFile{Version: fileVersion}
	if c.Member != nil {
		f.Member = new(c.Member.table())
	} else {
		f.Requester = new(c.Requester.table())
	}
	if c.Consent != nil {
		f.Consent = &consentTable{c.Member.Peer, c.Member.API, c.Consent.Identity, hex64(c.Consent.Wallet), nil}
		for _, older := range c.Consent.Older {
			f.Consent.Older = append(f.Consent.Older, olderKeyTable{hex33(older.Key), hex64(older.Signature)})
		}
	} else if c.Member != nil {
		f.Addresses = addressesTable(c.Member.Hints)
	}
	return tomlfile.Write(path, f)
}

func (m Member) table() memberTable {
	return memberTable{nameText{m.Name}, hex32(m.Identity), hex33(m.Wallet)}
}

func (t memberTable) member() Member {
	return Member{Name: t.Name.string, Identity: t.Identity[:], Wallet: bitcoin.PublicKey(t.Wallet)}
}

func (r Requester) table() requesterTable { return requesterTable{nameText{r.Name}, hex32(r.Key)} }

func (t requesterTable) requester() Requester { return Requester{Name: t.Name.string, Key: t.Key[:]} }

func (p *Policy) table() policyTable {
	t := policyTable{
		MaxAmount: int64(p.MaxAmount), MinAmount: int64(p.MinAmount),
		VolumeLimit: int64(p.VolumeLimit), VolumeWindow: durationText{p.VolumeWindow},
		MinFeeRate: int64(p.MinFeeRate), MaxFeeRate: int64(p.MaxFeeRate), Allow: p.Allow, Deny: p.Deny,
		ShareUpTo: p.ShareUpTo, ShareBacklog: p.ShareBacklog, Addresses: int64(p.Addresses), controlsTable: p.Controls.table(), ChildBudget: p.StatedChildBudget(),
		Level: p.Level, Screen: p.ScreenDeposits,
	}
	if p.FeeBound() != DefaultMaxFee {
		t.MaxFee = new(p.MaxFee.Percent())
	}
	if p.ShareUpTo != 0 {
		t.ShareWait = &durationText{p.ShareWait}
	}
	for _, r := range p.Requesters {
		t.Requesters = append(t.Requesters, r.limitedTable())
	}
	for _, r := range p.Readers {
		t.Readers = append(t.Readers, requesterTable{nameText{r.Name}, hex32(r.Key)})
	}
	return t
}

func (t policyTable) policy() Policy {
	p := Policy{
		MaxAmount: bitcoin.Amount(t.MaxAmount), MinAmount: bitcoin.Amount(t.MinAmount),
		VolumeLimit: bitcoin.Amount(t.VolumeLimit), VolumeWindow: t.VolumeWindow.Duration,
		MinFeeRate: bitcoin.Amount(t.MinFeeRate), MaxFeeRate: bitcoin.Amount(t.MaxFeeRate),
		Allow: append([]string(nil), t.Allow...), Deny: append([]string(nil), t.Deny...),
		ShareUpTo: t.ShareUpTo, ShareBacklog: t.ShareBacklog, Controls: t.controls(), ScreenDeposits: t.Screen,
		Addresses: uint32(min(uint64(t.Addresses), MaxAddresses+1)), // what is out of range stays so, for Check
	}
	if t.MaxFee != nil {
		p.MaxFee = MaxFeeOf(*t.MaxFee)
	}
	p.Level = t.Level
	if t.ChildBudget != nil {
		p.SetChildBudget(bitcoin.Amount(*t.ChildBudget))
	}
	if t.ShareWait != nil {
		p.ShareWait = t.ShareWait.Duration
	}
	for _, r := range t.Readers {
		p.Readers = append(p.Readers, Reader{r.Name.string, r.Key[:]})
	}
	for _, r := range t.Requesters {
		p.Requesters = append(p.Requesters, r.requester())
	}
	p.setDefaults()
	return p
}

// These types check a value while it is decoded, which is when its line is still known.
type (
	hex32        [32]byte
	hex33        [33]byte
	hex64        [64]byte
	nameText     struct{ string }
	durationText struct{ time.Duration }
)

func (h hex32) MarshalText() ([]byte, error)     { return hex.AppendEncode(nil, h[:]), nil }
func (h *hex32) UnmarshalText(text []byte) error { return decodeHex(h[:], text) }
func (h hex33) MarshalText() ([]byte, error)     { return hex.AppendEncode(nil, h[:]), nil }
func (h *hex33) UnmarshalText(text []byte) error { return decodeHex(h[:], text) }
func (h hex64) MarshalText() ([]byte, error)     { return hex.AppendEncode(nil, h[:]), nil }
func (h *hex64) UnmarshalText(text []byte) error { return decodeHex(h[:], text) }

func decodeHex(dst, text []byte) error {
	if len(text) != 2*len(dst) {
		return fmt.Errorf("expected %d hex digits, found %d characters", 2*len(dst), len(text))
	}
	_, err := hex.Decode(dst, text)
	return err
}

func (n nameText) MarshalText() ([]byte, error) { return []byte(n.string), nil }

func (n *nameText) UnmarshalText(text []byte) error {
	n.string = string(text)
	return CheckName(n.string)
}

func (d durationText) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

func (d *durationText) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(string(text))
	return err
}
