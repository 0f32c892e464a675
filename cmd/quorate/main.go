// Command quorate runs a signer, the simulated ledger, and the commands of operators and clients.
//
// Each file adds its commands to root. They only read flags and print: the logic is in internal/.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"quorate/internal/base/outfile"
	"quorate/internal/server/logsink"
)

// Exit codes. Scripts rely on them, so they are listed in docs/cli.md.
const (
	exitFailed  = 1 // the command failed, or a request was refused, invalid or in conflict
	exitUsage   = 2 // the command line is wrong, and nothing was done
	exitUnknown = 3 // the outcome is unknown: run the same command again, with the same ids
)

// version is set by the linker in releases.
var version string

var root = &cobra.Command{
	Use:           "quorate",
	Short:         "Pay withdrawals exactly once from a multisig treasury, with no leader",
	SilenceErrors: true,
	SilenceUsage:  true,
}

func main() {
	// A signer at full load allocates over 100 MB a second. At Go's own rate, sampling that for heap profiles takes 0.5% of its core.
	const goRate = 512 << 10
	if runtime.MemProfileRate == goRate { // GODEBUG may have set another
		runtime.MemProfileRate = 16 * goRate
	}
	os.Exit(execute())
}

func execute() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	// The first signal asks for a clean stop. Restoring the default lets a later one kill, but
	// not one that comes with it: timeout(1) signals both its command and their group.
	context.AfterFunc(ctx, func() { time.AfterFunc(time.Second, stop) })
	// A reader that goes away must not end a command before it has written its files.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)

	root.Version = describeVersion()
	root.SetOut(stdout)
	started := false
	markStart(root, &started)
	cmd, err := root.ExecuteContextC(ctx)
	if sink, ok := cmd.ErrOrStderr().(*logsink.Sink); ok {
		defer sink.Flush()
	}
	if err = cmp.Or(err, stdout.err()); err == nil {
		return 0
	}
	if _, outcome := errors.AsType[exitError](err); !outcome && errors.Is(stdout.err(), syscall.EPIPE) && errors.Is(err, stdout.err()) {
		return exitFailed // the reader has seen enough, as head has
	}
	cmd.PrintErrln("quorate:", err)
	if !started {
		cmd.PrintErrf("Run '%s --help' for usage.\n", cmd.CommandPath())
		return exitUsage
	}
	if exit, ok := errors.AsType[exitError](err); ok {
		return exit.code
	}
	if errors.Is(err, outfile.ErrInTheWay) {
		return exitUsage
	}
	return exitFailed
}

// serverLog puts a server's standard error behind a sink, so that no reader of it can block the
// process, or end it by going away.
func serverLog(cmd *cobra.Command) *logsink.Sink {
	signal.Ignore(syscall.SIGPIPE)
	sink := logsink.OnStderr()
	cmd.SetErr(sink)
	log.SetOutput(sink) // where libraries complain
	return sink
}

// untilHangup returns a context that also ends when the terminal closes, unless nohup says otherwise.
// A server has another use for that signal.
func untilHangup(ctx context.Context) context.Context {
	if signal.Ignored(syscall.SIGHUP) {
		return ctx
	}
	// The shell and the kernel each send one, so the second must not kill.
	ctx, _ = signal.NotifyContext(ctx, syscall.SIGHUP)
	return ctx
}

// markStart makes every command check its flags, and set started when it begins its work.
// Cobra's own complaints about flags and arguments have no type, and this is what tells them from a
// command's failure.
func markStart(cmd *cobra.Command, started *bool) {
	if work := cmd.RunE; work != nil {
		readDecimals(cmd)
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			if err := checkFlags(cmd, os.Args[1:]); err != nil {
				return err
			}
			*started = true
			return work(cmd, args)
		}
	} else if cmd.HasParent() && cmd.Run == nil {
		// Left alone, a command that only holds others answers a mistyped one with success.
		cmd.Args = cobra.NoArgs
		cmd.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	}
	for _, sub := range cmd.Commands() {
		markStart(sub, started)
	}
}

// exitError ends the program with a code other than exitFailed.
type exitError struct {
	error
	code int
}

func (e exitError) Unwrap() error { return e.error }

// usageError reports a wrong command line that the flag parser can't see.
func usageError(format string, args ...any) error {
	return exitError{fmt.Errorf(format, args...), exitUsage}
}

func describeVersion() string {
	v := version
	if info, ok := debug.ReadBuildInfo(); ok && v == "" {
		v = info.Main.Version
	}
	return fmt.Sprintf("%s (%s, %s/%s)", v, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
