package succession

import (
	"slices"
	"strings"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

var salvaged = chartertest.New(5, 7)

func successorOf(kind charter.Salvage) *charter.Charter {
	return chartertest.New(3, 3, func(c *charter.Charter) {
		c.PlanVersion = charter.FirstSalvagePlan
		c.Predecessor = charter.Predecessor{Address: salvaged.Charter.Address(), Treasuries: 2, Salvage: kind}
	}).Charter
}

func signedBy(member int, s Statement) []byte {
	return s.Sign(salvaged.Committee, salvaged.Keys[member])
}

func (ss *Statements) addFrom(t *testing.T, s Statement, members ...int) {
	t.Helper()
	for _, member := range members {
		if err := ss.Add(signedBy(member, s)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestHowManyChecksAreEnough(t *testing.T) {
	for name, test := range map[string]struct {
		kind          charter.Salvage
		with, without []int
		enough        bool
	}{
		"none":                       {charter.InDoubt, nil, nil, false},
		"five folders":               {charter.FromFolders, []int{0, 1, 3, 4, 6}, nil, true},
		"one member twice":           {charter.FromFolders, []int{0, 1, 3, 4, 4}, nil, false},
		"all seven, with four":       {charter.FromFolders, []int{0, 1, 2, 3}, []int{4, 5, 6}, false},
		"in doubt, three folders":    {charter.InDoubt, []int{0, 1, 2}, nil, true},
		"in doubt, five with none":   {charter.InDoubt, nil, []int{0, 1, 2, 3, 4}, true},
		"in doubt, four of any sort": {charter.InDoubt, []int{0, 1}, []int{1, 2, 3}, false},
	} {
		ss := NewStatements(successorOf(test.kind), nil)
		ss.addFrom(t, Statement{Original: true}, test.with...)
		ss.addFrom(t, Statement{}, test.without...)
		if err := ss.Enough(); (err == nil) != test.enough {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// Whichever quorum took a decision, and whoever lies, checks that are enough include an honest member of that quorum.
func TestNoLiarsCanHideADecisionFromEnoughChecks(t *testing.T) {
	for _, shape := range [][2]int{{2, 3}, {3, 4}, {3, 5}, {5, 7}, {6, 7}, {7, 10}} {
		old := chartertest.New(shape[0], shape[1])
		c := *successorOf(charter.FromFolders)
		c.Predecessor.Address = old.Charter.Address()
		ss, checkers := NewStatements(&c, nil), 0
		for ; ss.Enough() != nil; checkers++ {
			if err := ss.Add(Statement{Original: true}.Sign(old.Committee, old.Keys[checkers])); err != nil {
				t.Fatal(err)
			}
		}
		if honest := checkers + old.Charter.Quorum() - old.Charter.Size() - old.Charter.Liars(); honest != 1 {
			t.Errorf("in %d-of-%d, %d checks are enough, of which %d must be honest and have a decision", shape[0], shape[1], checkers, honest)
		}
	}
}

func TestOnlyAMembersCheckOfThisHandoverCounts(t *testing.T) {
	stranger, sound := chartertest.New(8, 8), signedBy(0, Statement{Treasuries: []Checked{{7, 5000}}})
	bad := [][]byte{
		signedBy(0, Statement{Digest: [32]byte{1}}),
		Statement{}.Sign(salvaged.Committee, stranger.Keys[7]),
		Statement{}.Sign(stranger.Committee, stranger.Keys[7]),
	}
	for i := range sound {
		altered := slices.Clone(sound)
		altered[i] ^= 1
		bad = append(bad, altered, sound[:i])
	}
	ss := NewStatements(successorOf(charter.FromFolders), nil)
	for _, file := range bad {
		if ss.Add(file) == nil {
			t.Errorf("it counts %x", file)
		}
	}
	if err := ss.Add(sound); err != nil {
		t.Error(err)
	}
}

func TestChecksCountOnlyWhileTheLedgerShowsNothingNew(t *testing.T) {
	c := successorOf(charter.FromFolders)
	spend := func(script []byte, amount bitcoin.Amount) bitcoin.Template {
		return bitcoin.Template{Inputs: make([]bitcoin.Coin, 1), Outputs: []bitcoin.Output{{Script: script, Amount: amount}}}
	}
	other := chartertest.New(4, 4).Charter.Wallet().Script()
	theft, late, move := spend(other, 1e6), spend(other, 5000), spend(c.Wallet().Of(1, false).Script(), 1e6)
	untagged, home := spend(salvaged.Charter.Wallet().Script(), 5000), spend(salvaged.Charter.Wallet().Script(), 5000)
	home.Sequence = 0x80000007
	seen := Statement{OnLedger: true, Last: theft.ID(), Treasuries: []Checked{{Unpaid: 5000}}}
	type spends = []bitcoin.Template
	for name, test := range map[string]struct {
		found  Statement
		totals ledger.Totals
		spends spends
		want   string
	}{
		"a theft that they saw": {seen, ledger.Totals{Head: 9, Unspent: 4999}, spends{theft, move}, ""},
		"it never had funds":    {Statement{}, ledger.Totals{}, nil, ""},
		"it never paid":         {Statement{OnLedger: true}, ledger.Totals{Head: 9}, spends{move}, ""},
		"a first payment since": {Statement{OnLedger: true}, ledger.Totals{Head: 9}, spends{late, move}, "check again"},
		"a payment since":       {seen, ledger.Totals{Head: 9}, spends{theft, late, move}, late.ID().String()},
		"one to its own home":   {seen, ledger.Totals{Head: 9}, spends{theft, home, move}, home.ID().String()},
		"one there with no tag": {seen, ledger.Totals{Head: 9}, spends{theft, untagged, move}, untagged.ID().String()},
		"one on its way":        {seen, ledger.Totals{Head: 9, Mempool: 1}, spends{theft}, "unconfirmed"},
		"enough is left":        {seen, ledger.Totals{Head: 9, Unspent: 5000}, spends{theft}, "move the funds"},
		"another node":          {seen, ledger.Totals{}, nil, "no history"},
		"an older node":         {seen, ledger.Totals{Head: 1}, nil, "lacks transactions"},
	} {
		ss := NewStatements(c, nil)
		test.found.Original = true
		ss.addFrom(t, test.found, 0, 1, 2, 3, 4)
		err := checkSettled(t, ss, fed{heir: heir{totals: test.totals, spends: test.spends}})
		if (err == nil) != (test.want == "") || err != nil && !strings.Contains(err.Error(), test.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
