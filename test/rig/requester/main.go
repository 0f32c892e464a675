// Requester is a user's program on the Go client, which package rig builds against each release.
// It sends the withdrawal on each line of its input, and prints every answer that has a status.
// When the input ends, it waits for them all, and reads each one's status and the balance.
package main

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"sync"

	"quorate/client"
)

func main() {
	text, err := os.ReadFile(filepath.Join(os.Args[1], "requester.pem")) // the first releases lack LoadKey
	must(err)
	block, _ := pem.Decode(text)
	key, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	must(err)
	c, err := client.Open(filepath.Join(os.Args[1], "directory.toml"), "", key.(ed25519.PrivateKey))
	must(err)
	ctx, out := context.Background(), json.NewEncoder(os.Stdout)
	var open sync.WaitGroup
	var ids []string
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var w client.Withdrawal
		_, err := fmt.Sscan(lines.Text(), &w.ID, &w.Address, &w.Amount)
		must(err)
		ids = append(ids, w.ID)
		open.Add(1)
		c.Send(ctx, w, func(r client.Result, err error) {
			if r.Status != client.Refused {
				must(err)
			}
			must(out.Encode(r))
			if r.Status == client.Confirmed || r.Status == client.Refused {
				open.Done()
			}
		})
	}
	open.Wait()
	results, err := c.Status(ctx, ids...)
	must(err)
	for _, r := range results {
		must(out.Encode(r))
	}
	_, err = c.Balance(ctx)
	must(err)
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
