//go:build !race

package ecdsa

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"reflect"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"quorate/internal/crypto/lanes"
)

var steps = flag.Bool("steps", false, "run TestStepsDoNotDependOnSecrets, which needs objdump")

// stage is all that a stepped subject works on. Every turn uses the same one, so that addresses can be compared.
type stage struct {
	w      *workspace
	random rand.ChaCha8
}

// steppedBatch fills one vec and begins another.
const steppedBatch = 9

var steppedSubjects = map[string]struct {
	leaks bool
	run   func(*stage)
}{
	"comb": {false, func(s *stage) {
		v := s.w.vector
		v.comb.Multiply(v.points[:], &v.start, v.blinded[:steppedBatch], &s.random)
	}},
	"nonces": {false, func(s *stage) {
		s.w.deriveInLanes(steppedBatch)
		s.w.holds(&s.w.key, s.w.hashes[:steppedBatch])
	}},
	"a planted branch": {true, func(s *stage) {
		if s.w.key[0] == 0 {
			s.random.Uint64()
		}
	}},
	"a planted look-up": {true, func(s *stage) { s.w.drawn = s.w.hashes[s.w.key[0]] }},
}

// secretsOfTurns has a source for each turn's secrets: the two extremes, and random ones.
var secretsOfTurns = []func() scalar{
	func() scalar { return scalar{} },
	func() scalar { return scalar(bytes.Repeat([]byte{0xff}, 32)) },
	func() scalar { return randomHashes(steppedStream, 1)[0] },
}

var steppedStream = rand.NewChaCha8([32]byte{})

// TestStepsDoNotDependOnSecrets runs compiled code one instruction at a time, in a child process, on
// different secrets. Each turn must take the same instructions, and touch the same addresses.
func TestStepsDoNotDependOnSecrets(t *testing.T) {
	if !*steps {
		t.Skip("it takes -steps, and minutes on a virtual machine")
	}
	needLanes(t)
	for name, subject := range steppedSubjects {
		t.Run(name, func(t *testing.T) {
			turns, err := stepThrough(t, name)
			for try := 0; errors.Is(err, errPreempted) && try < 50; try++ {
				turns, err = stepThrough(t, name)
			}
			must(t, err)
			var leak error
			for _, turn := range turns[1:] {
				leak = errors.Join(leak, compareSteps(turns[0], turn))
			}
			if t.Logf("%d steps; leak: %v", len(turns[0]), leak); leak != nil != subject.leaks {
				t.Errorf("want a leak to be %v", subject.leaks)
			}
		})
	}
}

const subjectVariable = "QUORATE_STEP_THROUGH"

// The child does its part in init, which runs on the first thread. It stops all its threads, and the parent moves only that one.
func init() {
	subject, isChild := steppedSubjects[os.Getenv(subjectVariable)]
	if !isChild {
		return
	}
	turns := make([][steppedBatch + 4]scalar, len(secretsOfTurns))
	for i, draw := range secretsOfTurns {
		for j := range turns[i] {
			turns[i][j] = draw()
		}
	}
	s := &stage{w: newWorkspace([32]byte{})}
	subject.run(s)    // makes the tables, and grows the stack
	runtime.Gosched() // begins a new time slice
	_, _, _ = unix.RawSyscall(unix.SYS_TGKILL, uintptr(os.Getpid()), uintptr(os.Getpid()), uintptr(unix.SIGSTOP))
	for i := range turns {
		secrets, v := &turns[i], s.w.vector
		s.w.key, v.start = secrets[0], lanes.Affine{X: secrets[1], Y: secrets[2]}
		s.random.Seed(secrets[3])
		copy(v.blinded[:], secrets[4:])
		turnEdge()
		subject.run(s)
		turnEdge()
	}
	os.Exit(0)
}

// turnEdge shows the parent where a turn begins and ends.
//
//go:noinline
func turnEdge() {}

// step is an instruction's place, and the registers from which it forms addresses.
type step struct {
	pc, sp    uint64
	addresses [3]uint64
}

