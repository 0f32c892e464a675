package sched

import (
	"testing"
	"testing/synctest"
	"time"
)

type slowWriter struct{}

func (slowWriter) WriteAt(data []byte, _ int64) (int, error) {
	time.Sleep(time.Second)
	return len(data), nil
}

func TestASlowWriteIsTheDisksTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s Syncer
		if _, err := s.WriteAt(slowWriter{}, nil, 0); err != nil || s.Spent() != time.Second {
			t.Errorf("it spent %v: %v", s.Spent(), err)
		}
	})
}
