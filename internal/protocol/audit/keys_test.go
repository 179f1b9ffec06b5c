package audit

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheOrderOfThePresentedKeyDividesHosts(t *testing.T) {
	fleet := newTestFleet(t)
	for _, host := range fleet.hosts {
		host.self.KeyFingerprints = []string{"b", "a", "c"}
	}
	fleet.hosts[1].self.KeyFingerprints = []string{"b", "c", "a"}
	require.Len(t, runOperation(fleet, fleet.hosts[0].SurveyKeys).Groups, 1)
	fleet.hosts[2].self.KeyFingerprints = []string{"a", "b", "c"}
	require.Len(t, runOperation(fleet, fleet.hosts[0].SurveyKeys).Groups, 2)
}
