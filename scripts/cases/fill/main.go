// Command fill gives a running test fleet a long history of real payments, for scripts/cases/reads.
//
//	go run ./scripts/cases/fill --dir results/cluster --requests 10000000
//
// Treasury 0 is the busy one, and treasury 1's few requests lie evenly among its. Amounts are small, so that a shared
// transaction needs one input. Unlike the benchmark, it keeps no record, and so needs no more memory as it goes on.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"path/filepath"
	"sync"
	"time"

	"quorate/client"
	"quorate/internal/identity/directory"
	"quorate/scripts/cases/internal/rig"
)

var (
	dir      = flag.String("dir", ".", "the fleet's `folder`")
	requests = flag.Int("requests", 1_000_000, "how many to add")
	oneIn    = flag.Int("one-in", 5000, "treasury 1 gets one request in so many")
)

func main() {
	if flag.Parse(); flag.NArg() > 0 || *oneIn < 1 {
		log.Fatal("usage: fill [FLAGS]")
	}
	if err := fill(); err != nil {
		log.Fatal(err)
	}
}

func fill() error {
	key, err := client.LoadKey(filepath.Join(*dir, "requester.pem"))
	if err != nil {
		return err
	}
	busy, err := client.Open(filepath.Join(*dir, directory.FileName), "", key)
	if err != nil {
		return err
	}
	defer busy.Close()
	ctx, fail := context.WithCancelCause(context.Background())
	defer fail(nil)
	var open sync.WaitGroup
	series := fmt.Sprint("fill", time.Now().Unix())
	rig.AsFile(ctx, *requests, func(n int, answered func()) {
		c := busy
		if n%*oneIn == 0 {
			c = busy.Treasury(1)
		}
		if n%500_000 == 0 {
			log.Print(n, " sent")
		}
		open.Add(1)
		c.Send(ctx, rig.Withdrawal(series, n), func(r client.Result, err error) {
			if answered(); err != nil {
				fail(err)
			}
			if err != nil || r.Status == client.Confirmed {
				open.Done()
			}
		})
	})
	open.Wait()
	return context.Cause(ctx)
}
