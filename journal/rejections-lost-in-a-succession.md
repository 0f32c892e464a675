# A succession dropped who rejected a request, and why

**Found by** the author of rejections, as a limit.

**Cause.** The handover had only the refusal's code.

**Fix.** A rejected request's part of the file now ends with its rejections, and a successor of plan 8 stores them under the request's number. A salvage hands them on too.

| option | verdict |
|---|---|
| A new format in the file's first line | The header is written before any request is read. So every handover would change, also those of groups that never rejected anything. |
| Add them only where there are some | Chosen. Other files keep their bytes. An older program calls a file with rejections malformed, and it could not found a successor of plan 8 anyway. |

A successor may have been founded from an older program's export. So if the digests differ, `succession sweep` reads the requests once more, without the rejections.

**Tests.** `TestSuccessorsKeepWhoRejectedARequestAndWhy`, and `TestAnExportHasTheRejectionsAndAnEarlierReleasesMayLackThem`. The simulation now takes rejections from the file itself.
