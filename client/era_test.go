package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"quorate/internal/base/sleep"
	"quorate/internal/core/receipt"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/identity/tlsid"
	"quorate/internal/server/api"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/api/wire"
)

// post is a server whose key and whose answers a test can change.
type post struct {
	*httptest.Server
	certificate atomic.Pointer[tls.Certificate]
	handler     atomic.Pointer[http.Handler]
}

func (p *post) serve(h http.Handler) {
	p.handler.Store(&h)
	p.CloseClientConnections()
}

// seats is a group whose members change, with a server for each seat.
type seats struct {
	*testing.T
	ctx    context.Context
	group  *apitest.Group
	posts  []*post
	config Config
}

func newSeats(t *testing.T) *seats {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	s := &seats{T: t, ctx: ctx, group: apitest.New(1000)}
	s.config = Config{Charter: s.group.Charter(), Key: s.group.Secrets.Requester, KeepReceipts: true}
	for seat := range 7 {
		s.posts = append(s.posts, s.newPost(s.group.Secrets, seat))
		s.config.URLs = append(s.config.URLs, s.posts[seat].URL)
	}
	return s
}

func (s *seats) newPost(g *chartertest.Group, seat int) *post {
	p := new(post)
	p.certificate.Store(new(tlsid.Certificate(g.Keys[seat].Identity)))
	p.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { (*p.handler.Load()).ServeHTTP(w, r) }))
	p.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		return &tls.Config{Certificates: []tls.Certificate{*p.certificate.Load()}}, nil
	}}
	p.Config.ErrorLog = log.New(io.Discard, "", 0)
	p.handler.Store(new(serving(s.group)))
	p.StartTLS()
	s.Cleanup(func() { _ = p.Config.Close() })
	return p
}

// replace gives a seat to a newcomer at the leaver's address.
func (s *seats) replace(seat int) {
	next := s.group.Present().Replacing(seat, fmt.Sprint("after", s.group.Committee().Era()))
	s.group.Reseat(next)
	s.posts[seat].certificate.Store(new(tlsid.Certificate(next.Keys[seat].Identity)))
	s.posts[seat].CloseClientConnections()
}

// move gives a seat to a newcomer with a server of its own, and returns its URL. The leaver's server stays up.
func (s *seats) move(seat int, name string, onCard bool) string {
	before := s.group.Present()
	next := before.Replacing(seat, name)
	p := s.newPost(next, seat)
	if onCard {
		link, _ := next.Committee.Began()
		link.Member.API = p.URL
		var err error
		next.Committee, err = before.Committee.Next(before.Signed(link))
		require.NoError(s, err)
	}
	s.group.Reseat(next)
	return p.URL
}

func (s *seats) client(edits ...func(*Config)) *Client {
	config := s.config
	for _, edit := range edits {
		edit(&config)
	}
	c, err := New(config)
	require.NoError(s, err)
	s.Cleanup(c.Close)
	return c
}

func (s *seats) pay(c *Client, id string) Result {
	s.Helper()
	r, err := c.Withdraw(s.ctx, withdrawal(id, 1000), Confirmed)
	require.NoError(s, err)
	truth, err := s.group.Lookup(s.ctx, request.Refs("exchange", id))
	require.NoError(s, err)
	require.Equal(s, truth[0].TxID.String(), r.TxID)
	return r
}

// conspire has some seats' servers answer from a false history, with receipts that the first founders sign.
func (s *seats) conspire(posts ...int) {
	cabal := apitest.New(0) // so it refuses every withdrawal
	cabal.Deposit(1, 777)
	for _, seat := range posts {
		s.posts[seat].serve(serving(cabal))
	}
}

