package plugin

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"strings"

	"golang.org/x/sys/unix"

	"ringlet/internal/runtime/cni"
	"ringlet/internal/runtime/cni/portrecord"
)

// removeMappingsTo sends portmap a DEL of id that no runtime has asked for, unless all of the container's rules lead to
// other addresses. Those belong to another attachment: portmap ignores the interface, and with nftables the network too.
func (c *invocation) removeMappingsTo(id string, addresses []netip.Addr) (err error) {
	attachment, _ := cni.ParseAllocationID(id)
	iptablesDestinations, nftablesDestinations := listIPTablesDestinations(attachment), listNFTablesDestinations(attachment)
	if len(addresses) == 0 {
		return c.runPortmap(id, nil)
	}
	// A failed listing is empty too.
	if len(iptablesDestinations)+len(nftablesDestinations) == 0 {
		if err = c.deleteMappings(id, ""); err != nil && newFirewallReader(c.getenv).lacksMappings(addresses) {
			return fmt.Errorf("%s, and portmap has failed: %w", portrecord.NoMappingMessage, err)
		}
	}
	for backend, destinations := range map[string][]netip.Addr{"iptables": iptablesDestinations, "nftables": nftablesDestinations} {
		if hasCommonAddress(destinations, addresses) {
			err = errors.Join(err, c.deleteMappings(id, backend))
		}
	}
	return err
}

// firewallPrograms are those with which portmap adds rules.
const firewallPrograms = "iptables nft"

// listAbsentPrograms returns the words of programs that PATH lacks.
func listAbsentPrograms(programs string) (names string) {
	for program := range strings.FieldsSeq(programs) {
		if _, err := exec.LookPath(program); err != nil {
			names += program + " "
		}
	}
	return names
}

// findUnusedProgram follows an ADD of portmap, which uses only one of firewallPrograms.
// It returns the other, or "" if neither lists a mapping of id to addresses.
func findUnusedProgram(id string, addresses []netip.Addr) string {
	switch attachment, _ := cni.ParseAllocationID(id); {
	case hasCommonAddress(listIPTablesDestinations(attachment), addresses):
		return "nft"
	case hasCommonAddress(listNFTablesDestinations(attachment), addresses):
		return "iptables"
	}
	return ""
}

// firewallReader lists the port mappings for a pending delete.
type firewallReader struct {
	absentPrograms string
	needsIPv6      bool
}

func newFirewallReader(getVariable func(name string) string) firewallReader {
	return firewallReader{getVariable(portrecord.AbsentProgramsVariable), portrecord.HasIPv6Address(getVariable)}
}

// listAllDestinations fails if a firewall that existed at the recorded ADD cannot be read. It does not wait for the xtables lock.
func (f firewallReader) listAllDestinations() (destinations []netip.Addr, _ error) {
	rules, err := f.readFirewall("iptables", "iptables-save", "-t", "nat")
	tables, tablesErr := f.readFirewall("nft", "nft", "list", "tables")
	// This fails on a host without IPv6.
	ipv6Rules, ipv6Err := f.readFirewall("iptables", "ip6tables-save", "-t", "nat")
	if f.needsIPv6 {
		err = errors.Join(err, ipv6Err)
	}
	rules = completeDump("iptables", rules) + completeDump("ip6tables", ipv6Rules)
	for table := range strings.Lines(tables) {
		if strings.HasSuffix(table, " cni_hostport\n") {
			tableRules, tableErr := f.readFirewall("nft", "nft", "list "+table)
			rules, err = rules+tableRules, errors.Join(err, tableErr)
		}
	}
	for rule := range strings.Lines(rules) {
		destinations = appendDestination(destinations, cmp.Or(findWordAfter(rule, " --to-destination "), findWordAfter(rule, " dnat to ")))
	}
	return destinations, errors.Join(err, tablesErr)
}

// completeDump adds portmap's chains if a native rule of nftables has made program omit the whole table from dump.
func completeDump(program, dump string) string {
	if !strings.Contains(dump, "is incompatible") {
		return dump
	}
	var rules strings.Builder
	for rule := range strings.Lines(readProgramOutput(program, "-t", "nat", "-S", "CNI-HOSTPORT-DNAT")) {
		if chain := findWordAfter(rule, " -j "); chain != "" {
			rules.WriteString(readProgramOutput(program, "-t", "nat", "-S", chain))
		}
	}
	return rules.String()
}

// readFirewall ignores a failure of program if the recorded ADD lacked firewall.
func (f firewallReader) readFirewall(firewall, program string, arguments ...string) (string, error) {
	output, err := newChildCommand(program, arguments...).Output()
	if err != nil && !strings.Contains(f.absentPrograms, firewall) {
		return "", fmt.Errorf("%s %q: %w", program, arguments, err)
	}
	return string(output), nil
}

