package main

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"strings"

	"quorate/internal/base/outfile"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/review"
)

const policyHeading = `# NOT KNOWN TO BE THE POLICY IN FORCE. This is the salvaged data folder's, which may list a key that was
# removed since, or looser limits. Ask the operators and requesters about every later change. Then, in a
# copy of this file, take the "#? " off each line that still holds, and correct the others.
`

// salvagedPolicy has a digest in its first line, so that a later salvage doesn't undo an operator's edit.
var salvagedPolicy = outfile.Kind{Name: "a salvaged policy that is unedited", Is: func(file io.Reader) bool {
	text, err := io.ReadAll(io.LimitReader(file, 16<<20))
	_, body, _ := bytes.Cut(text, []byte("\n"))
	return err == nil && bytes.Equal(text, withDigest(string(body)))
}}

func withDigest(body string) []byte {
	return fmt.Appendf(nil, "# As written: %x\n%s", sha256.Sum256([]byte(body)), body)
}

// savePolicy writes what no halted group can be asked for. The charter has only the first policy, which may list a
// stolen key. So may the folder, since a change of policy leaves no trace on the ledger or in the requesters'
// records. Its policy is therefore written so that no command takes it as it is.
func savePolicy(path string, policy *charter.Policy, behind bool) error {
	text, err := policy.TOML()
	if err != nil {
		return err
	}
	body := policyHeading
	for line := range strings.Lines(string(text)) {
		if strings.TrimSpace(line) != "" {
			body += "#? "
		}
		body += line
	}
	if err := salvagedPolicy.WriteBytes(path, withDigest(body)); err != nil {
		return err
	}
	fmt.Fprintf(stdout, "policy    %s; the folder's is commented out in %s, for the operators to confirm\n", policyDoubt(behind), path)
	return nil
}

func policyDoubt(behind bool) string {
	if behind {
		return "unknown, since the data folder is behind"
	}
	return "unconfirmed, since no data folder shows a change that it missed"
}

func printFolderPolicy(policy *charter.Policy, behind bool) {
	lines := append([]string{policyDoubt(behind) + "; the folder's is:"}, review.Describe(policy)...)
	fmt.Fprintf(stdout, "policy    %s\n", strings.Join(lines, "\n          "))
}
