package backup

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/objects"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/lab/knownbug"
)

// behindNginx takes no write over 1 MiB, which is that proxy's default.
type behindNginx struct{ objects.Store }

func (b behindNginx) Put(ctx context.Context, name string, data []byte) error {
	if len(data) > 1<<20 {
		return objects.ErrTooLarge
	}
	return b.Store.Put(ctx, name, data)
}

func TestPacksAreHalvedUntilTheStoreTakesThem(t *testing.T) {
	knownbug.Expect(t, "takes no write of that size")
	s := newSigner(t, chartertest.New(5, 7), 0)
	s.place.Store = behindNginx{s.store}
	s.restart()
	s.change(0, all)
	s.play(1)
	for range 10 {
		s.wait(longestRest)
	}
	require.NoError(t, s.stream.Problem())
	s.save()
}
