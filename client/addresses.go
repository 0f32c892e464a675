package client

import (
	"context"
	"fmt"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

// A DepositAddress is where one customer pays a treasury. Each of the group's wallets has another for the same index.
type DepositAddress struct {
	Treasury uint32 `json:"treasury,omitzero"`
	Index    uint32 `json:"address_index"`
	Wallet   int    `json:"wallet,omitzero"`
	Address  string `json:"address"`
}

// DepositAddresses returns up to 1,000 of the treasury's deposit addresses, from an index on. They count from 1. They
// are in the wallet that is the present one at some moment during the call, so ask again each time that you show one.
//
// It gives none that the group doesn't watch, or that belongs to a closed treasury, since a payment to it would not
// be credited. No signer can substitute one: the client derives them from the charter and the chain of eras.
func (c *Client) DepositAddresses(ctx context.Context, first uint32, count int) ([]DepositAddress, error) {
	switch {
	case c.treasury == All:
		return nil, request.Errorf(CodeMalformed, "treasury", "an address belongs to one treasury: name its number")
	case first == 0:
		return nil, request.Errorf(CodeMalformed, "index", "give the address's index, from 1 up")
	case count < 1 || count > wire.MaxPage:
		return nil, request.Errorf(CodeMalformed, "count", "ask for 1 to %d addresses", wire.MaxPage)
	}
	now, err := c.RulesInForce(ctx)
	switch {
	case err != nil:
		return nil, err
	case now.Closed:
		return nil, request.Errorf(request.CodeClosed, "", "the treasury is closed for good: ask the operators which one takes deposits now")
	case uint64(first)+uint64(count)-1 > uint64(now.Policy.Addresses):
		return nil, request.Errorf(CodeNotFound, "index", "the group watches %d addresses of this treasury: have the operators raise the policy's addresses", now.Policy.Addresses)
	}
	committee := c.Committee() // after the read, which has brought it up to date
	present := &Addresses{committee.Charter.Network, committee.Wallet()}
	list := make([]DepositAddress, count)
	for i := range list {
		a := &list[i]
		a.Treasury, a.Index, a.Wallet = c.treasury, first+uint32(i), present.Wallet()
		if a.Address, err = present.Address(a.Treasury, a.Index); err != nil {
			return nil, err
		}
	}
	return list, nil
}

// Addresses derives the addresses of one of a group's wallets, and asks no signer. It is safe for concurrent use.
type Addresses struct {
	network bitcoin.Network
	wallet  *bitcoin.Wallet
}

// AddressesIn returns the addresses of any wallet that the group has had up to a committee. The founders' is 0.
// It fails for one that the committee shows to be closed. The group may have closed it since, and payments to it would then not
// be credited: a program that can reach the group should use [Client.DepositAddresses].
func AddressesIn(c *Committee, wallet int) (*Addresses, error) {
	if wallet < 0 || wallet > c.Wallet().Number() {
		return nil, fmt.Errorf("there is no wallet %d: the chain of eras leads to wallet %d", wallet, c.Wallet().Number())
	}
	if err := c.CheckOpen(wallet); err != nil {
		return nil, err
	}
	return &Addresses{c.Charter.Network, c.Wallet().At(wallet)}, nil
}

// Wallet returns the number of the wallet.
func (a *Addresses) Wallet() int { return a.wallet.Number() }

// Address returns one of a treasury's deposit addresses, which count from 1, or for index 0 its home. The group sees a
// payment to it once the treasury exists, and its policy's addresses is at least the index.
func (a *Addresses) Address(treasury, index uint32) (string, error) {
	switch {
	case treasury >= charter.MaxTreasuries:
		return "", fmt.Errorf("treasury %d is above the limit of %d", treasury, charter.MaxTreasuries-1)
	case index > charter.MaxAddresses:
		return "", fmt.Errorf("index %d is above the limit of %d", index, charter.MaxAddresses)
	case treasury == 0 && index == 0:
		return a.wallet.Address(), nil
	case a.wallet.Deriver() == nil:
		return "", fmt.Errorf("a group of more than %d members has only one address", charter.MaxSizeWithAddresses)
	}
	return bitcoin.FormatAddress(a.network, a.wallet.Deriver().Script(bitcoin.Place{Treasury: treasury, Index: index}.In(a.Wallet()))), nil
}
