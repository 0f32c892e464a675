package payouts

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"quorate/client"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// clerk is a requester with its own view of the group, and a folder that it may share.
type clerk struct {
	*fakeGroup
	t       *testing.T
	sender  Sender
	results string
}

func twoClerks(t *testing.T) (a, b clerk) {
	results := ResultsBeside(filepath.Join(t.TempDir(), "p.csv"))
	return clerk{newFakeGroup(), t, Sender{fakeCharter, 0, "a"}, results}, clerk{newFakeGroup(), t, Sender{fakeCharter, 0, "b"}, results}
}

func (c clerk) prepare(text string) (*Records, *Plan, error) {
	c.t.Helper()
	records := &Records{Results: c.results, Sender: c.sender}
	if err := records.TakeTurn(c.t.Context()); err != nil {
		c.t.Fatal(err)
	}
	file, err := load(text, Statement{})
	if err == nil {
		err = records.Recall(c.t.Context(), file, fakeCharter.Network)
	}
	if err != nil {
		c.t.Fatal(err)
	}
	plan, err := Prepare(c.t.Context(), c.fakeGroup, c.sender, file, func(int64) {})
	if err != nil {
		records.EndTurn()
	}
	return records, plan, err
}

// pays calls then once the rows are sent, and before their results are written.
func (c clerk) pays(text string, then func(*Plan)) {
	c.t.Helper()
	records, plan, err := c.prepare(text)
	if err == nil {
		_, err = records.Keep(c.t.Context(), plan, func() {
			plan.Pay(c.t.Context(), client.Confirmed, func(int) {})
			then(plan)
		})
	}
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c clerk) findsOneRepeat(text string) {
	c.t.Helper()
	records, _, err := c.prepare(text)
	if records.EndTurn(); err == nil || !strings.HasSuffix(err.Error(), "--repeats 1") {
		c.t.Errorf("%q: %v", text, err)
	}
}

func hearAll(*Plan) {}

func hearNothing(p *Plan) { clear(p.Results) }

const otherPayee = "id,address,amount\nother,$B,700\n"

func TestResultsThatWereSetAsideStillShowARepeat(t *testing.T) {
	a, b := twoClerks(t)
	a.pays(fileOf("jan-1"), hearAll)
	b.pays(otherPayee, hearAll)
	b.findsOneRepeat(fileOf("jan-1"))
	b.pays(fileOf("feb-1"), hearAll)
	if entries, _ := os.ReadDir(filepath.Dir(a.results)); len(entries) != 3 {
		t.Errorf("want each list's results, and have %v", entries)
	}
}

func TestARowIsARepeatWhileAnotherRequesterSendsIt(t *testing.T) {
	a, b := twoClerks(t)
	a.pays(fileOf("jan-1"), func(*Plan) {
		b.findsOneRepeat(fileOf("jan-1"))
		b.pays(otherPayee, hearAll)
	})
	a.findsOneRepeat(otherPayee)
	b.findsOneRepeat(fileOf("jan-1"))
}

func TestARowWhoseAnswerWasLostIsARepeat(t *testing.T) {
	a, b := twoClerks(t)
	a.pays(fileOf("jan-1"), hearNothing)
	b.findsOneRepeat(fileOf("jan-1"))
	a.findsOneRepeat(fileOf("PAID"))
	a.pays(fileOf("jan-1"), hearAll)
}

func TestARunThatSentOnlySomeRowsResumesWithNoFlag(t *testing.T) {
	a, _ := twoClerks(t)
	a.pays(fileOf("jan-1", "jan-2"), hearAll)
	a.pays(fileOf("feb-1", "feb-2"), hearNothing)
	delete(a.known, "feb-2")
	a.pays(fileOf("feb-1", "feb-2"), hearAll)
	if a.known["feb-2"].Status != client.Confirmed {
		t.Error("the open row was not paid")
	}
}

func TestNoRunChecksAFileThatAnotherIsAboutToSend(t *testing.T) {
	a, b := twoClerks(t)
	records, plan, err := a.prepare(fileOf("jan-1"))
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := (&Records{Results: b.results, Sender: b.sender}).TakeTurn(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("the second run did not wait: %v", err)
	}
	if _, err := records.Keep(t.Context(), plan, func() { b.findsOneRepeat(fileOf("jan-1")) }); err != nil {
		t.Error(err)
	}
}

