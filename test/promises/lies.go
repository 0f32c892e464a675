package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// A falseFront stands before a liar's API for the program's own commands, which must believe none of it.
// Both liars tell the same lie at the same time, and sooner than an honest signer can answer.
type falseFront struct {
	seed      uint64
	requester string
	behind    *httputil.ReverseProxy
	told      *atomic.Int64
}

// serveLies puts the false fronts into the directory that the commands read. Signers have their own.
func (c *cluster) serveLies(seed uint64, requester string) error {
	directory, err := os.ReadFile(filepath.Join(c.dir, "directory.toml"))
	for _, liar := range firstFaces {
		listener, e := net.Listen("tcp", loopback(0))
		if e != nil {
			return e
		}
		api := loopback(c.port(liar) + 1)
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: api})
		proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
		proxy.ErrorLog = log.New(io.Discard, "", 0) // liars are killed too
		front := &falseFront{seed, requester, proxy, &c.lies}
		proxy.ModifyResponse = front.alter
		server := &http.Server{Handler: front, ReadHeaderTimeout: callTimeout}
		c.fronts = append(c.fronts, server)
		go func() { _ = server.Serve(listener) }() // until the cluster closes it
		directory = bytes.ReplaceAll(directory, []byte(api), []byte(listener.Addr().String()))
	}
	return errors.Join(err, c.write("directory.toml", string(directory)))
}

// choice is the same at both fronts for half a second.
func (f *falseFront) choice() *rand.Rand {
	return rand.New(rand.NewPCG(f.seed, uint64(time.Now().UnixMilli()/500)))
}

func (f *falseFront) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Quorate-Silent", "7") // three honest signers
	call, choice := path.Base(r.URL.Path), f.choice()
	switch lie := choice.IntN(8); {
	case lie == 0:
		_, _ = io.Copy(io.Discard, r.Body) // or the server would not notice the caller leave
		<-r.Context().Done()
	case lie == 1:
		w.WriteHeader(http.StatusBadRequest)
		_ = json.NewEncoder(w).Encode(map[string]apiError{"error": {Code: "invalid_address", Message: "a lie", Final: true}})
	case lie < 5 && (call == "withdrawals" || call == "status"): // the group never hears of it
		var asked struct {
			Withdrawals []result
			IDs         []string
		}
		_ = json.NewDecoder(r.Body).Decode(&asked) // a GET has its ids in the query
		for _, id := range append(asked.IDs, r.URL.Query()["id"]...) {
			asked.Withdrawals = append(asked.Withdrawals, result{ID: id})
		}
		for i := range asked.Withdrawals {
			asked.Withdrawals[i].Requester, asked.Withdrawals[i].Number = f.requester, 1
			falsify(&asked.Withdrawals[i], choice)
		}
		_ = json.NewEncoder(w).Encode(map[string][]result{"results": asked.Withdrawals})
	case lie < 5 && call == "approvals":
		_, _ = io.WriteString(w, "{}")
	default:
		f.behind.ServeHTTP(w, r)
		return
	}
	f.told.Add(1)
}

// alter changes a true answer, and leaves its receipts in place.
func (f *falseFront) alter(resp *http.Response) error {
	call := path.Base(resp.Request.URL.Path)
	if resp.StatusCode != http.StatusOK || call != "withdrawals" && call != "status" && call != "rules" {
		return nil
	}
	text, err := readBody(resp, nil)
	if call == "rules" {
		text = strings.NewReplacer(`"paused":true`, `"paused":false`, `"paused":false`, `"paused":true`, `"version":`, `"version":1`).Replace(text)
	} else {
		var ans struct {
			Results  []result        `json:"results"`
			Receipts json.RawMessage `json:"receipts,omitempty"`
		}
		err = errors.Join(err, json.Unmarshal([]byte(text), &ans))
		choice := f.choice()
		for i := range ans.Results {
			falsify(&ans.Results[i], choice)
		}
		altered, _ := json.Marshal(ans) // it was JSON a moment ago
		text = string(altered)
	}
	f.told.Add(1)
	resp.Body = io.NopCloser(strings.NewReader(text))
	resp.Header.Set("Content-Length", strconv.Itoa(len(text)))
	return err
}

// falsify gives a result any status, with all that makes it well formed.
func falsify(r *result, choice *rand.Rand) {
	st := status(choice.IntN(int(statuses)))
	r.Status, r.TxID, r.Vout, r.Error = st.String(), "", nil, nil
	switch st {
	case unknown:
		*r = result{ID: r.ID, Status: r.Status}
	case refused:
		r.Error = &apiError{Code: "insufficient_funds", Message: "a lie", Final: true}
	case committed, submitted, confirmed:
		r.TxID, r.Vout = fmt.Sprintf("%064x", choice.Uint64()), new(uint32)
	}
}

// useCommands pays and reads with the program's commands until the load ends. They reach the false fronts too.
func (s *session) useCommands(ctx context.Context) {
	for s.rec.now() < s.duration && sleep(ctx, 200*time.Millisecond) {
		it := item{N: s.book.reserve()}
		args := []string{"withdraw", "--id", s.tag.id(it.N), "--to", s.tag.address(it), "--amount", fmt.Sprint(it.amount())}
		if rand.IntN(3) == 0 {
			args = append(args, "--wait")
		}
		s.command(ctx, []item{it}, args)
		items, args := []item{it}, []string{"status", s.tag.id(it.N)}
		for span := it.N; span > 0; span /= 8 {
			if n := it.N - rand.IntN(span); n < items[len(items)-1].N {
				items, args = append(items, item{N: n}), append(args, s.tag.id(n))
			}
		}
		s.command(ctx, items, args)
	}
}

// command runs one, and records what it printed.
func (s *session) command(ctx context.Context, items []item, args []string) {
	e := entry{Kind: kindCommand, Signer: -1, Path: args[0], Items: items, Wait: args[len(args)-1] == "--wait", Call: s.rec.now()}
	var complaint strings.Builder
	cmd := exec.CommandContext(ctx, s.program, append(args, "--dir", s.dir, "--json")...)
	cmd.Stderr = &complaint
	printed, _ := cmd.Output() // the exit code says it
	e.Return, e.Exit, e.Note = s.rec.now(), cmd.ProcessState.ExitCode(), complaint.String()
	for line := range bytes.Lines(printed) {
		var r result
		_ = json.Unmarshal(line, &r) // the judge finds fault with an empty result
		e.Results = append(e.Results, r)
	}
	if ctx.Err() == nil {
		s.hear(ctx, e)
		s.rec.add(e)
	}
}
