// Package ipmasq removes the firewall rules that the option ipMasq of the standard
// CNI plugins added for one container, before its network changed to ringlet-veth.
package ipmasq

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"time"

	"ringlet/internal/runtime/cni"
)

// RemoveRules does nothing if the container has no rules. A firewall whose program
// is absent, or cannot list its rules, is taken to have none.
func RemoveRules(attachment cni.Attachment, deadline time.Time) error {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	return errors.Join(removeIPTablesRules(ctx, "iptables", attachment), removeIPTablesRules(ctx, "ip6tables", attachment), removeNFTablesRules(ctx, attachment), ctx.Err())
}

// removeIPTablesRules removes each `-A POSTROUTING -s ADDRESS -m comment --comment COMMENT -j CHAIN`, and CHAIN.
func removeIPTablesRules(ctx context.Context, program string, attachment cni.Attachment) error {
	comment := fmt.Sprintf("name: %q id: %q", attachment.Network, attachment.ContainerID)
	rules, _ := listIPTablesRules(ctx, program)
	for rule := range strings.Lines(rules) {
		var source, ruleComment, chain string
		if _, err := fmt.Sscanf(rule, "-A POSTROUTING -s %s -m comment --comment %q -j %s", &source, &ruleComment, &chain); err != nil || ruleComment != comment {
			continue
		}
		for _, command := range [][]string{{"-F", chain}, {"-D", "POSTROUTING", "-s", source, "-m", "comment", "--comment", comment, "-j", chain}, {"-X", chain}} {
			if _, err := runProgram(ctx, program, append([]string{"-w", "-t", "nat"}, command...)...); err != nil {
				return err
			}
		}
	}
	return nil
}

// listIPTablesRules returns at least the chain POSTROUTING. Its table may have tens of thousands of rules for Services.
func listIPTablesRules(ctx context.Context, program string) (string, error) {
	if version, err := runProgram(ctx, program, "--version"); err == nil && strings.Contains(version, "nf_tables") {
		return runProgram(ctx, program, "-t", "nat", "-S", "POSTROUTING")
	}
	// The legacy backend reads the whole table anyway. Unlike `iptables -S`, this does not wait
	// for the xtables lock, which a container without rules does not need.
	return runProgram(ctx, program+"-save", "-t", "nat")
}

// removeNFTablesRules removes the rules that end in `comment "HASH, net: NETWORK, if: INTERFACE, id: CONTAINER" # handle N`.
func removeNFTablesRules(ctx context.Context, attachment cni.Attachment) error {
	const (
		chain = "inet cni_plugins_masquerade masq_checks"
		// The plugins truncate the comment to 128 bytes, of which the hash takes 33.
		maxDescriptionBytes = 128 - 33
		minContainerIDBytes = 12
	)
	prefix := fmt.Sprintf(", net: %s, if: %s, id: ", attachment.Network, attachment.Interface)
	if len(prefix)+minContainerIDBytes > maxDescriptionBytes {
		return nil
	}
	suffix := fmt.Sprintf(`%.*s" # handle `, maxDescriptionBytes, prefix+attachment.ContainerID)
	rules, _ := runProgram(ctx, "nft", "--handle", "list chain "+chain)
	for rule := range strings.Lines(rules) {
		if _, handle, isMatch := strings.Cut(rule, suffix); isMatch {
			if _, err := runProgram(ctx, "nft", "delete rule "+chain+" handle "+strings.TrimSpace(handle)); err != nil {
				return err
			}
		}
	}
	return nil
}

func runProgram(ctx context.Context, program string, arguments ...string) (string, error) {
	output, err := exec.CommandContext(ctx, program, arguments...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s %q: %w: %s", program, arguments, err, output)
	}
	return string(output), nil
}
