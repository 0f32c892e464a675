package largest

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"quorate/internal/core/access"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/server/api"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/api/wire"
)

// What the clients of releases 0.6.0 and 0.7.0 take. They count commas and brackets in strings too.
const oldLine, oldAnswer, oldValues = 4 << 10, 8 << 20, 1 << 18

// oneRecord is a group whose every request, and whose one event, is the same.
type oneRecord struct {
	*apitest.Group
	record request.Record
}

func (g oneRecord) Lookup(_ context.Context, refs []request.Ref) ([]request.Record, error) {
	return slices.Repeat([]request.Record{g.record}, len(refs)), nil
}

func (g oneRecord) Follow(_ context.Context, _ uint64, _ treasury.Filter, _ access.Scope, each func([]treasury.Event, uint64, bool) error) error {
	if err := each([]treasury.Event{{Record: g.record, Cursor: 1<<63 - 1}}, 1<<63-1, false); err != nil {
		return err
	}
	return context.Canceled
}

// ask returns the first line of the real API's answer.
func (g oneRecord) ask(t *testing.T, method, path string, body []byte, whole bool) []byte {
	r := httptest.NewRequestWithContext(t.Context(), method, wire.Prefix+g.Charter().Address()+"/"+path, bytes.NewReader(body))
	r.Header.Set("Authorization", wire.NewCredential(g.Secrets.Requester, g.Charter().ReadAudience(), time.Now().Add(time.Hour)).Header())
	if whole {
		r.Header.Set(wire.HeaderWholeReasons, wire.WithWholeReasons)
	}
	w := httptest.NewRecorder()
	api.Handler(func(string) (api.Group, bool) { return g, true }).ServeHTTP(w, r)
	line, _, _ := bytes.Cut(w.Body.Bytes(), []byte("\n"))
	require.Equal(t, http.StatusOK, w.Code, "%.300s", line)
	return line
}

func rejectedBy(all []request.Rejection) oneRecord {
	r := full[request.Record]("Proof", "Ambiguous")
	r.Status, r.Rejections = request.Refused, all
	return oneRecord{apitest.New(0), r}
}

func (g oneRecord) event(t *testing.T, whole bool) (line []byte, told []request.Rejection) {
	var e wire.NumberedEvent
	line = g.ask(t, http.MethodGet, "events?after=0&numbered=true", nil, whole)
	require.NoError(t, json.Unmarshal(line, &e))
	return line, e.Request.Rejections.All()
}

func TestASignersLargestEventFitsEveryClient(t *testing.T) {
	for _, text := range []string{`"`, `\`, ",", "[", "a", "é", "\u00ad", "😀"} {
		g := rejectedBy(rejections(text))
		line, told := g.event(t, true)
		require.Less(t, len(line), wire.MaxEventLine)
		require.Equal(t, g.record.Rejections, told)

		line, told = g.event(t, false)
		require.Less(t, len(line), oldLine)
		require.Len(t, told, len(g.record.Rejections))
		for i, no := range g.record.Rejections {
			start, cut := strings.CutSuffix(told[i].Reason, "…")
			require.True(t, cut && start != "" && strings.HasPrefix(no.Reason, start) && no.By == told[i].By, "%v", told[i])
		}
	}
}

// Signers of release 0.7.0 send these whole too, so a client can compare both kinds during an upgrade.
func TestPlainReasonsOfSevenAreWholeForEveryClient(t *testing.T) {
	g := rejectedBy(rejections("It is on our list, see case [7].")[:7])
	_, told := g.event(t, false)
	require.Equal(t, g.record.Rejections, told)
}

func TestASignersLargestLookUpFitsEveryClient(t *testing.T) {
	for _, text := range []string{`"`, ",", "["} {
		g := rejectedBy(rejections(text))
		question := encode(wire.Lookup{IDs: slices.Repeat([]string{strings.Repeat(",", request.MaxID)}, wire.MaxIDs)})
		require.Less(t, len(g.ask(t, http.MethodPost, "status", question, true)), wire.MaxAnswer)
		short := g.ask(t, http.MethodPost, "status", question, false)
		require.Less(t, len(short), oldAnswer)
		require.Less(t, bytes.Count(short, []byte(","))+bytes.Count(short, []byte("[")), oldValues)
	}
}
