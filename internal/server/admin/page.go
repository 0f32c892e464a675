package admin

import (
	"bytes"
	"cmp"
	"context"
	"embed"
	"errors"
	"fmt"
	"html/template"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

var (
	//go:embed web
	assets embed.FS
	//go:embed page.html
	pageText     string
	pageTemplate = template.Must(template.New("page").Funcs(formats).Parse(pageText))
)

// readTimeout bounds the page's wait for the answers that need a quorum.
const readTimeout = 3 * time.Second

// page serves the list of groups, or one group in full.
type page struct {
	groups func() []Group
	meter  meter
}

// pageData is what page.html shows.
type pageData struct {
	Groups         []groupRow
	Group          *groupDetail // nil for the list
	NoSuchTreasury bool
}

type groupRow struct {
	status
	Stages [len(stages)]stageRow
}

type stageRow struct {
	Name   string
	Ends   request.Status
	Rate   *float64 // nil until the page has been seen twice
	Wait   time.Duration
	Inside uint64
}

type groupDetail struct {
	groupRow
	Charter   *charter.Charter // nil if the signer is not running
	Shown     shown
	Others    treasuryPage
	ReadError error // why the rules and the list of treasuries are missing
	Lookup    lookup
}

// lookup is the form's question, and its answer.
type lookup struct {
	Requester, ID string
	Record        request.Record
	Barred        bool
	Address       string
	Error         error
}

func (p *page) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var data pageData
	all, query := survey(p.groups()), r.URL.Query()
	readings, name := p.meter.read(all, time.Now()), query.Get("group")
	for _, s := range all {
		row := newGroupRow(s, readings[s.Name].rates)
		if data.Groups = append(data.Groups, row); s.Name == name || name == "" && len(all) == 1 {
			data.Group = &groupDetail{groupRow: row}
		}
	}
	if data.Group == nil && name != "" {
		http.Error(w, "This process serves no group of that name.", http.StatusNotFound)
		return
	}
	code := http.StatusOK
	if g := data.Group; g != nil && !g.choose(cmp.Or(query.Get("treasury"), "0")) {
		data.NoSuchTreasury, code = true, http.StatusNotFound
	} else if g != nil {
		g.Lookup = lookup{Requester: query.Get("requester"), ID: query.Get("id")}
		listed, _ := request.ParseTreasury(cmp.Or(query.Get("list"), query.Get("treasury")))
		g.ask(r.Context(), listed)
	}
	var html bytes.Buffer
	if err := pageTemplate.Execute(&html, data); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.WriteHeader(code)
	_, _ = html.WriteTo(w)
}

func newGroupRow(s status, rates []float64) groupRow {
	row, t := groupRow{status: s}, s.Overview.Totals
	inside := [len(stages)]uint64{uint64(s.Queued), t.Received, t.Committed, t.Submitted}
	for i, stage := range stages {
		if row.Stages[i] = (stageRow{stage.Name, stage.Ends, nil, s.Waits[stage.Name], inside[i]}); rates != nil {
			row.Stages[i].Rate = &rates[i]
		}
	}
	return row
}

var errNotReady = errors.New("this signer is not ready, so its answer could be out of date")

// ask fills in what the signer answers only in agreement with its group. The list of treasuries is the part that holds listed.
func (g *groupDetail) ask(ctx context.Context, listed uint32) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	defer g.narrowHealth(ctx)
	if !g.Ready {
		g.ReadError, g.Lookup.Error = errNotReady, errNotReady
		return
	}
	read, n := make(chan treasuryPage, 1), g.Shown.Number // the read may still run after View has given up
	g.ReadError = g.Signer.View(ctx, func(t *plan.View) error {
		p, err := readTreasuries(t, n, listed)
		read <- p
		return err
	})
	if g.ReadError == nil {
		g.Others = <-read
		g.confirm(g.Others.shown)
	} else {
		g.Health = g.Signer.Health() // the first reading is older than whatever went wrong
	}
	if g.Lookup.ID != "" {
		g.Lookup.Error = g.find(ctx, &g.Lookup)
	}
}

func (g *groupDetail) find(ctx context.Context, l *lookup) error {
	if l.Requester == "" {
		return errors.New("ids belong to a requester, and none was named")
	}
	if strings.Contains(l.Requester, "/") { // it would lead to another treasury's requests
		return fmt.Errorf("no requester's name has a slash, and %s does", quote(l.Requester))
	}
	if err := request.CheckID(l.ID); err != nil {
		return err
	}
	records, err := g.Signer.Lookup(ctx, request.Refs(request.Qualify(g.Shown.Number, l.Requester), l.ID))
	if err != nil {
		return err
	}
	l.Record = records[0]
	if l.Record.Ambiguous != nil {
		return l.Record.Ambiguous
	}
	if l.Record.Status == request.Unknown {
		return g.notFound(l)
	}
	if l.Barred = l.Record.Barred(); !l.Barred {
		l.Address = bitcoin.FormatAddress(g.Charter.Network, l.Record.Script)
	}
	return nil
}

// notFound says why there is no such request. A requester that has left the policy still has its requests.
func (g *groupDetail) notFound(l *lookup) error {
	named := func(r charter.Requester) bool { return r.Name == l.Requester }
	if g.ReadError == nil && !slices.ContainsFunc(g.Shown.Rules.Policy.Requesters, named) {
		return fmt.Errorf("the policy lists no requester named %s, and that name has no request with the id %s", quote(l.Requester), quote(l.ID))
	}
	return fmt.Errorf("%s has made no request with this id, %s", quote(l.Requester), quote(l.ID))
}

// quote marks spaces that are repeated or stand at an end. A reader would overlook those, and take the text for another.
func quote(text string) string {
	if text == strings.Join(strings.Fields(text), " ") {
		return strconv.Quote(text)
	}
	return strings.ReplaceAll(strconv.Quote(text), " ", "␣") + " (␣ is a space)"
}
