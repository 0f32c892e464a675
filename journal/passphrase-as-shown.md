# A passphrase is the text that its file shows

**Problem.** `keygen` locked a key with the bytes of its passphrase file. Windows' editors add a byte-order mark, or save UTF-16, so the passphrase as written down was "wrong", and the key's backup seemed useless. Any text file passed as well, even a charter. A tester's script showed it on 01c4113.

A second fault had the same root, a secret that was read once and never looked at: a host kept its secret from the start, so SIGHUP refused a group whose identity had been added to the file, although `config check` passed.

| option | why not, or why |
|---|---|
| Refuse a mark or UTF-16 when locking, and unlock with raw bytes | A clean passphrase that is later saved again in Notepad would stop opening its key. |
| Decode the file, always | Keys that releases locked with the raw bytes would no longer open. |
| **Lock with the decoded text. Unlock with that, then with the raw bytes if they differ.** | Chosen. The second try costs one more scrypt, about a second, and only for such files. |

A new passphrase must be one line of printable characters with no space at either end, since `echo secret > file` on Windows adds one. Latin-1 bytes all decode to U+FFFD, which would make different passphrases equal, so they are refused too.

**Reloading.** A new lock for each reload was simpler, but it fails once an operator has removed the file after the start, which worked before. So the lock keeps its secret, and reads the file again only for a key that this doesn't open. It never reads a pipe twice, which could block the host.

**Left.** Under systemd the file is a credential, which systemd copies when the service starts.

Four of the five tests in `keys/secret_test.go` fail on 01c4113. The fifth guards its keys.
