package api

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/go-json-experiment/json"

	"quorate/internal/server/api/wire"
)

// Every call that the tests of this package make goes through conform, so they all hold the
// description true.

// spec is the description, made strict: an answer may have no field that it leaves out.
var spec = sync.OnceValue(func() *openapi3.T {
	doc, err := openapi3.NewLoader().LoadFromData(description)
	if err != nil {
		panic(err)
	}
	for _, path := range doc.Paths.Map() {
		for _, op := range path.Operations() {
			for _, content := range op.Responses.Status(http.StatusOK).Value.Content {
				tighten(content.Schema)
			}
		}
	}
	return doc
})

func tighten(s *openapi3.SchemaRef) {
	if s == nil {
		return
	}
	s.Value.WithoutAdditionalProperties()
	tighten(s.Value.Items)
	for _, p := range s.Value.Properties {
		tighten(p)
	}
}

func TestDescriptionListsEveryRouteAndParameter(t *testing.T) {
	if err := spec().Validate(t.Context()); err != nil {
		t.Fatal(err)
	}
	var described, served []string
	line := func(method, path string, params []string) string {
		return method + " " + path + " " + strings.Join(slices.Sorted(slices.Values(params)), ",")
	}
	for path, item := range spec().Paths.Map() {
		for method, op := range item.Operations() {
			var params []string
			for _, p := range slices.Concat(item.Parameters, op.Parameters) {
				if p.Value.In == "query" {
					params = append(params, p.Value.Name)
				}
			}
			described = append(described, line(method, path, params))
		}
	}
	for _, rt := range routes {
		served = append(served, line(rt.method, wire.Prefix+"{treasury}/"+rt.path, rt.params))
	}
	slices.Sort(described)
	slices.Sort(served)
	if !slices.Equal(described, served) {
		t.Fatalf("described %q\nserved %q", described, served)
	}
}

// conform checks an answer against the description, and its call too if all of it was accepted.
func conform(t *testing.T, r *http.Request, answer *http.Response, body []byte) {
	t.Helper()
	address, last, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, wire.Prefix), "/")
	path := wire.Prefix + "{treasury}/" + last
	item := spec().Paths.Value(path)
	if item == nil || item.GetOperation(r.Method) == nil {
		if answer.StatusCode != http.StatusNotFound {
			t.Errorf("%s %s is not described, and answered %d", r.Method, path, answer.StatusCode)
		}
		return
	}
	in := &openapi3filter.RequestValidationInput{
		Request:    r,
		PathParams: map[string]string{"treasury": address},
		Route:      &routers.Route{Spec: spec(), Path: path, PathItem: item, Method: r.Method, Operation: item.GetOperation(r.Method)},
		Options:    &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc},
	}
	if !bytes.Contains(body, []byte(`"error"`)) {
		r.Body, _ = r.GetBody()
		if err := openapi3filter.ValidateRequest(t.Context(), in); err != nil {
			t.Errorf("the call was accepted, against the description: %v", err)
		}
	}
	out := &openapi3filter.ResponseValidationInput{RequestValidationInput: in, Status: answer.StatusCode, Header: answer.Header, Body: io.NopCloser(bytes.NewReader(body))}
	if err := openapi3filter.ValidateResponse(t.Context(), out); err != nil {
		t.Errorf("the answer is not as described: %v", err)
	}
}

func conformLine(t *testing.T, schema string, line []byte) {
	t.Helper()
	var v any
	err := json.Unmarshal(line, &v)
	if err == nil {
		err = spec().Components.Schemas[schema].Value.VisitJSON(v)
	}
	if err != nil {
		t.Errorf("%s is not as described: %v", line, err)
	}
}
