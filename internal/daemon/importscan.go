package daemon

import (
	"errors"
	"fmt"

	"ringlet/internal/api"
)

func (i *instance) scanForImport(api.Empty) (api.ImportScan, error) {
	return awaitLoop(i, api.OperationTimeout, func(done func(api.ImportScan, error)) {
		i.node.Allocator.AwaitScan(func() {
			scan := i.node.Gate.LatestScan()
			sandboxes, _ := i.node.Gate.ListUnknownSandboxes()
			done(api.ImportScan{Addresses: scan.Addresses, Sandboxes: sandboxes, IsComplete: scan.Restriction == ""}, scan.Err)
		})
	})
}

// claimConfigured returns once this host owns every address that its containers have.
// It also records the namespaces of the imported allocations.
func (i *instance) claimConfigured(acceptsSandboxes bool) error {
	if _, err := i.runtimes.gcStore.ListCandidates(i.lifetime); err != nil {
		return err
	}
	_, err := awaitLoop(i, api.OperationTimeout, func(done func(api.Empty, error)) {
		i.node.Allocator.AwaitScan(func() {
			err := i.node.Gate.LatestScan().Err
			if paths, unlocatedCount := i.node.Gate.ListUnknownSandboxes(); len(paths) > unlocatedCount && !acceptsSandboxes {
				err = fmt.Errorf("%d network namespaces are connected but show no address, as gVisor sandboxes do, and only %d imported addresses can be theirs: %q; "+
					"add their addresses to the input, or stop them, or pass --force if they have no address of the cluster's block",
					len(paths), unlocatedCount, paths[:min(len(paths), api.MaxMismatchCount)])
			}
			i.node.Gate.AwaitClaims(func() { done(api.Empty{}, errors.Join(err, i.collectClaimErrors())) })
		})
	})
	return err
}

func (i *instance) collectClaimErrors() error {
	var failures []error
	for _, finding := range i.node.Gate.ListFindings() {
		if finding.ClaimErr != nil && len(failures) < api.MaxMismatchCount {
			mismatch := i.describeFinding(finding)
			failures = append(failures, fmt.Errorf("%s is %s", mismatch.Address, mismatch.Message))
		}
	}
	return errors.Join(failures...)
}
