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
	"ringlet/internal/protocol/refill"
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

func TestDiskIsNotBlamedForADeadlineThatWasSpentBeforeTheSync(t *testing.T) {
	for _, test := range []struct {
		remainingTime, syncTime time.Duration
		expected                api.Code
	}{
		{0, 40 * time.Millisecond, api.NotReady},
		{30 * time.Millisecond, 40 * time.Millisecond, api.NotReady},
		{api.RequestTimeout - refill.RequestTimeout, time.Second, api.StorageFailed},
	} {
		synctest.Test(t, func(t *testing.T) {
			i, disk := startUnconnectedInstance(t, "10.32.0.0/20")
			time.Sleep(time.Minute)
			disk.SetInterceptor(func(operation crashfs.Operation, _ string) error {
				if operation == crashfs.SyncData {
					time.Sleep(test.syncTime)
				}
				return nil
			})
			err := i.syncRequest(i.store.Append(1, nil), time.Now().Add(test.remainingTime))
			if assert.Error(t, err) {
				assert.Equal(t, test.expected, api.ConvertError(err).Code, "%+v: %v", test, err)
			}
			disk.SetInterceptor(nil)
			time.Sleep(time.Minute)
		})
	}
}
