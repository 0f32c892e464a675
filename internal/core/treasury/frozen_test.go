package treasury_test

import (
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

// A tape is a charter, a stored state and the epochs that followed it, as a test or the simulation once ran them.
// In place of an epoch it may have a chain of eras, under whose last committee the state is opened again.
// Tapes are files, so that no change to a test can move them. experiments/frozen records and chooses them.
var (
	tapes      = flag.String("tapes", "", "print the hashes of this folder's tapes, as the latest frozen release has them")
	frozenSets = []frozenSet{
		{"testdata/frozen", "testdata/plan6.golden", playAsRelease6},
		{"testdata/frozen7", "testdata/plan7.golden", playAsRelease7},
	}
)

// A frozenSet is the tapes whose hashes were taken on one release.
type frozenSet struct {
	folder, golden string
	open           func(store.KV, *charter.Committee) player
}

// A player applies epochs to a state, and hashes what they give.
type player struct {
	apply func(sum io.Writer, epoch uint64, in []treasury.Input)
	flush func(*store.Batch) error
}

// If this fails, signers would derive, answer or store different things from one order: the change belongs under a
// later plan. See [treasury.Version].
func TestFrozenPlansReplayTheirTapes(t *testing.T) {
	t.Parallel()
	if *tapes != "" {
		for _, file := range must(filepath.Glob(filepath.Join(*tapes, "*.zst"))) {
			fmt.Println(tapeName(file), frozenSets[len(frozenSets)-1].replay(t, file))
		}
		return
	}
	for _, set := range frozenSets {
		want := map[string]string{}
		for line := range strings.Lines(string(must(os.ReadFile(set.golden)))) {
			name, hash, _ := strings.Cut(strings.TrimSpace(line), " ")
			want[name] = hash
		}
		files := must(filepath.Glob(filepath.Join(set.folder, "*.zst")))
		if len(files) != len(want) || len(files) == 0 {
			t.Fatalf("%s has %d tapes, and %d hashes", set.folder, len(files), len(want))
		}
		for _, file := range files {
			t.Run(filepath.Base(set.folder)+"-"+tapeName(file), func(t *testing.T) {
				t.Parallel()
				if got := set.replay(t, file); got != want[tapeName(file)] {
					t.Errorf("got %s, want %s", got, want[tapeName(file)])
				}
			})
		}
	}
}

func tapeName(file string) string { return strings.TrimSuffix(filepath.Base(file), ".zst") }

// replay hashes what each epoch gives, and now and then the stored pages.
func (set frozenSet) replay(t *testing.T, file string) string {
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

	var playing *player
	committee, sum := c.Founding(), sha256.New()
	stop := func() {
		if playing != nil {
			check(playing.flush(new(store.Batch)))
			fmt.Fprintln(sum, dump(t, kv))
			playing = nil
		}
	}
	for applied := 0; r.Len() > 0; {
		epoch := r.Uvarint()
		if epoch == 0 {
			stop()
			committee = must(committee.Follow(r.Bytes(anySize)))
			continue
		}
		in := make([]treasury.Input, r.Int(anySize))
		for i := range in {
			in[i] = treasury.Input{Author: r.Int(c.Size()), Round: r.Uvarint(), Payload: treasury.ReadPayload(r, c), Answer: true}
		}
		check(r.Err())
		if playing == nil {
			playing = new(set.open(kv, committee))
		}
		playing.apply(sum, epoch, in)
		if applied++; applied%reopenEvery == 0 {
			stop()
		}
	}
	stop()
	return fmt.Sprintf("%x", sum.Sum(nil)[:16])
}

// playAsRelease6 hashes each epoch's outcome and vote.
func playAsRelease6(kv store.KV, c *charter.Committee) player {
	t := must(treasury.Open(kv, c))
	return player{flush: t.Flush, apply: func(sum io.Writer, epoch uint64, in []treasury.Input) {
		hashOutcome(sum, must(t.Apply(epoch, in)))
		fmt.Fprintln(sum, t.Vote().Epoch, t.Vote().Hash)
	}}
}

// playAsRelease7 also hashes the ends of eras, rejections, and what a runner adds: the tree of receipts, and its trail.
func playAsRelease7(kv store.KV, c *charter.Committee) player {
	runner := must(plan.Open(kv, c, nil))
	return player{flush: runner.Flush, apply: func(sum io.Writer, epoch uint64, in []treasury.Input) {
		result := must(runner.Apply(epoch, in))
		hashOutcome(sum, result.Outcome)
		t := runner.Treasury()
		fmt.Fprintln(sum, t.Vote().Epoch, t.Vote().Hash, t.Busy(), result.EndsEra)
		if result.Replaces != nil {
			fmt.Fprintf(sum, "%x\n", result.Replaces.Append(nil))
		}
		if result.Facts != nil {
			fmt.Fprintf(sum, "%x\n", result.Facts.Root())
		}
		for _, a := range slices.Concat(result.Answers...) {
			fmt.Fprintln(sum, a.Adopted)
			for _, rejection := range a.Rejections {
				fmt.Fprintf(sum, "%q %q\n", rejection.By, rejection.Reason)
			}
		}
	}}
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
