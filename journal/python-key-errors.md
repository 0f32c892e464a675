# Python named the wrong cause when a locked key didn't open

**Found by** an independent tester of the clients. Each case was repeated beside `quorate keygen reveal`, on the same files.

| how it showed | cause | fix |
|---|---|---|
| On a starved processor, the right passphrase was "wrong". | `pyrage` times a short scrypt, and refuses a work factor that would take too long at that pace. Every `DecryptError` got one message. | The error says that the passphrase was not tried. |
| A comment with `AGE-SECRET-KEY-` in it spoilt a sound identity file, and an identity that was commented out still opened the key. | The secret was split into words, with no regard for lines. | Lines that begin with `#` are skipped. A secret that has that prefix and no identity is malformed, as in Go. |
| A post-quantum identity was blamed for a damaged file, or for a key that is locked to another secret. | Only the secret was looked at. | It is blamed only if the header has an `mlkem768x25519` stanza. |
| An armored file that began with a blank line didn't open, as it does in Go. The comparison found this one. | The armor was looked for at the first byte. | White space before it is skipped. |

**Wrong guess.** The two comments that `age-keygen` writes did no harm: neither has the prefix.

**Left.** A starved process must still call `load_key` again, where Go opens the key. `pyrage` 1.4.0 has no setting for the limit, so the only cure is to implement age's scrypt stanza and payload here. Python also takes identities that are indented or share a line, which Go refuses.

**Cost.** An identity that was commented out no longer opens a key.

**Tests.** In `test_keys.py`: `test_too_much_work_is_not_called_a_wrong_passphrase`, `test_a_comment_holds_no_identity`, `test_a_post_quantum_identity_is_blamed_only_if_the_file_is_for_one` and `test_an_armored_file_is_read_like_a_binary_one`.
