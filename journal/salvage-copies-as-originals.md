# A salvage took copies of folders for originals

**Found by** an independent tester of the salvage of several treasuries.

**How it showed.** Three folders were copied. A key was then removed from a further treasury, and the disks were lost. The salvage from the copies was `from-folders`, three checks were enough, and the successor paid the removed key.

**Cause.** "Any three folders have each decision" holds only for folders that have all that their signers acknowledged. The salvage listed reasons for doubt, and took every other folder for such a one. The same mistake covered a folder that was emptied and not yet level, one with gaps from damage, and one that a fleet's move left behind.

**Fix.** Doubt is the default. `Remains.Original` is false unless the folder's own facts show what a signer needs to count as an intact peer: it is no copy, and its integrity is `Intact`. Only such a folder writes a `from-folders` handover, and only its check counts among the three. A folder from before the cut never does, since it may have no seal.

| option | verdict |
|---|---|
| Refuse copies | They are often all that is left. |
| Pause every further treasury after any salvage | It would cover disk images too, but costs five votes for each of 10,000 treasuries after a plain halt. |
| Take a backup's claim that it was current | Only running peers can confirm that. Once they have, the folder is an original. |

**Cost.** A salvage from copies takes five checks and a vote for each further treasury, and on Bitcoin its open ids are `ambiguous`. A rolled-back image still passes for an original, as it does for its signer.

**Tests.** `TestOnlyAnOriginalFolderEndsTheDoubt`, and `salvage-of-many.txtar` and `halted.txtar` in `test/cli`.
