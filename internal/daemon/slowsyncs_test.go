package daemon

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/protocol/bootstrap"
	"ringlet/internal/testing/crashfs"
)

func TestEachRequestThatWaitsForASlowDiskIsCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		i, disk := startUnconnectedInstance(t, "10.32.0.0/20")
		_, err := runCommand(i, i.node.Founder.Init, bootstrap.InitOptions{})
		require.NoError(t, err)
		time.Sleep(time.Minute)
		disk.SetInterceptor(func(operation crashfs.Operation, _ string) error {
			if operation == crashfs.SyncData {
				time.Sleep(15 * time.Millisecond)
			}
			return nil
		})
		for index := range 10 {
			_, err = i.allocateAddress(fmt.Sprint("web-", index), api.AllocationRequest{}, nil)
			assert.NoError(t, err)
		}
		var overview api.Overview
		i.store.AddNotices(&overview)
		assert.Contains(t, fmt.Sprint(overview.Notices), "delayed 10 requests")
		disk.SetInterceptor(nil)
		time.Sleep(time.Minute)
	})
}
