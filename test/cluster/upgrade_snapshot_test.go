package cluster_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
)

// The image has the executable of the latest release, which takes its peers' refusal for silence.
func TestImageFromBeforeTheUpgradeDoesNotServeAfterTheRaise(t *testing.T) {
	t.Parallel()
	f := startReleasedCluster(t, 3)
	peer, restored := f.FindHost("a1"), f.FindHost("a3")
	image := f.captureImage(restored)
	for _, host := range f.Hosts() {
		f.upgradeHost(host)
	}
	f.waitForAgreement()
	_, err := peer.RunCommand(f.newContext(), "cluster-version", "raise")
	require.NoError(t, err)
	f.requireWholeBlockUsable(peer)

	f.installImage(restored, image)
	restored.RollBack()
	require.NoError(t, restored.Start(f.newContext()))
	var violation error
	if restored.WaitUntilServing(f.newContext()) == nil {
		violation = fmt.Errorf("%s serves, although containers on %s have every address", restored.Name, peer.Name)
	}
	require.NoError(t, restored.Kill())
	knownbug.ExpectFailure(t, "N478", violation, "serves, although")
}
