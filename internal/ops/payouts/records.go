package payouts

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"quorate/client"
	"quorate/internal/base/bitcoin"
)

// The group can't tell that two senders, or two ids, mean one payment. Only the files beside a
// payout file can, so each row is in one of them from before it is sent:
//
//	NAME.results.csv              the outcomes of the last run that ended
//	NAME.results.sending-WHO.csv  the rows of a [Sender]'s run, until each has had an answer; WHO+1 beside another
//	NAME.results.1.csv            results that a later run could not take over

var (
	// tableExtension is no part of a file's name. Any other may be all that tells two files apart, as in payouts.jan.
	tableExtension = regexp.MustCompile(`(?i)\.(?:csv|tsv|txt)$`)
	recordEnding   = regexp.MustCompile(`^\.(?:\d+|sending-(.+?)(?:\+\d+)?)\.csv$`)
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
	Timeout time.Duration // of each wait for another run; 0 is none

	beside   string                 // the usual results, if Results are others
	recalled map[string]fs.FileInfo // the results that Recall read, by path
	turn     lock                   // from before the records are read until the rows are listed
	still    lock                   // while the records are read or changed
	list     lock                   // of the run's own list, until the run ends
	slot     int                    // which of the sender's lists is this run's
	ownLists map[string][]string    // the paths of those that Recall found, by their results
}

// RecordsOf returns the records of a payout file whose results are wanted at a path. They are kept beside the
// file too, behind any link, since that is the only place that every run of it knows. A pipe has no such place.
func RecordsOf(file, results string) *Records {
	r := &Records{Results: results}
	file, _ = filepath.EvalSymlinks(file)
	if info, err := os.Stat(file); err == nil && info.Mode().IsRegular() && !samePlace(ResultsBeside(file), results) {
		r.beside = ResultsBeside(file)
	}
	return r
}

// samePlace reports whether two paths, which need not exist, are one name in one folder.
func samePlace(a, b string) bool {
	folderA, nameA := filepath.Split(a)
	folderB, nameB := filepath.Split(b)
	infoA, _ := os.Stat(folderA + ".")
	infoB, _ := os.Stat(folderB + ".")
	return nameA == nameB && os.SameFile(infoA, infoB)
}

// Places returns each path at which the results are kept.
func (r *Records) Places() []string {
	if r.beside == "" {
		return []string{r.Results}
	}
	return []string{r.Results, r.beside}
}

// Recall gives a file all that earlier runs have recorded, also at other places, of which any may be "".
func (r *Records) Recall(ctx context.Context, f *File, network bitcoin.Network, others ...string) error {
	if r.turn != nil { // a dry run takes no lock
		if err := r.holdStill(ctx); err != nil {
			return err
		}
		defer r.still.release()
	}
	r.recalled, r.ownLists = map[string]fs.FileInfo{}, map[string][]string{}
	places := append(r.Places(), others...)
	for i, results := range places {
		if results == "" || slices.ContainsFunc(places[:i], func(read string) bool { return samePlace(read, results) }) {
			continue
		}
		if err := r.recallAt(f, network, results); err != nil {
			return err
		}
	}
	return nil
}

func (r *Records) recallAt(f *File, network bitcoin.Network, results string) error {
	r.recalled[results], _ = os.Stat(results)
	if err := withRecord(results, func(in io.Reader) error { return f.Recall(in, network) }); err != nil {
		return err
	}
	folder, name := filepath.Split(stem(results))
	entries, err := os.ReadDir(folder + ".")
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		ending, ok := strings.CutPrefix(entry.Name(), name)
		if found := recordEnding.FindStringSubmatch(ending); ok && found != nil {
			if err := r.recallCompanion(f, network, results, folder+entry.Name(), found[1]); err != nil {
				return err
			}
		}
	}
	return nil
}

