//go:build !linux

package local

import (
	"errors"
	"os"
	"os/exec"
)

var errNoPinning = errors.New("pinning signers to cores needs Linux")

func (p *Process) prepareThread() (*os.File, error) {
	if p.disk != (SlowDisk{}) {
		return nil, errors.New("slow syncs need Linux")
	}
	return nil, nil
}

// spawn leaves the child in the parent's process group, so that it at least
// ends with the terminal: there is no death signal here.
func spawn(cmd *exec.Cmd) error { return cmd.Start() }

func allowedCores() ([]int, error) { return nil, errNoPinning }

func confine([]int) error { return errNoPinning }
