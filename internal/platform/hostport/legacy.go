package hostport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/subprocess"
)

// Constants of linux/netfilter_ipv4/ip_tables.h and linux/netfilter/x_tables.h. IPv6 has the same.
const (
	getInfoOption, getEntriesOption = 64, 65
	// A struct ipt_getinfo ends with the table's size, which follows its name in a struct ipt_get_entries.
	infoBytes, tableNameBytes, entriesOffset = 84, 32, 40
	// A struct xt_entry_target has a size, a name, a revision and data.
	targetNameOffset, targetRevisionOffset, targetDataOffset = 2, 31, 32
)

const (
	// hostRoot is the root directory of the runtimes, which a daemon in a container does not share.
	hostRoot   = "/proc/1/root"
	systemPath = "/usr/local/sbin:/usr/sbin:/sbin:/usr/bin:/bin"
)

// legacyFirewall describes the legacy iptables of one family.
type legacyFirewall struct {
	program, tableListPath string
	domain, level          int
	// offsetsPosition is the position of target_offset and next_offset in an entry.
	offsetsPosition int
}

func getLegacyFirewall(family uint8) legacyFirewall {
	if family == unix.NFPROTO_IPV4 {
		return legacyFirewall{"iptables-legacy", "/proc/thread-self/net/ip_tables_names", unix.AF_INET, unix.SOL_IP, 88}
	}
	return legacyFirewall{"ip6tables-legacy", "/proc/thread-self/net/ip6_tables_names", unix.AF_INET6, unix.SOL_IPV6, 140}
}

// listLegacyRules reads the kernel's table, so that a missing program or a held xtables lock delays no address without a mapping.
func listLegacyRules(family uint8) ([]rule, error) {
	firewall := getLegacyFirewall(family)
	// A query would create the table.
	if names, _ := os.ReadFile(firewall.tableListPath); !slices.Contains(strings.Fields(string(names)), iptablesTable) {
		return nil, nil
	}
	for range maxAttemptCount {
		entries, err := firewall.readEntries()
		switch {
		case err == nil:
			return decodeLegacyEntries(family, entries), nil
		case isUnavailable(err):
			return nil, nil
		case !errors.Is(err, unix.EAGAIN):
			return nil, fmt.Errorf("read the table nat of %s: %w", firewall.program, err)
		}
	}
	return nil, fmt.Errorf("read the table nat of %s: %w", firewall.program, errConflict)
}

// readEntries returns EAGAIN if the table's size changes during the call.
func (f legacyFirewall) readEntries() ([]byte, error) {
	descriptor, err := unix.Socket(f.domain, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(descriptor)
	// Package unix has no getsockopt whose buffer is also an input.
	queryTable := func(option uintptr, buffer []byte) error {
		copy(buffer, iptablesTable)
		length := uint32(len(buffer))
		_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), uintptr(f.level), option,
			uintptr(unsafe.Pointer(&buffer[0])), uintptr(unsafe.Pointer(&length)), 0)
		if errno != 0 {
			return errno
		}
		return nil
	}
	info := make([]byte, infoBytes)
	if err := queryTable(getInfoOption, info); err != nil {
		return nil, err
	}
	size := info[infoBytes-4:]
	table := make([]byte, entriesOffset+binary.NativeEndian.Uint32(size))
	copy(table[tableNameBytes:], size)
	return table[entriesOffset:], queryTable(getEntriesOption, table)
}