func (s *seats) cutOff(posts ...int) {
	for _, seat := range posts {
		s.posts[seat].serve(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	}
}

func (s *seats) restore(posts ...int) {
	for _, seat := range posts {
		s.posts[seat].serve(serving(s.group))
	}
}

// briefly returns a context for a call that must not succeed.
func (s *seats) briefly() context.Context {
	ctx, cancel := context.WithTimeout(s.ctx, 700*time.Millisecond)
	s.Cleanup(cancel)
	return ctx
}

// untilStuck returns a context that ends a while after the client has begun to wait for the last four members.
func (s *seats) untilStuck(c *Client) context.Context {
	ctx, cancel := context.WithCancel(s.ctx)
	go func() {
		defer cancel()
		for !strings.Contains(fmt.Sprint(c.roll.problem()), "lacks signer3, signer4, signer5, signer6 ") && sleep.For(ctx, time.Millisecond) {
		}
		sleep.For(ctx, 300*time.Millisecond)
	}()
	return ctx
}

func TestNoCallFailsWhileAllSevenAreReplaced(t *testing.T) {
	s := newSeats(t)
	c, ids, failures := s.client(), make(chan string, 1000), make(chan error, 1)
	go func() {
		failures <- c.Events(s.ctx, 0, Filter{Statuses: []Status{Confirmed}}, func(e Event) error {
			if e.Request != nil {
				ids <- e.Request.ID
			}
			return nil
		})
	}()
	for seat := range 7 {
		s.group.Hold(true)
		results := make(chan error, 20)
		for i := range cap(results) {
			c.Send(s.ctx, withdrawal(fmt.Sprint(seat, "-", i), 1000), func(r Result, err error) {
				if err != nil || r.Status == Confirmed {
					results <- err
				}
			})
		}
		s.replace(seat)
		s.group.Hold(false)
		seen := map[string]bool{}
		for range cap(results) {
			require.NoError(t, <-results)
			select {
			case id := <-ids:
				require.True(t, strings.HasPrefix(id, fmt.Sprint(seat, "-")) && !seen[id], "the event of %s", id)
				seen[id] = true
			case err := <-failures:
				t.Fatal(err)
			}
		}
		require.NoError(t, CheckReceiptUnder(c.Committee(), s.pay(c, fmt.Sprint(seat, "-0"))))
		require.Equal(t, s.group.Committee().Seating(), c.Committee().Seating())
	}
	require.Zero(t, c.Stats().Resent)
}

func TestAClientThatKnowsNoneOfTheKeysCatchesUpAndKeepsTheProof(t *testing.T) {
	s := newSeats(t)
	s.config.ErasFile = filepath.Join(t.TempDir(), "charter.eras")
	for seat := range 7 {
		s.replace(seat)
	}
	s.pay(s.client(), "a")
	require.EqualValues(t, 7, s.client().Committee().Era())

	require.NoError(t, os.WriteFile(s.config.ErasFile, []byte("quorate eras 1\nrubbish"), 0o600))
	_, err := New(s.config)
	require.ErrorContains(t, err, s.config.ErasFile)
}

func TestAnUnwritableFileCostsNoCall(t *testing.T) {
	s, unsaved := newSeats(t), make(chan error, 1)
	s.replace(0)
	s.pay(s.client(func(cfg *Config) {
		cfg.ErasFile, cfg.Followed = filepath.Join(t.TempDir(), "missing", "charter.eras"), func(_ *Committee, err error) { unsaved <- err }
	}), "a")
	require.Error(t, <-unsaved)
}

func TestNewcomersAreFoundByTheirCardsOrByName(t *testing.T) {
	s := newSeats(t)
	s.config.Listed = map[string]string{}
	for seat := range 7 {
		name, onCard := fmt.Sprint("new", seat), seat >= 3
		if url := s.move(seat, name, onCard); !onCard {
			s.config.Listed[name] = url
		}
	}
	s.cutOff(0, 1, 2, 3, 4, 5, 6)
	s.pay(s.client(), "a")
}

func TestARunningClientThatReachesNobodyTakesANewFile(t *testing.T) {
	s := newSeats(t)
	s.config.ErasFile = filepath.Join(t.TempDir(), "charter.eras")
	c := s.client()
	for seat := range 7 {
		s.move(seat, fmt.Sprint("new", seat), true)
	}
	s.cutOff(0, 1, 2, 3, 4, 5, 6)
	require.NoError(t, s.group.Committee().SaveChain(s.config.ErasFile))
	s.pay(c, "a")
}

func TestHealthFollowsAWrongKeyWithNoQuorum(t *testing.T) {
	s := newSeats(t)
	s.replace(0)
	s.cutOff(1, 2, 3, 4, 5, 6)
	c := s.client()
	_, err := c.Health(s.ctx, 0)
	require.NoError(t, err)
	require.EqualValues(t, 1, c.Committee().Era())
	c = s.client()
	c.Refresh(s.ctx)
	require.EqualValues(t, 1, c.Committee().Era())
}

// Each of these would believe three signers.
var questions = map[string]func(context.Context, *Client) error{
	"withdraw": func(ctx context.Context, c *Client) error {
		_, err := c.Withdraw(ctx, withdrawal("a", 1000), Pending)
		return err
	},
	"status":  func(ctx context.Context, c *Client) error { _, err := c.Status(ctx, "a"); return err },
	"refusal": func(ctx context.Context, c *Client) error { _, err := c.List(ctx, Query{Requester: "*"}); return err },
	"events": func(ctx context.Context, c *Client) error {
		return c.Events(ctx, 0, Filter{Deposits: true}, func(Event) error { return io.EOF })
	},
}

func TestALeaverAndTwoLiarsDeceiveNobody(t *testing.T) {
	for name, ask := range questions {
		t.Run(name, func(t *testing.T) {
			s := newSeats(t)
			s.move(0, "hal", true)
			s.conspire(0, 1, 2)
			s.cutOff(3, 4, 5, 6)
			absent := s.client()
			err := ask(s.untilStuck(absent), absent)
			require.Equal(t, CodeTimeout, codeOf(err), "one that has missed the change")
			require.ErrorContains(t, err, "roll call, which needs 5 members and lacks signer3, signer4, signer5, signer6")

			err = ask(s.ctx, s.client(func(cfg *Config) { cfg.RollCall = 3 }))
			require.NotEqual(t, CodeTimeout, codeOf(err), "the price of opting out")

			knowing := s.client(func(cfg *Config) { cfg.Committee, cfg.RollCall = s.group.Committee(), 1 })
			require.Equal(t, CodeTimeout, codeOf(ask(s.briefly(), knowing)), "one that has seen it")
		})
	}
}

// endorsing is an honest signer from which the liars have kept the certificate.
type endorsing struct{ *apitest.Group }

func (endorsing) EraEnded() bool { return true }

func TestSignersWhoseEraHasEndedDoNotAnswerTheRoll(t *testing.T) {
	s := newSeats(t)
	s.conspire(0, 1, 2)
	for _, p := range s.posts[3:] {
		p.serve(api.Handler(func(string) (api.Group, bool) { return endorsing{s.group}, true }))
	}
	c := s.client()
	for seat := range 7 {
		_, err := c.Health(s.ctx, seat)
		require.NoError(t, err)
	}
	_, err := c.Name(s.untilStuck(c))
	require.ErrorContains(t, err, "roll call")
}

func TestWhatLiarsSaidBeforeTheRollCallIsVoid(t *testing.T) {
	s := newSeats(t)
	s.move(0, "hal", true)
	s.conspire(0, 1, 2)
	s.cutOff(3, 4, 5, 6)
	c, paid := s.client(), make(chan Result)
	go func() { r, _ := c.Withdraw(s.ctx, withdrawal("a", 1000), Confirmed); paid <- r }()
	<-s.untilStuck(c).Done()
	s.restore(3, 4, 5, 6)
	require.Equal(t, (<-paid).TxID, s.pay(c, "a").TxID)
}

func TestAReceiptThatWasOnItsWayDuringAChangeIsVoid(t *testing.T) {
	s := newSeats(t)
	c := s.client()
	s.pay(c, "first")
	s.conspire(1)
	liar, arrived, release := *s.posts[1].handler.Load(), make(chan struct{}, 1), make(chan struct{})
	for seat, p := range s.posts {
		p.handler.Store(new(http.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case !strings.HasSuffix(r.URL.Path, "/withdrawals"):
				serving(s.group).ServeHTTP(w, r)
			case seat == 1:
				wake(arrived)
				<-release
				liar.ServeHTTP(w, r)
			default:
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		}))))
	}
	ctx, cancel := context.WithCancel(s.ctx)
	ended := make(chan error)
	go func() { _, err := c.Withdraw(ctx, withdrawal("a", 1000), Pending); ended <- err }()
	<-arrived
	s.replace(0)
	c.Refresh(s.ctx)
	close(release)
	context.AfterFunc(s.briefly(), cancel)
	require.Equal(t, CodeTimeout, codeOf(<-ended), "the leaver has signed that refusal")
}

