package paged

import (
	"iter"

	"quorate/internal/base/store"
)

// ReadAhead follows a read that has returned err. If that lacked a page which has left the disk, it reads the items that
// were to come next, and adds the pages that those lack to the error. They can then be fetched together.
func ReadAhead[T any](err error, items iter.Seq[T], most int, read func(T)) error {
	var misses store.Misses
	if err == nil || !misses.Note(err) {
		return err
	}
	misses.Note(try(func() {
		for item := range items {
			if most--; most < 0 || !misses.Note(try(func() { read(item) })) {
				return
			}
		}
	}))
	return misses.Err()
}

func try(read func()) (err error) {
	defer Catch(&err)
	read()
	return nil
}
