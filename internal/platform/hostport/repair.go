package hostport

import (
	"errors"
	"maps"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

// Repair removes the mappings of each owner whose interface is gone or down. It restores the recorded rules that a reload
// of the firewall has deleted, and converts those of commit 6a547762, if isHolder confirms each address of the record.
// On the same condition, it recovers a missing record from its rules. It reads the ports only of an owner that it changes.
func Repair(runtimeDirectory string, isHolder func(hostInterface string, address netip.Addr) bool) error {
	return new(Repairer).Repair(runtimeDirectory, isHolder)
}

// Repairer repeats Repair. It lists no rule while nothing has changed since a pass that found every owner intact.
type Repairer struct {
	// generation is 0 after any other pass.
	generation uint32
	owners     []Owner
	// hasFinishedPass means that only an owner whose rules still need a conversion can be of commit 6a547762.
	hasFinishedPass bool
}

// Repair is the function of that name. Calls must not overlap.
func (r *Repairer) Repair(runtimeDirectory string, isHolder func(hostInterface string, address netip.Addr) bool) error {
	current := Repairer{readGeneration(), ListOwners(runtimeDirectory), true}
	if r.generation != 0 && r.generation == current.generation && slices.Equal(r.owners, current.owners) &&
		!slices.ContainsFunc(r.owners, func(owner Owner) bool { return IsInterfaceGone(owner.HostInterface) }) {
		return nil
	}
	*r = Repairer{hasFinishedPass: r.hasFinishedPass}
	var pass repairPass
	err := runTransaction(func(change *transaction) error {
		pass = repairPass{transaction: change, runtimeDirectory: runtimeDirectory, isHolder: isHolder}
		return pass.prepareChanges()
	})
	if err != nil {
		return err
	}
	if !r.hasFinishedPass || len(pass.changed) > 0 {
		disableLoopbackRouting(runtimeDirectory)
	}
	r.hasFinishedPass = true
	if pass.intactCount == len(current.owners) && pass.intactCount == len(pass.rulesByOwner) {
		*r = current
	}
	DeleteStaleUDPFlows(selectUDPEndpoints(pass.changed))
	return nil
}

// repairPass is one attempt of Repair.
type repairPass struct {
	*transaction
	runtimeDirectory string
	isHolder         func(hostInterface string, address netip.Addr) bool
	rulesByOwner     map[string][]rule
	changed          []Mapping
	// intactCount is the number of owners whose rules match their record.
	intactCount int
}

func (p *repairPass) prepareChanges() error {
	// The rules are read before the records, because SetMappings removes them in the opposite order.
	startTime := readUptime()
	listed, err := p.listOwnRules()
	if err != nil {
		return err
	}
	p.rulesByOwner = groupRules(listed)
	records := listRecords(p.runtimeDirectory)
	// This pass does not move their rules: those of an ADD that has yet to write its record are the newest.
	if err := p.recoverRecords(buildMissingRecords(p.runtimeDirectory, listed, records)); err != nil {
		return err
	}
	endTime, isGone := readUptime(), map[string]bool{}
	for name := range p.rulesByOwner {
		isGone[name] = IsInterfaceGone(name)
	}
	var current []record
	for _, saved := range records {
		name := saved.owner.HostInterface
		if _, isKnown := isGone[name]; !isKnown {
			isGone[name] = IsInterfaceGone(name)
		}
		// The listing may lack the rules of an ADD that has ended since its start. They are the newest too.
		if isGone[name] {
			err = errors.Join(err, saved.owner.removeRecord())
		} else if saved.lines != "" && (saved.uptime < startTime || saved.uptime > endTime) {
			current = append(current, saved)
		}
	}
	maps.DeleteFunc(isGone, func(_ string, isOwnerGone bool) bool { return !isOwnerGone })
	for name := range isGone {
		removed, listErr := p.listMappings(p.rulesByOwner[name], "udp")
		p.changed, err = append(p.changed, removed...), errors.Join(err, listErr)
		p.deleteOwnerRules(name, p.rulesByOwner[name])
	}
	p.restoreRules(current)
	return err
}

// restoreRules takes the newest record first.
func (p *repairPass) restoreRules(records []record) {
	var expected []rule
	hasDamage := false
	for _, saved := range records {
		rules := p.rulesByOwner[saved.owner.HostInterface]
		if found, isIntact := findIntactSummary(rules); isIntact && found.checksum == saved.computeChecksum() {
			expected = append(expected, rules...)
			p.intactCount++
		} else if mappings := p.selectRestorable(saved); mappings != nil {
			p.changed, hasDamage = append(p.changed, mappings...), true
		}
	}
	var rewritten [][]rule
	if hasDamage {
		// Only a rewrite of all recorded rules restores their precedence. They follow those of an ADD since the listing.
		for _, saved := range records {
			if mappings := p.selectRestorable(saved); mappings != nil {
				rewritten = append(rewritten, buildRules(saved.owner.HostInterface, mappings, saved.computeChecksum()))
			}
		}
	}
	for _, family := range listFamilies(append(expected, slices.Concat(rewritten...)...)) {
		p.ensureBaseChains(family)
	}
	for _, rules := range rewritten {
		p.deleteOwnerRules(rules[0].group, p.rulesByOwner[rules[0].group])
		p.addOwnerRules(rules, false)
	}
}

// selectRestorable returns the mappings of saved, or nil if they must not replace the owner's rules.
func (p *repairPass) selectRestorable(saved record) []Mapping {
	mappings, rules := saved.parseMappings(), p.rulesByOwner[saved.owner.HostInterface]
	// In a full runtime directory, commit 6a547762 left the first part of a record.
	if !slices.ContainsFunc(rules, rule.isOwnJump) {
		if installed, _ := p.listMappings(rules, ""); len(installed) > len(mappings) { // Without a map, that cannot fail.
			return nil
		}
	}
	if p.isForeign(saved.owner, mappings) {
		return nil
	}
	return mappings
}

func (p *repairPass) isForeign(owner Owner, mappings []Mapping) bool {
	isChecked := map[netip.Addr]bool{}
	return slices.ContainsFunc(mappings, func(mapping Mapping) bool {
		address := mapping.Container.Addr()
		if isChecked[address] {
			return false
		}
		isChecked[address] = true
		return !p.isHolder(owner.HostInterface, address)
	})
}

// IsInterfaceGone reports whether the kernel states that the interface called name does not exist, or is down.
// Either deletes the route to its container, so a mapping would follow the route to the address's owner.
func IsInterfaceGone(name string) bool {
	request, err := unix.NewIfreq(name)
	if err != nil || name == "" {
		return false
	}
	descriptor, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(descriptor)
	err = unix.IoctlIfreq(descriptor, unix.SIOCGIFFLAGS, request)
	return errors.Is(err, unix.ENODEV) || (err == nil && request.Uint16()&unix.IFF_UP == 0)
}
