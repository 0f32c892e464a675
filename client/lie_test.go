package client

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"quorate/internal/server/api/wire"
)

// Lies are generated from what honest signers said. Every value in every line is removed, given
// another type, pushed to its limits, and swapped for each other value seen under the same name. Every
// object gains each field that its like had elsewhere. So a new field is tried with no change here.

// lie replaces the value at one place in a path's lines, wherever they have the place's parent.
type lie struct {
	path   string
	place  []any // of names and indexes
	change change
}

type change struct {
	name  string
	apply func(old any) any // nil is an absent value
}

func (l lie) String() string { return fmt.Sprintf("%s%v %.60s", l.path, l.place, l.change.name) }

// raw is JSON, or not, that is sent as it is.
type raw string

func (r raw) MarshalJSON() ([]byte, error) { return []byte(r), nil }

func becomes(text string) change { return change{text, func(any) any { return raw(text) }} }

func parse(line []byte) (v any) {
	d := json.NewDecoder(bytes.NewReader(line))
	d.UseNumber()
	if err := d.Decode(&v); err != nil {
		panic(err)
	}
	return v
}

func encode(v any) string {
	if r, ok := v.(raw); ok {
		return string(r)
	}
	text, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return string(text)
}

func (l lie) tell(line []byte) []byte {
	told := replace(parse(line), l.place, l.change)
	if told == nil {
		return nil
	}
	return []byte(encode(told) + "\n")
}

func replace(v any, place []any, c change) any {
	if len(place) == 0 {
		return c.apply(v)
	}
	switch parent := v.(type) {
	case map[string]any:
		name, _ := place[0].(string)
		if parent[name] = replace(parent[name], place[1:], c); parent[name] == nil {
			delete(parent, name)
		}
	case []any:
		if i, ok := place[0].(int); ok && i < len(parent) {
			parent[i] = replace(parent[i], place[1:], c)
			return slices.DeleteFunc(parent, func(item any) bool { return item == nil })
		}
	}
	return v
}

// walk calls visit with every value in v, its place, and the name that it stands under.
func walk(v any, place []any, name string, visit func(v any, place []any, name string)) {
	visit(v, place, name)
	switch parent := v.(type) {
	case map[string]any:
		for field, child := range parent {
			walk(child, append(slices.Clip(place), field), field, visit)
		}
	case []any:
		for i, child := range parent {
			walk(child, append(slices.Clip(place), i), name+"[]", visit)
		}
	}
}

// corpus is the lines that honest signers sent.
type corpus struct {
	mu     sync.Mutex
	values map[string]map[string]bool // by name: each value's text
	fields map[string]map[string]bool // by an object's name: those of its fields
}

func note(sets map[string]map[string]bool, name, member string) {
	if sets[name] == nil {
		sets[name] = map[string]bool{}
	}
	sets[name][member] = true
}

func (c *corpus) add(line []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	walk(parse(line), nil, "", func(v any, _ []any, name string) {
		note(c.values, name, encode(v))
		object, _ := v.(map[string]any)
		for field := range object {
			note(c.fields, name, field)
		}
	})
}

// others returns values that were seen under a name: all if they are few, as codes and statuses are.
func (c *corpus) others(name string) (changes []change) {
	seen := slices.Sorted(maps.Keys(c.values[name]))
	step := 1
	if name != "error" && name != "code" && name != "status" {
		step = 1 + len(seen)/4
	}
	for i := 0; i < len(seen); i += step {
		changes = append(changes, becomes(seen[i]))
	}
	return changes
}

// lies returns the lies about some lines of one path.
func (c *corpus) lies(path string, lines [][]byte) []lie {
	all := map[string]lie{}
	add := func(place []any, changes []change) {
		for _, ch := range changes {
			all[fmt.Sprint(place, ch.name)] = lie{path, place, ch}
		}
	}
	for _, line := range lines {
		walk(parse(line), nil, "", func(v any, place []any, name string) {
			add(place, slices.Concat(c.others(name), distortions(v)))
			if object, ok := v.(map[string]any); ok && len(place) > 0 {
				for field := range c.fields[name] {
					if object[field] == nil {
						add(append(slices.Clip(place), field), c.others(field))
					}
				}
			}
		})
	}
	for _, failure := range c.others("error") {
		add(nil, []change{becomes(`{"error":` + failure.name + `}`)})
	}
	add(nil, []change{becomes(`{"results":[`), becomes(strings.Repeat("[", 100_000)), becomes(`{"results":[` + strings.Repeat("{},", wire.MaxValues) + `{}]}`)})
	return slices.SortedFunc(maps.Values(all), func(a, b lie) int { return strings.Compare(a.String(), b.String()) })
}

// on returns a change of values of one type.
func on[T any](name string, apply func(T) any) change {
	return change{name, func(old any) any {
		if v, ok := old.(T); ok {
			return apply(v)
		}
		return old
	}}
}

func shifted(by int64) change {
	return on(fmt.Sprintf("%+d", by), func(n json.Number) any {
		i, _ := n.Int64()
		return i + by
	})
}

func distortions(v any) []change {
	changes := []change{{"removed", func(any) any { return nil }}, becomes("null"), becomes("[[]]")}
	switch v.(type) {
	case json.Number:
		return append(changes, shifted(1), shifted(-1), becomes("0"), becomes("-1"), becomes("9223372036854775807"), becomes("1e400"))
	case string:
		return append(changes, becomes(`""`), becomes(`"\u001b[2J`+strings.Repeat("x", 3000)+`"`),
			on("upper case", func(s string) any { return strings.ToUpper(s) }),
			on("one character", func(s string) any { return s[:len(s)/2] + "0" + s[min(len(s), len(s)/2+1):] }))
	case bool:
		return append(changes, on("flipped", func(b bool) any { return !b }))
	case []any:
		return append(changes, becomes("[]"),
			on("twice", func(list []any) any { return slices.Repeat(list, 2) }),
			on("reversed", func(list []any) any { slices.Reverse(list); return list }))
	}
	return append(changes, becomes("{}"))
}
