package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net/http/httptest"
	"sync"

	"quorate/client"
	"quorate/internal/server/api"
	"quorate/internal/server/api/apitest"
)

const payee = "bcrt1qvys8qctev4jjqen0wgs8zat0wfshgefwljumjc"

// open stands in for [client.Open]. Its group has 100 coins, and pays up to 1,000,000 satoshis at a time.
func open() (c *client.Client, stop func()) {
	group := apitest.New(100)
	server := httptest.NewServer(api.Handler(func(string) (api.Group, bool) { return group, true }))
	config := client.Config{Charter: group.Charter(), Key: group.Secrets.Requester, KeepReceipts: true}
	for range config.Charter.Members {
		config.URLs = append(config.URLs, server.URL)
	}
	c, err := client.New(config)
	check(err)
	return c, func() { c.Close(); server.Close() }
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func ExampleClient_Withdraw() {
	c, stop := open()
	defer stop()

	for _, w := range []client.Withdrawal{
		{ID: "order-17", Address: payee, Amount: 50_000},
		{ID: "order-17", Address: payee, Amount: 50_000}, // a retry pays nothing more
		{ID: "order-17", Address: payee, Amount: 60_000},
		{ID: "order-18", Address: payee, Amount: 2_000_000},
	} {
		r, err := c.Withdraw(context.Background(), w, client.Confirmed)
		switch no, ok := errors.AsType[*client.Error](err); {
		case err == nil:
			fmt.Println(r.ID, r.Status)
		case ok && no.Final():
			fmt.Println(r.ID, no.Code)
		default:
			fmt.Println(r.ID, "may still be paid: send it again under the same id")
		}
	}
	// Output:
	// order-17 confirmed
	// order-17 confirmed
	// order-17 conflict
	// order-18 amount_limit
}

func ExampleClient_Send() {
	c, stop := open()
	defer stop()

	var unfinished sync.WaitGroup
	var paid int64
	for _, id := range []string{"a", "b", "c"} {
		unfinished.Add(1)
		c.Send(context.Background(), client.Withdrawal{ID: id, Address: payee, Amount: 50_000}, func(r client.Result, err error) {
			if err == nil && r.Status != client.Confirmed {
				return // only the acknowledgement
			} else if err == nil {
				paid += r.Amount
			}
			unfinished.Done()
		})
	}
	unfinished.Wait()
	fmt.Println(paid)
	// Output: 150000
}

func ExampleClient_NumberedEvents() {
	c, stop := open()
	defer stop()

	cursor := uint64(1) // store it in the same database transaction as what each event changes
	enough := errors.New("enough")
	err := c.NumberedEvents(context.Background(), cursor, client.Filter{Deposits: true}, func(e client.NumberedEvent) error {
		if e.Deposit != nil {
			cursor = e.Sequence
			fmt.Println("event", e.Sequence, "deposits", e.Deposit.Amount, "at address", e.Deposit.AddressIndex)
		}
		if cursor == 3 {
			return enough
		}
		return nil
	})
	fmt.Println(err)
	// Output:
	// event 2 deposits 2000000 at address 0
	// event 3 deposits 2000000 at address 0
	// enough
}

func ExampleCheckReceipt() {
	c, stop := open()
	defer stop()

	r, err := c.Withdraw(context.Background(), client.Withdrawal{ID: "order-17", Address: payee, Amount: 50_000}, client.Confirmed)
	check(err)
	fmt.Println(client.CheckReceipt(c.Charter(), r) == nil)
	r.Amount++
	fmt.Println(client.CheckReceipt(c.Charter(), r) == nil)
	// Output:
	// true
	// false
}
