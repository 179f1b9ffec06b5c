package provenance

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

const stateID, otherStateID = 7, 8

var (
	onDisk = Location{Path: "/data", ResolvedPath: "/data", MountPoint: "/data", Device: 2, Inode: 2, Birth: 20}
	// underMountPoint, onOtherDisk and onTmpfs are other directories at the path of onDisk.
	underMountPoint = Location{Path: "/data", ResolvedPath: "/data", MountPoint: "/", Device: 1, Inode: 5, Birth: 10}
	onOtherDisk     = Location{Path: "/data", ResolvedPath: "/data", MountPoint: "/data", Device: 3, Inode: 2, Birth: 30}
	onTmpfs         = Location{Path: "/data", ResolvedPath: "/data", MountPoint: "/data", Device: 4, IsTmpfs: true}
	withoutLink     = Location{Path: "/data", ResolvedPath: "/data/link", MountPoint: "/", Device: 1, Inode: 7, Birth: 50}
	atOtherPath     = Location{Path: "/other", ResolvedPath: "/other", MountPoint: "/", Device: 1, Inode: 6, Birth: 40}
)

func createCopy(id, sequence, markerBirth uint64) Copy {
	return Copy{
		StateID: id, Sequence: sequence, AcknowledgedSequence: sequence, MarkerBirth: markerBirth, SourceMarkerBirth: markerBirth,
	}
}

// observeRestart describes a host that has saved the sequences 51 to 100 on its disk during this boot.
func observeRestart() Observations {
	return Observations{
		Location: onDisk, Data: createCopy(stateID, 100, 21), Usage: Usage{onDisk, 50},
		Mirror: Mirror{Origin: OwnDirectory, StateID: stateID, Sequence: 100, MarkerSequence: 100},
		Record: Record{}.NameCopy(onDisk, 0, stateID, 21, 30).OutdateOtherCopies(30),
	}
}

// TestDecisionTable follows the table in docs/internals/storage.md.
func TestDecisionTable(t *testing.T) {
	missing, moved := Copy{Cause: CauseMissing}, Copy{Cause: CauseMoved, StateID: stateID, Sequence: 100}
	for name, row := range map[string]struct {
		location                  Location
		data                      Copy
		withMirror, withoutMirror Action
		// withoutRecord is the action after a reboot of a host that has no location record.
		withoutRecord Action
	}{
		"unchanged":                       {onDisk, createCopy(stateID, 100, 21), Use, Verify, Verify},
		"rolled back":                     {onDisk, createCopy(stateID, 30, 21), Restore, Verify, Verify},
		"rolled back to before its use":   {onDisk, createCopy(stateID, 29, 21), Restore, Refuse, Verify},
		"link on the missing disk":        {withoutLink, missing, Suspend, Refuse, Create},
		"emptied":                         {onDisk, missing, Restore, Create, Create},
		"corrupt":                         {onDisk, Copy{Cause: CauseCorrupt}, Restore, Create, Create},
		"replaced by a copy":              {onDisk, moved, Restore, Create, Create},
		"empty replacement disk":          {onOtherDisk, missing, Restore, Create, Create},
		"empty mount point":               {underMountPoint, missing, Suspend, Refuse, Create},
		"earlier copy under mount point":  {underMountPoint, createCopy(stateID, 30, 11), Suspend, Refuse, Verify},
		"other state under mount point":   {underMountPoint, createCopy(otherStateID, 900, 11), Suspend, Refuse, Verify},
		"covered by a tmpfs":              {onTmpfs, missing, Suspend, Create, Create},
		"replaced disk":                   {onOtherDisk, createCopy(stateID, 30, 31), Restore, Refuse, Verify},
		"disk of another state":           {onOtherDisk, createCopy(otherStateID, 5, 31), Suspend, Refuse, Verify},
		"later copy of an older release":  {onOtherDisk, createCopy(stateID, 120, 31), Suspend, Verify, Verify},
		"new state of an older release":   {onDisk, createCopy(otherStateID, 5, 22), Verify, Verify, Verify},
		"moved to another path":           {atOtherPath, moved, Create, Create, Create},
		"earlier copy at a previous path": {atOtherPath, createCopy(stateID, 30, 41), Refuse, Refuse, Verify},
	} {
		t.Run(name, func(t *testing.T) {
			o := observeRestart()
			o.Location, o.Data, o.Mirror.MarkerSequence = row.location, row.data, 0
			if row.data.StateID == stateID {
				o.Mirror.MarkerSequence = row.data.Sequence
			}
			if row.location.Path != onDisk.Path {
				o.Mirror.Origin = OtherDirectory
			}
			require.Equal(t, row.withMirror, Decide(o).Action, "with a mirror")
			o.Mirror, o.Usage = Mirror{}, Usage{}
			require.Equal(t, row.withoutMirror, Decide(o).Action, "after a reboot")
			o.Record = Record{}
			require.Equal(t, row.withoutRecord, Decide(o).Action, "without a record")
		})
	}
}

