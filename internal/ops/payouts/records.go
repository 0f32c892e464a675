package payouts

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"quorate/internal/base/bitcoin"
)

// The group can't tell that two senders, or two ids, mean one payment. Only the files beside a
// payout file can, so each row is in one of them from before it is sent:
//
//	NAME.results.csv              the outcomes of the last run that ended
//	NAME.results.sending-WHO.csv  the rows of a [Sender]'s run, until each has had an answer
//	NAME.results.1.csv            results that a later run could not take over

var (
	// tableExtension is no part of a file's name. Any other may be all that tells two files apart, as in payouts.jan.
	tableExtension = regexp.MustCompile(`(?i)\.(?:csv|tsv|txt)$`)
	recordEnding   = regexp.MustCompile(`^\.(?:\d+|sending-(.+))\.csv$`)
	recordName     = regexp.MustCompile(`^(.*\.results)(?:\.\d+|\.sending-[^/]+)?\.csv$`)
)

// ResultsBeside returns the usual path of a file's results.
func ResultsBeside(path string) string { return stem(path) + ".results.csv" }

// ResultsBehind returns the results to which a file belongs, if its name is that of a record, or else "".
func ResultsBehind(path string) string {
	if found := recordName.FindStringSubmatch(path); found != nil {
		return found[1] + ".csv"
	}
	return ""
}

func stem(path string) string { return tableExtension.ReplaceAllString(path, "") }

// Records are a file of results and its companions, as one sender reads and writes them.
type Records struct {
	Results string // a path
	Sender  Sender

	recalled fs.FileInfo // the results that Recall read, if any
	turn     *os.File    // see [Records.TakeTurn]
}

// Recall gives a file all that earlier runs have recorded.
func (r *Records) Recall(f *File, network bitcoin.Network) error {
	r.recalled, _ = os.Stat(r.Results)
	if err := withRecord(r.Results, func(in io.Reader) error { return f.Recall(in, network) }); err != nil {
		return err
	}
	folder, name := filepath.Split(stem(r.Results))
	entries, err := os.ReadDir(folder + ".")
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		ending, ok := strings.CutPrefix(entry.Name(), name)
		if found := recordEnding.FindStringSubmatch(ending); ok && found != nil {
			if err := r.recallCompanion(f, network, folder+entry.Name(), found[1]); err != nil {
				return err
			}
		}
	}
	return nil
}

// recallCompanion reads the list of a sender, or with none, results that were set aside.
func (r *Records) recallCompanion(f *File, network bitcoin.Network, path, sender string) error {
	return withRecord(path, func(in io.Reader) error {
		rows, err := Read(in, network)
		if sender == "" {
			rows = sentOf(rows)
		}
		f.companions = append(f.companions, record{rows: rows, unfinished: sender != "", intended: sender != "" && r.Sender.knows(sender)})
		return err
	})
}

func withRecord(path string, read func(io.Reader) error) error {
	if info, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || info.Size() == 0 || !info.Mode().IsRegular() {
		return err
	}
	in, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = in.Close() }()
	if err := read(in); err != nil && !errors.Is(err, ErrEmpty) {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Keep records a plan's rows, calls pay, and records their outcomes. It doesn't call pay unless it
// can write both. If earlier results had to make way, it returns where they are now.
func (r *Records) Keep(p *Plan, pay func()) (moved string, err error) {
	sending := stem(r.Results) + ".sending-" + r.Sender.label() + ".csv"
	err = ResultFile.Write(r.Results, func(out io.Writer) (err error) {
		if err := r.keepDropped(sending, p); err != nil {
			return err
		}
		if err := ResultFile.Write(sending, p.WriteResults); err != nil {
			return err
		}
		r.EndTurn()
		pay()
		if now, _ := os.Stat(r.Results); now != nil && !r.mayReplace(now, p) {
			if moved, err = r.setAside(); err != nil {
				return err
			}
		}
		return p.WriteResults(out)
	})
	if err == nil && p.Tally().Unknown == 0 {
		err = ResultFile.Remove(sending)
	}
	return moved, err
}

// mayReplace reports whether the results can make way for a plan's with no loss.
func (r *Records) mayReplace(results fs.FileInfo, p *Plan) bool {
	untouched := r.hasRecalled(results) && uneditedResults.Check(r.Results) == nil
	return untouched && !p.Foreign && !p.erases()
}

// hasRecalled is false for results that another run has written since.
func (r *Records) hasRecalled(results fs.FileInfo) bool {
	return os.SameFile(r.recalled, results) && r.recalled.ModTime().Equal(results.ModTime())
}

// keepDropped records the sent rows that only the list of an unfinished run has, before a plan's takes its place.
func (r *Records) keepDropped(list string, p *Plan) error {
	if _, err := os.Stat(list); len(p.dropped) == 0 || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	path, err := r.freeName()
	if err != nil {
		return err
	}
	return ResultFile.Write(path, (&Plan{kept: p.dropped}).WriteResults)
}

// setAside renames the results, and returns their new path.
func (r *Records) setAside() (string, error) {
	path, err := r.freeName()
	if err != nil {
		return "", err
	}
	return path, os.Rename(r.Results, path)
}

// freeName returns the first NAME.N.csv that is not taken.
func (r *Records) freeName() (string, error) {
	for n := 1; ; n++ {
		path := fmt.Sprintf("%s.%d.csv", stem(r.Results), n)
		if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
			return path, nil
		} else if err != nil {
			return "", err
		}
	}
}
