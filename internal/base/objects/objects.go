// Package objects keeps named blobs somewhere other than a signer's own disk.
//
// Start with [Store]. [Folder] provides it from a file system, package s3 from a bucket, and package
// objectstest from memory.
package objects

import (
	"context"
	"errors"
	"fmt"
	"io"
)

// MaxSize is the size in bytes of the largest object that is read.
const MaxSize = 1 << 30

var (
	// ErrMissing means that the store was reached, and has no such object.
	ErrMissing = errors.New("no such object")
	// ErrExists means that a name was taken.
	ErrExists = errors.New("the object exists already")
	// ErrSilent means that a call was given up, since no byte came or went.
	ErrSilent = errors.New("the store has stopped answering")
	// ErrTooLarge means that a write was refused for its size.
	ErrTooLarge = errors.New("the store, or a proxy before it, takes no write of that size; raise its limit")
)

// Store holds objects under names of the form KIND/NAME. It is safe for concurrent use.
//
// A write is atomic, and durable once it returns. Whether it fails or not, it may take effect again at any later time.
// Some stores take only one write a second for a name.
type Store interface {
	// Prepare makes the store ready for writes of some kinds. If the caller has used the store before, it makes
	// no new one in its place.
	Prepare(ctx context.Context, used bool, kinds ...string) error
	// Put writes an object, in place of any with its name.
	Put(ctx context.Context, name string, data []byte) error
	// Create writes an object, or returns [ErrExists].
	Create(ctx context.Context, name string, data []byte) error
	// Get returns an object, or [ErrMissing].
	Get(ctx context.Context, name string) ([]byte, error)
	// List returns the whole names of all objects of a kind, in order.
	List(ctx context.Context, kind string) ([]string, error)
	// Delete removes those of the objects that exist. A crash may undo it.
	Delete(ctx context.Context, names ...string) error
	// Identify tells the objects of a kind from their copies in other stores.
	Identify(ctx context.Context, kind string) (Identity, error)
	// String says where the store is. It is the same in any working folder.
	String() string
}

// A Linker is a [Store] that can give an object a second name at no cost. If it loses power, an object that was still
// being created may be torn.
type Linker interface {
	// CreateLinked is [Store.Create], and then puts the data under an alias of the same kind. After a loss of power the
	// alias may have the data of the object before, but is never torn.
	CreateLinked(ctx context.Context, name, alias string, data []byte) error
}

// A Sizer is a [Store] whose downloads may be replaced on their way, as by a content filter.
type Sizer interface {
	// Size returns the bytes of an object by the store's listing, or [ErrMissing].
	Size(ctx context.Context, name string) (int64, error)
}

// An Identity is the same on any host, and differs for a copy at another place.
type Identity struct {
	Name string
	Born uint64 // zero if unknown: of a network's file system, one host's kernel may tell it and another's not
}

// Is reports whether two are of one store.
func (id Identity) Is(other Identity) bool {
	return id.Name == other.Name && (id.Born == other.Born || min(id.Born, other.Born) == 0)
}

// Read reads an object whose size is known.
func Read(name string, from io.Reader, size int64) ([]byte, error) {
	if size < 0 || size > MaxSize {
		return nil, fmt.Errorf("%s has %d bytes, and the limit is %d", name, size, MaxSize)
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(from, data); err != nil {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	return data, nil
}
