package wire

import (
	"cmp"

	"github.com/go-json-experiment/json"

	"quorate/internal/core/request"
)

// Rejections is a list in JSON. It is no slice, so that results still compare with ==. The zero value is empty.
type Rejections struct{ text string }

// All returns the rejections, in the order in which they came.
func (r Rejections) All() (all []request.Rejection) {
	if r.text != "" {
		_ = json.Unmarshal([]byte(r.text), &all) // UnmarshalJSON wrote it
	}
	return all
}

// MarshalJSON returns the list.
func (r Rejections) MarshalJSON() ([]byte, error) { return []byte(cmp.Or(r.text, "[]")), nil }

// UnmarshalJSON keeps a list in one spelling, so that equal lists compare as equal.
func (r *Rejections) UnmarshalJSON(text []byte) error {
	var all []request.Rejection
	if err := json.Unmarshal(text, &all); err != nil || len(all) == 0 {
		*r = Rejections{}
		return err
	}
	text, err := json.Marshal(all)
	r.text = string(text)
	return err
}