// recallCompanion reads the list of a sender, or with none, results that were set aside.
func (r *Records) recallCompanion(f *File, network bitcoin.Network, results, path, sender string) error {
	return withRecord(path, func(in io.Reader) error {
		rows, err := Read(in, network)
		if sender == "" {
			rows = sentOf(rows)
		}
		own := sender != "" && r.Sender.knows(sender)
		if own {
			r.ownLists[results] = append(r.ownLists[results], path)
		}
		f.companions = append(f.companions, record{rows: rows, unfinished: sender != "", intended: own})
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
func (r *Records) Keep(ctx context.Context, p *Plan, pay func()) (moved string, err error) {
	defer r.EndTurn()
	if err := r.holdStill(ctx); err != nil {
		return "", err
	}
	moved, err = r.keepAt(r.Places(), p, func() error {
		r.trimLists(p)
		r.still.release()
		r.turn.release()
		pay()
		return r.holdStill(context.WithoutCancel(ctx)) // also after Ctrl-C; if this fails, the rows stay in the list
	})
	if err == nil && p.Tally().Unknown == 0 {
		r.trimLists(p) // of runs that were interrupted meanwhile
	}
	return moved, err
}

// keepAt is Keep for the first of some places, around that for the rest.
func (r *Records) keepAt(places []string, p *Plan, pay func() error) (moved string, err error) {
	if len(places) == 0 {
		return "", pay()
	}
	results := places[0]
	sending := r.listStem(results) + ".csv"
	err = ResultFile.Write(results, func(out io.Writer) (err error) {
		if err := ResultFile.Write(sending, p.WriteResults); err != nil {
			return err
		}
		if moved, err = r.keepAt(places[1:], p, pay); err != nil {
			return err
		}
		if now, _ := os.Stat(results); now != nil && !r.mayReplace(results, now, p) {
			if moved, err = setAside(results); err != nil {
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

func (r *Records) listStem(results string) string {
	name := stem(results) + ".sending-" + r.Sender.label()
	if r.slot > 0 {
		name += fmt.Sprint("+", r.slot)
	}
	return name
}

// trimLists leaves in the lists of the sender's interrupted runs only those rows that no other record has. The
// plan's must be on record. A list that stays as it is only raises a question.
func (r *Records) trimLists(p *Plan) {
	for _, results := range r.Places() {
		for _, path := range r.ownLists[results] {
			if file, _ := tryLock(stem(path) + ".lock"); file != nil {
				_ = withRecord(path, func(in io.Reader) error { return r.trimList(results, path, in, p) })
				unlock(file)
			}
		}
	}
}

func (r *Records) trimList(results, path string, in io.Reader, p *Plan) error {
	rows, err := Read(in, r.Sender.Charter.Network)
	if err != nil {
		return err
	}
	open := make(map[string]bool, len(rows))
	for _, row := range rows {
		open[row.ID] = true
	}
	dropped := slices.DeleteFunc(slices.Clone(p.dropped), func(d recalled) bool {
		defer delete(open, d.ID) // each place's list has given it once
		return !open[d.ID]
	})
	if err := p.keepDropped(results, dropped); err != nil {
		return err
	}
	for _, row := range p.Rows {
		delete(open, row.ID)
	}
	for _, row := range p.kept {
		delete(open, row.ID)
	}
	if rows = slices.DeleteFunc(rows, func(row Row) bool { return !open[row.ID] }); len(rows) == 0 {
		return ResultFile.Remove(path)
	}
	return ResultFile.Write(path, (&Plan{Rows: rows, Results: make([]client.Result, len(rows)), payers: p.payers}).WriteResults)
}

// mayReplace reports whether the results can make way for a plan's with no loss.
func (r *Records) mayReplace(results string, now fs.FileInfo, p *Plan) bool {
	untouched := r.hasRecalled(results, now) && uneditedResults.Check(results) == nil
	return untouched && !p.Foreign && !p.erases()
}

// hasRecalled is false for results that another run has written since.
func (r *Records) hasRecalled(results string, now fs.FileInfo) bool {
	return os.SameFile(r.recalled[results], now) && r.recalled[results].ModTime().Equal(now.ModTime())
}

// keepDropped records answered rows that only the list of an unfinished run has.
func (p *Plan) keepDropped(results string, dropped []recalled) error {
	if len(dropped) == 0 {
		return nil
	}
	path, err := freeName(results)
	if err != nil {
		return err
	}
	return ResultFile.Write(path, (&Plan{kept: dropped, payers: p.payers}).WriteResults)
}

// setAside renames the results, and returns their new path.
func setAside(results string) (string, error) {
	path, err := freeName(results)
	if err != nil {
		return "", err
	}
	return path, os.Rename(results, path)
}

// freeName returns the first NAME.N.csv that is not taken.
func freeName(results string) (string, error) {
	for n := 1; ; n++ {
		path := fmt.Sprintf("%s.%d.csv", stem(results), n)
		if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
			return path, nil
		} else if err != nil {
			return "", err
		}
	}
}
