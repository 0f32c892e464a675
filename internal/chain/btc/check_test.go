package btc_test

import (
	"maps"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/chain/btc"
	"quorate/internal/chain/btc/rpc"
)

// check returns the findings that are not ok, by check.
func (s *signer) check(show func(*fake)) map[string]rpc.Finding {
	s.node.change(func() {
		s.node.coinless, s.node.mempool = true, []*wire.MsgTx{s.spendOf(s.deposit)}
		show(s.node)
	})
	found := map[string]rpc.Finding{}
	must(s.T, btc.Check(s.Context(), s.cfg.Endpoint, s.cfg.Charter, func(f rpc.Finding) {
		if f.Result != rpc.OK {
			found[f.Check] = f
		}
	}))
	return found
}

// whitelist returns the calls that the manual says to allow.
func whitelist(t *testing.T) []string {
	manual, err := os.ReadFile("../../../docs/bitcoin.md")
	must(t, err)
	return strings.Split(string(regexp.MustCompile(`rpcwhitelist=quorate:(\S+)`).FindSubmatch(manual)[1]), ",")
}

func TestACheckTriesJustTheCallsOfTheManual(t *testing.T) {
	s := newSigner(t)
	if found := s.check(func(*fake) {}); len(found) > 0 {
		t.Errorf("a sound node gives %v", found)
	}
	s.node.change(func() {
		if tried := slices.Sorted(maps.Keys(s.node.calls)); !slices.Equal(tried, slices.Sorted(slices.Values(whitelist(t)))) {
			t.Errorf("it tried %v", tried)
		}
	})
}

func TestACheckNamesEachForbiddenCallAndSaysWhetherASignerWorks(t *testing.T) {
	for _, method := range whitelist(t) {
		t.Run(method, func(t *testing.T) {
			s := onTestnet(t, func(*fake) {})
			found := s.check(func(f *fake) { f.statuses = map[string]int{method: http.StatusForbidden} })[method]
			if !strings.Contains(found.Detail, "forbids "+method) || !strings.Contains(found.Detail, "rpcwhitelist") {
				t.Errorf("got %+v", found)
			}
			err := s.follow(current)
			if err == nil {
				_, err = s.Submit(t.Context(), [][]byte{{0}})
			}
			if (err != nil) != (found.Result == rpc.Failed) {
				t.Errorf("the check says %s, and a signer gets %v", found.Result, err)
			}
		})
	}
}

func TestACheckSaysWhatToChange(t *testing.T) {
	for words, c := range map[string]struct {
		show   func(*fake)
		check  string
		result rpc.Result
	}{
		"refuses the credentials": {func(f *fake) { f.password = "second" }, "getblockchaininfo", rpc.Failed},
		"has no peer":             {func(f *fake) { f.peers = nil }, "getpeerinfo", rpc.Failed},
		"still syncing":           {func(f *fake) { f.initial = true }, "getpeerinfo", rpc.Failed},
		"-blocksonly":             {func(f *fake) { f.estimate = 0 }, "estimatesmartfee", rpc.Warning},
		"only once fees fall":     {func(f *fake) { f.noPairs = true }, "submitpackage", rpc.Warning},
		"it was accepted":         {func(f *fake) { f.coinless = false }, "sendrawtransaction", rpc.Failed},
		"client_max_body_size":    {func(f *fake) { f.mostBytes = 500_000 }, "largest call", rpc.Failed},
		"has pruned block 1,":     {func(f *fake) { f.pruned = 2 }, "charter", rpc.Failed},
		`on the network "signet"`: {func(f *fake) { f.chain = "signet" }, "charter", rpc.Failed},
	} {
		t.Run(words, func(t *testing.T) {
			found := onTestnet(t, func(*fake) {}).check(c.show)
			if f := found[c.check]; len(found) != 1 || f.Result != c.result || !strings.Contains(f.Detail, words) {
				t.Errorf("got %+v", found)
			}
		})
	}
}
