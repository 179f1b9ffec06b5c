package hostport

import (
	"encoding/binary"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/sysctl"
)

// The kernel routes a packet with a loopback address through an interface only if that has route_localnet. The setting
// would outlast a flush of the firewall, and then open the host's loopback services to the container. So the chains
// below replace the address of a loopback client for the duration of each route lookup, and then restore it.

const (
	// localMappingChain leads the host's own connections to mappingChain.
	localMappingChain = "local_mappings"
	// natHookPriority is that of the kernel's hook that runs all NAT chains of the output, and then routes the packet again.
	natHookPriority = -100
	// Other programs' chains run before lastPriority and after firstPriority, so they see no replaced address of a reply.
	firstPriority, lastPriority = -1000, 1000
	// replyDirection is IP_CT_DIR_REPLY, and originalDirection IP_CT_DIR_ORIGINAL.
	originalDirection, replyDirection = 0, 1
	// ipv4ChecksumOffset is that of the header's checksum.
	ipv4ChecksumOffset = 10
)

// loadTrackedAddress loads the address key of the connection's tuple for direction.
func loadTrackedAddress(direction byte, key uint32) expressions {
	return newExpression("ct", expressions{}.Add(unix.NFTA_CT_DIRECTION, []byte{direction}),
		field{unix.NFTA_CT_DREG, unix.NFT_REG_1}, field{unix.NFTA_CT_KEY, key})
}

// matchTrackedLoopbackSource compares the network of the source for direction with loopbackNetwork.
func matchTrackedLoopbackSource(direction byte, operator uint32) expressions {
	mask := binary.BigEndian.AppendUint32(nil, 0xff<<24)
	return compareLoaded(append(loadTrackedAddress(direction, unix.NFT_CT_SRC_IP), applyMask(mask)...), operator, []byte{loopbackNetwork[0], 0, 0, 0})
}

func matchDirection(direction byte) expressions {
	load := newExpression("ct", nil, field{unix.NFTA_CT_DREG, unix.NFT_REG_1}, field{unix.NFTA_CT_KEY, unix.NFT_CT_DIRECTION})
	return compareLoaded(load, unix.NFT_CMP_EQ, []byte{direction})
}

// buildLoopbackChains returns chains of the family ip. Without canRewrite their rules have no effect, and
// no published port answers on a loopback address. Recent kernels refuse such writes in a user namespace.
func buildLoopbackChains(canRewrite bool) []baseChain {
	const family = unix.NFPROTO_IPV4
	// The transport's checksum stays, because the original address returns.
	rewriteAddress := func(offset uint32, load expressions) expressions {
		if !canRewrite {
			return nil
		}
		return slices.Concat(load, newExpression("payload", nil, field{unix.NFTA_PAYLOAD_SREG, unix.NFT_REG_1},
			field{unix.NFTA_PAYLOAD_BASE, unix.NFT_PAYLOAD_NETWORK_HEADER}, field{unix.NFTA_PAYLOAD_OFFSET, offset},
			field{unix.NFTA_PAYLOAD_LEN, 4}, field{unix.NFTA_PAYLOAD_CSUM_TYPE, unix.NFT_PAYLOAD_CSUM_INET},
			field{unix.NFTA_PAYLOAD_CSUM_OFFSET, ipv4ChecksumOffset}))
	}
	sourceOffset, destinationOffset := getAddressOffsets(family)
	unspecified, loadClient := make([]byte, 4), loadTrackedAddress(originalDirection, unix.NFT_CT_SRC_IP)
	hasLoopbackClient := matchTrackedLoopbackSource(originalDirection, unix.NFT_CMP_EQ)
	isForwarded := slices.Concat(matchDestinationNAT(), hasLoopbackClient, matchTrackedLoopbackSource(replyDirection, unix.NFT_CMP_NEQ))
	isRequest := slices.Concat(matchSource(family, loopbackNetwork), matchDirection(originalDirection))
	isReply := slices.Concat(isForwarded, matchDirection(replyDirection), matchOtherInputThanLoopback())

	clearSource := rewriteAddress(sourceOffset, loadValue(unix.NFT_REG_1, unspecified))
	restoreSource := slices.Concat(matchSource(family, unspecified), hasLoopbackClient, rewriteAddress(sourceOffset, loadClient))
	// That is the address with which the request was masqueraded. Another program's source NAT can choose one that
	// is not local, with which the reply would be forwarded, so the client's then returns at once.
	replaceDestination := slices.Concat(rewriteAddress(destinationOffset, loadTrackedAddress(replyDirection, unix.NFT_CT_DST_IP)),
		compareDestinationWithLocal(unix.NFT_CMP_NEQ), rewriteAddress(destinationOffset, loadClient))
	return []baseChain{
		// No rule can follow the translation of a first packet, so it loses its source before the mappings.
		{name: localMappingChain, rules: []expressions{slices.Concat(isRequest, clearSource), jumpToChain(mappingChain), restoreSource}},
		{"clear_source", "filter", unix.NF_INET_LOCAL_OUT, natHookPriority - 1, []expressions{slices.Concat(isRequest, isForwarded, clearSource)}},
		{"restore_source", "filter", unix.NF_INET_LOCAL_OUT, natHookPriority + 1, []expressions{restoreSource}},
		{"replace_destination", "filter", unix.NF_INET_PRE_ROUTING, lastPriority,
			[]expressions{slices.Concat(matchDestination(family, unix.NFT_CMP_EQ, loopbackNetwork), isReply, replaceDestination)}},
		{"restore_destination", "filter", unix.NF_INET_LOCAL_IN, firstPriority,
			[]expressions{slices.Concat(isReply, rewriteAddress(destinationOffset, loadClient))}},
	}
}

func matchOtherInputThanLoopback() expressions {
	const loopbackIndex = 1
	return matchMeta(unix.NFT_META_IIF, unix.NFT_CMP_NEQ, binary.NativeEndian.AppendUint32(nil, loopbackIndex))
}

// disableLoopbackRouting removes the setting that the plugin of commit 6a547762 gives to each owner's interface.
// It stays for a container that also has a mapping of portmap, which precedes the owner's and needs the setting.
func disableLoopbackRouting(runtimeDirectory string) {
	const setting = "route_localnet"
	listTargets := sync.OnceValues(ListPortmapTargets)
	for _, owner := range ListOwners(runtimeDirectory) {
		if sysctl.ReadIPv4Setting(owner.HostInterface, setting) != "1" {
			continue
		}
		targets, _ := listTargets() // After an error, the setting goes.
		mappings := owner.readRecord().parseMappings()
		if !slices.ContainsFunc(targets, func(target PortmapTarget) bool {
			return slices.ContainsFunc(mappings, func(mapping Mapping) bool { return mapping.Container.Addr() == target.Address })
		}) {
			// The interface may be gone. The guards cover one whose setting stays.
			_ = sysctl.WriteIPv4Setting(owner.HostInterface, setting, "0")
		}
	}
}
