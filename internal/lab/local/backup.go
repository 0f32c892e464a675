package local

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

func configBeside(dataDir string) string { return filepath.Join(filepath.Dir(dataDir), "signer.toml") }

// BackUp restarts the signers, each with a backup in a folder beside its data.
func (c *Cluster) BackUp() error {
	if err := c.StopSigners(); err != nil {
		return err
	}
	help, err := exec.Command(c.options.Binary, "backup", "--help").Output()
	if err != nil {
		return err
	}
	for _, p := range c.signers {
		text, err := os.ReadFile(configBeside(p.dataDir))
		if err == nil {
			err = os.WriteFile(configBeside(p.dataDir), append([]byte("backup = 'backup'\n"), text...), 0o600)
		}
		if err == nil && bytes.Contains(help, []byte("\n  init ")) { // a signer of 0.6.0 makes the folder itself
			err = p.backup("init")
		}
		if err = errors.Join(err, p.Restart()); err != nil {
			return err
		}
	}
	return nil
}

// Recover gives a stopped signer whose data folder is empty the disk that its backup stands for.
func (p *Process) Recover() error { return p.backup("restore") }

func (p *Process) backup(command string) error {
	if err := runCommand(p.argv[0], "backup", command, "--config", configBeside(p.dataDir)); err != nil {
		return fmt.Errorf("%s: %w", p.name, err)
	}
	return nil
}
