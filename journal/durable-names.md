# Folders that were there already

The store synced the parent of each folder that it made, and took one that existed to be durable. An installer's `mkdir`, or a run that died between its own and the sync, breaks that. In the crashing file system a synced write was then lost with no error, whether the folder, its parent or its grandparent had been there. Keys synced only their own folder, and other outputs none.

Syncing the parent at each start mends only the first of those three. `syncfs` mends all, but waits for every other process's writes, and the crashing file system can't test it. So `durable.SyncName` syncs every folder above a path, by its own name and by where its links lead. The store, the ledger, founding, keys, moved keys and all outputs end with it.

A folder that the process may not read, or that is on a read-only image, can't be synced by it at all, and is passed over: refusing would stop a service whose data is below a folder of mode 0711. Any other error stops the start.
