package release

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRunningDaemonDiscardsARestoredEntry(t *testing.T) {
	for _, exitsFirst := range []bool{true, false} {
		f := newFixture(t)
		f.startNextBoot()
		f.attachContainer(time.Second)
		f.writeOlderEntry()
		ctx, cancel := context.WithCancel(t.Context())
		stopped := make(chan struct{})
		go func() {
			defer close(stopped)
			f.Run(ctx)
		}()
		if !exitsFirst {
			require.Eventually(t, func() bool { return !f.durable.Contains(attachmentID) }, 4*pollInterval, 10*time.Millisecond)
		}
		cancel()
		<-stopped
		f.startNextBoot()
		require.Len(t, f.host.ListIDs(), 1)
	}
}
