package workload

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Action is a kind of fault, or of its repair.
type Action string

// The actions. docs/benchmark.md gives the effect of each.
const (
	Kill      Action = "kill"
	Stop      Action = "stop"
	Restart   Action = "restart"
	Pause     Action = "pause"
	Resume    Action = "resume"
	Backup    Action = "backup"
	Restore   Action = "restore"
	Wipe      Action = "wipe"
	Recover   Action = "recover"
	Replace   Action = "replace"
	Rekey     Action = "rekey"
	Move      Action = "move"
	Partition Action = "partition"
	Cut       Action = "cut"
	Stall     Action = "stall"
	Delay     Action = "delay"
	Heal      Action = "heal"
)

const lost = "lost"

// Fault is one action at one time. A signer's number means that signer in
// every group.
type Fault struct {
	At      time.Duration
	Action  Action
	Ledger  bool          // the target is the ledger
	Signers []int         // the targets; for Cut and Stall, the sender and then the receiver
	Sides   [][]int       // for Partition
	Delay   time.Duration // for Delay and Stall
	Lost    bool          // for Replace: the leaver is killed first, and hands no wallet key over
}

// OnNetwork reports whether the fault acts on the links between signers.
func (f Fault) OnNetwork() bool {
	return f.Action == Partition || f.Action == Cut || f.Action == Stall || f.Action == Delay || f.Action == Heal
}

// String describes the fault as its row does, without the time.
func (f Fault) String() string {
	return strings.TrimSpace(fmt.Sprint(f.Action, " ", f.target(), " ", f.arg()))
}

func (f Fault) target() string {
	switch {
	case f.Ledger:
		return "ledger"
	case f.Action == Cut, f.Action == Stall:
		return joinSigners(f.Signers, ">")
	case f.Action == Partition:
		sides := make([]string, len(f.Sides))
		for i, side := range f.Sides {
			sides[i] = joinSigners(side, " ")
		}
		return strings.Join(sides, "|")
	}
	return joinSigners(f.Signers, " ")
}

func (f Fault) arg() string {
	if f.Lost {
		return lost
	}
	if f.Action != Delay && f.Action != Stall {
		return ""
	}
	return formatMillis(f.Delay)
}

func joinSigners(signers []int, separator string) string {
	words := make([]string, len(signers))
	for i, s := range signers {
		words[i] = strconv.Itoa(s)
	}
	return strings.Join(words, separator)
}

// parseFault reads the columns action, target and arg.
func parseFault(at time.Duration, action, target, arg string) (f Fault, err error) {
	f = Fault{At: at, Action: Action(action)}
	switch f.Action {
	case Kill, Stop, Restart, Pause, Resume:
		if f.Ledger = strings.TrimSpace(target) == "ledger"; !f.Ledger {
			f.Signers, err = parseSigners(target)
		}
	case Backup, Restore, Wipe, Recover, Rekey:
		f.Signers, err = parseSigners(target)
	case Replace:
		if f.Lost = arg == lost; !f.Lost && arg != "" {
			return f, fmt.Errorf("arg %q: want %s, or nothing for a leaver that is willing", arg, lost)
		}
		if f.Signers, err = parseSigners(target); len(f.Signers) > 1 {
			err = errors.New("one seat changes at a time")
		}
	case Delay:
		if f.Delay, err = parseMillis("arg", arg); err != nil {
			return f, err
		}
		f.Signers, err = parseSigners(target)
	case Cut:
		f.Signers, err = parseLink(target)
	case Stall:
		if f.Delay, err = parseMillis("arg", arg); err != nil {
			return f, err
		}
		f.Signers, err = parseLink(target)
	case Partition:
		f.Sides, err = parseSides(target)
	case Move:
		if strings.TrimSpace(target+arg) != "" {
			err = errors.New("move covers every group that has an old wallet, and takes no target or arg")
		}
	case Heal:
		if strings.TrimSpace(target) != "" {
			err = errors.New("heal ends every network fault and takes no target")
		}
	default:
		return f, fmt.Errorf("action %q: want kill, stop, restart, pause, resume, backup, restore, wipe, recover, replace, rekey, move, partition, cut, stall, delay or heal", action)
	}
	if err != nil {
		return f, fmt.Errorf("target %q: %w", target, err)
	}
	return f, nil
}

func parseLink(target string) ([]int, error) {
	ends, err := parseSigners(strings.Replace(target, ">", " ", 1))
	if err == nil && (len(ends) != 2 || !strings.Contains(target, ">")) {
		err = errors.New("want a sender and a receiver, as in 0>3")
	}
	return ends, err
}

func parseSides(target string) ([][]int, error) {
	if _, err := parseSigners(strings.ReplaceAll(target, "|", " ")); err != nil {
		return nil, err
	}
	var sides [][]int
	for text := range strings.SplitSeq(target, "|") {
		side, err := parseSigners(text)
		if err != nil {
			return nil, err
		}
		sides = append(sides, side)
	}
	if len(sides) < 2 {
		return nil, errors.New("want two or more sides, as in 0 1 2|3 4 5 6")
	}
	return sides, nil
}

func parseSigners(text string) ([]int, error) {
	var signers []int
	for word := range strings.FieldsSeq(text) {
		s, err := strconv.Atoi(word)
		if err != nil || s < 0 || s >= Signers {
			return nil, fmt.Errorf("%q is not a signer from 0 to %d", word, Signers-1)
		}
		if slices.Contains(signers, s) {
			return nil, fmt.Errorf("signer %d is named twice", s)
		}
		signers = append(signers, s)
	}
	if len(signers) == 0 {
		return nil, errors.New("want one or more signers, separated by spaces")
	}
	return signers, nil
}
