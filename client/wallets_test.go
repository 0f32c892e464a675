package client

import (
	"net/http"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

func (s *seats) watch(addresses uint32) {
	policy := s.group.Charter().Policy
	policy.Addresses = addresses
	s.group.Change(charter.Change{Action: charter.SetPolicy, Policy: &policy})
}

// wantWallet compares with the signers' own derivation.
func (s *seats) wantWallet(c *Client, wallet int) {
	s.Helper()
	got, err := c.DepositAddresses(s.ctx, 4, 1)
	require.NoError(s, err)
	script := s.group.Committee().Deriver().Script(bitcoin.Place{Index: 4}.In(wallet))
	require.Equal(s, []DepositAddress{{Index: 4, Wallet: wallet, Address: bitcoin.FormatAddress(c.charter.Network, script)}}, got)
}

func TestTheFirstAddressAfterAChangeIsInTheNewWallet(t *testing.T) {
	s := newSeats(t)
	s.watch(5)
	c := s.client()
	s.wantWallet(c, 0)
	s.group.Reseat(s.group.Present().WithNewWallet(2).WithNewWallet(0, 6))
	s.wantWallet(c, 2)
	s.replace(3)
	s.wantWallet(c, 2)

	for _, asked := range [][2]int{{0, 1}, {1, 0}, {5, 2}, {1<<32 - 1, 2}} {
		_, err := c.DepositAddresses(s.ctx, uint32(asked[0]), asked[1])
		require.Error(t, err, asked)
	}
}

func TestNoAddressComesFromAWalletThatNoQuorumHasCertified(t *testing.T) {
	s := newSeats(t)
	s.watch(5)
	chain := s.group.Present().WithNewWallet(0, 1).Committee.Chain()
	chain[len(chain)-1]++ // which leaves four signatures
	for seat := range 2 {
		honest := serving(s.group)
		s.posts[seat].serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set(wire.HeaderEra, "1")
			if strings.HasSuffix(r.URL.Path, "/eras") {
				_ = json.MarshalWrite(w, wire.Eras{Era: 1, Chain: chain})
			} else {
				honest.ServeHTTP(w, r)
			}
		}))
	}
	c := s.client()
	require.Error(t, c.signers()[0].learnEras(s.ctx, c.signers()[0].transport))
	s.wantWallet(c, 0)
}
