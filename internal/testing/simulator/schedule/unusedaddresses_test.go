package schedule

import (
	"testing"

	"ringlet/internal/testing/knownbug"
)

func TestEveryUnusedAddressIsAllocatedAfterFaults(t *testing.T) {
	knownbug.ExpectFailure(t, "N449", Run(74072122, nil).Err, "could allocate only 1 of 3 unused addresses")
}
