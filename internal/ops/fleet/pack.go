package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/base/tomlfile"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
)

const (
	// mostUnpacked is the longest list of a test fleet in which each row gets a group by default.
	mostUnpacked = 1000
	// treasuriesPerLoad is how many idle treasuries weigh as much as one withdrawal a second.
	treasuriesPerLoad = 5
)

// A Packing divides a list's rows into groups, and treasuries that are packed onto those.
type Packing struct {
	Groups   []Treasury         // each with the load of all its treasuries
	Packed   []directory.Packed // the earlier ones first
	unfunded bool               // one of those asks for opening coins
	bins     []*bin
	heirs    map[string]*bin // by the address of their predecessor; none is abandoned
	stranded []*Treasury     // those whose numbers only an abandoned group had
	plan     *Plan
}

// bin is a group while treasuries are packed onto it.
type bin struct {
	*Treasury
	first, next uint32 // the numbers that this packing gives out
	inherits    bool   // this packing gives it names of an earlier group
}

func (b *bin) weight() int { return b.Load*treasuriesPerLoad + int(b.next) }

// Pack gives each new row that is no group the next number of the least loaded group, busiest first.
// Those that the folder has packed keep their place, or their number in a listed successor. It writes nothing.
func (p *Plan) Pack(dir string, hosts []Host, rows []Treasury) (*Packing, error) {
	k, listed := &Packing{plan: p, heirs: map[string]*bin{}}, map[string]*Treasury{}
	for old, err := range directory.ReadPacked(dir) {
		if err != nil {
			return nil, err
		}
		k.Packed, listed[old.Name] = append(k.Packed, old), nil
	}
	if len(k.Packed) < p.Packed {
		return nil, fmt.Errorf("the fleet has packed %d treasuries, but its folder's %s lists only %d; put back the latest one, "+
			"or a name could get another's treasury", p.Packed, directory.PackedFile, len(k.Packed))
	}
	p.chooseTestGroups(hosts, rows)
	packs := slices.ContainsFunc(rows, func(t Treasury) bool { return t.PackFrom > 0 })
	var fresh []*Treasury
	for i := range rows {
		t := &rows[i]
		switch _, packed := listed[t.Name]; {
		case packed && (t.Charter != "" || t.PackFrom > 0):
			return nil, fmt.Errorf("treasury %s is packed onto a group, and can't become one", t.Name)
		case packed:
		case !packs || t.Charter != "" || t.PackFrom > 0 || t.Ledger != "" || p.Treasury(t.Name) != nil:
			k.Groups = append(k.Groups, *t)
			continue
		default:
			fresh = append(fresh, t)
		}
		listed[t.Name], k.unfunded = t, k.unfunded || t.Coins > 0
	}
	if err := k.fillBins(listed); err != nil {
		return nil, err
	}
	return k, k.add(append(fresh, k.stranded...))
}

// chooseTestGroups opens a long list's first rows for packing, one for each set of signer hosts, unless the list chooses.
func (p *Plan) chooseTestGroups(hosts []Host, rows []Treasury) {
	if !p.Test || len(rows) <= mostUnpacked || slices.ContainsFunc(rows, func(t Treasury) bool { return t.PackFrom > 0 }) {
		return
	}
	signers := len(slices.DeleteFunc(slices.Clone(hosts), func(h Host) bool { return h.Role != Signer }))
	for i := range rows {
		if len(p.Treasuries) == 0 && i < max(signers/rows[0].Size, 1) || p.Treasury(rows[i].Name) != nil {
			rows[i].PackFrom = 1
		}
	}
}

