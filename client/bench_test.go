package client

import (
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"testing"

	"quorate/internal/server/api"
	"quorate/internal/server/api/apitest"
)

// BenchmarkSend is the cost of a withdrawal, from Send to its confirmation, to the client and the API
// together. Run it with -cpu 1.
func BenchmarkSend(b *testing.B) {
	group := apitest.NewInstant()
	server := httptest.NewServer(api.Handler(func(string) (api.Group, bool) { return group, true }))
	defer server.Close()
	c, err := New(Config{Charter: group.Charter(), Key: group.Secrets.Requester, URLs: slices.Repeat([]string{server.URL}, 7)})
	if err == nil {
		defer c.Close()
		err = c.Warm(b.Context())
	}
	if err != nil {
		b.Fatal(err)
	}
	var done sync.WaitGroup
	room := make(chan struct{}, 20_000)
	progress := func(r Result, err error) {
		if err != nil || r.Status == Confirmed {
			<-room
			done.Done()
		}
	}
	address := apitest.Address(1)
	b.ReportAllocs()
	b.ResetTimer()
	for i := range b.N {
		room <- struct{}{}
		done.Add(1)
		c.Send(b.Context(), Withdrawal{strconv.Itoa(i), address, 1000}, progress)
	}
	done.Wait()
}
