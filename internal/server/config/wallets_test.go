package config

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/identity/keys"
)

func TestWalletKeysComeFromTheListAndFromBesideTheKeys(t *testing.T) {
	dir := folder(t)
	lock, listed, beside := &keys.Lock{File: filepath.Join(dir, "secret")}, chartertest.Stranger("listed"), chartertest.Stranger("beside")
	must(t, keys.SaveWallets(filepath.Join(dir, "wallet.key"), []*keys.Signer{listed}, lock))
	must(t, keys.SaveWallets(WalletKeyName(filepath.Join(dir, "member.key"), beside.Wallet.Public()), []*keys.Signer{beside, listed}, lock))
	c, err := check(t, dir, `"member.key"`, `["member.key", "wallet.key"]`)
	must(t, err)
	k, err := c.Unlock(c.Seats[0], c.Lock())
	must(t, err)
	require.Equal(t, []bitcoin.PrivateKey{listed.Wallet, beside.Wallet}, k.Older)

	for list, problem := range map[string]string{
		`[]`: "want the path", `["member.key", 3]`: "want the path", `7`: "want the path",
		`["member.key", "plain.key"]`: "not encrypted", `["member.key", "absent.key"]`: "absent.key", `["wallet.key"]`: "not a signer's keys",
	} {
		_, err := check(t, dir, `"member.key"`, list)
		require.ErrorContains(t, err, problem, list)
	}
}
