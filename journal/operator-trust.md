# What an operator has to trust

Operators are separate, and up to two signers may lie. These choices keep set-up and rule changes from resting on one party's word. They were made by argument; only the key costs were measured.

- **The fingerprint covers a binary form, not the file.** Hashing the TOML would be simpler, but a changed line ending would then split the group. A test pins one fingerprint, because two releases must compute the same.
- **The assembler is not trusted.** It could keep every identity and swap in its own wallet keys: the charter would list the right names, and the money would be its own. So `charter show --key` checks both keys, and cards are sorted so that anyone can repeat the assembly.
- **An approval is signed on the operator's machine, for a digest.** Approving "pending change 2" would let a signer show one policy and have another signed. `rules approve` rebuilds the change and hashes it again.
- **Replay is stopped by a version, not by a list of used approvals.** Each change raises the version, so the state stays bounded. The cost is that a pause voids the approvals of a policy under way. The version comes from one signer, which could name a later one and keep the approval for then; that yields one approval, which expires in a day.
- **Keys are in age files.** A passphrase took 1.2 s and 286 MiB for one file, which is too much for a process with hundreds of groups. A cheaper scrypt would weaken every key, so the secret may instead be an age identity, which needs no stretching.

## Known weakness

A pause stops planning but not admission, and an acknowledged request is never dropped. So requests made with a stolen requester key are paid when payouts resume. The amount and volume limits bound that loss; nothing cancels it.
