package backend

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/client"
	"quorate/internal/lab/local"
)

func TestTheExampleShowsNewAddressesAndCreditsTheOldOnes(t *testing.T) {
	t.Parallel()
	python, err := exec.LookPath("python3")
	if err != nil {
		t.Skip("the example needs python3")
	}
	s, dir := stage{t}, filepath.Join(t.TempDir(), "dev")
	cluster, err := local.Start(t.Context(), dir, local.Options{Binary: program, Addresses: 10})
	s.must(err)
	defer func() { s.must(cluster.Stop()) }()
	listen, port, quorate := "127.0.0.1:"+s.port(), s.port(), []string{program}
	example := []string{python, "../../examples/backend/backend.py", "--db", filepath.Join(dir, "backend.db"), "--gateway", listen, "--state", filepath.Join(dir, "gateway")}
	faucet := []string{program, "faucet", "--ledger", cluster.Directory().Treasuries[0].Ledger.Address, "--amount", "1000000", "--to"}
	s.start("gateway", quorate, "gateway", "--dir", dir, "--listen", listen, "--webhook", "http://127.0.0.1:"+port+"/webhook")
	s.start("back end", example, "serve", "--port", port)
	idle, err := client.Open(filepath.Join(dir, "directory.toml"), "", cluster.Requester())
	s.must(err)
	defer idle.Close()
	s.must(idle.Warm(t.Context()))

	shown := []string{s.await("bcrt1", 1, example, "address", "ann")}
	for wallet, rekeyed := range [][]int{{0}, {1, 2, 3, 4, 5, 6}} {
		s.must(cluster.Rekey(t.Context(), rekeyed))
		address := s.run(example, "address", "ann") // at once, from the same gateway
		require.NotContains(t, shown, address)
		derived, err := idle.DepositAddresses(t.Context(), 1, 1)
		s.must(err)
		require.Equal(t, []client.DepositAddress{{Index: 1, Wallet: wallet + 1, Address: address}}, derived)
		shown = append(shown, address)
	}
	for _, address := range shown {
		s.run(faucet, address)
	}
	s.await(`{"name": "ann", "balance": 3000000}`, 1, example, "show")
	s.run(example, "withdraw", "ann", "out", payee, "2500000")
	s.await(`"confirmed"`, 1, example, "show")
	s.await("3000000 deposited - 2500000 paid", 1, example, "reconcile")

	page, err := idle.Deposits(t.Context(), 0, 0)
	s.must(err)
	require.Len(t, page.Deposits, len(shown))
	for wallet, d := range page.Deposits {
		require.Equal(t, []any{shown[wallet], uint32(1), wallet}, []any{d.Address, d.AddressIndex, d.Wallet})
	}
	s.run(quorate, "audit", "--dir", dir)
}