func TestAVoteOfTheLeaverIsForgotten(t *testing.T) {
	s := newSeats(t)
	c := s.client(func(cfg *Config) { cfg.RollCall = 1 })
	heard, said := make(chan int), map[int]bool{}
	q := asking[Balance](askBalance)
	q.heard = func(signer int, _ Balance) { said[signer] = true; heard <- signer }
	q.forget, q.need = func() { clear(said) }, func() int { return 2 - len(said) }
	s.cutOff(1, 2, 3, 4, 5, 6)
	go func() { _ = consult(s.ctx, c, q); close(heard) }()
	require.Zero(t, <-heard)
	s.cutOff(0)
	s.move(0, "hal", false)
	s.restore(1, 2)
	for range heard {
	}
	require.Equal(t, map[int]bool{1: true, 2: true}, said)
}

func TestFalseChainsMoveNobody(t *testing.T) {
	s := newSeats(t)
	founders := s.group.Secrets
	s.replace(0)
	c := s.client()
	s.pay(c, "a")
	fork := founders.Replacing(1, "usurper").Replacing(2, "accomplice").Committee.Chain()
	unsigned := s.group.Present().Replacing(1, "usurper").Committee.Chain()
	unsigned[len(unsigned)-1] ^= 1
	for i, chain := range [][]byte{fork, unsigned, founders.Committee.Chain(), nil} {
		for _, liar := range s.posts[5:] {
			liar.serve(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set(wire.HeaderEra, "2")
				_ = json.MarshalWrite(w, wire.Eras{Era: 2, Chain: chain})
			}))
		}
		_, err := c.Health(s.ctx, 5)
		require.ErrorContains(t, err, "names era 2, and doesn't prove it")
		s.pay(c, fmt.Sprint(i))
		require.Equal(t, s.group.Committee().Seating(), c.Committee().Seating())
	}
}

