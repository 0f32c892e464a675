package client

import (
	"context"
	"time"
)

const overdueRead = time.Second

// places bounds the reads in progress at one signer: see [Config.MaxReads]. One that is overdue moves aside if it can,
// since it may be on a dead connection until it times out.
type places struct{ timely, overdue chan struct{} }

func newPlaces(n int) places { return places{make(chan struct{}, n), make(chan struct{}, n)} }

func (p places) enter(ctx context.Context) (leave func(), err error) {
	select {
	case p.timely <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	left := make(chan struct{})
	timer := time.AfterFunc(overdueRead, func() {
		select {
		case p.overdue <- struct{}{}:
			<-p.timely
			<-left
			<-p.overdue
		case <-left:
			<-p.timely
		}
	})
	return func() {
		if close(left); timer.Stop() {
			<-p.timely
		}
	}, nil
}
