package main

import (
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/rogpeppe/go-internal/testscript"

	"quorate/internal/identity/keys"
)

func TestMain(m *testing.M) { testscript.Main(m, map[string]func(){"quorate": main}) }

// TestScripts runs the program as its users do. test/cli/README.md explains the scripts.
func TestScripts(t *testing.T) { runScripts(t, "../../test/cli") }

// runScripts runs those of a folder, or else the files.
func runScripts(t *testing.T, dir string, files ...string) {
	claimPorts(t)
	testscript.Run(t, testscript.Params{
		Dir:                 dir,
		Files:               files,
		RequireExplicitExec: true,
		Setup: func(env *testscript.Env) error {
			// An age identity unlocks at once, where a passphrase takes a second for each command.
			identity, err := age.GenerateX25519Identity()
			if err != nil {
				return err
			}
			env.Setenv(keys.PassphraseVariable, identity.String())
			env.Setenv("PAYEE", devPayee)
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"capture": capture, "each": each, "eventually": eventually, "exits": exits, "expand": expand,
			"givesup": givesUp, "ports": ports,
		},
	})
}

// capture NAME PATTERN FILE sets a variable to the pattern's first group.
func capture(ts *testscript.TestScript, _ bool, args []string) {
	match := regexp.MustCompile(args[1]).FindStringSubmatch(ts.ReadFile(args[2]))
	if match == nil {
		ts.Fatalf("no match for %s in %s", args[1], args[2])
	}
	ts.Setenv(args[0], match[1])
}

// each 'WORDS' PROGRAM ARGS... runs a program once for each word, which takes the place of {}.
func each(ts *testscript.TestScript, _ bool, args []string) {
	for word := range strings.FieldsSeq(args[0]) {
		var filled []string
		for _, arg := range args[2:] {
			filled = append(filled, strings.ReplaceAll(arg, "{}", word))
		}
		ts.Check(ts.Exec(args[1], filled...))
	}
}

// eventually PROGRAM ARGS... runs a program until it succeeds.
func eventually(ts *testscript.TestScript, _ bool, args []string) {
	for deadline := time.Now().Add(time.Minute); ts.Exec(args[0], args[1:]...) != nil; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			ts.Fatalf("never succeeded")
		}
	}
}

// exits CODE PROGRAM ARGS... runs a program that must fail with this exit code.
func exits(ts *testscript.TestScript, _ bool, args []string) {
	if err := ts.Exec(args[1], args[2:]...); err == nil || err.Error() != "exit status "+args[0] {
		ts.Fatalf("ended with %v, not exit status %s", err, args[0])
	}
}

// givesup PATTERN PROGRAM ARGS... runs a program that must wait out its --timeout, exit with 3, and name the reason.
func givesUp(ts *testscript.TestScript, _ bool, args []string) {
	exits(ts, false, slices.Concat([]string{"3"}, args[1:], []string{"--timeout", "8s"}))
	if !regexp.MustCompile(args[0]).MatchString(ts.ReadFile("stderr")) {
		ts.Fatalf("it did not say %s", args[0])
	}
}

// expand TEMPLATE FILE [NAME=VALUE...] sets the variables, and copies a file with all filled in.
func expand(ts *testscript.TestScript, _ bool, args []string) {
	for _, setting := range args[2:] {
		name, value, _ := strings.Cut(setting, "=")
		ts.Setenv(name, value)
	}
	ts.Check(os.WriteFile(ts.MkAbs(args[1]), []byte(os.Expand(ts.ReadFile(args[0]), ts.Getenv)), 0o600))
}

// Ports come from between those of package local and those that kernels give to outgoing
// connections, so nothing takes the port of a signer that a script has stopped.
var (
	portBase   int
	portsTaken atomic.Int32
)

// claimPorts picks a block of ports, and listens on its first to keep other runs of these tests out.
func claimPorts(t *testing.T) {
	for _, block := range rand.Perm(50) {
		portBase = 27000 + 100*block
		if claim, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(portBase)); err == nil {
			portsTaken.Store(0)
			t.Cleanup(func() { _ = claim.Close() })
			return
		}
	}
	t.Fatal("no free block of ports")
}

// ports NAMES... sets each variable to a free address on loopback.
func ports(ts *testscript.TestScript, _ bool, names []string) {
	for tries := 0; len(names) > 0; tries++ {
		address := "127.0.0.1:" + strconv.Itoa(portBase+int(portsTaken.Add(1)))
		if listener, err := net.Listen("tcp", address); err == nil {
			ts.Check(listener.Close())
			ts.Setenv(names[0], address)
			names = names[1:]
		} else if tries > 500 {
			ts.Fatalf("no free port: %v", err)
		}
	}
}
