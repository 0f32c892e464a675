package workload

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/infile"
)

// table is the name and the columns of one file. The first column is at_ms.
type table struct {
	file    string
	columns []string
}

var (
	coinsTable       = table{"coins.csv", []string{"at_ms", "treasury", "amount", "count"}}
	withdrawalsTable = table{"withdrawals.csv", []string{"at_ms", "treasury", "id", "address", "amount", "via"}}
	faultsTable      = table{"faults.csv", []string{"at_ms", "action", "target", "arg"}}
)

const (
	// maxTime bounds at_ms. A report keeps a few bits for each millisecond of
	// a run, so a stray Unix time must be refused and not waited for.
	maxTime = 7 * 24 * time.Hour
	// maxCount bounds the coins of one row.
	maxCount = 1_000_000_000
)

// Open returns the workload in dir, where faults.csv is optional. It reads
// the files through once, to count the treasuries and so that a bad row stops
// a run before it starts.
func Open(dir string) (*Workload, error) {
	coins := readTable(filepath.Join(dir, coinsTable.file), coinsTable, parseCoins)
	w := &Workload{
		Treasuries:  1,
		Withdrawals: readTable(filepath.Join(dir, withdrawalsTable.file), withdrawalsTable, parseWithdrawal),
		Opening: func(from, to int) iter.Seq2[Coins, error] {
			return func(yield func(Coins, error) bool) {
				coins(func(c Coins, err error) bool {
					return c.At == 0 && ((c.Treasury < from || c.Treasury >= to) && err == nil || yield(c, err))
				})
			}
		},
		Deposits: func(yield func(Coins, error) bool) {
			coins(func(c Coins, err error) bool { return c.At == 0 && err == nil || yield(c, err) })
		},
	}
	for c, err := range coins {
		if err != nil {
			return nil, err
		}
		w.Treasuries = max(w.Treasuries, c.Treasury+1)
	}
	for row, err := range w.Withdrawals {
		if err != nil {
			return nil, err
		}
		w.Treasuries = max(w.Treasuries, row.Treasury+1)
	}
	var err error
	if w.Faults, err = ReadFaults(filepath.Join(dir, faultsTable.file)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return w, nil
}

// ReadFaults reads a file in the format of faults.csv.
func ReadFaults(path string) ([]Fault, error) {
	var faults []Fault
	var saved [Signers]bool
	parse := func(at time.Duration, fields []string) (Fault, error) {
		f, err := parseFault(at, fields[1], fields[2], fields[3])
		for _, s := range f.Signers {
			saved[s] = saved[s] || f.Action == Backup
			if f.Action == Restore && !saved[s] {
				return f, fmt.Errorf("target: signer %d has no backup to restore", s)
			}
		}
		return f, err
	}
	for f, err := range readTable(path, faultsTable, parse) {
		if err != nil {
			return nil, err
		}
		faults = append(faults, f)
	}
	return faults, nil
}

// parser makes a row from its fields, which come in the order of its table.
type parser[T any] func(at time.Duration, fields []string) (T, error)

func readTable[T any](path string, t table, parse parser[T]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		var zero T
		file, err := os.Open(path)
		if err != nil {
			yield(zero, err)
			return
		}
		defer func() { _ = file.Close() }()
		if err := scan(file, t, parse, func(row T) bool { return yield(row, nil) }); err != nil {
			yield(zero, fmt.Errorf("%s: %w", path, err))
		}
	}
}

func scan[T any](in io.Reader, t table, parse parser[T], each func(T) bool) error {
	const byteOrderMark = "\ufeff"
	buffered := bufio.NewReaderSize(in, 1<<16)
	if start, _ := buffered.Peek(len(byteOrderMark)); string(start) == byteOrderMark {
		_, _ = buffered.Discard(len(byteOrderMark))
	}
	r := infile.NewCSV(buffered)
	r.ReuseRecord = true
	header, err := r.Read()
	if err != nil && err != io.EOF {
		return err
	}
	places := make([]int, len(t.columns))
	for i, name := range t.columns {
		if places[i] = slices.Index(header, name); places[i] < 0 {
			return fmt.Errorf("line 1: no column %q: want the header %s", name, strings.Join(t.columns, ","))
		}
	}
	fields := make([]string, len(places))
	var last time.Duration
	for {
		record, err := r.Read()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		for i, place := range places {
			fields[i] = record[place]
		}
		var row T
		at, err := parseMillis("at_ms", fields[0])
		if err == nil && at < last {
			err = fmt.Errorf("at_ms %s comes after %s: the rows must be sorted by time", fields[0], formatMillis(last))
		}
		if err == nil {
			row, err = parse(at, fields)
		}
		if err != nil {
			line, _ := r.FieldPos(0)
			return fmt.Errorf("line %d: %w", line, err)
		}
		if last = at; !each(row) {
			return nil
		}
	}
}

func parseCoins(at time.Duration, fields []string) (Coins, error) {
	treasury, err1 := parseInt("treasury", fields[1], 0, MaxTreasuries-1)
	amount, err2 := parseInt("amount", fields[2], 1, int64(bitcoin.MaxAmount))
	count, err3 := parseInt("count", fields[3], 0, maxCount)
	return Coins{At: at, Treasury: int(treasury), Amount: amount, Count: count}, errors.Join(err1, err2, err3)
}

func parseWithdrawal(at time.Duration, fields []string) (Withdrawal, error) {
	treasury, err := parseInt("treasury", fields[1], 0, MaxTreasuries-1)
	w := Withdrawal{At: at, Treasury: int(treasury), ID: fields[2], Address: fields[3]}
	if err != nil {
		return w, err
	}
	if w.Amount, err = strconv.ParseInt(fields[4], 10, 64); err != nil {
		return w, fmt.Errorf("amount %q: want a whole number of satoshis that fits 64 bits", fields[4])
	}
	switch via := fields[5]; via {
	case ViaClient.String():
		w.Via = ViaClient
	case ViaAll.String():
		w.Via = ViaAll
	default:
		signer, err := parseInt("via", via, 0, Signers-1)
		if err != nil {
			return w, fmt.Errorf("%w, all, or nothing", err)
		}
		w.Via = Via(signer)
	}
	return w, nil
}

func parseInt(column, text string, least, most int64) (int64, error) {
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil || n < least || n > most {
		return 0, fmt.Errorf("%s %q: want a whole number from %d to %d", column, text, least, most)
	}
	return n, nil
}

func parseMillis(column, text string) (time.Duration, error) {
	n, err := parseInt(column, text, 0, maxTime.Milliseconds())
	return time.Duration(n) * time.Millisecond, err
}

func formatMillis(d time.Duration) string {
	return strconv.FormatInt(d.Milliseconds(), 10)
}
