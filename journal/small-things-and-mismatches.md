# Small things, and mismatches with other programs

Testers **found** these by reading Bitcoin Core's, S3's and systemd's documents, or saw them once. Neither Core, AWS nor systemd was run for them.

| find | outcome |
|---|---|
| A role's key is renewed after four fifths of its life, and one failure there failed every write. | The library's source confirms it. The key now stays in use until it expires (`TestARolesKeyOutlastsARenewalThatFails`). |
| The library repeated a delete, which could land after the name was written again. | Deletes have a client that tries once (`TestADeleteHasNoSecondTry`). |
| A proxy's page passed for a write. | [Mended](a-proxy-answered-for-the-bucket.md). |
| A listing passes over each delete marker of a versioned bucket. | Left. The listing must see old entries to delete them, and the manual asks for a lifecycle rule. |
| Core 32 may give no fee rate. | Open, and listed. The cure is an option whose name changed during its review, and there was no node to try it on. |
| `getdescriptoractivity` may take minutes. | [Weighed before](a-start-beside-a-full-mempool.md): it is asked about no block. |
| Core 32 disconnects a host outside `rpcallowip`, and a node from a snapshot lacks old blocks. | The manual names the first, and the error the second. |
| `node check` doesn't compare the charter's cluster limits with the node's. | It still doesn't, and the manual says so. |
| The unit needs its passphrase file, and hides home folders. A probe of Kubernetes can't reach a gateway. | The manual gives the steps. |
| The vote of `frozen return` showed no amount. `status` didn't name `--requester`. | Both do (`frozen-elsewhere.txtar`). |
| `make release` outside a checkout wrote an archive with no manual. | It fails. |
| The manual was wrong or silent on the export's columns, `max_fee_rate = 0`, a newcomer's TLS, and the rounds that polling causes. | Rewritten. |
| `setup` and `config check` pass with a bucket out of reach, or a key file for it that anyone can read. | Left. `health` shows the first. |
| A late write of the head is logged as another writer's. With `-privatebroadcast`, a payment is sent twice a second until it is echoed. | Left. Both ended by themselves. |
| Release 0.6.0 calls a changed group's data malformed. | That program can't be changed. It keeps its data. |
