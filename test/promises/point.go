package main

import (
	"os/exec"
	"regexp"
	"strings"
)

var pointLine = regexp.MustCompile(`(?m)^point +(\S+)$`)

// agreeOnPoint waits until a quorum of some restored signers show one point, and no peer is further on. It returns
// the point and that quorum.
func (f *faults) agreeOnPoint(candidates []int) (point string, agreeing []int) {
	quorum, _ := quorums(f.api.threshold, signers)
	f.await("no quorum of restored signers shows one point", func() bool {
		showing := map[string][]int{}
		for _, signer := range candidates {
			shown, _ := exec.CommandContext(f.ctx, f.program, "moved", "--config", f.cluster.config(signer), "--timeout", "1s").Output() // it always fails
			if found := pointLine.FindSubmatch(shown); found != nil && !strings.Contains(string(shown), "further on") {
				point = string(found[1])
				showing[point] = append(showing[point], signer)
			}
			if agreeing = showing[point]; len(agreeing) == quorum {
				return true
			}
		}
		return false
	})
	return point, agreeing
}

func (f *faults) name(point string, operators []int) {
	f.each("name the point "+point+" at", operators, func(signer int) error {
		return quorate(f.ctx, f.program, "moved", "--config", f.cluster.config(signer), "--to", point, "--timeout", patience.String())
	})
}

// restoring is for an episode that loses the whole group. The operators end the change that they are making first, and
// begin none meanwhile: they could not tell the restore's pause from their own.
func restoring(e episode) episode {
	return func(f *faults, s []int) {
		f.changing.Lock()
		defer f.changing.Unlock()
		e(f, s)
	}
}

// loseGroup restores most signers from their backups. The group must take no new request until [faults.goOn] resumes it.
func (f *faults) loseGroup(victims []int) {
	f.recover(victims)
	f.rec.add(entry{Kind: kindBegin, Note: restored, Call: f.rec.now(), Return: f.rec.now()})
}

// goOn has the operators of some running signers name their point, and resume.
func (f *faults) goOn(running []int) {
	point, agreeing := f.agreeOnPoint(running)
	f.name(point, agreeing)
	if f.err != nil {
		return
	}
	for _, signer := range agreeing {
		f.awaitStall(signer, "paused")
	}
	e := entry{Kind: kindLift, Note: restored, Call: f.rec.now()}
	o := f.operators()
	f.must(o.command(o.quorum(), "resume"))
	e.Return = f.rec.now()
	f.rec.add(e)
}
