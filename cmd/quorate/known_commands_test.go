package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/client"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/lab/knownbug"
)

// expectScriptToFail runs one of test/cli/known, which must fail with that reason.
func expectScriptToFail(t *testing.T, name, reason string) {
	knownbug.Expect(t, reason)
	runScripts(t, "", "../../test/cli/known/"+name+".txtar")
}

func TestAnUnlistedReadersKeyLeavesAnOperatorsHealthAlone(t *testing.T) {
	expectScriptToFail(t, "unlisted-reader", "FAIL: .*unexpected match for `no-answer`")
}

func TestTheListOfFrozenDepositsHidesNoOtherTreasurys(t *testing.T) {
	expectScriptToFail(t, "frozen-elsewhere", "FAIL: .*no match for `7000000")
}

func TestAMemberThatLostItsWalletKeyIsNotSaidToSign(t *testing.T) {
	expectScriptToFail(t, "lost-wallet-key", "FAIL: .*unexpected match for `wallet 1, present")
}

func TestTheResultsOfAFileThatTimedOutHaveItsTxIDs(t *testing.T) {
	expectScriptToFail(t, "timed-out-results", "FAIL: .*no match for .* in payouts.results.csv")
}

func TestOneSlowReadOfHealthStopsNoChangeOfMembers(t *testing.T) {
	knownbug.Expect(t, "this change would stop payments: 0 of the members that stay are ready")
	g := chartertest.New(5, 7)
	var urls []string
	for member := range 7 {
		var asked atomic.Bool
		signer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			health := client.Health{Member: member, Phase: "ready", Ready: true, Signing: true}
			if !asked.Swap(true) {
				health.Ready, health.Phase, health.Detail = false, "catching-up", "it could not show in time that it is level with a quorum"
			}
			w.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(w).Encode(health) // the client may have gone
		}))
		defer signer.Close()
		urls = append(urls, signer.URL)
	}
	c, err := client.New(client.Config{Charter: g.Charter, Key: g.Keys[0].Identity, URLs: urls})
	require.NoError(t, err)
	defer c.Close()

	v := vote{session: session{Client: c, clientFlags: &clientFlags{timeout: time.Minute}}}
	first := v.checkStaying(t.Context(), g.NewWallet(0), nil)
	if err := v.checkStaying(t.Context(), g.NewWallet(0), nil); err != nil {
		t.Fatal("ready signers stop the change too")
	}
	require.NoError(t, first)
}
