package upgrade

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"quorate/client"
	"quorate/internal/base/bitcoin"
)

func payee(id string) string {
	return bitcoin.FormatAddress(bitcoin.Regtest, fmt.Appendf([]byte{0, 20}, "%20s", id))
}

// pay sends one payout file after another. Its amounts soon need change that is not confirmed yet, or
// several coins that are, and the two programs choose differently between those.
func (c *cluster) pay(loading context.Context, client int, program string) {
	time.Sleep(time.Duration(client) * 80 * time.Millisecond)
	for n := 0; loading.Err() == nil; n++ {
		rows, amounts := "id,address,amount\n", map[string]int64{}
		for i := range 10 {
			id, amount := fmt.Sprintf("c%d-f%d-r%d", client, n, i), int64(20_000+1000*i)
			if i == 0 && n < 2 {
				amount = 124e8
			} else if i == 0 {
				amount = 45e6
			}
			rows, amounts[id] = rows+fmt.Sprintf("%s,%s,%d\n", id, payee(id), amount), amount
		}
		file := filepath.Join(filepath.Dir(c.dir), fmt.Sprintf("c%d-f%d.csv", client, n))
		err := os.WriteFile(file, []byte(rows), 0o600)
		if err == nil {
			_, err = c.run(program, "withdraw", "--file", file)
		}
		if err != nil {
			c.t.Error(err)
			return
		}
		c.mu.Lock()
		c.files[client]++
		for id, amount := range amounts {
			c.amounts[id] = amount
		}
		c.mu.Unlock()
	}
}

func (c *cluster) paid() []int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.files)
}

// awaitPayments waits until each client has had a whole file paid: the one after that which is in flight.
func (c *cluster) awaitPayments() {
	c.t.Helper()
	for client, files := range c.paid() {
		c.await("payments", func() bool { return c.paid()[client] >= files+2 })
	}
	c.noteTemplates()
}

// noteTemplates checks that no request's txid has changed, and returns the requests.
func (c *cluster) noteTemplates() (results []client.Result) {
	out, err := c.run(c.clients[0], "list", "--limit", "0", "--json")
	c.must(err)
	for lines := json.NewDecoder(strings.NewReader(string(out))); lines.More(); {
		var r client.Result
		c.must(lines.Decode(&r))
		if was := c.txids[r.ID]; was != "" && was != r.TxID {
			c.t.Errorf("%s had the txid %s, and has %q", r.ID, was, r.TxID)
		}
		c.txids[r.ID], results = r.TxID, append(results, r)
	}
	return results
}

// checkReceipts has each program pay and keep a receipt, which it must accept. The present program
// accepts none that doesn't name the charter, and gets a new one in its place. It is sure to get
// one only once enough signers run it to include an honest one. Until then it must pay, and
// give a sound receipt or say that it has none.
func (c *cluster) checkReceipts(programs ...string) {
	const noReceipt = 3 // the exit code
	for _, program := range programs {
		served := len(c.upgraded) >= 3
		c.receipts++
		id := fmt.Sprint("receipt-", c.receipts)
		kept, err := c.run(program, "withdraw", "--id", id, "--to", payee(id), "--amount", "30000", "--wait", "--receipt")
		c.mu.Lock()
		c.amounts[id] = 30_000
		c.mu.Unlock()
		if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == noReceipt && program == present && !served {
			continue
		}
		c.must(err)
		file := filepath.Join(filepath.Dir(c.dir), id+".json")
		c.must(os.WriteFile(file, kept, 0o600))
		_, err = c.run(program, "receipt", file)
		c.must(err)
		if program == present {
			continue
		}
		if _, err := c.run(present, "receipt", file); err == nil || !strings.Contains(err.Error(), "under which charter") {
			c.t.Errorf("the release's receipt: %v", err)
		}
		if !served {
			continue
		}
		kept, err = c.run(present, "status", id, "--receipt")
		c.must(err)
		c.must(os.WriteFile(file, kept, 0o600))
		_, err = c.run(present, "receipt", file)
		c.must(err)
	}
}
