# A backup that only seemed to work

Following the runbook on real processes gave two cases in which `health` passed with no usable backup.

## An empty mount point

The manual's example is `backup = "/mnt/backup"`. The store refused to make its root again, but unmounting leaves
the root in place, and a restart forgot that there had been one. Seven signers each began a new backup on their own
disk, too quickly to lapse. The group was paused, wiped, and restored from the real backups. It paid.

| option | verdict |
|---|---|
| Compare the folder's device with the data's | Bind mounts and trials share a device, and the root disk is often a third one. |
| Sign a lapse whenever a backup begins anew | If all mounts fail together, the lapses are recorded only in the false backups. |
| Refuse any store whose head is gone | A bucket can't be unmounted, so an emptied one should simply be filled again. |
| **The disk remembers where it saved, and that folder is never made again** | An unmounted backup is then out of reach like any other. Making the folder by hand says that the old one is lost. |

A mount that is missing at a disk's very first save still goes unnoticed.

## A damaged object outlived the restore

If `restore` refuses a backup, the runbook says to start that signer empty. It then took over the old objects by their
names, and read back only eight. `verify` still failed, and so did the next restore. The first save in a place that the
disk has not used now compares every object that it needs. Restarts and restored disks still read only the sample.
