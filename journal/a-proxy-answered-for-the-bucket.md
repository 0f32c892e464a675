# A proxy's page passed for the bucket's answer

**Found by** two testers. One had a firewall answer uploads with its own page and the status 200: the backups stored nothing, health passed, and a cancelled id was paid after a restore. The other had a proxy answer downloads with its own 404: rolled-back signers took their backups for empty, and wrote over them.

**Cause.** The S3 library goes by the status. It also decodes any well-formed page as an empty listing, which no tester had tried. The probe that would have exposed the firewall ran once in a process. And the survey passed over entries that it had just listed.

**Fix.** One place in the transport demands S3's form of every answer from which a caller concludes something. The probe runs at the start of each run, and its object must come back, since a page can pass for a damaged object. An entry that is listed and can't be fetched fails the survey.

A reviewer then got past this with a filter that replaced only larger downloads by plain text: the probe passed, and every entry seemed damaged. So damage now counts only if the download has the size that the listing gives. A filter that keeps the size still passes for damage.

| idea | verdict |
|---|---|
| A write needs an ETag | Not enough: a page that a proxy serves from a file has one. So the body must be empty too. |
| The ETag must be the MD5 | It isn't under a KMS. |
| The answer about a bucket's region must have the root `LocationConstraint` | Tried, and SeaweedFS failed: it wraps that in another element. The check now looks for the name anywhere. |
| Read every write back | It would double the calls that each round waits for. |

**Cost.** Two more calls at the start of a run.

**Tests.** `TestAProxysPageIsNotTakenForTheStoresAnswer` and `TestABackupThatIsListedAndCannotBeFetchedIsLeftAlone`.