func compareSteps(a, b []step) error {
	for i := range min(len(a), len(b)) {
		if a[i] != b[i] {
			return fmt.Errorf("step %d, in %s, is %x or %x", i, runtime.FuncForPC(uintptr(a[i].pc)).Name(), a[i], b[i])
		}
	}
	if len(a) != len(b) {
		return fmt.Errorf("%d steps or %d", len(a), len(b))
	}
	return nil
}

var errPreempted = errors.New("the runtime asked the child to yield just before it stopped")

func must(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func stepThrough(t *testing.T, subject string) (turns [][]step, err error) {
	runtime.LockOSThread() // only the thread that attached may step
	defer runtime.UnlockOSThread()
	child := exec.Command(os.Args[0])
	child.Env = append(os.Environ(), subjectVariable+"="+subject, "GOGC=off")
	child.SysProcAttr = &unix.SysProcAttr{Pdeathsig: unix.SIGKILL, Setpgid: true} // an orphaned group with a stopped member gets SIGHUP
	must(t, child.Start())
	defer func() { _, _ = child.Process.Kill(), child.Wait() }()
	pid, code := child.Process.Pid, listing{}
	awaitStop(t, pid)
	must(t, unix.PtraceSeize(pid))
	edge, inTurn := uint64(reflect.ValueOf(turnEdge).Pointer()), false
	for inTurn || len(turns) < len(secretsOfTurns) {
		var r unix.PtraceRegs
		awaitStop(t, pid)
		must(t, unix.PtraceGetRegs(pid, &r))
		switch {
		case strings.HasPrefix(runtime.FuncForPC(uintptr(r.Rip)).Name(), "runtime.morestack"):
			return nil, errPreempted
		case r.Rip == edge:
			if inTurn = !inTurn; inTurn {
				turns = append(turns, nil)
			}
		case inTurn:
			turns[len(turns)-1] = append(turns[len(turns)-1], code.stepAt(t, &r))
		}
		must(t, unix.PtraceSingleStep(pid))
	}
	awaitStop(t, pid)
	return turns, nil
}

func awaitStop(t *testing.T, pid int) {
	var status unix.WaitStatus
	_, err := unix.Wait4(pid, &status, unix.WUNTRACED, nil)
	for errors.Is(err, unix.EINTR) {
		_, err = unix.Wait4(pid, &status, unix.WUNTRACED, nil)
	}
	if err != nil || !status.Stopped() {
		t.Fatalf("the child's status is %x: %v", status, err)
	}
}

// listing has the registers that each instruction of this program forms its addresses from.
type listing map[uint64][]string

var (
	listedLine      = regexp.MustCompile(`(?m)^ *([0-9a-f]+):\t([^<#\n]*)`)
	memoryOperand   = regexp.MustCompile(`\(.*?\)`)
	register        = regexp.MustCompile(`%(\w+)`)
	touchesNoMemory = regexp.MustCompile(`\b(lea|nop)[wlq]?\b`)
)

func (l listing) stepAt(t *testing.T, r *unix.PtraceRegs) step {
	if _, known := l[r.Rip]; !known {
		l.read(t, r.Rip)
	}
	s := step{pc: r.Rip, sp: r.Rsp}
	for i, name := range l[r.Rip] {
		s.addresses[i] = reflect.ValueOf(r).Elem().FieldByName(name).Uint()
	}
	return s
}

func (l listing) read(t *testing.T, from uint64) {
	text, err := exec.Command("objdump", "-d", "--no-show-raw-insn",
		fmt.Sprint("--start-address=", from), fmt.Sprint("--stop-address=", from+16<<10), os.Args[0]).Output()
	lines := listedLine.FindAllStringSubmatch(string(text), -1)
	if err != nil || len(lines) <= 16 {
		t.Fatalf("objdump shows no code at %x: %v", from, err)
	}
	for _, line := range lines[:len(lines)-16] { // the last instruction may be cut into bytes
		pc, _ := strconv.ParseUint(line[1], 16, 64)
		if l[pc] = nil; touchesNoMemory.MatchString(line[2]) {
			continue
		}
		for _, name := range register.FindAllStringSubmatch(strings.Join(memoryOperand.FindAllString(line[2], -1), ""), -1) {
			l[pc] = append(l[pc], strings.ToUpper(name[1][:1])+name[1][1:])
		}
	}
}
