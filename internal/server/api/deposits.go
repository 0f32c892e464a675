package api

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury"
)

func listDeposits(c *call, _ reader) error {
	after, limit, err := c.page("after", math.MaxInt64)
	if err != nil {
		return err
	}
	if err := c.expect(listWeight); err != nil {
		return err
	}
	var more bool
	deposits, err := viewAccount(c, func(a treasury.Account) (page []treasury.Deposit, err error) {
		page, more, err = a.Deposits(after, limit)
		return page, err
	})
	if err != nil {
		return err
	}
	out := []byte(`{"deposits":[`)
	for i, address := range c.addressesOf(deposits) {
		if i > 0 {
			out = append(out, ',')
		}
		out = appendDeposit(out, &deposits[i], address)
	}
	return c.succeed(fmt.Appendf(out, `],"next":%d,"more":%t}`+"\n", after+uint64(len(deposits)), more))
}

// addressesOf derives the address that each deposit paid. That is dear, so it is done off the signer's loop.
func (c *call) addressesOf(deposits []treasury.Deposit) []string {
	addresses := make([]string, len(deposits))
	var places []bitcoin.Place
	for _, d := range deposits {
		places = append(places, bitcoin.Place{Treasury: d.Treasury, Index: d.Address})
	}
	distinct := slices.Compact(slices.Clone(places))
	scripts := witnessScripts(c.group.Committee().Wallet(), distinct) // after the read, so it has each deposit's wallet
	for i, place := range places {
		if i > 0 && place == places[i-1] {
			addresses[i] = addresses[i-1]
		} else {
			addresses[i], scripts = bitcoin.FormatAddress(c.charter.Network, bitcoin.P2WSH(scripts[0])), scripts[1:]
		}
	}
	return addresses
}

func witnessScripts(present *bitcoin.Wallet, places []bitcoin.Place) (scripts [][]byte) {
	if deriver := present.Deriver(); deriver != nil {
		return deriver.WitnessScripts(places)
	}
	for _, at := range places { // the largest groups have one address in each wallet
		scripts = append(scripts, present.At(at.Wallet()).WitnessScript())
	}
	return scripts
}

// appendDeposit appends a [wire.Deposit], by hand like [appendResult].
func appendDeposit(dst []byte, d *treasury.Deposit, address string) []byte {
	dst, _ = d.TxID.AppendText(append(dst, `{"txid":"`...)) // it can't fail
	dst = strconv.AppendUint(append(dst, `","index":`...), uint64(d.Index), 10)
	dst = strconv.AppendInt(append(dst, `,"amount":`...), int64(d.Amount), 10)
	if d.Treasury != 0 {
		dst = strconv.AppendUint(append(dst, `,"treasury":`...), uint64(d.Treasury), 10)
	}
	dst = appendPlain(dst, `,"address":`, address)
	dst = strconv.AppendUint(append(dst, `,"address_index":`...), uint64(addressIndex(d)), 10)
	if wallet := d.Wallet(); wallet != 0 {
		dst = strconv.AppendInt(append(dst, `,"wallet":`...), int64(wallet), 10)
	}
	dst = appendPlain(dst, `,"origin":`, d.From.String())
	return append(appendTime(dst, `,"confirmed_at":"`, d.ConfirmedAt), '}')
}

func addressIndex(d *treasury.Deposit) uint32 {
	return bitcoin.Place{Treasury: d.Treasury, Index: d.Address}.Child()
}
