package statedir

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/provenance"
)

// Commit 6a547762 decodes a provenance.Record, and ignores other keys.
func TestPreviousReleaseRefusesAReturnFromAPendingCopy(t *testing.T) {
	location := provenance.Location{ResolvedPath: "/data", MountPoint: "/data"}
	record := provenance.Record{}.NameCopy(location, 0, 7, 1, 0).OutdateOtherCopies(2).NameCopy(location, 0, 7, 2, 5)
	encoded, err := encodeRecord(record)
	require.NoError(t, err)
	found := provenance.Observations{
		Location: location, Data: provenance.Copy{StateID: 7, Sequence: 5, AcknowledgedSequence: 5, MarkerBirth: 1, SourceMarkerBirth: 1},
	}
	require.NoError(t, json.Unmarshal(encoded, &found.Record))
	require.Equal(t, provenance.Refuse, provenance.Decide(found).Action)
	found.Record, err = parseRecord(encoded)
	require.NoError(t, err)
	require.Equal(t, provenance.Verify, provenance.Decide(found).Action)
}

func FuzzParseRecord(f *testing.F) {
	f.Add(`{"version":1,"state_id":18446744073709551615,"resolved_path":"/var/lib/ringlet","is_pending":true}` + "\r\n")
	f.Add("/var/lib/ringlet\n7 21 30 true 0")
	f.Add("7 3 \"/mnt/ringlet\" 3\n")
	f.Fuzz(func(t *testing.T, content string) {
		current := provenance.Location{ResolvedPath: "/var/lib/ringlet", MountPoint: "/"}
		if legacy, isValid := parseLegacyMount(content, "/var/lib", current); isValid {
			decision := provenance.Decide(provenance.Observations{Location: current, Record: legacy, Data: provenance.Copy{StateID: 7, MarkerBirth: 1<<64 - 2}})
			require.Equal(t, provenance.Refuse, decision.Action, "a state under the mount point")
		}
		if legacy, isValid := parseLegacyAdoption(content); isValid {
			require.True(t, legacy.IsAdopted)
		}
		record, err := parseRecord([]byte(content))
		if err != nil {
			return
		}
		encoded, err := encodeRecord(record)
		require.NoError(t, err)
		decoded, err := parseRecord(encoded)
		require.NoError(t, err)
		require.Equal(t, record, decoded)
	})
}
