package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"syscall"
	"time"

	"quorate/client"
	"quorate/scripts/cases/internal/rig"
)

// drivePython runs drive.py, and calls begun once that is warm.
func drivePython(ctx context.Context, r rig.Rig, begun func()) (o outcome, err error) {
	cmd := exec.CommandContext(ctx, *python, "scripts/cases/clients/drive.py",
		flag.Arg(0), r.Dir, r.Directory().Treasuries[0].Charter.Address(), *until,
		strconv.Itoa(*rate), strconv.Itoa(*size), strconv.Itoa(*threads), strconv.Itoa(*seconds), strconv.Itoa(*gc))
	cmd.Env, cmd.Stderr = append(os.Environ(), "PYTHONPATH="+*source, "PYTHONDONTWRITEBYTECODE=1"), os.Stderr
	out, err := cmd.StdoutPipe()
	if err != nil {
		return o, err
	}
	if err := cmd.Start(); err != nil {
		return o, err
	}
	defer func() { err = errors.Join(err, out.Close(), cmd.Wait()) }()
	if _, err := fmt.Fscanf(out, "measuring\n"); err != nil {
		return o, err
	}
	begun()
	lines := json.NewDecoder(out)
	for err = lines.Decode(&o.cpu); err == nil; {
		var a answer
		if err = lines.Decode(&a); err == nil {
			o.answers = append(o.answers, a)
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return o, err
}

// driveGo offers the rate through Send.
func driveGo(ctx context.Context, r rig.Rig, begun func()) (o outcome, err error) {
	c, err := r.Connect(ctx, r.Directory().Treasuries[0], r.Requester())
	if err != nil {
		return o, err
	}
	defer c.Close()
	if _, err := c.Withdraw(ctx, client.Withdrawal{ID: "warm", Address: payee(0), Amount: rig.Amount}, client.Confirmed); err != nil {
		return o, err
	}
	begun()
	offering, stop := context.WithTimeout(ctx, time.Duration(*seconds)*time.Second)
	defer stop()
	var open sync.WaitGroup
	var mu sync.Mutex
	began, before := time.Now(), cpuSeconds()
	rig.AtRate(offering, *rate, func(n int, due time.Time) {
		open.Add(1)
		w := client.Withdrawal{ID: fmt.Sprint("w-", n), Address: payee(n), Amount: rig.Amount}
		c.Send(ctx, w, func(got client.Result, failure error) {
			if failure != nil || got.Status == client.Confirmed {
				mu.Lock()
				defer mu.Unlock()
				o.answers, err = append(o.answers, answer{got, due.Sub(began).Seconds(), time.Since(began).Seconds()}), errors.Join(err, failure)
				open.Done()
			}
		})
	})
	open.Wait()
	o.cpu = cpuSeconds() - before
	return o, err
}

func cpuSeconds() float64 {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // it fails only for bad arguments
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()).Seconds()
}