func TestAnInterruptedRowIsARepeatWhereverElseItsNameIsListed(t *testing.T) {
	refounded := chartertest.New(5, 7, func(c *charter.Charter) { c.Depth = 100 }).Charter
	for name, other := range map[string]Sender{
		"treasury": {fakeCharter, 1, "a"}, "group": {chartertest.New(3, 4).Charter, 0, "a"}, "charter": {refounded, 0, "a"},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := twoClerks(t)
			b.sender = other
			a.pays(fileOf("jan-1"), func(p *Plan) {
				b.findsOneRepeat(fileOf("jan-1"))
				hearNothing(p)
			})
			b.findsOneRepeat(fileOf("jan-1"))
			b.pays(otherPayee, hearAll) // which must not remove the other's list
			b.findsOneRepeat(fileOf("jan-1"))
		})
	}
}

func TestASuccessorFinishesAnInterruptedRunWithNoFlag(t *testing.T) {
	a, _ := twoClerks(t)
	a.pays(fileOf("jan-1", "jan-2"), hearNothing)
	delete(a.known, "jan-2")
	a.sender.Charter = chartertest.New(3, 4, func(c *charter.Charter) { c.PlanVersion, c.Predecessor.Address = 5, fakeCharter.Address() }).Charter
	if a.pays(fileOf("jan-1", "jan-2"), hearAll); a.known["jan-2"].Status != client.Confirmed {
		t.Error("the open row was not paid")
	}
}

func TestResultsThatASpreadsheetSavedStillCountAndAreKept(t *testing.T) {
	for name, save := range map[string]func(string) string{
		"mark and CRLF": func(text string) string { return "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n") },
		"semicolons":    strings.NewReplacer(",", ";").Replace,
		"notes":         strings.NewReplacer("\n", ",note\n").Replace,
		"title":         func(text string) string { return "January\n" + text },
		"UTF-16": func(text string) string {
			text, _ = unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(text, ",", "\t"))
			return text
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := twoClerks(t)
			a.pays(fileOf("jan-1"), hearAll)
			written, err := os.ReadFile(a.results)
			saved := save(string(written))
			if err := errors.Join(err, os.WriteFile(a.results, []byte(saved), 0o600)); err != nil {
				t.Fatal(err)
			}
			b.findsOneRepeat(fileOf("jan-1"))
			a.pays(fileOf("jan-1", "jan-2"), hearAll)
			if kept, err := os.ReadFile(stem(a.results) + ".1.csv"); string(kept) != saved {
				t.Errorf("the saved results became %q: %v", kept, err)
			}
		})
	}
}

func TestResultsThatCannotBeReadAreNotTakenForNone(t *testing.T) {
	a, _ := twoClerks(t)
	loop := stem(a.results) + ".1.csv"
	if err := os.Symlink(loop, loop); err != nil {
		t.Fatal(err)
	}
	if err := (&Records{Results: a.results, Sender: a.sender}).Recall(t.Context(), &File{}, fakeCharter.Network); !errors.Is(err, syscall.ELOOP) {
		t.Errorf("got %v", err)
	}
}

func TestResultsMayBeLargerThanTheirFile(t *testing.T) {
	rows := func(header string) io.Reader {
		parts, padding := []io.Reader{strings.NewReader(header + "\n")}, strings.Repeat("x", 64<<10)+"\n"
		for n := range maxFileMiB << 4 {
			parts = append(parts, strings.NewReader(fmt.Sprintf("2,pay-%d,%s,700,confirmed,,", n, fakeCharter.Address())), strings.NewReader(padding))
		}
		return io.MultiReader(parts...)
	}
	var f File
	if err := f.Recall(rows("row,id,address,amount,status,txid,error"), fakeCharter.Network); err != nil || len(f.earlier) != maxFileMiB<<4 {
		t.Errorf("recalled %d rows: %.200v", len(f.earlier), err)
	}
	if _, err := Load(rows("n,id,address,amount,a,b,c"), fakeCharter.Network, Statement{}); err == nil || !strings.Contains(err.Error(), "larger than 256 MiB") {
		t.Errorf("a payout file of that size: %.200v", err)
	}
}

