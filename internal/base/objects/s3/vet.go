package s3

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// A proxy or a firewall may answer in the server's place, with a page of its own and any status. The library would take such a
// page for a write that succeeded, an empty listing, or an object that is missing. So an answer from which a caller
// concludes something must have the form that S3 gives it. Other refusals are errors, whoever sends them.

var errNotTheStore = errors.New("the answer is not in S3's form, so a proxy or a firewall may have given it in the store's place")

// vettedBytes is how much of a body is looked at.
const vettedBytes = 4 << 10

// vetted fails a call whose answer is not the server's.
type vetted struct{ http.RoundTripper }

func (v vetted) RoundTrip(request *http.Request) (*http.Response, error) {
	answer, err := v.RoundTripper.RoundTrip(request)
	if err != nil || answer.StatusCode/100 != 2 && answer.StatusCode != http.StatusNotFound {
		return answer, err
	}
	start, err := io.ReadAll(io.LimitReader(answer.Body, vettedBytes))
	if err == nil && !hasForm(request, answer, start) {
		err = fmt.Errorf("%w: HTTP %d: %.100q", errNotTheStore, answer.StatusCode, start)
	}
	if err != nil {
		_ = answer.Body.Close()
		return nil, err
	}
	answer.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(start), answer.Body), answer.Body}
	return answer, nil
}

// hasForm judges an answer that has the status 404, or that of a success, by the start of its body.
func hasForm(request *http.Request, answer *http.Response, start []byte) bool {
	switch query := request.URL.Query(); {
	case answer.StatusCode == http.StatusNotFound:
		var told struct{ Code string }
		return rootOf(start) == "Error" && xml.Unmarshal(start, &told) == nil && told.Code != ""
	case request.Method == http.MethodPut: // its ETag is not always the MD5, as under a KMS
		return answer.Header.Get("ETag") != "" && len(bytes.TrimSpace(start)) == 0
	case query.Has("list-type"):
		return strings.HasPrefix(rootOf(start), "List")
	case query.Has("location"): // which the library keeps for good; servers differ in what they put around it
		return bytes.Contains(start, []byte("<LocationConstraint"))
	}
	return !strings.HasPrefix(answer.Header.Get("Content-Type"), "text/html") // an object may hold anything: see [store.checkDownloads]
}

// rootOf returns the name of a text's first XML element, or "".
func rootOf(text []byte) string {
	for decoder := xml.NewDecoder(bytes.NewReader(text)); ; {
		token, err := decoder.Token()
		if err != nil {
			return ""
		} else if element, ok := token.(xml.StartElement); ok {
			return element.Name.Local
		}
	}
}
