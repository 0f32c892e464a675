package main

import (
	"context"
	"fmt"
	"os"
	"time"
)

// endEras has the operators end eras beside the faults, for as long as the load lasts. The end of an era is no outage, so
// every limit on waits holds across it. The run is incomplete unless as many end as --eras says.
func (s *session) endEras(ctx context.Context) {
	if s.eras == 0 {
		return
	}
	o, first := &operators{session: s, ctx: ctx}, s.latestEra(ctx)
	var ended uint64
	for pause := s.duration / time.Duration(4*s.eras); sleep(ctx, pause) && s.rec.now() < s.duration; {
		s.oneEra.Lock()
		s.changing.RLock()
		// A vote can fail: in an outage, or because a pause has voided it. Only the count of eras is judged.
		_ = o.command(o.quorum(), "members", "propose", "--same", "--timeout", "3s")
		s.changing.RUnlock()
		s.oneEra.Unlock()
		if era := s.latestEra(ctx); era > first+ended {
			ended = era - first
			fmt.Fprintf(os.Stderr, "%7.2fs operators: era %d has begun\n", s.rec.now().Seconds(), era)
		}
	}
	if ended < uint64(s.eras) {
		o.must(fmt.Errorf("only %d eras ended under load, of %d; give a longer --duration", ended, s.eras))
	}
}

// latestEra returns the latest that a signer shows, of those that answer at once.
func (s *session) latestEra(ctx context.Context) (era uint64) {
	ctx, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
	defer cancel()
	eras := make(chan uint64)
	for signer := range s.api.signers {
		go func() {
			_, h, _ := fetch[struct{ Era uint64 }](ctx, s.api, signer, "health", nil, nil)
			eras <- h.Era
		}()
	}
	for range s.api.signers {
		era = max(era, <-eras)
	}
	return era
}
