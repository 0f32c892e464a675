package charter

import (
	"fmt"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
)

// WalletClosure is the content of a [CloseWallet].
type WalletClosure struct {
	Wallet   int
	WriteOff bitcoin.Amount // the most that the voters give up
}

func (c WalletClosure) check() error {
	if c.Wallet < 0 || c.Wallet >= bitcoin.MaxWallets || c.WriteOff < 0 || c.WriteOff > bitcoin.MaxAmount {
		return fmt.Errorf("wallets are numbered from 0 to %d, and a write-off is from 0 to all bitcoin", bitcoin.MaxWallets-1)
	}
	return nil
}

func (c WalletClosure) append(dst []byte) []byte {
	return codec.AppendUvarint(codec.AppendInt(dst, c.Wallet), uint64(c.WriteOff))
}

func readWalletClosure(r *codec.Reader) WalletClosure {
	return WalletClosure{r.Int(bitcoin.MaxWallets - 1), bitcoin.Amount(r.Uvarint())}
}
