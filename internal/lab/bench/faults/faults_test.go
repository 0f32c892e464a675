package faults

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/identity/tlsid"
	"quorate/internal/lab/bench/layout"
	"quorate/internal/lab/bench/workload"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// link returns the two ends of a TLS connection from signer 0 to signer 3.
func link(t *testing.T) (n *Network, caller, callee net.Conn) {
	n = NewNetwork()
	t.Cleanup(n.Close)
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	listener := must(tls.Listen("tcp", "127.0.0.1:0", tlsid.Server(key)))
	defer func() { _ = listener.Close() }()
	accepted := make(chan net.Conn)
	go func() {
		c := must(listener.Accept())
		_ = c.(*tls.Conn).Handshake()
		accepted <- c
	}()
	caller = must(tls.Dial("tcp", must(n.Route(0, 3, listener.Addr().String())), tlsid.Client(key.Public().(ed25519.PublicKey))))
	callee = <-accepted
	t.Cleanup(func() { _, _ = caller.Close(), callee.Close() })
	return n, caller, callee
}

func wantSilence(t *testing.T, c net.Conn) {
	t.Helper()
	_ = c.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
	if n, err := c.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %d bytes and %v through a blocked link", n, err)
	}
	_ = c.SetReadDeadline(time.Time{})
}

func wantBytes(t *testing.T, c net.Conn, want []byte) {
	t.Helper()
	got := make([]byte, len(want))
	if _, err := io.ReadFull(c, got); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("the stream is damaged: %v", err)
	}
}

func TestPartitionIsSilentAndTLSOutlivesIt(t *testing.T) {
	n, caller, callee := link(t)
	n.Apply(workload.Fault{Action: workload.Partition, Sides: [][]int{{0, 1, 2}, {3, 4, 5, 6}}})
	data := make([]byte, 16<<20) // more than the proxy holds
	must(rand.NewChaCha8([32]byte{}).Read(data))
	go func() { _, _ = caller.Write(data) }()
	must(callee.Write([]byte("back")))
	wantSilence(t, caller)
	wantSilence(t, callee)
	n.Apply(workload.Fault{Action: workload.Heal})
	wantBytes(t, callee, data)
	wantBytes(t, caller, []byte("back"))
}

func TestCutIsOneWayAndHidesAClose(t *testing.T) {
	n, caller, callee := link(t)
	n.Apply(workload.Fault{Action: workload.Cut, Signers: []int{3, 0}})
	must(caller.Write([]byte("out")))
	wantBytes(t, callee, []byte("out"))
	_ = callee.Close()
	wantSilence(t, caller)
	n.Apply(workload.Fault{Action: workload.Heal})
	if _, err := caller.Read(make([]byte, 1)); err != io.EOF {
		t.Fatalf("after the heal: %v", err)
	}
}

func TestDelayHoldsWhatItsTargetSends(t *testing.T) {
	n, caller, callee := link(t)
	n.Apply(workload.Fault{Action: workload.Delay, Signers: []int{0}, Delay: time.Hour})
	must(caller.Write([]byte("out")))
	must(callee.Write([]byte("back")))
	wantBytes(t, caller, []byte("back"))
	wantSilence(t, callee)
}

func TestStallHoldsOneDirection(t *testing.T) {
	n, caller, callee := link(t)
	n.Apply(workload.Fault{Action: workload.Stall, Signers: []int{0, 3}, Delay: time.Hour})
	must(caller.Write([]byte("out")))
	must(callee.Write([]byte("back")))
	wantBytes(t, caller, []byte("back"))
	wantSilence(t, callee)
}

func TestRandomSchedulesKeepToTheFaultModel(t *testing.T) {
	seen := map[workload.Action]bool{}
	for seed := range uint64(300) {
		schedule := Random(seed, time.Minute, 2*time.Second)
		if !reflect.DeepEqual(schedule, Random(seed, time.Minute, 2*time.Second)) {
			t.Fatalf("seed %d does not repeat", seed)
		}
		var network links
		var last time.Duration
		lostDisk, saved, down := map[int]bool{}, map[int]bool{}, map[int]workload.Action{}
		for _, f := range schedule {
			if f.At < last || f.At >= time.Minute {
				t.Fatalf("seed %d: %v at %v is out of order", seed, f, f.At)
			}
			last, seen[f.Action] = f.At, true
			network.apply(f)
			if f.Ledger {
				f.Signers = []int{-1}
			}
			for _, s := range f.Signers {
				switch {
				case f.Action == workload.Backup:
					saved[s] = true
				case f.Action == workload.Wipe, f.Action == workload.Restore && saved[s]:
					lostDisk[s] = true
				case f.Action == workload.Restore:
					t.Fatalf("seed %d: %v without a backup", seed, f)
				case f.Action == workload.Kill, f.Action == workload.Pause && down[s] == "":
					down[s] = f.Action
				case f.Action == workload.Restart && down[s] == workload.Kill, f.Action == workload.Resume && down[s] == workload.Pause:
					delete(down, s)
				}
			}
		}
		if len(lostDisk) > tolerated || len(down) > 0 || network != (links{}) {
			t.Fatalf("seed %d: lost disks %v, left down %v, in %v", seed, lostDisk, down, schedule)
		}
	}
	if len(seen) != 11 {
		t.Fatalf("only these actions were drawn: %v", seen)
	}
}

func TestALayoutDelaysAndCapsItsLinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := NewNetwork()
		n.Stage(must(layout.Load("four-sites")))
		const tenMilliseconds = 1_250_000 // bytes, at a gigabit
		for _, c := range []struct {
			from, to int
			ms       int64
		}{{0, 1, 0}, {0, 4, 45}, {0, 4, 55}, {4, 0, 45}, {6, layout.Ledger, 89}, {layout.Client, 0, 0}} {
			if got := time.Until(n.arrival(c.from, c.to, tenMilliseconds)); got != time.Duration(c.ms)*time.Millisecond {
				t.Errorf("from %d to %d took %v, not %d ms", c.from, c.to, got, c.ms)
			}
		}
	})
}
