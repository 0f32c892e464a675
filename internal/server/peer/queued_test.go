package peer

import "testing"

func TestALaneIsQueuedUntilItsMessagesAreWritten(t *testing.T) {
	t.Parallel()
	x, y := newHost(t), newHost(t)
	a, b := x.join(t, treasury(0), 0, y.Addr()), y.join(t, treasury(0), 1, "")
	talk(t, a, b, "hello")
	awaitBulk := func() {
		for b.next(t).lane != Bulk {
			continue // a repeat of the greeting
		}
	}
	a.Send(1, Bulk, []byte("opens the lane"))
	awaitBulk()

	var socket *socket
	x.inspect(func() int {
		socket = a.routes[1].queues[Bulk].link.socket
		return 0
	})
	release := holdWrites(socket)
	for range 3 {
		a.Send(1, Bulk, make([]byte, 1<<20))
	}
	if bulk, live := a.Queued(1, Bulk), a.Queued(1, Live); !bulk || live {
		t.Errorf("queued: bulk %v, live %v", bulk, live)
	}
	release()
	for range 3 {
		awaitBulk()
	}
	if a.Queued(1, Bulk) {
		t.Error("messages that have arrived count as queued")
	}
}
