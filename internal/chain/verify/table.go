package verify

import (
	"runtime"
	"sync"

	curve "github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/ethereum/go-ethereum/crypto/secp256k1"

	"quorate/internal/base/bitcoin"
	"quorate/internal/crypto/lanes"
)

// generatorWidth gives the one table that all wallets share 19 rows, in 10 MB.
const generatorWidth = 14

var generator = sync.OnceValue(func() *lanes.Table {
	_, g := curve.Generators()
	return newTable(g, generatorWidth)
})

func keyPoint(key bitcoin.PublicKey) (p curve.G1Affine) {
	x, y := secp256k1.DecompressPubkey(key[:])
	p.X.SetBigInt(x)
	p.Y.SetBigInt(y)
	return p
}

func newTable(p curve.G1Affine, width int) *lanes.Table {
	return lanes.NewTable(p, width, func() {
		// Only a wide table can wait. Until the others exist, a busy node falls further behind.
		if width == wideWidth {
			runtime.Gosched()
		}
	})
}
