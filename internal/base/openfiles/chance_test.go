package openfiles

import (
	"io"
	"net"
	"testing"
	"time"

	"quorate/internal/lab/knownbug"
)

// spentAt returns the strangers in the order in which a full port would drop them at that age.
func (l *Listener) spentAt(age time.Duration) (dropped []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	for place := l.strangers.next().place; place != nil; place = place.Next() {
		place.Value.(*conn).accepted = now
	}
	for l.strangers.size > 0 {
		c := l.spent(now.Add(age))
		if c == nil {
			break
		}
		c.leave()
		dropped = append(dropped, c.RemoteAddr().String())
	}
	return dropped
}

// beginCall returns once the server waits for a body.
func (v visitor) beginCall(t *testing.T) {
	_, err := io.WriteString(v, "POST /open HTTP/1.1\r\nHost: test\r\nContent-Length: 9\r\nExpect: 100-continue\r\n\r\n")
	must(t, err)
	must(t, v.awaitHead())
}

func TestUnfinishedCallsKeepNoStrangerWaiting(t *testing.T) {
	knownbug.Expect(t, "a newcomer would wait")
	l := serve(t, Room{Strangers: maxStrangers, Known: 1})
	visit(t, l, "").beginCall(t)
	l.await(t, 1, 0, 0)
	if len(l.spentAt(200*time.Millisecond)) == 0 {
		t.Error("in a port full of such calls, a newcomer would wait for over 200 ms")
	}
}

func TestOnlyAStrangerInACallKeepsNewcomersWaiting(t *testing.T) {
	l := serve(t, Room{Strangers: maxStrangers, Known: 1})
	calling, silent, halting := visit(t, l, ""), visit(t, l, ""), visit(t, l, "")
	calling.beginCall(t)
	_, err := io.WriteString(halting, "GET /open HT")
	must(t, err)
	l.await(t, 3, 0, 0)

	for _, step := range []struct {
		age  time.Duration
		want []net.Conn
	}{{grace - 1, nil}, {grace, []net.Conn{silent, halting}}, {250 * time.Millisecond, nil}, {time.Second, []net.Conn{calling}}} {
		got := l.spentAt(step.age)
		if len(got) != len(step.want) {
			t.Fatalf("after %v the port would drop %v, want %d", step.age, got, len(step.want))
		}
		for i, c := range step.want {
			if got[i] != c.LocalAddr().String() {
				t.Fatalf("after %v the port would drop %s, want %s", step.age, got[i], c.LocalAddr())
			}
		}
	}
}