// decodeLegacyEntries returns the mappings in portmap's chains, and the jumps to those.
// An entry with the target ERROR starts a chain, and holds its name.
func decodeLegacyEntries(family uint8, entries []byte) (rules []rule) {
	position, chain, tableBytes := getLegacyFirewall(family).offsetsPosition, "", len(entries)
	// A jump holds the offset of its chain's first rule.
	chainsByOffset, containerIDsByOffset := map[uint32]string{}, map[uint32]string{}
	for len(entries) >= position+4 {
		targetOffset := int(binary.NativeEndian.Uint16(entries[position:]))
		nextOffset := int(binary.NativeEndian.Uint16(entries[position+2:]))
		if targetOffset+targetDataOffset > nextOffset || nextOffset > len(entries) {
			break
		}
		target := entries[targetOffset:nextOffset]
		name, data := unix.ByteSliceToString(target[targetNameOffset:targetRevisionOffset]), target[targetDataOffset:]
		if name == "ERROR" {
			chain = unix.ByteSliceToString(data)
			chainsByOffset[uint32(tableBytes-len(entries)+nextOffset)] = chain
		} else if name == "" && chain == portmapEntryChain && len(data) >= 4 {
			containerIDsByOffset[binary.NativeEndian.Uint32(data)] = findContainerID(entries[:targetOffset])
		} else if name == "DNAT" && strings.HasPrefix(chain, portmapChainPrefix) {
			rules = append(rules, rule{group: chain, destination: decodeDNATTarget(family, uint32(target[targetRevisionOffset]), data)})
		}
		entries = entries[nextOffset:]
	}
	for offset, containerID := range containerIDsByOffset {
		rules = append(rules, rule{group: chainsByOffset[offset], containerID: containerID})
	}
	return rules
}

// decodeDNATTarget returns the first address of a struct nf_nat_range, or at revision 0 of a struct nf_nat_ipv4_multi_range_compat.
func decodeDNATTarget(family uint8, revision uint32, data []byte) (address netip.Addr) {
	offset, length := 4, 4
	if family == unix.NFPROTO_IPV6 {
		length = 16
	} else if revision == 0 {
		offset = 8
	}
	if len(data) >= offset+length {
		address, _ = netip.AddrFromSlice(data[offset : offset+length])
	}
	return address
}

// removeLegacyMappings needs the host's programs, since only they take the xtables lock and rebuild the table.
func removeLegacyMappings(ctx context.Context, family uint8, isStale func(rule) bool) error {
	hasStaleMapping := func() (bool, error) {
		rules, err := listLegacyRules(family)
		return slices.ContainsFunc(rules, isStale), err
	}
	if isNeeded, err := hasStaleMapping(); !isNeeded {
		return err
	}
	program := getLegacyFirewall(family).program
	saved, err := runHostProgram(ctx, "", program+"-save", "--table", iptablesTable)
	if err != nil {
		return err
	}
	script := formatDeletions(selectStaleRules(parseSavedRules(saved), isStale))
	if _, err := runHostProgram(ctx, script, program+"-restore", "--wait", "--noflush"); err != nil {
		return err
	}
	if remains, err := hasStaleMapping(); !remains {
		return err
	}
	return fmt.Errorf("%s-restore has succeeded, but a port mapping remains", program)
}

// parseSavedRules returns the containers' rules in the output of iptables-save.
func parseSavedRules(saved string) []rule {
	var rules []rule
	for line := range strings.Lines(saved) {
		specification, isRule := strings.CutPrefix(strings.TrimSpace(line), "-A ")
		words := strings.Fields(specification)
		if !isRule || len(words) < 3 {
			continue
		}
		listed := rule{chain: words[0], specification: specification}
		switch option, value := words[len(words)-2], words[len(words)-1]; option {
		case "-j":
			listed.targetChain = value
		case "--to-destination":
			destination, _ := netip.ParseAddrPort(value) // portmap always names a port.
			listed.destination = destination.Addr()
		}
		rules = append(rules, listed)
	}
	return groupByContainerChain(rules)
}

// formatDeletions is transaction.deleteRules as an input of iptables-restore.
func formatDeletions(rules []rule) string {
	lines := []string{"*" + iptablesTable}
	for _, deleted := range rules {
		lines = append(lines, "-D "+deleted.specification)
	}
	for _, jump := range selectOneJumpPerChain(rules) {
		lines = append(lines, "-X "+jump.targetChain)
	}
	return strings.Join(append(lines, "COMMIT\n"), "\n")
}

func runHostProgram(ctx context.Context, input, program string, arguments ...string) (string, error) {
	command := subprocess.NewCommand(ctx, "/usr/bin/env", append([]string{program}, arguments...)...)
	command.Dir, command.Stdin = "/", strings.NewReader(input)
	if _, err := exec.LookPath(program); err != nil {
		command.SysProcAttr.Chroot, command.Env = hostRoot, []string{"PATH=" + systemPath}
	}
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("run %s: %w: %.1000s", program, err, strings.TrimSpace(errorOutput.String()))
	}
	return string(output), nil
}
