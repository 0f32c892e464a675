package request

import (
	"testing"

	"github.com/go-json-experiment/json"
)

func TestABodyOfTheWrongShapeIsExplainedInTermsOfJSON(t *testing.T) {
	for body, want := range map[string]string{
		`{"id":"a"}`:      `unknown field "id"`,
		`{"ids":"a"}`:     `the value of "ids" has the wrong type, or is out of range`,
		`{"ids":["a",7]}`: `the value of "ids/1" has the wrong type, or is out of range`,
		`{"count":-1}`:    `the value of "count" has the wrong type, or is out of range`,
		`{"key":"!!!!"}`:  `the value of "key": illegal base64 data at input byte 0`,
		`["a"]`:           `the body must be a JSON object`,
	} {
		var into struct {
			IDs   []string `json:"ids"`
			Count uint32   `json:"count"`
			Key   []byte   `json:"key"`
		}
		got := Malformed(json.Unmarshal([]byte(body), &into, json.RejectUnknownMembers(true)))
		if got.Code != CodeMalformed || got.Message != want {
			t.Errorf("%s: got %v, want %s", body, got, want)
		}
	}
}
