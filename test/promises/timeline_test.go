package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func timelineOf(t *testing.T, lines string) (terms, error) {
	path, read := filepath.Join(t.TempDir(), timelineFile), testTerms
	if err := os.WriteFile(path, []byte(lines), 0o600); err != nil {
		t.Fatal(err)
	}
	err := read.readTimeline(path)
	return read, err
}

func TestATimelineIsJudgedLikeALocalRun(t *testing.T) {
	const mended = "2000000002 degraded two are wiped\n2000000003 calm\n" // the record starts at Unix time 2e9
	stalled := []stall{{Cause: "no-ledger"}}
	for name, c := range map[string]struct {
		timeline string
		last     health        // what signer 6 says,
		at       time.Duration // and when
		want     rule
	}{
		"all recover":         {mended, health{Ready: true}, 4 * time.Second, ""},
		"one recovers late":   {mended, health{Ready: true}, 64 * time.Second, failed},
		"one never does":      {mended, health{}, 64 * time.Second, failed},
		"the next fault":      {mended + "2000000005 outage\n2000000006 calm\n", health{}, 4 * time.Second, incomplete},
		"an alarm stays":      {mended, health{Ready: true, Stalls: stalled}, 4 * time.Second, falseAlarm},
		"paid with no quorum": {"2000000000.05 no-quorum\n" + mended, health{Ready: true}, 4 * time.Second, withoutQuorum},
	} {
		t.Run(name, func(t *testing.T) {
			s := trueStory()
			for signer := range signers {
				for _, later := range []time.Duration{0, 100 * ms, 2 * time.Second} {
					h, at := health{Ready: true}, 4*time.Second+later
					if signer == 6 {
						h, at = c.last, c.at+later
					}
					s[fmt.Sprint("health ", signer, later)] = &entry{Kind: kindHealth, Signer: signer, Call: at, Return: at, Health: &h}
				}
			}
			terms, err := timelineOf(t, c.timeline)
			if v := s.judged(t, terms); err != nil || v.passed() != (c.want == "") || c.want != "" && v.counts[c.want] == 0 {
				t.Errorf("want %q, and got %v\n%v", c.want, err, v)
			}
		})
	}
}

func TestABadTimelineIsRefused(t *testing.T) {
	for _, lines := range []string{"", "\n", "12 calm\n", "2000000002 down\n", "2000000002 outage\n"} {
		if _, err := timelineOf(t, lines); err == nil || !strings.Contains(err.Error(), timelineFile) {
			t.Errorf("%q gives %v", lines, err)
		}
	}
}
