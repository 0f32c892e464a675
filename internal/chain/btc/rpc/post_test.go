package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/core/ledger"
)

// link stands in for the network and what lies beyond it.
type link func(*http.Request) (status int, body io.Reader, err error)

func (l link) RoundTrip(r *http.Request) (*http.Response, error) {
	status, body, err := l(r)
	if err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: status, Body: io.NopCloser(body)}, nil
}

func over(t *testing.T, l link) *Client {
	cookie := filepath.Join(t.TempDir(), "cookie")
	c, err := New(Endpoint{URL: "http://127.0.0.1:1", CookieFile: cookie})
	if err := errors.Join(err, os.WriteFile(cookie, []byte("a:b"), 0o600)); err != nil {
		t.Fatal(err)
	}
	c.http.Transport = l
	return c
}

// trickle passes on a byte each ten seconds, and falls silent after some.
type trickle struct {
	io.Reader
	ctx  context.Context
	left int
}

func (t *trickle) Read(p []byte) (int, error) {
	pause := 10 * time.Second
	if t.left--; t.left < 0 {
		pause = time.Hour
	}
	select {
	case <-time.After(pause):
		return t.Reader.Read(p[:1])
	case <-t.ctx.Done():
		return 0, t.ctx.Err()
	}
}

const seven = `[{"id":0,"result":7}]`

func TestCallsOverASlowLinkTakeAsLongAsTheyNeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := over(t, func(r *http.Request) (int, io.Reader, error) {
			_, err := io.CopyN(io.Discard, &trickle{r.Body, r.Context(), 1000}, r.ContentLength)
			return http.StatusOK, &trickle{strings.NewReader(seven), r.Context(), 1000}, err
		})
		var calls sync.WaitGroup
		for range 2 * maxPosts {
			calls.Go(func() {
				if err := c.Call(t.Context(), nil, "getblockcount"); err != nil {
					t.Error(err)
				}
			})
		}
		calls.Wait()
	})
}

func TestAnAnswerThatStopsHalfwayIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := over(t, func(r *http.Request) (int, io.Reader, error) {
			return http.StatusOK, &trickle{strings.NewReader(seven), r.Context(), 6}, nil
		})
		began := time.Now()
		_, err := c.batch(t.Context(), "getblockcount", make([][]any, 8))
		if took := time.Since(began); !errors.Is(err, ledger.ErrNoAnswer) || !strings.Contains(err.Error(), "silent") || took != time.Minute+silence {
			t.Errorf("after %v: %v", took, err)
		}
	})
}

func TestANodeThatIsDownBehindItsProxyIsNotHammered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		posts := 0
		c := over(t, func(*http.Request) (int, io.Reader, error) {
			posts++
			return http.StatusServiceUnavailable, http.NoBody, nil
		})
		if _, err := c.batch(t.Context(), "getblockcount", make([][]any, 8)); !errors.Is(err, ledger.ErrNoAnswer) || posts > 30 {
			t.Errorf("after %d posts: %v", posts, err)
		}
	})
}

func TestABatchIsSplitUntilItPasses(t *testing.T) {
	const calls, takes = 300, 20_000
	for how, refuse := range map[string]link{
		"413": func(*http.Request) (int, io.Reader, error) { return http.StatusRequestEntityTooLarge, http.NoBody, nil },
		"a page": func(*http.Request) (int, io.Reader, error) {
			return http.StatusBadRequest, strings.NewReader("<html>"), nil
		},
		"hanging up": func(*http.Request) (int, io.Reader, error) { return 0, nil, io.ErrUnexpectedEOF },
		"too long an answer": func(*http.Request) (int, io.Reader, error) {
			return http.StatusOK, strings.NewReader(strings.Repeat(" ", sharedAnswerBytes+1)), nil
		},
	} {
		t.Run(how, func(t *testing.T) {
			taken := 0
			c := over(t, func(r *http.Request) (int, io.Reader, error) {
				if r.ContentLength > postBytes+1 {
					t.Errorf("a post has %d bytes", r.ContentLength)
				}
				if r.ContentLength > takes {
					return refuse(r)
				}
				var some []struct{ ID int }
				err, answers := json.NewDecoder(r.Body).Decode(&some), ""
				for _, call := range some {
					answers += fmt.Sprintf(`,{"id":%d,"result":%d}`, call.ID, taken)
					taken++
				}
				return http.StatusOK, strings.NewReader("[" + answers[1:] + "]"), err
			})
			params := make([][]any, calls)
			for i := range params {
				params[i] = []any{strings.Repeat("0", 50*i)}
			}
			answers, err := c.batch(t.Context(), "sendrawtransaction", params)
			if err != nil || len(answers) != calls {
				t.Fatalf("%d answers: %v", len(answers), err)
			}
			for i, a := range answers {
				if string(a.Result) != fmt.Sprint(i) {
					t.Fatalf("call %d was taken as number %s", i, a.Result)
				}
			}
		})
	}
}

func TestOneClientsSlowCallsLeaveAPoolsConnectionsToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pool Pool
		var posts sync.WaitGroup
		var open atomic.Int32
		own := over(t, func(r *http.Request) (int, io.Reader, error) {
			open.Add(1)
			<-r.Context().Done()
			return 0, nil, r.Context().Err()
		})
		ctx, cancel := context.WithCancel(t.Context())
		for _, want := range []int32{maxPosts, maxConnections, maxConnections} {
			c, err := pool.Client(own.endpoint)
			if err != nil {
				t.Fatal(err)
			}
			if open.Load() == 0 {
				c.http.Transport = own.http.Transport
			}
			for range 2 * maxConnections {
				posts.Go(func() { _ = c.Call(ctx, nil, "slow") }) // it is cancelled
			}
			if synctest.Wait(); open.Load() != want {
				t.Errorf("%d posts are under way, not %d", open.Load(), want)
			}
		}
		cancel()
		posts.Wait()
	})
}
