// Command reads makes the Go client's calls for table.py. It takes one job a line, in JSON, and answers each with
// the number of rows that it got, which is -1 if the time ran out.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"time"

	"quorate/client"
	"quorate/internal/identity/directory"
)

// job is ways.Job.
type job struct {
	Call, Payee, Requester string
	Treasury               uint32
	Rows                   int
	IDs                    []string
	Amount                 int64
	Status                 client.Status
	Since                  time.Time
	Newest                 bool
	Until                  uint64
	Seconds                float64
}

type clients struct{ requester, approver *client.Client }

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: reads CLUSTER")
	}
	cs, jobs := clients{open("requester.pem"), open("approver.pem")}, json.NewDecoder(os.Stdin)
	for {
		var j job
		if err := jobs.Decode(&j); errors.Is(err, io.EOF) {
			return
		} else if err != nil {
			log.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(context.Background(), time.Duration(j.Seconds*float64(time.Second)))
		rows, err := cs.do(ctx, j)
		if ctx.Err() != nil {
			rows, err = -1, nil
		}
		if cancel(); err != nil {
			log.Fatal(err)
		}
		fmt.Println(rows)
	}
}

func open(keyFile string) *client.Client {
	key, err := client.LoadKey(filepath.Join(os.Args[1], keyFile))
	if err != nil {
		log.Fatal(err)
	}
	c, err := client.Open(filepath.Join(os.Args[1], directory.FileName), "", key)
	if err != nil {
		log.Fatal(err)
	}
	return c
}

func one[T any](_ T, err error) (int, error)        { return 1, err }
func count[T any](list []T, err error) (int, error) { return len(list), err }

func (cs clients) do(ctx context.Context, j job) (rows int, err error) {
	c, w := cs.requester.Treasury(j.Treasury), client.Withdrawal{ID: j.IDs[0], Address: j.Payee, Amount: j.Amount}
	switch j.Call {
	case "withdraw":
		return one(c.Withdraw(ctx, w, client.Confirmed))
	case "cancel":
		return one(c.Cancel(ctx, w.ID))
	case "approve":
		return one(cs.approver.Treasury(j.Treasury).ApproveWithdrawal(ctx, j.Requester, w))
	case "estimate":
		return count(c.Estimate(ctx, []client.Withdrawal{w}))
	case "status":
		return count(c.Status(ctx, j.IDs...))
	case "balance":
		return one(c.Balance(ctx))
	case "rules":
		return one(c.Rules(ctx))
	case "rules/history":
		return one(c.RulesHistory(ctx, 0, 0))
	case "health":
		return one(c.Health(ctx, 0))
	case "addresses":
		addresses, err := client.AddressesIn(c.Committee(), 0)
		for ; rows < j.Rows && err == nil; rows++ {
			_, err = addresses.Address(j.Treasury, uint32(rows+1))
		}
		return rows, err
	case "events":
		return events(ctx, c, j)
	}
	for p := (page{more: true}); p.more && rows < j.Rows && err == nil; rows += p.rows {
		p, err = p.following(ctx, c, j)
	}
	return rows, err
}

type page struct {
	rows        int
	next, until uint64
	more        bool
}

func (p page) following(ctx context.Context, c *client.Client, j job) (page, error) {
	switch j.Call {
	case "withdrawals":
		got, err := c.List(ctx, client.Query{Status: j.Status, After: p.next, Limit: 1000, Since: j.Since, Newest: j.Newest})
		return page{len(got.Results), got.Next, 0, got.More}, err
	case "deposits":
		got, err := c.Deposits(ctx, p.next, 1000)
		return page{len(got.Deposits), got.Next, 0, got.More}, err
	case "statement":
		got, err := c.Statement(ctx, client.Period{From: j.Since, After: p.next, Until: p.until})
		return page{len(got.Rows), got.Next, got.Until, got.More}, err
	}
	return page{}, fmt.Errorf("there is no call %q", j.Call)
}

// events reads those of one status if the job has one, and otherwise all.
func events(ctx context.Context, c *client.Client, j job) (rows int, _ error) {
	filter := client.Filter{Deposits: true}
	if j.Status != client.Unknown {
		filter = client.Filter{Statuses: []client.Status{j.Status}}
	}
	err := c.Events(ctx, 0, filter, func(e client.Event) error {
		if e.Cursor == nil {
			rows++
		}
		if rows == j.Rows || e.Cursor != nil && *e.Cursor >= j.Until {
			return io.EOF
		}
		return nil
	})
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return rows, err
}
