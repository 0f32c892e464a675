package largest

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/require"

	"quorate/client"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/ops/gateway"
	"quorate/internal/server/api"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/api/wire"
)

// connect returns a client of a group whose signers give some answers, by the last word of their paths, and stream
// the events. The real API answers all else.
func connect(t *testing.T, size int, answers map[string]any) *client.Client {
	group := apitest.Of(chartertest.New(size, size), 0)
	rest, texts := api.Handler(func(string) (api.Group, bool) { return group, true }), map[string][]byte{}
	for name, answer := range answers {
		texts[name] = encode(answer)
	}
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch name := path.Base(r.URL.Path); {
		case texts[name] == nil && name != "events":
			rest.ServeHTTP(w, r)
		case r.Header.Get(wire.HeaderWholeReasons) != wire.WithWholeReasons:
			t.Error("the client doesn't ask for whole reasons")
		case name == "events":
			stream(w, r)
		default:
			_, _ = w.Write(texts[name])
		}
	}))
	t.Cleanup(func() { _ = s.Config.Close() })
	config := client.Config{Charter: group.Charter(), Key: group.Secrets.Requester}
	for range size {
		config.URLs = append(config.URLs, s.URL)
	}
	c, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

func stream(w http.ResponseWriter, r *http.Request) {
	all := events()
	after, _ := strconv.Atoi(r.URL.Query().Get("after"))
	for _, e := range all[after:] {
		fmt.Fprintf(w, "%s\n", encode(e))
	}
	fmt.Fprintf(w, `{"cursor":%d}`+"\n", len(all))
	_ = http.NewResponseController(w).Flush()
	<-r.Context().Done()
}

// explained is a result as a client passes it on: with the reasons in the error's message.
func explained(r wire.Result) wire.Result {
	if r.Status == request.Refused {
		r.Error = wire.NewError(request.Rejected(r.Rejections.All()))
	}
	return r
}

func explainedEvents() []wire.NumberedEvent {
	all := events()
	for _, e := range all {
		if e.Request != nil {
			*e.Request = explained(*e.Request)
		}
	}
	return all
}

// patient only keeps a client that is stuck from hanging the test.
func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), wire.MaxWait)
	t.Cleanup(cancel)
	return ctx
}

func TestTheClientPassesOnEveryFieldOfTheLargestEvents(t *testing.T) {
	var got []wire.NumberedEvent
	want, done := explainedEvents(), errors.New("done")
	err := connect(t, charter.MaxSize, nil).NumberedEvents(patient(t), 0, client.Filter{}, func(e client.NumberedEvent) error {
		if e.Cursor == nil {
			got = append(got, e)
		}
		if len(got) == len(want) {
			return done
		}
		return nil
	})
	require.ErrorIs(t, err, done)
	requireSame(t, want, got)
}

// run starts a gateway that posts to a URL, and returns a way to call it.
func run(t *testing.T, c *client.Client, backEnd string) (get func(path string) io.Reader) {
	ctx, cancel := context.WithCancel(patient(t))
	state, err := gateway.OpenState(filepath.Join(t.TempDir(), "gateway"))
	require.NoError(t, err)
	t.Cleanup(state.Close)
	g := gateway.Gateway{Client: c, Token: "token"}
	if backEnd != "" {
		g.Webhook = &gateway.Webhook{Client: c, Endpoint: gateway.NewEndpoint(backEnd, nil), Log: slog.New(slog.DiscardHandler)}
		g.Webhook.Cursor, err = state.Cursor(c, 0)
		require.NoError(t, err)
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ended := make(chan error)
	go func() { ended <- g.Run(ctx, listener) }()
	t.Cleanup(func() {
		cancel()
		require.NoError(t, <-ended)
	})
	return func(path string) io.Reader {
		r, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+listener.Addr().String()+"/v1/"+path, nil)
		require.NoError(t, err)
		r.Header.Set("Authorization", "Bearer "+g.Token)
		answer, err := http.DefaultClient.Do(r)
		require.NoError(t, err)
		t.Cleanup(func() { _ = answer.Body.Close() })
		require.Equal(t, http.StatusOK, answer.StatusCode)
		return answer.Body
	}
}

func TestTheGatewayPassesOnEveryFieldOfTheLargestEvents(t *testing.T) {
	want := explainedEvents()
	posted := make(chan jsontext.Value, len(want))
	backEnd := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var m struct {
			Data jsontext.Value `json:"data"`
		}
		_ = json.UnmarshalRead(r.Body, &m)
		posted <- m.Data
	}))
	t.Cleanup(backEnd.Close)
	lines := bufio.NewReader(run(t, connect(t, charter.MaxSize, nil), backEnd.URL)("events?after=0"))
	for _, e := range want {
		var got wire.NumberedEvent
		for got.Sequence == 0 {
			line, err := lines.ReadBytes('\n')
			require.NoError(t, err)
			require.NoError(t, json.Unmarshal(line, &got))
			got.Cursor = nil
		}
		requireSame(t, e, got)

		var kinds map[string]jsontext.Value
		require.NoError(t, json.Unmarshal(encode(e.Event), &kinds))
		for kind, content := range kinds {
			select {
			case data := <-posted:
				requireSame(t, content, data)
			case <-patient(t).Done():
				t.Fatalf("the %s had no webhook", kind)
			}
		}
	}
}

// How many signers repeat a page makes no difference to its size, so these tests hear the largest group's from three.
const fewSigners = 3

func TestTheClientAndTheGatewayReadTheLargestPage(t *testing.T) {
	for _, text := range []string{`"`, ","} {
		p := page(text)
		for i := range p.Results {
			p.Results[i].Treasury = 0
		}
		var got wire.Page
		get := run(t, connect(t, fewSigners, map[string]any{"withdrawals": p}), "")
		require.NoError(t, json.UnmarshalRead(get("withdrawals?limit=1000&timeout_ms=60000"), &got))
		for i, r := range p.Results {
			p.Results[i] = explained(r)
		}
		requireSame(t, p, got)
	}
}

func TestTheClientPassesOnEveryFieldOfATreasury(t *testing.T) {
	one := full[wire.Treasury]("Successors")
	one.Successors = addresses(0, 2)
	want := wire.Treasuries{Treasuries: slices.Repeat([]wire.Treasury{one}, wire.MaxPage)}
	got, err := connect(t, fewSigners, map[string]any{"treasuries": want}).Treasuries(patient(t), 0, wire.MaxPage)
	require.NoError(t, err)
	requireSame(t, want, got)
}

func TestTheClientReadsTheLargestRules(t *testing.T) {
	for _, character := range []string{`"`, ","} {
		want := busiestRules(longestCancel(character))
		got, err := connect(t, fewSigners, map[string]any{"rules": want}).Rules(patient(t))
		require.NoError(t, err)
		requireSame(t, want, got)
	}
}
