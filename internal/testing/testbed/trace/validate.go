package trace

import (
	"errors"
	"fmt"
)

const (
	// MaxHostCount limits the distinct host names of a trace, joiners included.
	MaxHostCount = 60_000
	// maxOffset is one year, which keeps offsets far from overflowing time.Duration.
	maxOffset Milliseconds = 365 * 24 * 3600 * 1000
)

// validator checks each event against the hosts that exist at that point.
type validator struct {
	isPresent   map[string]bool // false once the host has departed
	hasSnapshot map[string]bool
	previous    Milliseconds
}

func newValidator(header Header) (*validator, error) {
	if !header.CIDR.IsValid() || !header.CIDR.Addr().Is4() {
		return nil, errors.New(`header needs "cidr", an IPv4 block such as "10.32.0.0/12"`)
	}
	if len(header.Hosts) == 0 {
		return nil, errors.New(`header needs at least one entry in "hosts"`)
	}
	if rate := header.Depots.KilobitsPerSecond; len(header.Depots.Sites) > 0 && rate <= 0 {
		return nil, fmt.Errorf(`"depots" needs a positive "kbit_per_second", got %d`, rate)
	}
	v := &validator{isPresent: map[string]bool{}, hasSnapshot: map[string]bool{}}
	for _, host := range header.Hosts {
		if err := v.addHost(host.Name, host.Site); err != nil {
			return nil, err
		}
	}
	return v, nil
}

func (v *validator) addHost(name, site string) error {
	switch {
	case name == "" || site == "":
		return fmt.Errorf("a host needs a name and a site, got name %q and site %q", name, site)
	case v.isPresent[name]:
		return fmt.Errorf("host %q already exists", name)
	case len(v.isPresent) >= MaxHostCount:
		return fmt.Errorf("host %q exceeds the limit of %d hosts", name, MaxHostCount)
	}
	v.isPresent[name] = true
	return nil
}

func (v *validator) validateEvent(event Event) error {
	if event.At < v.previous || event.At > maxOffset {
		return fmt.Errorf("at_ms %v is outside [%v, %.0f]: events must be sorted by at_ms", event.At, v.previous, maxOffset)
	}
	v.previous = event.At
	switch event.Op {
	case Heal:
		return nil
	case Partition:
		return ValidateGroups(event.Groups)
	case Join:
		return v.addHost(event.Host, event.Site)
	case Command:
		if len(event.Arguments) == 0 {
			return fmt.Errorf(`op %q needs "arguments"`, event.Op)
		}
	case Allocate, Release, SyncFloor, MemoryFloor:
		if event.Container == "" {
			return fmt.Errorf(`op %q needs "container"`, event.Op)
		}
	case SnapshotDisk:
		v.hasSnapshot[event.Host] = true
	case RestoreDisk:
		if !v.hasSnapshot[event.Host] {
			return fmt.Errorf("restore_disk of host %q has no earlier snapshot_disk", event.Host)
		}
	case Pause, Resume, Kill, Restart, Reboot, WipeDisk, Leave, Destroy, Upgrade:
	default:
		return fmt.Errorf("unknown op %q", event.Op)
	}
	if _, isKnown := v.isPresent[event.Host]; !isKnown {
		return fmt.Errorf("op %q names host %q, which is neither in the header nor in an earlier join", event.Op, event.Host)
	}
	if event.Op == Leave || event.Op == Destroy {
		v.isPresent[event.Host] = false
	}
	return nil
}

// ValidateGroups checks the groups of a partition. Names need not exist yet,
// because a host or site may join while the partition is in force.
func ValidateGroups(groups [][]string) error {
	if len(groups) < 2 {
		return fmt.Errorf(`partition needs at least 2 "groups", got %d: unlisted hosts reach all hosts`, len(groups))
	}
	groupIndexes := map[string]int{}
	for index, group := range groups {
		for _, name := range group {
			if previous, isListed := groupIndexes[name]; isListed && previous != index {
				return fmt.Errorf("partition lists %q in groups %d and %d", name, previous, index)
			}
			groupIndexes[name] = index
		}
	}
	return nil
}
