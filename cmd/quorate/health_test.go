package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/client"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/api/wire"
)

func TestHealthBlamesTheGroupOnlyOnTheWordOfThree(t *testing.T) {
	c := chartertest.New(5, 7).Charter
	for complaining, want := range []string{
		"<nil>",
		"1 of 7 signers report trouble, and payments need 5 sound ones",
		"2 of 7 signers report trouble, and payments need 5 sound ones",
		"payments are stalled: rejected",
	} {
		reports := slices.Repeat([]healthReport{{Health: client.Health{Ready: true}}}, 7)
		for i := range complaining {
			reports[i].Stalls = slices.Repeat([]wire.Stall{{Cause: "rejected"}}, 3)
		}
		if got := fmt.Sprint(healthVerdict(c.Founding(), reports)); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestHealthNamesASignerThatCallsItselfReadyOnTheWordOfThree(t *testing.T) {
	c := chartertest.New(5, 7).Charter
	for observers, want := range []string{"<nil>", "<nil>", "<nil>", "up, but not doing their part: signer6"} {
		reports := slices.Repeat([]healthReport{{Health: client.Health{Ready: true}}}, 7)
		for i := range observers {
			reports[i].Peers = slices.Repeat([]wire.PeerHealth{{Connected: true}}, 7)
			reports[i].Peers[6] = wire.PeerHealth{Name: "signer6", Connected: true, Neglects: []string{"blocks", "reports"}}
			if notes := reports[i].notes(c.Founding()); !slices.Equal(notes, []string{"no blocks or reports from signer6"}) {
				t.Errorf("an observer's line has %q", notes)
			}
		}
		if got := fmt.Sprint(healthVerdict(c.Founding(), reports)); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestHealthCallsNoSignerDeadThatRefusedIt(t *testing.T) {
	c := chartertest.New(5, 7).Charter
	unknown := fmt.Errorf("signer: %w", &client.Error{Code: client.CodeUnknownRequester})
	reports := slices.Repeat([]healthReport{reportOf(0, "", client.Health{}, &client.Error{Code: client.CodeUnavailable})}, 7)
	for seat := range 3 {
		require.NoError(t, refusalOf(c, reports), "so few may lie")
		reports[seat] = reportOf(seat, "", client.Health{}, unknown)
	}
	require.Equal(t, []string{refusedCall, noAnswer}, []string{reports[0].Phase, reports[6].Phase})
	require.False(t, reports[0].told())
	require.True(t, isUnknownKey(refusalOf(c, reports)))
}

func TestOnlyTheHealthOfAllFailsForAnotherTreasurysStall(t *testing.T) {
	g := chartertest.New(5, 7)
	unasked := httptest.NewServer(http.NotFoundHandler())
	defer unasked.Close()
	c, err := client.New(client.Config{Charter: g.Charter, Key: g.Keys[0].Identity, URLs: slices.Repeat([]string{unasked.URL}, 7)})
	require.NoError(t, err)
	defer c.Close()
	reports := slices.Repeat([]healthReport{{Health: client.Health{Ready: true, OtherStalls: []wire.Stall{{Cause: "no-funds"}}}}}, 7)
	require.NoError(t, session{Client: c, clientFlags: new(clientFlags)}.verdict(reports))
	require.EqualError(t, session{Client: c.Treasury(client.All), clientFlags: new(clientFlags)}.verdict(reports), "payments are stalled: no-funds")
}
