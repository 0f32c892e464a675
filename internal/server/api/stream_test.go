package api

import (
	"net/http/httptest"
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

func TestAStreamKeepsNoLargeBufferBetweenRuns(t *testing.T) {
	h := unserved(t)
	s := &stream{call: newCall(httptest.NewRecorder(), h.plain("confirmations", ""))}
	s.group, s.charter, s.who = h.Group, h.Charter(), reader{listed: true, requester: "shop"}
	s.credential = wire.NewCredential(shop, h.Charter().ReadAudience(), time.Now().Add(time.Hour))
	h.must(s.entry(1, make([]request.Record, wire.MaxPage), false))
	if cap(s.lines) > callWeight || cap(s.answers) > 0 {
		t.Errorf("it keeps %d bytes and %d answers", cap(s.lines), cap(s.answers))
	}
}

func TestKeysInManyTreasuriesOpenBoundedStreamsAndLeaveRoomForAnother(t *testing.T) {
	r := &newGate().streams
	for key := range 8 {
		var taken uint32
		for h := holderIn(0, key); taken < 1e5; taken++ {
			if h.Share, h.key[0] = holderIn(taken, key).Share, byte(key); !r.take(h, callWeight) {
				break
			}
		}
		if taken < 4096>>key || r.used > sureStreams+int64(key+1)*sureShare {
			t.Fatalf("key %d opened %d, and all have %d", key, taken, r.used/callWeight)
		}
	}
}

func TestEachOfManyKeysGetsFourStreams(t *testing.T) {
	r := &newGate().streams
	for n := range uint32(10_000) {
		h, taken := holderIn(n, 0), 0
		for h.key[0], h.key[1] = byte(n), byte(n>>8); taken < 5 && r.take(h, callWeight); {
			taken++
		}
		if taken < 4 || taken > 4 && r.used > streamRoom {
			t.Fatalf("key %d opened %d", n, taken)
		}
	}
}
