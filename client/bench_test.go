package client

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"quorate/internal/api/apitest"
	"quorate/internal/charter/chartertest"
	"quorate/internal/sleep"
)

// echo plays a group at almost no cost, by rewriting each batch into its answer and its events.
type echo struct {
	mu   sync.Mutex
	runs [][]byte // a cursor counts these
}

func (e *echo) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch path.Base(r.URL.Path) {
	case "withdrawals":
		body, _ := io.ReadAll(r.Body)
		items := body[len(`{"withdrawals":[`) : len(body)-len(`]}`)]
		_, _ = fmt.Fprintf(w, `{"results":[%s]}`, bytes.ReplaceAll(items, []byte(`}`), []byte(`,"status":"received","requester":"exchange","number":1}`)))
		items = bytes.ReplaceAll(items, []byte(`}`), fmt.Appendf(nil, `,"status":"confirmed","requester":"exchange","number":1,"txid":"%064d"}}`, 0))
		time.AfterFunc(50*time.Millisecond, func() {
			e.mu.Lock()
			defer e.mu.Unlock()
			e.runs = append(e.runs, slices.Concat([]byte(`{"request":`), bytes.ReplaceAll(items, []byte(`},{`), []byte("}\n{\"request\":{")), []byte("\n")))
		})
	case "events":
		cursor, _ := strconv.Atoi(r.FormValue("after"))
		for sleep.For(r.Context(), 5*time.Millisecond) {
			e.mu.Lock()
			runs := e.runs[cursor:]
			e.mu.Unlock()
			for _, run := range runs {
				cursor++
				_, _ = fmt.Fprintf(w, `%s{"cursor":%d}`+"\n", run, cursor)
			}
			_, _ = fmt.Fprintf(w, `{"cursor":%d}`+"\n", cursor)
			w.(http.Flusher).Flush()
		}
	default:
		_, _ = io.WriteString(w, `{}`)
	}
}

// BenchmarkSend is the client's cost for a withdrawal, from Send to its confirmation. Run it with
// -cpu 1.
func BenchmarkSend(b *testing.B) {
	server := httptest.NewServer(new(echo))
	defer server.Close()
	group := chartertest.New(5, 7)
	c, err := New(Config{Charter: group.Charter, Key: group.Requester, URLs: slices.Repeat([]string{server.URL}, 7)})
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
