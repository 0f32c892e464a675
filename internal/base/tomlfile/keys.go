package tomlfile

import (
	"bytes"
	"cmp"
	"reflect"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// unknownKey is a key that has no field to go in.
type unknownKey struct {
	path   string
	offset uint32
}

// findUnknownKey returns the first one, or nil, and the lines before its expression. The decoder
// finds them too, but describes them all, and reads the whole file for each.
func findUnknownKey(data []byte, root reflect.Type) (_ *unknownKey, before []byte) {
	var p unstable.Parser
	table := place{fields: root}
	for p.Reset(data); p.NextExpression(); {
		e := p.Expression()
		var unknown *unknownKey
		if e.Kind == unstable.KeyValue {
			unknown = table.check(e)
		} else {
			table, unknown = place{fields: root}.enter(e)
		}
		if unknown != nil {
			first := e.Key()
			first.Next()
			return unknown, data[:bytes.LastIndexByte(data[:first.Node().Raw.Offset], '\n')+1]
		}
	}
	return nil, data
}

// place is a table, and the type that it is decoded into.
type place struct {
	path   string
	fields reflect.Type // nil if this is no struct, which leaves its keys to the decoder
}

// enter follows the key of a table's header or of a key-value pair.
func (p place) enter(e *unstable.Node) (place, *unknownKey) {
	for parts := e.Key(); parts.Next() && p.fields != nil; {
		name := string(parts.Node().Data)
		p.path = strings.TrimPrefix(p.path+"."+name, ".")
		field, ok := fieldFor(p.fields, name)
		if !ok {
			return p, &unknownKey{p.path, parts.Node().Raw.Offset}
		}
		p.fields = structIn(field)
	}
	return p, nil
}

// check looks at a key-value pair or a value, and at all that is inside it.
func (p place) check(n *unstable.Node) (unknown *unknownKey) {
	if n.Kind == unstable.KeyValue {
		if p, unknown = p.enter(n); unknown != nil {
			return unknown
		}
		n = n.Value()
	}
	for inside := n.Children(); unknown == nil && inside.Next(); {
		unknown = p.check(inside.Node())
	}
	return unknown
}

func fieldFor(t reflect.Type, key string) (reflect.Type, bool) {
	for _, f := range reflect.VisibleFields(t) {
		if name, _, _ := strings.Cut(f.Tag.Get("toml"), ","); strings.EqualFold(cmp.Or(name, f.Name), key) {
			return f.Type, true
		}
	}
	return nil, false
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
