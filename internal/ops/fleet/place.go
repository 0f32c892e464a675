package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

const (
	// DefaultBusy is the load, in withdrawals a second, from which a treasury
	// gets hosts to itself. About there a group's rounds never stop, and rounds
	// cost much the same CPU whether they carry one request or a hundred.
	DefaultBusy = 100

	// maxShared bounds the quiet groups that are placed on one host.
	maxShared = 200
)

// Update replaces the plan's hosts and places the treasuries that are new.
// The others stay where they are, whatever their load has become. A treasury
// with a load of at least busy gets hosts to itself. Quieter ones share, up to
// a total load of busy for each core. After an error the plan is unusable.
func (p *Plan) Update(hosts []Host, treasuries []Treasury, busy int) error {
	hosts = slices.Clone(hosts)
	for i, h := range hosts {
		if old := p.Host(h.Name); old != nil {
			hosts[i].Address, hosts[i].Port = cmp.Or(h.Address, old.Address), cmp.Or(h.Port, old.Port)
		}
	}
	p.Hosts = hosts
	for _, t := range p.Treasuries {
		if !slices.ContainsFunc(treasuries, func(u Treasury) bool { return u.Name == t.Name }) {
			return fmt.Errorf("treasury %s is placed but no longer listed; it may hold money, so it is never dropped silently", t.Name)
		}
	}
	if err := errors.Join(p.checkPorts(), p.check()); err != nil {
		return err
	}
	var fresh []Treasury
	for _, t := range treasuries {
		switch old := p.Treasury(t.Name); {
		case p.Test && t.Charter != "":
			return fmt.Errorf("treasury %s names a charter, but a test fleet makes its own", t.Name)
		case !p.Test && t.Charter == "":
			return fmt.Errorf("treasury %s names no charter; only a test fleet (--test) makes its own", t.Name)
		case old == nil:
			fresh = append(fresh, t)
		case old.Coins != t.Coins || old.Threshold != t.Threshold || old.Size != t.Size:
			return fmt.Errorf("treasury %s is placed already, so its coins, threshold and size can't change", t.Name)
		case t.Ledger != "" && t.Ledger != old.Ledger:
			return fmt.Errorf("treasury %s is placed on %s, and can't move to another ledger node", t.Name, old.Ledger)
		default:
			old.Load, old.Charter = t.Load, t.Charter
		}
	}
	if err := newPlacer(p, busy).placeAll(fresh); err != nil {
		return err
	}
	p.Treasuries = append(p.Treasuries, fresh...)
	return p.check()
}

func (p *Plan) checkPorts() error {
	owner := map[string]string{}
	for _, h := range p.Hosts {
		for offset := range PortsPerHost {
			if other, ok := owner[h.reach(offset)]; ok {
				return fmt.Errorf("hosts %s and %s both use %s; each needs %d ports", other, h.Name, h.reach(offset), PortsPerHost)
			}
			owner[h.reach(offset)] = h.Name
		}
	}
	return nil
}

// placer tracks what each host carries while treasuries are placed.
type placer struct {
	busy  int
	hosts []*usage // in the plan's order
}

type usage struct {
	Host
	index        int
	load, groups int
	dedicated    bool
}

func newPlacer(p *Plan, busy int) *placer {
	pl := &placer{busy: busy}
	byName := map[string]*usage{}
	for i, h := range p.Hosts {
		byName[h.Name] = &usage{Host: h, index: i}
		pl.hosts = append(pl.hosts, byName[h.Name])
	}
	for _, t := range p.Treasuries {
		for _, name := range append(slices.Clone(t.Signers), t.Ledger) {
			pl.charge(byName[name], &t)
		}
	}
	return pl
}

func (pl *placer) charge(u *usage, t *Treasury) {
	u.load += t.Load
	u.groups++
	u.dedicated = u.dedicated || t.Load >= pl.busy
}

