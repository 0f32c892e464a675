package paged

import (
	"fmt"
	"reflect"
	"unsafe"
)

// An unsharer replaces each slice and map in a value with a copy, at any depth. It is worked out once for a type,
// and lists only the places that have any. It goes by address, since reflection can't set an unexported field.
type unsharer []reference

type reference struct {
	offset   uintptr
	typ      reflect.Type // a slice or a map
	elements unsharer
}

func references(t reflect.Type, offset uintptr, path string) (u unsharer) {
	switch t.Kind() {
	case reflect.Slice, reflect.Map:
		return unsharer{{offset, t, references(t.Elem(), 0, path+"[]")}}
	case reflect.Array:
		for _, r := range references(t.Elem(), offset, path+"[]") {
			for range t.Len() {
				u = append(u, r)
				r.offset += t.Elem().Size()
			}
		}
	case reflect.Struct:
		for f := range t.Fields() {
			if f.Tag.Get("state") != "shared" {
				u = append(u, references(f.Type, offset+f.Offset, path+"."+f.Name)...)
			}
		}
	case reflect.Pointer, reflect.Interface, reflect.Func, reflect.Chan, reflect.UnsafePointer:
		if !t.Implements(reflect.TypeFor[undoesItself]()) {
			panic(fmt.Sprintf("paged: a trial could not undo a change behind %s: put that in a Box, or tag it as shared", path))
		}
	}
	return u
}

func (u unsharer) run(value unsafe.Pointer) {
	for _, r := range u {
		v := reflect.NewAt(r.typ, unsafe.Add(value, r.offset)).Elem()
		switch {
		case v.Kind() == reflect.Slice && v.Len() > 0:
			v.SetCap(v.Len())
			v.Grow(1) // which moves it, and leaves room to append
			for i := 0; i < v.Len() && r.elements != nil; i++ {
				r.elements.run(v.Index(i).Addr().UnsafePointer())
			}
		case v.Kind() == reflect.Map && !v.IsNil():
			v.Set(r.copyMap(v))
		}
	}
}

func (r reference) copyMap(m reflect.Value) reflect.Value {
	copied, element := reflect.MakeMapWithSize(r.typ, m.Len()), reflect.New(r.typ.Elem())
	for entry := m.MapRange(); entry.Next(); {
		element.Elem().SetIterValue(entry)
		r.elements.run(element.UnsafePointer())
		copied.SetMapIndex(entry.Key(), element.Elem())
	}
	return copied
}
