package tomlfile

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// maxFreeKeys bounds the keys that name no field, as in a map. The decoder compares each with all before it.
// It is more than a directory can have treasuries.
const maxFreeKeys = 20_000

// badKey is a key that has no field to go in, or whose field another key fills. The decoder matches
// fields in any case, so of "deny" and "Deny" the later would silently replace the earlier.
type badKey struct {
	problem string
	offset  uint32
}

func unknownKey(path string) string { return fmt.Sprintf("unknown key %.200q", path) }

// findBadKey returns the first one, or nil, and the lines before its expression. The decoder
// finds unknown keys too, but describes them all, and reads the whole file for each.
func findBadKey(data []byte, root reflect.Type) (_ *badKey, before []byte) {
	var p unstable.Parser
	top := place{fields: root, spelt: map[string]string{}, free: new(int)}
	table := top
	for p.Reset(data); p.NextExpression(); {
		e := p.Expression()
		var bad *badKey
		if e.Kind == unstable.KeyValue {
			bad = table.check(e)
		} else if table, bad = top.enter(e); e.Kind == unstable.ArrayTable {
			table.beginRow()
		}
		if bad != nil {
			first := e.Key()
			first.Next()
			return bad, data[:bytes.LastIndexByte(data[:first.Node().Raw.Offset], '\n')+1]
		}
	}
	return nil, data
}

// place is a table, and the type that it is decoded into.
type place struct {
	path   string            // in the fields' own names
	fields reflect.Type      // nil if this is no struct, which leaves its keys to the decoder
	spelt  map[string]string // the whole file's, by path: the key that has filled each field
	free   *int              // the whole file's count of other keys
}

// enter follows the key of a table's header or of a key-value pair.
func (p place) enter(e *unstable.Node) (place, *badKey) {
	for parts := e.Key(); parts.Next(); {
		key, at := string(parts.Node().Data), parts.Node().Raw.Offset
		if p.fields == nil {
			if *p.free++; *p.free > maxFreeKeys {
				return p, &badKey{fmt.Sprintf("%q has more than %d keys", p.path, maxFreeKeys), at}
			}
			continue
		}
		name, field := fieldFor(p.fields, key)
		p.path = strings.TrimPrefix(p.path+"."+name, ".")
		if field == nil {
			return p, &badKey{unknownKey(p.path), at}
		}
		if earlier, ok := p.spelt[p.path]; ok && earlier != key {
			return p, &badKey{fmt.Sprintf("%q would replace %q above; keep one, or join them", key, earlier), at}
		}
		p.spelt[p.path], p.fields = key, structIn(field)
	}
	return p, nil
}

// beginRow starts the next table of a list.
func (p place) beginRow() {
	inside := p.path + "."
	maps.DeleteFunc(p.spelt, func(path, _ string) bool { return strings.HasPrefix(path, inside) })
}

// check looks at a key-value pair or a value, and at all that is inside it.
func (p place) check(n *unstable.Node) (bad *badKey) {
	if n.Kind == unstable.KeyValue {
		if p, bad = p.enter(n); bad != nil {
			return bad
		}
		n = n.Value()
	}
	for inside := n.Children(); bad == nil && inside.Next(); {
		if n.Kind == unstable.Array && p.fields != nil {
			p.beginRow()
		}
		bad = p.check(inside.Node())
	}
	return bad
}

// fieldFor returns the name and type of the key's field, or else the key and nil.
func fieldFor(t reflect.Type, key string) (string, reflect.Type) {
	for _, f := range reflect.VisibleFields(t) {
		tag, _, _ := strings.Cut(f.Tag.Get("toml"), ",")
		if name := strings.ToLower(cmp.Or(tag, f.Name)); name == strings.ToLower(key) {
			return name, f.Type
		}
	}
	return key, nil
}

// structIn returns the struct that t is, points to or lists, or nil.
func structIn(t reflect.Type) reflect.Type {
	for t.Kind() == reflect.Pointer || t.Kind() == reflect.Slice {
		t = t.Elem()
	}
	if t.Kind() != reflect.Struct {
		return nil
	}
	return t
}
