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
	// Version3 is the current release. docs/internals/architecture.md lists what each version adds.
	Version3
	// MaxVersion is the highest cluster version that this daemon supports.
	MaxVersion = Version3
)

// Flags holds the version in unary from bit versionShift, so that the union of
// two sets has the higher version. A daemon of Version1 stores and relays these bits.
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
