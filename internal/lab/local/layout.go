package local

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/ops/fleet"
	"quorate/internal/server/config"
)

// layOut moves the folder's plan, or a new one, to loopback ports and writes it.
func (c *Cluster) layOut() (*fleet.Plan, error) {
	plan, err := fleet.Open(c.dir)
	if errors.Is(err, fs.ErrNotExist) {
		plan, err = c.options.plan()
	}
	if err != nil {
		return nil, err
	}
	if !plan.Test {
		return nil, fmt.Errorf("%s is not a test fleet, and only those run on one machine", c.dir)
	}
	for i, h := range plan.Hosts {
		if c.ports[h.Name] == 0 {
			port, claim, err := claimPorts(h.Port)
			if err != nil {
				return nil, err
			}
			c.ports[h.Name], c.held = port, append(c.held, claim)
		}
		plan.Hosts[i].Address, plan.Hosts[i].Port = loopback, c.ports[h.Name]
	}
	if err := plan.Write(c.dir, c.routes(plan)); err != nil {
		return nil, err
	}
	if err := c.routeLedgers(plan); err != nil {
		return nil, err
	}
	if c.requester, err = fleet.Requester(c.dir); err != nil {
		return nil, err
	}
	c.directory, err = directory.Load(c.directoryFile())
	return plan, err
}

// plan puts every group on the same signer hosts.
func (o Options) plan() (*fleet.Plan, error) {
	treasuries, nodes := cmp.Or(o.Treasuries, 1), cmp.Or(o.LedgerNodes, 1)
	size, threshold := cmp.Or(o.Size, 7), cmp.Or(o.Threshold, 5)
	switch {
	case treasuries < 1 || treasuries > config.MaxGroups:
		return nil, fmt.Errorf("want 1 to %d treasuries, not %d", config.MaxGroups, treasuries)
	case nodes < 1:
		return nil, fmt.Errorf("want at least one ledger node, not %d", nodes)
	case size < charter.MinSize || size > charter.MaxSize || threshold < 1 || threshold > size:
		return nil, fmt.Errorf("there is no %d-of-%d group", threshold, size)
	}
	p := &fleet.Plan{
		Test: true, OpenAdmin: true, TLS: o.TLS, VectorSigning: o.VectorSigning,
		ShareUpTo: o.ShareUpTo, ShareWait: o.ShareWait, ShareBacklog: o.ShareBacklog, Addresses: o.Addresses,
	}
	var signers []string
	for i := range size {
		name := fmt.Sprint("signer", i)
		signers = append(signers, name)
		p.Hosts = append(p.Hosts, fleet.Host{Name: name, Role: fleet.Signer, Operator: name, Cores: 1})
	}
	for i := range nodes {
		p.Hosts = append(p.Hosts, fleet.Host{Name: fmt.Sprint("ledger", i), Role: fleet.Ledger, Cores: 1})
	}
	for i := range treasuries {
		p.Treasuries = append(p.Treasuries, fleet.Treasury{
			Name: fmt.Sprint("t", i), Threshold: threshold, Size: size, Signers: signers, Ledger: p.Hosts[size+i%nodes].Name,
		})
	}
	return p, nil
}

// routes turns Options.Route into each signer's config.Peer.Via.
func (c *Cluster) routes(plan *fleet.Plan) func(fleet.Host) map[string]string {
	if c.options.Route == nil {
		return nil
	}
	signers := hostsOf(plan, fleet.Signer)
	return func(h fleet.Host) map[string]string {
		from, via := slices.Index(signers, h), map[string]string{}
		for to, peer := range signers {
			if to != from {
				via[peer.Endpoint()] = c.options.Route(from, to, peer.Endpoint())
			}
		}
		return via
	}
}

// routeLedgers gives each signer a directory of its own, with the ledger nodes where Options.RouteLedger puts them.
func (c *Cluster) routeLedgers(plan *fleet.Plan) error {
	if c.options.RouteLedger == nil {
		return nil
	}
	for i, h := range hostsOf(plan, fleet.Signer) {
		d, err := directory.Load(c.directoryFile())
		if err != nil {
			return err
		}
		for _, t := range d.Treasuries {
			t.Ledger.Address = c.options.RouteLedger(i, t.Ledger.Address)
		}
		text, err := os.ReadFile(fleet.ConfigFile(c.dir, h.Name))
		if err != nil {
			return err
		}
		own := h.Name + "-" + directory.FileName
		text = bytes.Replace(text, []byte(directory.FileName), []byte(own), 1)
		if err := errors.Join(d.Save(filepath.Join(c.dir, own)), os.WriteFile(fleet.ConfigFile(c.dir, h.Name), text, 0o600)); err != nil {
			return err
		}
	}
	return nil
}

// assign gives each host that has none a process, not yet started.
func (c *Cluster) assign(plan *fleet.Plan) error {
	signers, ledgers := hostsOf(plan, fleet.Signer), hostsOf(plan, fleet.Ledger)
	shared, err := c.reserveCores(len(signers))
	if err != nil {
		return err
	}
	for _, h := range slices.Concat(signers, ledgers) {
		if c.processes[h.Name] != nil {
			continue
		}
		p := &Process{name: h.Name, dataDir: fleet.DataFolder(c.dir, h.Name), logFile: filepath.Join(fleet.HostFolder(c.dir, h.Name), "log")}
		c.processes[h.Name] = p
		if h.Role == fleet.Ledger {
			p.argv, p.cores = c.ledgerCommand(plan, h), shared
			c.ledgers = append(c.ledgers, p)
			continue
		}
		p.argv = []string{c.options.Binary, "signer", "--config", fleet.ConfigFile(c.dir, h.Name)}
		p.admin, p.disk = "http://"+h.AdminAddress(), c.options.SlowDisk
		if !plan.OpenAdmin {
			token, err := os.ReadFile(fleet.TokenFile(c.dir, h.Name))
			if err != nil {
				return err
			}
			p.token = strings.TrimSpace(string(token))
		}
		if n := c.options.SignerCores; n > 0 {
			p.cores = c.cores[len(c.signers)*n:][:n]
		}
		c.signers = append(c.signers, p)
	}
	for _, p := range c.signers {
		p.groups = plan.Groups(p.name)
	}
	return nil
}

// reserveCores keeps the first cores for the signers, moves this process off
// them, and returns the rest.
func (c *Cluster) reserveCores(signers int) (rest []int, err error) {
	each := c.options.SignerCores
	if each <= 0 {
		return nil, nil
	}
	if c.cores == nil {
		if c.cores, err = allowedCores(); err != nil {
			return nil, err
		}
	}
	if len(c.cores) <= signers*each {
		return nil, fmt.Errorf("pinning %d signers to %d cores each needs %d cores, with one for the ledger and the load; this process may use %d",
			signers, each, signers*each+1, len(c.cores))
	}
	rest = c.cores[signers*each:]
	return rest, confine(rest)
}

func (c *Cluster) ledgerCommand(plan *fleet.Plan, h fleet.Host) []string {
	argv := []string{
		c.options.Binary, "ledger", "--data", fleet.DataFolder(c.dir, h.Name), "--listen", h.Endpoint(),
		"--directory", c.directoryFile(), "--address", h.Endpoint(), "--delay", c.options.LedgerDelay.String(),
	}
	if plan.Encrypts(h) {
		argv = append(argv, "--key", fleet.LedgerKeyFile(c.dir, h.Name))
	}
	if c.options.KeepWitnesses {
		argv = append(argv, "--keep-witnesses")
	}
	return argv
}
