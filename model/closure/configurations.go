package main

const (
	domainA = iota
	domainB
	domainC
	domainD
	spareDomain // Only checkLiveness founds it.
)

const (
	setA bitSet = 1 << iota
	setB
	setC
	setD
)

type hostOptions struct {
	// domain is noDomain for a machine that is installed later.
	domain                                           uint8
	joinable                                         bitSet
	isDestructible, runsCommands, abandonsIdentities bool
}

type model struct {
	hosts []hostOptions
	// closureOptions lists the possible values of the first and the second closure.
	closureOptions    [][]closure
	firstOwner        identity
	domainCount       uint8
	recordCount       int
	hasBorrowedOwners bool
	hasBaseline       bool

	initialDomains bitSet
	removedRule    string
}

func (m *model) lacksRule(rule string) bool { return m.removedRule == rule }

func (m *model) createInitialState() *state {
	s := &state{}
	s.publishRecord(newRecord(1, 0, m.firstOwner, identity{poolNode, m.firstOwner.domain}), 0)
	m.initialDomains = 1 << m.firstOwner.domain
	s.foundDomain(m.firstOwner.domain, 0)
	for node := range s.hosts {
		s.hosts[node].domain = noDomain
	}
	for node, options := range m.hosts {
		if options.domain == noDomain {
			continue
		}
		if !m.initialDomains.hasIndex(options.domain) {
			m.initialDomains |= 1 << options.domain
			s.foundDomain(options.domain, 0)
		}
		s.hosts[node] = host{status: installed, domain: options.domain, isAdmitted: true}
		s.domains[options.domain].rows |= 1 << node
		s.domains[options.domain].confirmed |= 1 << node
	}
	return s
}

