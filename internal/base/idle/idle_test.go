package idle

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestACallEndsOnlyOnceItsBytesStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		silent := errors.New("silent")
		ctx, watch, stop := Limit(t.Context(), time.Second, silent)
		defer stop()
		body := watch.Body(io.NopCloser(strings.NewReader("slow")))
		for range len("slow") {
			time.Sleep(900 * time.Millisecond)
			if _, err := body.Read(make([]byte, 1)); err != nil || ctx.Err() != nil {
				t.Fatalf("a slow call got %v and %v", err, ctx.Err())
			}
		}
		<-ctx.Done()
		if cause := context.Cause(ctx); !errors.Is(cause, silent) || watch.Time() != time.Second {
			t.Errorf("it ended with %v, after %v without a byte", cause, watch.Time())
		}
	})
}