// checkRemoval fails if a mapping of id may still lead to addresses. portmap skips a family whose iptables fails, and still succeeds.
func (f firewallReader) checkRemoval(id string, addresses []netip.Addr) error {
	// lacksMappings is last, because it takes seconds beside a large NAT table.
	if err := f.checkContainerRules(id, addresses); err != nil && !f.lacksMappings(addresses) {
		return err
	}
	return nil
}

// checkContainerRules ignores the rules of other containers and programs. It fails if iptables does, or if nft cannot run.
func (f firewallReader) checkContainerRules(id string, addresses []netip.Addr) error {
	// A listing would always fail on a kernel without nftables.
	if _, err := f.readFirewall("nft", "nft", "--version"); err != nil {
		return err
	}
	for _, address := range addresses {
		program := "iptables"
		if address.Is6() {
			program = "ip6tables"
		}
		if _, err := f.readFirewall("iptables", program, "-w", "-t", "nat", "-S", "OUTPUT"); err != nil {
			return err
		}
	}
	attachment, _ := cni.ParseAllocationID(id)
	if hasCommonAddress(append(listIPTablesDestinations(attachment), listNFTablesDestinations(attachment)...), addresses) {
		return fmt.Errorf("a port mapping still leads to one of %s after the DEL of portmap", addresses)
	}
	return nil
}

func (f firewallReader) lacksMappings(addresses []netip.Addr) bool {
	destinations, err := f.listAllDestinations()
	return err == nil && !hasCommonAddress(destinations, addresses)
}

// printDestinations answers portrecord.ListingCommand.
func (c *invocation) printDestinations() error {
	destinations, err := newFirewallReader(c.getenv).listAllDestinations()
	var text []byte
	for _, destination := range destinations {
		text = append(destination.AppendTo(text), '\n')
	}
	_, writeErr := c.output.Write(text)
	return errors.Join(err, writeErr)
}

// listIPTablesDestinations returns the destinations of the rules that a DEL of attachment removes from iptables.
func listIPTablesDestinations(attachment cni.Attachment) (destinations []netip.Addr) {
	comment := fmt.Sprintf(" --comment %q ", formatIPTablesComment(attachment))
	for _, program := range []string{"iptables", "ip6tables"} {
		_, remainder, _ := strings.Cut(readProgramOutput(program, "-w", "-t", "nat", "-S", "CNI-HOSTPORT-DNAT"), comment)
		if chain := findWordAfter(remainder, "-j "); chain != "" {
			for rule := range strings.Lines(readProgramOutput(program, "-w", "-t", "nat", "-S", chain)) {
				destinations = appendDestination(destinations, findWordAfter(rule, " --to-destination "))
			}
		}
	}
	return destinations
}

func formatIPTablesComment(attachment cni.Attachment) string {
	return fmt.Sprintf("dnat name: %q id: %q", attachment.Network, attachment.ContainerID)
}

// listNFTablesDestinations is listIPTablesDestinations for the other backend, which portmap has from release 1.6.
func listNFTablesDestinations(attachment cni.Attachment) (destinations []netip.Addr) {
	comment := fmt.Sprintf(" comment %q", attachment.ContainerID)
	for _, family := range []string{"ip", "ip6"} {
		for rule := range strings.Lines(readProgramOutput("nft", "list", "table", family, "cni_hostport")) {
			if strings.Contains(rule, comment) {
				destinations = appendDestination(destinations, findWordAfter(rule, " dnat to "))
			}
		}
	}
	return destinations
}

// findWordAfter returns "" if text lacks prefix.
func findWordAfter(text, prefix string) string {
	_, remainder, _ := strings.Cut(text, prefix)
	for word := range strings.FieldsSeq(remainder) {
		return word
	}
	return ""
}

func appendDestination(destinations []netip.Addr, addressAndPort string) []netip.Addr {
	if parsed, err := netip.ParseAddrPort(addressAndPort); err == nil {
		return append(destinations, parsed.Addr())
	}
	return destinations
}

// newChildCommand returns a command that ends with this process, which is the only one that a runtime kills.
func newChildCommand(program string, arguments ...string) *exec.Cmd {
	child := exec.Command(program, arguments...)
	child.SysProcAttr = &unix.SysProcAttr{Pdeathsig: unix.SIGKILL}
	return child
}

// readProgramOutput returns "" if program is absent or fails.
func readProgramOutput(program string, arguments ...string) string {
	output, err := newChildCommand(program, arguments...).Output()
	if err != nil {
		return ""
	}
	return string(output)
}
