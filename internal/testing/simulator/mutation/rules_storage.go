package mutation

func init() { Mutations = append(Mutations, storageMutations...) }

func removeStorageRule(name, file, oldText, newText string) Mutation {
	return removeTestedRule(name, Test{"internal/platform/storage", "."}, Edit{"platform/storage/" + file, oldText, newText})
}

// removeProvenanceRule expects a test on real files to fail, and not only one of the decision table.
func removeProvenanceRule(name, file, oldText, newText string) Mutation {
	return removeTestedRule(name, Test{"internal/platform/storage", "."}, Edit{"core/provenance/" + file, oldText, newText})
}

var powerLossTest = Test{"test/cluster", "TestPowerLossKeeps"}

// storageMutations remove the rules of the log and of the daemon's use of it.
var storageMutations = []Mutation{
	removeTestedRule("no-fdatasync", powerLossTest, Edit{"platform/storage/filesystem/os.go", "unix.Fdatasync(int(file.Fd()))", "nil"}),
	removeTestedRule("no-directory-sync", Test{"internal/platform/storage/filesystem", "."},
		Edit{"platform/storage/filesystem/os.go", "directory.Sync(), ", ""}),
	removeTestedRule("snapshot-cut-before-lock", Test{"internal/core/allocator", "TestSnapshotCut"},
		Edit{"core/allocator/persistence.go", "\ta.mutex.Lock()\n\tmarkCut()", "markCut(); a.mutex.Lock()"}),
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
	removeProvenanceRule("write-under-mount-point", "decide.go", "current.lacksMount(usage.ResolvedPath, usage.MountPoint)", "false"),
	removeStorageRule("start-records-no-mount", "rewrite.go", "w.RecordCopy(current, state.tail.Sequence, w.isAdopting)", "nil"),
	removeStorageRule("upgrade-records-no-location", "resume.go", "w.RecordCopy(w.marker, data.Sequence, w.isAdopting)", "error(nil)"),
	removeStorageRule("covering-disk-is-not-recorded", "rewrite.go", "w.OutdateOtherCopies(w.marker.Sequence)", "error(nil)"),
	removeProvenanceRule("copy-at-previous-path-is-opened", "decide.go", "!o.Mirror.isAheadOf(o.Data)", "true"),
	removeStorageRule("older-releases-mirror-is-ignored", "statedir/observe.go", "provenance.UnknownOrigin", "provenance.NoMirror"),
	removeProvenanceRule("adoption-leaves-previous-copy-usable", "record.go", "case needsAdoption && data.IsUsable():", "case false:"),
	removeProvenanceRule("adoption-takes-covered-copy", "operator.go", "record.MarkerBirth != 0", "false"),
	removeStorageRule("adoption-drops-served-state", "adoption.go", "mirror.IsValid() &&", "false &&"),
	removeStorageRule("adoption-drops-recorded-state", "adoption.go", "recorded.Sequence > 0", "false"),
	removeProvenanceRule("replaced-disk-is-opened", "record.go", "case isOutdated && (", "case false && ("),
	removeRule("location-record-is-ignored", Edit{"core/provenance/decide.go", ", o.checkRecord()}", "}"}),
	removeRule("verification-outlives-boot", Edit{"core/provenance/decide.go", "d.Action == Verify || ", ""}),
	removeProvenanceRule("disk-of-another-path-is-not-awaited", "record.go", " || o.RecordedLocation.lacksMount(path, mountPoint)", ""),
	removeStorageRule("block-copy-keeps-marker", "rewrite.go", "w.isAdopting || w.HasLocationChanged()", "false"),
	removeStorageRule("upgraded-block-copy-keeps-marker", "resume.go", "w.AreDisksUnrecorded()", "false"),
	removeStorageRule("close-ignores-member-disks", "store.go", "s.writer.HaveMemberDisksChanged()", "false"),
	removeStorageRule("member-disk-change-is-ignored", "monitor.go", "s.writer.HaveMemberDisksChanged()", "false"),
	removeStorageRule("failed-record-write-is-ignored", "statedir/record.go", `fmt.Errorf("%w: %w", ErrUnrecorded, err)`, "nil"),
	removeStorageRule("mount-record-overrides-location-record", "statedir/migrate.go", "d.record.saved != (provenance.Record{})", "false"),
	removeProvenanceRule("block-copy-counts-as-recorded-directory", "record.go", " && !isOtherDisk", " && (isOtherDisk || true)"),
	removeTestedRule("adopted-state-serves-unconfirmed", Test{"internal/daemon", "TestAdoptedState"},
		Edit{"runtime/savedstate/offline.go", "if adoption.Adopted != nil {", "if false {"}),
	removeProvenanceRule("mistyped-path-takes-new-identity", "record.go", "o.Recorded.StateID == record.StateID", "false"),
	removeProvenanceRule("covered-identity-is-opened", "record.go", "case !isSameState &&", "case false &&"),
	removeProvenanceRule("missing-disk-takes-new-identity", "record.go", "case o.isRecordedDiskMissing() &&", "case false &&"),
	removeStorageRule("bind-mount-counts-as-disk", "filesystem/os.go", " && !isBoundToItself(path)", ""),
	removeProvenanceRule("overwrite-other-state", "decide.go", "return o.Data.StateID != 0", "return false"),
	removeStorageRule("replaced-file-stays-usable", "rewrite.go", "header.Binding = logformat.SupersededBinding", ""),
	removeProvenanceRule("older-copy-displaces-state", "decide.go", "o.Data.AcknowledgedSequence <= o.Usage.FirstSequence", "false"),
	removeStorageRule("restart-forgets-first-sequence", "statedir/manifest.go", "sequence = value.Usage.FirstSequence", ""),
	removeProvenanceRule("return-needs-no-confirmation", "decide.go", " || o.Record.isReturnTo(data)", ""),
	removeProvenanceRule("displaced-copy-stays-ahead", "record.go", " + sequenceGap", ""),
	removeStorageRule("covered-file-stays-usable", "writer.go", "w.outdateOtherCopies(frame.Entries)", "error(nil)"),
	removeStorageRule("ignore-overwritten-file", "writer.go", " && w.log.isUnchanged()", ""),
	removeTestedRule("snapshot-omits-quarantines", Test{"internal/protocol/node", "TestSnapshotHas"},
		Edit{"protocol/node/persistence.go", "n.Ownership.EmitSnapshot(emit)", ""}),
	removeStorageRule("timeout-acknowledges", "sync.go", "err != nil && sequence > s.durableSequence.Load() {\n\t\t\treturn err", "err != nil { return nil"),
}
