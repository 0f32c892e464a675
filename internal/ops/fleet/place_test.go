package fleet

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// machines lists each operator's signer hosts, dealt over the sites, and two ledger nodes.
func machines(operators, each, sites int) []Host {
	var hosts []Host
	for i := range operators * each {
		hosts = append(hosts, Host{
			Name: fmt.Sprint("h", i), Role: Signer, Cores: 1,
			Operator: fmt.Sprint("op", i%operators), Site: fmt.Sprint("site", i/operators%sites),
		})
	}
	return append(hosts, Host{Name: "small", Role: Ledger, Cores: 1}, Host{Name: "big", Role: Ledger, Cores: 2})
}

func treasuries(loads ...int) []Treasury {
	var out []Treasury
	for i, load := range loads {
		out = append(out, Treasury{Name: fmt.Sprint("t", i), Load: load, Threshold: 5, Size: 7})
	}
	return out
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestRandomFleetsObeyTheRules(t *testing.T) {
	for seed := range uint64(50) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var loads []int
		for range 5 + rng.IntN(10) {
			loads = append(loads, 100+rng.IntN(5000), rng.IntN(20), 0)
		}
		hosts, p := machines(7+rng.IntN(4), 24, 3), &Plan{Test: true}
		must(t, p.Update(hosts, treasuries(loads[:6]...), DefaultBusy))
		before := fmt.Sprint(p.Treasuries)
		must(t, p.Update(hosts, treasuries(loads...), DefaultBusy))
		if after := fmt.Sprint(p.Treasuries[:6]); after != before {
			t.Fatalf("seed %d: placing more moved %s to %s", seed, before, after)
		}
		checkRules(t, p)
	}
}

func checkRules(t *testing.T, p *Plan) {
	t.Helper()
	load, groups := map[string]int{}, map[string]int{}
	for _, tr := range p.Treasuries {
		operators, sites := map[string]bool{}, map[string]int{}
		for _, name := range tr.Signers {
			load[name] += tr.Load
			groups[name]++
			operators[p.Host(name).Operator] = true
			sites[p.Host(name).Site]++
		}
		if len(operators) != 7 || max(sites["site0"], sites["site1"], sites["site2"]) != 3 {
			t.Fatalf("%s has operators %v and sites %v", tr.Name, operators, sites)
		}
	}
	for name := range load {
		if groups[name] > 1 && load[name] > DefaultBusy {
			t.Fatalf("%s is shared by %d groups with a load of %d", name, groups[name], load[name])
		}
	}
}

func TestBusyGroupsFillAFleetExactly(t *testing.T) {
	loads := slices.Repeat([]int{9000, 2000, 500, 4000, 100}, 24)
	p := &Plan{Test: true}
	must(t, p.Update(machines(10, 84, 1), treasuries(loads...), DefaultBusy))
	onLedger := map[string]int{}
	for _, tr := range p.Treasuries {
		onLedger[tr.Ledger] += tr.Load
	}
	if off := onLedger["big"] - 2*onLedger["small"]; off < -500 || off > 500 {
		t.Errorf("ledger loads are %v, want 2 to 1", onLedger)
	}
	err := p.Update(p.Hosts, treasuries(append(loads, 0)...), DefaultBusy)
	if err == nil || !strings.Contains(err.Error(), "t120: it needs 7 operators with room") {
		t.Errorf("one more treasury: %v", err)
	}
}

func TestQuietGroupsShareTheSameHosts(t *testing.T) {
	p := &Plan{Test: true}
	must(t, p.Update(machines(9, 4, 2), treasuries(make([]int, maxShared+1)...), DefaultBusy))
	if got := p.Summary(); !strings.Contains(got, "7 with one group, 7 with several, 22 spare") {
		t.Errorf("summary: %s", got)
	}
}

func TestUpdateNeverStrandsAGroup(t *testing.T) {
	for want, change := range map[string]func(h []Host, tr []Treasury) ([]Host, []Treasury){
		"move the signer first": func(h []Host, tr []Treasury) ([]Host, []Treasury) { return h[1:], tr },
		"no longer listed":      func(h []Host, tr []Treasury) ([]Host, []Treasury) { return h, tr[1:] },
		"must stay listed":      func(h []Host, tr []Treasury) ([]Host, []Treasury) { return h[:7], tr },
		"two signers with":      func(h []Host, tr []Treasury) ([]Host, []Treasury) { h[0].Operator = "op1"; return h, tr },
		"both use h1:7100":      func(h []Host, tr []Treasury) ([]Host, []Treasury) { h[0].Address = "h1"; return h, tr },
		"can't change":          func(h []Host, tr []Treasury) ([]Host, []Treasury) { tr[0].Coins++; return h, tr },
		"makes its own":         func(h []Host, tr []Treasury) ([]Host, []Treasury) { tr[0].Charter = "c"; return h, tr },
	} {
		p := &Plan{Test: true}
		must(t, p.Update(machines(7, 1, 1), treasuries(1, 1), DefaultBusy))
		hosts, list := change(machines(7, 1, 1), treasuries(1, 1))
		if err := p.Update(hosts, list, DefaultBusy); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
