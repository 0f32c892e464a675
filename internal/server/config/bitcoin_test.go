package config_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quorate/internal/server/config"
)

func TestTheBitcoinTable(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.toml")
	const local = "url = 'http://127.0.0.1:18443'\n"
	for table, problem := range map[string]string{
		local + "cookie_file = 'secret'":                                             "",
		local + "user = 'u'\npassword_file = 'secret'":                               "",
		local + "cookie_file = 'secret'\nmainnet_though_core_was_never_tried = true": "",

		"":                            "missing",
		local:                         "either cookie_file",
		local + "password_file = 'p'": "either cookie_file",
		local + "cookie_file = 'c'\ncertificate = 'rpc.cert'": "needs an https url",
		"url = '127.0.0.1:18443'\ncookie_file = 'c'":          "url must be like",
		"url = 'http://u:hunter2@127.0.0.1:1'":                "no password",
		"url = 'http://node.example:1'\ncookie_file = 'c'":    "must use https",
	} {
		if err := os.WriteFile(path, []byte("version = 1\n[bitcoin]\n"+table), 0o600); err != nil {
			t.Fatal(err)
		}
		node, err := config.LoadBitcoin(path)
		if problem == "" && (err != nil || node.CookieFile+node.PasswordFile != filepath.Join(filepath.Dir(path), "secret")) {
			t.Errorf("%q gave %+v, %v", table, node, err)
		}
		if node.Mainnet != strings.Contains(table, "mainnet") {
			t.Errorf("%q allows mainnet: %t", table, node.Mainnet)
		}
		if problem != "" && (err == nil || !strings.Contains(err.Error(), problem) || strings.Contains(err.Error(), "hunter2")) {
			t.Errorf("%q gave %v, want %q", table, err, problem)
		}
	}
}
