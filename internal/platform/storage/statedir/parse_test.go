package statedir

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/provenance"
)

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
		encoded, err := json.Marshal(encodedRecord{recordVersion, record})
		require.NoError(t, err)
		decoded, err := parseRecord(encoded)
		require.NoError(t, err)
		require.Equal(t, record, decoded)
	})
}