func TestEveryDecisionKeepsTheAcknowledgedEntriesOfTheMirror(t *testing.T) {
	locations := []Location{onDisk, underMountPoint, onOtherDisk, onTmpfs, atOtherPath}
	var copies []Copy
	for _, cause := range []Cause{"", CauseCorrupt, CauseStale, CauseMoved} {
		for _, sequence := range []uint64{20, 50, 100, 101} {
			for _, data := range []Copy{createCopy(stateID, sequence, 21), createCopy(stateID, sequence, 11), createCopy(otherStateID, sequence, 11)} {
				data.Cause = cause
				copies = append(copies, data)
			}
		}
	}
	for _, location := range locations {
		for _, data := range append(copies, Copy{Cause: CauseMissing}, Copy{Cause: CauseCorrupt}) {
			for origin := NoMirror; origin <= RunningStore; origin++ {
				o := observeRestart()
				o.Location, o.Data, o.Mirror.Origin, o.Mirror.MarkerSequence = location, data, origin, 0
				if data.StateID == stateID {
					o.Mirror.MarkerSequence = data.Sequence
				}
				requireSafeDecision(t, o, Decide(o))
			}
		}
	}
}

func requireSafeDecision(t *testing.T, o Observations, decision Decision) {
	require.Equal(t, decision.Action == Refuse || decision.Action == Suspend, decision.Err != nil, "%+v", o)
	containsMirror := o.Data.StateID == o.Mirror.StateID && o.Data.Sequence >= o.Mirror.Sequence
	switch decision.Action {
	case Use:
		require.True(t, o.Mirror.Origin == OwnDirectory && o.Data.IsUsable() && containsMirror, "%+v", o)
	case Verify, Create:
		require.Equal(t, decision.Action == Verify, o.Data.IsUsable(), "%+v", o)
		require.NotEqual(t, RunningStore, o.Mirror.Origin, "%+v", o)
		require.True(t, !o.Mirror.IsValid() || containsMirror || decision.ArchiveMirror != "", "%+v", o)
		require.True(t, o.Data.IsUsable() || o.Data.Cause == CauseMissing || decision.ArchiveData != "", "%+v", o)
	case Restore:
		require.True(t, o.Mirror.IsOwn(), "%+v", o)
		require.True(t, o.Data.StateID == 0 || o.Data.StateID == o.Mirror.StateID || decision.ArchiveData != "", "%+v", o)
	}
}

// modelCopy is a copy of one state with the local entries that it holds.
type modelCopy struct {
	Copy
	localEntryCount int
}

// Each boot finds one of several disks. The daemon adds entries, and moves the state to another disk while it runs.
// The operator adopts copies. No copy may run that lacks a local entry, and the one in use must always run.
func TestRecordAdmitsOnlyCopiesWithEveryLocalEntry(t *testing.T) {
	returnCount, refusalCount := 0, 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		copies := []*modelCopy{{Copy: createCopy(stateID, 1, 1)}}
		record := Record{}.NameCopy(onDisk, 0, stateID, 1, 1)
		inUse, localEntryCount := copies[0], 0
		advanceTo := func(sequence uint64) { inUse.Sequence, inUse.AcknowledgedSequence = sequence, sequence }
		for range 30 {
			switch found := copies[random.IntN(len(copies))]; random.IntN(5) {
			case 0:
				advanceTo(inUse.Sequence + random.Uint64N(50))
			case 1:
				if record.IsPending {
					record = record.OutdateOtherCopies(inUse.Sequence)
				}
				advanceTo(inUse.Sequence + 1)
				localEntryCount++
				inUse.localEntryCount++
			case 2:
				inUse = &modelCopy{createCopy(stateID, inUse.Sequence, uint64(len(copies)+1)), inUse.localEntryCount}
				copies = append(copies, inUse)
				record = record.NameCopy(onDisk, 0, stateID, inUse.MarkerBirth, inUse.Sequence)
			default:
				o := Observations{Location: onDisk, Data: found.Copy, Record: record}
				decision := Decide(o)
				isAdopted := decision.Action == Refuse && random.IntN(2) == 0 && CheckAdoption(o, found.Copy) == nil
				if decision.Action == Refuse && !isAdopted {
					require.NotSame(t, inUse, found, "seed %d", seed)
					require.ErrorIs(t, decision.Err, ErrUnmounted)
					refusalCount++
					continue
				}
				require.Equal(t, localEntryCount, found.localEntryCount, "seed %d", seed)
				if found != inUse {
					returnCount++
				}
				inUse = found
				advanceTo(record.FindStartSequence(found.Copy))
				if record = record.NameCopy(onDisk, 0, stateID, inUse.MarkerBirth, inUse.Sequence); isAdopted {
					record = record.MarkAdopted(inUse.Sequence)
				}
			}
		}
	}
	require.Positive(t, returnCount)
	require.Positive(t, refusalCount)
}
