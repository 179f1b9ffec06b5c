package daemon_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/storage"
	"ringlet/internal/testing/knownbug"
)

func TestLateMountDisplacesTheIdentityOfAnEarlierBootWithoutTheDisk(t *testing.T) {
	t.Parallel()
	host := startSingleHost(t, testCIDR)
	rebootOnOtherDirectory := func(bootID string) {
		swapDataDirectory(t, host)
		host.Config.Storage.Machine = storage.MachineIdentity{BootID: bootID}
		rebootHost(t, host)
	}
	rebootOnOtherDirectory("second-boot")
	host.InitCluster().MustAllocate("without-disk")
	rebootOnOtherDirectory("third-boot")
	host.WaitUntilServing()
	expected := host.MustAllocate("on-disk")
	rebootOnOtherDirectory("fourth-boot")
	host.WaitUntilServing()
	require.Contains(t, host.ListAddresses(), "without-disk")
	swapDataDirectory(t, host)
	host.Start().WaitUntilServing()
	var violation error
	if addresses := host.ListAddresses(); addresses["on-disk"] != expected {
		violation = fmt.Errorf("the allocations are %v, expected the ID on-disk with %v", addresses, expected)
	}
	knownbug.ExpectFailure(t, "N235", violation)
}
