package replica

import (
	"fmt"
	"math/bits"
)

// Version is the cluster version. It only rises, and gates every replicated field
// and message that a daemon of a lower version would misread or drop. A host
// writes such data only while its replica has that version, and from then on
// links only to daemons that support it.
type Version uint32

const (
	// Version1 is the first release, commit 4aa8a3e.
	Version1 Version = iota + 1
	// Version2 is the second release, commit cc51cfe.
	Version2
	// Version3 is the third release, commit a80d4a5.
	Version3
	// Version4 is the fourth release, commit 4c224661.
	Version4
	// Version5 is the fifth release, commit 6a547762.
	Version5
	// Version6 is the current release.
	Version6

	// MinPeerVersion is the lowest version of a running cluster, so every peer's daemon must
	// support it. Lower versions occur only in a stored state, until its node starts.
	MinPeerVersion = Version4
	// MaxVersion is the highest cluster version that this daemon supports.
	MaxVersion = Version6
)

// Feature is a format or a rule that an older daemon would misread. Its value is the
// first Version that has it. Other packages test for a Feature, never for a version number.
type Feature Version

// The table of features, which docs/internals/architecture.md repeats. A feature of MinPeerVersion needs no entry.
const (
	// FeatureEndedReservations lists in the address plan the nested reservations that have ended.
	FeatureEndedReservations = Feature(Version5)
	// FeatureRecordedCounts records the change count of a suspended member in its row, instead of relaying it to the fleet.
	FeatureRecordedCounts = Feature(Version5)
	// FeaturePools lists named pools in the address plan, and logs the pool of each allocation.
	FeaturePools = Feature(Version5)
	// FeatureSeals lets an epoch seal the ranges of fenced members, and take them over before those retire.
	FeatureSeals = Feature(Version5)
	// FeatureUnicastRounds polls a site in an echo wave, and sends a notice to one voter, which relays it.
	FeatureUnicastRounds = Feature(Version5)
	// FeatureMatchmakerHierarchy gives large sites and spokes a second level of matchmakers, and lets an order have a filter.
	FeatureMatchmakerHierarchy = Feature(Version5)
	// FeatureWaves logs waves and their checkpoints, and ends version vectors. Daemons that support it exchange waves at any cluster version.
	FeatureWaves = Feature(Version5)
	// FeatureFrequentWaves adds a frame type for waves, and allows a longer list of waves in a query. Daemons that support it use them at any cluster version.
	FeatureFrequentWaves = Feature(Version6)
	// FeatureWithheldExports makes the epochs keep an export until its author is fenced, instead of publishing it.
	FeatureWithheldExports = Feature(Version6)
	// FeaturePresenceChecks asks the fleet for its links to a silent host before a timeout counts.
	FeaturePresenceChecks = Feature(Version6)
	// FeatureMachineArchive lets the voters of the hubs log every former machine ID.
	FeatureMachineArchive = Feature(Version6)
	// FeatureEarlyAdmission admits a new host while its replica is partial. An older daemon would take that host for a witness.
	FeatureEarlyAdmission = Feature(Version6)
	// FeaturePinnedRecords marks pinned addresses in the ring, so that their pins follow every transfer and takeover.
	FeaturePinnedRecords = Feature(Version6)
	// FeatureReversedRanges records whether a pending or draining range of a pool has ever been active.
	FeatureReversedRanges = Feature(Version6)
	// FeatureUnlimitedDomains limits only the sites that have members. An older daemon merges at most MaxSiteCount domains.
	FeatureUnlimitedDomains = Feature(Version6)
	// FeatureDelegatedVotes lets a borrowed voter leave by passing its vote to a proxy.
	FeatureDelegatedVotes = Feature(Version6)
	// FeatureUndrainedHolders keeps the copies of the address history on hosts that are not drained.
	FeatureUndrainedHolders = Feature(Version6)
	// FeatureDrainedVotes moves the votes of drained hosts. An older daemon confirms its disk with a majority of the remaining voters.
	FeatureDrainedVotes = Feature(Version6)
	// FeatureRootSequences makes a longer path to the gossip's root need a proof that the root runs, instead of a timeout.
	FeatureRootSequences = Feature(Version6)
	// FeatureDatagrams sends claims, grants and quorum writes to a member without a link as datagrams.
	FeatureDatagrams = Feature(Version6)
)

// Supports reports whether a cluster at v, or a daemon whose highest version is v, has feature.
func (v Version) Supports(feature Feature) bool { return v >= Version(feature) }

// Supports reports whether the cluster version has feature.
func (r *Replica) Supports(feature Feature) bool { return r.Version().Supports(feature) }

// Flags holds the version in unary from bit versionShift, so that the union of
// two sets has the higher version.
const versionShift = 8

// Version returns the cluster version that f encodes.
func (f Flags) Version() Version { return Version1 + Version(bits.Len32(uint32(f>>versionShift))) }

func (f Flags) checkVersion() error {
	if f.Version() > MaxVersion {
		return fmt.Errorf("the cluster version is %d, but this daemon supports only up to %d; upgrade it", f.Version(), MaxVersion)
	}
	return nil
}

// Flags returns the flags that encode v.
func (v Version) Flags() Flags { return (1<<(v-Version1) - 1) << versionShift }

// Version returns the cluster version.
func (r *Replica) Version() Version { return r.flags.Version() }

// RaiseVersion durably sets the cluster version to at least version.
func (r *Replica) RaiseVersion(version Version) error { return r.SetFlags(version.Flags(), Local) }
