package main

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"
)

// logEpisodes take the place of the others with --log-flips, in this order. The logs' marks stay whole,
// so no signer with such damage counts as one of the two faults.
var logEpisodes = []episode{
	func(f *faults, s []int) { f.flipLogs(s); f.hold(); f.kill(s[:2]) },
	func(f *faults, s []int) { f.outage(); f.kill(s); f.flipLogs(s); f.start(s); f.resume() },
	func(f *faults, s []int) { // history is written only while a member is away, which then needs it
		f.kill(s[:1])
		f.hold()
		f.outage()
		f.kill(s)
		f.flipLogs(s[1:])
		f.start(s)
		f.resume()
	},
	func(f *faults, s []int) {
		f.outage()
		f.kill(s)
		f.flipLogs(s[:4])
		f.wipe(s[4:5])
		f.start(s)
		f.resume()
	},
	func(f *faults, s []int) {
		f.outage()
		f.kill(s)
		f.flipLogs(s)
		f.flipBits(s[:5])
		f.start(s)
		f.resume()
	},
	func(f *faults, s []int) { // a bare quorum, of which two have gaps
		f.kill(s[5:])
		f.hold()
		f.outage()
		f.kill(s)
		f.flipLogs(s[:2])
		f.start(s[:5])
		f.resume()
	},
	func(f *faults, s []int) { // crashes, and more damage, during the repair
		f.outage()
		for range 3 {
			f.kill(s)
			f.flipLogs(s)
			f.start(s)
			sleep(f.ctx, time.Duration(f.random.Int64N(int64(f.faultLength/2))))
		}
		f.resume()
	},
}

// A rot flips bits in a signer's data folder, as a failing disk would: silently, and whether or not it runs.
type rot struct {
	random *rand.Rand
	data   string
}

// state hits the volumes anywhere.
func (r rot) state(flips int) error {
	volumes, err := r.files("state", "*.volume")
	if len(volumes) == 0 {
		return errors.Join(err, fmt.Errorf("%s has no state/*.volume", r.data))
	}
	for range flips {
		err = errors.Join(err, r.flip(volumes[r.random.IntN(len(volumes))], math.MaxInt64))
	}
	return err
}

// logs hits the log of blocks and the history. Most of a log is no longer needed, so three flips in
// four fall in its last segment, within 16 KiB to 4 MiB of the end.
func (r rot) logs(flips int) (err error) {
	for _, log := range []string{"blocks", "history"} {
		segments, e := r.files(log, "*.segment")
		if len(segments) == 0 && log == "blocks" {
			return errors.Join(e, fmt.Errorf("%s has no blocks/*.segment", r.data))
		}
		for i := 0; i < flips && len(segments) > 0; i++ {
			if r.random.IntN(4) == 0 {
				err = errors.Join(err, r.flip(segments[r.random.IntN(len(segments))], math.MaxInt64))
			} else {
				err = errors.Join(err, r.flip(segments[len(segments)-1], 16<<10<<r.random.IntN(9)))
			}
		}
	}
	return err
}

// files also lists those of a new era's disk that is taking the last one's place. That comes first, since the
// signer may be moving its files across meanwhile.
func (r rot) files(folder, pattern string) ([]string, error) {
	next, nextErr := filepath.Glob(filepath.Join(r.data, "*", "current.ready", folder, pattern))
	current, err := filepath.Glob(filepath.Join(r.data, "*", "current", folder, pattern))
	return append(next, current...), errors.Join(nextErr, err)
}

// flip changes one bit in a file's last tail bytes.
func (r rot) flip(path string, tail int64) (err error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // a running signer has deleted it since
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	tail = min(tail, info.Size())
	at, b := info.Size()-tail+int64(r.random.Float64()*float64(tail)), []byte{0}
	if _, err := file.ReadAt(b, at); err != nil {
		return err
	}
	b[0] ^= 1 << r.random.IntN(8)
	_, err = file.WriteAt(b, at)
	return err
}

// damageFolder is the same damage for a fleet's signer, on its own machine.
func damageFolder(o options) error {
	r := rot{rand.New(rand.NewPCG(o.seed, 2)), o.damage}
	return errors.Join(r.state(o.flips), r.logs(o.logFlips))
}

// flipBits damages the victims' stored state. Some other signer must be left whole, since nothing says
// which segments are hit.
func (f *faults) flipBits(victims []int) {
	f.rot("flip bits", victims, func(r rot) error { return r.state(f.flips) })
}

func (f *faults) flipLogs(victims []int) {
	f.rot("flip bits in the logs", victims, func(r rot) error { return r.logs(f.logFlips) })
}

func (f *faults) rot(action string, victims []int, do func(rot) error) {
	if !f.current() {
		return // earlier releases set the whole disk aside, which is more than the fault model allows
	}
	f.each(action, victims, func(node int) error { return do(rot{f.random, f.cluster.data(node)}) })
}

// checkNothingSetAside fails the run if a signer gave up its data. No fault of a run is a reason to, and
// the signer's answers would not show that it has derived another state than its peers.
func (f *faults) checkNothingSetAside() {
	for signer := range f.api.signers {
		found, err := filepath.Glob(filepath.Join(f.cluster.data(signer), "*", "damaged"))
		if f.must(err); len(found) > 0 {
			f.must(fmt.Errorf("signer %d has set its data aside; see %s", signer, f.cluster.logs))
		}
	}
}
