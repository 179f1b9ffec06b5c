package mutation

func init() { Mutations = append(Mutations, storageMutations...) }

func removeStorageRule(name, file, oldText, newText string) Mutation {
	return removeTestedRule(name, Test{"internal/platform/storage", "."}, Edit{"platform/storage/" + file, oldText, newText})
}

var powerLossTest = Test{"test/cluster", "TestPowerLossKeeps"}

// storageMutations remove the rules of the log and of the daemon's use of it.
var storageMutations = []Mutation{
	removeTestedRule("no-fdatasync", powerLossTest, Edit{"platform/storage/filesystem/os.go", "unix.Fdatasync(int(file.Fd()))", "nil"}),
	removeTestedRule("no-directory-sync", Test{"internal/platform/storage/filesystem", "."},
		Edit{"platform/storage/filesystem/os.go", "directory.Sync(), ", ""}),
	removeTestedRule("snapshot-cut-before-lock", Test{"internal/core/allocator", "TestSnapshotCut"},
		Edit{"core/allocator/persistence.go", "\ta.mutex.Lock()\n\tdefer a.mutex.Unlock()\n\tmarkCut()", "markCut(); a.mutex.Lock(); defer a.mutex.Unlock()"}),
	removeTestedRule("snapshot-cut-after-copy", Test{"internal/protocol/node", "TestSnapshotCut"},
		Edit{"protocol/node/persistence.go", "CaptureSnapshot(markCut)", "CaptureSnapshot(func() {}); markCut()"}),
	removeTestedRule("frames-before-marker-sync", Test{"internal/daemon", "TestGrantWaitsFor"},
		Edit{"daemon/instance.go", "SyncLog: i.store.SyncPromise", "SyncLog: i.store.Sync"}),
	removeTestedRule("operation-before-marker-sync", Test{"internal/daemon", "TestOperationWaitsFor"},
		Edit{"daemon/loopcall.go", "i.store.SyncPromise(barrier)", "i.store.Sync(barrier)"}),
	removeStorageRule("flush-covers-later-entries", "sync.go", "s.durableSequence.Store(frame.Sequence)", "s.durableSequence.Store(s.lastSequence)"),
	removeStorageRule("marker-sync-covers-later-entries", "sync.go",
		"s.promisedSequence.Store(markerSequence)", "s.promisedSequence.Store(max(markerSequence, s.durableSequence.Load()))"),
	removeStorageRule("snapshot-drops-tail", "compaction.go", "err = successor.appendFrame(tail)", "err = nil"),
	removeStorageRule("snapshot-installed-before-sync", "compaction.go", "err := successor.file.SyncData(); err != nil", "err := error(nil); err != nil"),
	removeStorageRule("recovery-drops-tail", "snapshot.go", "append(snapshot.state.Entries, tail...)", "append(snapshot.state.Entries, tail[:0]...)"),
	removeStorageRule("write-under-mount-point", "location.go", "len(current.MountPoint) < len(l.MountPoint)", "false"),
	removeStorageRule("start-records-no-mount", "writer.go", "w.recordMount(state.id)", ""),
	removeStorageRule("covering-disk-is-not-recorded", "rewrite.go", "w.completeMountRecord()", ""),
	removeStorageRule("copy-at-previous-path-is-opened", "movedstate.go", "mirror == nil || isOwnMirror ||", "true || isOwnMirror ||"),
	removeStorageRule("older-releases-mirror-is-ignored", "movedstate.go", "return d.checkUnlocatedMirror(data)", "return nil"),
	removeStorageRule("adoption-leaves-previous-copy-usable", "open.go", "w.checkAdoptedElsewhere(data, current)", "error(nil)"),
	removeStorageRule("adoption-takes-covered-copy", "offline.go", "w.checkCopiedFromRecordedDisk(candidate, current)", "nil"),
	removeStorageRule("adoption-drops-served-state", "offline.go", "w.abandonServedState(current)", "error(nil)"),
	removeStorageRule("replaced-disk-is-opened", "open.go", "err != nil && !isOwnMirror", "false"),
	removeStorageRule("bind-mount-counts-as-disk", "mountrecord.go", " && !d.isOnParentFilesystem(mountPoint, current)", ""),
	removeStorageRule("overwrite-other-state", "rewrite.go", "return data.contents.Header != logformat.Header{}", "return false"),
	removeStorageRule("replaced-file-stays-usable", "rewrite.go", "header.Binding = logformat.SupersededBinding", ""),
	removeStorageRule("older-copy-displaces-state", "rewrite.go", "if isCopy && found.", "if false && found."),
	removeStorageRule("restart-forgets-first-sequence", "writer.go", "current.FirstSequence = w.location.FirstSequence", ""),
	removeStorageRule("displaced-copy-stays-ahead", "open.go", "state.Sequence < minSequence", "false"),
	removeStorageRule("covered-file-stays-usable", "writer.go", "w.supersedePreviousFiles(frame.Entries)", ""),
	removeStorageRule("ignore-overwritten-file", "writer.go", " && w.log.isUnchanged()", ""),
	removeTestedRule("snapshot-omits-quarantines", Test{"internal/protocol/node", "TestSnapshotHas"},
		Edit{"protocol/node/persistence.go", "n.Ownership.EmitSnapshot(emit)", ""}),
	removeStorageRule("timeout-acknowledges", "sync.go", "err != nil && sequence > s.durableSequence.Load() {\n\t\t\treturn err", "err != nil { return nil"),
}
