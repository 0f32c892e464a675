package signer

import (
	"fmt"
	"strings"

	"quorate/internal/base/bitcoin"
)

// walletWarning says which wallet keys the signer lacks, and what else keeps it from being ready for a new wallet.
func (l *loop) walletWarning(missing []*bitcoin.Wallet) string {
	const remedy = "put its file beside the signer's keys, and send SIGHUP"
	var warnings []string
	for _, w := range missing {
		warnings = append(warnings, fmt.Sprintf("this signer has not loaded its key of wallet %d, %s, so it signs for none of that wallet's coins; %s", w.Number(), w.Key(l.self), remedy))
	}
	switch key, ledger := l.replica.AwaitsWallet(); {
	case key:
		warnings = append(warnings, "this signer has not loaded its key of the wallet that the group has voted for; "+remedy)
	case ledger:
		warnings = append(warnings, "this signer's ledger is still getting ready for the wallet that the group has voted for")
	}
	return strings.Join(warnings, "; ")
}
