# Backups on sshfs restored as copies, and a move passed for a rename

**Found by** an independent tester of backups. Seven current backups on sshfs no longer brought a lost group back. After a move between two such mounts, the old backup kept its claim.

**Cause.** A folder was known by its inode's number. sshfs gives those out in the order of look-ups, so one folder gets two numbers, and two folders get one.

**Fix.** On FUSE a folder is known by its path, as a bucket is. Trusting any folder there would have let all copies pass. On every file system, a left place that still exists is disclaimed, whatever its identity.

**Cost.** On FUSE, a restore needs the same path, and a copy that is put at that path passes for current. Each entry takes a `statfs`.

**Test:** `TestAFolderWithoutALastingNumberIsKnownByItsPath`. No test in the repository mounts FUSE, or stages two folders with one identity.
