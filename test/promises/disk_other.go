//go:build !linux

package main

import "os/exec"

func (d *disk) start(*exec.Cmd, <-chan struct{}) error { return errNoTraps }
