package plugin

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"ringlet/internal/runtime/cni"
	"ringlet/internal/runtime/cni/portrecord"
)

// deleteMappings removes the rules of id from backend, or from the one that portmap selects if that is empty.
// With portrecord.BypassVariable it does not run portmap, and an empty backend has no rules.
func (c *invocation) deleteMappings(id, backend string) error {
	attachment, _ := cni.ParseAllocationID(id)
	switch {
	case c.getenv(portrecord.BypassVariable) == "":
		return c.runPortmapBackend(id, nil, backend)
	case backend == "iptables":
		return errors.Join(deleteIPTablesMappings("iptables", attachment), deleteIPTablesMappings("ip6tables", attachment))
	case backend == "nftables":
		return errors.Join(deleteNFTablesMappings("ip", attachment), deleteNFTablesMappings("ip6", attachment))
	}
	return nil
}

// deleteIPTablesMappings first empties the container's chain, which ends its mappings. It then deletes that chain and each jump to it.
func deleteIPTablesMappings(program string, attachment cni.Attachment) error {
	comment, chain := formatIPTablesComment(attachment), ""
	var jumpDeletions [][]string
	for rule := range strings.Lines(readProgramOutput(program, "-w", "-t", "nat", "-S", "CNI-HOSTPORT-DNAT")) {
		if before, after, isMatch := strings.Cut(strings.TrimPrefix(rule, "-A "), fmt.Sprintf(" %q ", comment)); isMatch {
			chain = findWordAfter(after, "-j ")
			jumpDeletions = append(jumpDeletions, slices.Concat([]string{"-D"}, strings.Fields(before), []string{comment}, strings.Fields(after)))
		}
	}
	if chain == "" {
		return nil
	}
	for _, command := range slices.Concat([][]string{{"-F", chain}}, jumpDeletions, [][]string{{"-X", chain}}) {
		if err := runProgram(program, append([]string{"-w", "-t", "nat"}, command...)...); err != nil {
			return err
		}
	}
	return nil
}

func deleteNFTablesMappings(family string, attachment cni.Attachment) (err error) {
	chain := ""
	for line := range strings.Lines(readProgramOutput("nft", "--handle", "list", "table", family, "cni_hostport")) {
		if name := findWordAfter(line, "\tchain "); name != "" {
			chain = name
		} else if handle := findWordAfter(line, fmt.Sprintf(" comment %q # handle ", attachment.ContainerID)); handle != "" {
			err = errors.Join(err, runProgram("nft", "delete", "rule", family, "cni_hostport", chain, "handle", handle))
		}
	}
	return err
}

func runProgram(program string, arguments ...string) error {
	if output, err := newChildCommand(program, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %q: %w: %.1000s", program, arguments, err, output)
	}
	return nil
}
