//go:build !linux

package local

import (
	"errors"
	"os/exec"
)

var errNoPinning = errors.New("pinning signers to cores needs Linux")

// spawn leaves the child in the parent's process group, so that it at least
// ends with the terminal: there is no death signal here.
func spawn(cmd *exec.Cmd, _ []int) error { return cmd.Start() }

func allowedCores() ([]int, error) { return nil, errNoPinning }

func confine([]int) error { return errNoPinning }
