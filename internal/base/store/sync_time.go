package store

import "time"

// LogSyncTime returns how long the disk has taken over the logs' writes and syncs so far. It may be called during one.
func (f *Folder) LogSyncTime() (spent time.Duration) {
	for _, log := range []Log{f.Blocks, f.History} {
		if l, ok := log.(*segmentLog); ok {
			spent += l.syncer.Spent() + l.mark.syncer.Spent() - time.Duration(l.spentAtOnce.Load())
		}
	}
	return spent
}
