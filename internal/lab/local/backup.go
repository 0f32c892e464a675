package local

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

func configBeside(dataDir string) string { return filepath.Join(filepath.Dir(dataDir), "signer.toml") }

// BackUp restarts the signers, each with a backup in a folder beside its data.
func (c *Cluster) BackUp() error {
	if err := errors.Join(stopAll(c.signers)...); err != nil {
		return err
	}
	for _, p := range c.signers {
		text, err := os.ReadFile(configBeside(p.dataDir))
		if err == nil {
			err = os.WriteFile(configBeside(p.dataDir), append([]byte("backup = 'backup'\n"), text...), 0o600)
		}
		if err = errors.Join(err, p.backup("init"), p.Restart()); err != nil {
			return err
		}
	}
	return nil
}

// Recover gives a stopped signer whose data folder is empty the disk that its backup stands for.
func (p *Process) Recover() error { return p.backup("restore") }

func (p *Process) backup(command string) error {
	if out, err := exec.Command(p.argv[0], "backup", command, "--config", configBeside(p.dataDir)).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", p.name, err, out)
	}
	return nil
}
