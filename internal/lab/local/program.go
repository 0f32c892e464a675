package local

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"quorate/internal/identity/charter"
	"quorate/internal/ops/fleet"
)

// runCommand runs one of the program's commands to its end.
func runCommand(program string, args ...string) error {
	if out, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", program, args[0], err, out)
	}
	return nil
}

// adoptProgramsPlan rewrites a new group's charter to name the plan that the cluster's program would give it.
func (c *Cluster) adoptProgramsPlan(treasury string) error {
	plan, err := planOf(c.options.Binary)
	if err != nil {
		return err
	}
	ours, err := charter.Load(fleet.CharterFile(c.dir, treasury))
	if err != nil {
		return err
	}
	ours.PlanVersion = plan
	return ours.Save(fleet.CharterFile(c.dir, treasury))
}

// planOf has a program lay out a test fleet, since the releases don't print their plans.
func planOf(program string) (_ int, err error) {
	dir, err := os.MkdirTemp("", "quorate-plan-")
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	rows := "name,role,operator,address,port\nledger,ledger,,127.0.0.1,7200\n"
	for i := range 7 {
		rows += fmt.Sprintf("signer%d,signer,operator%[1]d,127.0.0.1,%d\n", i, 7210+10*i)
	}
	hosts, treasuries, placed := filepath.Join(dir, "hosts.csv"), filepath.Join(dir, "treasuries.csv"), filepath.Join(dir, "fleet")
	err = errors.Join(os.WriteFile(hosts, []byte(rows), 0o600), os.WriteFile(treasuries, []byte("name,coins\nmain,1\n"), 0o600),
		runCommand(program, "fleet", "place", "--test", "--dir", placed, "--hosts", hosts, "--treasuries", treasuries))
	if err != nil {
		return 0, err
	}
	c, err := charter.Load(fleet.CharterFile(placed, "main"))
	if err != nil {
		return 0, err
	}
	return c.PlanVersion, nil
}
