// Command pay shows the Go client. It pays one of the treasury's own deposit addresses, and finds the deposit among the
// events. Running it again pays nothing more.
//
//	quorate dev --dir dev --addresses 1000
//	go run ./examples/pay dev
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	"quorate/client"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: pay DIR, where DIR has directory.toml and requester.pem")
	}
	if err := pay(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func pay(dir string) error {
	key, err := client.LoadKey(filepath.Join(dir, "requester.pem"))
	if err != nil {
		return err
	}
	c, err := client.Open(filepath.Join(dir, "directory.toml"), "", key)
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()

	addresses, err := c.DepositAddresses(ctx, 1, 1)
	if no, ok := errors.AsType[*client.Error](err); ok && no.Code == client.CodeNotFound {
		return errors.New("the group watches no deposit address: start a new one with 'quorate dev --addresses 1000'")
	} else if err != nil {
		return err
	}
	paid, err := c.Withdraw(ctx, client.Withdrawal{ID: "example-1", Address: addresses[0].Address, Amount: 50_000}, client.Confirmed)
	if no, ok := errors.AsType[*client.Error](err); ok && no.Final() {
		return fmt.Errorf("turned down, with the status %s: %w", paid.Status, err)
	} else if err != nil {
		return fmt.Errorf("it may still be paid, so run this again: %w", err)
	}
	fmt.Printf("%s is confirmed in %s:%d\n", paid.ID, paid.TxID, paid.Vout)
	return findDeposit(ctx, c, paid)
}

func findDeposit(ctx context.Context, c *client.Client, paid client.Result) error {
	found := errors.New("found")
	err := c.Events(ctx, 0, client.Filter{Deposits: true, Statuses: []client.Status{}}, func(e client.Event) error {
		if d := e.Deposit; d != nil && d.TxID == paid.TxID && d.Index == paid.Vout {
			fmt.Printf("%d satoshis arrived at address %d\n", d.Amount, d.AddressIndex)
			return found
		}
		return nil
	})
	if errors.Is(err, found) {
		return nil
	}
	return err
}
