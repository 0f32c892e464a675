package local

import "net"

// NewProcess returns a process that belongs to no [Cluster]. [Process.Restart] starts it.
func NewProcess(name, logFile string, argv ...string) *Process {
	return &Process{name: name, logFile: logFile, argv: argv}
}

// ClaimPort returns a free loopback port, which no cluster takes until the claim is closed.
func ClaimPort() (port int, claim net.Listener, err error) { return claimPorts(0) }
