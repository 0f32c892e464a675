package fleet

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/identity/keys"
	"quorate/internal/ops/members"
	"quorate/internal/server/config"
)

// Joining is a signer that waits for a seat. It runs beside the one that has that, until the folder's chain of eras shows
// the change. [Open] then puts it in that one's place.
type Joining struct {
	Seat     int    `toml:"seat"`
	Host     string `toml:"host"`     // the seat's own, if its operator rotates its identity
	Identity string `toml:"identity"` // in hex
	Keys     string `toml:"keys"`     // the name of its key file
}

// A Replacement gives all of one operator's seats to another, or to a new identity of its own.
type Replacement struct {
	Leaver, Newcomer string
	Treasury         string // only this group, unless it is empty
	// Wallets has the leaver's wallet keys, or is Lost. In a rotation or a test fleet they may be left to its key files.
	Wallets []bitcoin.PrivateKey
	Lost    bool
	// Abandon drops an earlier change of those groups that has not taken effect.
	Abandon bool
	Lock    *keys.Lock
}

// CardFolder holds a newcomer's card for each group, under the group's name.
func CardFolder(dir, operator string) string { return filepath.Join(dir, "cards", operator) }

// CardFile is one of those.
func CardFile(folder, treasury string) string { return filepath.Join(folder, treasury+".card") }

// Replace makes a newcomer's keys and cards, and writes the folder again with its signers waiting. It returns their
// groups, each of which must then vote. After an error the plan is unusable.
func (p *Plan) Replace(dir string, r Replacement) ([]*Treasury, error) {
	s, err := p.survey(dir)
	if err != nil {
		return nil, err
	}
	admission := &admission{Plan: p, Replacement: r, dir: dir, hosts: map[string]string{}, identities: map[string]ed25519.PrivateKey{}}
	var changed []*Treasury
	var writes []func() error // once nothing is left to refuse
	for i := range p.Treasuries {
		t := &p.Treasuries[i]
		seat := p.SeatOf(t, r.Leaver)
		if seat < 0 || s.committees[i] == nil || r.Treasury != "" && t.Name != r.Treasury {
			continue
		}
		write, err := admission.admit(t, s.committees[i], seat)
		if err != nil {
			return nil, fmt.Errorf("treasury %s: %w", t.Name, err)
		}
		changed, writes = append(changed, t), append(writes, write)
	}
	if changed == nil {
		return nil, fmt.Errorf("operator %s has no such seat", r.Leaver)
	}
	for _, write := range writes {
		if err := write(); err != nil {
			return nil, err
		}
	}
	return changed, p.Write(dir, nil)
}

// SeatOf returns an operator's seat in a group, or -1.
func (p *Plan) SeatOf(t *Treasury, operator string) int {
	return slices.IndexFunc(t.Signers, func(name string) bool { return p.Host(name).Operator == operator })
}

// admission is one [Replacement] under way.
type admission struct {
	*Plan
	Replacement
	dir        string
	hosts      map[string]string             // the newcomer's, by the leaver's
	identities map[string]ed25519.PrivateKey // one for each of the newcomer's hosts, so that its groups share their links
}

// admit enters the newcomer in one group's plan, and returns what writes its files.
func (a *admission) admit(t *Treasury, c *charter.Committee, seat int) (write func() error, _ error) {
	if t.Joining != nil && !a.Abandon {
		return nil, fmt.Errorf("the signer on %s already waits for a seat; have the operators vote for that, or give --abandon", t.Joining.Host)
	}
	at, err := a.hostFor(t.Signers[seat])
	if err != nil {
		return nil, err
	}
	k, err := a.keysFor(t, c, seat, at.Name)
	if err != nil {
		return nil, err
	}
	card := k.Consent(c.Charter, a.Newcomer, charter.Hints{Peer: at.Endpoint(), API: a.apiURL(at)})
	vote, err := members.Propose(c, members.Proposal{Leaver: a.Leaver, Cards: []charter.Card{card}})
	if err == nil {
		err = c.Check(vote)
	}
	if err != nil {
		return nil, err
	}
	t.Joining = &Joining{seat, at.Name, hex.EncodeToString(card.Member.Identity), config.LaterKeyName(t.Name, card.Member.Identity)}
	return func() error {
		cards := CardFolder(a.dir, a.Newcomer)
		for folder, mode := range map[string]os.FileMode{HostFolder(a.dir, at.Name): 0o700, cards: 0o755} {
			if err := os.MkdirAll(folder, mode); err != nil {
				return err
			}
		}
		if err := k.Save(filepath.Join(HostFolder(a.dir, at.Name), t.Joining.Keys), a.lock()); err != nil {
			return err
		}
		return card.Save(CardFile(cards, t.Name))
	}, nil
}

