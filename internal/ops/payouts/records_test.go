package payouts

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quorate/client"
)

// clerk is a requester with its own view of the group, and a folder that it may share.
type clerk struct {
	*fakeGroup
	t             *testing.T
	name, results string
}

func twoClerks(t *testing.T) (a, b clerk) {
	results := ResultsBeside(filepath.Join(t.TempDir(), "p.csv"))
	return clerk{newFakeGroup(), t, "a", results}, clerk{newFakeGroup(), t, "b", results}
}

func (c clerk) prepare(text string) (*Records, *Plan, error) {
	c.t.Helper()
	records := &Records{Results: c.results, Requester: c.name}
	if err := records.TakeTurn(c.t.Context()); err != nil {
		c.t.Fatal(err)
	}
	file, err := load(text, Statement{})
	if err == nil {
		err = records.Recall(file, fakeCharter.Network)
	}
	if err != nil {
		c.t.Fatal(err)
	}
	plan, err := Prepare(c.t.Context(), c.fakeGroup, file, func(int64) {})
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
		_, err = records.Keep(plan, func() {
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
	if _, _, err := c.prepare(text); err == nil || !strings.HasSuffix(err.Error(), "--repeats 1") {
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
	if entries, _ := os.ReadDir(filepath.Dir(a.results)); len(entries) != 2 {
		t.Errorf("want each clerk's results, and have %v", entries)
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
	if err := (&Records{Results: b.results}).TakeTurn(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("the second run did not wait: %v", err)
	}
	if _, err := records.Keep(plan, func() { b.findsOneRepeat(fileOf("jan-1")) }); err != nil {
		t.Error(err)
	}
}
