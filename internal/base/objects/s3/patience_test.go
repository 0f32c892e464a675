package s3

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/objects"
)

// timed runs a call in simulated time. op gets the number of its try, and when that began.
func timed(t *testing.T, c call, op func(ctx context.Context, n int32, at time.Duration) error) (took time.Duration, tried int32, err error) {
	synctest.Test(t, func(t *testing.T) {
		var count atomic.Int32
		began := time.Now()
		_, err = patiently(t.Context(), &Server{transport: new(http.Transport)}, c, func(ctx context.Context) (struct{}, error) {
			return struct{}{}, op(ctx, count.Add(1), time.Since(began))
		})
		took, tried = time.Since(began), count.Load()
	})
	return took, tried, err
}

func after(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestACallEndsWithinASecondOfARepair(t *testing.T) {
	for repair := 50 * time.Millisecond; repair < 9*time.Second; repair += 330 * time.Millisecond {
		took, _, err := timed(t, call{}, func(ctx context.Context, _ int32, at time.Duration) error {
			if at < repair {
				return after(ctx, time.Hour)
			}
			return nil
		})
		require.NoError(t, err)
		require.LessOrEqual(t, took, repair+time.Second)
	}
}

func TestASlowServerGetsItsTimeThoughItRefusesOtherTries(t *testing.T) {
	took, _, err := timed(t, call{}, func(ctx context.Context, n int32, _ time.Duration) error {
		if n%2 == 0 {
			return errors.New("a write of that name is under way")
		}
		return after(ctx, 8*time.Second)
	})
	require.NoError(t, err)
	require.Equal(t, 8*time.Second, took)
}

func TestASilentCallIsGivenUp(t *testing.T) {
	for c, tries := range map[call]int32{{}: 10, {once: true}: 1} {
		took, tried, err := timed(t, c, func(ctx context.Context, _ int32, _ time.Duration) error { return after(ctx, time.Hour) })
		require.ErrorIs(t, err, objects.ErrSilent)
		require.Equal(t, giveUpAfter.least, took)
		require.Equal(t, tries, tried)
	}
}

// trickle is a link that takes and gives a byte every half second.
type trickle struct{ io.Reader }

func (s trickle) Read(p []byte) (int, error) {
	time.Sleep(time.Second / 2)
	return iotest.OneByteReader(s.Reader).Read(p)
}

func (trickle) RoundTrip(r *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(trickle{r.Body})
	return &http.Response{Body: io.NopCloser(trickle{strings.NewReader(string(body))})}, err
}

func TestACallLastsForAsLongAsBytesMove(t *testing.T) {
	took, tried, err := timed(t, call{}, func(ctx context.Context, _ int32, _ time.Duration) error {
		request := &http.Request{Body: io.NopCloser(strings.NewReader(strings.Repeat("x", 1000)))}
		answer, err := watched{trickle{}}.RoundTrip(request.WithContext(ctx))
		if err != nil {
			return err
		}
		_, err = io.ReadAll(answer.Body)
		return errors.Join(err, answer.Body.Close())
	})
	require.NoError(t, err)
	require.Greater(t, took, 15*time.Minute)
	require.EqualValues(t, 1, tried)
}

// Signing a URL sends nothing, since the region is in the host's name.
func TestAnEndpointOfAWSIsKept(t *testing.T) {
	for _, host := range []string{"s3.eu-west-1.amazonaws.com", "s3.dualstack.eu-west-1.amazonaws.com"} {
		s, err := NewServer("https://"+host, "", Fixed(Key{ID: "id", Secret: "secret"}))
		require.NoError(t, err)
		s.transport.DialContext = func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("nothing may be sent") }
		at, err := s.core.PresignedGetObject(t.Context(), "backups", "a", time.Minute, nil)
		require.NoError(t, err)
		require.Equal(t, "backups."+host, at.Host)
	}
}
