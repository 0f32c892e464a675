package treasury_test

import (
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

// A tape is a charter, a stored state and the epochs that followed it, as a test or the simulation once ran them.
// Tapes are files, so that no change to a test can move them. experiments/frozen records and chooses them.
var (
	tapes      = flag.String("tapes", "testdata/frozen", "the folder of tapes to replay")
	printTapes = flag.Bool("print-tapes", false, "print each tape's hash, and compare none")
)

// The hashes were taken on release 0.6.0. If this fails, signers would derive, answer or store different things
// from one order: the change belongs under a later plan. See [treasury.Version].
func TestFrozenPlansReplayTheirTapes(t *testing.T) {
	t.Parallel()
	want := map[string]string{}
	for line := range strings.Lines(string(must(os.ReadFile("testdata/plan6.golden")))) {
		name, hash, _ := strings.Cut(strings.TrimSpace(line), " ")
		want[name] = hash
	}
	files := must(filepath.Glob(filepath.Join(*tapes, "*.zst")))
	if !*printTapes && len(files) != len(want) {
		t.Fatalf("there are %d tapes, and %d hashes", len(files), len(want))
	}
	for _, file := range files {
		name := strings.TrimSuffix(filepath.Base(file), ".zst")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			got := replayTape(t, file)
			if *printTapes {
				fmt.Println(name, got)
			} else if got != want[name] {
				t.Errorf("got %s, want %s", got, want[name])
			}
		})
	}
}

// replayTape hashes each epoch's outcome and vote, and now and then the stored pages.
func replayTape(t *testing.T, file string) string {
	const reopenEvery, anySize = 37, 1 << 30
	decoder := must(zstd.NewReader(nil))
	defer decoder.Close()
	r := codec.NewReader(must(decoder.DecodeAll(must(os.ReadFile(file)), nil)))

	path := filepath.Join(t.TempDir(), "charter.toml")
	check(os.WriteFile(path, r.Bytes(anySize), 0o600))
	c, kv := must(charter.Load(path)), memstore.New().State
	var pages store.Batch
	for range r.Int(anySize) {
		pages.Set(r.Bytes(anySize), r.Bytes(anySize))
	}
	check(errors.Join(r.Err(), kv.Write(&pages)))

	plan, sum := must(treasury.Open(kv, c.Founding())), sha256.New()
	for n := 1; r.Len() > 0; n++ {
		epoch, in := r.Uvarint(), make([]treasury.Input, r.Int(anySize))
		for i := range in {
			in[i] = treasury.Input{Author: r.Int(c.Size()), Round: r.Uvarint(), Payload: treasury.ReadPayload(r, c), Answer: true}
		}
		check(r.Err())
		hashOutcome(sum, must(plan.Apply(epoch, in)))
		fmt.Fprintln(sum, plan.Vote().Epoch, plan.Vote().Hash)
		if n%reopenEvery == 0 || r.Len() == 0 {
			check(plan.Flush(nil))
			fmt.Fprintln(sum, dump(t, kv))
			plan = must(treasury.Open(kv, c.Founding()))
		}
	}
	return fmt.Sprintf("%x", sum.Sum(nil)[:16])
}

// hashOutcome leaves out the words for people, which may change.
func hashOutcome(sum io.Writer, out treasury.Outcome) {
	fmt.Fprintln(sum, out.Planned, out.Confirmed, out.Amended)
	for _, e := range out.Entries {
		fmt.Fprintln(sum, e.Position, e.Facts, e.Requests)
	}
	for _, batch := range out.Answers {
		for _, a := range batch {
			var objection request.Code
			if a.Err != nil {
				objection = a.Err.Code
			}
			fmt.Fprintln(sum, a.Number, a.Requester, a.ID, a.Script, int64(a.Amount), int(a.Status), a.Reviewed, a.TxID[:], a.Vout, //nolint:staticcheck // the hashes have the bytes as numbers
				string(a.Refusal), int64(a.Fee), int64(a.ReceivedAt), int64(a.ConfirmedAt), a.Retry, a.Conflict, a.TooLate != nil, string(objection))
		}
	}
}
