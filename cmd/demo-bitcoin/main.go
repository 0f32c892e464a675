// Command demo-bitcoin is "make demo-bitcoin": seven signers pay through a reorganisation, each on its own btcd node.
// Its argument is the quorate program.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/lab/regtest"
)

const depth, payments, depositIndex, funds = 3, 20, 7, 100_000_000

func main() {
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "demo-bitcoin:", err)
		os.Exit(1)
	}
}

func run() error {
	if len(os.Args) != 2 {
		return errors.New("give the path of the quorate program")
	}
	program, err := filepath.Abs(os.Args[1])
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, 15*time.Minute)
	defer cancel()
	dir, err := os.MkdirTemp("", "quorate-demo-")
	if err != nil {
		return err
	}
	fmt.Println("Building btcd, and starting seven connected regtest nodes that relay only standard transactions.")
	chain, err := regtest.Start(ctx, dir, 7, regtest.QuickRelay)
	if err == nil {
		err = errors.Join(demo(ctx, chain, program), chain.Stop())
	}
	if err != nil && !errors.Is(ctx.Err(), context.Canceled) {
		return fmt.Errorf("%w; the logs are in %s", err, dir)
	}
	return errors.Join(ctx.Err(), os.RemoveAll(dir))
}

func demo(ctx context.Context, chain *regtest.Network, program string) error {
	fmt.Printf("Founding a 5-of-7 group. Each signer has its own node, and confirms at depth %d.\n", depth)
	g, err := chain.Found(ctx, regtest.Options{Program: program, Name: "main", Nodes: [7]int{0, 1, 2, 3, 4, 5, 6}, Confirmations: depth, Addresses: 1000})
	if err != nil {
		return err
	}
	defer g.Client.Close()
	if err := deposit(ctx, chain, g); err != nil {
		return err
	}
	results, err := pay(ctx, chain, g)
	if err != nil {
		return err
	}
	for _, node := range chain.Nodes {
		if err := node.CheckPaidOnce(ctx, results); err != nil {
			return err
		}
	}
	for _, r := range results {
		fmt.Printf("  %-8s %v  %d satoshis in %s:%d\n", r.ID, r.Status, r.Amount, r.TxID, r.Vout)
	}
	fmt.Printf("\nThe blocks of all seven nodes pay each of the %d requests exactly once, with its first txid.\n", len(results))
	report, err := g.Run(ctx, "audit", "--node", g.File(0, "signer.toml"))
	if err == nil {
		fmt.Printf("\n$ quorate audit\n%s", report)
	}
	return err
}

func deposit(ctx context.Context, chain *regtest.Network, g *regtest.Group) error {
	script := g.Script(0, depositIndex)
	tx, err := chain.Pay(ctx, wire.NewTxOut(funds, script))
	if err != nil {
		return err
	}
	fmt.Printf("\nAn ordinary wallet pays %d satoshis to deposit address %d, %s,\nin %s.\n", funds, depositIndex, bitcoin.FormatAddress(bitcoin.Regtest, script), tx.TxHash())
	if err := chain.Mine(ctx, depth); err != nil {
		return err
	}
	return g.AwaitBalance(ctx, funds)
}

func pay(ctx context.Context, chain *regtest.Network, g *regtest.Group) ([]client.Result, error) {
	asked, miner := regtest.Withdrawals("demo", payments), chain.Nodes[0]
	first, err := g.Withdraw(ctx, asked, client.Submitted)
	if err != nil {
		return nil, err
	}
	mine := func(blocks int) error {
		return errors.Join(miner.AwaitMempool(ctx, first), chain.Mine(ctx, blocks), miner.CheckPaidOnce(ctx, first))
	}
	if err := mine(depth - 1); err != nil {
		return nil, err
	}
	fmt.Printf("\n%d withdrawals are submitted, and mined %d blocks deep.\n", payments, depth-1)
	if err := chain.Reorganise(ctx, depth-1); err != nil {
		return nil, err
	}
	again, err := g.Withdraw(ctx, asked, client.Submitted)
	if err != nil {
		return nil, err
	}
	for _, r := range again {
		if r.Status != client.Submitted {
			return nil, fmt.Errorf("%s is %v, though no block has it", r.ID, r.Status)
		}
	}
	fmt.Printf("A reorganisation replaces those blocks with %d empty ones. All are asked for again, and are still submitted.\n", depth)
	fmt.Printf("%d blocks later:\n\n", depth)
	if err := mine(depth); err != nil {
		return nil, err
	}
	return g.Withdraw(ctx, asked, client.Confirmed)
}
