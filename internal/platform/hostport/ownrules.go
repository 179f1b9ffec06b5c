package hostport

import (
	"encoding/binary"
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

// listSharedRules returns the owners' rules in the shared chains. The group of each is its Owner.HostInterface.
func (t *transaction) listSharedRules() ([]rule, error) {
	return t.listChains(tableName, mappingChain, masqueradeChain)
}

// addChainRules returns shared, with the rules of each owner's chain after the jump to it.
func (t *transaction) addChainRules(shared []rule) (rules []rule, _ error) {
	for _, listed := range shared {
		rules = append(rules, listed)
		if listed.isOwnJump() {
			own, err := t.listPrivateChain(listed.family, listed.targetChain)
			if err != nil {
				return nil, err
			}
			rules = append(rules, own...)
		}
	}
	return rules, nil
}

// listOwnRules returns the rules of all owners that a packet can reach, in the order of their precedence.
func (t *transaction) listOwnRules() ([]rule, error) {
	shared, err := t.listSharedRules()
	if err != nil {
		return nil, err
	}
	return t.addChainRules(shared)
}

// findOwnerRules is listOwnRules for one owner, in any order. It lists the shared chains only if lookUpOwnerRules
// fails, or after a conflict: the lookup misses a second copy of the rules, as `nft -f` without a flush appends.
func (t *transaction) findOwnerRules(hostInterface string) ([]rule, error) {
	rules, err := t.lookUpOwnerRules(hostInterface)
	if _, isIntact := findIntactSummary(rules); (isIntact && !t.followsConflict) || err != nil {
		return rules, err
	}
	shared, err := t.listChains(tableName, mappingChain)
	// A repeated DEL ends here. Repair removes any rules of masqueradeChain, which alone translate nothing.
	if shared = groupRules(shared)[hostInterface]; err != nil || (len(shared) == 0 && !t.hasOwnerChain(hostInterface)) {
		return nil, err
	}
	masquerading, err := t.listChains(tableName, masqueradeChain)
	if err != nil {
		return nil, err
	}
	return t.addChainRules(append(shared, groupRules(masquerading)[hostInterface]...))
}

// lookUpOwnerRules lists no shared chain. The kernel finds a rule only by its handle, and numbers the objects
// of a table in the order of their creation, so the shared rules of addOwnerRules follow the chain. The result
// is incomplete if another program has written the rules, as commit 6a547762 or the restore of a saved firewall does.
func (t *transaction) lookUpOwnerRules(hostInterface string) ([]rule, error) {
	var shared []rule
	for _, family := range families {
		handle := t.findChainHandle(family, hostInterface)
		if handle == 0 {
			continue
		}
		for _, chain := range append(listLeadingChains(family), slices.Repeat([]string{mappingChain}, maxSharedMappingCount)...) {
			handle++
			query := newRequest(unix.NFT_MSG_GETRULE, 0,
				selectChainRules(family, tableName, chain).Add(unix.NFTA_RULE_HANDLE, binary.BigEndian.AppendUint64(nil, handle)))
			query.Visit = func(reply []byte) {
				if found := decodeRule(family, tableName, chain, reply); found.group == hostInterface {
					shared = append(shared, found)
				}
			}
			if err := t.socket.Send(query); errors.Is(err, unix.ENOENT) {
				break
			} else if err != nil {
				return nil, err
			}
		}
	}
	return t.addChainRules(shared)
}

// findChainHandle returns 0 if the chain does not exist, and after an error, which the next request then reports.
func (t *transaction) findChainHandle(family uint8, chain string) (handle uint64) {
	query := newRequest(unix.NFT_MSG_GETCHAIN, 0, describeChain(family, tableName, chain))
	query.Visit = func(reply []byte) {
		if value := rtnetlink.Attributes(reply[headerBytes:]).Find(unix.NFTA_CHAIN_HANDLE); len(value) == 8 {
			handle = binary.BigEndian.Uint64(value)
		}
	}
	_ = t.socket.Send(query)
	return handle
}

func (t *transaction) hasOwnerChain(hostInterface string) bool {
	return slices.ContainsFunc(families, func(family uint8) bool { return t.findChainHandle(family, hostInterface) != 0 })
}

// deleteOwnerRules also deletes a chain that has lost its jump. The kernel refuses to delete a chain with another
// jump than one of rules, so the transaction fails with errConflict if the owner's rules have been replaced.
func (t *transaction) deleteOwnerRules(hostInterface string, rules []rule) {
	t.deleteRules(slices.DeleteFunc(slices.Clone(rules), func(listed rule) bool { return listed.chain == hostInterface }))
	for _, family := range families {
		hasJump := slices.ContainsFunc(rules, func(listed rule) bool { return listed.family == family && listed.isOwnJump() })
		if !hasJump && t.findChainHandle(family, hostInterface) != 0 {
			t.appendChange(unix.NFT_MSG_DELCHAIN, 0, describeChain(family, tableName, hostInterface))
		}
	}
}

// groupRules keeps the order within each group.
func groupRules(rules []rule) map[string][]rule {
	groups := map[string][]rule{}
	for _, listed := range rules {
		groups[listed.group] = append(groups[listed.group], listed)
	}
	return groups
}