// fillBins charges the groups with the treasuries that they have.
func (k *Packing) fillBins(listed map[string]*Treasury) error {
	byName := map[string]*bin{}
	for i := range k.Groups {
		b := &bin{Treasury: &k.Groups[i], next: max(uint32(k.Groups[i].PackFrom), k.Groups[i].predecessor.Treasuries)}
		k.bins, byName[b.Name] = append(k.bins, b), b
	}
	if err := k.findHeirs(); err != nil && len(listed) > 0 {
		return err
	}
	kept := k.Packed[:0]
	for _, old := range k.Packed {
		t, b := listed[old.Name], byName[old.Group]
		if t == nil || b == nil {
			return fmt.Errorf("treasury %s, or its group %s, is no longer listed; it may hold money, so it is never dropped silently", old.Name, old.Group)
		}
		if b = k.holderOf(b, old.Number); b.abandoned {
			if old.Number < b.predecessor.Treasuries {
				return fmt.Errorf("treasury %s must go back from the abandoned group %s, so list that one's predecessor, %s", old.Name, b.Name, b.predecessor.Address)
			}
			k.stranded = append(k.stranded, t)
			continue
		}
		b.inherits = b.inherits || old.Group != b.Name && b.predecessor.Address != ""
		old.Group, b.Load, b.next = b.Name, b.Load+t.Load, max(b.next, old.Number+1)
		kept = append(kept, old)
	}
	k.Packed = kept
	for name := range listed {
		if dot := strings.LastIndexByte(name, '.'); dot >= 0 && byName[name[:dot]] != nil {
			return fmt.Errorf("treasury %s would be taken for one of %s's numbers; give it another name", name, name[:dot])
		}
	}
	for _, b := range k.bins {
		b.first = b.next
	}
	return nil
}

func (k *Packing) add(fresh []*Treasury) error {
	open := slices.DeleteFunc(slices.Clone(k.bins), func(b *bin) bool { return b.PackFrom == 0 || b.abandoned || k.heirs[b.address] != nil })
	for _, b := range open {
		same := slices.Equal(slices.Sorted(slices.Values(b.Operators)), slices.Sorted(slices.Values(open[0].Operators)))
		if !same || b.Threshold != open[0].Threshold || b.Size != open[0].Size {
			return fmt.Errorf("groups %s and %s both have a pack_from, but other operators or thresholds; load must not choose who guards a treasury", open[0].Name, b.Name)
		}
	}
	slices.SortStableFunc(fresh, func(a, b *Treasury) int { return cmp.Compare(b.Load, a.Load) })
	for _, t := range fresh {
		if open = slices.DeleteFunc(open, func(b *bin) bool { return b.next >= charter.MaxTreasuries }); len(open) == 0 {
			return errors.New("the groups that have a pack_from are full or abandoned, or have a successor; add one")
		}
		b := slices.MinFunc(open, func(a, b *bin) int { return cmp.Compare(a.weight(), b.weight()) })
		k.Packed = append(k.Packed, directory.Packed{Name: t.Name, Group: b.Name, Number: b.next})
		b.Load, b.next = b.Load+t.Load, b.next+1
	}
	return nil
}

// Save writes the packed treasuries' places to the fleet's folder, after [Plan.Write]. The plan counts them
// last, so that a failure in between doesn't look like a loss.
func (k *Packing) Save(dir string) error {
	if len(k.Packed) == 0 {
		return nil
	}
	if err := directory.SavePacked(dir, k.Packed); err != nil {
		return err
	}
	k.plan.Packed = len(k.Packed)
	return tomlfile.Write(planFile(dir), *k.plan)
}

// Summary says which treasuries the groups must now create.
func (k *Packing) Summary() string {
	var s strings.Builder
	if len(k.Packed) > 0 {
		fmt.Fprintf(&s, "packed onto those: %d more, listed in %s\n", len(k.Packed), directory.PackedFile)
	}
	for _, b := range k.bins {
		if b.next > b.first {
			fmt.Fprintf(&s, "to create in %s: treasuries %d to %d, for %d withdrawals a second in all\n", b.Name, b.first, b.next-1, b.Load)
		}
		if b.inherits {
			fmt.Fprintf(&s, "note: names now lead to the successor %s; give clients %s only once it has the funds, and if you give it up, mark it as abandoned\n",
				b.Name, directory.PackedFile)
		}
	}
	for _, t := range k.stranded {
		fmt.Fprintf(&s, "note: %s has a new number, since only an abandoned group had its old one\n", t.Name)
	}
	if k.unfunded {
		s.WriteString("note: only groups get opening coins; fund the others with 'quorate faucet' or 'quorate bench --treasuries'\n")
	}
	return s.String()
}