var configurations = map[string]*model{
	// B is lost after exports to C, whose two members may be in repair or destroyed.
	"inbound": {
		hosts: []hostOptions{{domain: domainA, runsCommands: true}, {domain: domainB, isDestructible: true},
			{domain: domainC, isDestructible: true}, {domain: domainC, isDestructible: true}},
		closureOptions: [][]closure{{{open: setA | setC, candidate: domainA}}},
		firstOwner:     identity{1, domainB}, domainCount: 3,
	},
	// Only borrowed voters remain of B. Records that derive from its takeover reach C after C has settled.
	"late-records": {
		hosts:          []hostOptions{{domain: domainA, runsCommands: true}, {domain: domainC, isDestructible: true}, {domain: domainC, isDestructible: true}},
		closureOptions: [][]closure{{{open: setA | setC, candidate: domainA}}},
		firstOwner:     identity{poolNode, domainB}, domainCount: 3, hasBorrowedOwners: true,
	},
	// Each member of B survives, stays behind as a hidden quorum, or is destroyed at any step.
	"survivors": {
		hosts: []hostOptions{{domain: domainA, runsCommands: true},
			{domain: domainB, joinable: setC, isDestructible: true}, {domain: domainB, joinable: setC, isDestructible: true}},
		closureOptions: [][]closure{{{open: setA, candidate: domainA}}},
		firstOwner:     identity{1, domainB}, domainCount: 3, hasBorrowedOwners: true,
	},
	// A survivor abandons an admission and joins another domain.
	"abandonment": {
		hosts: []hostOptions{{domain: domainA, runsCommands: true},
			{domain: domainB, joinable: setC | setD, isDestructible: true, abandonsIdentities: true}},
		closureOptions: [][]closure{{{open: setA, candidate: domainA}}},
		firstOwner:     identity{1, domainB}, domainCount: 4, hasBorrowedOwners: true,
	},
	// A machine is installed at any time. It joins B or founds C, which the closure may not know.
	"hidden": {
		hosts: []hostOptions{{domain: domainA, runsCommands: true}, {domain: domainB, joinable: setD, isDestructible: true},
			{domain: noDomain, joinable: setB | setC | setD, isDestructible: true}},
		closureOptions: [][]closure{{{open: setA, candidate: domainA}, {open: setA | setC, candidate: domainA}}},
		firstOwner:     identity{1, domainB}, domainCount: 4, hasBorrowedOwners: true,
	},
	// The same, and the command collects the answers to an inventory that it read before the installation.
	"churn-hidden": {
		hosts: []hostOptions{{domain: domainA, runsCommands: true}, {domain: domainB, joinable: setD, isDestructible: true},
			{domain: noDomain, joinable: setA | setB | setC | setD, isDestructible: true}},
		closureOptions: [][]closure{{{open: setA, candidate: domainA}}},
		firstOwner:     identity{1, domainB}, domainCount: 4, hasBorrowedOwners: true, hasBaseline: true,
	},
	// The same without further domains.
	"churn": {
		hosts: []hostOptions{{domain: domainA, runsCommands: true}, {domain: domainB, joinable: setA, isDestructible: true},
			{domain: noDomain, joinable: setA | setB}},
		closureOptions: [][]closure{{{open: setA, candidate: domainA}}},
		firstOwner:     identity{1, domainB}, domainCount: 2, hasBaseline: true,
	},
	// A member of an open or a closed domain exports to a domain that a new machine founds.
	"churn-export": {
		hosts:          []hostOptions{{domain: domainA, runsCommands: true}, {domain: domainB, joinable: setA, isDestructible: true}, {domain: noDomain, joinable: setC}},
		closureOptions: [][]closure{{{open: setA, candidate: domainA}, {open: setA | setB, candidate: domainA}}},
		firstOwner:     identity{1, domainB}, domainCount: 3, hasBaseline: true,
	},
	// Two machines are installed after the inventory, and one passes the address to the other.
	"churn-chain": {
		hosts: []hostOptions{{domain: domainA, runsCommands: true}, {domain: domainB, joinable: setA},
			{domain: noDomain, joinable: setB, isDestructible: true}, {domain: noDomain, joinable: setB | setC}},
		closureOptions: [][]closure{{{open: setA, candidate: domainA}}},
		firstOwner:     identity{1, domainB}, domainCount: 3, hasBaseline: true,
	},
	// Each side of a split closes the other, and a machine joins either after one of them has read the inventory.
	"churn-split": {
		hosts: []hostOptions{{domain: domainA, joinable: setB, runsCommands: true}, {domain: domainB, joinable: setA, runsCommands: true},
			{domain: noDomain, joinable: setA | setB, runsCommands: true, isDestructible: true}},
		closureOptions: [][]closure{{{open: setA, candidate: domainA}}, {{open: setB, candidate: domainB}, {open: setA, candidate: domainA}}},
		firstOwner:     identity{1, domainB}, domainCount: 2, hasBaseline: true,
	},
	// One site. Both hosts may close it at once, each with a domain of its own.
	"two-hosts": {
		hosts: []hostOptions{{domain: domainA, joinable: setB | setC, isDestructible: true, runsCommands: true},
			{domain: domainA, joinable: setB | setC, isDestructible: true, runsCommands: true}},
		closureOptions: [][]closure{{{candidate: domainB}}, {{candidate: domainC}, {open: setB, candidate: domainB}}},
		firstOwner:     identity{1, domainA}, domainCount: 3,
	},
	// Two sites are lost together, or the takeover domain is lost after B.
	"two-losses": {
		hosts: []hostOptions{{domain: domainA, joinable: setC, isDestructible: true, runsCommands: true},
			{domain: domainB, isDestructible: true}, {domain: domainC, runsCommands: true}},
		closureOptions: [][]closure{{{open: setA | setC, candidate: domainA}, {open: setA | setC, candidate: domainC}}, {{open: setC, candidate: domainC}}},
		firstOwner:     identity{1, domainB}, domainCount: 3,
	},
	// Two commands close B and name different candidates.
	"concurrent": {
		hosts: []hostOptions{{domain: domainA, runsCommands: true}, {domain: domainB, joinable: setC, isDestructible: true, runsCommands: true},
			{domain: domainC, runsCommands: true}},
		closureOptions: [][]closure{{{open: setA | setC, candidate: domainC}}, {{open: setA | setC, candidate: domainA}}},
		firstOwner:     identity{1, domainB}, domainCount: 3,
	},
	// The address belongs to a block that B adds: B's first takeover is the block's division.
	// A reissue of the initial record stands for a takeover domain whose plan lacks the block.
	"added-block": {
		hosts: []hostOptions{{domain: domainA, runsCommands: true}, {domain: domainB, joinable: setC, isDestructible: true},
			{domain: domainC, isDestructible: true}},
		closureOptions: [][]closure{{{open: setA | setC, candidate: domainA}}},
		firstOwner:     identity{poolNode, domainB}, domainCount: 3, hasBorrowedOwners: true,
	},
}
