package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

func TestRoundOmitsOnlyAnExportThatItsAuthorHasDenied(t *testing.T) {
	write := createExportRequest(peerID, 110).Writes[0]
	for name, test := range map[string]struct {
		reply                                answer
		isInCheckpoint, isDecided, isOmitted bool
	}{
		"silent author":    {reply: answer{Host: introduction{ID: localID}, HasExportTokens: true}, isDecided: true},
		"later identity":   {reply: answer{Host: introduction{ID: hostid.ID{Domain: 1, Epoch: 1, Node: peerID.Node}}, HasExportTokens: true}, isDecided: true},
		"older daemon":     {reply: answer{Host: introduction{ID: peerID}}, isDecided: true},
		"pending":          {reply: answer{Host: introduction{ID: peerID}, HasExportTokens: true, ExportTokens: []uint64{1, write.Token}}, isDecided: true},
		"another token":    {reply: answer{Host: introduction{ID: peerID}, HasExportTokens: true, ExportTokens: []uint64{1}}, isOmitted: true},
		"no token":         {reply: answer{Host: introduction{ID: peerID}, HasExportTokens: true}, isOmitted: true},
		"completed export": {reply: answer{Host: introduction{ID: peerID}, HasExportTokens: true}, isInCheckpoint: true},
	} {
		for _, mayWithhold := range []bool{false, true} {
			reported, result := reportedExports{pendingTokens: map[hostid.ID][]uint64{}}, epoch.PollResult{Checkpoint: ring.New(256)}
			if test.isInCheckpoint {
				result.Checkpoint.Merge(write.Exports...)
			}
			reported.recordAnswer(&answer{Writes: []storedWrite{{Write: write}, {Write: quorumWrite{Admission: &epoch.Member{}}}}})
			reported.recordAnswer(&test.reply)
			reported.addToPoll(&epoch.Epoch{Domain: peerID.Domain}, &result, mayWithhold)
			require.Equal(t, test.isDecided && !mayWithhold, len(result.Exports) > 0, name)
			require.Equal(t, test.isDecided && mayWithhold, len(result.WithheldExports) > 0, name)
			require.Equal(t, test.isOmitted, result.HasOmittedExport, name)
		}
	}
}
