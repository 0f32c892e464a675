package bitcoin

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/client"
	"quorate/internal/lab/regtest"
)

func TestABumpedPaymentConfirmsThroughAReorganisationAndTheBooksTieItsChild(t *testing.T) {
	w := start(t)
	s, asked := w.openShop(), regtest.Withdrawals("slow", 1)
	asked[0].Amount = coin / 2
	id := asked[0].ID
	paid, err := w.Withdraw(w.ctx, asked, client.Submitted)
	w.must(err)
	w.refuses("whole number", "bump", id)
	w.refuses("no request with this id", "bump", "typo", "--fee-rate", "50")
	w.refuses("max_fee_rate", "bump", id, "--fee-rate", "100000")
	for range 2 {
		require.Contains(t, w.run("bump", id, "--fee-rate", "50"), "at least 50")
	}
	var answer struct{ Results []client.Result }
	text, err := s.call("POST", "withdrawals", `{"withdrawals":[{"id":"`+id+`","bump":80}]}`)
	w.must(err)
	w.must(json.Unmarshal([]byte(text), &answer))
	require.True(t, answer.Results[0].Error == nil && answer.Results[0].TxID == paid[0].TxID, text)

	w.awaitMempoolOf(3)
	w.mine(depth - 1)
	w.prints("(too_late)", "bump", id, "--fee-rate", "80")
	w.must(w.chain.Reorganise(w.ctx, depth-1))
	w.awaitMempoolOf(3)
	w.mine(depth)
	w.prints(": confirmed", "status", id)
	w.must(w.miner.CheckPaidOnce(w.ctx, paid))

	books, err := w.Client.Statement(w.ctx, client.Period{})
	w.must(err)
	var children int
	var fees, size int64
	for _, row := range books.Rows {
		if fees += row.Fee; row.SpeedsUp == paid[0].TxID && row.Kind == "child" {
			children++
		}
	}
	for _, tx := range w.blocks()[w.tip().Height-depth].Transactions[1:] {
		size += int64(3*tx.SerializeSizeStripped()+tx.SerializeSize()+3) / 4
	}
	require.Equal(t, 2, children)
	require.True(t, fees >= 80*size && fees < 85*size, "%d satoshis for %d vbytes", fees, size) // the plan allows for the longest signatures
	require.Equal(t, 2, strings.Count(w.run("statement"), ","+paid[0].TxID+",\n"))
	require.Contains(t, w.run("events", "--after", "0", "--follow=false", "--transactions"), " of "+paid[0].TxID)
	w.as(0, "audit")
}

func (w *world) awaitMempoolOf(transactions int) {
	w.Helper()
	w.must(regtest.Await(w.ctx, func() error {
		ids, err := w.miner.Mempool(w.ctx)
		if err == nil && len(ids) != transactions {
			err = fmt.Errorf("the miner has %d transactions, not %d", len(ids), transactions)
		}
		return err
	}))
}