func TestSignersWithoutTheCallAnswerTheRoll(t *testing.T) {
	s := newSeats(t)
	mux := http.NewServeMux() // as in release 0.6.0
	mux.Handle("/", serving(s.group))
	mux.HandleFunc("/v1/treasuries/{group}/eras", func(w http.ResponseWriter, r *http.Request) {
		api.Handler(nil).ServeHTTP(w, httptest.NewRequest(r.Method, "/no/such/path", nil))
	})
	for _, p := range s.posts {
		p.serve(mux)
	}
	s.cutOff(5, 6)
	_, err := s.client().Name(s.ctx)
	require.NoError(t, err)
}

func TestTheRollIsCalledAgainAfterASilenceAndNotWhileBusy(t *testing.T) {
	calmly(t, nil, func(w *world) {
		read := func() error {
			ctx, cancel := context.WithTimeout(w.Context(), 5*time.Second)
			defer cancel()
			_, err := w.client.Name(ctx)
			return err
		}
		for range 100 {
			w.must(read())
			time.Sleep(time.Second)
		}
		require.LessOrEqual(t, w.calls("eras"), 7)
		for _, e := range w.client.signers()[3:] {
			e.transport = nowhere{}
		}
		for range rollLife/time.Second - 10 { // three that keep talking don't keep the roll fresh
			w.must(read())
			time.Sleep(time.Second)
		}
		time.Sleep(10 * time.Second)
		require.ErrorContains(t, read(), "roll call")
		for _, e := range w.client.signers()[3:5] {
			e.transport = wireTo{w, e.signer}
		}
		w.must(read())
	})
}

