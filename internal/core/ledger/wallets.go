package ledger

import (
	"errors"
	"fmt"

	"quorate/internal/base/bitcoin"
)

// ErrLaterWallet means that a group has had a wallet which the reader's chain of eras lacks.
var ErrLaterWallet = errors.New("the group has a later wallet than this chain of eras shows; put its latest charter.eras beside the charter")

// CheckWallet fails if a group has begun a wallet after the present one that a reader knows.
func CheckWallet(begun int, present *bitcoin.Wallet) error {
	if begun > present.Number() {
		return fmt.Errorf("the ledger shows wallet %d: %w", begun, ErrLaterWallet)
	}
	return nil
}

// LaterWallets returns the [Range.Wallet] of each of a group's wallets after the charter's, up to the present one.
func LaterWallets(present *bitcoin.Wallet) (witnesses []string) {
	for n := 1; n <= present.Number(); n++ {
		witnesses = append(witnesses, string(present.At(n).WitnessScript()))
	}
	return witnesses
}

// HomesOf returns the homes of some treasuries in a row, in a group's wallets up to the present one.
func HomesOf(present *bitcoin.Wallet, first, count uint32) []Homes {
	all, wallets := make([]Homes, count), present.Number()+1
	var places []bitcoin.Place
	for i := range count {
		for wallet := range wallets {
			if first+i == 0 { // a group that is too large to derive addresses has these
				all[0] = append(all[0], string(present.At(wallet).Script()))
			} else {
				places = append(places, bitcoin.Place{Treasury: first + i}.In(wallet))
			}
		}
	}
	if places != nil {
		for i, witness := range present.Deriver().WitnessScripts(places) {
			own := &all[places[i].Treasury-first]
			*own = append(*own, string(bitcoin.P2WSH(witness)))
		}
	}
	return all
}