func (a *admission) lock() *keys.Lock {
	if a.Test {
		return keys.Plain()
	}
	return a.Lock
}

// hostFor gives all groups of one of the leaver's hosts the same one of the newcomer's, and takes those in turn.
func (a *admission) hostFor(leavers string) (Host, error) {
	if a.Leaver == a.Newcomer {
		return *a.Host(leavers), nil
	}
	own := slices.DeleteFunc(slices.Clone(a.Hosts), func(h Host) bool { return h.Role != Signer || h.Operator != a.Newcomer })
	if len(own) == 0 {
		return Host{}, fmt.Errorf("the fleet has no signer host of %s; list one and place again first", a.Newcomer)
	}
	if a.hosts[leavers] == "" {
		a.hosts[leavers] = own[len(a.hosts)%len(own)].Name
	}
	return *a.Host(a.hosts[leavers]), nil
}

func (a *admission) keysFor(t *Treasury, c *charter.Committee, seat int, at string) (_ *keys.Signer, err error) {
	wallets := a.Wallets
	switch {
	case a.Lost || wallets != nil:
	case a.Test || a.Leaver == a.Newcomer:
		if wallets, err = members.LoadWallets(t.KeyFile(a.dir, seat), a.lock()); err != nil {
			return nil, err
		}
	default:
		return nil, fmt.Errorf("give --wallet the file that %s has handed over, or --lost if it can't", a.Leaver)
	}
	k, err := members.NewKeys(c, wallets)
	if err != nil {
		return nil, fmt.Errorf("the file of wallet keys: %w", err)
	}
	if a.identities[at] == nil {
		a.identities[at] = k.Identity
	}
	k.Identity = a.identities[at]
	return k, nil
}

// committeeIn returns a group's latest members, by the chains of eras beside some copies of its charter.
func committeeIn(c *charter.Charter, charterFiles ...string) (*charter.Committee, error) {
	known := (&directory.Treasury{Charter: c}).Committee()
	for _, file := range slices.DeleteFunc(charterFiles, func(file string) bool { return file == "" }) {
		there, err := directory.LoadCommittee(c, directory.ErasFile(file))
		if err == nil {
			known, err = known.Follow(there.Chain())
		}
		if err != nil {
			return nil, err
		}
	}
	return known, nil
}

// settle has each treasury follow the folder's chain of eras.
func (p *Plan) settle(dir string) error {
	for i := range p.Treasuries {
		t := &p.Treasuries[i]
		file := CharterFile(dir, t.Name)
		if !exists(file) || !exists(directory.ErasFile(file)) {
			continue
		}
		c, err := charter.Load(file)
		if err != nil {
			return err
		}
		committee, err := committeeIn(c, file)
		if err != nil {
			continue // a host can start without the chain, and whatever writes the folder or signs refuses a damaged one
		}
		if err := t.follow(committee); err != nil {
			return err
		}
	}
	return nil
}

// follow takes the group's latest members. A signer that was joining gets its seat, if it has ever had that.
func (t *Treasury) follow(c *charter.Committee) error {
	if c.Charter.Size() != len(t.Signers) {
		return fmt.Errorf("treasury %s has %d signers, and its charter %d members", t.Name, len(t.Signers), c.Charter.Size())
	}
	t.committee = c
	for ; c != nil && t.Joining != nil; c = c.Previous() {
		if j := t.Joining; hex.EncodeToString(c.Card(j.Seat).Identity) == j.Identity {
			t.Signers[j.Seat], t.Joining = j.Host, nil
		}
	}
	return nil
}

// Refresh asks the group's signers who the members are, and keeps their chain of eras in the folder. Call it before
// signing with a [Treasury.KeyFile], which may have been retired since the folder last had the chain.
func (t *Treasury) Refresh(ctx context.Context, listed *directory.Directory) error {
	entry, err := listed.Find(t.Name)
	if err != nil {
		return err
	}
	c, unsure := members.Present(ctx, entry, 0)
	if c.Era() > entry.Committee().Era() {
		if err := c.SaveChain(entry.ErasFile); err != nil {
			return err
		}
	}
	return errors.Join(unsure, t.follow(c))
}

// FetchEras brings the folder's chains of eras up to date, for the groups in which a signer was joining.
func FetchEras(ctx context.Context, dir string) error {
	p, err := Open(dir)
	if err != nil {
		return err
	}
	listed, err := directory.Load(filepath.Join(dir, directory.FileName))
	if err != nil {
		return err
	}
	for _, t := range p.Treasuries {
		if t.Joining == nil {
			continue
		}
		if err := t.Refresh(ctx, listed); err != nil {
			return err
		}
	}
	return nil
}