func TestAnotherSendersRowIsARepeatThoughEveryIDHasChanged(t *testing.T) {
	a, b := twoClerks(t)
	a.pays(fileOf("000456"), hearNothing)
	b.findsOneRepeat(fileOf("456"))
	b.findsOneRepeat(fileOf("PAID"))

	a, b = twoClerks(t)
	a.pays(fileOf("000456"), hearAll)
	b.pays(otherPayee, hearAll) // which sets a's results aside
	b.findsOneRepeat(fileOf("456"))
}

func TestResultsThatWereSetAsideShowAWhollyChangedID(t *testing.T) {
	a, _ := twoClerks(t)
	a.pays(fileOf("rent"), hearAll)
	a.pays(otherPayee, hearAll)
	if _, _, err := a.prepare(fileOf("lease-1")); err == nil || !strings.Contains(err.Error(), `may be "rent", which has the same address`) {
		t.Error(err)
	}
}

func TestARefusedRowInResultsThatWereSetAsideIsNoPayment(t *testing.T) {
	a, _ := twoClerks(t)
	a.pays(fileOf("rent"), func(p *Plan) {
		p.Results[0].Status, p.Results[0].TxID = client.Refused, ""
		a.known["rent"], a.recorded[0] = p.Results[0], p.Results[0]
	})
	a.pays(otherPayee, hearAll)
	a.pays(fileOf("rent-b"), hearAll)
}

func TestASendersRunsSideBySideKeepTheirOwnLists(t *testing.T) {
	a, b := twoClerks(t)
	hurried, cancel := context.WithCancel(t.Context())
	cancel()
	a.pays(fileOf("jan-1"), func(*Plan) {
		second := &Records{Results: a.results, Sender: a.sender}
		if err := second.TakeTurn(hurried); err != nil {
			t.Fatal(err)
		}
		second.EndTurn()
		delete(a.known, "jan-1") // it is still on its way
		a.pays(otherPayee, hearAll)
		b.findsOneRepeat(fileOf("jan-1"))
		a.pays(otherPayee, hearNothing)
	})
	b.findsOneRepeat(otherPayee)
	a.pays(otherPayee, hearAll)
	if lists, _ := filepath.Glob(stem(a.results) + ".sending-*"); len(lists) > 0 {
		t.Errorf("finished runs left %v", lists)
	}
}

func TestRunsThatEndTogetherLoseNoResults(t *testing.T) {
	for range 30 {
		a, b := twoClerks(t)
		twin := clerk{newFakeGroup(), t, a.sender, a.results}
		var paid, ended sync.WaitGroup
		paid.Add(2)
		together := func(*Plan) { paid.Done(); paid.Wait() }
		ended.Go(func() { a.pays(fileOf("jan-1"), together) })
		ended.Go(func() { twin.pays(otherPayee, together) })
		ended.Wait()
		b.findsOneRepeat(fileOf("jan-1"))
		b.findsOneRepeat(otherPayee)
	}
}

func TestARowThatMayBeOnItsWayStaysOnRecordUntilItHasAnAnswer(t *testing.T) {
	a, b := twoClerks(t)
	for range 3 {
		a.pays(fileOf("000456"), hearNothing)
		delete(a.known, "000456")
		a.recorded = nil
	}
	if lists, _ := filepath.Glob(stem(a.results) + ".sending-*"); len(lists) != 1 {
		t.Errorf("interrupted runs of one file left %v", lists)
	}
	a.findsOneRepeat(fileOf("456"))
	a.pays(otherPayee, hearAll)
	a.findsOneRepeat(fileOf("456"))
	b.findsOneRepeat(fileOf("000456"))

	a.known["000456"] = client.Result{ID: "000456", Status: client.Refused} // it is cancelled
	a.pays(fileOf("456"), hearAll)
	if lists, _ := filepath.Glob(stem(a.results) + ".sending-*"); lists != nil {
		t.Errorf("answered rows stay in %v", lists)
	}
}

func TestALockTakesNoFileOfTheUsers(t *testing.T) {
	a, _ := twoClerks(t)
	a.results = filepath.Join(t.TempDir(), "march.csv")
	theirs := stem(a.results) + ".lock"
	if err := os.WriteFile(theirs, []byte("mine"), 0o600); err != nil {
		t.Fatal(err)
	}
	a.pays(fileOf("rent"), hearAll)
	if _, err := os.Stat(theirs); err != nil {
		t.Error(err)
	}
}
