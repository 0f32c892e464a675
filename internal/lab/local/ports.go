package local

import (
	"errors"
	"math/rand/v2"
	"net"
	"strconv"

	"quorate/internal/ops/fleet"
)

// Each host gets a slot of ports: its own, and one more on which the launcher
// listens for as long as the cluster runs. That listener is a machine-wide
// claim, so no other cluster takes the ports of a signer that is down. The
// range lies below the ports that kernels give to outgoing connections.
const (
	slotSize  = fleet.PortsPerHost + 1
	firstPort = 10000
	slots     = 4000
)

// claimPorts returns the first port of a free slot, and the listener that
// holds it. It takes the preferred slot if it can, so that ports last.
func claimPorts(preferred int) (int, net.Listener, error) {
	start := rand.N(slots)
	if slot := (preferred - firstPort) / slotSize; preferred >= firstPort && slot < slots {
		start = slot
	}
	for i := range slots {
		port := firstPort + (start+i)%slots*slotSize
		if claim, err := trySlot(port); err == nil {
			return port, claim, nil
		}
	}
	return 0, nil, errors.New("no free loopback ports")
}

func trySlot(first int) (net.Listener, error) {
	claim, err := listen(first + fleet.PortsPerHost)
	if err != nil {
		return nil, err
	}
	for port := first; port < first+fleet.PortsPerHost; port++ {
		probe, err := listen(port)
		if err == nil {
			err = probe.Close()
		}
		if err != nil {
			return nil, errors.Join(err, claim.Close())
		}
	}
	return claim, nil
}

func listen(port int) (net.Listener, error) {
	return net.Listen("tcp", net.JoinHostPort(loopback, strconv.Itoa(port)))
}