func TestKeptReceiptsAreCheckedUnderTheirOwnEra(t *testing.T) {
	s := newSeats(t)
	c, founding := s.client(), s.group.Charter()
	first := s.pay(c, "a") // signed by five
	s.replace(0)
	second := s.pay(c, "b")
	require.NoError(t, errors.Join(CheckReceiptUnder(c.Committee(), first), CheckReceiptUnder(c.Committee(), second), CheckReceipt(founding, first)))
	require.ErrorIs(t, CheckReceipt(founding, second), ErrLaterReceipt)

	s.replace(1)
	s.replace(2)
	again := s.pay(c, "a")
	require.ErrorIs(t, CheckReceiptUnder(c.Committee(), first), ErrRetiredReceipt)
	require.NoError(t, errors.Join(CheckReceiptUnder(c.Committee(), second), CheckReceiptUnder(c.Committee(), again)))
}

func TestAReceiptThatMixesErasIsInvalid(t *testing.T) {
	s := newSeats(t)
	c, founders := s.client(), s.group.Secrets
	s.replace(6)
	r := s.pay(c, "a")
	data, err := base64.StdEncoding.DecodeString(r.Receipt)
	require.NoError(t, err)
	for i := range 3 {
		mixed, err := receipt.Decode(slices.Clone(data))
		require.NoError(t, err)
		own := mixed.Statements[i]
		mixed.Statements[i] = *founders.Committee.NewVerifier().Sign(own.Member, founders.Keys[own.Member].Identity, own.Heads)
		r.Receipt = base64.StdEncoding.EncodeToString(mixed.Append(nil))
		require.ErrorContains(t, CheckReceiptUnder(c.Committee(), r), "another committee")
	}
}

func TestAPlainAddressOnACardIsNotFollowedFromAfar(t *testing.T) {
	g := chartertest.New(5, 7)
	link, _ := g.Replacing(0, "hal").Committee.Began()
	link.Member.Hints = charter.Hints{API: "http://127.0.0.1:1"}
	next, err := g.Committee.Next(g.Signed(link))
	require.NoError(t, err)
	for before, want := range map[string]string{"https://gus.example": "https://gus.example", "http://127.0.0.1:2": link.Member.API} {
		f := follower{config: Config{Charter: g.Charter, URLs: slices.Repeat([]string{before}, 7)}}
		require.Equal(t, want, f.locate(next, 0))
	}
}

func TestANewcomerKeepsItsAddressWhenItRotates(t *testing.T) {
	founders := chartertest.New(5, 7)
	g := founders.Replacing(0, "hal")
	link, _ := g.Committee.Began()
	link.Member.Hints = charter.Hints{API: "http://127.0.0.1:1"}
	var err error
	g.Committee, err = founders.Committee.Next(founders.Signed(link))
	require.NoError(t, err)
	g = g.Seating(charter.Transition{Era: 2}, "hal", g.Heir(0, "rotated"))
	f := follower{config: Config{Charter: g.Charter, URLs: slices.Repeat([]string{"http://127.0.0.1:2"}, 7)}}
	require.Equal(t, link.Member.API, f.locate(g.Committee, 0))
}

func TestALeaverCannotPassForItsSuccessorWithoutAPin(t *testing.T) {
	g := chartertest.New(5, 7)
	for url, roots := range map[string]*x509.CertPool{"https://gus.example": x509.NewCertPool(), "http://127.0.0.1:2": nil} {
		f := follower{config: Config{Charter: g.Charter, URLs: slices.Repeat([]string{url}, 7), RootCAs: roots}}
		require.Empty(t, f.locate(g.Replacing(0, "hal").Committee, 0))
	}
}
