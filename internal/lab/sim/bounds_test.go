package sim

import (
	"reflect"
	"testing"

	"quorate/internal/base/objects"
	"quorate/internal/base/objects/objectstest"
)

func TestABackupsQueueIsMemoryAndItsStoreIsNot(t *testing.T) {
	const size = 1 << 20
	for _, bucket := range []bool{false, true} {
		v := &vault{Memory: objectstest.NewMemory(), bucket: bucket}
		v.Objects["log/head"] = make([]byte, size)
		signer := struct {
			store objects.Store
			queue []byte
		}{v.store(), make([]byte, size)}
		held := scales{seen: map[any]bool{}}
		held.add(reflect.ValueOf(signer))
		if held.bytes/size != 1 {
			t.Errorf("bucket %v: a queue of %d bytes weighs %d beside a store", bucket, size, held.bytes)
		}
	}
}
