package containers

import (
	"errors"
	"testing"

	"ringlet/internal/testing/knownbug"
)

func TestLateDeleteWithoutANamespaceKeepsTheNewAttachment(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		_, earlier := newVethContainer(t, "earlier")
		_, current := newVethContainer(t, "current")
		current.containerID = earlier.containerID
		host.addContainer(earlier)
		earlier.namespacePath = ""
		host.deleteContainer(earlier)
		host.addContainer(current)
		host.deleteContainer(earlier)
		var violation error
		if len(host.listAllocations()) == 0 {
			violation = errors.New("the repeated DEL has released the new attachment")
		}
		knownbug.ExpectFailure(t, "K15", violation, "the repeated DEL has released the new attachment")
	})
}