// placeAll takes the busiest first: they get the biggest hosts, and the small
// ones that follow even out the ledger nodes.
func (pl *placer) placeAll(treasuries []Treasury) error {
	order := make([]*Treasury, len(treasuries))
	for i := range treasuries {
		order[i] = &treasuries[i]
	}
	slices.SortStableFunc(order, func(a, b *Treasury) int { return cmp.Compare(b.Load, a.Load) })
	for _, t := range order {
		if err := cmp.Or(pl.placeSigners(t), pl.placeLedger(t)); err != nil {
			return fmt.Errorf("treasury %s: %w", t.Name, err)
		}
	}
	return nil
}

func (pl *placer) placeSigners(t *Treasury) error {
	var chosen []*usage
	for member := range t.Size {
		candidates := pl.candidates(t, member, chosen)
		if len(candidates) == 0 {
			return pl.shortage(t, member)
		}
		chosen = append(chosen, best(candidates, chosen))
	}
	if t.Operators == nil {
		slices.SortFunc(chosen, func(a, b *usage) int { return cmp.Compare(a.index, b.index) })
	}
	for _, u := range chosen {
		pl.charge(u, t)
		t.Signers = append(t.Signers, u.Name)
	}
	return nil
}

// candidates lists the hosts that have room for t and may take this member.
func (pl *placer) candidates(t *Treasury, member int, chosen []*usage) []*usage {
	var out []*usage
	for _, u := range pl.hosts {
		shares := t.Load < pl.busy && !u.dedicated && u.groups < maxShared && u.load+t.Load <= pl.busy*u.Cores
		switch {
		case u.Role != Signer, u.groups > 0 && !shares:
		case t.Operators != nil && u.Operator != t.Operators[member]:
		case slices.ContainsFunc(chosen, func(c *usage) bool { return c.Operator == u.Operator }):
		default:
			out = append(out, u)
		}
	}
	return out
}

// best prefers, in this order: the site with the fewest of the group's signers;
// the fullest host, so that quiet groups share links and leave empty hosts for
// busy ones; the operator with the most room, so that none runs out early; and
// the most cores.
func best(candidates, chosen []*usage) *usage {
	inSite, room := map[string]int{}, map[string]int{}
	for _, u := range chosen {
		inSite[u.siteKey()]++
	}
	for _, u := range candidates {
		room[u.Operator]++
	}
	return slices.MinFunc(candidates, func(a, b *usage) int {
		return cmp.Or(
			cmp.Compare(inSite[a.siteKey()], inSite[b.siteKey()]),
			cmp.Compare(b.groups, a.groups),
			cmp.Compare(room[b.Operator], room[a.Operator]),
			cmp.Compare(b.Cores, a.Cores),
		)
	})
}

func (pl *placer) shortage(t *Treasury, member int) error {
	need := "room"
	if t.Load >= pl.busy {
		need = "an empty host"
	}
	who := fmt.Sprintf("it needs %d operators with %s, and only %d have", t.Size, need, member)
	if t.Operators != nil {
		who = fmt.Sprintf("its member %s is not an operator with %s", t.Operators[member], need)
	}
	return fmt.Errorf("%s; add signer hosts, or raise --busy above %d so that more treasuries share", who, pl.busy)
}

// placeLedger takes the node that the list names, or else the one that is left with the least load for each core.
func (pl *placer) placeLedger(t *Treasury) error {
	nodes := slices.DeleteFunc(slices.Clone(pl.hosts), func(u *usage) bool { return u.Role != Ledger })
	if t.Ledger != "" {
		nodes = slices.DeleteFunc(nodes, func(u *usage) bool { return u.Name != t.Ledger })
	}
	switch {
	case len(nodes) == 0 && t.Ledger != "":
		return fmt.Errorf("there is no ledger host %q", t.Ledger)
	case len(nodes) == 0:
		return errors.New("no host has the role ledger")
	case len(nodes) > 1 && t.opened:
		return errors.New("its charter has opening coins, so name the host that holds them in the column ledger")
	}
	u := slices.MinFunc(nodes, func(a, b *usage) int {
		return cmp.Or(cmp.Compare((a.load+t.Load)*b.Cores, (b.load+t.Load)*a.Cores), cmp.Compare(a.groups, b.groups))
	})
	pl.charge(u, t)
	t.Ledger = u.Name
	return nil
}
