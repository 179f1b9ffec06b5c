package verification_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
	"ringlet/internal/testing/simulator/disk"
)

// storedExport is an export that only voters hold. Its donor has no power, and no host has received its change count.
type storedExport struct {
	*simulator.Cluster
	donor, recipient *simulator.Host
	// image lacks the export of offset.
	image  disk.Image
	offset block.Offset
}

// storeExport drops every poll until the caller calls resumeRounds.
func storeExport(t *testing.T, options simulator.Options) *storedExport {
	cluster, sites := simulator.NewBootstrapped(t, options, 5, 3)
	cluster.RunFor(time.Minute)
	s := &storedExport{Cluster: cluster, donor: sites[0][0], recipient: sites[1][0]}
	s.image, s.offset = s.donor.Disk.CopyImage(), s.donor.Node.Allocator.CopySpace().Ready.Minimum()
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Type != "writeAcknowledgement" && message.Type != "poll" && message.Kind != messaging.KindChangeCounts {
			message.Deliver()
		}
	}
	s.recipient.Claim(s.offset)
	require.True(t, cluster.RunUntil(time.Second, func() bool { return sites[0][1].Counters["membership.write_stored"] > 0 }))
	s.donor.CutPower()
	s.recipient.Crash()
	s.recipient.Start()
	return s
}

func (s *storedExport) resumeRounds() {
	s.InterceptMessage = nil
	s.RunFor(time.Minute)
}

func (s *storedExport) isPublished() bool {
	return s.recipient.Node.Replica.Ring().Lookup(s.offset).Owner == s.recipient.ID()
}

func TestRoundPublishesNoExportThatAConfirmedImageLacks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := storeExport(t, simulator.Options{Seed: seed})
		s.donor.ExcludeFromLedger()
		// The image is confirmed before a voter has taken the count from the stored export.
		s.donor.RestoreDisk(s.image)
		require.True(t, s.RunUntil(time.Second, s.donor.IsServing))
		s.Isolate(s.donor)
		require.NoError(t, s.donor.Claim(s.offset).Wait().Err)
		s.resumeRounds()
		require.Error(t, s.recipient.Claim(s.offset).Wait().Err, "two hosts hold offset %d", s.offset)
		s.Heal()
		s.RunFor(time.Minute)
		require.Error(t, s.recipient.Claim(s.offset).Wait().Err, "two hosts hold offset %d after the heal", s.offset)
	}
}

func TestRoundPublishesNoExportThatAConfirmedImageLacksAtVersion5(t *testing.T) {
	t.Parallel()
	s := storeExport(t, simulator.Options{FoundingVersion: replica.Version5})
	s.donor.ExcludeFromLedger()
	s.donor.RestoreDisk(s.image)
	require.True(t, s.RunUntil(time.Minute, s.donor.IsServing))
	s.Isolate(s.donor)
	require.NoError(t, s.donor.Claim(s.offset).Wait().Err)
	s.resumeRounds()
	var violation error
	if s.recipient.Claim(s.offset).Wait().Err == nil {
		violation = fmt.Errorf("two hosts hold offset %d", s.offset)
	}
	knownbug.ExpectFailure(t, "K32", violation, "two hosts hold offset")
}

func TestWithheldExportEndsWithItsAuthorsReturnOrReclaim(t *testing.T) {
	t.Parallel()
	for _, returns := range []bool{true, false} {
		s := storeExport(t, simulator.Options{})
		domain := s.donor.ID().Domain
		s.resumeRounds()
		// Each join causes a round, so no voter reports the export any more.
		for range 3 {
			s.AddHost("a")
			s.RunFor(10 * time.Second)
		}
		require.False(t, s.isPublished())
		require.Len(t, s.recipient.Node.Replica.Epoch(domain).ListWithheldExports(), 1)
		if returns {
			s.donor.Start()
		} else {
			require.NoError(t, s.recipient.Reclaim(true, simulator.DestroyHosts(s.donor)...).Wait().Err)
		}
		require.True(t, s.RunUntil(10*time.Second, s.isPublished))
		s.RequireConvergence(time.Minute)
		require.Empty(t, s.recipient.Node.Replica.Epoch(domain).ListWithheldExports())
	}
}

func TestWithheldExportProvesAnImageStale(t *testing.T) {
	t.Parallel()
	s := storeExport(t, simulator.Options{})
	s.resumeRounds()
	// A change count would otherwise be the first proof.
	s.InterceptMessage = func(message *simulator.Message) {
		if message.Kind != messaging.KindChangeCounts && message.Kind != messaging.KindWitnessAnswer {
			message.Deliver()
		}
	}
	s.donor.RestoreDisk(s.image)
	restored := s.donor.Node.Membership
	requireStaleBeforeServing(t, s.Cluster, s.donor)
	require.Contains(t, restored.StaleReason(), "an export of")
}
