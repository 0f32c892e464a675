package fleet

import (
	"cmp"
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
	coinless bool               // one of those asks for opening coins
	bins     []*bin
	heirs    map[string]*bin // those that got its funds, by the address of their predecessor
	stranded []*Treasury     // those whose numbers the group that has the funds didn't inherit
	plan     *Plan
}

// bin is a group while treasuries are packed onto it.
type bin struct {
	*Treasury
	first, next uint32 // the numbers that this packing gives out
	inherits    bool   // this packing gives it names of an earlier group
}

func (b *bin) weight() int { return b.Load*treasuriesPerLoad + int(b.next) }

// A Counter asks a group how many treasuries it has. It returns zero for one that was never founded. placed is the group as
// the fleet has placed it, or nil if it is new to the fleet, and so has no hosts to ask.
type Counter func(name string, placed *Treasury) (uint32, error)

// Pack gives each new row that is no group the next number of the least loaded group, busiest first.
// Those that the folder has packed keep their place, or their number in a funded successor. It writes nothing.
func (p *Plan) Pack(dir string, hosts []Host, rows []Treasury, count Counter) (*Packing, error) {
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
		listed[t.Name], k.coinless = t, k.coinless || t.Coins > 0
	}
	if err := k.fillBins(listed); err != nil {
		return nil, err
	}
	return k, k.add(append(fresh, k.stranded...), count)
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
		if k.lacksFunds(b) && b.funding == unstated { // to take its names back in silence could lead them to a closed group
			return fmt.Errorf("treasury %s leads to the successor %s; in that group's column funded, put yes if it has got its funds, and otherwise no", old.Name, b.Name)
		}
		b = k.holderOf(b, old.Number)
		if k.lacksFunds(b) && old.Number < b.predecessor.Treasuries {
			return fmt.Errorf("treasury %s must go back from the group %s, which has no funds, so list that one's predecessor, %s", old.Name, b.Name, b.predecessor.Address)
		}
		if k.lacksFunds(b) || k.heirs[b.address] != nil { // its heir didn't inherit the number, so it ended before it had created that
			k.stranded = append(k.stranded, t)
			continue
		}
		b.inherits = b.inherits || old.Group != b.Name && b.isSuccessor()
		old.Group, b.Load, b.next = b.Name, b.Load+t.Load, max(b.next, old.Number+1)
		kept = append(kept, old)
	}
	k.Packed = kept
	for name := range listed {
		if dot := strings.LastIndexByte(name, '.'); dot >= 0 && byName[name[:dot]] != nil {
			return fmt.Errorf("treasury %s would be taken for one of %s's numbers; give it another name", name, name[:dot])
		}
	}
	return nil
}

func (k *Packing) add(fresh []*Treasury, count Counter) error {
	open := slices.DeleteFunc(slices.Clone(k.bins), func(b *bin) bool { return b.PackFrom == 0 || k.lacksFunds(b) || k.isSucceeded(b) })
	for _, b := range open {
		same := slices.Equal(slices.Sorted(slices.Values(b.Operators)), slices.Sorted(slices.Values(open[0].Operators)))
		if !same || b.Threshold != open[0].Threshold || b.Size != open[0].Size {
			return fmt.Errorf("groups %s and %s both have a pack_from, but other operators or thresholds; load must not choose who guards a treasury", open[0].Name, b.Name)
		}
		placed := k.plan.Treasury(b.Name)
		madeHere := placed == nil && k.plan.Test && b.Charter == ""
		if !madeHere && len(fresh) > 0 { // its operators may have created treasuries that the list lacks
			created, err := count(b.Name, placed)
			if err != nil {
				return fmt.Errorf("a new name must get none of the numbers that the group %s has used: %w", b.Name, err)
			}
			b.next = max(b.next, created)
		}
	}
	for _, b := range k.bins {
		b.first = b.next
	}
	slices.SortStableFunc(fresh, func(a, b *Treasury) int { return cmp.Compare(b.Load, a.Load) })
	for _, t := range fresh {
		if open = slices.DeleteFunc(open, func(b *bin) bool { return b.next >= charter.MaxTreasuries }); len(open) == 0 {
			return fmt.Errorf("treasury %s needs a number, and the groups that have a pack_from are full, have a successor, "+
				"or are successors with no yes in the column funded; add or mark one", t.Name)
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
			fmt.Fprintf(&s, "note: names now lead to the successor %s; give clients the new %s\n", b.Name, directory.PackedFile)
		}
		if len(k.Packed) > 0 && k.lacksFunds(b) && b.funding == unstated {
			fmt.Fprintf(&s, "note: no name leads to the successor %s; once it has the funds, put yes in its column funded and place again\n", b.Name)
		}
	}
	for _, t := range k.stranded {
		fmt.Fprintf(&s, "note: %s has a new number, since the group that has the funds didn't inherit its old one; give clients the new %s\n", t.Name, directory.PackedFile)
	}
	if k.coinless {
		s.WriteString("note: only groups get opening coins; fund the others with 'quorate faucet' or 'quorate bench --treasuries'\n")
	}
	return s.String()
}
